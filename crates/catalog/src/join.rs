//! From a list of seeds to a place in a cell: finding the voters, founding the cluster if there is none,
//! and joining it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use consensus::{Backoff, Heard, Link, RETRY, VOTERS};
use futures::future::OptionFuture;
use layout::Snapshot;
use layout::log::ClusterId;
use net::{Founded, PeerId, Request};
use records::panel::{Panel, Panels};
use records::{CellId, Command, Settings, State, WIDTH};
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};

use crate::departure::Departure;
use crate::machine::{Replicated, Seat};
use crate::propose::Outbox;
use crate::routes::Routes;
use crate::views::{Place, Views, place_in};
use crate::{Config, Founding};

/// How long one peer is waited for before another is asked. A newcomer may have to wait long for its cell.
const FIRST_PATIENCE: Duration = Duration::from_millis(200);
const LONGEST_PATIENCE: Duration = Duration::from_secs(4);
/// How often a first seed that may not found the cluster says so.
const REMINDER: Duration = Duration::from_secs(10);
/// A request to found is answered after two of these at most.
const STEP_OF_A_REQUEST: Duration = Duration::from_millis(1500);

/// Asks for the caller's cell, and waits until it has one.
#[derive(Clone, Serialize, Deserialize)]
struct Locate;

impl Request for Locate {
    type Reply = Place;
    const NAME: &'static str = "catalog.locate";
}

/// Brings this peer into the cluster, and tells newcomers their cells.
pub(crate) struct Joiner {
    pub config: Arc<Config>,
    pub link: Arc<Link>,
    pub seat: Arc<Seat>,
    pub views: Arc<Views>,
    pub routes: Arc<Routes>,
    pub outbox: Arc<Outbox>,
    pub departure: Arc<Departure>,
    pub asked_to_found: SetOnce<()>,
    /// The catalog has decided this process's first `Join`.
    pub has_joined: SetOnce<()>,
}

impl Joiner {
    pub fn start(self: &Arc<Self>) {
        self.link.serve(self, |joiner, from, Locate| async move { Some(joiner.place_of(from).await) });
        if self.is_first_seed() {
            let joiner = self.clone();
            self.link.net.serve_founding(move || joiner.clone().take_request_to_found());
        }
        self.link.spawn(self.clone().join());
    }

    fn is_first_seed(&self) -> bool {
        self.routes.seeds().next() == Some(self.link.me())
    }

