//! Keeping every peer's view up to date.
//!
//! A peer always has one call waiting at its *upstream*, which answers as soon as it has something newer. So
//! changes travel at once, a slow follower gets more of them in each reply, and an idle one costs a call
//! every few seconds. In a large cluster only three *feeders* of each cell follow the voters, and the others
//! rest between calls: there are far more entries than a peer has use for, and each call is three packets.
//!
//! Only committed changes travel, in order and without gaps, so it does not matter who passes them on.
//! Whoever needs a snapshot that has not come yet does not wait for its upstream, but pulls from anyone.
//!
//! A peer follows the cell that its newest view lists it in. That changes if it is removed and joins again, or if `recover`
//! undoes as much. Its next view is then a whole one, of the other cell.

mod fork;
mod pull;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use layout::Snapshot;
use net::{Net, PeerId};
use parking_lot::Mutex;
use records::{Change, CommonChange, History, Update};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use self::pull::Pull;
use crate::join::{Place, place_in};
use crate::node::{Backoff, Node};
use crate::{CellId, View};

/// How long an upstream holds a call when nothing happens.
const LONG_POLL: Duration = Duration::from_secs(3);
/// How long a peer goes without news before it asks the voters whether its feeders are cut off from them.
const FEEDERS_TRUSTED: Duration = Duration::from_secs(30);
/// For each other cell. So all cells' feeders together call the voters no more often than a few cells' would.
const FEEDERS_REST: Duration = Duration::from_millis(10);
/// Some 30 s of a cell's commits at Larchmont's rate.
const HISTORY: usize = 1024;

#[derive(Default)]
pub(crate) struct Feed {
    pub place: watch::Sender<Option<Place>>,
    view: watch::Sender<Arc<View>>,
    /// Locked while the view changes, so that the two agree.
    history: Mutex<History>,
    /// No table's period has changed after this snapshot. It is set before the view is shown.
    periods_since: Mutex<Snapshot>,
    /// When the upstream last vouched that the view is current.
    confirmed: Mutex<Option<Instant>>,
    /// Whether that was a voter, because every feeder had failed.
    pub bypassed: AtomicBool,
    /// The feeders that last said that they cannot reach the voters.
    pub cut_off: Mutex<Vec<PeerId>>,
    /// Somebody has waited long for the feeders.
    pub let_down: Notify,
    /// Somebody found the view behind, so the upstream may be frozen.
    doubted: Notify,
    /// Set for good once the view and another's have different histories.
    forked: CancellationToken,
    /// Held by the one who pulls for all who are waiting.
    pulling: tokio::sync::Mutex<()>,
}

impl Feed {
    pub fn view(&self) -> Arc<View> {
        self.view.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<View>> {
        self.view.subscribe()
    }

    pub fn periods_since(&self) -> Snapshot {
        *self.periods_since.lock()
    }

    pub async fn reaches(&self, snapshot: Snapshot) -> Arc<View> {
        let mut views = self.watch();
        let view = views.wait_for(|view| view.snapshot() >= snapshot).await;
        view.expect("the feed owns the sender").clone()
    }

    async fn cell(&self) -> CellId {
        let mut place = self.place.subscribe();
        let place = place.wait_for(Option::is_some).await;
        place.ok().and_then(|place| Some(place.as_ref()?.cell)).expect("the feed owns the sender")
    }

    /// Updates may overlap, since several can be on their way at once. `cell` is the one that was asked about.
    fn absorb(&self, cell: CellId, update: Update, net: &Net) {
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
                view.peers().for_each(|peer| net.learn(peer.id, &peer.address));
                *history = History::after(view.snapshot());
                *self.periods_since.lock() = view.snapshot();
                view
            }
            _ if old.cell() != cell => return,
            Update::Whole(view) if view.snapshot() > old.snapshot() => {
                view.peers().for_each(|peer| net.learn(peer.id, &peer.address));
                *history = History::after(view.snapshot());
                *self.periods_since.lock() = view.snapshot();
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
                        net.learn(peer.id, &peer.address);
                    }
                    if let Change::Common(CommonChange::Retention(table, new)) = &change
                        && view.retention(*table).is_none_or(|old| old.in_force() != new.in_force())
                    {
                        *self.periods_since.lock() = snapshot;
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
        self.view.send_replace(view);
    }
}

impl Node {
    pub fn start_feed(self: &Arc<Self>) {
        self.serve(Node::answer_pull);
        self.spawn(self.clone().follow());
        self.start_checking_feeders();
    }

