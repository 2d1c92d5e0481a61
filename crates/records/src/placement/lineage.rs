//! Who has had which slots among the groups and stripes of one home.
//!
//! Invariant 1 binds each stripe alone. But a peer that has had one slot of some stripes and another of others is
//! *torn*: a home that seats it is closed to some of its own stripes, which then need groups to themselves.
//!
//! Beyond that, a peer keeps to one slot in all the groups of its cell where it can. Then any append may go to any
//! group, and any stripe may move to any home, and nobody meets a second slot of the same rows.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use layout::{GroupId, Slot, SlotSet};
use net::PeerId;

use crate::{Cohort, Group, View, WIDTH, seats};

#[derive(Default)]
pub(crate) struct Lineage {
    /// For each peer and slot, how many groups have it there, and how many stripes remember it there.
    uses: BTreeMap<PeerId, [u32; WIDTH]>,
    home: Vec<PeerId>,
    /// The slots that each peer has had under any home.
    in_cell: BTreeMap<PeerId, SlotSet>,
}

/// Those of one view that have been worked out, by home. Each takes a pass over all cohorts.
pub(crate) type Lineages = BTreeMap<GroupId, Lineage>;

/// What it would do to a lineage to give a peer a slot, from the least harm to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fit {
    /// It has had this slot and no other.
    Own,
    Fresh,
    TornAlready,
    WouldTear,
    WouldTearHome,
}

impl Lineage {
    /// With no `home`, it is that of one that is yet to be formed.
    pub fn of(view: &View, home: Option<&Group>) -> Lineage {
        let mut lineage =
            Lineage { home: home.map_or(Vec::new(), |it| it.members.to_vec()), ..Lineage::default() };
        let present =
            view.groups().flat_map(|group| seats(&group.members).map(|seat| (group.home(), seat, 1)));
        let past = view.cohorts().flat_map(|Cohort { group, past, tally, .. }| {
            let home = view.holdings.groups[&group].home();
            past.iter().map(move |&seat| (home, seat, tally.stripes as u32))
        });
        for (under, (peer, slot), count) in present.chain(past) {
            lineage.in_cell.entry(peer).or_default().insert(slot);
            if home.is_some_and(|home| home.id == under) {
                lineage.uses.entry(peer).or_default()[usize::from(slot.0)] += count;
            }
        }
        lineage
    }

    /// Whether the peer has had this slot, under any home.
    pub fn is_usual(&self, peer: PeerId, slot: Slot) -> bool {
        self.in_cell.get(&peer).is_some_and(|slots| slots.contains(slot))
    }

    /// Whether it has had only others.
    pub fn is_foreign(&self, peer: PeerId, slot: Slot) -> bool {
        self.in_cell.get(&peer).is_some_and(|slots| !slots.contains(slot))
    }

    pub fn fit(&self, peer: PeerId, slot: Slot) -> Fit {
        let Some(uses) = self.uses.get(&peer) else { return Fit::Fresh };
        match uses.iter().filter(|&&count| count > 0).count() {
            2.. => Fit::TornAlready,
            _ if uses[usize::from(slot.0)] > 0 => Fit::Own,
            _ if self.home.contains(&peer) => Fit::WouldTearHome,
            _ => Fit::WouldTear,
        }
    }

    /// Less is better. Within a fit, it is whom the fewest stripes must refuse, then whom the most have spent already.
    pub fn harm(&self, peer: PeerId, slot: Slot) -> impl Ord + use<> {
        let uses = self.uses.get(&peer).copied().unwrap_or_default();
        let here = uses[usize::from(slot.0)];
        (self.fit(peer, slot), uses.iter().sum::<u32>() - here, Reverse(here))
    }
}
