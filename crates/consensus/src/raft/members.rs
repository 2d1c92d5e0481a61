//! What a leader knows of the members, and how it changes them. Whom to choose is for the log's owner.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use net::PeerId;
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers, Instant};

use super::Voter;
use crate::StateMachine;

pub enum Seating {
    Settled(BTreeMap<PeerId, Progress>),
    /// An earlier leader left the change to these voters half done.
    ChangingTo(BTreeSet<PeerId>),
}

/// Of one voter or learner.
pub struct Progress {
    pub address: String,
    pub votes: bool,
    /// How long ago it last answered this leader.
    pub heard: Option<Duration>,
    /// Whether its log has the present membership.
    pub caught_up: bool,
    /// The piece of this leader's image that it last asked for. It answers nothing until it has them all.
    pub piece: Option<u64>,
}

pub enum MemberChange {
    AddLearner(PeerId, String),
    RemoveLearner(PeerId),
    SetAddress(PeerId, String),
    SetVoters(BTreeSet<PeerId>),
    HandOver(PeerId),
}

impl<S: StateMachine> Voter<S> {
    /// Only a leader knows of the members' progress.
    pub fn seating(&self) -> Option<Seating> {
        let metrics = self.raft.metrics().borrow_watched().clone();
        let membership = metrics.membership_config.membership();
        let configs = membership.get_joint_config();
        let voters = configs.last()?;
        if configs.len() > 1 {
            return Some(Seating::ChangingTo(voters.iter().copied().map(PeerId).collect()));
        }
        let (heartbeats, matched) = (metrics.heartbeat?, metrics.replication?);
        let progress = |id: &u32, node: &BasicNode| Progress {
            address: node.addr.clone(),
            votes: voters.contains(id),
            piece: self.pieces_fetched.lock().get(&PeerId(*id)).copied(),
            heard: heartbeats.get(id).copied().flatten().map(|when| when.elapsed()),
            caught_up: matched.get(id).copied().flatten() >= *metrics.membership_config.log_id(),
        };
        Some(Seating::Settled(
            membership.nodes().map(|(id, node)| (PeerId(*id), progress(id, node))).collect(),
        ))
    }

    pub async fn change_members(&self, change: MemberChange) -> Option<()> {
        let nodes = |peer: PeerId, addr| [(peer.0, BasicNode { addr })].into();
        let change = match change {
            MemberChange::HandOver(heir) => return self.raft.trigger().transfer_leader(heir.0).await.ok(),
            MemberChange::AddLearner(peer, address) => ChangeMembers::AddNodes(nodes(peer, address)),
            MemberChange::RemoveLearner(peer) => ChangeMembers::RemoveNodes([peer.0].into()),
            MemberChange::SetAddress(peer, address) => ChangeMembers::SetNodes(nodes(peer, address)),
            MemberChange::SetVoters(voters) => {
                ChangeMembers::ReplaceAllVoters(voters.iter().map(|it| it.0).collect())
            }
        };
        self.raft.change_membership(change, false).await.ok().map(drop)
    }
}
