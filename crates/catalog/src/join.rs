//! From a list of seeds to a place in a cell: finding the voters, founding the cluster if there is none,
//! and joining it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use layout::Snapshot;
use net::{Health, PeerId, Request};
use records::{Common, Proposal};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::node::{Backoff, Node, RETRY};
use crate::{CellId, Command, Founding};

/// How long one peer is waited for before another is asked. A newcomer may have to wait long for its cell.
const FIRST_PATIENCE: Duration = Duration::from_millis(200);
const LONGEST_PATIENCE: Duration = Duration::from_secs(4);
/// The peers that start together may have about so many connections to the seeds and voters in all, or one each.
const CROWD: u32 = 2048;
/// A peer that waits in vain asks one more after this long, and again whenever its wait has doubled.
const WIDEN: Duration = Duration::from_secs(20);
/// How often a first seed that may not found the cluster says so.
const REMINDER: Duration = Duration::from_secs(10);

/// Asks for the caller's cell, and waits until it has one.
#[derive(Clone, Serialize, Deserialize)]
struct Locate;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Place {
    pub cell: CellId,
    /// Where to get the first view, so that the voters need not send thousands.
    pub feeders: Vec<(PeerId, String)>,
}

impl Request for Locate {
    type Reply = Place;
    const NAME: &'static str = "catalog.locate";
}

pub(crate) fn place_in(common: &Common, peer: PeerId) -> Option<Place> {
    let cell = common.peers.get(&peer)?.cell;
    let feeders = common.feeders(cell).iter().map(|feeder| (feeder.id, feeder.address.clone())).collect();
    Some(Place { cell, feeders })
}

impl Node {
    pub fn start_joining(self: &Arc<Self>) {
        self.serve(|node, from, Locate| async move { Some(node.place_of(from).await) });
        self.spawn(self.clone().ask_informants());
        self.spawn(self.clone().join());
    }

    async fn place_of(&self, peer: PeerId) -> Place {
        let (mut seat, mut views) = (self.seat.voter.subscribe(), self.feed.watch());
        loop {
            let voter = seat.borrow_and_update().clone();
            let view = voter
                .as_ref()
                .map_or(views.borrow_and_update().clone(), |it| Arc::new(it.replica.view(CellId(0))));
            if let Some(place) = place_in(view.common(), peer) {
                return place;
            }
            let applied = OptionFuture::from(
                voter.as_ref().map(|it| it.replica.reaches(Snapshot(view.snapshot().0 + 1))),
            );
            tokio::select! {
                biased;
                _ = seat.changed() => {}
                _ = views.changed() => {}
                Some(_) = applied => {}
            }
        }
    }

    pub fn seeds(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.config.seeds.iter().map(|&(seed, _)| seed)
    }

    async fn join(self: Arc<Self>) {
        let (mut pause, mut warned) = (Backoff::up_to(20 * RETRY), None);
        while self.roster().is_none() {
            if self.seeds().next() == Some(self.me()) {
                self.found_if_none(&mut warned).await;
                // Everyone else is waiting for the founder, so it alone does not slow down.
                pause = Backoff::up_to(RETRY);
            } else {
                self.survey(self.by_health(self.own_seeds()).into_iter().take(2)).await;
            }
            let _ = timeout(pause.next(), self.known_roster()).await;
        }
        self.use_up_permit().await;
        // A peer that has been here before learns its cell without a leader. If the answer is out of date, the feed corrects it.
        tokio::join!(self.keep_address(), self.locate());
    }

    /// Founds the cluster, if it may and every seed knows of no cluster. A founder whose disk was emptied hears of the
    /// cluster from any seed that kept its own or has been called, and founds nothing while one of them is silent.
    async fn found_if_none(&self, warned: &mut Option<Instant>) {
        let heard = self.survey(self.seeds()).await;
        let knows_none = |seed| heard.get(&seed).is_some_and(|standing| standing.roster.is_none());
        if !self.seeds().all(knows_none) || self.roster().is_some() {
            return;
        }
        if self.config.founding == Founding::AtOnce || self.permit().await.is_some() {
            return self.found(&heard).await;
        }
        if warned.is_none_or(|when| when.elapsed() >= REMINDER) {
            *warned = Some(Instant::now());
            tracing::warn!(
                "no seed knows of the cluster; waiting for it to call, or, only if it is new, for `shardcount found`"
            );
        }
        let _ = timeout(20 * RETRY, self.known_roster()).await;
    }

    /// The name of the first seed's permit to found the cluster, if it has one.
    async fn permit(&self) -> Option<String> {
        let Founding::WithPermit(cluster) = self.config.founding else { return None };
        let (disk, name) = (self.host.disk().clone(), Founding::permit(cluster));
        self.host.blocking(move || disk.list("").ok()?.contains(&name).then_some(name)).await
    }

