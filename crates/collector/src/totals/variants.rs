//! Reports that agree in their key and differ in another field, such as the next hop or the TCP flags. They may be of
//! several flows, or of one whose route has changed or whose flags add up.
//!
//! Each variant is remembered by itself. A report whose count depends on which of the two readings is true is only a baseline.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Report, Running, Start, Totals};

/// An exporter may take so long to report all the flows whose timeouts fall together.
const LONGEST_SCAN_SECONDS: u32 = 20;
/// FIN and RST, at which an exporter reports a flow at once.
const LAST_FLAGS: u8 = 0x05;

/// A summary of the reports under one key. It is remembered only for a key that has had several variants.
#[derive(Clone, Copy)]
pub(super) struct Variants {
    /// Whatever follows any of the reports follows this one too.
    least: Report,
    latest: Report,
}

fn places_of_summary(key: u64) -> [u64; 2] {
    [&b"least"[..], b"latest"].map(|name| xxh3_64_with_seed(name, key))
}

/// Whether two reports differ only in their flags, in the way that two of one flow do.
fn flags_add_up(earlier: &Report, later: &Report, variant: u64) -> bool {
    earlier.flags(variant).zip(later.flags(variant)).is_some_and(|(then, now)| {
        let is_of_a_later_scan = later.sent.saturating_sub(earlier.sent) > LONGEST_SCAN_SECONDS;
        then & !now == 0 && (is_of_a_later_scan || now & !then & LAST_FLAGS != 0 || later.closes(earlier))
    })
}

impl Variants {
    /// Whether the first report of a variant may be of a flow that has been counted as another variant.
    pub fn may_precede(&self, running: &Running) -> bool {
        let (Self { least, latest }, report) = (self, &running.report);
        if self.are_over_before(running) {
            false
        } else if report.sent == least.sent {
            // Only its end makes an exporter report a flow twice in one second.
            report.closes(least) || latest.closes(report)
        } else {
            report.follows(least) || report.sent < latest.sent && latest.follows(report)
        }
    }

    /// Whether a flow may have been reported as another variant between these two reports.
    pub fn fit_between(&self, last: &Report, report: &Report) -> bool {
        [(&self.latest, last), (report, &self.latest)]
            .iter()
            .all(|(later, earlier)| later.is_sent_well_after(earlier) && later.follows(earlier))
    }

    fn are_over_before(&self, running: &Running) -> bool {
        self.least.goes_on == Some(false)
            || matches!(running.start, Start::About(start) if self.latest.ended_before(start))
    }
}

impl Totals {
    /// Where this report's predecessor is remembered, and the summary if its key has other variants. The first variant is
    /// under the key itself, so the usual flow takes one place.
    pub(super) fn place_of(&self, running: &Running) -> (u64, Option<Variants>) {
        let Running { key, variant, report, start, .. } = *running;
        let flags = report.flags(variant).map_or(0, u64::from);
        let own = xxh3_64_with_seed(&(variant ^ flags).to_le_bytes(), key);
        let [least, latest] = places_of_summary(key);
        let summary = self.get(least).and_then(|least| Some(Variants { least, latest: self.get(latest)? }));
        let Some(first) = self.get(key).filter(|first| first.variant != report.variant) else {
            return (if summary.is_some() && self.get(own).is_some() { own } else { key }, summary);
        };
        let adds_up = flags_add_up(&first, &report, variant) || flags_add_up(&report, &first, variant);
        if adds_up && self.get(own).is_none() {
            return (key, summary);
        }
        // Flows that start together reach their active timeout together, and the first was reported alone then.
        let is_alone = summary.is_none()
            && (start, first.goes_on) == (Start::InKey, Some(true))
            && report.sent.saturating_sub(first.sent) > LONGEST_SCAN_SECONDS
            && report.follows(&first);
        if is_alone { (key, None) } else { (own, summary.or(Some(Variants { least: first, latest: first }))) }
    }

    pub(super) fn note_variant(&mut self, variants: Variants, running: &Running) {
        let report = running.report;
        let least = if variants.are_over_before(running) { report } else { variants.least };
        let least = Report {
            totals: [0, 1].map(|at| least.totals[at].min(report.totals[at])),
            end: least.end.min(report.end),
            sent: least.sent.min(report.sent),
            ..least
        };
        for (place, report) in places_of_summary(running.key).into_iter().zip([least, report]) {
            self.note(place, report);
        }
    }
}
