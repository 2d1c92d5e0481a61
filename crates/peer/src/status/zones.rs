//! Whether the cluster could do without each of its zones.

use std::collections::BTreeMap;

use catalog::{Panel, View};
use layout::PARITY;
use net::PeerId;
use serde::Serialize;

use super::Survey;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ZoneStatus {
    pub name: String,
    pub peers: usize,
    pub up: usize,
    pub voters: usize,
    pub arbiters: usize,
    /// The most members that it has of any one group.
    pub members: usize,
    /// The stripes that would be unreadable without it.
    pub stripes_at_risk: usize,
    /// Whether queries and appends would go on without it, if all other peers were up.
    pub can_be_lost: bool,
    /// The cells of which it has too many peers for that ever to be so.
    pub too_large_in: Vec<String>,
}

/// By name.
pub(super) fn list(view: &View, surveys: &[Survey], voters: &[PeerId]) -> Vec<ZoneStatus> {
    let sizes = view.by_zone(view.peers().filter(|peer| peer.zone.is_some()).map(|peer| peer.id));
    if sizes.is_empty() {
        return Vec::new();
    }
    let mut zones = BTreeMap::<_, ZoneStatus>::new();
    for cell in view.cells() {
        let peers = view.peers_of(cell).filter(|peer| !peer.draining).map(|peer| peer.id);
        let oversized = Vec::from_iter(view.oversized_zones(cell));
        for zone in view.by_zone(peers).into_keys() {
            if oversized.contains(&zone) || !view.takes_appends_without(cell, zone) {
                zones.entry(zone).or_default().too_large_in.push(cell.to_string());
            }
        }
    }
    for group in surveys.iter().flat_map(|survey| &survey.groups) {
        for (zone, members) in view.by_zone(group.members) {
            let status = zones.entry(zone).or_default();
            status.members = status.members.max(members);
            status.stripes_at_risk += if members > PARITY { group.stripes } else { 0 };
        }
    }
    let silent = view.by_zone(surveys.iter().flat_map(|survey| &survey.silent).copied());
    let votes = view.by_zone(voters.iter().copied());
    let panel = Panel::wanted(view.common());
    let seats = view.by_zone(panel.0.iter().map(|arbiter| arbiter.id));
    let describe = |(zone, peers): (_, usize)| {
        let status: ZoneStatus = zones.remove(zone).unwrap_or_default();
        let [down, voters, arbiters] =
            [&silent, &votes, &seats].map(|counts| counts.get(zone).copied().unwrap_or(0));
        let can_be_lost = status.too_large_in.is_empty()
            && status.members.max(voters) <= PARITY
            && panel.confirms_without(arbiters);
        ZoneStatus {
            name: catalog::FailureZone::to_string(zone),
            peers,
            up: peers - down,
            voters,
            arbiters,
            can_be_lost,
            ..status
        }
    };
    sizes.into_iter().map(describe).collect()
}
