//! Which peers relay for a cell.
//!
//! All roots keep to its feeders, whose views are the freshest. A relay that is used often also has its connections open
//! and knows who is out. Any other peer would begin with a handshake with each of its cell, and meet every frozen one anew.
//! A busy feeder hands rounds on to a few others (`relay::deputies`).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use catalog::{CellId, View};
use net::PeerId;
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::relay::deputies;

/// How many share the merging of a long answer's pages.
const PAGE_RELAYS: usize = 8;
const RECONNECT_EVERY: Duration = Duration::from_secs(5);

/// Each cell with its relays, in the order in which `root` should ask them for a `page`.
pub(crate) fn of_all_cells(
    view: &View,
    voters: &[PeerId],
    root: PeerId,
    page: usize,
) -> Vec<(CellId, Vec<PeerId>)> {
    // A query waits for its slowest relay, and peers of one domain may share a core. A voter takes as much of it as several relays.
    let domain = |&peer: &PeerId| view.domain(peer);
    let mut busy = BTreeSet::from_iter(voters.iter().map(domain));
    let choose = |cell| {
        let mut relays = view.feeders(cell);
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

/// More of `cell` to ask whether rows are really lost, since the usual `relays` may be the very peers that the root
/// cannot reach. There is one for each that it knows to be silent, and one more.
pub(crate) fn spares(node: &Node, view: &View, cell: CellId, relays: &[PeerId]) -> Vec<PeerId> {
    let is_silent = |peer: &PeerId| node.net.health(*peer).is_silent();
    let others = view.peers_of(cell).filter(|peer| peer.up && !relays.contains(&peer.id)).map(|peer| peer.id);
    others
        .filter(|peer| !is_silent(peer))
        .take(relays.iter().copied().filter(is_silent).count() + 1)
        .collect()
}

/// Keeps a peer that relays connected to its whole cell. Otherwise its first query would wait for a handshake with each.
pub(crate) async fn keep_connected(node: Arc<Node>) {
    node.catalog.placed().await;
    node.catalog.seen_to_commit().await;
    loop {
        let (view, me) = (node.catalog.placed().await, node.net.me());
        let is_deputy = || deputies(&view, &node.catalog.voters()).contains(&me);
        if view.cells().len() == 1 || view.feeders(view.cell()).contains(&me) || is_deputy() {
            for peer in view.peers_of(view.cell()).filter(|peer| peer.up) {
                node.net.connect(peer.id);
                _ = timeout(node.net.timeout(), node.net.answered(peer.id)).await;
            }
        }
        drop(view);
        sleep(RECONNECT_EVERY).await;
    }
}

fn rotate(peers: &mut [PeerId], turn: usize) {
    peers.rotate_left(turn % peers.len().max(1));
}
