//! The few peers of each cell that deal with the voters for all the others.
//!
//! Thirteen voters cannot serve thousands of peers, or even shake hands with them all. So changes, proposals and reads go
//! through a cell's *feeders*. The hard part is to keep it so under load, when everyone looks stalled now and then:
//! peers that then went round their feeders would bring the voters down, and keep them down. So a peer leaves a feeder
//! only if that has long been silent, or says itself that the voters have.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use consensus::Link;
use futures::future::{OptionFuture, join_all};
use net::{Health, PeerId, Request};
use parking_lot::Mutex;
use records::seniority;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::Config;
use crate::machine::Seat;
use crate::views::Views;

/// A peer keeps to its feeders until all are gone, or have been silent for this long and for some patiences.
const LOYALTY: Duration = Duration::from_secs(1);
/// What a client waits for goes to the voters too, if the feeders have not answered within this.
pub(crate) const SLOW_FEEDERS: Duration = Duration::from_secs(1);
/// How often feeders are asked whether they are cut off, while one is or somebody waits in vain.
const ASK_EVERY: Duration = Duration::from_secs(2);
/// The peers that start together may have about so many connections to the seeds and voters in all, or one each.
const CROWD: u32 = 2048;
/// A peer that waits in vain asks one more after this long, and again whenever its wait has doubled.
const WIDEN: Duration = Duration::from_secs(20);

/// Whether most voters have long been silent to the receiver.
#[derive(Serialize, Deserialize)]
struct IsCutOff;

impl Request for IsCutOff {
    type Reply = bool;
    const NAME: &'static str = "catalog.is_cut_off";
}

/// Whom this peer turns to: its feeders, the voters or its seeds.
pub(crate) struct Routes {
    config: Arc<Config>,
    link: Arc<Link>,
    seat: Arc<Seat>,
    views: Arc<Views>,
    started: Instant,
    /// As it was last named to this peer.
    pub leader: Mutex<Option<PeerId>>,
    /// Whether the last changes came from a voter, because every feeder had failed.
    pub bypassed: AtomicBool,
    /// The feeders that last said that they cannot reach the voters.
    cut_off: Mutex<Vec<PeerId>>,
    /// Somebody has waited long for the feeders.
    pub let_down: Notify,
}

impl Routes {
    pub fn new(config: Arc<Config>, link: Arc<Link>, seat: Arc<Seat>, views: Arc<Views>) -> Routes {
        let (leader, bypassed, cut_off, let_down) = Default::default();
        Routes { config, link, seat, views, started: Instant::now(), leader, bypassed, cut_off, let_down }
    }

    pub fn start(self: &Arc<Self>) {
        self.link.serve(self, |routes, _, IsCutOff| async move {
            // Nobody is known to be silent unless somebody asks.
            routes.own_voters().into_iter().for_each(|voter| routes.link.net.ping(voter, ASK_EVERY));
            Some(routes.is_cut_off())
        });
        self.link.spawn(self.clone().check_feeders());
    }

    pub fn is_cut_off(&self) -> bool {
        let voters = self.own_voters();
        voters.iter().filter(|&&voter| self.has_long_been_silent(voter)).count() * 2 > voters.len()
    }

    async fn check_feeders(self: Arc<Self>) {
        loop {
            if self.cut_off.lock().is_empty() {
                self.let_down.notified().await;
            }
            let ask = async |feeder| {
                self.link.net.within(LOYALTY, self.link.call(feeder, IsCutOff)).await.flatten()
            };
            // As a rule it is the voters who are slow, and then the whole cell asks. So the others are asked only if the one
            // that this peer turns to first is in doubt.
            let first = self.go_betweens().first().copied().filter(|_| self.cut_off.lock().is_empty());
            if OptionFuture::from(first.map(ask)).await.flatten() != Some(false) {
                let feeders = self.appointed_feeders();
                self.cut_off.lock().retain(|feeder| feeders.contains(feeder));
                // Each answer counts at once. The one feeder that is not shunned may be dead.
                let check = async |feeder| {
                    if let Some(is_cut_off) = ask(feeder).await {
                        let mut cut_off = self.cut_off.lock();
                        cut_off.retain(|&other| other != feeder);
                        cut_off.extend(is_cut_off.then_some(feeder));
                    }
                };
                join_all(feeders.into_iter().map(check)).await;
            }
            if self.cut_off.lock().is_empty() {
                self.link.net.outlast(ASK_EVERY).await;
            } else {
                // Voters that thaw make all peers seem slow, just when their feeders are fit again.
                sleep(ASK_EVERY).await;
            }
        }
    }

