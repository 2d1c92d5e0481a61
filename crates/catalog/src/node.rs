//! What the catalog's tasks on one peer share, and how they call those on other peers.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::Host;
use layout::log::ClusterId;
use net::{Health, Net, PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::arbiters::Arbitration;
use crate::feed::Feed;
use crate::propose::Outbox;
use crate::roster::Roster;
use crate::tokens::Tokens;
use crate::voter::{Seat, Voter};
use crate::{CatalogError, Config};

pub(crate) struct Node {
    pub config: Config,
    pub host: Host,
    pub net: Net,
    pub roster: watch::Sender<Option<Arc<Roster>>>,
    /// The index of the roster that this process last saved. Locked while it saves one.
    pub saved_roster: Arc<tokio::sync::Mutex<Option<u64>>>,
    /// The last peer that showed a newer roster than ours.
    pub informant: watch::Sender<Option<PeerId>>,
    /// What the disk had at the start.
    pub saved_tokens: Option<Tokens>,
    pub feed: Feed,
    pub outbox: Outbox,
    pub seat: Seat,
    pub arbitration: Arbitration,
    pub started: Instant,
    pub stop: CancellationToken,
}

/// A request within one cluster.
#[derive(Serialize, Deserialize)]
struct Envelope<R> {
    cluster: ClusterId,
    roster: u64,
    request: R,
}

impl<R: Request> Request for Envelope<R> {
    /// The roster if the caller's is older, and the reply if there is one to give.
    type Reply = (Option<Arc<Roster>>, Option<R::Reply>);
    const NAME: &'static str = R::NAME;
}

impl Node {
    pub fn me(&self) -> PeerId {
        self.net.me()
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(host::vital(self.stop.clone().run_until_cancelled_owned(task)));
    }

    /// `None` if the peer cannot be reached, or cannot serve the request now.
    pub async fn call<R: Request>(&self, peer: PeerId, request: R) -> Option<R::Reply> {
        let known = self.roster()?;
        let envelope = Envelope { cluster: known.cluster, roster: known.index, request };
        let (newer, reply) = self.net.call(peer, envelope).await.ok()?;
        newer.into_iter().for_each(|roster| self.hear(roster));
        reply
    }

    pub fn serve<R: Request, F>(self: &Arc<Self>, handler: fn(Arc<Node>, PeerId, R) -> F)
    where
        F: Future<Output = Option<R::Reply>> + Send + 'static,
    {
        let node = self.clone();
        self.net.serve(move |from, Envelope { cluster, roster, request }| {
            let node = node.clone();
            async move {
                let known = node.roster();
                if known.as_ref().is_none_or(|known| known.cluster == cluster && known.index < roster) {
                    node.informant.send_replace(Some(from));
                }
                if known.is_none_or(|known| known.cluster != cluster) || node.stop.is_cancelled() {
                    return (None, None);
                }
                node.hold_back_news(from, roster).await;
                let reply = handler(node.clone(), from, request).await;
                (node.roster().filter(|known| known.index > roster), reply)
            }
        });
    }

    /// This peer's part in Raft, while it has one.
    pub fn voter(&self) -> Option<Arc<Voter>> {
        self.seat.voter.borrow().clone()
    }

    /// `peers` from a random one on, so that load spreads, with the healthy first.
    pub fn by_health(&self, peers: impl IntoIterator<Item = PeerId>) -> Vec<PeerId> {
        let mut peers: Vec<_> = peers.into_iter().collect();
        let first = self.host.random() as usize % peers.len().max(1);
        peers.rotate_left(first);
        peers.sort_by_cached_key(|&peer| self.net.health(peer));
        peers
    }

    pub fn voters_by_health(&self) -> Vec<PeerId> {
        self.by_health(self.roster().iter().flat_map(|roster| roster.voters.clone()))
    }

    pub fn is_healthy(&self, peer: PeerId) -> bool {
        self.net.health(peer) == Health::Up
    }

    /// Asks until somebody answers. The next peer is asked as soon as the last has failed, has stalled or
    /// has taken `delay`, and those before it may still answer. `peers` is asked anew when it is used up.
    pub async fn hedged<R: Request + Clone>(
        &self,
        peers: impl Fn() -> Vec<PeerId>,
        delay: Duration,
        request: R,
    ) -> R::Reply {
        let (mut calls, mut asked) = (FuturesUnordered::new(), Vec::new());
        let (mut queue, mut backoff) = (peers().into_iter(), Backoff::up_to(10 * RETRY));
        loop {
            let next = queue.find(|peer| !asked.contains(peer));
            if let Some(peer) = next {
                let call = self.call(peer, request.clone());
                calls.push(async move { (peer, call.await) });
                asked.push(peer);
            }
            let mut pause = std::pin::pin!(async {
                match next {
                    Some(peer) => drop(tokio::time::timeout(delay, self.net.stalled(peer)).await),
                    None => sleep(backoff.next()).await,
                }
            });
            loop {
                tokio::select! {
                    biased;
                    Some((peer, reply)) = calls.next() => match reply {
                        Some(reply) => return reply,
                        None => {
                            asked.retain(|&other| other != peer);
                            if next == Some(peer) {
                                break;
                            }
                        }
                    },
                    () = &mut pause => break,
                }
            }
            if next.is_none() {
                queue = peers().into_iter();
            }
        }
    }

    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Result<T, CatalogError> {
        self.net.within(limit, work).await.ok_or(CatalogError::NoQuorum)
    }
}

/// The pause before asking again when everyone has refused.
pub(crate) const RETRY: Duration = Duration::from_millis(50);

/// Pauses that grow, so that thousands of waiting peers do not swamp the few that they wait for.
pub(crate) struct Backoff {
    pause: Duration,
    longest: Duration,
}

impl Backoff {
    pub fn up_to(longest: Duration) -> Backoff {
        Backoff { pause: RETRY / 2, longest }
    }

    pub fn next(&mut self) -> Duration {
        self.pause = (self.pause * 4 / 3).min(self.longest);
        self.pause
    }
}
