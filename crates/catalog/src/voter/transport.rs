//! Raft's messages, carried by `net`. A peer that is not running Raft refuses them all.

use std::sync::Arc;
use std::time::Duration;

use net::{PeerId, Request};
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
use super::replica::for_raft;
use super::{LogId, Types, Vote};
use crate::node::Node;

const MESSAGE_LIMIT: Duration = Duration::from_secs(3);
const CHECKPOINT_LIMIT: Duration = Duration::from_secs(60);

macro_rules! messages {
    ($($name:ident($body:ty) -> $reply:ty = $method:literal;)*) => {$(
        #[derive(Serialize, Deserialize)]
        struct $name($body);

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

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, Append(it)| async move {
        let voter = node.voter()?;
        if voter.is_contradicted_by(&it) {
            tracing::error!(
                "the leader lacks entries that were committed here; leaving Raft to copy its log"
            );
            voter.stop.cancel();
            return None;
        }
        Some(voter.raft.append_entries(it).await.ok()?.map_err(Into::into))
    });
    node.serve(|node, _, Canvass(it)| async move {
        let voter = node.voter()?;
        voter.release(&node).await;
        voter.pre_vote(it).await
    });
    node.serve(|node, _, Elect(it)| async move { node.voter()?.vote_once(it).await });
    node.serve(
        |node, _, HandOver(it)| async move { node.voter()?.raft.handle_transfer_leader(it).await.ok() },
    );
    // The follower fetches the checkpoint, in pieces, as a returning voter does.
    node.serve(|node, leader, Install(vote)| async move {
        let voter = node.voter()?;
        let image = node.fetch_image(leader).await.filter(|image| image.vote == vote)?;
        node.check_commit(&voter.image(), voter.log.committed());
        voter.raft.install_full_snapshot(vote, for_raft(image.checkpoint)).await.ok()
    });
}

pub(super) struct Transport(pub Arc<Node>);

pub(super) struct Line {
    node: Arc<Node>,
    to: PeerId,
}

impl Line {
    async fn send<R: Request>(&self, limit: Duration, request: R) -> Result<R::Reply, Unreachable<Types>> {
        let reply = self.node.within(limit, self.node.call(self.to, request)).await.ok().flatten();
        reply.ok_or_else(|| Unreachable::from_string(format!("{} does not answer", self.to)))
    }

    /// A follower's vote, as a leader that sent `own` may take it. Another process with this id may have won a later
    /// term. openraft would take that victory for its own, and both would write different entries under the same ids.
    fn disown(&self, mut theirs: Vote, own: Vote) -> Vote {
        theirs.committed &= theirs == own || theirs.leader_id.node_id != self.node.me().0;
        theirs
    }
}

impl RaftNetworkFactory<Types> for Transport {
    type Network = Line;

    async fn new_client(&mut self, target: u32, _: &BasicNode) -> Line {
        Line { node: self.0.clone(), to: PeerId(target) }
    }
}

type Sent<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Line {
    type SnapshotData = Checkpoint;

    async fn append_entries(
        &mut self,
        it: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        let own = it.vote;
        Ok(self.send(MESSAGE_LIMIT, Append(it)).await?.map_err(|refusal| match refusal {
            StreamAppendError::HigherVote(it) => StreamAppendError::HigherVote(self.disown(it, own)).into(),
            conflict => conflict.into(),
        }))
    }

    async fn pre_vote(&mut self, it: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send(MESSAGE_LIMIT, Canvass(it)).await?)
    }

    async fn vote(&mut self, it: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send(MESSAGE_LIMIT, Elect(it)).await?)
    }

    async fn transfer_leader(
        &mut self,
        it: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        Ok(self.send(MESSAGE_LIMIT, HandOver(it)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        _: SnapshotOf<Types, Checkpoint>,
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
