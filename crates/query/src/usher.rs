//! How many queries the cluster works on at once.
//!
//! Nearly every query takes nearly every peer, so the number that can usefully run together does not grow with the
//! cluster, while the number of roots does. No root sees enough of them to know of a crowd. So each asks one peer, the
//! *usher*, before its first round. A query that is refused there has cost almost nothing, and one that is let in is not
//! given up halfway.
//!
//! Nothing but speed depends on this. The usher is the first voter that answers, it keeps no state worth saving, and two
//! may serve at once. A root that can reach none goes ahead.
//!
//! A place is a call that the root keeps open. So it is given back however the query, the root or the connection ends.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::{Arc, Weak};
use std::time::Duration;

use net::{PeerId, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::error::Failure;
use crate::hedge::{Hedge, first_of};
use crate::{Node, QueryId};

/// Places in a lane. A query spends much of its time waiting for other peers, so a few would leave the cores idle.
const WIDTH: usize = 12;
/// A query of a large cluster takes so many. It is a burst of calls for every machine, behind which appends wait.
/// While the usher's own machine is crowded, so are the others, and a query takes its whole lane.
const PLACES_IF_LARGE: u32 = 3;
/// A burst may wait this long for each place. Once a lane has been full for longer, waiting only adds to every answer's
/// delay, and a short line keeps the lane as busy.
const BURST_WAIT: Duration = Duration::from_secs(3);
const STANDING_WAIT: Duration = Duration::from_millis(250);
/// A query that has run this long leaves its lane, if fewer than so many others have.
const LONG: Duration = Duration::from_secs(2);
const MOST_LONG: usize = 4;
/// After this a query runs on without a place.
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

/// In the order in which they may follow each other.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) enum Standing {
    Unknown,
    Waiting,
    Inside,
    Refused,
}

/// Takes a place, and keeps it. There is no reply.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hold(QueryId, Lane);

impl Request for Hold {
    type Reply = ();
    const NAME: &'static str = "query.hold";
}

/// Asks what has come of a [`Hold`], once that is more than this.
#[derive(Serialize, Deserialize)]
pub(crate) struct Enquire(QueryId, Standing);

impl Request for Enquire {
    type Reply = Standing;
    const NAME: &'static str = "query.enquire";
}

/// A query's place, at its root, until it is dropped.
pub(crate) struct Ticket {
    _hold: JoinSet<()>,
}

impl Ticket {
    pub async fn get(node: &Node, query: QueryId, lane: Lane) -> Result<Ticket, Failure> {
        let mut ushers = node.catalog.voters();
        ushers.sort();
        ushers.truncate(USHERS);
        ushers.push(node.net.me());
        let ask = async |usher| {
            let (net, mut hold) = (node.net.clone(), JoinSet::new());
            hold.spawn(async move { _ = net.call(usher, Hold(query, lane)).await });
            let standing = node.net.call(usher, Enquire(query, Standing::Unknown)).await?;
            Ok((usher, standing, Ticket { _hold: hold }))
        };
        // The first reply is prompt, so a silent usher is soon passed over. One who is only crowded is not.
        let (usher, mut standing, ticket) =
            first_of(node, ushers, Hedge::IfStalled, |usher, _| ask(usher)).await?;
        if standing == Standing::Waiting {
            tokio::select! {
                biased;
                reply = node.net.call(usher, Enquire(query, standing)) => standing = reply.unwrap_or(standing),
                () = node.net.stays_silent(usher, GRACE) => {}
            }
        }
        if standing == Standing::Refused { Err(Failure::Busy) } else { Ok(ticket) }
    }
}

impl Hold {
    pub async fn run(self, node: &Node, root: PeerId) {
        let places = match () {
            () if node.net.is_crowded() => WIDTH as u32,
            () if node.net.is_large() => PLACES_IF_LARGE,
            () => 1,
        };
        node.usher.hold(self, places, node.net.stays_silent(root, GRACE)).await;
    }
}

impl Enquire {
    pub async fn run(self, node: &Node, _root: PeerId) -> Standing {
        node.usher.enquire(self).await
    }
}

pub(crate) struct Usher {
    lanes: [Places; 2],
    long: Semaphore,
    /// Each lives as long as a call about its query does.
    standings: Mutex<BTreeMap<QueryId, Weak<watch::Sender<Standing>>>>,
}

impl Default for Usher {
    fn default() -> Self {
        Self { lanes: Default::default(), long: Semaphore::new(MOST_LONG), standings: Mutex::default() }
    }
}

impl Usher {
    fn standing(&self, query: QueryId) -> Arc<watch::Sender<Standing>> {
        let mut standings = self.standings.lock();
        standings.retain(|_, standing| standing.strong_count() > 0);
        let standing = standings.get(&query).and_then(Weak::upgrade);
        let standing = standing.unwrap_or_else(|| Arc::new(watch::Sender::new(Standing::Unknown)));
        standings.insert(query, Arc::downgrade(&standing));
        standing
    }

