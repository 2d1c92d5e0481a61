//! Which peers relay for a cell.
//!
//! All roots keep to its feeders, whose views are the freshest. A relay that is used often also has its connections open
//! and knows who is out. Any other peer would begin with a handshake with each of its cell, and meet every frozen one anew.

use std::collections::BTreeSet;

use catalog::{CellId, View};
use net::PeerId;

/// How many share the merging of a long answer's pages.
const PAGE_RELAYS: usize = 8;

/// Each cell with its relays, in the order in which `root` should ask them for a `page`.
pub(crate) fn of_all_cells(view: &View, root: PeerId, page: usize) -> Vec<(CellId, Vec<PeerId>)> {
    let mut busy = BTreeSet::new();
    let choose = |cell| {
        let mut relays = view.feeders(cell);
        // A query waits for its slowest relay, and peers of one domain may share a core.
        let domain = |&relay: &PeerId| view.domain(relay);
        rotate(&mut relays, root.0 as usize);
        relays.sort_by_key(|relay| busy.contains(&domain(relay)));
        busy.extend(relays.first().map(domain));

        let feeders = relays.clone();
        let others = view
            .peers_of(cell)
            .filter(|peer| peer.up)
            .map(|peer| peer.id)
            .filter(|peer| !feeders.contains(peer));
        if feeders.is_empty() {
            relays.extend(others);
            rotate(&mut relays, root.0 as usize);
        } else {
            relays.extend(others.take(PAGE_RELAYS - feeders.len()));
        }
        rotate(&mut relays, page % PAGE_RELAYS);
        (cell, relays)
    };
    view.cells().map(choose).collect()
}

fn rotate(peers: &mut [PeerId], turn: usize) {
    peers.rotate_left(turn % peers.len().max(1));
}
