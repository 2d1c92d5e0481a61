//! Keeping every peer's view up to date.
//!
//! A peer always has one call waiting at its *upstream*, which answers as soon as it has something newer. So
//! changes travel at once, a slow follower gets more of them in each reply, and an idle one costs a call
//! every few seconds. In a large cluster only three *feeders* of each cell follow the voters, and the others
//! rest between calls: there are far more entries than a peer has use for.
//!
//! Only committed changes travel, in order and without gaps, so it does not matter who passes them on.
//! Whoever needs a snapshot that has not come yet does not wait for its upstream, but pulls from anyone.

mod history;
mod pull;

use std::sync::Arc;
use std::time::Duration;

use layout::Snapshot;
use net::{Net, PeerId};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

pub(crate) use self::history::{History, Update};
use self::pull::Pull;
use crate::change::{Change, CommonChange};
use crate::join::Place;
use crate::node::{Backoff, Node, within};
use crate::view::Common;
use crate::{CellId, PeerInfo, View};

/// How long an upstream holds a call when nothing happens.
const LONG_POLL: Duration = Duration::from_secs(3);
/// Up to this many peers all follow the voters, which saves a hop.
const SMALL_CLUSTER: usize = 64;
const FEEDERS: usize = 3;
/// How long a peer that follows a feeder rests after each change.
const REST: Duration = Duration::from_millis(250);
/// Some 30 s of a cell's commits at Larchmont's rate.
const HISTORY: usize = 1024;

#[derive(Default)]
pub(crate) struct Feed {
    pub place: watch::Sender<Option<Place>>,
    view: watch::Sender<Arc<View>>,
    /// Locked while the view changes, so that the two agree.
    history: Mutex<History>,
    /// When the upstream last vouched that the view is current.
    confirmed: Mutex<Option<Instant>>,
    /// Somebody found the view behind, so the upstream may be frozen.
    doubted: Notify,
    /// Held by the one who pulls for all who are waiting.
    pulling: tokio::sync::Mutex<()>,
}

/// The peers that feed a cell and batch its proposals. There are none in a small cluster.
pub(crate) fn feeders_of(common: &Common, cell: CellId) -> impl Iterator<Item = &PeerInfo> {
    let members = common.cells.get(&cell).filter(|_| common.peers.len() > SMALL_CLUSTER);
    // From the top, because the first voters are the first peers.
    let members = members.into_iter().flat_map(|members| members.iter().rev());
    members.map(|id| &*common.peers[id]).filter(|peer| peer.up).take(FEEDERS)
}

impl Feed {
    pub fn view(&self) -> Arc<View> {
        self.view.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<View>> {
        self.view.subscribe()
    }

    pub async fn reaches(&self, snapshot: Snapshot) -> Arc<View> {
        let mut views = self.watch();
        let view = views.wait_for(|view| view.snapshot >= snapshot).await;
        view.expect("the feed owns the sender").clone()
    }

    async fn cell(&self) -> CellId {
        let mut place = self.place.subscribe();
        let place = place.wait_for(Option::is_some).await;
        place.ok().and_then(|place| Some(place.as_ref()?.cell)).expect("the feed owns the sender")
    }

    /// Updates may overlap, since several can be on their way at once.
    fn absorb(&self, update: Update, net: &Net) {
        let mut history = self.history.lock();
        let old = self.view();
        let view = match update {
            Update::Whole(view) if view.snapshot > old.snapshot => {
                view.peers().for_each(|peer| net.learn(peer.id, &peer.address));
                *history = History::after(view.snapshot);
                view
            }
            Update::Changes { since, to, changes } if since <= old.snapshot && old.snapshot < to => {
                let mut view = View { snapshot: to, ..View::clone(&old) };
                for (snapshot, change) in changes.into_iter().filter(|&(snapshot, _)| snapshot > old.snapshot)
                {
                    if let Change::Common(CommonChange::Peer(peer)) = &change {
                        net.learn(peer.id, &peer.address);
                    }
                    view.apply(&change);
                    history.push(snapshot, change, HISTORY);
                }
                Arc::new(view)
            }
            _ => return,
        };
        self.view.send_replace(view);
    }
}

impl Node {
    pub fn start_feed(self: &Arc<Self>) {
        self.serve(Node::answer_pull);
        self.spawn(self.clone().follow());
    }

    /// The feeders between this peer and the voters, its own first. None if it deals with the voters itself.
    pub fn feeders(&self) -> Vec<PeerId> {
        let view = self.feed.view();
        let mut feeders: Vec<PeerId> = match &*self.feed.place.borrow() {
            _ if view.snapshot.0 > 0 => feeders_of(&view.common, view.cell).map(|peer| peer.id).collect(),
            Some(place) => place.feeders.iter().map(|&(feeder, _)| feeder).collect(),
            None => self.seeds().collect(),
        };
        if feeders.is_empty() || feeders.contains(&self.me()) || self.voter().is_some() {
            return Vec::new();
        }
        let own = self.me().0 as usize % feeders.len();
        feeders.rotate_left(own);
        feeders
    }

    /// Whom to follow, the best first. The order holds still, so that an idle peer keeps one connection.
    fn upstreams(&self) -> Vec<PeerId> {
        let mut voters = self.roster().map(|roster| roster.voters.clone()).unwrap_or_default();
        let own = self.me().0 as usize % voters.len().max(1);
        voters.rotate_left(own);
        self.voter().map(|_| self.me()).into_iter().chain(self.feeders()).chain(voters).collect()
    }

    async fn follow(self: Arc<Self>) {
        let cell = self.feed.cell().await;
        let mut pause = Backoff::up_to(LONG_POLL);
        let mut failed: Vec<(PeerId, Instant)> = Vec::new();
        loop {
            failed.retain(|(_, when)| when.elapsed() < 3 * LONG_POLL);
            let untried = |peer: &PeerId| failed.iter().all(|(other, _)| other != peer);
            let Some(upstream) = self.upstreams().into_iter().find(untried) else {
                self.look_for_voters().await;
                sleep(pause.next()).await;
                failed.clear();
                continue;
            };
            match self.poll(upstream, cell).await {
                Some(update) => {
                    pause = Backoff::up_to(LONG_POLL);
                    *self.feed.confirmed.lock() = Some(Instant::now());
                    self.feed.absorb(update, &self.net);
                    if self.feeders().contains(&upstream) {
                        sleep(REST).await;
                    }
                }
                None => failed.push((upstream, Instant::now())),
            }
        }
    }

    async fn poll(&self, upstream: PeerId, cell: CellId) -> Option<Update> {
        let since = self.feed.view().snapshot;
        let pull = Pull { cell, since, until: Snapshot(since.0 + 1), urgent: false };
        // Watching for a stall all the time would keep an idle cluster pinging.
        let stalled = async {
            if self.is_healthy(upstream) {
                self.feed.doubted.notified().await;
            }
            self.net.stalled(upstream).await;
        };
        tokio::select! {
            biased;
            update = within(LONG_POLL + Duration::from_secs(1), self.call(upstream, pull)) => update.ok()?,
            () = stalled => None,
        }
    }
}
