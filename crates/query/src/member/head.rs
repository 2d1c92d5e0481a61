//! The head of a branch: it makes a relay's calls to a dozen peers, and answers once for those that were prompt.
//!
//! To those peers it is the relay, and it is shown what a relay is. Each task is in its reply or is listed as undone, as in a
//! lead's, so the relay counts it once in the same way (invariant 6).

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;

use aggregate::{Ask, Job};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use host::Account;
use layout::{GroupId, Snapshot};
use net::{Net, PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::Node;
use crate::error::{Failure, unable};
use crate::protocol::{Batch, Census, Finished, Task};

/// Asks a head to send each of these members its news and its census. It is sent from version 5 on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Canvass {
    /// See [`layout::Schema::altered`].
    pub altered: Snapshot,
    pub members: Vec<(PeerId, Census)>,
}

impl Request for Canvass {
    /// Of those that have answered.
    type Reply = Result<BTreeMap<PeerId, Vec<GroupId>>, Failure>;
    const NAME: &'static str = "query.canvass";
}

/// Asks a head to send these tasks to their leads. It is sent from version 5 on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Branch {
    /// A [`HandIn`](crate::protocol::HandIn) of this number has it answer at once, in its own reply.
    pub number: u64,
    pub job: Arc<Job>,
    pub ask: Arc<Ask>,
    pub tasks: Vec<(PeerId, Task)>,
    /// See [`Batch::leads`].
    pub leads: usize,
}

impl Request for Branch {
    type Reply = Result<Finished, Failure>;
    const NAME: &'static str = "query.branch";
}

impl Canvass {
    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        let need = |census: &Census| census.lists.iter().map(|it| it.snapshot).fold(self.altered, Ord::max);
        let needs = Vec::from_iter(self.members.iter().map(|(peer, census)| (*peer, need(census))));
        let most = needs.iter().map(|&(_, need)| need).max().unwrap_or_default();
        node.catalog.view_at(most, Some(relay)).await?;
        let mut calls = Prompt::new(&node.net, self.members);
        let replies = async {
            let mut held = BTreeMap::new();
            while let Some((peer, reply)) = calls.next().await {
                held.extend(reply.and_then(Result::ok).map(|groups| (peer, groups)));
            }
            held
        };
        tokio::select! {
            biased;
            never = node.catalog.send_news(needs).then(|()| pending()) => never,
            held = replies => Ok(held),
        }
    }
}

impl Branch {
    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        let Branch { number, job, ask, tasks, leads } = self;
        let mut undone = BTreeMap::from_iter((0..tasks.len()).map(|place| (place, Failure::NotBegun)));
        let mut by_lead = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (place, (lead, task)) in tasks.into_iter().enumerate() {
            let (places, tasks) = by_lead.entry(lead).or_default();
            places.push(place);
            tasks.push(task);
        }
        let batches = by_lead.iter_mut().map(|(&lead, (_, tasks))| {
            (lead, Batch { job: job.clone(), ask: ask.clone(), tasks: std::mem::take(tasks), leads })
        });
        let (mut calls, _offered) = (Prompt::new(&node.net, batches), node.maps.offer(&job));
        let (mut desk, mut all) =
            (node.batches.open(relay, number, Account::current().query), Finished::default());
        loop {
            let next = tokio::select! {
                biased;
                next = calls.next() => next,
                _ = desk.asked() => None,
            };
            let Some((lead, reply)) = next else { break };
            let places = &by_lead[&lead].0;
            match reply.unwrap_or(Err(Failure::Unable)) {
                Ok(finished) => {
                    places.iter().for_each(|place| _ = undone.remove(place));
                    for (own, failure) in finished.undone {
                        undone.insert(
                            *places.get(own).ok_or_else(|| unable("a reply does not fit its batch"))?,
                            failure,
                        );
                    }
                    all.traffic.add(finished.traffic);
                    all.gathered.add(finished.gathered, node).await?;
                }
                Err(failure) if failure.ends_the_query() => return Err(failure),
                Err(failure) => undone.extend(places.iter().map(|&place| (place, failure.clone()))),
            }
        }
        drop(calls);
        all.gathered.merge(node).await?;
        all.traffic.add(node.traffic());
        all.undone.extend(undone);
        Ok(all)
    }
}

/// Calls that end with no reply once their peer has stalled. When two thirds have ended, the rest have as long again.
///
/// A head is asked in every such round, so it soon knows who is frozen or has a slow link, and waits for them no more.
struct Prompt<'a, R: Request> {
    net: &'a Net,
    calls: FuturesUnordered<BoxFuture<'a, (PeerId, Option<R::Reply>)>>,
    third: usize,
    began: Instant,
    until: Option<Instant>,
    /// The head's own part may be a large task, and is as late as the head itself.
    awaits_own: bool,
}

impl<'a, R: Request> Prompt<'a, R> {
    fn new(net: &'a Net, requests: impl IntoIterator<Item = (PeerId, R)>) -> Self {
        let (calls, mut awaits_own) = (FuturesUnordered::new(), false);
        for (peer, request) in requests {
            awaits_own |= peer == net.me();
            let call = async move {
                tokio::select! {
                    biased;
                    reply = net.call(peer, request) => (peer, reply.ok()),
                    () = net.stalled(peer), if peer != net.me() => (peer, None),
                }
            };
            calls.push(call.boxed());
        }
        Prompt { net, third: calls.len() / 3, calls, began: Instant::now(), until: None, awaits_own }
    }

    async fn next(&mut self) -> Option<(PeerId, Option<R::Reply>)> {
        let next = match self.until.filter(|_| !self.awaits_own) {
            Some(until) => timeout_at(until, self.calls.next()).await.ok()??,
            None => self.calls.next().await?,
        };
        self.awaits_own &= next.0 != self.net.me();
        if self.calls.len() == self.third {
            self.until = Some(Instant::now() + self.net.usual().hedge_after(self.began.elapsed()));
        }
        Some(next)
    }
}
