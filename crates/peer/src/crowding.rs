//! Holding a query back at its root, or refusing it, while the peers' cores are crowded.
//!
//! A root sees too few queries to know how many are running. So while there is lag it tells three *ushers* of each query, for
//! as long as that runs. All roots choose the same three, from the peers without duties, who are the last to fall behind. The
//! first usher to answer decides. A query that finds no room waits in line for a moment, so that a chance burst refuses none.
//! Unless the lag is great, the query is planned and reads its snapshot meanwhile, so that asking adds no round trip.
//!
//! On crowded cores every root is silent for a moment, and an eager client then sends a copy to another, which it withdraws
//! when the first stirs. That would double the work of each burst. So a query waits a moment if another root has just begun the same.
//!
//! Nothing is stored or agreed. If no usher answers, the query begins.

use std::collections::{BTreeMap, BTreeSet};
use std::future::{pending, ready};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Peer};

const USHERS: usize = 3;
/// They are chosen from so many peers, so that the choice costs the same in any cluster.
const CANDIDATES: usize = 48;
const LONGEST_IN_LINE: Duration = Duration::from_millis(300);
/// The line also moves when the lag falls, of which nobody tells it.
const LOOK_AGAIN: Duration = Duration::from_millis(50);
const JUST_BEGUN: Duration = Duration::from_secs(2);
const LAGS_FOR_A_COPY: u32 = 4;
const LONGEST_FOR_AN_ANSWER: Duration = Duration::from_millis(900);

/// A root, and its number for a statement.
type QueryId = (PeerId, u64);

/// Set once a statement may give other peers work.
pub(crate) type Admission = SetOnce<()>;

/// Stays open for as long as the query waits or runs, so it also ends when the root does.
#[derive(Serialize, Deserialize)]
struct Attend {
    number: u64,
    /// Of its text.
    digest: u64,
}

impl Request for Attend {
    type Reply = ();
    const NAME: &'static str = "peer.attend";
}

/// Follows [`Attend`].
#[derive(Serialize, Deserialize)]
struct MayBegin {
    number: u64,
    lag: Duration,
}

impl Request for MayBegin {
    type Reply = bool;
    const NAME: &'static str = "peer.may_begin";
}

#[derive(Default)]
pub(crate) struct Usher {
    queries: Mutex<BTreeMap<QueryId, Query>>,
    /// Held by the first in line.
    line: tokio::sync::Mutex<()>,
    left: Notify,
}

struct Query {
    digest: u64,
    began: Option<Instant>,
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Usher {
    async fn attend(&self, query: QueryId, digest: u64) {
        self.queries.lock().insert(query, Query { digest, began: None });
        let _leaves = OnDrop(|| {
            self.queries.lock().remove(&query);
            self.left.notify_one();
        });
        pending().await
    }

    fn is_copy(&self, query: QueryId) -> bool {
        let queries = self.queries.lock();
        let digest = queries.get(&query).map(|it| it.digest);
        let mut same = queries.iter().filter(|((root, _), it)| *root != query.0 && Some(it.digest) == digest);
        same.any(|(_, it)| it.began.is_some_and(|began| began.elapsed() < JUST_BEGUN))
    }

    async fn may_begin(&self, query: QueryId, lag: impl Fn() -> Duration) -> bool {
        // Also if the call is given up, since another usher has then let the query in.
        let _begins =
            OnDrop(|| _ = self.queries.lock().entry(query).and_modify(|it| it.began = Some(Instant::now())));
        // Its `Attend` came in the same write.
        tokio::task::yield_now().await;
        let came = Instant::now();
        while self.is_copy(query)
            && came.elapsed() < lag().saturating_mul(LAGS_FOR_A_COPY).min(LONGEST_IN_LINE)
        {
            sleep(lag().clamp(flow::CROWDED, LOOK_AGAIN)).await;
        }
        let running = || self.queries.lock().values().filter(|it| it.began.is_some()).count() as u32;
        let room = async {
            let _first = self.line.lock().await;
            while !flow::has_room_beside(running(), lag()) {
                _ = timeout(LOOK_AGAIN, self.left.notified()).await;
            }
        };
        let has_room = timeout(LONGEST_IN_LINE, room).await.is_ok();
        tracing::debug!(running = running(), lag = ?lag(), has_room, "a query has asked for room");
        if !has_room {
            self.queries.lock().remove(&query);
        }
        has_room
    }
}

impl Peer {
    pub(crate) fn serve_as_usher(&self) {
        let peer = self.clone();
        self.0.net.serve(move |root, Attend { number, digest }| {
            let peer = peer.clone();
            async move { peer.0.usher.attend((root, number), digest).await }
        });
        let peer = self.clone();
        self.0.net.serve(move |root, MayBegin { number, lag }| {
            let peer = peer.clone();
            async move { peer.0.usher.may_begin((root, number), || lag.max(peer.lag_of_queries())).await }
        });
    }

