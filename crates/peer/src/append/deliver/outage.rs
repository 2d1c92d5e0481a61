//! Guessing that a whole zone is out, in the seconds before the catalog says so. No I/O.
//!
//! Nearly every home has a member in each zone. A writer that tried one home after another would dial and burden its whole cell
//! before it turned to a detour, and all writers would at once. A wrong guess costs a detour. See journal/a-thousand-restarts.md.

use std::collections::{BTreeMap, BTreeSet};

use net::PeerId;

/// A zone with over one in so many of the cell's peers is not done without on a guess, since that would crowd the others.
const LARGEST_SHARE: usize = 6;

/// The peers that share a named zone with troubled ones.
#[derive(Default)]
pub(super) struct Neighbours {
    /// With one. They are pinged before their groups are tried.
    pub doubted: Vec<PeerId>,
    /// With several, which is seldom chance.
    pub presumed_out: Vec<PeerId>,
}

impl Neighbours {
    /// `cell` has each peer with its zone.
    pub fn of<Z: Ord>(troubled: &BTreeSet<PeerId>, cell: impl Iterator<Item = (PeerId, Option<Z>)>) -> Self {
        let (mut neighbours, mut zones) = (Neighbours::default(), BTreeMap::<_, Vec<PeerId>>::new());
        if troubled.is_empty() {
            return neighbours;
        }
        cell.for_each(|(peer, zone)| zones.entry(zone).or_default().push(peer));
        let all: usize = zones.values().map(Vec::len).sum();
        zones.remove(&None);
        for zone in zones.into_values().filter(|zone| zone.len() * LARGEST_SHARE <= all) {
            match zone.iter().filter(|peer| troubled.contains(peer)).count() {
                0 => {}
                1 => neighbours.doubted.extend(zone),
                _ => neighbours.presumed_out.extend(zone),
            }
        }
        neighbours
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn troubled_peers_speak_for_their_zone_if_it_is_named_and_small() {
        let judge = |zone_of: fn(u32) -> Option<u32>, troubled: [u32; 2]| {
            let cell = (0..36).map(|peer| (PeerId(peer), zone_of(peer)));
            let Neighbours { doubted, presumed_out } = Neighbours::of(&troubled.map(PeerId).into(), cell);
            [doubted, presumed_out].map(|peers| Vec::from_iter(peers.into_iter().map(|peer| peer.0)))
        };
        assert_eq!(judge(|peer| Some(peer / 3), [3, 5]), [vec![], vec![3, 4, 5]]);
        assert_eq!(judge(|peer| Some(peer / 2), [1, 2]), [vec![0, 1, 2, 3], vec![]]);
        assert!(judge(|peer| Some(peer / 9), [3, 5]).concat().is_empty());
        assert!(judge(|peer| (peer > 2).then_some(peer / 3), [0, 1]).concat().is_empty());
    }
}
