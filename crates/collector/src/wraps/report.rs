//! What the reports of one flow prove of its totals.
//!
//! A total only rises. So a later report stands for the least number that ends in its bits and is no less than an earlier
//! one's. That is never more than the flow carried, whichever reports are missing.

use serde::{Deserialize, Serialize};

pub const BYTES: usize = 0;
pub const PACKETS: usize = 1;
/// The header of IPv4.
const SMALLEST_PACKET: u64 = 20;
/// The largest packet of IP, with room for a frame's headers.
const LARGEST_PACKET: u64 = 66_000;
/// A time that is worked out from a message's whole seconds is off by less than this.
pub const ROUNDING_MICROS: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Total {
    pub value: u64,
    /// Of its field.
    pub bits: u8,
}

impl Total {
    /// What one wrap hides. A total of eight bytes has none.
    pub fn span(self) -> Option<u64> {
        1u64.checked_shl(self.bits.into())
    }

    fn at_least(self, floor: u64) -> Option<Self> {
        let Some(lack @ 1..) = floor.checked_sub(self.value) else { return Some(self) };
        Some(Self { value: self.value.checked_add(lack.checked_next_multiple_of(self.span()?)?)?, ..self })
    }
}

/// Times are microseconds by the exporter's clock. Reports sort by their times, and then by their packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Report {
    pub end: i64,
    pub packets: Option<Total>,
    pub bytes: Option<Total>,
    pub start: Option<i64>,
    /// Whether `end` is the flow's own, and not just the time of its export.
    pub is_timed: bool,
    /// Whether the bytes are without headers, so that a packet may have none.
    pub is_payload: bool,
}

impl Report {
    pub fn totals(&self) -> [Option<Total>; 2] {
        [self.bytes, self.packets]
    }

    pub fn values(&self) -> [u64; 2] {
        self.totals().map(|total| total.map_or(0, |total| total.value))
    }

    pub fn with_values(&self, values: [u64; 2]) -> Self {
        let with = |unit: usize| self.totals()[unit].map(|total| Total { value: values[unit], ..total });
        Self { bytes: with(BYTES), packets: with(PACKETS), ..*self }
    }

    /// The bytes and packets since `earlier`, if it has both. A flow with bytes has packets, so 0 is an unfilled field.
    fn gain(&self, earlier: [u64; 2]) -> Option<[u64; 2]> {
        let (bytes, packets) = (self.bytes?.value, self.packets.filter(|it| it.value > 0)?.value);
        Some([bytes.saturating_sub(earlier[BYTES]), packets.saturating_sub(earlier[PACKETS])])
    }

    pub fn has_both(&self) -> bool {
        self.gain([0; 2]).is_some()
    }

    /// Its totals of eight bytes, which count even if the others cannot be told. The others are 0.
    pub fn what_is_sure(&self) -> [u64; 2] {
        self.totals().map(|total| total.filter(|it| it.span().is_none()).map_or(0, |it| it.value))
    }

    /// Whether the flow may have carried a wrap more than this says, since it had the `earlier` totals.
    pub fn may_hide_a_wrap(&self, earlier: [u64; 2]) -> bool {
        let [of_bytes, of_packets] = self.totals().map(|total| total?.span());
        let Some([bytes, packets]) = self.gain(earlier) else { return of_bytes.or(of_packets).is_some() };
        of_bytes.is_some_and(|span| bytes.saturating_add(span) <= packets.saturating_mul(LARGEST_PACKET))
            || of_packets.is_some_and(|span| packets.saturating_add(span) <= bytes / SMALLEST_PACKET)
    }

    /// Whether this last record counts as it is, whatever doubts there are, given the `whole` that other reports show.
    pub fn is_small_beside(&self, whole: Option<Self>) -> bool {
        !self.may_hide_a_wrap([0; 2]) && !whole.is_some_and(|whole| whole.has_wrapped())
    }

    /// Whether it may help to prove that a last record's few packets have wrapped. Only narrow bytes can hide that.
    pub fn may_end_with_few_packets(&self, is_update: bool) -> bool {
        let [Some(of_bytes), Some(of_packets)] = self.totals().map(|total| total?.span()) else {
            return false;
        };
        is_update || self.values()[PACKETS] >= of_packets.saturating_sub(of_bytes / SMALLEST_PACKET)
    }

