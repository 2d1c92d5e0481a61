//! The numbers by which clients know snapshots.
//!
//! A cluster that goes back to a backup uses the later places in its log again, and cannot tell that from a blackout. So after
//! each blackout, and each `recover`, the numbers *leap*: from there on a snapshot's number is its place plus a new *offset*, which
//! follows the clock. So is a new table's id. What an abandoned history gave out lies in the gap, and names nothing.
//!
//! A `recover` passes over as many places as the clock has ticks in days, and a history in which a restore has undone it would soon
//! reach those numbers. So the offsets after it have a *lead* of decades.
//!
//! A restore that the operator declares names a number, and the offset then leaps past that, as if the clock had got there.
//!
//! Peers, their files and their messages know only places. Nothing is deleted or ranked by a number.

use std::ops::{Deref, Range};
use std::time::Duration;

use layout::Snapshot;
use serde::{Deserialize, Serialize};

/// Far more than a log gets entries, or the catalog gives out ids.
const TICKS_PER_MILLISECOND: u64 = 10;
/// The years 2026 to 3000, which keep ids under a draft's mark of 10^15. Any other clock is wrong.
const SOUND_CLOCKS: Range<Duration> = Duration::from_secs(1_767_225_600)..Duration::from_secs(32_500_000_000);
/// Under what a `recover` passes over in any case.
const MOST_BY_CHANCE: u64 = 1 << 29;
/// Recoveries are at least 2^30 places apart, which makes 14 years of ticks.
const LEAD_PER_PLACE: u64 = 1 << 12;
/// It keeps ids under a draft's mark with any sound clock, and takes some 70 recoveries.
const MOST_LEAD: u64 = 600_000_000_000_000;

/// Ticks that a sound clock can show, with centuries to spare.
const MOST_TICKS_TO_PASS: u64 = 300_000_000_000_000;
/// No history can leap past a higher number.
pub const HIGHEST_RESTORABLE: u64 = MOST_TICKS_TO_PASS + MOST_LEAD;

/// Where a history breaks. As a slice it has the snapshots that each `recover` passed over, oldest first.
///
/// Version 2 stores only those. The leaps come before them, each as the empty range from its number to its place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Breaks(Vec<Range<Snapshot>>);

#[derive(Clone, Copy, Default)]
struct Leap {
    at: Snapshot,
    offset: u64,
}

impl Deref for Breaks {
    type Target = [Range<Snapshot>];

    fn deref(&self) -> &Self::Target {
        &self.0[self.leap_count()..]
    }
}

impl Breaks {
    pub(crate) fn push(&mut self, passed_over: Range<Snapshot>) {
        self.0.push(passed_over);
    }

    pub(crate) fn leap(&mut self, at: Snapshot, offset: u64) {
        assert!(offset > self.offset(), "numbers only rise");
        self.0.insert(self.leap_count(), Snapshot(at.0 + offset)..at);
    }

    fn leap_count(&self) -> usize {
        self.0.partition_point(|range| range.start > range.end)
    }

    /// The newest first.
    fn leaps(&self) -> impl Iterator<Item = Leap> {
        self.0[..self.leap_count()].iter().rev().map(|it| Leap { at: it.end, offset: it.start.0 - it.end.0 })
    }

    pub fn last_leap(&self) -> Snapshot {
        self.leaps().next().unwrap_or_default().at
    }

    /// Where they are in the log, the newest first.
    pub(crate) fn leaps_after(&self, snapshot: Snapshot) -> impl Iterator<Item = Snapshot> {
        self.leaps().map(|leap| leap.at).take_while(move |&at| at > snapshot)
    }

    pub fn offset(&self) -> u64 {
        self.leaps().next().unwrap_or_default().offset
    }

    /// When the leap at this place was made, by its proposer's clock. If that was of no use, the time means nothing.
    pub fn time_of_leap(&self, at: Snapshot) -> Option<Duration> {
        let ticks = self.leaps().find(|it| it.at == at)?.offset.checked_sub(self.lead_at(at))?;
        Some(Duration::from_millis(ticks / TICKS_PER_MILLISECOND))
    }

    /// The offset for a leap at `since_1970`. If the clock is of no use, `chance` tells two restores of one backup apart.
    pub fn next_offset(&self, since_1970: Duration, chance: u64) -> u64 {
        let clock = Some(since_1970).filter(|it| SOUND_CLOCKS.contains(it));
        let ticks = clock.map(|it| it.as_millis() as u64 * TICKS_PER_MILLISECOND);
        let last = self.offset().saturating_sub(self.lead_at(self.last_leap()));
        let next = ticks.filter(|&it| it > last).unwrap_or(last + 1 + chance % MOST_BY_CHANCE);
        next + self.lead_at(Snapshot(u64::MAX))
    }

    pub fn highest_restorable(&self) -> u64 {
        MOST_TICKS_TO_PASS + self.lead_at(Snapshot(u64::MAX))
    }

