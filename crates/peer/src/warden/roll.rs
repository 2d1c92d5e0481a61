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
pub(super) struct Roll(FuturesUnordered<BoxFuture<'static, Option<(PeerId, Vitals)>>>);

impl Roll {
    /// The answers that come by `deadline`.
    pub async fn call(
        &mut self,
        net: &Net,
        peers: impl Iterator<Item = PeerId>,
        deadline: Instant,
    ) -> BTreeMap<PeerId, Vitals> {
        for (peer, net) in peers.map(|peer| (peer, net.clone())) {
            let call = async move {
                Some((peer, timeout(LONGEST_ANSWER, net.call(peer, RollCall)).await.ok()?.ok()?))
            };
            self.0.push(call.boxed());
        }
        let mut answers = BTreeMap::new();
        while let Ok(Some(answer)) = timeout_at(deadline, self.0.next()).await {
            answers.extend(answer);
        }
        answers
    }
}
