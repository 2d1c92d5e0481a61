//! The leaps of the snapshots' numbers and the tables' ids (see `numbering`).

use std::time::Duration;

use layout::{Snapshot, TableId};

use super::State;
use crate::Outcome;
use crate::change::CommonChange;

impl State {
    /// One leap after a blackout is enough.
    pub fn may_leap_after(&self, log_end: Snapshot) -> bool {
        self.common.gate.floor >= format::V3 && self.common.lost.last_leap() <= log_end
    }

    /// Follows [`Self::recover`], since the lost entries may have had a leap. Views are sent anew, and need no change.
    pub fn leap_past_lost_end(&mut self, since_1970: Duration, chance: u64) {
        self.leap(self.snapshot, self.snapshot, since_1970, chance);
        self.changes.clear();
    }

    pub(super) fn leap(&mut self, after: Snapshot, at: Snapshot, since_1970: Duration, chance: u64) {
        if self.may_leap_after(after) {
            let offset = self.common.lost.next_offset(since_1970, chance);
            self.change_common(CommonChange::Leap { at, offset });
            self.leap_stripe_ids(chance);
        }
    }

    pub(super) fn next_table_id(&mut self) -> TableId {
        TableId(self.next_serial() + self.common.lost.offset())
    }

    /// A writer acknowledges without waiting for its view, which is as new as the commit's birth.
    pub(super) fn for_a_view_at(&self, born: Snapshot, outcome: Outcome) -> Outcome {
        match outcome {
            Outcome::Committed { snapshot, rows, behind } if born < self.common.lost.last_leap() => {
                Outcome::CommittedPastALeap { snapshot, rows, behind }
            }
            other => other,
        }
    }
}
