//! The status cell by cell and peer by peer, with the repairs that are under way.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use catalog::{CellId, Condition, FailureZone, PeerInfo, View, seats};
use net::PeerId;
use serde::{Deserialize, Serialize};

use super::holders::Holders;
use super::{Status, StripeCounts, Survey};
use crate::{Error, Peer};

/// A cell could have one for each pair of its peers.
const MAX_REPAIRS: usize = 50;

#[derive(Debug, Serialize)]
pub struct Map {
    status: Status,
    cells: Vec<CellMap>,
}

#[derive(Debug, Serialize)]
struct CellMap {
    name: String,
    groups: usize,
    stripes: StripeCounts,
    peers: Vec<PeerState>,
    repairs: Vec<Repair<String>>,
    more_repairs: usize,
}

#[derive(Debug, Serialize)]
struct PeerState {
    id: String,
    address: String,
    domain: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    zone: Option<FailureZone>,
    state: &'static str,
    /// The fragments that it should hold and does not. It rebuilds them in place.
    lacking: usize,
}

/// Fragments that have yet to reach the peer that takes over their slot.
#[derive(Debug, Serialize, Deserialize)]
struct Repair<Name> {
    from: Name,
    to: Name,
    fragments: usize,
}

/// One cell's.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Repairs {
    largest: Vec<Repair<PeerId>>,
    more: usize,
    lacking: BTreeMap<PeerId, usize>,
}

impl Repairs {
    pub fn of(view: &View, holders: &Holders) -> Repairs {
        let mut owed: BTreeMap<(PeerId, PeerId), usize> = BTreeMap::new();
        for stripe in view.moving_stripes() {
            let Some(target) = stripe.moving_to.and_then(|group| view.group(group)) else { continue };
            let Some(source) = view.group(stripe.group) else { continue };
            for ((from, slot), to) in seats(&source.members).zip(target.members) {
                if from != to && !stripe.arrived.contains(slot) {
                    *owed.entry((from, to)).or_default() += 1;
                }
            }
        }
        let mut largest: Vec<_> =
            owed.into_iter().map(|((from, to), fragments)| Repair { from, to, fragments }).collect();
        largest.sort_by_key(|repair| Reverse(repair.fragments));
        let more = largest.drain(MAX_REPAIRS.min(largest.len())..).count();
        Repairs { largest, more, lacking: holders.lacking().collect() }
    }
}

impl Peer {
    pub async fn map(&self) -> Result<Map, Error> {
        let (status, view, surveys) = self.survey_all().await?;
        let cells =
            view.cells().zip(surveys).map(|(cell, survey)| CellMap::new(&view, cell, &survey)).collect();
        Ok(Map { status, cells })
    }
}

impl CellMap {
    fn new(view: &View, cell: CellId, survey: &Survey) -> CellMap {
        let peer = |peer: &PeerInfo| PeerState {
            id: peer.id.to_string(),
            address: peer.address.clone(),
            domain: peer.domain.clone(),
            zone: peer.zone.clone(),
            state: match peer.condition {
                _ if survey.silent.contains(&peer.id) => "down",
                Condition::Full => "full",
                Condition::Slow => "slow",
                Condition::Sound if peer.draining => "draining",
                Condition::Sound => "up",
            },
            lacking: survey.repairs.lacking.get(&peer.id).copied().unwrap_or(0),
        };
        let named = |&Repair { from, to, fragments }: &Repair<PeerId>| Repair {
            from: from.to_string(),
            to: to.to_string(),
            fragments,
        };
        CellMap {
            name: cell.to_string(),
            groups: survey.groups.len(),
            stripes: survey.stripes,
            peers: view.peers_of(cell).map(peer).collect(),
            repairs: survey.repairs.largest.iter().map(named).collect(),
            more_repairs: survey.repairs.more,
        }
    }
}
