//! How many of a group's members each zone of a cell may have.
//!
//! Four is the most whose loss a stripe outlasts, and two leaves room for two more losses. But a zone with many of the cell's
//! peers needs more than two of the slots, or the other zones' disks would fill first. So a zone's *allowance* follows its size.
//! A member beyond it is a *strain*, which placement avoids and undoes, though never at the price of two slots on one machine.

use std::collections::BTreeMap;

use layout::PARITY;
use net::PeerId;

use super::members::tally;
use crate::zones::HARMLESS;
use crate::{CellId, FailureZone, Members, View, WIDTH};

/// For the sake of zones, a peer may be given up to 21/14 of an even share.
const MOST_SLOTS: usize = WIDTH * 3 / 2;

/// Each zone's allowance. A zone has none if it is too large for its cell to do without.
pub(super) fn allowances<'a>(
    peers: impl Iterator<Item = Option<&'a FailureZone>>,
) -> BTreeMap<&'a FailureZone, Option<usize>> {
    let sizes = tally(peers);
    let all: usize = sizes.values().sum();
    // The slots of an average group that each can fill, times `all`.
    let fills = |(zone, &size): (&Option<_>, &usize)| {
        (size * MOST_SLOTS.min(all)).min(all * if zone.is_some() { PARITY } else { WIDTH })
    };
    let can_spare_each = sizes.iter().map(fills).sum::<usize>() >= WIDTH * all;
    let allowance = |size: usize| {
        let can_be_spared = can_spare_each || size * WIDTH <= PARITY * all;
        can_be_spared.then(|| (size * MOST_SLOTS).div_ceil(all).clamp(HARMLESS, PARITY))
    };
    sizes.into_iter().filter_map(|(zone, size)| Some((zone?, allowance(size)))).collect()
}

pub(crate) struct Zoning<'a> {
    view: &'a View,
    allowances: BTreeMap<&'a FailureZone, Option<usize>>,
}

impl View {
    pub(crate) fn zoning(&self) -> Zoning<'_> {
        Zoning { view: self, allowances: self.allowances(self.cell) }
    }

    /// The zones that have too many of the cell's peers for its groups to do without them.
    pub fn oversized_zones(&self, cell: CellId) -> impl Iterator<Item = &FailureZone> {
        self.allowances(cell).into_iter().filter(|(_, allowance)| allowance.is_none()).map(|(zone, _)| zone)
    }

    /// Who is up plays no part, or an outage would change them.
    fn allowances(&self, cell: CellId) -> BTreeMap<&FailureZone, Option<usize>> {
        allowances(self.peers_of(cell).filter(|peer| !peer.draining).map(|peer| peer.zone.as_ref()))
    }

    pub fn zone(&self, peer: PeerId) -> Option<&FailureZone> {
        self.peer(peer)?.zone.as_ref()
    }

    /// How many of these peers each zone has.
    pub fn by_zone(&self, peers: impl IntoIterator<Item = PeerId>) -> BTreeMap<&FailureZone, usize> {
        tally(peers.into_iter().filter_map(|peer| self.zone(peer)))
    }

    /// How much more they strain their zones than the best group would that the cell could form now.
    pub(super) fn needless_strain(&self, members: &Members) -> usize {
        let counts = self.by_zone(*members);
        if counts.values().all(|&count| count <= HARMLESS) {
            return 0;
        }
        let zoning = self.zoning();
        let eligible = Vec::from_iter(self.peers_of(self.cell).filter(|it| it.is_eligible()).map(|it| it.id));
        let mut offers = zoning.strains(self.by_zone(eligible.iter().copied()));
        offers.resize(eligible.len(), 0);
        offers.sort_unstable();
        let least = offers.get(..WIDTH).map_or(usize::MAX, |cheapest| cheapest.iter().sum());
        zoning.strains(counts).iter().sum::<usize>().saturating_sub(least)
    }
}

impl Zoning<'_> {
    /// Of one more member in a zone that has so many `others`. A fifth outweighs all the thirds and fourths of a group.
    pub(super) fn strain(&self, zone: Option<&FailureZone>, others: usize) -> usize {
        match zone.and_then(|zone| *self.allowances.get(zone)?) {
            Some(allowance) if others >= allowance => {
                others + 1 - allowance + usize::from(others >= PARITY) * WIDTH
            }
            _ => 0,
        }
    }

    /// Of `peer`, if it took the place of `leaver`.
    pub(super) fn strain_beside(&self, members: &Members, leaver: PeerId, peer: PeerId) -> usize {
        let Some(zone) = self.view.zone(peer) else { return 0 };
        let others =
            members.iter().filter(|&&member| member != leaver && self.view.zone(member) == Some(zone));
        self.strain(Some(zone), others.count())
    }

    /// Of each zone's first member, of its second, and so on up to its count.
    fn strains(&self, counts: BTreeMap<&FailureZone, usize>) -> Vec<usize> {
        let of_zone = |(zone, count)| (0..count).map(move |others| self.strain(Some(zone), others));
        counts.into_iter().flat_map(of_zone).collect()
    }
}