    /// Whether a leap is due after a restore that has named `number`, which is 0 if there has been none.
    pub fn must_leap_past(&self, number: u64) -> bool {
        (self.offset().max(1)..=self.highest_restorable()).contains(&number)
    }

    /// The time for a leap that must pass `number`: the clock's, if that will do. If not, `chance` tells two restores with that
    /// number apart.
    pub fn time_past(&self, number: u64, since_1970: Duration, chance: u64) -> Duration {
        let ticks = number.saturating_sub(self.lead_at(Snapshot(u64::MAX))) + chance % MOST_BY_CHANCE;
        let clock = Some(since_1970).filter(|it| SOUND_CLOCKS.contains(it)).unwrap_or(SOUND_CLOCKS.start);
        clock.max(Duration::from_millis(ticks / TICKS_PER_MILLISECOND + 1))
    }

    fn lead_at(&self, snapshot: Snapshot) -> u64 {
        let recovery = self.iter().rfind(|passed_over| passed_over.end <= snapshot);
        recovery.map_or(0, |it| it.end.0.saturating_mul(LEAD_PER_PLACE).min(MOST_LEAD))
    }

    /// It must know of all leaps up to `snapshot`.
    pub fn number_of(&self, snapshot: Snapshot) -> u64 {
        snapshot.0.saturating_add(self.leaps().find(|it| it.at <= snapshot).unwrap_or_default().offset)
    }

    /// `None` for a number that was leapt over.
    pub fn numbered(&self, number: u64) -> Option<Snapshot> {
        let leap = self.leaps().find(|it| it.at.0 + it.offset <= number).unwrap_or_default();
        Some(Snapshot(number - leap.offset)).filter(|&snapshot| self.number_of(snapshot) == number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_snapshot_has_one_number_and_a_recovery_is_no_leap() {
        let mut breaks = Breaks::default();
        breaks.leap(Snapshot(2), 10);
        breaks.push(Snapshot(3)..Snapshot(4));
        breaks.leap(Snapshot(4), 20);
        assert_eq!([0, 1, 2, 3, 4, 5].map(|at| breaks.number_of(Snapshot(at))), [0, 1, 12, 13, 24, 25]);
        assert!((0..26).filter_map(|number| breaks.numbered(number)).eq((0..6).map(Snapshot)));
        assert_eq!((breaks.len(), breaks.last_leap()), (1, Snapshot(4)));
    }

    #[test]
    fn offsets_after_a_recovery_are_years_ahead_and_still_follow_the_clock() {
        let (today, years) = (SOUND_CLOCKS.start, Duration::from_secs(13 * 365 * 86_400));
        for clock in [Duration::ZERO, today] {
            let mut breaks = Breaks::default();
            breaks.leap(Snapshot(2), breaks.next_offset(today, 0));
            for recovery in 1..1000 {
                let (undone, at) = (breaks.next_offset(today + years, 0), Snapshot(recovery << 30));
                breaks.push(Snapshot(breaks.last_leap().0 + 1)..at);
                breaks.leap(at, breaks.next_offset(clock, 0));
                assert!(breaks.offset() > undone || recovery > 136);
                let [early, late] = [1, 2].map(|it| breaks.next_offset(today + Duration::from_secs(it), 0));
                assert_eq!(late - early, 1000 * TICKS_PER_MILLISECOND);
                assert!(at.0 + breaks.next_offset(SOUND_CLOCKS.end - years, 0) < 10_u64.pow(15));
            }
        }
    }

    #[test]
    fn one_leap_passes_any_number_that_a_restore_may_name_whatever_the_clock_says() {
        let today = SOUND_CLOCKS.start * 2;
        for (has_recovered, clock) in
            [(false, Duration::ZERO), (false, today), (true, today), (true, Duration::MAX)]
        {
            let mut copy = Breaks::default();
            if has_recovered {
                copy.push(Snapshot(3)..Snapshot(1 << 31));
                copy.leap(Snapshot(1 << 31), copy.next_offset(today, 0));
            }
            for number in [copy.offset() + 1, copy.offset() + 10_u64.pow(14), copy.highest_restorable()] {
                let mut breaks = copy.clone();
                assert!(breaks.must_leap_past(number) && !breaks.must_leap_past(0));
                breaks.leap(
                    Snapshot(1 << 32),
                    breaks.next_offset(breaks.time_past(number, clock, u64::MAX), 0),
                );
                assert!(breaks.offset() > number && !breaks.must_leap_past(number));
            }
        }
    }

    #[test]
    fn an_offset_rises_and_differs_whatever_the_clock_says() {
        let (mut breaks, today) = (Breaks::default(), SOUND_CLOCKS.start * 2);
        breaks.leap(Snapshot(2), breaks.next_offset(today, 0));
        for clock in [Duration::ZERO, SOUND_CLOCKS.start, today, Duration::MAX] {
            let offsets = [0, 5000].map(|chance| breaks.next_offset(clock, chance) - breaks.offset());
            assert_eq!(offsets, [1, 5001]);
        }
    }
}
