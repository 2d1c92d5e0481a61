//! Asking another peer whom it reaches. A peer's own pings say nothing of the links between others.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::health::now;
use crate::{Net, PeerId, Request};

const LISTENING: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
struct Reach(Vec<PeerId>);

impl Request for Reach {
    type Reply = Vec<PeerId>;
    const NAME: &'static str = "net.reach";
}

impl Net {
    /// It dials only the peers that `is_known` lets it.
    pub fn serve_reach(&self, is_known: impl Fn(PeerId) -> bool + Send + Sync + 'static) {
        let net = self.clone();
        self.serve(move |_, Reach(mut peers)| {
            peers.retain(|&peer| is_known(peer));
            net.clone().those_that_answer(peers)
        });
    }

    async fn those_that_answer(self, peers: Vec<PeerId>) -> Vec<PeerId> {
        let asked = now();
        let is_heard = |peer: &PeerId| self.estimate(*peer).heard >= Some(asked);
        peers.iter().for_each(|&peer| self.ping(peer, Duration::ZERO));
        let all_heard = async {
            while !peers.iter().all(is_heard) {
                sleep(LOOK_EVERY).await;
            }
        };
        _ = timeout(LISTENING, all_heard).await;
        peers.into_iter().filter(is_heard).collect()
    }

    /// Those of `others` that answer a ping of `peer` within half a second. `None` if it does not say so within a second.
    pub async fn reached_by(&self, peer: PeerId, others: &[PeerId]) -> Option<Vec<PeerId>> {
        timeout(LISTENING * 2, self.call(peer, Reach(others.to_vec()))).await.ok()?.ok()
    }
}
