//! The numbers after a restore that the operator has declared (see `numbering`).

use std::time::Duration;

use layout::Snapshot;

use super::State;
use crate::change::CommonChange;

impl State {
    pub fn last_append(&self) -> Snapshot {
        let stripes = self.holdings.values().flat_map(|holdings| holdings.stripes.iter());
        stripes.map(|stripe| stripe.last).fold(self.newest_deleted, Snapshot::max)
    }

    /// The abandoned history has used the places after `old_end` too, so even those before this entry get new numbers.
    /// A second leap is at this entry, since views up to it have yet to hear of the first.
    pub(super) fn leap_past(&mut self, number: u64, old_end: Snapshot, since_1970: Duration, chance: u64) {
        let numbers = &self.common.lost;
        if !numbers.must_leap_past(number) || !self.may_leap_after(old_end) {
            return;
        }
        let (first, time) = (Snapshot(old_end.0 + 1), numbers.time_past(number, since_1970));
        if first < self.snapshot {
            let offset = numbers.next_offset(time, chance);
            self.change_common(CommonChange::Leap { at: first, offset });
        }
        self.leap(self.snapshot, self.snapshot, time, 0);
    }
}
