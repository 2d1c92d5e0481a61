//! An early election, for when proposals wait on a leader that has stopped answering.
//!
//! Raft's own timeout has to outlast the gaps between heartbeats, which an idle cluster wants long. But a peer whose
//! proposal is stuck asks a voter who leads, and that voter can ping the leader itself. If it gets no answer it gives
//! up the leader's *lease*, the promise not to vote for another, and canvasses. Each voter that it asks does likewise,
//! on its own evidence. So a leader that a quorum can hear is never deposed. Nothing else rests on the lease: reads
//! do not go through the leader.

use std::sync::Arc;
use std::time::Duration;

use net::{Health, PeerId};
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep, timeout};

use super::Voter;
use crate::StateMachine;

/// A voter that is asked for its vote pings the leader for this long.
const HEARING: Duration = Duration::from_millis(60);
/// A stall that is shorter than this, or than some patiences, is not worth an election.
const BORNE: Duration = Duration::from_millis(150);
const BORNE_TIMEOUTS: u32 = 4;
/// When one leader after another stalls the cause is load. Each within this time doubles what is borne.
const MEMORY: Duration = Duration::from_secs(30);
/// Voters stand at random within this, so that usually one is elected before the next stands.
const SPREAD_MS: u64 = 200;

impl<S: StateMachine> Voter<S> {
    pub(super) async fn oust_stalled_leaders(self: Arc<Self>) {
        let mut doubted: Vec<(PeerId, Instant)> = Vec::new();
        loop {
            self.doubted.notified().await;
            let Some(leader) = self.stalled_leader().await else { continue };
            doubted.retain(|&(earlier, when)| earlier != leader && when.elapsed() < MEMORY);
            let borne = BORNE.max(self.link.net.timeout() * BORNE_TIMEOUTS) * (1 << doubted.len().min(4));
            doubted.push((leader, Instant::now()));
            sleep(borne + Duration::from_millis(self.link.host.random() % SPREAD_MS)).await;
            if self.release().await == Some(leader) {
                let _ = self.raft.trigger().elect(true).await;
            }
        }
    }

    /// Gives up the leader's lease if it has stalled, and then says who it was.
    pub(crate) async fn release(&self) -> Option<PeerId> {
        let vote = self.raft.server_metrics().borrow_watched().vote;
        let leader = self.stalled_leader().await?;
        let heard = self.raft.metrics().borrow_watched().last_leader_contact;
        // A leader on a slow link is heard all the time, and holds up every commit all the same.
        if heard.is_some_and(|when| when.elapsed() < BORNE) && self.link.net.health(leader) != Health::Late {
            return None;
        }
        // A transfer to the leader itself makes nobody stand, and does nothing if the vote has changed meanwhile.
        self.raft
            .handle_transfer_leader(TransferLeaderRequest::new(vote, leader.0, None))
            .await
            .ok()?
            .ok()?;
        Some(leader)
    }

    async fn stalled_leader(&self) -> Option<PeerId> {
        let leader = self.leader().filter(|&leader| leader != self.me)?;
        timeout(HEARING, self.link.net.stalled(leader)).await.ok().map(|()| leader)
    }
}
