//! How many queries the cluster works on at once.
//!
//! Nearly every query takes nearly every peer, so the number that can usefully run together does not grow with the
//! cluster, while the number of roots does. No root sees enough of them to know of a crowd. So each asks one peer, the
//! *usher*, before its first round. A query that is refused there has cost almost nothing, and one that is let in is not
//! given up halfway.
//!
//! Nothing but speed depends on this. The usher is the first voter that answers, it keeps no state worth saving, and two
//! may serve at once. A root that can reach none goes ahead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::error::Failure;
use crate::hedge::{Hedge, first_of};
use crate::{Node, QueryId};

/// Places in a lane. A query spends much of its time waiting for other peers, so a few would leave the cores idle.
const WIDTH: usize = 12;
/// A burst may wait this long for places. Once a lane has been full for longer, waiting only adds to every answer's
/// delay, and a short line keeps the lane as busy.
const BURST_WAIT: Duration = Duration::from_secs(3);
const STANDING_WAIT: Duration = Duration::from_millis(250);
/// A query that has run this long leaves its lane, if fewer than so many others have.
const LONG: Duration = Duration::from_secs(2);
const MOST_LONG: usize = 4;
/// Word that a query has ended may be lost.
const LEASE: Duration = Duration::from_secs(60);
/// How long a silent usher, or a silent root, is waited for.
const GRACE: Duration = Duration::from_secs(1);
/// How many voters are tried.
const USHERS: usize = 3;

/// Each has places of its own, so that no crowd of scans keeps a dashboard out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Lane {
    Rollups,
    Scans,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Enter {
    query: QueryId,
    lane: Lane,
    /// The first request does not, so that an usher who is silent can be told from one who is crowded.
    waits: bool,
}

impl Request for Enter {
    /// Whether the query was let in.
    type Reply = bool;
    const NAME: &'static str = "query.enter";
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Leave(QueryId);

impl Request for Leave {
    type Reply = ();
    const NAME: &'static str = "query.leave";
}

/// A query's place, at its root, until it is dropped.
pub(crate) struct Ticket {
    node: Arc<Node>,
    query: QueryId,
    asked: Mutex<Vec<PeerId>>,
}

impl Ticket {
    pub async fn get(node: &Arc<Node>, query: QueryId, lane: Lane) -> Result<Ticket, Failure> {
        let ticket = Ticket { node: node.clone(), query, asked: Mutex::default() };
        let mut ushers = node.catalog.voters();
        ushers.sort();
        ushers.truncate(USHERS);
        ushers.push(node.net.me());
        let ask = async |usher| {
            ticket.asked.lock().push(usher);
            Ok((usher, node.net.call(usher, Enter { query, lane, waits: false }).await?))
        };
        if let (usher, false) = first_of(node, ushers, Hedge::IfStalled, |usher, _| ask(usher)).await? {
            tokio::select! {
                biased;
                reply = node.net.call(usher, Enter { query, lane, waits: true }) => if reply == Ok(false) {
                    return Err(Failure::Busy);
                },
                () = node.net.stays_silent(usher, GRACE) => {}
            }
        }
        Ok(ticket)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        for usher in self.asked.get_mut().drain(..) {
            let (net, leave) = (self.node.net.clone(), Leave(self.query));
            tokio::spawn(async move { timeout(GRACE, net.call(usher, leave)).await });
        }
    }
}

pub(crate) struct Usher {
    lanes: [Places; 2],
    long: Semaphore,
    /// The task that keeps each query's place.
    inside: Mutex<BTreeMap<QueryId, AbortHandle>>,
}

impl Default for Usher {
    fn default() -> Self {
        Self { lanes: Default::default(), long: Semaphore::new(MOST_LONG), inside: Mutex::default() }
    }
}

struct Places {
    free: Arc<Semaphore>,
    /// When a query first had to wait, since one last found the lane at most half full.
    crowded: Mutex<Option<Instant>>,
}

impl Default for Places {
    fn default() -> Self {
        Self { free: Arc::new(Semaphore::new(WIDTH)), crowded: Mutex::default() }
    }
}

impl Places {
    fn take_at_once(&self) -> Option<OwnedSemaphorePermit> {
        if self.free.available_permits() >= WIDTH / 2 {
            *self.crowded.lock() = None;
        }
        self.free.clone().try_acquire_owned().ok()
    }

