//! Waiting until the peers have a step of an upgrade on their disks.
//!
//! The feed would bring it by itself. But the operator replaces binaries as soon as the step is answered, and a peer's disk
//! decides which of them starts. One peer of each cell asks the others there.

use std::time::Duration;

use catalog::{CellId, View};
use futures::future::join_all;
use layout::Snapshot;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};

use crate::Peer;

/// For one peer to fetch its view and sync a file.
const PATIENCE: Duration = Duration::from_secs(3);
const RELAYS_TRIED: usize = 3;

#[derive(Serialize, Deserialize)]
struct NoteGate(Snapshot);

impl Request for NoteGate {
    type Reply = bool;
    const NAME: &'static str = "peer.note_gate";
}

#[derive(Serialize, Deserialize)]
struct SpreadGate(CellId, Snapshot);

impl Request for SpreadGate {
    /// Those that did not confirm.
    type Reply = Option<Vec<PeerId>>;
    const NAME: &'static str = "peer.spread_gate";
}

impl Peer {
    pub(crate) fn serve_gates(&self) {
        let peer = self.clone();
        self.0.net.serve(move |asker, NoteGate(snapshot)| {
            let catalog = peer.0.catalog.clone();
            async move { catalog.note_gate(snapshot, asker).await.is_ok() }
        });
        let peer = self.clone();
        self.0.net.serve(move |_, SpreadGate(cell, snapshot)| peer.clone().unaware_in(cell, snapshot));
    }

    async fn unaware_in(self, cell: CellId, snapshot: Snapshot) -> Option<Vec<PeerId>> {
        let (net, view) = (&self.0.net, self.0.catalog.view_at(snapshot, None).await.ok()?);
        let ask = async |peer| {
            let reply = net.within(PATIENCE, net.call(peer, NoteGate(snapshot))).await;
            (reply != Some(Ok(true))).then_some(peer)
        };
        let peers = Vec::from_iter(members(&view, cell));
        Some(join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect())
    }

    /// Returns the peers that did not confirm that they have noted the gate of this view, or a later one.
    pub(super) async fn spread_gate(&self, view: &View) -> Vec<PeerId> {
        let net = &self.0.net;
        let spread_in = async |cell| {
            let mut relays = Vec::from_iter(members(view, cell));
            // A feeder is connected to its cell already.
            let feeders = view.feeders(cell);
            relays.sort_by_key(|peer| (!view.is_up(*peer), !feeders.contains(peer)));
            for &relay in relays.iter().take(RELAYS_TRIED) {
                let call = net.call(relay, SpreadGate(cell, view.snapshot()));
                if let Some(Ok(Some(unaware))) = net.within(2 * PATIENCE, call).await {
                    return unaware;
                }
            }
            relays
        };
        join_all(Vec::from_iter(view.cells()).into_iter().map(spread_in)).await.concat()
    }
}

fn members(view: &View, cell: CellId) -> impl Iterator<Item = PeerId> {
    view.peers_of(cell).map(|peer| peer.id).filter(|&peer| !view.access().is_revoked(peer))
}
