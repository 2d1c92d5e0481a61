//! The few peers of each cell that deal with the voters for all the others.
//!
//! Thirteen voters cannot serve thousands of peers, or even shake hands with them all. So changes, proposals and reads go
//! through a cell's *feeders*. The hard part is to keep it so under load, when everyone looks stalled now and then:
//! peers that then went round their feeders would bring the voters down, and keep them down. So a peer leaves a feeder
//! only if that has long been silent, or says itself that the voters have.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use net::{Health, PeerId, Request};
use records::seniority;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::node::Node;

/// A peer keeps to its feeders until all are gone, or have been silent for this long and for some patiences.
const LOYALTY: Duration = Duration::from_secs(1);
const LOYAL_TIMEOUTS: u32 = 5;
/// How often feeders are asked whether they are cut off, while one is or somebody waits in vain.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// Whether most voters have long been silent to the receiver.
#[derive(Serialize, Deserialize)]
struct IsCutOff;

impl Request for IsCutOff {
    type Reply = bool;
    const NAME: &'static str = "catalog.is_cut_off";
}

impl Node {
    pub fn start_checking_feeders(self: &Arc<Self>) {
        self.serve(|node, _, IsCutOff| async move {
            // Nobody is known to be silent unless somebody asks.
            node.own_voters().into_iter().for_each(|voter| node.net.ping(voter, ASK_EVERY));
            Some(node.is_cut_off())
        });
        self.spawn(self.clone().check_feeders());
    }

    pub fn is_cut_off(&self) -> bool {
        let voters = self.own_voters();
        voters.iter().filter(|&&voter| self.has_long_been_silent(voter)).count() * 2 > voters.len()
    }

    async fn check_feeders(self: Arc<Self>) {
        loop {
            if self.feed.cut_off.lock().is_empty() {
                self.feed.let_down.notified().await;
            }
            let ask = async |feeder| {
                let is_cut_off = self.net.within(LOYALTY, self.call(feeder, IsCutOff)).await.flatten();
                is_cut_off.unwrap_or_else(|| self.feed.cut_off.lock().contains(&feeder)).then_some(feeder)
            };
            let cut_off = join_all(self.appointed_feeders().into_iter().map(ask)).await;
            *self.feed.cut_off.lock() = cut_off.into_iter().flatten().collect();
            sleep(self.hedge_after(ASK_EVERY)).await;
        }
    }

    /// Runs beside a request that goes through the feeders, and has them checked if that takes long.
    pub async fn doubt_feeders<T>(&self) -> T {
        loop {
            self.net.outlast(LOYALTY).await;
            self.feed.let_down.notify_one();
        }
    }

    pub fn has_long_been_silent(&self, peer: PeerId) -> bool {
        match self.net.health(peer) {
            Health::Up | Health::Late => false,
            Health::Suspect => self.net.unanswered(peer) > LOYALTY.max(self.net.timeout() * LOYAL_TIMEOUTS),
            Health::Down => true,
        }
    }

    /// The feeders between this peer and the voters. None if it deals with the voters itself.
    pub fn feeders(&self) -> Vec<PeerId> {
        let mut feeders = self.appointed_feeders();
        feeders.retain(|feeder| !self.feed.cut_off.lock().contains(feeder));
        feeders
    }

    fn appointed_feeders(&self) -> Vec<PeerId> {
        let view = self.feed.view();
        let feeders: Vec<PeerId> = match &*self.feed.place.borrow() {
            _ if view.snapshot().0 > 0 => {
                view.feeders(view.peer(self.me()).map_or(view.cell(), |me| me.cell))
            }
            // Its feeders may be waiting for it to tell them their cell.
            _ if self.is_seed() => Vec::new(),
            Some(place) => place.feeders.iter().map(|&(feeder, _)| feeder).collect(),
            None => self.own_seeds(),
        };
        if feeders.contains(&self.me()) || self.voter().is_some() { Vec::new() } else { feeders }
    }

    /// The feeders to turn to now, the healthy first. None if the voters must be asked.
    pub fn go_betweens(&self) -> Vec<PeerId> {
        let mut feeders = self.feeders();
        feeders.sort_by_cached_key(|&feeder| self.net.health(feeder));
        let is_useless = |&feeder: &PeerId| self.has_long_been_silent(feeder);
        if self.feed.bypassed.load(Relaxed) || feeders.iter().all(is_useless) {
            feeders.clear();
        }
        feeders
    }

    /// `peers` from this peer's own on, so that load spreads and yet each keeps to one connection.
    pub fn own_first(&self, peers: impl IntoIterator<Item = PeerId>) -> Vec<PeerId> {
        let mut peers = Vec::from_iter(peers);
        let own = seniority(self.me()).0 as usize % peers.len().max(1);
        peers.rotate_left(own);
        peers
    }

    /// The voters, with the leader last: it has the most to do.
    pub fn own_voters(&self) -> Vec<PeerId> {
        let (voters, leader) = (self.roster().map(|roster| roster.voters.clone()), self.leader());
        let (leader, others): (Vec<_>, Vec<_>) =
            voters.into_iter().flatten().partition(|&voter| Some(voter) == leader);
        [self.own_first(others), leader].concat()
    }

    /// How long to wait for one peer before asking another too. When all are slow, asking more only makes it worse.
    pub fn hedge_after(&self, least: Duration) -> Duration {
        least.max(self.net.timeout() / 2)
    }
}
