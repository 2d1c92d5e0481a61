//! Noticing that a commit was lost, which takes more than 4 voters with old, rotten or empty disks.
//!
//! An old disk looks sound, so the voters may go on without the only one that still has a commit. Whenever a peer
//! starts, or stops voting, it therefore asks them whether they have the last entry that it knows to be committed. If not, it
//! and they raise the alarm: in their logs, their metrics and the cluster's status. The commit stays lost.
//!
//! It may also be that only the views of peers that never voted still have the commit. So each call for changes names
//! the view's last entry, and a voter checks that too. A peer with such a view starts afresh.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use layout::Snapshot;
use layout::log::{EntryId, TermEnds};
use net::{Request, timing};
use recovery::Evidence;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Owner, Seat};
use crate::raft::ids::log_id;
use crate::{Backoff, Checkpoint, Image, LogId, StateMachine, Voter};

const LONGEST_PAUSE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Alarm {
    lost: watch::Sender<Option<Snapshot>>,
    /// Each check of this peer's own log holds a clone.
    checks: Arc<()>,
}

impl Alarm {
    /// A committed snapshot that this peer knows to be lost.
    pub fn lost(&self) -> Option<Snapshot> {
        *self.lost.borrow()
    }

    pub fn watch(&self) -> watch::Receiver<Option<Snapshot>> {
        self.lost.subscribe()
    }

    /// Whether this peer has yet to hear that the voters have all that its own log has committed.
    pub fn is_checking(&self) -> bool {
        Arc::strong_count(&self.checks) > 1
    }

    pub fn raise(&self, snapshot: Snapshot, evidence: Evidence) {
        if self.lost.send_if_modified(|lost| std::mem::replace(lost, Some(snapshot).max(*lost)) != *lost) {
            tracing::error!(
                %snapshot,
                %evidence,
                "the catalog has lost commits up to this snapshot: over 4 voters had bad disks; \
                 see docs/recovery.md"
            );
        }
    }

