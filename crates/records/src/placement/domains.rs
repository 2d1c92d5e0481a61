//! How far a group's members share failure domains, and how far they must.
//!
//! Two slots in one domain make its loss count twice. What is unavoidable is judged by the catalog's record of who is
//! eligible, never by whom a caller would rather do without: under load that may be half the cell.

use std::collections::{BTreeMap, BTreeSet};

use net::PeerId;

use crate::{CellId, Group, Members, PeerInfo, View, WIDTH};

/// How much more crowded some members are than the best group that their cell could form now. Machines count first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Excess {
    /// Pairs that share a failure domain.
    pub pairs: usize,
    /// See `zones`.
    strain: usize,
}

impl Excess {
    pub const NONE: Excess = Excess { pairs: 0, strain: 0 };
}

fn span_enough<'a>(peers: impl Iterator<Item = &'a PeerInfo>) -> bool {
    BTreeSet::from_iter(peers.map(|peer| &peer.domain)).len() >= WIDTH
}

impl View {
    /// Whether two of its members are in one failure domain.
    pub fn shares_domain(&self, group: &Group) -> bool {
        self.sharing_pairs(&group.members) > 0
    }

    /// Whether the loss of four machines could lose its stripes, though the cell has machines enough to prevent that. Those that
    /// are down count, and those that are being drained do not. Such a group takes no append, and its stripes are degraded.
    pub fn is_fragile(&self, group: &Group) -> bool {
        self.shares_domain(group) && self.has_machines_enough()
    }

    /// All who share a machine with one of `peers`, if those who are not `out` have machines enough without them.
    pub fn dispensable_neighbours(&self, peers: &[PeerId], out: impl Fn(PeerId) -> bool) -> Vec<PeerId> {
        let machines = BTreeSet::from_iter(peers.iter().filter_map(|&peer| self.domain(peer)));
        let (neighbours, others): (Vec<_>, Vec<_>) =
            self.peers_of(self.cell).partition(|peer| machines.contains(peer.domain.as_str()));
        let are_dispensable = span_enough(others.into_iter().filter(|peer| !out(peer.id)));
        neighbours.into_iter().filter(|_| are_dispensable).map(|peer| peer.id).collect()
    }

    /// Whether each member of a group is to have a machine of its own.
    pub fn has_machines_enough(&self) -> bool {
        span_enough(self.staying_in(self.cell))
    }

    /// Whether the rest of `cell` can form a group that is not fragile.
    pub fn takes_appends_without(&self, cell: CellId, is_gone: impl Fn(&PeerInfo) -> bool) -> bool {
        let rest = || self.staying_in(cell).filter(|peer| !is_gone(peer));
        if span_enough(self.staying_in(cell)) { span_enough(rest()) } else { rest().count() >= WIDTH }
    }

    fn staying_in(&self, cell: CellId) -> impl Iterator<Item = &PeerInfo> {
        self.peers_of(cell).filter(|peer| !peer.draining)
    }

    pub(crate) fn excess(&self, members: &Members) -> Excess {
        Excess { pairs: self.needless_pairs(members), strain: self.needless_strain(members) }
    }

    fn needless_pairs(&self, members: &Members) -> usize {
        match self.sharing_pairs(members) {
            0 => 0,
            pairs => pairs.saturating_sub(self.fewest_sharing_pairs()),
        }
    }

    /// Whether `members` share no more domains than they need, or than `others` do. Zones play no part: they are spread
    /// over wherever there is a choice, but no append and no drain waits for them.
    pub fn is_as_spread(&self, members: &Members, others: &Members) -> bool {
        self.needless_pairs(members) <= self.needless_pairs(others)
    }

    /// How many of `members`, other than `leaver`, are in the domain of `peer`.
    pub(crate) fn neighbours(&self, members: &Members, leaver: PeerId, peer: PeerId) -> usize {
        members.iter().filter(|&&member| member != leaver && self.domain(member) == self.domain(peer)).count()
    }

    pub fn domain(&self, peer: PeerId) -> Option<&str> {
        self.peer(peer).map(|peer| peer.domain.as_str())
    }

    fn sharing_pairs(&self, members: &Members) -> usize {
        let domains = members.map(|member| self.domain(member));
        (0..WIDTH).map(|slot| domains[..slot].iter().filter(|&&other| other == domains[slot]).count()).sum()
    }

    fn fewest_sharing_pairs(&self) -> usize {
        // A domain's first peer adds no pair, its second one, its third two.
        let mut sizes = BTreeMap::<&str, usize>::new();
        let eligible = self.peers_of(self.cell).filter(|peer| self.is_eligible(peer.id));
        eligible.for_each(|peer| *sizes.entry(&peer.domain).or_default() += 1);
        let mut added: Vec<usize> = sizes.values().flat_map(|&size| 0..size).collect();
        added.sort_unstable();
        // With too few peers for any group, none is worse than it need be.
        added.get(..WIDTH).map_or(usize::MAX, |cheapest| cheapest.iter().sum())
    }
}
