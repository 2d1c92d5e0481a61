//! Keeping every peer's view up to date.
//!
//! A peer always has one call waiting at its *upstream*, which answers as soon as it has something newer. So
//! changes travel at once, a slow follower gets more of them in each reply, and an idle one costs a call
//! every few seconds. In a large cluster only three *feeders* of each cell follow the voters, and the others
//! rest between calls: there are far more entries than a peer has use for, and each call is three packets.
//!
//! Only committed changes travel, in order and without gaps, so it does not matter who passes them on.
//! Whoever needs a snapshot that has not come yet does not wait for its upstream, but pulls from anyone. A query's
//! members are sent the changes with its requests (see [`news`]), and need not pull at all while queries keep coming.
//!
//! A peer follows the cell that its newest view lists it in. That changes if it is removed and joins again, or if `recover`
//! undoes as much. Its next view is then a whole one, of the other cell.

mod news;
mod pull;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use consensus::{Backoff, Link};
use layout::{PARITY, Snapshot};
use net::{PeerId, timing};
use parking_lot::Mutex;
use records::{CellId, Update};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use self::pull::{Follow, Pull};
use crate::latest::Reader;
use crate::machine::Seat;
use crate::routes::Routes;
use crate::views::Views;

/// How long an upstream holds a call when nothing happens.
const LONG_POLL: Duration = Duration::from_secs(3);
/// A feeder holds its followers' so many times as long, since they are most of a cluster.
const FED_POLLS: u32 = 2;
/// How long a peer goes without news before it asks the voters whether its feeders are cut off from them.
const FEEDERS_TRUSTED: Duration = Duration::from_secs(30);
/// For each other cell. So all cells' feeders together call the voters no more often than a few cells' would.
const FEEDERS_REST: Duration = Duration::from_millis(10);
/// For so long after a query a feeder does not rest. Resting, it would have to pull before each round.
const MORE_QUERIES: Duration = Duration::from_secs(10);
/// How much longer an overdue reply may take at first, if its parts come with no gap of over [`LONGEST_GAP`].
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const LONGEST_GAP: Duration = Duration::from_secs(3);
/// A sound upstream sends a whole view sooner, unless the asker's own link is slow.
const TRIAL: Duration = Duration::from_secs(1);

/// While there is one, the feed does not rest.
pub struct Following {
    _counted: Arc<()>,
}

/// Fetches this peer's changes, and serves those of its followers.
pub(crate) struct Feed {
    link: Arc<Link>,
    seat: Arc<Seat>,
    views: Arc<Views>,
    routes: Arc<Routes>,
    reader: Arc<Reader>,
    /// When the upstream last vouched that the view is current.
    confirmed: Mutex<Option<Instant>>,
    /// Somebody found the view behind, so the upstream may be frozen.
    doubted: Notify,
    /// Held by the one who pulls for all who are waiting.
    pulling: tokio::sync::Mutex<()>,
    /// What other peers of the cell had when they last said, or were last sent changes.
    followers: Mutex<BTreeMap<PeerId, Snapshot>>,
    /// When news last brought this peer's view forward.
    told: Mutex<Option<Instant>>,
    /// When a query last needed the latest view here.
    queried: Mutex<Option<Instant>>,
    /// Each [`Following`] holds a clone.
    close_followers: Arc<()>,
    roused: Notify,
}

impl Feed {
    pub fn new(
        link: Arc<Link>,
        seat: Arc<Seat>,
        views: Arc<Views>,
        routes: Arc<Routes>,
        reader: Arc<Reader>,
    ) -> Feed {
        let (confirmed, doubted, pulling, followers, told, queried, close_followers, roused) =
            Default::default();
        Feed {
            link,
            seat,
            views,
            routes,
            reader,
            confirmed,
            doubted,
            pulling,
            followers,
            told,
            queried,
            close_followers,
            roused,
        }
    }

    pub fn start(self: &Arc<Self>) {
        self.link.serve(self, Feed::answer_pull);
        self.link.serve(self, |feed, asker, Follow(pull)| feed.answer_pull(asker, pull));
        self.link.serve(self, Feed::take_news);
        self.link.spawn(self.clone().follow());
    }

    /// Resolves once the view has forked and the voters have been told, since the restart destroys the evidence.
    pub async fn forked(&self) {
        self.views.forked.cancelled().await;
        let view = self.views.view();
        if let Some(last) = view.last() {
            self.seat.report_history(last, view.term_ends().clone()).await;
        }
    }

    /// Whom to follow, the best first. The order holds still, so that an idle peer keeps one connection.
    fn upstreams(&self, confirmed: Instant) -> Vec<PeerId> {
        let feeders = self.routes.own_first(self.routes.feeders());
        // Feeders that answer and know nothing new most likely wait for the voters, who are better left alone then.
        let waits = confirmed.elapsed() < FEEDERS_TRUSTED && !self.routes.go_betweens().is_empty();
        let voters = if waits { Vec::new() } else { self.routes.own_voters() };
        self.seat.voter().map(|_| self.link.me()).into_iter().chain(feeders).chain(voters).collect()
    }

