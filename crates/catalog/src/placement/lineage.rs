//! Who has had which slots among the groups and stripes of one home.
//!
//! Invariant 1 binds each stripe alone. But a peer that has had one slot of some stripes and another of others is
//! *torn*: a home that seats it is closed to some of its own stripes, which then need groups to themselves.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use layout::Slot;
use net::PeerId;

use crate::{Group, View, WIDTH, seats};

#[derive(Default)]
pub(crate) struct Lineage {
    /// For each peer and slot, how many groups have it there, and how many stripes remember it there.
    uses: BTreeMap<PeerId, [u32; WIDTH]>,
    home: Vec<PeerId>,
}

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
    pub fn of(view: &View, home: &Group) -> Lineage {
        let groups = || view.groups().filter(|group| group.home() == home.id);
        let ids: Vec<_> = groups().map(|group| group.id).collect();
        let stripes = view.all_stripes().filter(|stripe| ids.contains(&stripe.group));
        let past = stripes.flat_map(|stripe| stripe.past.iter().copied());
        let mut uses = BTreeMap::<PeerId, [u32; WIDTH]>::new();
        for (peer, slot) in groups().flat_map(|group| seats(&group.members)).chain(past) {
            uses.entry(peer).or_default()[usize::from(slot.0)] += 1;
        }
        Lineage { uses, home: home.members.to_vec() }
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
