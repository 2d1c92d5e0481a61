//! The few peers of each cell that deal with the voters for all the others.
//!
//! Thirteen voters cannot serve thousands of peers, or even shake hands with them all. So changes, proposals and reads go
//! through a cell's *feeders*. The hard part is to keep it so under load, when everyone looks stalled now and then:
//! peers that then went round their feeders would bring the voters down, and keep them down. So a peer leaves a feeder
//! only if that has long been silent, or says itself that the voters have.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use imbl::OrdSet;
use net::{Health, PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::node::Node;
use crate::view::Common;
use crate::{CellId, PeerInfo, View};

/// In a cluster of one cell, up to this many peers all deal with the voters, which saves a hop.
const SMALL_CLUSTER: usize = 64;
const FEEDERS: usize = 3;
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

/// The order in which a cell's peers take on its duties: detectors from the lowest, and feeders mostly from the highest. Ids
/// would not do, since a machine's peers have neighbouring ones, and a few machines would get every cell's duties.
pub fn seniority(peer: PeerId) -> (u64, PeerId) {
    (xxh3_64(&peer.0.to_le_bytes()), peer)
}

/// Each cell's peers, in the order in which they become its feeders.
pub(crate) type Lines = BTreeMap<CellId, Vec<PeerId>>;

impl Common {
    pub fn feeders(&self, cell: CellId) -> Vec<&PeerInfo> {
        let mut feeders: Vec<&PeerInfo> = Vec::new();
        if self.peers.len() > SMALL_CLUSTER || self.cells.len() > 1 {
            let mut line = self.lines.get_or_init(|| self.line_up()).get(&cell).into_iter().flatten();
            while let Some(peer) = line.next().filter(|_| feeders.len() < FEEDERS).map(|id| &*self.peers[id])
            {
                if peer.up && feeders.iter().all(|other| other.domain != peer.domain) {
                    feeders.push(peer);
                }
            }
        }
        feeders
    }

    /// A feeder has the work of dozens of peers, and a query waits for the busiest machine. So the first in each line are
    /// from the domains that have the fewest so far. Who is up plays no part, or one death would change other cells' feeders.
    fn line_up(&self) -> Lines {
        let mut duties = BTreeMap::<&str, u32>::new();
        let line = |(&cell, members): (&CellId, &OrdSet<PeerId>)| {
            let mut line: Vec<PeerId> = members.iter().copied().collect();
            line.sort_by_cached_key(|&peer| Reverse(seniority(peer)));
            for place in 0..FEEDERS.min(line.len()) {
                let domain = |peer: PeerId| self.peers[&peer].domain.as_str();
                let burden = |&other: &usize| duties.get(domain(line[other]));
                let free = (place..line.len()).find(|other| burden(other).is_none());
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
            _ if view.snapshot.0 > 0 => view.feeders(view.peer(self.me()).map_or(view.cell, |me| me.cell)),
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