    /// Runs beside a request that goes through the feeders, and has them checked if that takes long.
    pub async fn doubt_feeders<T>(&self) -> T {
        loop {
            self.link.net.outlast(LOYALTY).await;
            self.let_down.notify_one();
        }
    }

    pub fn has_long_been_silent(&self, peer: PeerId) -> bool {
        match self.link.net.health(peer) {
            Health::Up | Health::Late => false,
            Health::Suspect => self.link.net.unanswered(peer) > self.link.net.usual().sure_after(LOYALTY),
            Health::Down => true,
        }
    }

    /// The feeders between this peer and the voters. None if it deals with the voters itself.
    pub fn feeders(&self) -> Vec<PeerId> {
        let mut feeders = self.appointed_feeders();
        feeders.retain(|feeder| !self.cut_off.lock().contains(feeder));
        feeders
    }

    fn appointed_feeders(&self) -> Vec<PeerId> {
        let view = self.views.view();
        let feeders: Vec<PeerId> = match &*self.views.place.borrow() {
            _ if view.snapshot().0 > 0 => {
                view.feeders(view.peer(self.link.me()).map_or(view.cell(), |me| me.cell))
            }
            // Its feeders may be waiting for it to tell them their cell.
            _ if self.is_seed() => Vec::new(),
            Some(place) => place.feeders.iter().map(|&(feeder, _)| feeder).collect(),
            None => self.own_seeds(),
        };
        if feeders.contains(&self.link.me()) || self.seat.voter().is_some() { Vec::new() } else { feeders }
    }

    /// The feeders to turn to now, the healthy first. None if the voters must be asked.
    pub fn go_betweens(&self) -> Vec<PeerId> {
        let mut feeders = self.feeders();
        feeders.sort_by_cached_key(|&feeder| self.link.net.health(feeder));
        let is_useless = |&feeder: &PeerId| self.has_long_been_silent(feeder);
        if self.bypassed.load(Relaxed) || feeders.iter().all(is_useless) {
            feeders.clear();
        }
        feeders
    }

    /// `peers` from this peer's own on, so that load spreads and yet each keeps to one connection.
    pub fn own_first(&self, peers: impl IntoIterator<Item = PeerId>) -> Vec<PeerId> {
        let mut peers = Vec::from_iter(peers);
        let own = seniority(self.link.me()).0 as usize % peers.len().max(1);
        peers.rotate_left(own);
        peers
    }

    /// The voters, with the leader last: it has the most to do.
    pub fn own_voters(&self) -> Vec<PeerId> {
        let (voters, leader) = (self.link.roster().map(|roster| roster.voters.clone()), self.leader());
        let (leader, others): (Vec<_>, Vec<_>) =
            voters.into_iter().flatten().partition(|&voter| Some(voter) == leader);
        [self.own_first(others), leader].concat()
    }

    pub fn leader(&self) -> Option<PeerId> {
        self.seat.voter().and_then(|voter| voter.leader()).or(*self.leader.lock())
    }

    pub fn seeds(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.config.seeds.iter().map(|&(seed, _)| seed)
    }

    /// The first of `peers` that are not gone: all in a small cluster, and at first only one in a large one.
    pub fn few_of(&self, mut peers: Vec<PeerId>) -> Vec<PeerId> {
        let share = (CROWD / self.config.settings.expected_peers.max(1)).max(1) as usize;
        peers.sort_by_cached_key(|&peer| self.link.net.health(peer) == Health::Down);
        peers.truncate(share + (self.started.elapsed().as_secs() / WIDEN.as_secs() + 1).ilog2() as usize);
        peers
    }

    /// The seeds that this peer turns to until it has a cell.
    pub fn own_seeds(&self) -> Vec<PeerId> {
        self.few_of(self.own_first(self.seeds().filter(|&seed| seed != self.link.me())))
    }

    pub fn is_seed(&self) -> bool {
        self.seeds().any(|seed| seed == self.link.me())
    }

    /// For a peer that knows no voter that answers: a few seeds and peers may know better.
    pub async fn look_for_voters(&self) {
        let view = self.views.view();
        let anyone = view.peers().nth(self.link.host.random() as usize % view.peers().len().max(1));
        let seeds =
            self.link.by_health(self.seeds().filter(|&seed| seed != self.link.me())).into_iter().take(2);
        self.seat.survey(seeds.chain(anyone.map(|peer| peer.id))).await;
    }
}
