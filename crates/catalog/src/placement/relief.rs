//! Handing a slot from a peer with too many to one with too few.
//!
//! A substitute keeps the slot that it took, and the peer that comes back has none. Every long query then waits for
//! the substitute to do two peers' work. Relief is a copy from a live member, so it is cheap, but nothing needs it: it
//! waits until the cell has no other moves, and is given only where every stripe of the home can follow.

use std::cmp::Reverse;

use layout::{PARITY, Slot};
use net::PeerId;

use super::lineage::{Fit, Lineage};
use crate::{Command, PeerInfo, Purpose, View, seats};

impl View {
    /// The successor that would best even out the cell's load. Nobody in `without`
    /// is given a slot.
    pub fn relief(&self, without: &[PeerId]) -> Option<Command> {
        if self.groups().any(|group| !group.open) {
            return None;
        }
        let loads = self.loads();
        let load = |peer: PeerId| loads.get(&peer).copied().unwrap_or(0);
        let takers: Vec<&PeerInfo> = self
            .peers_of(self.cell)
            .filter(|peer| peer.is_eligible() && !without.contains(&peer.id))
            .collect();
        let least = takers.iter().map(|peer| load(peer.id)).min()?;
        let homes = self.writable(&[], &[]).filter(|group| group.parent.is_none());

        let mut offers = Vec::new();
        for home in homes.filter(|home| home.members.iter().any(|&member| load(member) > least + 1)) {
            let lineage = Lineage::of(self, home);
            // A fresh peer can repair any slot, and no other can. Repair comes first.
            let is_fresh = |peer: &&&PeerInfo| lineage.fit(peer.id, Slot(0)) == Fit::Fresh;
            let worst = if takers.iter().filter(is_fresh).count() > PARITY { Fit::Fresh } else { Fit::Own };
            for (giver, slot) in seats(&home.members) {
                let crowd = |peer| self.neighbours(&home.members, giver, peer);
                for taker in takers.iter().filter(|taker| load(giver) > load(taker.id) + 1) {
                    let fit = lineage.fit(taker.id, slot);
                    if fit <= worst && crowd(taker.id) <= crowd(giver) {
                        offers.push(((fit, Reverse(load(giver) - load(taker.id))), home, slot, taker.id));
                    }
                }
            }
        }
        let (_, home, slot, taker) = offers.into_iter().min_by_key(|offer| offer.0)?;
        let mut members = home.members;
        members[usize::from(slot.0)] = taker;
        Some(self.form(members, Purpose::Successor(home.id)))
    }
}
