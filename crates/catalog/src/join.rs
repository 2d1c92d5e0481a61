//! From a list of seeds to a place in a cell: finding the voters, founding the cluster if there is none,
//! and joining it.

use std::sync::Arc;
use std::time::Duration;

use layout::Snapshot;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::command::Proposal;
use crate::feed::{LONG_POLL, feeders_of};
use crate::node::{Node, RETRY};
use crate::view::Common;
use crate::{CellId, Command};

/// Asks for the caller's cell, and waits a while for it to be given one.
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

fn place_in(common: &Common, peer: PeerId) -> Option<Place> {
    let cell = common.peers.get(&peer)?.cell;
    let feeders = feeders_of(common, cell).map(|feeder| (feeder.id, feeder.address.clone())).collect();
    Some(Place { cell, feeders })
}

impl Node {
    pub fn start_joining(self: &Arc<Self>) {
        self.serve(|node, from, Locate| async move {
            timeout(LONG_POLL, node.place_of(from)).await.ok().flatten()
        });
        self.spawn(self.clone().ask_informants());
        self.spawn(self.clone().join());
    }

    async fn place_of(&self, peer: PeerId) -> Option<Place> {
        let mut seen = Snapshot(0);
        loop {
            let next = Snapshot(seen.0 + 1);
            let view = match self.voter() {
                Some(voter) => Arc::new(voter.replica.reaches(next).await.view(CellId(0))),
                None if self.feed.view().snapshot.0 == 0 => return None,
                None => self.feed.reaches(next).await,
            };
            if let Some(place) = place_in(&view.common, peer) {
                return Some(place);
            }
            seen = view.snapshot;
        }
    }

    pub fn seeds(&self) -> impl Iterator<Item = PeerId> + '_ {
        self.config.seeds.iter().map(|&(seed, _)| seed)
    }

    async fn join(self: Arc<Self>) {
        let mut pause = RETRY;
        while self.roster().is_none() {
            if self.seeds().next() == Some(self.me()) {
                self.found_if_none().await;
            } else {
                self.look_for_voters().await;
            }
            let _ = timeout(pause, self.known_roster()).await;
            pause = (pause * 5 / 4).min(10 * RETRY);
        }
        while !self.announce().await {
            sleep(RETRY).await;
        }
    }

    /// Says where this peer is, and that it is up. It learns its cell meanwhile, which takes no leader if it
    /// has been here before.
    async fn announce(&self) -> bool {
        let (address, domain) = (self.net.address().to_owned(), self.config.domain.clone());
        let command = Command::Join { peer: self.me(), address, domain };
        let Ok(receipt) = self.outbox.send(Proposal { id: 0, born: Snapshot(0), command }) else {
            return false;
        };
        let locate = async {
            let informed = || [self.by_health(self.seeds()), self.voters_by_health()].concat();
            let place = self.hedged(informed, Duration::from_secs(1), Locate).await;
            place.feeders.iter().for_each(|(feeder, address)| self.net.learn(*feeder, address));
            self.feed.place.send_replace(Some(place));
        };
        tokio::join!(receipt, locate).0.is_ok()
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
