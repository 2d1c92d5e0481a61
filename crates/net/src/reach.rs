//! Asking another peer whom it reaches. A peer's own pings say nothing of the links between others.

use std::time::Duration;

use flow::timing::STALL;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::health::now;
use crate::{Net, PeerId, Request};

const LISTENING: Duration = Duration::from_millis(500);
/// How often either end of a handshake waits for a core.
const WAITS_OF_A_DIAL: u32 = 4;
/// The answers are looked for so many times.
const LOOKS: u32 = 10;

#[derive(Serialize, Deserialize)]
struct Reach(Vec<PeerId>);

impl Request for Reach {
    type Reply = Vec<PeerId>;
    const NAME: &'static str = "net.reach";
}

/// The same for a query that waits, so it listens only for a few timeouts. It is sent from version 5 on.
#[derive(Serialize, Deserialize)]
struct Hear(Vec<PeerId>);

impl Request for Hear {
    type Reply = Vec<PeerId>;
    const NAME: &'static str = "net.hear";
}

impl Net {
    /// It dials only the peers that `is_known` lets it.
    pub fn serve_reach(&self, is_known: impl Fn(PeerId) -> bool + Clone + Send + Sync + 'static) {
        let net = self.clone();
        let listen = move |mut peers: Vec<PeerId>, is_awaited: bool| {
            // A handshake would not end in time then. Whole cells would shake hands in vain, and crowd the cores still more.
            let may_dial = is_awaited || net.usual().lag * WAITS_OF_A_DIAL < LISTENING;
            peers.retain(|&peer| {
                is_known(peer) && (may_dial || peer == net.me() || net.connected_at(peer).is_some())
            });
            let listening = if is_awaited { net.usual().sure_after(STALL / 2) } else { LISTENING };
            net.clone().those_that_answer(peers, listening.min(LISTENING))
        };
        let also = listen.clone();
        self.serve(move |_, Reach(peers)| listen(peers, false));
        self.serve(move |_, Hear(peers)| also(peers, true));
    }

    async fn those_that_answer(self, peers: Vec<PeerId>, listening: Duration) -> Vec<PeerId> {
        let asked = now();
        let is_heard = |peer: &PeerId| self.estimate(*peer).heard >= Some(asked);
        peers.iter().for_each(|&peer| self.ping(peer, Duration::ZERO));
        for _ in 0..LOOKS {
            if peers.iter().all(is_heard) {
                break;
            }
            sleep(listening / LOOKS).await;
        }
        peers.into_iter().filter(is_heard).collect()
    }

    /// Those of `others` that answer a ping of `peer` within half a second. `None` if it does not say so within a second.
    pub async fn reached_by(&self, peer: PeerId, others: &[PeerId]) -> Option<Vec<PeerId>> {
        timeout(LISTENING * 2, self.call(peer, Reach(others.to_vec()))).await.ok()?.ok()
    }

    /// As [`Net::reached_by`], but sooner where peers are prompt.
    pub async fn heard_by(&self, peer: PeerId, others: &[PeerId]) -> Option<Vec<PeerId>> {
        if self.gate().active < format::V5 {
            return self.reached_by(peer, others).await;
        }
        self.within(LISTENING * 2, self.call(peer, Hear(others.to_vec()))).await?.ok()
    }
}
