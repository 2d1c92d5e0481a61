//! Guessing that a whole zone is out, in the seconds before the catalog says so. No I/O.
//!
//! Nearly every home has a member in each zone. A writer that tried one home after another would dial and burden its whole cell
//! before it turned to a detour, and all writers would at once. A wrong guess costs a detour. See journal/a-thousand-restarts.md.

use std::collections::{BTreeMap, BTreeSet};

use catalog::PeerInfo;
use net::PeerId;

/// So many troubled peers of one zone are seldom chance.
const SIGNS: usize = 2;
/// A zone with over one in so many of the cell's peers is not done without on a guess, since that would crowd the others.
const LARGEST_SHARE: usize = 6;

/// The peers of the `cell` whose zones seem to be out.
pub(super) fn suspects<'a>(
    cell: impl Iterator<Item = &'a PeerInfo>,
    troubled: &BTreeSet<PeerId>,
) -> Vec<PeerId> {
    if troubled.len() < SIGNS {
        Vec::new()
    } else {
        among(cell.map(|it| (it.id, it.zone.as_ref())), troubled)
    }
}

fn among<Z: Ord>(
    cell: impl Iterator<Item = (PeerId, Option<Z>)>,
    troubled: &BTreeSet<PeerId>,
) -> Vec<PeerId> {
    let mut zones = BTreeMap::<_, Vec<PeerId>>::new();
    cell.for_each(|(peer, zone)| zones.entry(zone).or_default().push(peer));
    let all: usize = zones.values().map(Vec::len).sum();
    zones.remove(&None);
    let seems_out = |zone: &Vec<PeerId>| {
        zone.len() * LARGEST_SHARE <= all && zone.iter().filter(|it| troubled.contains(it)).count() >= SIGNS
    };
    zones.into_values().filter(seems_out).flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_troubled_peers_speak_for_their_zone_if_it_is_named_and_small() {
        let suspects = |zone_of: fn(u32) -> Option<u32>, troubled: [u32; 2]| {
            let cell = (0..36).map(|peer| (PeerId(peer), zone_of(peer)));
            Vec::from_iter(among(cell, &troubled.map(PeerId).into()).into_iter().map(|peer| peer.0))
        };
        assert_eq!(suspects(|peer| Some(peer / 3), [3, 5]), [3, 4, 5]);
        assert!(suspects(|peer| Some(peer / 3), [2, 3]).is_empty());
        assert!(suspects(|peer| Some(peer / 9), [3, 5]).is_empty());
        assert!(suspects(|peer| (peer > 2).then_some(peer / 3), [0, 1]).is_empty());
    }
}
