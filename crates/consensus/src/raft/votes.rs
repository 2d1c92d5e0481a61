//! Where a voter is stricter than openraft, because disks may go back and a peer may run twice (see `seat::fence`).

use layout::log::EntryId;
use net::PeerId;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendEntriesRequest, VoteRequest, VoteResponse};

use super::ids::signed_id;
use super::{Entry, LeaderId, LogId, Types, Vote, Voter};
use crate::StateMachine;

/// The vote with which `voter` enters `term` and backs nobody. One that named itself would make it a candidate.
pub(crate) fn abstention(term: u64, voter: PeerId) -> Vote {
    Vote::new(term, u32::from(voter.0 == 0))
}

/// An abstention that also keeps every candidate out of `term`. It names no peer, so not even a leader of version 4 takes it for its own.
pub(crate) fn past(term: u64) -> Vote {
    Vote::new(term, u32::MAX)
}

/// Whether any batch among `entries` has the leader of `batch`, and another process. No history has both.
pub(crate) fn has_rival(batch: EntryId, entries: &[Entry]) -> bool {
    entries.iter().filter_map(signed_id).any(|it| it.leader == batch.leader && it.process != batch.process)
}

impl<S: StateMachine> Voter<S> {
    /// Raft's pre-vote, except that a yes leaves the candidate's present term on disk, and that `elections` may say no.
    pub(crate) async fn pre_vote(&self, request: VoteRequest<Types>) -> Option<VoteResponse<Types>> {
        if !self.welcomes_candidates().await {
            let (vote, last) = (self.raft.server_metrics().borrow_watched().vote, self.log.position().1);
            return Some(VoteResponse::new(vote, Some(last), false));
        }
        let present = request.vote.leader_id.term.saturating_sub(1);
        let reply = self.raft.pre_vote(request).await.ok()?;
        if reply.vote_granted {
            self.enter_term(present).await?;
        }
        Some(reply)
    }

    /// Raft's vote, except that it is not given twice. A candidate asks once in each term, so a second request is from
    /// another process with its id, and both would lead that term.
    pub(crate) async fn vote_once(&self, request: VoteRequest<Types>) -> Option<VoteResponse<Types>> {
        let _alone = self.voting.lock().await;
        let own = self.log.position().0;
        if own.leader_id == request.vote.leader_id {
            return None;
        }
        // A quorum has granted its canvass.
        self.release(own).await;
        self.raft.vote(request).await.ok()
    }

    /// Succeeds once Raft has stored `term` or a higher one. A leader of a lower term steps down.
    pub(crate) async fn enter_term(&self, term: u64) -> Option<()> {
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

    /// Whether a later leader has other entries where this voter has committed ones, or a leader has other entries under
    /// the same ids. openraft assumes that this cannot happen, and would go on from a state that no other voter has.
    pub(crate) fn is_contradicted_by(&self, request: &AppendEntriesRequest<Types>) -> bool {
        let committed = self.log.committed();
        let mut ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
        ids.any(|id| id.index <= committed.index && id.leader_id > committed.leader_id)
            || self.log.last_signed().is_some_and(|own| has_rival(own, &request.entries))
    }
}