    /// Only once the cluster exists, so that a founder that is killed before then goes on by itself.
    async fn use_up_permit(&self) {
        let Some(name) = self.permit().await else { return };
        let disk = self.host.disk().clone();
        if let Err(error) =
            self.host.blocking(move || disk.remove(&name).and_then(|()| disk.sync_dir(""))).await
        {
            tracing::warn!(%error, "cannot delete the permit to found the cluster");
        }
    }

    /// Of two processes with one id, the catalog lists the one that joined last. The other gives way once it has seen
    /// that one alive. Otherwise the listed address is a dead process's, or one that `recover` has brought back.
    async fn keep_address(&self) {
        let mut views = self.feed.watch();
        let mut joined = tokio::select! {
            biased;
            joined = self.announce() => joined,
            never = self.take_over_vote() => match never {},
        };
        loop {
            let address = loop {
                let view = views.borrow_and_update().clone();
                match view.peer(self.me()) {
                    Some(me) if view.snapshot() >= joined && me.address != self.net.address() => {
                        break me.address.clone();
                    }
                    _ => drop(view),
                }
                let _ = views.changed().await;
            };
            if self.net.give_way_to(&address).await {
                return;
            }
            sleep(LONGEST_PATIENCE).await;
            joined = self.announce().await;
        }
    }

    /// An earlier process that still leads the catalog would never get this one's `Join`, since calls to its own id stay here.
    async fn take_over_vote(&self) -> Infallible {
        loop {
            let roster = self.known_roster().await;
            if let Some(address) = roster.members.get(&self.me()).filter(|_| !self.is_at_home_in(&roster)) {
                self.net.take_over_from(address).await;
            }
            sleep(LONGEST_PATIENCE).await;
        }
    }

    /// Says where this peer is, and that it is up. Returns the snapshot from which that is known.
    pub async fn announce(&self) -> Snapshot {
        let (address, domain) = (self.net.address().to_owned(), self.config.domain.clone());
        self.until_decided(Command::Join { peer: self.me(), address, domain, cell: self.config.cell }).await
    }

    /// Proposes a command that may be delivered any number of times, and returns the snapshot of one of them.
    pub async fn until_decided(&self, command: Command) -> Snapshot {
        let proposal = Proposal::new(0, Snapshot(0), command);
        loop {
            if let Some(Ok((at, _))) = OptionFuture::from(self.outbox.send(proposal.clone()).ok()).await {
                return at;
            }
            sleep(RETRY).await;
        }
    }

    async fn locate(&self) {
        let (mut patience, mut pause) = (FIRST_PATIENCE, Backoff::up_to(20 * RETRY));
        loop {
            // Only the seeds trouble the voters, as long as any seed is alive.
            let mut informed = [self.own_first(self.seeds()), self.own_voters()];
            if self.is_seed() {
                informed.reverse();
            }
            for peer in self.few_of(informed.concat()) {
                match timeout(patience, self.call(peer, Locate)).await {
                    Ok(Some(place)) => {
                        place.feeders.iter().for_each(|(feeder, address)| self.net.learn(*feeder, address));
                        self.feed.place.send_replace(Some(place));
                        return;
                    }
                    Ok(None) => {}
                    Err(_) => patience = (patience * 3 / 2).min(LONGEST_PATIENCE),
                }
            }
            sleep(pause.next()).await;
        }
    }

    /// The first of `peers` that are not gone: all in a small cluster, and at first only one in a large one.
    fn few_of(&self, mut peers: Vec<PeerId>) -> Vec<PeerId> {
        let share = (CROWD / self.config.settings.expected_peers.max(1)).max(1) as usize;
        peers.sort_by_cached_key(|&peer| self.net.health(peer) == Health::Down);
        peers.truncate(share + (self.started.elapsed().as_secs() / WIDEN.as_secs() + 1).ilog2() as usize);
        peers
    }

    /// The seeds that this peer turns to until it has a cell.
    pub fn own_seeds(&self) -> Vec<PeerId> {
        self.few_of(self.own_first(self.seeds().filter(|&seed| seed != self.me())))
    }

    pub fn is_seed(&self) -> bool {
        self.seeds().any(|seed| seed == self.me())
    }

    /// For a peer that knows no voter that answers: a few seeds and peers may know better.
    pub async fn look_for_voters(&self) {
        let view = self.feed.view();
        let anyone = view.peers().nth(self.host.random() as usize % view.peers().len().max(1));
        let seeds = self.by_health(self.seeds().filter(|&seed| seed != self.me())).into_iter().take(2);
        self.survey(seeds.chain(anyone.map(|peer| peer.id))).await;
    }

    async fn ask_informants(self: Arc<Self>) {
        let mut informant = self.informant.subscribe();
        while informant.changed().await.is_ok() {
            let peer = *informant.borrow_and_update();
            self.survey(peer).await;
        }
    }
}
