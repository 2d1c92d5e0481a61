//! Having the snapshots' numbers leap after a blackout, which may have been a restore (see `records::numbering`).
//!
//! The first leader came in without a leader. It changes nothing but peers' addresses, and lets no voter in, until it has committed
//! the leap. So any later leader either has that entry, or came in the same way. A needless leap does no harm.

use std::time::UNIX_EPOCH;

use layout::Snapshot;
use records::{Command, Proposal};

use super::Steward;
use crate::machine::Voter;

impl Steward {
    /// The place in the log that a leap must still follow, if one is due.
    pub(super) fn leap_due_after(&self, voter: &Voter) -> Option<Snapshot> {
        let end = voter.began_without_leader().filter(|&end| end > Snapshot(0))?;
        voter.replica.read(|state| state.may_leap_after(end)).then_some(end)
    }

    /// Whether no leap is due any longer.
    pub(super) async fn leap(&self, voter: &Voter) -> bool {
        let Some(after) = self.leap_due_after(voter) else { return true };
        let host = &self.link.host;
        let since_1970 = host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        let leap = Command::Leap { after, since_1970, chance: host.random() };
        voter.write(&[Proposal::new(0, after, leap)]).await.is_some()
    }
}
