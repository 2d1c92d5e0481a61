//! The leader lets the producers grow no further than the peer with the least memory could hold them.
//!
//! Producers are never forgotten to make room, and any peer may be given a vote. A peer's memory can change at each start, so
//! nothing of it is stored: the leader asks, and writes the limit into each entry that needs one.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use consensus::Link;
use futures::future::join_all;
use layout::Snapshot;
use net::{PeerId, Request, timing};
use parking_lot::Mutex;
use records::{Command, Proposal, State};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::machine::Voter;

const ROUND: Duration = Duration::from_secs(2);
/// Any peer can hold so many producers, so nobody is asked.
const FEW_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
struct TellRoom;

impl Request for TellRoom {
    type Reply = u64;
    const NAME: &'static str = "catalog.tell_room";
}

pub(crate) struct Rooms {
    link: Arc<Link>,
    own: u64,
    /// What those said last that have less than this one.
    told: Mutex<BTreeMap<PeerId, u64>>,
}

impl Rooms {
    pub fn serve(link: Arc<Link>) -> Arc<Rooms> {
        // The rest is for the stripes and the log.
        let own = link.host.memory().most_standing() as u64 / 2;
        link.net.serve(move |_, TellRoom| ready(own));
        Arc::new(Rooms { link, own, told: Mutex::default() })
    }

    /// Each round asks the voters, the peer with the least room, and the next of all the others.
    pub(super) async fn survey(self: Arc<Self>, voter: Arc<Voter>) {
        for round in 0.. {
            sleep(ROUND).await;
            if !voter.leads() || !voter.replica.read(|state| has_many(state)) {
                continue;
            }
            let (seated, peers) =
                voter.replica.read(|state| (state.seated.clone(), state.common.peers.clone()));
            self.told.lock().retain(|peer, _| peers.contains_key(peer));
            let next = peers.keys().nth(round % peers.len().max(1)).copied();
            let asked =
                BTreeSet::from_iter(seated.into_iter().chain(next).chain(self.least().map(|it| it.0)));
            join_all(asked.into_iter().map(|peer| self.ask(peer))).await;
        }
    }

    async fn ask(&self, peer: PeerId) {
        if let Some(Ok(room)) = self.link.net.within(timing::ANSWER, self.link.net.call(peer, TellRoom)).await
        {
            if room < self.own {
                self.told.lock().insert(peer, room)
            } else {
                self.told.lock().remove(&peer)
            };
        }
    }

    fn least(&self) -> Option<(PeerId, u64)> {
        self.told.lock().iter().map(|(&peer, &room)| (peer, room)).min_by_key(|it| it.1)
    }

    /// What the next entry must end with.
    pub(super) fn limit(&self, state: &State) -> Option<Proposal> {
        let bytes = has_many(state).then(|| self.least().map_or(self.own, |it| it.1))?;
        (bytes < state.settings.producer_bytes)
            .then(|| Proposal::new(0, Snapshot(0), Command::LimitProducers { bytes }))
    }
}

fn has_many(state: &State) -> bool {
    state.producer_bytes() > FEW_BYTES
}
