//! Whether the cluster could do without each of its zones.

use std::collections::BTreeMap;

use catalog::View;
use layout::{PARITY, WIDTH};
use net::PeerId;
use serde::Serialize;

use super::Survey;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ZoneStatus {
    pub name: String,
    pub peers: usize,
    pub up: usize,
    pub voters: usize,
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
        let peers = Vec::from_iter(view.peers_of(cell).filter(|peer| !peer.draining).map(|peer| peer.id));
        let oversized = Vec::from_iter(view.oversized_zones(cell));
        for (zone, count) in view.by_zone(peers.iter().copied()) {
            if oversized.contains(&zone) || peers.len() - count < WIDTH {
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
    let describe = |(zone, peers): (_, usize)| {
        let status: ZoneStatus = zones.remove(zone).unwrap_or_default();
        let [down, voters] = [&silent, &votes].map(|counts| counts.get(zone).copied().unwrap_or(0));
        let can_be_lost = status.too_large_in.is_empty() && status.members.max(voters) <= PARITY;
        ZoneStatus {
            name: catalog::FailureZone::to_string(zone),
            peers,
            up: peers - down,
            voters,
            can_be_lost,
            ..status
        }
    };
    sizes.into_iter().map(describe).collect()
}
