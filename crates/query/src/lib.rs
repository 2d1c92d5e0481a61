//! Answers a query from fragments, where they sit.
//!
//! ```text
//! root ─► one relay in each cell ─► each group ─┬─► all 14 members: sum; ten decode     coded
//!                                               └─► a lead for each slice ─► holders    two_phase
//!                                                                         └► stand-ins  rebuilt
//! ```
//!
//! Every request names committed objects and changes nothing, so any of them may be sent twice,
//! and dropping the root's future cancels them all. This crate does not know what SQL or an
//! aggregate means: it moves `aggregate`'s jobs down and its replies up.

mod ballot;
mod coded;
mod error;
mod gathered;
mod group;
mod hedge;
mod kept;
mod pace;
mod place;
mod pursuit;
mod relay;
mod relays;
mod report;
mod rollups;
mod room;
mod root;
mod share;
mod source;
mod step;
mod steps;
mod task;
mod turns;
mod usher;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use catalog::Catalog;
use host::Host;
use layout::{GroupId, Snapshot, StripeId, Table};
use net::{Net, PeerId};
use rebuild::{Reader, Scan};
use serde::{Deserialize, Serialize};
use sql::Output;
use tokio::sync::Semaphore;

use crate::error::Failure;
pub use crate::error::{LostRange, QueryError};
pub use crate::report::{Report, Route};
use crate::root::Root;

/// One peer's part in every query: root, relay, lead and member.
#[derive(Clone)]
pub struct Engine(Arc<Node>);

/// Ways to steer a query, for tests and measurements. None of them changes its answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Options {
    /// The cheapest route that may be taken. With `Rebuilt`, holders are treated as if they were out.
    pub route: Option<Route>,
    pub no_rollups: bool,
    /// A holder is waited for until its call fails, however slow it is or was.
    pub no_hedges: bool,
    /// Nobody waits for the answer, so other work goes first.
    pub background: bool,
}

impl Options {
    fn allows(self, route: Route) -> bool {
        self.route.is_none_or(|cheapest| cheapest <= route)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct QueryId(u64);

struct Node {
    host: Host,
    net: Net,
    catalog: Catalog,
    reader: Reader,
    kept: Arc<kept::Kept>,
    keepers: kept::Keepers,
    shelf: rollups::Shelf,
    impatience: hedge::Impatience,
    usher: usher::Usher,
    turns: turns::Turns,
    pages: Semaphore,
    rows_scanned: Arc<AtomicU64>,
}

impl Node {
    /// The table with all the labels that the scan's rows may use. The asker has them if nobody else does.
    async fn table(&self, scan: &Scan, asker: PeerId) -> Result<Arc<Table>, Failure> {
        let view = self.catalog.view_at(scan.snapshot, Some(asker)).await?;
        view.table_by_id(scan.table).cloned().ok_or(Failure::Dropped)
    }

    fn has_left(&self, group: GroupId, stripe: StripeId) -> bool {
        self.catalog.view().stripe(stripe).is_some_and(|stripe| stripe.group != group)
    }
}

impl Engine {
    pub fn start(host: Host, net: Net, catalog: Catalog, reader: Reader) -> Engine {
        let impatience = hedge::Impatience::default();
        let shelf = rollups::Shelf::new(host.clone());
        let node = Arc::new(Node {
            shelf,
            kept: host.memory().enrol(kept::Kept::default()),
            usher: usher::Usher::default(),
            // One more than its cores, as a task also waits for other peers.
            turns: turns::Turns::new(host.cores() + 1),
            pages: Semaphore::new(room::PAGES_AT_ONCE),
            host,
            net,
            catalog,
            reader,
            keepers: kept::Keepers::default(),
            impatience,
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
        serve!(relay::Round, coded::Sum, task::Task, step::Trim, step::Filter, step::Prepare, step::Fold);
        serve!(usher::Hold, usher::Enquire);
        serve!(rollups::Read, rollups::Put, rollups::Merge);
        tokio::spawn(host::vital(rollups::tend(node.clone())));
        Engine(node)
    }

    /// The rows that this peer's steps have evaluated for clients, whether or not the work was used.
    pub fn rows_scanned(&self) -> u64 {
        self.0.rows_scanned.load(Ordering::Relaxed)
    }

    /// Forgets the rollups that were read from the disk.
    pub fn shed_cache(&self) {
        self.0.shelf.shed_cache();
    }

    /// Answers `query` over exactly the appends that `snapshot` contains.
    pub async fn run(
        &self,
        query: sql::Query,
        snapshot: Snapshot,
        options: Options,
    ) -> Result<(Output, Report), QueryError> {
        let root = Arc::new(Root::new(self.0.clone(), snapshot, options));
        match query.run(root.clone()).await {
            Ok(output) => Ok((output, std::mem::take(&mut root.report.lock()))),
            Err(error) => Err(root.aborted.lock().take().unwrap_or(error.into())),
        }
    }
}
