//! Noticing that a commit was lost, which takes more than 4 voters with old, rotten or empty disks.
//!
//! An old disk looks sound, so the voters may go on without the only one that still has a commit. Whenever a peer
//! starts, or stops voting, it therefore asks them whether they have the last entry that it knows to be committed. If not, it
//! and they raise the alarm: in their logs, their metrics and the cluster's status. The commit stays lost.
//!
//! It may also be that only the views of peers that never voted still have the commit. So each call for changes names
//! the view's last entry, and a voter checks that too. A peer with such a view starts afresh (see `feed::fork`).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use layout::Snapshot;
use net::{PeerId, Request};
use openraft::raft::AppendEntriesRequest;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::rejoin::Barrier;
use super::{LogId, Types, Voter};
use crate::node::{Backoff, Node};

const ASK_LIMIT: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// How many leaders back a commit can be checked.
const MOST_LEADERS: usize = 1024;

/// The last committed entry of each earlier leader, the oldest first. It outlasts the entries themselves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TermEnds(imbl::Vector<LogId>);

impl TermEnds {
    /// Notes that `next` was committed right after `last`.
    pub fn advance(&mut self, last: LogId, next: LogId) {
        if last.leader_id != next.leader_id {
            self.0.push_back(last);
        }
        if self.0.len() > MOST_LEADERS {
            self.0.pop_front();
        }
    }

    /// The last entry of each leader from `index` on, in the history that ends in `last`. Empty if that does not go
    /// back so far, as after `recover`.
    pub fn since(&self, last: LogId, index: u64) -> Vec<LogId> {
        if index < self.0.front().unwrap_or(&last).index {
            return Vec::new();
        }
        let mut ends: Vec<_> = self.0.iter().rev().take_while(|end| end.index >= index).copied().collect();
        ends.reverse();
        ends.push(last);
        ends
    }

    /// Whether the history that ends in `last` has another entry in the place of `entry`.
    pub fn contradicts(&self, last: LogId, entry: LogId) -> bool {
        entry.index <= last.index
            && self.since(last, entry.index).first().is_some_and(|end| end.leader_id != entry.leader_id)
    }

    /// Whether the history that ends in `last` surely lacks `entry`. `None` if it has not come that far.
    pub fn lacks(&self, last: LogId, entry: LogId) -> Option<bool> {
        let remembered = self.0.front().is_some_and(|oldest| oldest.leader_id <= entry.leader_id);
        let has = |end: &LogId| end.leader_id == entry.leader_id && end.index >= entry.index;
        let lacks = (entry <= last).then(|| remembered && !self.0.iter().chain([&last]).any(has));
        if self.contradicts(last, entry) { Some(true) } else { lacks }
    }
}

/// Names an entry that was committed.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckCommit(LogId);

impl Request for CheckCommit {
    /// Whether it is lost.
    type Reply = bool;
    const NAME: &'static str = "catalog.check_commit";
}

impl Node {
    /// Asks in the background until a voter can tell.
    pub(super) fn check_commit(self: &Arc<Self>, committed: LogId) {
        let node = self.clone();
        let check = async move {
            let mut pause = Backoff::up_to(LONGEST_PAUSE);
            loop {
                match node.ask_if_lost(committed).await {
                    Some(true) => return node.raise_alarm(committed),
                    Some(false) => return,
                    None => sleep(pause.next()).await,
                }
            }
        };
        self.spawn(check);
    }

    /// Each voter that lacks the entry raises the alarm. `None` if none can tell.
    pub(crate) async fn ask_if_lost(&self, committed: LogId) -> Option<bool> {
        let ask = |&voter| self.within(ASK_LIMIT, self.call(voter, CheckCommit(committed)));
        join_all(self.known_roster().await.voters.iter().map(ask)).await.into_iter().flatten().flatten().max()
    }

    pub(super) async fn answer_check(self: Arc<Self>, from: PeerId, check: CheckCommit) -> Option<bool> {
        let voter = self.voter()?;
        let lost = match voter.replica.checkpoint().lacks(check.0) {
            // What a leader commits now comes after all that was ever committed, unless that was lost.
            None if voter.leads() => {
                (self.clone().answer_barrier(from, Barrier).await? < check.0).then_some(true)?
            }
            lacks => lacks?,
        };
        if lost {
            self.raise_alarm(check.0);
        }
        Some(lost)
    }

    pub(crate) fn check_view(&self, voter: &Voter, last: LogId) {
        if voter.replica.has_lost(last) {
            self.raise_alarm(last);
        }
    }

    pub(super) fn raise_alarm(&self, lost: LogId) {
        let snapshot = Snapshot(lost.index);
        let mut alarm = self.seat.alarm.lock();
        if *alarm >= Some(snapshot) {
            return;
        }
        *alarm = Some(snapshot);
        tracing::error!(
            %snapshot,
            "the catalog has lost commits up to this snapshot: over 4 voters had bad disks; \
             see docs/operating.md"
        );
    }

    /// The highest lost snapshot that this peer or a voter knows of.
    pub async fn survey_alarms(&self) -> Option<Snapshot> {
        let heard = self.survey(self.voters_by_health().into_iter().chain([self.me()])).await;
        heard.values().filter_map(|standing| standing.alarm).max()
    }
}

impl Voter {
    /// Whether a later leader has other entries where this voter has committed ones. openraft assumes that this
    /// cannot happen, and would go on from a state that no other voter has.
    pub(super) fn is_contradicted_by(&self, request: &AppendEntriesRequest<Types>) -> bool {
        let committed = self.log.committed();
        let mut ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
        ids.any(|id| id.index <= committed.index && id.leader_id > committed.leader_id)
    }
}