    /// Whom to follow, the best first. The order holds still, so that an idle peer keeps one connection.
    fn upstreams(&self, confirmed: Instant) -> Vec<PeerId> {
        let feeders = self.own_first(self.feeders());
        // Feeders that answer and know nothing new most likely wait for the voters, who are better left alone then.
        let waits = confirmed.elapsed() < FEEDERS_TRUSTED && !self.go_betweens().is_empty();
        let voters = if waits { Vec::new() } else { self.own_voters() };
        self.voter().map(|_| self.me()).into_iter().chain(feeders).chain(voters).collect()
    }

    async fn follow(self: Arc<Self>) {
        let (mut pause, mut confirmed) = (Backoff::up_to(LONG_POLL), Instant::now());
        let mut failed: Vec<(PeerId, Instant)> = Vec::new();
        loop {
            let cell = self.feed.cell().await;
            failed.retain(|(_, when)| when.elapsed() < 4 * LONG_POLL);
            let untried = |peer: &PeerId| failed.iter().all(|(other, _)| other != peer);
            let Some(upstream) = self.upstreams(confirmed).into_iter().find(untried) else {
                if self.go_betweens().is_empty() {
                    self.look_for_voters().await;
                }
                sleep(pause.next()).await;
                failed.clear();
                continue;
            };
            match self.poll(upstream, cell).await {
                Some(update) => {
                    (pause, confirmed) = (Backoff::up_to(LONG_POLL), Instant::now());
                    *self.feed.confirmed.lock() = Some(confirmed);
                    let feeders = self.feeders();
                    self.feed.bypassed.store(!feeders.is_empty() && !feeders.contains(&upstream), Relaxed);
                    let is_news = !matches!(update, Update::Changes { since, to, .. } if since == to);
                    self.feed.absorb(cell, update, &self.net);
                    self.feed.halt_if_forked().await;
                    if is_news {
                        self.rest(!feeders.is_empty()).await;
                    }
                }
                None => {
                    failed.push((upstream, Instant::now()));
                    self.feed.let_down.notify_one();
                }
            }
        }
    }

    /// Whoever needs a newer view meanwhile pulls it. That happens far less often than a commit.
    async fn rest(&self, is_fed: bool) {
        let other_cells = self.feed.view().cells().len().saturating_sub(1) as u32;
        if is_fed {
            sleep_until(self.host.next_tick()).await;
        } else if other_cells > 0 && self.voter().is_none() {
            sleep(FEEDERS_REST * other_cells).await;
        }
    }

    async fn poll(&self, upstream: PeerId, cell: CellId) -> Option<Update> {
        let pull = Pull::next(&self.feed.view(), cell);
        // Watching for a stall all the time would keep an idle cluster pinging.
        let stalled = async {
            if self.is_healthy(upstream) {
                self.feed.doubted.notified().await;
            }
            self.net.stalled(upstream).await;
        };
        // Counted in ticks, so that a peer that was frozen has not yet been patient.
        let overdue = async {
            for _ in 0..LONG_POLL.as_secs() + 2 {
                sleep_until(self.host.next_tick()).await;
            }
        };
        tokio::select! {
            biased;
            update = self.call(upstream, pull) => update,
            () = overdue => None,
            () = stalled => None,
        }
    }
}
