//! This peer's view, and the changes that it keeps for its own followers. `feed` brings the changes.

mod fork;

use std::sync::Arc;

use consensus::Timeline;
use layout::Snapshot;
use net::{Net, PeerId};
use parking_lot::Mutex;
use records::{CellId, Change, Common, CommonChange, History, PeerInfo, Update, View};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

/// Some 30 s of a cell's commits at Larchmont's rate.
const HISTORY: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Place {
    pub cell: CellId,
    /// Where to get the first view, so that the voters need not send thousands.
    pub feeders: Vec<(PeerId, String)>,
}

pub(crate) fn place_in(common: &Common, peer: PeerId) -> Option<Place> {
    let cell = common.peers.get(&peer)?.cell;
    let feeders = common.feeders(cell).iter().map(|feeder| (feeder.id, feeder.address.clone())).collect();
    Some(Place { cell, feeders })
}

/// Passes on a record of a peer that is later than the view `before`.
fn tell_of(peer: &PeerInfo, before: &View, net: &Net) {
    let is_away = |peer: &PeerInfo| !peer.up || peer.stopping;
    net.learn(peer.id, &peer.address);
    match (before.peer(peer.id).is_some_and(is_away), is_away(peer)) {
        (true, false) => net.note_return(peer.id),
        (_, true) => net.note_absence(peer.id),
        (false, false) => {}
    }
}

#[derive(Default)]
pub(crate) struct Views {
    pub place: watch::Sender<Option<Place>>,
    view: watch::Sender<Arc<View>>,
    /// Locked while the view changes, so that the two agree.
    pub history: Mutex<History>,
    pub timeline: Timeline,
    /// Set for good once the view and another's have different histories.
    pub forked: CancellationToken,
}

impl Views {
    pub fn view(&self) -> Arc<View> {
        self.view.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<View>> {
        self.view.subscribe()
    }

    pub async fn reaches(&self, snapshot: Snapshot) -> Arc<View> {
        let mut views = self.watch();
        let view = views.wait_for(|view| view.snapshot() >= snapshot).await;
        view.expect("the sender is kept here").clone()
    }

    pub async fn cell(&self) -> CellId {
        let mut place = self.place.subscribe();
        let place = place.wait_for(Option::is_some).await;
        place.ok().and_then(|place| Some(place.as_ref()?.cell)).expect("the sender is kept here")
    }

    /// Updates may overlap, since several can be on their way at once. `cell` is the one that was asked about.
    pub fn absorb(&self, cell: CellId, update: Update, link: &consensus::Link) {
        if let Update::Whole(view) = &update
            && view.recovered_at().is_some_and(|at| link.shuns_recovery(at.0))
        {
            return;
        }
        let net = &link.net;
        let mut history = self.history.lock();
        let old = self.view();
        if self.forked.is_cancelled() || old.forks_from(&update) {
            return self.forked.cancel();
        }
        if self.place.borrow().as_ref().is_none_or(|place| place.cell != cell) {
            return;
        }
        let view = match update {
            Update::Whole(view) if old.cell() != cell && view.snapshot() >= old.snapshot() => {
                view.peers().for_each(|peer| tell_of(peer, &old, net));
                *history = History::after(view.snapshot());
                view
            }
            _ if old.cell() != cell => return,
            Update::Whole(view) if view.snapshot() > old.snapshot() => {
                view.peers().for_each(|peer| tell_of(peer, &old, net));
                *history = History::after(view.snapshot());
                view
            }
            Update::Changes { since, to, ends, changes }
                if since <= old.snapshot() && old.snapshot() < to =>
            {
                let mut view = old.advanced(&ends);
                for (snapshot, change) in
                    changes.into_iter().filter(|&(snapshot, _)| snapshot > old.snapshot())
                {
                    if let Change::Common(CommonChange::Peer(peer)) = &change {
                        tell_of(peer, &view, net);
                    }
                    view.apply(&change);
                    history.push(snapshot, change, HISTORY);
                }
                Arc::new(view)
            }
            _ => return,
        };
        if view.lists_elsewhere(net.me()) {
            self.place.send_replace(place_in(view.common(), net.me()));
        }
        // Before the view is shown, or a request that waits for it could still be answered.
        if !view.access().revoked().eq(old.access().revoked()) {
            view.access().revoked().filter(|&peer| peer != net.me()).for_each(|peer| net.revoke(peer));
        }
        self.timeline.note(view.snapshot());
        self.view.send_replace(view);
    }
}