    async fn place_of(&self, peer: PeerId) -> Place {
        let (mut seat, mut views) = (self.seat.watch_voter(), self.views.watch());
        loop {
            let voter = seat.borrow_and_update().clone();
            let view = voter.as_ref().map_or(views.borrow_and_update().clone(), |it| {
                Arc::new(it.replica.read(|state| state.view(CellId(0))))
            });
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

    async fn join(self: Arc<Self>) {
        let (mut pause, mut warned) = (Backoff::up_to(20 * RETRY), None);
        while self.link.roster().is_none() {
            if self.is_first_seed() {
                self.found_if_none(&mut warned).await;
                // Everyone else is waiting for the founder, so it alone does not slow down.
                pause = Backoff::up_to(RETRY);
            } else {
                self.seat.survey(self.link.by_health(self.routes.own_seeds()).into_iter().take(2)).await;
            }
            let _ = timeout(pause.next_pause(), self.link.known_roster()).await;
        }
        // A peer that has been here before learns its cell without a leader. If the answer is out of date, the feed corrects it.
        tokio::join!(self.keep_address(), self.locate());
    }

    /// Founds the cluster, if it may and every seed knows of no cluster. A founder whose disk was emptied hears of the
    /// cluster from any seed that kept its own or has been called, and founds nothing while one of them is silent.
    async fn found_if_none(&self, warned: &mut Option<Instant>) {
        let heard = self.seat.survey(self.routes.seeds()).await;
        let knows_none = |seed| heard.get(&seed).is_some_and(|standing| standing.roster.is_none());
        if !self.routes.seeds().all(knows_none) || self.link.roster().is_some() {
            return;
        }
        if self.config.founding == Founding::AtOnce || self.asked_to_found.initialized() {
            return self.found(&heard).await;
        }
        if warned.is_none_or(|when| when.elapsed() >= REMINDER) {
            *warned = Some(Instant::now());
            tracing::warn!(
                "no seed knows of the cluster; waiting for it to call, or, only if it is new, for `shardcount found --config FILE` with this peer's file"
            );
        }
        tokio::select! {
            biased;
            _ = timeout(20 * RETRY, self.link.known_roster()) => {}
            _ = self.asked_to_found.wait() => {}
        }
    }

    /// Founds the cluster, with what all the seeds have said.
    async fn found(&self, heard: &Heard) {
        let mut seen = BTreeMap::<&str, usize>::new();
        let expected_peers = self.config.settings.expected_peers.max(heard.len() as u32);
        // Neighbours in the list are likely to be at one site, so the voters are spaced out, unless half of all peers vote anyway.
        // Among several cells, which are dealt their peers in turn, that could put most voters into one.
        let span = if (2 * WIDTH as u32 + 1..=self.config.settings.cell_size).contains(&expected_peers) {
            self.config.seeds.len()
        } else {
            VOTERS
        };
        let is_passed_over = |place| (0..VOTERS).all(|voter| voter * span / VOTERS != place);
        let mut seeds: Vec<_> = self.config.seeds.iter().enumerate().collect();
        seeds.sort_by_cached_key(|(place, (seed, _))| {
            (*seen.entry(&heard[seed].domain).and_modify(|n| *n += 1).or_default(), is_passed_over(*place))
        });
        let voters: BTreeMap<_, _> = seeds.into_iter().take(VOTERS).map(|(_, seed)| seed.clone()).collect();
        let mut state = State::new(
            ClusterId(self.link.host.random()),
            Settings { expected_peers, ..self.config.settings },
        );
        state.panels = Arc::new(Panels::first(Panel::of(self.config.seeds.iter().cloned())));
        state.common.gate = format::Gate::at(self.link.net.program().newest);
        tracing::info!(?voters, "founding the cluster");
        if self.seat.begin_log(0, 0, voters, Replicated(state)).await.is_some() {
            self.link.known_roster().await;
        }
    }

    /// Takes the operator's word that the cluster is new. It holds until this process ends, or hears of a cluster.
    async fn take_request_to_found(self: Arc<Self>) -> Founded {
        let mut silent = Vec::from_iter(self.routes.seeds());
        let ask_seeds = async {
            loop {
                let heard = self.seat.survey(silent.clone()).await;
                silent.retain(|seed| !heard.contains_key(seed));
                if silent.is_empty() || self.link.roster().is_some() {
                    return;
                }
                sleep(RETRY).await;
            }
        };
        _ = timeout(STEP_OF_A_REQUEST, ask_seeds).await;
        if self.link.roster().is_some() {
            return Founded::Earlier;
        }
        _ = self.asked_to_found.set(());
        if silent.is_empty() && timeout(STEP_OF_A_REQUEST, self.link.known_roster()).await.is_ok() {
            return Founded::Now;
        }
        Founded::OnceAnswered(silent)
    }

    /// Of two processes with one id, the catalog lists the one that joined last. The other gives way once it has seen
    /// that one alive. Otherwise the listed address is a dead process's, or one that `recover` has brought back.
    /// An earlier process's word that it is stopping may come late, too.
    async fn keep_address(&self) {
        let mut views = self.views.watch();
        let mut joined = tokio::select! {
            biased;
            joined = self.announce() => joined,
            never = self.take_over_vote() => match never {},
        };
        _ = self.has_joined.set(());
        loop {
            let address = loop {
                let view = views.borrow_and_update().clone();
                match view.peer(self.link.me()) {
                    Some(me) if view.snapshot() >= joined && !self.is_this_process(me) => {
                        break Some(me.address.clone());
                    }
                    Some(me) if view.snapshot() >= joined && me.stopping && !self.departure.has_begun() => {
                        break None;
                    }
                    _ => drop(view),
                }
                let _ = views.changed().await;
            };
            if let Some(address) = address
                && self.link.net.give_way_to(&address).await
            {
                return;
            }
            sleep(LONGEST_PATIENCE).await;
            joined = self.announce().await;
        }
    }

    fn is_this_process(&self, listed: &records::PeerInfo) -> bool {
        listed.address == self.link.net.address() && listed.program == Some(self.link.net.program())
    }

    /// An earlier process that still leads the catalog would never get this one's `Join`, since calls to its own id stay here.
    async fn take_over_vote(&self) -> Infallible {
        loop {
            let roster = self.link.known_roster().await;
            if let Some(address) =
                roster.members.get(&self.link.me()).filter(|_| !self.link.is_at_home_in(&roster))
            {
                self.link.net.take_over_from(address).await;
            }
            sleep(LONGEST_PATIENCE).await;
        }
    }

    /// Says where this peer is, and that it is up. Returns the snapshot from which that is known.
    async fn announce(&self) -> Snapshot {
        let (address, domain) = (self.link.net.address().to_owned(), self.config.domain.clone());
        let (cell, program) = (self.config.cell, Some(self.link.net.program()));
        self.outbox
            .until_decided(Command::Join {
                peer: self.link.me(),
                address,
                domain,
                cell,
                program,
                zone: self.config.zone.clone(),
            })
            .await
    }

    async fn locate(&self) {
        let (mut patience, mut pause) = (FIRST_PATIENCE, Backoff::up_to(20 * RETRY));
        loop {
            // Only the seeds trouble the voters, as long as any seed is alive.
            let mut informed = [self.routes.own_first(self.routes.seeds()), self.routes.own_voters()];
            if self.routes.is_seed() {
                informed.reverse();
            }
            for peer in self.routes.few_of(informed.concat()) {
                match timeout(patience, self.link.call(peer, Locate)).await {
                    Ok(Some(place)) => {
                        place
                            .feeders
                            .iter()
                            .for_each(|(feeder, address)| self.link.net.learn(*feeder, address));
                        self.views.place.send_replace(Some(place));
                        return;
                    }
                    Ok(None) => {}
                    Err(_) => patience = (patience * 3 / 2).min(LONGEST_PATIENCE),
                }
            }
            sleep(pause.next_pause()).await;
        }
    }
}
