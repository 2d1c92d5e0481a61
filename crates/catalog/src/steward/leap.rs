//! Having the snapshots' numbers leap after a blackout, which may have been a restore (see `records::numbering`).
//!
//! The first leader came in without a leader. It changes nothing but peers' addresses, and lets no voter in, until it has committed
//! the leap. So any later leader either has that entry, or came in the same way. A needless leap does no harm.
//!
//! A restore that was declared is known by the incarnation, and every leader leaps until the numbers are past that. Like a migration,
//! this comes before any join, and does not wait for the arbiters: the next leader could not tell other entries from the copies'.

use std::time::{Duration, UNIX_EPOCH};

use layout::Snapshot;
use records::{Command, Proposal};

use super::Steward;
use crate::machine::Voter;
use crate::revocations::WITNESSES;

impl Steward {
    /// The place in the log that a leap must still follow, if one is due.
    pub(super) fn leap_due_after(&self, voter: &Voter) -> Option<Snapshot> {
        let end = voter.began_without_leader().filter(|&end| end > Snapshot(0))?;
        voter.replica.read(|state| state.may_leap_after(end)).then_some(end)
    }

    /// Whether no leap is due any longer.
    pub(super) async fn leap(&self, voter: &Voter) -> bool {
        let Some(after) = self.leap_due_after(voter) else { return true };
        let leap = Command::Leap { after, since_1970: self.since_1970(), chance: self.link.host.random() };
        voter.write(&[Proposal::new(0, after, leap)]).await.is_some()
    }

    /// Whether the numbers are past the incarnation.
    pub(super) async fn leap_past_restore(&self, voter: &Voter) -> bool {
        let Some(old_end) = self.end_of_restored_log(voter) else { return true };
        // The log's tail may have the leap, and the cluster may be about to be upgraded one by one.
        if !self.leads_and_has_applied_all(voter).await {
            return false;
        } else if self.end_of_restored_log(voter).is_none() {
            return true;
        }
        let (number, chance) = (self.link.net.incarnation().0, self.link.host.random());
        let to = self.link.net.program().newest;
        // An older program may have declared the restore, and may have been started on some of the disks.
        self.link.net.keep_out_older_programs();
        let revocations = self.revocations_since_the_backup(voter).await;
        let leap = Command::LeapPastInto { to, number, old_end, since_1970: self.since_1970(), chance };
        let entry = [vec![Proposal::new(0, old_end, leap)], revocations].concat();
        voter.write(&entry).await.is_some() && self.end_of_restored_log(voter).is_none()
    }

    /// Those that the voters can prove. They come with the leap, so that no request is served without them.
    async fn revocations_since_the_backup(&self, voter: &Voter) -> Vec<Proposal> {
        let (born, access) = voter.replica.read(|state| (state.snapshot, state.common.access.clone()));
        let voters = self.link.voters_by_health().into_iter().collect();
        let revoked = self.revocations.among(&access, voters, WITNESSES).await;
        let changes = revoked.into_iter().filter_map(|token| self.revocations.due_repetition(&access, token));
        changes.map(|change| Proposal::new(self.link.host.random(), born, Command::Access(change))).collect()
    }

    fn since_1970(&self) -> Duration {
        self.link.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    /// Where the log ended before any leader of this start. After a restore, a power cut may have left an earlier leader's empty
    /// entry without its leap. An empty entry at the end that this peer's copy lacks counts as such, and loses its number.
    pub(super) fn end_of_old_log(&self, voter: &Voter) -> Option<Snapshot> {
        voter.began_before_leaders_after(self.last_term_of_copy.unwrap_or(u64::MAX))
    }

    /// Where the log was before this incarnation could serve, if its numbers have yet to pass it.
    fn end_of_restored_log(&self, voter: &Voter) -> Option<Snapshot> {
        let (number, end) = (self.link.net.incarnation().0, self.end_of_old_log(voter));
        voter.replica.read(|state| {
            let numbers = &state.common.lost;
            numbers.must_leap_past(number).then(|| end.unwrap_or(state.snapshot).max(numbers.last_leap()))
        })
    }
}
