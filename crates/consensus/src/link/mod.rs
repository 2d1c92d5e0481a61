//! Calls between the peers of one cluster. Each call carries the caller's roster, so news of the voters spreads with all traffic,
//! and no peer serves another cluster's.

mod roster;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use host::Host;
use layout::log::{ClusterId, Process};
use net::{Health, Net, PeerId, Request, timing};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::roster::Unchecked;
pub use self::roster::{GAP, Roster};

/// One process's end of the calls. It knows who the voters are, and nothing of what they keep.
pub struct Link {
    pub host: Host,
    pub net: Net,
    pub process: Process,
    /// Ends every task that was spawned here.
    pub stop: CancellationToken,
    roster: watch::Sender<Option<Arc<Roster>>>,
    /// The index of the roster that this process last saved. Locked while it saves one.
    saved_roster: Arc<tokio::sync::Mutex<Option<u64>>>,
    pub(crate) unchecked: Unchecked,
    shunned: parking_lot::Mutex<Option<(Arc<Roster>, Instant)>>,
    /// The last peer that showed a newer roster than ours.
    pub(crate) informant: watch::Sender<Option<PeerId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimedOut;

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
    const IS_HELD: bool = R::IS_HELD;
}

impl Link {
    /// Reads the saved roster.
    pub async fn open(host: Host, net: Net) -> io::Result<Arc<Link>> {
        let (disk, process) = (host.disk().clone(), Process(host.random()));
        let load = move || Roster::load(&*disk).map(|saved| (saved, Roster::take_shunned(&*disk)));
        let (saved, shunned) = host.blocking(load).await?;
        let shunned = shunned.map(|lost| (Arc::new(lost), Instant::now())).into();
        let (stop, roster, saved_roster, unchecked, informant) = Default::default();
        let link = Link { host, net, process, stop, roster, saved_roster, unchecked, shunned, informant };
        saved.into_iter().for_each(|roster| link.hear(Arc::new(roster)));
        Ok(Arc::new(link))
    }

    /// Has `peer` asked for its roster.
    pub fn note_informant(&self, peer: PeerId) {
        self.informant.send_replace(Some(peer));
    }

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

    /// Each call of `handler` gets a clone of `context`.
    pub fn serve<C, R: Request, F>(self: &Arc<Self>, context: &C, handler: fn(C, PeerId, R) -> F)
    where
        C: Clone + Send + Sync + 'static,
        F: Future<Output = Option<R::Reply>> + Send + 'static,
    {
        let (link, context) = (self.clone(), context.clone());
        self.net.serve(move |from, Envelope { cluster, roster, request }| {
            let (link, context) = (link.clone(), context.clone());
            async move {
                let known = link.roster();
                if known.as_ref().is_none_or(|known| known.cluster == cluster && known.index < roster) {
                    link.note_informant(from);
                }
                if known.is_none_or(|known| known.cluster != cluster) || link.stop.is_cancelled() {
                    return (None, None);
                }
                link.hold_back_news(from, roster).await;
                let reply = handler(context, from, request).await;
                (link.roster().filter(|known| known.index > roster), reply)
            }
        });
    }

    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Result<T, TimedOut> {
        self.net.within(limit, work).await.ok_or(TimedOut)
    }

    /// Resolves once `peer` is frozen rather than slow, for calls that are costly to start again.
    pub async fn stays_stalled(&self, peer: PeerId) {
        self.net.stays_silent(peer, self.net.usual().sure_after(timing::STALL)).await;
    }

    /// How long to wait for one peer before asking another too. When all are slow, asking more only makes it worse.
    pub fn hedge_after(&self, least: Duration) -> Duration {
        self.net.usual().hedge_after(least)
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

    /// See [`Net::until_answered`].
    pub async fn hedged<R: Request + Clone>(
        &self,
        peers: impl Fn() -> Vec<PeerId>,
        delay: Duration,
        request: R,
    ) -> R::Reply {
        self.net.until_answered(peers, delay, |peer| self.call(peer, request.clone())).await
    }
}

/// The pause before asking again when everyone has refused.
pub const RETRY: Duration = Duration::from_millis(50);
