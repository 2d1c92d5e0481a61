//! Whether the cluster could do without each of its zones.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{FailureZone, Panel, PeerInfo, View};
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
    /// Whether queries and appends would go on without it, as the other peers are now.
    pub can_be_lost: bool,
    /// The peers outside it that are silent, stopping or full, or lack fragments.
    pub out_elsewhere: usize,
    /// The cells of which it has too many peers for that ever to be so.
    pub too_large_in: Vec<String>,
}

/// The peers that cannot be counted on, by what they are needed for.
struct Out {
    /// For votes, and as arbiters.
    absent: BTreeSet<PeerId>,
    /// For reading stripes.
    unsound: BTreeSet<PeerId>,
    /// For appends.
    unable: BTreeSet<PeerId>,
}

impl Out {
    fn of(view: &View, surveys: &[Survey]) -> Out {
        let marked = |is: fn(&PeerInfo) -> bool| view.peers().filter(move |it| is(it)).map(|it| it.id);
        let silent = surveys.iter().flat_map(|survey| &survey.silent).copied();
        let absent = BTreeSet::from_iter(silent.chain(marked(|it| it.stopping)));
        Out {
            unsound: surveys.iter().flat_map(|survey| &survey.unsound).chain(&absent).copied().collect(),
            unable: marked(PeerInfo::is_full).chain(absent.iter().copied()).collect(),
            absent,
        }
    }
}

/// How many of `peers` would be missing without the `zone`, beside those that are `out` already.
fn missing(view: &View, peers: &[PeerId], zone: &FailureZone, out: &BTreeSet<PeerId>) -> usize {
    let is_in_zone = |id| view.peer(id).is_some_and(|peer| peer.zone.as_ref() == Some(zone));
    peers.iter().filter(|&&id| out.contains(&id) || is_in_zone(id)).count()
}

/// By name.
pub(super) fn list(view: &View, surveys: &[Survey], voters: &[PeerId]) -> Vec<ZoneStatus> {
    let sizes = view.by_zone(view.peers().filter(|peer| peer.zone.is_some()).map(|peer| peer.id));
    if sizes.is_empty() {
        return Vec::new();
    }
    let out = Out::of(view, surveys);
    let (mut zones, mut needed_for_appends) = (BTreeMap::<_, ZoneStatus>::new(), BTreeSet::new());
    for cell in view.cells() {
        let peers = view.peers_of(cell).filter(|peer| !peer.draining).map(|peer| peer.id);
        let oversized = Vec::from_iter(view.oversized_zones(cell));
        for zone in view.by_zone(peers).into_keys() {
            let is_inside = |peer: &PeerInfo| peer.zone.as_ref() == Some(zone);
            if oversized.contains(&zone) || !view.takes_appends_without(cell, is_inside) {
                zones.entry(zone).or_default().too_large_in.push(cell.to_string());
            } else if !view.takes_appends_without(cell, |it| is_inside(it) || out.unable.contains(&it.id)) {
                needed_for_appends.insert(zone);
            }
        }
    }
    for group in surveys.iter().flat_map(|survey| &survey.groups) {
        for (zone, members) in view.by_zone(group.members) {
            let status = zones.entry(zone).or_default();
            status.members = status.members.max(members);
            if missing(view, &group.members, zone, &out.unsound) > PARITY {
                status.stripes_at_risk += group.stripes;
            }
        }
    }
    let silent = view.by_zone(surveys.iter().flat_map(|survey| &survey.silent).copied());
    let all_out = &out.unsound | &out.unable;
    let out_inside = view.by_zone(all_out.iter().copied());
    let votes = view.by_zone(voters.iter().copied());
    let panel = Panel::wanted(view.common());
    let seated = Vec::from_iter(panel.0.iter().map(|arbiter| arbiter.id));
    let seats = view.by_zone(seated.iter().copied());
    let describe = |(zone, peers): (_, usize)| {
        let status: ZoneStatus = zones.remove(zone).unwrap_or_default();
        let can_be_lost = status.too_large_in.is_empty()
            && !needed_for_appends.contains(zone)
            && status.stripes_at_risk == 0
            && status.members.max(missing(view, voters, zone, &out.absent)) <= PARITY
            && panel.confirms_without(missing(view, &seated, zone, &out.absent));
        let [down, voters, arbiters, out_inside] =
            [&silent, &votes, &seats, &out_inside].map(|counts| counts.get(zone).copied().unwrap_or(0));
        ZoneStatus {
            name: FailureZone::to_string(zone),
            peers,
            up: peers - down,
            voters,
            arbiters,
            can_be_lost,
            out_elsewhere: all_out.len() - out_inside,
            ..status
        }
    };
    sizes.into_iter().map(describe).collect()
}