    async fn enquire(&self, Enquire(query, known): Enquire) -> Standing {
        let standing = self.standing(query);
        // The hold may have been lost with an earlier connection.
        _ = timeout(BURST_WAIT * PLACES_IF_LARGE + GRACE, standing.subscribe().wait_for(|&now| now > known))
            .await;
        *standing.borrow()
    }

    async fn hold(&self, Hold(query, lane): Hold, places: u32, root_is_gone: impl Future) {
        let (standing, lane) = (self.standing(query), &self.lanes[lane as usize]);
        let mut place = lane.take_at_once(places);
        if place.is_none() {
            standing.send_replace(Standing::Waiting);
            place = lane.wait(places).await;
        }
        standing.send_replace(if place.is_some() { Standing::Inside } else { Standing::Refused });
        if let Some(place) = place {
            _ = timeout(LEASE, self.keep(place, root_is_gone)).await;
        }
        pending().await
    }

    async fn keep(&self, place: SemaphorePermit<'_>, root_is_gone: impl Future) {
        sleep(LONG).await;
        let step_aside = async {
            let _long = self.long.acquire_many(PLACES_IF_LARGE.min(place.num_permits() as u32)).await;
            drop(place);
            pending().await
        };
        tokio::select! {
            biased;
            _ = root_is_gone => {}
            () = step_aside => {}
        }
    }
}

struct Places {
    free: Semaphore,
    /// When a query first had to wait, since one last found the lane at most half full.
    crowded: Mutex<Option<Instant>>,
}

impl Default for Places {
    fn default() -> Self {
        Self { free: Semaphore::new(WIDTH), crowded: Mutex::default() }
    }
}

impl Places {
    fn take_at_once(&self, places: u32) -> Option<SemaphorePermit<'_>> {
        if self.free.available_permits() >= WIDTH / 2 {
            *self.crowded.lock() = None;
        }
        self.free.try_acquire_many(places).ok()
    }

    async fn wait(&self, places: u32) -> Option<SemaphorePermit<'_>> {
        let crowded = self.crowded.lock().get_or_insert_with(Instant::now).elapsed();
        let wait = (BURST_WAIT * places.min(PLACES_IF_LARGE)).saturating_sub(crowded).max(STANDING_WAIT);
        timeout(wait, self.free.acquire_many(places)).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use futures::future::join_all;

    use super::*;

    /// Queries whose roots keep their calls open until the set is dropped, and fall silent after `life`. Says how many
    /// got in, at once or after waiting.
    async fn crowd(usher: &Arc<Usher>, ids: Range<u64>, lane: Lane, life: Duration) -> (JoinSet<()>, usize) {
        let mut holds = JoinSet::new();
        for (id, usher) in ids.clone().map(|id| (id, usher.clone())) {
            holds.spawn(async move { usher.hold(Hold(QueryId(id), lane), 1, sleep(life)).await });
        }
        let standings = join_all(ids.map(|id| usher.enquire(Enquire(QueryId(id), Standing::Waiting)))).await;
        assert!(standings.iter().all(|&standing| standing > Standing::Waiting));
        (holds, standings.into_iter().filter(|&standing| standing == Standing::Inside).count())
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_scans_is_cut_short_and_leaves_the_other_lane_free() {
        let usher = Arc::default();
        let (_scans, inside) = crowd(&usher, 0..100, Lane::Scans, LEASE).await;
        assert_eq!(inside, WIDTH + MOST_LONG);
        let began = Instant::now();
        assert_eq!(crowd(&usher, 100..101, Lane::Scans, LEASE).await.1, 0);
        assert_eq!(crowd(&usher, 200..200 + WIDTH as u64, Lane::Rollups, LEASE).await.1, WIDTH);
        assert_eq!(began.elapsed(), STANDING_WAIT);
    }

    #[tokio::test(start_paused = true)]
    async fn places_come_back_when_calls_end_when_roots_fall_silent_and_at_last_anyway() {
        let (usher, all) = (Arc::default(), WIDTH + MOST_LONG);
        drop(crowd(&usher, 0..100, Lane::Scans, LEASE).await);
        sleep(Duration::from_millis(1)).await;
        let (_of_silent_roots, inside) = crowd(&usher, 100..200, Lane::Scans, LONG * 2).await;
        assert_eq!(inside, all);
        sleep(LONG * 2).await;
        let (_endless, inside) = crowd(&usher, 200..300, Lane::Scans, LEASE * 2).await;
        assert_eq!(inside, all);
        sleep(LEASE).await;
        assert_eq!(crowd(&usher, 300..400, Lane::Scans, LEASE).await.1, all);
    }
}