    /// Runs the query that has this `number` here, and gives it its `admission` once there is room for it.
    pub(crate) async fn when_there_is_room<T>(
        &self,
        number: u64,
        digest: u64,
        admission: &Admission,
        query: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let (net, lag) = (&self.0.net, self.lag_of_queries());
        if lag < flow::CROWDED {
            _ = admission.set(());
            return query.await;
        }
        let ushers = self.ushers();
        let attending = join_all(ushers.iter().map(|&usher| net.call(usher, Attend { number, digest })));
        let first_answer = async {
            let ask = |&usher| net.call(usher, MayBegin { number, lag });
            FuturesUnordered::from_iter(ushers.iter().map(ask)).filter_map(|it| ready(it.ok())).next().await
        };
        let admitted = async {
            tokio::select! {
                biased;
                answer = timeout(LONGEST_FOR_AN_ANSWER, first_answer) => if answer == Ok(Some(false)) {
                    return Err(Error::Overloaded);
                },
                _ = join_all(ushers.iter().map(|&usher| net.stays_silent(usher, lag))) => {}
            }
            _ = admission.set(());
            Ok(())
        };
        let run = async {
            if flow::is_room_likely(lag) {
                return Ok(tokio::try_join!(biased; admitted, query)?.1);
            }
            admitted.await?;
            query.await
        };
        tokio::select! {
            biased;
            never = attending.then(|_| pending()) => never,
            outcome = run => outcome,
        }
    }

    /// The usual lag soon stops rising, since a peer with little to do always gets its turn. The feeders' goes on. It takes
    /// two of them, so that one starved machine refuses nothing.
    fn lag_of_queries(&self) -> Duration {
        let (net, view) = (&self.0.net, self.0.catalog.view());
        let mut lags =
            Vec::from_iter(view.feeders(view.cell()).into_iter().map(|it| net.estimate(it).load.lag));
        lags.sort();
        lags.into_iter().nth_back(1).unwrap_or_default().max(net.usual().lag)
    }

    /// Each in another failure domain, as far as there are any.
    fn ushers(&self) -> Vec<PeerId> {
        let (view, voters) = (self.0.catalog.view(), self.0.catalog.voters());
        let Some(cell) = view.cells().find(|&cell| view.peers_of(cell).any(|peer| peer.up)) else {
            return Vec::new();
        };
        let feeders = view.feeders(cell);
        let mut peers = Vec::from_iter(view.peers_of(cell).filter(|peer| peer.up).take(CANDIDATES));
        peers.sort_by_key(|peer| voters.contains(&peer.id) || feeders.contains(&peer.id));
        let mut domains = BTreeSet::new();
        let (apart, others): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|peer| domains.insert(&peer.domain));
        apart.into_iter().chain(others).take(USHERS).map(|peer| peer.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::BoxFuture;
    use futures::poll;

    use super::*;

    const LAG: Duration = Duration::from_secs(1);

    async fn attend(usher: &Usher, number: u64) -> BoxFuture<'_, ()> {
        let mut attending = usher.attend((PeerId(0), number), number).boxed();
        assert!(poll!(&mut attending).is_pending());
        attending
    }

    async fn fill(usher: &Usher) -> Vec<BoxFuture<'_, ()>> {
        let mut running = Vec::new();
        while flow::has_room_beside(running.len() as u32, LAG) {
            let number = running.len() as u64;
            running.push(attend(usher, number).await);
            assert!(usher.may_begin((PeerId(0), number), || LAG).await);
        }
        running
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_at_another_root_waits_a_moment_and_is_not_refused() {
        let (usher, copy) = (Usher::default(), (PeerId(1), 5));
        let (_first, mut attending) = (attend(&usher, 7).await, usher.attend(copy, 7).boxed());
        assert!(poll!(&mut attending).is_pending());
        let began = Instant::now();
        assert!(usher.may_begin((PeerId(0), 7), || LAG).await && began.elapsed().is_zero());
        assert!(usher.may_begin(copy, || LAG).await);
        assert!((LONGEST_IN_LINE..LONGEST_FOR_AN_ANSWER).contains(&began.elapsed()));
    }

    #[tokio::test(start_paused = true)]
    async fn the_first_in_line_takes_the_place_of_a_query_that_ends_and_the_next_is_refused() {
        let usher = Usher::default();
        let mut running = fill(&usher).await;
        let _waiting = (attend(&usher, 100).await, attend(&usher, 101).await);
        let one_ends = async {
            tokio::time::sleep(LONGEST_IN_LINE / 2).await;
            running.pop();
        };
        let ask = |number| usher.may_begin((PeerId(0), number), || LAG);
        assert_eq!(tokio::join!(biased; ask(100), ask(101), one_ends), (true, false, ()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_that_another_usher_has_let_in_counts_too() {
        let usher = Usher::default();
        let mut running = fill(&usher).await;
        let _both = (attend(&usher, 100).await, attend(&usher, 101).await);
        assert!(timeout(LOOK_AGAIN, usher.may_begin((PeerId(0), 100), || LAG)).await.is_err());
        running.pop();
        assert!(!usher.may_begin((PeerId(0), 101), || LAG).await);
        assert!(usher.may_begin((PeerId(0), 101), || Duration::ZERO).await);
    }
}
