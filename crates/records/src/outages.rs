//! Telling a zone's outage from the loss of its machines. Power and links come back, and the disks with them.

use std::collections::{BTreeMap, BTreeSet};

use layout::PARITY;
use net::PeerId;

use crate::{FailureZone, View};

#[derive(Default)]
struct Count<'a> {
    up: usize,
    down: usize,
    machines_down: BTreeSet<&'a str>,
}

impl Count<'_> {
    fn is_out(&self) -> bool {
        self.down > self.up && self.machines_down.len() > 1
    }
}

impl View {
    /// This cell's peers that are down with most of their named zone, and whose groups could all still lose another member.
    pub fn away_with_their_zones(&self) -> BTreeSet<PeerId> {
        let away =
            || self.peers_of(self.cell).filter(|it| !it.up).filter_map(|it| Some((it.id, it.zone.as_ref()?)));
        let mut zones: BTreeMap<&FailureZone, Count> =
            away().map(|(_, zone)| (zone, Count::default())).collect();
        if zones.is_empty() {
            return BTreeSet::new();
        }
        for peer in self.peers() {
            match peer.zone.as_ref().and_then(|zone| zones.get_mut(zone)) {
                Some(count) if peer.up => count.up += 1,
                Some(count) => {
                    count.down += 1;
                    count.machines_down.insert(&peer.domain);
                }
                None => {}
            }
        }
        let mut peers =
            BTreeSet::from_iter(away().filter(|(_, zone)| zones[zone].is_out()).map(|(id, _)| id));
        for group in self.groups().filter(|group| self.danger(group).is_none_or(|down| down == PARITY)) {
            peers.retain(|peer| !group.members.contains(peer));
        }
        peers
    }
}
