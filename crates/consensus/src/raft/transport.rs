//! Raft's messages, carried by `net`. A peer that is not running Raft refuses them all.

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use net::{PeerId, Request, timing};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};

use super::image::Checkpoint;
use super::votes::abstention;
use super::{LogId, Types, Vote};
use crate::{Link, StateMachine};

const CHECKPOINT_LIMIT: Duration = Duration::from_secs(60);

macro_rules! messages {
    ($($name:ident($body:ty) -> $reply:ty = $method:literal;)*) => {$(
        #[derive(Serialize, Deserialize)]
        pub(crate) struct $name(pub $body);

        impl Request for $name {
            type Reply = $reply;
            const NAME: &'static str = $method;
        }
    )*};
}

messages! {
    Append(AppendEntriesRequest<Types>) -> Result<Option<LogId>, StreamAppendError<Types>> = "raft.append";
    Canvass(VoteRequest<Types>) -> VoteResponse<Types> = "raft.pre_vote";
    Elect(VoteRequest<Types>) -> VoteResponse<Types> = "raft.vote";
    HandOver(TransferLeaderRequest<Types>) -> TransferLeaderResponse<Types> = "raft.transfer";
    Install(Vote) -> SnapshotResponse<Types> = "raft.install";
}

pub(super) struct Transport<S>(Arc<Link>, PhantomData<S>);

impl<S> Transport<S> {
    pub fn new(link: Arc<Link>) -> Self {
        Transport(link, PhantomData)
    }
}

pub(super) struct Line<S> {
    link: Arc<Link>,
    state: PhantomData<S>,
    to: PeerId,
}

impl<S> Line<S> {
    async fn send<R: Request>(&self, limit: Duration, request: R) -> Result<R::Reply, Unreachable<Types>> {
        let reply = self.link.within(limit, self.link.call(self.to, request)).await.ok().flatten();
        reply.ok_or_else(|| Unreachable::from_string(format!("{} does not answer", self.to)))
    }

    /// A follower's vote, as a leader that sent `own` may take it. Another process with this id may have won a later
    /// term. openraft would take that victory for its own, and both would write different entries under the same ids.
    /// An abstention may name this peer too. openraft would then take itself for a candidate, and never step down.
    fn disown(&self, theirs: Vote, own: Vote) -> Vote {
        let (me, later) = (self.link.me(), theirs.leader_id);
        if later.node_id == me.0 && later.term > own.leader_id.term {
            abstention(later.term, me)
        } else {
            theirs
        }
    }
}

impl<S: StateMachine> RaftNetworkFactory<Types> for Transport<S> {
    type Network = Line<S>;

    async fn new_client(&mut self, target: u32, _: &BasicNode) -> Line<S> {
        Line { link: self.0.clone(), state: PhantomData, to: PeerId(target) }
    }
}

type Sent<T> = Result<T, RPCError<Types>>;

impl<S: StateMachine> RaftNetworkV2<Types> for Line<S> {
    type SnapshotData = Checkpoint<S>;

    async fn append_entries(
        &mut self,
        it: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        let own = it.vote;
        Ok(self.send(timing::SYNCED_ANSWER, Append(it)).await?.map_err(|refusal| match refusal {
            StreamAppendError::HigherVote(it) => StreamAppendError::HigherVote(self.disown(it, own)).into(),
            conflict => conflict.into(),
        }))
    }

    async fn pre_vote(&mut self, it: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send(timing::SYNCED_ANSWER, Canvass(it)).await?)
    }

    async fn vote(&mut self, it: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send(timing::SYNCED_ANSWER, Elect(it)).await?)
    }

    async fn transfer_leader(
        &mut self,
        it: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        Ok(self.send(timing::SYNCED_ANSWER, HandOver(it)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        _: SnapshotOf<Types, Checkpoint<S>>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            reply = self.send(CHECKPOINT_LIMIT, Install(vote)) => {
                Ok(SnapshotResponse::new(self.disown(reply?.vote, vote)))
            }
            closed = cancel => Err(closed.into()),
        }
    }
}
