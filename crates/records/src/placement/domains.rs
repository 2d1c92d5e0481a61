//! How far a group's members share failure domains, and how far they must.
//!
//! Two slots in one domain make its loss count twice. What is unavoidable is judged by the catalog's record of who is
//! eligible, never by whom a caller would rather do without: under load that may be half the cell.

use std::collections::BTreeMap;

use net::PeerId;

use crate::{Group, Members, View, WIDTH};

impl View {
    /// Whether two of its members are in one failure domain.
    pub fn shares_domain(&self, group: &Group) -> bool {
        self.sharing_pairs(&group.members) > 0
    }

    /// How many more pairs of them share a domain than would in the best group that the cell could form now.
    pub(crate) fn excess(&self, members: &Members) -> usize {
        match self.sharing_pairs(members) {
            0 => 0,
            pairs => pairs.saturating_sub(self.fewest_sharing_pairs()),
        }
    }

    /// Whether `members` are no more crowded than they need be, or than `others` are.
    pub fn is_as_spread(&self, members: &Members, others: &Members) -> bool {
        self.excess(members) <= self.excess(others)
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
        let eligible = self.peers_of(self.cell).filter(|peer| peer.is_eligible());
        eligible.for_each(|peer| *sizes.entry(&peer.domain).or_default() += 1);
        let mut added: Vec<usize> = sizes.values().flat_map(|&size| 0..size).collect();
        added.sort_unstable();
        // With too few peers for any group, none is worse than it need be.
        added.get(..WIDTH).map_or(usize::MAX, |cheapest| cheapest.iter().sum())
    }
}
