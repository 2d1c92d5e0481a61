//! Answers a query from fragments, where they sit.
//!
//! ```text
//! root ─► one relay in each cell ─► each group ─┬─► all 14 members: sum; ten decode     coded
//!                                               └─► a lead for each slice ─► holders    two_phase
//!                                                                         └► stand-ins  rebuilt
//! ```
//!
//! The folders say who runs the code: [`root`], [`relay`] and [`member`]. [`protocol`] has their messages.
//!
//! Every request names committed objects and changes nothing, so any of them may be sent twice,
//! and dropping the root's future cancels them all. This crate does not know what SQL or an
//! aggregate means: it moves `aggregate`'s jobs down and its replies up.

mod error;
mod failover;
mod maps;
mod member;
mod memory;
mod merge;
mod partials;
mod plan;
mod protocol;
mod quorum;
mod relay;
mod report;
mod rollups;
mod root;
mod shelves;
mod spill;
mod traffic;

use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use aggregate::Scatter;
use catalog::Catalog;
use host::{Cache, Host};
use layout::{GroupId, Snapshot, StripeId, Table};
use net::{Net, PeerId};
use rebuild::{Reader, Scan};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::error::Failure;
pub use crate::error::{Halt, LostRange, QueryError};
use crate::protocol::{
    Arrange, Batch, Census, Classify, Doubts, Filter, Fold, Forward, HandIn, Number, NumberedBatch, Piece,
    Prepare, Round, Spent, Sum, Trim,
};
pub use crate::relay::is_linear;
pub use crate::report::{Decoding, Report, Route};
pub use crate::root::Errand;
use crate::root::Root;

/// One peer's part in every query: root, relay, lead and member.
#[derive(Clone)]
pub struct Engine(Arc<Node>);

/// Ways to steer a query, for tests and measurements. None of them changes its answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Options {
    // Off by default, since the cheapest route is then taken. Set it to test or time another. It is not meant to
    // gain anything. See journal/routes.md.
    /// The cheapest route that may be taken. With `Rebuilt`, holders are treated as if they were out.
    pub route: Option<Route>,
    // Off by default, since it only costs: dashboards took 92 ms, not 18 (one run, journal/results.md). Turn it on
    // to check a rollup's answer against the rows, or to time a scan. See journal/rollups.md.
    pub no_rollups: bool,
    // Off by default, since one frozen holder then holds up the query. Turn it on to measure hedging, or where no
    // peer stalls and cores are scarce: on 315 calm peers, nine to a core, p50 and p99 were 162 and 952 ms,
    // against 176 and 1,230, and 155 and 1,005, with hedges. So no gain was shown. See journal/tail-of-a-cell.md.
    /// A holder is waited for until its call fails, however slow it is or was.
    pub no_hedges: bool,
    // Unset by default, since a top-k then screens where that pays. `false` costs `top_networks` over twice
    // the bytes: set it to time the plain way. `true` only costs, and is for tests. See journal/screening.md.
    /// Whether a top-k's tasks bound their groups first, and number only the rows that matter.
    pub screen: Option<bool>,
    // Unset by default, since an aggregate of 262,144 groups or more then goes by ranges. `false` refuses what does not fit
    // at the root: set it to time that way. `true` only costs, and is for tests. See journal/ranges.md.
    /// Whether what is computed from an aggregate's groups is computed for a range of them at a time.
    pub ranges: Option<bool>,
    /// Nobody waits for the answer, so other work goes first.
    pub background: bool,
    /// Of the client that asks. It travels in the query's id.
    #[serde(skip)]
    pub token: flow::TokenTag,
    // Off by default, since it takes up to 24 lists of 14 peers from every cell: on 42 peers a coded sum moved
    // 6,985 bytes, not 6,955. Turn it on to see who did the work. It gains no speed. See journal/console.md.
    /// The report names the peers that took part. Other queries are spared those bytes.
    pub trace: bool,
    // Off by default, when a wave has 16,384. Set it to test queries of several waves on few stripes. It gains nothing.
    // See journal/cost-of-a-stripe.md.
    /// How many stripes a relay takes at a time.
    pub wave: Option<NonZeroU16>,
    // Off by default, when a step may fetch 2.6 million lines and 128 MiB. Set it to test on few rows that a larger one
    // is asked in chunks. It gains nothing. See journal/what-a-slow-query-waits-for.md.
    /// Divides the limits on what one step fetches, and on what a relay takes in without the help of its leads.
    /// It also has smaller scans shared with their mirrors.
    pub fetch_divisor: Option<NonZeroU16>,
}

impl Options {
    fn allows(self, route: Route) -> bool {
        self.route.is_none_or(|cheapest| cheapest <= route)
    }
}

struct Node {
    host: Host,
    net: Net,
    catalog: Catalog,
    reader: Reader,
    partials: Arc<partials::Partials>,
    lookups: Arc<root::Lookups>,
    maps: Arc<maps::Maps>,
    rollups: rollups::RollupStore,
    /// For how long a rollup waits for members that are down, if it cannot be read without them.
    grace: Duration,
    inboxes: member::Inboxes,
    found: member::Found,
    duties: relay::Duties,
    standings: parking_lot::Mutex<flow::Standings<PeerId>>,
    batches: Arc<member::Batches>,
    scanning: member::Scanning,
    pages: Semaphore,
    errands: Semaphore,
    crowd: memory::Crowd,
    rows_scanned: Arc<AtomicU64>,
}