    /// Ends it, unless more has been lost than was `confirmed`.
    pub fn clear(&self, confirmed: Option<Snapshot>) {
        self.lost.send_if_modified(|lost| *lost <= confirmed && lost.take().is_some());
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CheckCommit {
    /// An entry that was committed.
    pub committed: LogId,
    /// The asker's committed history, which stops short of that entry if its log does.
    pub last: EntryId,
    pub term_ends: TermEnds,
}

impl CheckCommit {
    fn of<S: StateMachine>(image: &Image<S>, committed: LogId) -> CheckCommit {
        let (mut last, mut term_ends) = (image.checkpoint.id(), image.checkpoint.term_ends.clone());
        for next in image.ids().take(image.committed_entries(&[committed]).len()) {
            term_ends.advance(std::mem::replace(&mut last, next), next);
        }
        CheckCommit { committed, last, term_ends }
    }

    /// `None` if `checkpoint` cannot tell yet.
    fn is_lost_to<S: StateMachine>(&self, checkpoint: &Checkpoint<S>) -> Option<bool> {
        let forks =
            checkpoint.contradicts(self.last) || self.term_ends.contradicts(self.last, checkpoint.id());
        Some(forks || checkpoint.lacks(self.committed)?)
    }
}

impl Request for CheckCommit {
    /// Whether it is lost.
    type Reply = bool;
    const NAME: &'static str = "catalog.check_commit";
}

impl<S: StateMachine> Seat<S> {
    /// Asks in the background until a voter can tell.
    pub(super) fn check_commit(self: &Arc<Self>, image: &Image<S>, committed: LogId) {
        let (node, question) = (self.clone(), CheckCommit::of(image, committed));
        let (checking, end) = (self.alarm.checks.clone(), image.end());
        let check = async move {
            let _until_it_ends = checking;
            let mut pause = Backoff::up_to(LONGEST_PAUSE);
            loop {
                match node.ask_if_lost(&question).await {
                    Some(true) => {
                        node.raise_alarm(committed);
                        return node.give_up_log_from_before_the_restore(end).await;
                    }
                    Some(false) => return,
                    None => sleep(pause.next_pause()).await,
                }
            }
        };
        self.link.spawn(check);
    }

    /// Each voter that lacks the entry raises the alarm. `None` if none can tell.
    async fn ask_if_lost(&self, check: &CheckCommit) -> Option<bool> {
        let ask = |&voter| self.link.within(timing::ANSWER, self.link.call(voter, check.clone()));
        join_all(self.link.known_roster().await.voters.iter().map(ask))
            .await
            .into_iter()
            .flatten()
            .flatten()
            .max()
    }

    pub(super) async fn answer_check(&self, owner: &impl Owner<S>, check: CheckCommit) -> Option<bool> {
        let voter = self.voter()?;
        let lost = match check.is_lost_to(&voter.replica.checkpoint()) {
            // What a leader commits now comes after all that was ever committed, unless that was lost.
            None if voter.leads() => {
                (log_id(self.commit_barrier(owner).await?) < check.committed).then_some(true)?
            }
            lacks => lacks?,
        };
        if lost {
            self.raise_alarm(check.committed);
        }
        Some(lost)
    }

    /// Raises the alarm if the log has lost `last`, which a follower has applied.
    pub fn check_view(&self, voter: &Voter<S>, last: EntryId) {
        if voter.replica.has_lost(last) {
            self.alarm.raise(Snapshot(last.index), Evidence::View);
        }
    }

    pub(super) fn raise_alarm(&self, lost: LogId) {
        self.alarm.raise(Snapshot(lost.index), Evidence::Log);
    }

    /// For a lost list of voters.
    pub(super) fn raise_alarm_at(&self, index: u64) {
        self.alarm.raise(Snapshot(index), Evidence::Roster);
    }

    /// Has the voters check a follower's history, which ends in `last`. Says whether it is lost, if they can tell.
    pub async fn report_history(&self, last: EntryId, term_ends: TermEnds) -> Option<bool> {
        self.ask_if_lost(&CheckCommit { committed: log_id(last), last, term_ends }).await
    }

    /// The highest lost snapshot that this peer or a voter knows of.
    pub async fn survey_alarms(&self) -> Option<Snapshot> {
        let ask = |voter| async move {
            timeout(timing::ANSWER_FOR_STATUS, self.survey([voter])).await.ok()?.get(&voter)?.alarm
        };
        let heard = join_all(self.link.voters_by_health().into_iter().map(ask)).await;
        heard.into_iter().flatten().chain(self.alarm.lost()).max()
    }
}

#[cfg(test)]
mod tests {
    use layout::log::Process;
    use net::PeerId;
    use openraft::entry::RaftEntry;

    use super::*;
    use crate::machine::Tape;
    use crate::raft::ids::signed_id;
    use crate::raft::votes::has_rival;
    use crate::raft::{Batch, Entry, LeaderId};

    fn id(term: u64, index: u64) -> LogId {
        LogId::new(LeaderId { term, node_id: 0 }, index)
    }

    /// From each entry's term and, if it is a batch, its process.
    fn entries(writers: &[(u64, Option<u64>)]) -> Vec<Entry> {
        let entry = |(&(term, process), index): (&(u64, Option<u64>), u64)| match process {
            Some(process) => Entry::new_normal(id(term, index), Batch::of(Process(process), &[""; 0])),
            None => Entry::new_blank(id(term, index)),
        };
        writers.iter().zip(1..).map(entry).collect()
    }

    /// What voters that have applied `theirs` say to a voter that has committed `own`.
    fn is_lost(own: &[Entry], theirs: &[Entry]) -> Option<bool> {
        let state = Tape::default();
        let mut checkpoint = Checkpoint::first(id(0, 0), [(PeerId(0), String::new())].into(), state);
        let image = Image::new(None, checkpoint.clone(), own.to_vec());
        theirs.iter().for_each(|entry| drop(checkpoint.apply(entry.clone()).unwrap()));
        CheckCommit::of(&image, image.last()).is_lost_to(&checkpoint)
    }

    #[test]
    fn no_two_parts_of_one_history_raise_the_alarm() {
        let log =
            entries(&[(1, None), (1, Some(7)), (1, None), (2, None), (2, Some(7)), (3, None), (3, Some(8))]);
        for (own, theirs) in (1..=log.len()).flat_map(|own| (1..=log.len()).map(move |it| (own, it))) {
            assert_eq!(is_lost(&log[..own], &log[..theirs]), (own <= theirs).then_some(false));
        }
        assert!(log.iter().filter_map(signed_id).all(|batch| !has_rival(batch, &log)));
    }

    #[test]
    fn histories_with_the_same_log_ids_differ_from_the_first_batch_on() {
        let [old, new] = [7, 8].map(|it| entries(&[(1, None), (1, Some(it)), (1, Some(it)), (2, None)]));
        for (own, theirs) in (2..=4).flat_map(|own| (2..=4).map(move |it| (own, it))) {
            assert_eq!(is_lost(&old[..own], &new[..theirs]), Some(true));
        }
        assert_eq!(is_lost(&old[..1], &new), Some(false));
        assert!(has_rival(signed_id(&old[1]).unwrap(), &new[2..]));
    }
}
