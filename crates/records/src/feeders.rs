//! Which peers of each cell are its *feeders*, who deal with the voters for all the others.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use imbl::OrdSet;
use net::PeerId;
use xxhash_rust::xxh3::xxh3_64;

use crate::view::Common;
use crate::zones::areas;
use crate::{CellId, PeerInfo, View};

/// In a cluster of one cell, up to this many peers all deal with the voters, which saves a hop.
const SMALL_CLUSTER: usize = 64;
const FEEDERS: usize = 3;

/// The order in which a cell's peers take on its duties: detectors from the lowest, and feeders mostly from the highest. Ids
/// would not do, since a machine's peers have neighbouring ones, and a few machines would get every cell's duties.
pub fn seniority(peer: PeerId) -> (u64, PeerId) {
    (xxh3_64(&peer.0.to_le_bytes()), peer)
}

/// Each cell's peers, in the order in which they become its feeders.
pub type Lines = BTreeMap<CellId, Vec<PeerId>>;

impl Common {
    pub fn feeders(&self, cell: CellId) -> Vec<&PeerInfo> {
        let mut feeders: Vec<&PeerInfo> = Vec::new();
        if self.peers.len() > SMALL_CLUSTER || self.cells.len() > 1 {
            let mut line = self.lines.get_or_init(|| self.line_up()).get(&cell).into_iter().flatten();
            // Those that are stopping make way, but only for the next few. When all stop, the cell needs feeders to start again.
            let is_short = |found: &[&PeerInfo]| {
                found.len() < 2 * FEEDERS && found.iter().filter(|peer| !peer.stopping).count() < FEEDERS
            };
            while let Some(peer) = line.next().filter(|_| is_short(&feeders)).map(|id| &*self.peers[id]) {
                if peer.up && feeders.iter().all(|other| other.domain != peer.domain) {
                    feeders.push(peer);
                }
            }
        }
        feeders.sort_by_key(|peer| peer.stopping);
        feeders.truncate(FEEDERS);
        feeders
    }

    /// A feeder has the work of dozens of peers, and a query waits for the busiest machine. So the first in each line are
    /// from different zones, and from the domains that have the fewest so far.
    /// Who is up plays no part, or one death would change other cells' feeders.
    fn line_up(&self) -> Lines {
        let mut duties = BTreeMap::<&str, u32>::new();
        let line = |(&cell, members): (&CellId, &OrdSet<PeerId>)| {
            let mut line: Vec<PeerId> = members.iter().copied().collect();
            line.sort_by_cached_key(|&peer| Reverse(seniority(peer)));
            let areas = areas(&Vec::from_iter(line.iter().map(|peer| &*self.peers[peer])));
            for place in 0..FEEDERS.min(line.len()) {
                let domain = |peer: PeerId| self.peers[&peer].domain.as_str();
                let taken = Vec::from_iter(line[..place].iter().filter_map(|peer| areas.get(peer)));
                let shares_zone = |peer| areas.get(&peer).is_some_and(|area| taken.contains(&area));
                let burden = |&other: &usize| (shares_zone(line[other]), duties.get(domain(line[other])));
                let free = (place..line.len()).find(|other| burden(other) == (false, None));
                let best = free.or_else(|| (place..line.len()).min_by_key(burden)).unwrap_or(place);
                line[place..=best].rotate_right(1);
                *duties.entry(domain(line[place])).or_default() += 1;
            }
            (cell, line)
        };
        self.cells.iter().map(line).collect()
    }
}

impl View {
    /// The peers who keep `cell` in touch with the voters, each in another failure domain. A small cluster has none.
    pub fn feeders(&self, cell: CellId) -> Vec<PeerId> {
        self.common.feeders(cell).iter().map(|peer| peer.id).collect()
    }
}