    async fn wait_for(&self) -> Option<OwnedSemaphorePermit> {
        let crowded = self.crowded.lock().get_or_insert_with(Instant::now).elapsed();
        let wait = BURST_WAIT.saturating_sub(crowded).max(STANDING_WAIT);
        timeout(wait, self.free.clone().acquire_owned()).await.ok()?.ok()
    }
}

impl Enter {
    pub async fn run(self, node: &Node, root: PeerId) -> bool {
        let net = node.net.clone();
        node.usher.enter(self, async move { net.stays_silent(root, GRACE).await }).await
    }
}

impl Leave {
    pub async fn run(self, node: &Node, _root: PeerId) {
        node.usher.leave(self.0);
    }
}

impl Usher {
    async fn enter(
        self: &Arc<Self>,
        Enter { query, lane, waits }: Enter,
        root_is_gone: impl Future + Send + 'static,
    ) -> bool {
        let lane = &self.lanes[lane as usize];
        let place = if waits { lane.wait_for().await } else { lane.take_at_once() };
        let Some(place) = place else { return false };
        let usher = self.clone();
        let keep = async move {
            _ = timeout(LEASE, usher.keep(place, root_is_gone)).await;
            usher.inside.lock().remove(&query);
        };
        self.inside.lock().insert(query, tokio::spawn(keep).abort_handle());
        true
    }

    async fn keep(&self, place: OwnedSemaphorePermit, root_is_gone: impl Future) {
        sleep(LONG).await;
        let step_aside = async {
            let _long = self.long.acquire().await;
            drop(place);
            std::future::pending::<()>().await
        };
        tokio::select! {
            biased;
            _ = root_is_gone => {}
            () = step_aside => {}
        }
    }

    fn leave(&self, query: QueryId) {
        self.inside.lock().remove(&query).inspect(|keeper| keeper.abort());
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    /// Offers a hundred queries that never end by themselves, and returns those that got in at once.
    async fn crowd(usher: &Arc<Usher>, first: u64, lane: Lane) -> Vec<QueryId> {
        let mut inside = Vec::new();
        for query in (first..first + 100).map(QueryId) {
            if usher.enter(Enter { query, lane, waits: false }, pending::<()>()).await {
                inside.push(query);
            }
        }
        inside
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_scans_leaves_the_other_lane_free_and_places_come_back_at_once() {
        let usher = Arc::default();
        assert_eq!(crowd(&usher, 1000, Lane::Scans).await.len(), WIDTH);
        for _ in 0..2 {
            let inside = crowd(&usher, 0, Lane::Rollups).await;
            assert_eq!(inside.len(), WIDTH);
            inside.into_iter().for_each(|query| usher.leave(query));
            sleep(Duration::from_millis(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_long_queries_step_aside_and_no_place_is_kept_for_ever() {
        let usher: Arc<Usher> = Arc::default();
        let wait = |id| {
            let enter = Enter { query: QueryId(id), lane: Lane::Scans, waits: true };
            usher.enter(enter, pending::<()>())
        };
        crowd(&usher, 0, Lane::Scans).await;
        let waited = futures::future::join_all((100..110).map(wait)).await;
        assert_eq!(waited.iter().filter(|&&entered| entered).count(), MOST_LONG);
        let began = Instant::now();
        assert!(!wait(110).await && began.elapsed() == STANDING_WAIT);
        sleep(LEASE).await;
        assert!(usher.inside.lock().is_empty());

        let enter = Enter { query: QueryId(0), lane: Lane::Scans, waits: false };
        assert!(usher.enter(enter, sleep(LONG * 2)).await);
        sleep(LONG * 3).await;
        assert!(usher.inside.lock().is_empty() && usher.long.available_permits() == MOST_LONG);
    }
}
