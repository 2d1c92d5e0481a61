//! Cuts a large cell into *branches*, so that a relay speaks to one *head* of each in place of every member.
//!
//! A round that a rollup serves has next to nothing to read, and is hundreds of small calls on its relay's one core. A head
//! passes on its branch's news, censuses and small tasks, and merges the replies ([`crate::member::head`]). It decides nothing:
//! what it has not brought back soon, the relay asks directly, and hedges as ever. See journal/branches.md.

use std::collections::{BTreeMap, BTreeSet};

use catalog::View;
use net::{Health, PeerId};

use super::{Relay, Sought};
use crate::plan::FEW_MEMBERS;
use crate::protocol::Aim;

/// About the root of a cell's size, so that the relay and a head have as many calls.
const BRANCH: usize = 12;

/// The head of each peer that has one. A head is its own.
#[derive(Default)]
pub(crate) struct Branches(BTreeMap<PeerId, PeerId>);

/// How a task reaches its lead.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    /// It has not been dealt yet.
    Any,
    /// Its batch goes to a head, which passes it on to this lead.
    Onward(PeerId),
    Direct,
}

impl Way {
    pub fn onward(self) -> Option<PeerId> {
        if let Way::Onward(lead) = self { Some(lead) } else { None }
    }
}

impl Branches {
    /// All relays choose the same heads while those are well, so that the heads' connections are open already.
    pub(super) fn of(relay: &Relay, view: &View, sought: &Sought) -> Branches {
        let (Relay { node, round, .. }, me) = (relay, relay.node.net.me());
        // Only a hedge replaces a head that has stalled.
        let hedges = !round.origin.options.no_hedges && !round.origin.options.background;
        let may_have_any = hedges
            && round.aim == Aim::Read
            && !relay.rollups.is_empty()
            && node.net.gate().active >= format::V5
            && view.cell() == node.catalog.view().cell();
        let groups = sought.lists.iter().filter(|_| may_have_any).filter_map(|list| view.group(list.group));
        let members = BTreeSet::from_iter(groups.flat_map(|group| group.members));
        if members.len() <= FEW_MEMBERS {
            return Branches::default();
        }
        let mut peers = Vec::from_iter(view.peers_of(view.cell()));
        peers.sort_by_key(|peer| (&peer.zone, peer.id));
        let busy = [view.feeders(view.cell()), node.catalog.voters()].concat();
        let mut heads = BTreeMap::new();
        for branch in peers.chunks(BRANCH) {
            let fit =
                branch.iter().filter(|it| it.up && !it.stopping && node.net.health(it.id) == Health::Up);
            let head = fit.map(|peer| peer.id).min_by_key(|peer| busy.contains(peer));
            // The relay is the head of its own tasks, and perhaps of a branch.
            let Some(head) = head.filter(|&head| head != me) else { continue };
            let asked = branch.iter().map(|it| it.id).filter(|&it| it != me && members.contains(&it));
            heads.extend(asked.chain([head]).map(|peer| (peer, head)));
        }
        Branches(heads)
    }

    pub(super) fn head_of(&self, peer: PeerId) -> Option<PeerId> {
        self.0.get(&peer).copied()
    }

    /// The peer that the relay calls to reach this one.
    pub(super) fn first_hop(&self, peer: PeerId) -> PeerId {
        self.head_of(peer).unwrap_or(peer)
    }
}
