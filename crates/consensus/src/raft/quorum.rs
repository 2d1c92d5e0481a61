//! How many voters it takes to commit, to read, to elect, to survey and to fence: 9 of 13, which is more than a majority.
//!
//! Two majorities may share a single voter, and its disk may have gone back unseen. Two sets of nine share five, so
//! with 4 bad disks one of them still remembers, however many voters are merely silent. And with 4 out, 9 are left.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fmt;
use std::ops::Deref;

use layout::log::LOSSES;
use openraft::errors::MembershipError;
use openraft::membership::{NodeRef, QuorumIntersection, QuorumSet, RaftMembership, RaftMembershipEdit};
use openraft::{BasicNode, ChangeMembers};
use serde::{Deserialize, Serialize};

use crate::VOTERS;

/// With fewer voters, as for a moment after `recover`, a commit could not survive 4 losses, and none is made for a client.
pub const FEWEST_VOTERS: usize = VOTERS - LOSSES;

/// The fewest of `voters` such that any two sets of so many share more than 4, or else all.
pub fn quorum(voters: usize) -> usize {
    voters.min((voters + LOSSES) / 2 + 1)
}

/// openraft's list of members, with our quorum in place of its majority.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Members(openraft::Membership<u32, BasicNode>);

impl From<BTreeMap<u32, BasicNode>> for Members {
    fn from(voters: BTreeMap<u32, BasicNode>) -> Members {
        Members(voters.into())
    }
}

impl Deref for Members {
    type Target = openraft::Membership<u32, BasicNode>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl fmt::Display for Members {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl RaftMembership for Members {
    type NodeId = u32;
    type Node = BasicNode;
    type QuorumSet = Quorums;
    type Iter = std::vec::IntoIter<u32>;

    fn read_quorum_set(&self) -> Quorums {
        Quorums(self.get_joint_config().clone())
    }

    fn write_quorum_set(&self) -> Quorums {
        self.read_quorum_set()
    }

    fn supports_direct_transition_to(&self, other: &Members) -> bool {
        self.read_quorum_set().intersects_with(&other.read_quorum_set()) == Some(true)
    }

    fn get_node(&self, id: &u32) -> Option<NodeRef<'_, BasicNode>> {
        RaftMembership::get_node(&self.0, id)
    }

    fn node_ids(&self) -> Self::Iter {
        self.0.node_ids()
    }

    fn joint_with(&self, goal: &Members) -> Members {
        Members(self.0.joint_with(&goal.0))
    }
}

impl RaftMembershipEdit<Members> for ChangeMembers<u32, BasicNode> {
    type Error = Infallible;

    fn apply(self, members: &Members, retain: bool) -> Result<Members, MembershipError<u32, Infallible>> {
        self.apply(&members.0, retain).map(Members)
    }
}

/// The sets of voters, of which there are two during a change. A quorum is one of each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Quorums(Vec<BTreeSet<u32>>);

impl QuorumSet for Quorums {
    type Id = u32;
    type Iter = std::collections::btree_set::IntoIter<u32>;

    fn is_quorum<'a, I: Iterator<Item = &'a u32> + Clone>(&self, ids: I) -> bool {
        let among = |set: &BTreeSet<u32>| set.iter().filter(|&id| ids.clone().any(|it| it == id)).count();
        !self.0.is_empty() && self.0.iter().all(|set| among(set) >= quorum(set.len()).max(1))
    }

    fn ids(&self) -> Self::Iter {
        self.0.iter().flatten().copied().collect::<BTreeSet<_>>().into_iter()
    }
}

impl QuorumIntersection<Quorums> for Quorums {
    /// To share one voter is not enough, so every change of voters goes through both sets.
    fn intersects_with(&self, other: &Quorums) -> Option<bool> {
        other.0.iter().all(|set| self.0.contains(set)).then_some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_quorums_share_a_sound_disk_and_four_voters_can_be_spared() {
        assert!((FEWEST_VOTERS..=VOTERS + 1).all(|voters| 2 * quorum(voters) - voters > LOSSES));
        assert_eq!(quorum(VOTERS), VOTERS - LOSSES);
    }

    #[test]
    fn a_change_of_voters_needs_nine_of_the_old_and_nine_of_the_new() {
        let members = |ids: std::ops::Range<u32>| {
            Members::from(ids.map(|id| (id, BasicNode::default())).collect::<BTreeMap<_, _>>())
        };
        let (old, new) = (members(0..13), members(1..14));
        let joint = old.joint_with(&new);
        assert!(!old.supports_direct_transition_to(&new) && joint.supports_direct_transition_to(&new));
        let suffice =
            |ids: std::ops::Range<u32>| joint.write_quorum_set().is_quorum(Vec::from_iter(ids).iter());
        assert_eq!([0..9, 5..14, 1..9, 1..10].map(suffice), [false, false, false, true]);
    }
}