    /// Whether it must hide one: its bytes and its packets do not fit each other.
    pub fn lacks_a_wrap(&self, earlier: [u64; 2]) -> bool {
        self.gain(earlier).is_some_and(|it| self.has_too_few_bytes(it) || has_too_few_packets(it))
            && self.may_hide_a_wrap(earlier)
    }

    fn has_too_few_bytes(&self, [bytes, packets]: [u64; 2]) -> bool {
        !self.is_payload && bytes / SMALLEST_PACKET < packets
    }

    /// This report with the wraps that an `earlier` one proves. `None` if the two cannot be of one flow.
    pub fn after(&self, earlier: &Self) -> Option<Self> {
        if self.start.zip(earlier.start).is_some_and(|(a, b)| a.abs_diff(b) >= 2 * ROUNDING_MICROS) {
            return None;
        }
        let (before, mut values) = (earlier.values(), [0; 2]);
        for (unit, total) in self.totals().into_iter().enumerate() {
            values[unit] = total.map_or(Some(0), |total| Some(total.at_least(before[unit])?.value))?;
        }
        let raised = self.with_values(values);
        let Some(gain) = raised.gain(before).filter(|_| earlier.has_both()) else { return Some(raised) };
        let wraps =
            [BYTES, PACKETS].map(|unit| raised.wraps(unit) > earlier.wraps(unit).max(self.wraps(unit)));
        let is_absurd = wraps[BYTES] && has_too_few_packets(gain)
            || wraps[PACKETS] && gain[BYTES] / SMALLEST_PACKET < gain[PACKETS];
        (!is_absurd).then_some(raised)
    }

    fn wraps(&self, unit: usize) -> u64 {
        self.totals()[unit].and_then(|total| Some(total.value / total.span()?)).unwrap_or(0)
    }

    /// Without its wraps, as its record had it.
    pub fn as_sent(&self) -> Self {
        let sent = |it: Total| it.span().map_or(it.value, |span| it.value % span);
        self.with_values(self.totals().map(|total| total.map_or(0, sent)))
    }

    pub fn has_wrapped(&self) -> bool {
        self.wraps(BYTES) > 0 || self.wraps(PACKETS) > 0
    }

    pub fn is_clearly_before(&self, other: &Self) -> bool {
        self.end < other.end && self.end.abs_diff(other.end) >= ROUNDING_MICROS
    }

    /// Whether both have one moment and other totals, and nothing says which came first. They may be of two flows.
    fn rivals(&self, other: &Self) -> bool {
        let differ = |(a, b): (Option<Total>, Option<Total>)| {
            a.zip(b).is_some_and(|(a, b)| a.value.abs_diff(b.value) % a.span().unwrap_or(u64::MAX) > 0)
        };
        self.end == other.end
            && (self.is_timed || !self.has_both())
            && self.totals().into_iter().zip(other.totals()).any(differ)
    }
}

fn has_too_few_packets([bytes, packets]: [u64; 2]) -> bool {
    bytes > packets.saturating_mul(LARGEST_PACKET)
}

/// What is known of a run of reports, beside their totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Doubts {
    /// They may be of several flows, so a total that falls proves no wrap.
    pub is_mixed: bool,
    /// There was a wrap that the totals do not have.
    pub lacks_a_wrap: bool,
}

/// Gives each of these reports the wraps that the earlier ones prove. They are sorted, but for one that ends the flow.
pub fn unwrap(reports: &mut [Report], has_ended: bool, mut doubts: Doubts) -> Doubts {
    let mut first = 0;
    for at in 1..reports.len() {
        let (report, previous, is_last) =
            (reports[at], reports[at - 1], has_ended && at + 1 == reports.len());
        doubts.is_mixed |= previous.rivals(&report);
        if previous.is_clearly_before(&report) && report.after(&previous).is_none() {
            (first, doubts.is_mixed) = (at, true);
            doubts.lacks_a_wrap |= previous.has_wrapped() && previous.start == report.start;
        }
        let precedes = |it: &&Report| {
            is_last || it.is_clearly_before(&report) || it.has_both() && it.packets < report.packets
        };
        let proven = reports[first..at].iter().filter(precedes).filter_map(|it| report.after(it));
        reports[at] = proven.max_by_key(Report::values).unwrap_or(report);
        doubts.lacks_a_wrap |=
            first < at && previous.has_both() && reports[at].lacks_a_wrap(previous.values());
    }
    doubts
}
