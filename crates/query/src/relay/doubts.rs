//! Tells a cell's other relays of a straggler, so that not each of them has to wait to find it out.
//!
//! In a cluster of one cell every peer is a relay, and so seldom that it meets each straggler anew. Nobody believes the
//! teller: a peer only pings the straggler until that is well again, and its own next round judges by those pings.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flow::{CROWDED, STRAGGLERS};
use futures::future::join_all;
use net::{Net, PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Node;

/// Most peers that a small round does without were only the last to answer, and have done so after this long.
const TO_BE_SURE: Duration = Duration::from_millis(150);
/// A peer that has answered so lately is not pinged again, and no listener is waited for any longer.
const FRESH: Duration = Duration::from_secs(1);

/// A straggler is pinged this often, so that its last answer is never forgotten.
const FOLLOW_EVERY: Duration = Duration::from_millis(1500);

/// The stragglers that this peer keeps pinging.
#[derive(Clone, Default)]
pub(crate) struct Followed(Arc<Mutex<BTreeSet<PeerId>>>);

impl Followed {
    fn add(&self, net: &Net, peer: PeerId) {
        net.ping(peer, FRESH);
        if !self.0.lock().insert(peer) {
            return;
        }
        let (followed, net) = (self.clone(), net.clone());
        tokio::spawn(async move {
            sleep(FOLLOW_EVERY).await;
            while straggles(&net, peer) {
                net.ping(peer, Duration::ZERO);
                sleep(FOLLOW_EVERY).await;
            }
            followed.0.lock().remove(&peer);
        });
    }
}

/// Peers that are worth a ping.
#[derive(Serialize, Deserialize)]
pub(crate) struct Doubts(Vec<PeerId>);

impl Request for Doubts {
    type Reply = ();
    const NAME: &'static str = "query.doubts";
}

impl Doubts {
    pub async fn run(self, node: &Node, _relay: PeerId) {
        let view = node.catalog.view();
        let known = self.0.into_iter().take(STRAGGLERS).filter(|&peer| view.peer(peer).is_some());
        known.for_each(|peer| node.followed.add(&node.net, peer));
    }
}

/// Tells `members` soon of those among `found` that are then still silent or slow.
pub(super) fn share(node: &Node, mut found: Vec<PeerId>, members: &[PeerId]) {
    if found.is_empty() || node.catalog.view().cells().len() > 1 {
        return;
    }
    let (net, followed, mut members) = (node.net.clone(), node.followed.clone(), members.to_vec());
    tokio::spawn(async move {
        sleep(TO_BE_SURE).await;
        found.retain(|&peer| straggles(&net, peer));
        // Otherwise the cause is load, or this peer's own link.
        if (1..=STRAGGLERS).contains(&found.len()) && net.usual().lag < CROWDED {
            found.iter().for_each(|&peer| followed.add(&net, peer));
            members.retain(|&peer| !straggles(&net, peer) && !net.is_down(peer));
            _ = timeout(FRESH, join_all(members.iter().map(|&peer| net.call(peer, Doubts(found.clone())))))
                .await;
        }
    });
}

fn straggles(net: &Net, peer: PeerId) -> bool {
    let (estimate, usual) = (net.estimate(peer), net.usual());
    estimate.has_slow_link(&usual) || estimate.is_unfit(&usual)
}
