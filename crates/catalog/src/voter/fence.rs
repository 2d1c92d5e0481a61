//! Fencing off silent voters, so that the others can go on without them.
//!
//! A silent voter may be a live leader or candidate, and still count an acknowledgement or a vote that its sender
//! has since forgotten. So those who answer first promise, on disk, to take part in no term below a new one, and only
//! then say how far their logs go. Any nine voters include five of them, and so one with a sound disk: no lower term
//! can commit or elect again.
//!
//! The new term must be above any that a silent candidate has had a vote in. That is bounded because a voter grants
//! a pre-vote only once it has stored the candidate's own term. Whoever stands in term `t + 1` has thus left `t` on a
//! quorum, and two more than the highest term heard is enough.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use format::files;
use futures::future::join_all;
use host::Disk;
use net::{PeerId, Request};
use openraft::async_runtime::WatchReceiver;
use openraft::impls::leader_id_adv::LeaderId;
use openraft::raft::{VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

use super::survey::{Heard, Standing};
use super::{LogId, Types, Vote, Voter};
use crate::node::Node;

const FILE: &str = "term";
const FENCE_LIMIT: Duration = Duration::from_secs(3);
/// How far above the highest term heard a fence goes.
pub(super) const MARGIN: u64 = 2;

/// Asks for a promise to take part in no lower term. A peer that is past it already agrees, so fences never compete.
#[derive(Serialize, Deserialize)]
pub(super) struct Fence {
    term: u64,
}

impl Request for Fence {
    type Reply = Standing;
    const NAME: &'static str = "catalog.fence";
}

/// The highest term that this disk has promised.
pub(super) fn load(disk: &dyn Disk) -> io::Result<u64> {
    Ok(files::read(disk, FILE)?.pop().unwrap_or_default())
}

/// The vote with which `voter` enters `term` and backs nobody. One that named itself would make it a candidate.
pub(super) fn abstention(term: u64, voter: PeerId) -> Vote {
    Vote::new(term, u32::from(voter.0 == 0))
}

impl Node {
    /// What `peers` have after they promised `term`. Those who did not promise are left out.
    pub(super) async fn fence(&self, term: u64, peers: impl IntoIterator<Item = PeerId>) -> Heard {
        let ask = |peer| async move {
            Some((peer, self.within(FENCE_LIMIT, self.call(peer, Fence { term })).await.ok()??))
        };
        join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub(super) async fn mend_promise(&self) -> io::Result<()> {
        let promised = self.seat.promised.clone().lock_owned().await;
        if *promised == 0 {
            return Ok(());
        }
        let disk = self.host.disk().clone();
        self.host.blocking(move || files::mend(&*disk, FILE, &*promised)).await
    }

    pub(super) async fn answer_fence(self: Arc<Self>, _: PeerId, fence: Fence) -> Option<Standing> {
        let mut promised = self.seat.promised.clone().lock_owned().await;
        let disk = self.host.disk().clone();
        // The lock goes with the work, which runs to its end even if the caller hangs up.
        let save = move || -> io::Result<_> {
            if fence.term > *promised {
                files::replace(&*disk, FILE, [fence.term])?;
                *promised = fence.term;
            }
            Ok(promised)
        };
        let _no_start_meanwhile = self.host.blocking(save).await.ok()?;
        if let Some(voter) = self.voter() {
            voter.enter_term(fence.term).await?;
        }
        Some(self.standing())
    }
}

impl Voter {
    /// Raft's pre-vote, except that a yes leaves the candidate's present term on disk.
    pub(super) async fn pre_vote(&self, request: VoteRequest<Types>) -> Option<VoteResponse<Types>> {
        let present = request.vote.leader_id.term.saturating_sub(1);
        let reply = self.raft.pre_vote(request).await.ok()?;
        if reply.vote_granted {
            self.enter_term(present).await?;
        }
        Some(reply)
    }

    /// Raft's vote, except that it is not given twice. A candidate asks once in each term, so a second request is from
    /// another process with its id, and both would lead that term.
    pub(super) async fn vote_once(&self, request: VoteRequest<Types>) -> Option<VoteResponse<Types>> {
        let _alone = self.voting.lock().await;
        if self.log.position().0.leader_id == request.vote.leader_id {
            return None;
        }
        self.raft.vote(request).await.ok()
    }

    /// Succeeds once Raft has stored `term` or a higher one. A leader of a lower term steps down.
    async fn enter_term(&self, term: u64) -> Option<()> {
        if self.raft.server_metrics().borrow_watched().vote.leader_id.term >= term {
            return Some(());
        }
        // openraft has no call for this. It is a request for a vote that neither a log nor a lease can refuse.
        let request = VoteRequest {
            vote: abstention(term, self.me),
            last_log_id: Some(LogId::new(LeaderId { term: u64::MAX, node_id: u32::MAX }, 0)),
            leadership_transfer_from: Some(self.log.position().0),
        };
        (self.raft.vote(request).await.ok()?.vote.leader_id.term >= term).then_some(())
    }
}