    async fn follow(self: Arc<Self>) {
        let (mut pause, mut confirmed) = (Backoff::up_to(LONG_POLL), Instant::now());
        let mut failed: Vec<(PeerId, Instant)> = Vec::new();
        let mut patience = FIRST_PATIENCE;
        loop {
            let cell = self.views.cell().await;
            // Two slow upstreams must not take turns.
            failed.retain(|(_, when)| when.elapsed() < 4 * LONG_POLL || patience > FIRST_PATIENCE);
            let untried = |peer: &PeerId| failed.iter().all(|(other, _)| other != peer);
            let Some(upstream) = self.upstreams(confirmed).into_iter().find(untried) else {
                if self.routes.go_betweens().is_empty() {
                    self.routes.look_for_voters().await;
                }
                sleep(pause.next_pause()).await;
                failed.clear();
                continue;
            };
            match self.poll(upstream, cell, &mut patience).await {
                Some(update) if self.may_take(&update).await => {
                    (pause, confirmed, patience) =
                        (Backoff::up_to(LONG_POLL), Instant::now(), FIRST_PATIENCE);
                    *self.confirmed.lock() = Some(confirmed);
                    let feeders = self.routes.feeders();
                    self.routes.bypassed.store(!feeders.is_empty() && !feeders.contains(&upstream), Relaxed);
                    let is_news = !matches!(update, Update::Changes { since, to, .. } if since == to);
                    self.views.absorb(cell, update, &self.link);
                    self.views.halt_if_forked().await;
                    if is_news {
                        self.rest(!feeders.is_empty()).await;
                    }
                }
                _ => {
                    failed.push((upstream, Instant::now()));
                    self.routes.let_down.notify_one();
                }
            }
        }
    }

    /// No view from before the migration is taken, so nothing that goes by a view need know of versions that are not served.
    ///
    /// A recovery's view contradicts no earlier one, and members drop the pieces that it lacks. Its sender may have been paused
    /// while a restore undid that recovery. So it is taken only once most voters have that recovery too.
    async fn may_take(&self, update: &Update) -> bool {
        let Update::Whole(view) = update else { return true };
        if !self.link.net.program().serves(view.gate()) {
            return false;
        }
        let known = self.views.view().recovered_at();
        let Some(began) = view.recovered_at().filter(|&at| Some(at) > known) else { return true };
        let mark = self.link.within(timing::ANSWER, Box::pin(self.reader.unconfirmed())).await;
        mark.is_ok_and(|mark| mark.index >= began.0)
    }

    /// Whoever needs a newer view meanwhile pulls it. That happens far less often than a commit.
    async fn rest(&self, is_fed: bool) {
        let other_cells = self.views.view().cells().len().saturating_sub(1) as u32;
        let is_within =
            |when: &Mutex<Option<Instant>>, span| when.lock().is_some_and(|it| it.elapsed() < span);
        let rest = async {
            if is_fed {
                sleep_until(self.link.host.next_tick()).await;
                while is_within(&self.told, news::FRESH) {
                    sleep_until(self.link.host.next_tick()).await;
                }
            } else if other_cells > 0
                && self.seat.voter().is_none()
                && !is_within(&self.queried, MORE_QUERIES)
            {
                sleep(FEEDERS_REST * other_cells).await;
            }
        };
        let roused = self.roused.notified();
        if Arc::strong_count(&self.close_followers) == 1 {
            tokio::select! {
                biased;
                () = rest => {}
                () = roused => {}
            }
        }
    }

    pub fn follow_closely(&self) -> Following {
        let following = Following { _counted: self.close_followers.clone() };
        *self.queried.lock() = Some(Instant::now());
        self.roused.notify_waiters();
        following
    }

    async fn poll(&self, upstream: PeerId, cell: CellId, patience: &mut Duration) -> Option<Update> {
        let pull = Pull::next(&self.views.view(), cell);
        let next = Snapshot(self.views.view().snapshot().0 + 1);
        let is_fed = self.routes.feeders().contains(&upstream);
        let update = async {
            match is_fed {
                true => self.link.call(upstream, Follow(pull.clone())).await,
                false => self.link.call(upstream, pull.clone()).await,
            }
        };
        // Watching for a stall all the time would keep an idle cluster pinging.
        let stalled = async {
            if self.link.is_healthy(upstream) {
                self.doubted.notified().await;
            }
            self.link.net.stalled(upstream).await;
        };
        // Counted in ticks, so that a peer that was frozen has not yet been patient.
        let overdue = async {
            let polls = if is_fed { FED_POLLS } else { 1 };
            for _ in 0..(LONG_POLL * polls).as_secs() + 2 {
                sleep_until(self.link.host.next_tick()).await;
            }
            // A connection that has died unseen is found only so.
            self.link.net.ping(upstream, Duration::ZERO);
        };
        let given_up = async {
            tokio::select! {
                biased;
                () = overdue => {}
                () = stalled => {}
            }
            tokio::select! {
                biased;
                update = self.bear_with(upstream, &pull, patience) => update,
                _ = self.views.reaches(next) => None,
            }
        };
        tokio::select! {
            biased;
            update = update => update,
            update = given_up => update,
        }
    }

    /// Waits while a long reply keeps coming, and has nobody ask for a copy, which would share the link. The slowness may be
    /// the upstream's, so four others get a short trial each, and it is given up after `patience`. That doubles, and so some
    /// transfer ends.
    async fn bear_with(&self, upstream: PeerId, pull: &Pull, patience: &mut Duration) -> Option<Update> {
        let net = &self.link.net;
        let arrives = async {
            while net.is_replying::<Pull>(upstream, LONGEST_GAP)
                || net.is_replying::<Follow>(upstream, LONGEST_GAP)
            {
                sleep_until(self.link.host.next_tick()).await;
            }
        };
        let alone = async {
            let _turn = self.pulling.lock().await;
            let others = self
                .upstreams(Instant::now())
                .into_iter()
                .filter(|it| ![upstream, self.link.me()].contains(it));
            for other in self.link.by_health(others).into_iter().take(PARITY) {
                if let Some(Some(update)) = net.within(TRIAL, self.link.call(other, pull.clone())).await {
                    return Some(update);
                }
            }
            sleep(*patience).await;
            *patience *= 2;
            None
        };
        tokio::select! {
            biased;
            () = arrives => None,
            update = alone => update,
        }
    }
}