impl Node {
    /// The table with all the labels that the scan's rows may use. The asker has them if nobody else does.
    async fn table(&self, scan: &Scan, asker: PeerId) -> Result<Arc<Table>, Failure> {
        let view = self.catalog.view_at(scan.needed_view(), Some(asker)).await?;
        view.stored_table(scan.table).cloned().ok_or(Failure::Dropped)
    }

    fn has_left(&self, group: GroupId, stripe: StripeId) -> bool {
        self.catalog.view().stripe(stripe).is_some_and(|stripe| stripe.group != group)
    }
}

impl Engine {
    pub fn start(host: Host, net: Net, catalog: Catalog, reader: Reader, grace: Duration) -> Engine {
        let node = Arc::new(Node {
            rollups: rollups::RollupStore::new(host.clone()),
            partials: host.memory().enrol(partials::Partials::default()),
            lookups: host.memory().enrol(root::Lookups::default()),
            maps: host.memory().enrol(maps::Maps::default()),
            inboxes: member::Inboxes::default(),
            found: member::Found::default(),
            duties: relay::Duties::default(),
            standings: <_>::default(),
            batches: Arc::default(),
            scanning: <_>::default(),
            pages: Semaphore::new(memory::PAGES_AT_ONCE),
            errands: Semaphore::new(root::ERRANDS_AT_ONCE),
            crowd: memory::Crowd::default(),
            host,
            net,
            catalog,
            reader,
            grace,
            rows_scanned: Arc::default(),
        });
        macro_rules! serve {
            ($($request:ty),*) => {$(
                let serving = node.clone();
                node.net.serve(move |from, request: $request| {
                    let node = serving.clone();
                    async move { request.run(&node, from).await }
                });
            )*};
        }
        // For those that have expressions, which may name maps that this peer lacks.
        macro_rules! serve_with_maps {
            ($($request:ty),*) => {$(
                let serving = node.clone();
                node.net.serve(move |from, request: $request| {
                    let node = serving.clone();
                    async move {
                        maps::fill(&node, &request, from).await?;
                        request.run(&node, from).await
                    }
                });
            )*};
        }
        macro_rules! serve_steps {
            ($($step:ty),*) => {$(
                let serving = node.clone();
                node.net.serve(move |lead, step: $step| {
                    let node = serving.clone();
                    async move {
                        step.portion.await_news(&node).await;
                        maps::fill(&node, &step, lead).await?;
                        step.run(&node, lead).await
                    }
                });
            )*};
        }
        serve_steps!(Trim, Filter, Number, Prepare, Fold, member::Peek, member::Grade);
        serve_steps!(member::Weigh, member::Bound, member::Skim);
        serve_with_maps!(Round, Batch, NumberedBatch, member::Screen, Arrange, Classify, Forward);
        serve!(Census, Sum, Spent, Piece, HandIn, Doubts, maps::Chunk);
        serve_with_maps!(member::head::Branch);
        serve!(member::head::Canvass);
        serve!(member::FetchParked, member::MergeParked);
        serve!(rollups::Read, rollups::Put, rollups::Merge);
        tokio::spawn(host::vital(rollups::tend(node.clone())));
        tokio::spawn(host::vital(root::keep_connected(node.clone())));
        Engine(node)
    }

    /// The rows that this peer's steps have evaluated for clients, whether or not the work was used.
    pub fn rows_scanned(&self) -> u64 {
        self.0.rows_scanned.load(Ordering::Relaxed)
    }

    /// Forgets the rollups and the look-up tables that were read.
    pub fn shed_cache(&self) {
        self.0.rollups.shed_cache();
        self.0.lookups.shrink_to(0);
        self.0.maps.rest();
    }

    /// Gives `work` a [`Scatter`] over exactly the appends that `snapshot` contains.
    ///
    /// Work that found no memory may be run again, with a new one. If a round gave up, its reason is the error.
    pub async fn run<T, E: From<QueryError>, F: Future<Output = Result<T, Halt<E>>>>(
        &self,
        snapshot: Snapshot,
        options: Options,
        work: impl Fn(Arc<dyn Scatter>) -> F,
    ) -> Result<(T, Report), E> {
        let (Node { host, crowd, .. }, work) = (&*self.0, &work);
        let attempt = |id| async move {
            let root = Root::new(self.0.clone(), id, snapshot, options, Duration::ZERO);
            match (work(root.clone()).await, root.aborted.lock().take()) {
                (Ok(output), _) => Ok(Ok((output, root.take_report()))),
                (Err(_), Some(why)) => Err(why),
                (Err(Halt::Aborted), None) => Err(QueryError::Aborted),
                (Err(Halt::Failed(error)), None) => Ok(Err(error)),
            }
        };
        crowd.run(host.memory(), || host.new_query_id(options.token), attempt).await?
    }
}
