//! Calling the roll. An answer counts in the round in which it comes, so peers on a crowded machine, whose answers all
//! take a few rounds, are not taken for absent.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use net::{Net, PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use super::vitals::Vitals;

const LONGEST_ANSWER: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(super) struct RollCall;

impl Request for RollCall {
    type Reply = Vitals;
    const NAME: &'static str = "roll call";
}

#[derive(Default)]
pub(super) struct Roll {
    calls: FuturesUnordered<BoxFuture<'static, Option<(PeerId, Vitals)>>>,
    present: BTreeMap<PeerId, Vitals>,
    round: u32,
}

impl Roll {
    /// Those who answer by `deadline`. One who was present is called only once in `spacing` rounds, and counts as
    /// present in between.
    pub async fn call(
        &mut self,
        net: &Net,
        peers: impl Iterator<Item = PeerId>,
        spacing: u32,
        deadline: Instant,
    ) -> BTreeMap<PeerId, Vitals> {
        let earlier = std::mem::take(&mut self.present);
        self.round += 1;
        for (place, peer) in (self.round..).zip(peers) {
            if let Some(&vitals) = earlier.get(&peer).filter(|_| place % spacing != 0) {
                self.present.insert(peer, vitals);
                continue;
            }
            let net = net.clone();
            let call = async move {
                Some((peer, timeout(LONGEST_ANSWER, net.call(peer, RollCall)).await.ok()?.ok()?))
            };
            self.calls.push(call.boxed());
        }
        while let Ok(Some(answer)) = timeout_at(deadline, self.calls.next()).await {
            self.present.extend(answer);
        }
        self.present.clone()
    }
}
