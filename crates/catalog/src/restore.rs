//! Going on after the cluster was put back to a backup.
//!
//! Clients and stray disks still know the snapshots and ids of the history that was abandoned. So before the catalog changes again,
//! its log *leaps* beyond them. A backup cannot say how far that history went, nor how often it was restored before. So the log leaps
//! to the present time in microseconds, which runs far faster than any log.
//!
//! A peer that starts on a copy of its directory has a [file](RESTORED) that says so. A leader counts the voters that have one before
//! its first change. Four cannot have lost a commit. A needless leap only fails the requests that a `recover` would.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use consensus::{GAP, Link, quorum};
use format::files::RESTORED;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::Snapshot;
use layout::log::LOSSES;
use net::{PeerId, Request, timing};
use parking_lot::Mutex;
use records::{Command, Proposal};
use serde::{Deserialize, Serialize};

use crate::machine::Voter;
use crate::propose::Outbox;

/// Clients in JavaScript need snapshots that fit a double. This is in the year 2112.
const LATEST_TIME: u128 = 1 << 52;

#[derive(Serialize, Deserialize)]
pub(crate) struct IsRestored;

impl Request for IsRestored {
    /// If so, where its log ended when it first ran Raft.
    type Reply = Option<Snapshot>;
    const NAME: &'static str = "catalog.is_restored";
}

/// What a peer on a copy began with.
#[derive(Clone, Copy)]
struct Backup {
    roster: u64,
    log_end: Snapshot,
}

pub(crate) struct Restore {
    link: Arc<Link>,
    /// Until the catalog has changed since.
    backup: Mutex<Option<Backup>>,
    /// This process has found that no leap is due.
    is_settled: AtomicBool,
}

impl Restore {
    pub async fn open(link: Arc<Link>) -> Restore {
        let is_restored = link.is_restored().await;
        let roster = link.roster().filter(|_| is_restored);
        let backup = roster.map(|roster| Backup { roster: roster.index, log_end: Snapshot(u64::MAX) });
        Restore { link, backup: Mutex::new(backup), is_settled: AtomicBool::new(false) }
    }

    pub fn start(self: &Arc<Self>, outbox: Arc<Outbox>) {
        self.link.serve(self, Restore::tell);
        let restore = self.clone();
        self.link.spawn(async move {
            if restore.backup.lock().is_some() {
                // It changes nothing, but the leader must settle the matter first.
                outbox.until_decided(Command::Admit(Vec::new())).await;
                *restore.backup.lock() = None;
            }
            let disk = restore.link.host.disk().clone();
            _ = restore.link.host.blocking(move || disk.remove(RESTORED)).await;
        });
    }

    pub fn seated(&self, voter: &Voter) {
        if let Some(backup) = &mut *self.backup.lock() {
            backup.log_end = backup.log_end.min(Snapshot(voter.log_end()));
        }
    }

    async fn tell(self: Arc<Self>, _: PeerId, _: IsRestored) -> Option<Option<Snapshot>> {
        let roster = self.link.roster()?.index;
        Some(self.backup.lock().filter(|it| it.roster / GAP == roster / GAP).map(|it| it.log_end))
    }

    /// Whether this leader may change the catalog. If a leap is due, it ends the log instead. So the arbiters must have confirmed it.
    pub async fn allows_changes(&self, voter: &Voter) -> bool {
        if self.is_settled.load(Relaxed) || voter.replica.read(|state| state.common.gate.floor < format::V3) {
            return true;
        }
        let Some(ends) = self.restored_logs().await else { return false };
        let Some(&kept) = ends.iter().min().filter(|_| ends.len() > LOSSES) else {
            self.is_settled.store(true, Relaxed);
            return true;
        };
        let resumed = self.beyond(voter.log_end());
        tracing::warn!(%kept, %resumed, "the voters have started on copies of their directories, so snapshots leap ahead");
        voter.write_last(Proposal::new(0, Snapshot(0), Command::Leap { kept, resumed })).await;
        false
    }

    /// Asks until the others cannot change the verdict. `None` if no quorum answers.
    async fn restored_logs(&self) -> Option<Vec<Snapshot>> {
        let voters = self.link.voters_by_health();
        let ask =
            async |&voter: &PeerId| self.link.within(timing::ANSWER, self.link.call(voter, IsRestored)).await;
        let (mut replies, mut ends, mut answers) =
            (FuturesUnordered::from_iter(voters.iter().map(ask)), Vec::new(), 0);
        while ends.len() + replies.len() > LOSSES && ends.len() < quorum(voters.len()) {
            let Some(reply) = replies.next().await else { break };
            if let Ok(Some(end)) = reply {
                answers += 1;
                ends.extend(end);
            }
        }
        while answers < quorum(voters.len()) {
            answers += usize::from(matches!(replies.next().await?, Ok(Some(_))));
        }
        Some(ends)
    }

    /// If the clock is of no use, chance must tell two restores of one backup apart.
    fn beyond(&self, log_end: u64) -> Snapshot {
        let least = (log_end + GAP).next_multiple_of(GAP);
        let now = self.link.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
        match (u128::from(least)..LATEST_TIME).contains(&now) {
            true => Snapshot(now as u64),
            false => Snapshot(least + self.link.host.random() % (GAP << 10)),
        }
    }
}
