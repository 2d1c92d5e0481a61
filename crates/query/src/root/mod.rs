//! The peer that a client asked. It puts each round of a query to one relay in every cell.

mod cell;
mod errands;
mod lookups;
mod relays;
mod waits;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use aggregate::{Ask, Finished, Job, Reply, Scatter};
use bytes::Bytes;
use catalog::{CellId, View};
use flow::Claim;
use host::Account;
use layout::{Digest, Snapshot, Table};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::cell::Asking;
pub(crate) use self::errands::ERRANDS_AT_ONCE;
pub use self::errands::Errand;
pub(crate) use self::lookups::{Lookups, Version};
pub(crate) use self::relays::keep_connected;
use self::waits::Waits;
use crate::error::{Failure, LostRange, QueryError, unable};
use crate::merge::Gathered;
use crate::protocol::{Aim, Avoided, Origin, Round};
use crate::quorum::digest_of;
use crate::{Node, Options, Report};

pub(crate) struct Root {
    me: Weak<Root>,
    node: Arc<Node>,
    query: u64,
    began: Instant,
    rounds: AtomicU32,
    /// Counts down. A census is not counted among the rounds, of which only the first can be refused as new work.
    censuses: AtomicU32,
    snapshot: Snapshot,
    options: Options,
    /// The catalog when the query began, which still has a table that is dropped meanwhile.
    tables: Arc<View>,
    /// For each pass of a job, the cells that have answered a round of it.
    answered: Mutex<BTreeMap<(Digest, CellId), Arc<Avoided>>>,
    report: Mutex<Report>,
    engaged: errands::Engaged,
    /// Why a round was aborted. `aggregate`'s errors have no room for it.
    pub aborted: Mutex<Option<QueryError>>,
}

impl Root {
    pub fn new(
        node: Arc<Node>,
        query: u64,
        snapshot: Snapshot,
        options: Options,
        age: Duration,
    ) -> Arc<Root> {
        Arc::new_cyclic(|me| Root {
            me: me.clone(),
            tables: node.catalog.view(),
            node,
            query,
            snapshot,
            options,
            began: Instant::now().checked_sub(age).unwrap_or_else(Instant::now),
            rounds: AtomicU32::new(0),
            censuses: AtomicU32::new(Account::of_root(query).round - 1),
            answered: Mutex::default(),
            report: Mutex::default(),
            engaged: errands::Engaged::default(),
            aborted: Mutex::default(),
        })
    }

    pub fn take_report(&self) -> Report {
        let report = std::mem::take(&mut *self.report.lock());
        tracing::debug!(query = self.query, took = ?self.began.elapsed(), bytes = report.network_bytes, "a query ended");
        report
    }

    /// Runs a round as a task of its own, which ends when this future is dropped. With nothing to `ask`, it is a census.
    ///
    /// Whoever asks for several pages at once leaves the others unpolled while it works on one. What a round does at this
    /// peer holds permits, which that very work may need, so a round must end whether or not its asker polls it.
    async fn spawn_round(&self, job: &Job, ask: Option<&Ask>) -> Result<Gathered, Failure> {
        let (root, job, ask) = (self.me.upgrade().expect("it is borrowed"), job.clone(), ask.cloned());
        let round = async move { root.round_of_retained(&job, ask.as_ref()).await };
        let round = tokio::spawn(Account::of_root(self.query).scope(round));
        AbortOnDropHandle::new(round).await.unwrap_or_else(|error| match error.try_into_panic() {
            Ok(panic) => std::panic::resume_unwind(panic),
            Err(shutting_down) => Err(unable(shutting_down)),
        })
    }

    /// If stripes are deleted from under a round, the catalog tells whether it needed any of their rows.
    async fn round_of_retained(&self, job: &Job, ask: Option<&Ask>) -> Result<Gathered, Failure> {
        let (catalog, _offered) = (&self.node.catalog, self.node.maps.offer(job));
        let mut view = self.view_at(self.snapshot).await?;
        loop {
            if let Some(horizon) = self.horizon(&view, job)? {
                let horizons = &mut self.report.lock().horizons;
                let known = horizons.entry(self.table_name(job)).or_insert(horizon);
                *known = horizon.min(*known);
            }
            match self.round(&view, job, ask).await {
                Err(Failure::Dropped) => view = self.view_at(catalog.perhaps_latest().await?).await?,
                Ok(gathered) if !gathered.lost.is_empty() => {
                    return self.check_not_deleted(job).await.map(|()| gathered);
                }
                outcome => return outcome,
            }
            view.retention(job.table).ok_or(Failure::Dropped)?;
        }
    }

    /// It fails if rows that the job needs have been deleted.
    fn horizon(&self, view: &View, job: &Job) -> Result<Option<i64>, Failure> {
        crate::relay::horizon(view, job, self.snapshot).map_err(|span| {
            let range = LostRange { table: self.table_name(job), time: Some(span), reachable: 0 };
            Failure::Data(self.abort(QueryError::Expired(range)))
        })
    }

    /// A relay that is cut off from the catalog takes deleted stripes for lost ones, and no other may have been heard.
    async fn check_not_deleted(&self, job: &Job) -> Result<(), Failure> {
        let catalog = &self.node.catalog;
        // If this peer cannot catch up either, the ranges are named all the same.
        if let Ok(latest) = catalog.perhaps_latest().await {
            _ = catalog.view_at(latest, None).await;
        }
        let view = self.view_at(self.snapshot).await?;
        view.readable_table(job.table).ok_or(Failure::Dropped)?;
        self.horizon(&view, job).map(drop)
    }

    /// A view that is at least so new, and still has the query's snapshot in its history.
    async fn view_at(&self, snapshot: Snapshot) -> Result<Arc<View>, Failure> {
        let view = self.node.catalog.view_at(snapshot, None).await?;
        if view.has_lost(self.snapshot) {
            return Err(Failure::Data(self.abort(QueryError::LostSnapshot(self.snapshot))));
        }
        Ok(view)
    }

    async fn round(&self, view: &Arc<View>, job: &Job, ask: Option<&Ask>) -> Result<Gathered, Failure> {
        let (census_only, ask) = (ask.is_none(), ask.unwrap_or(&Ask::All));
        let (name, job, ask) = (digest_of(&(job, ask.pass())), Arc::new(job.clone()), Arc::new(ask.clone()));
        let claim = Claim { query: self.query, age: self.began.elapsed(), cost: Duration::ZERO };
        let number = match census_only {
            true => self.censuses.fetch_sub(1, Ordering::Relaxed),
            false => self.rounds.fetch_add(1, Ordering::Relaxed),
        };
        let origin = Origin { claim, round: number, options: self.options };
        let altered = self.tables.readable_table(job.table).map(|it| it.schema.altered()).unwrap_or_default();
        let cells = relays::of_all_cells(view, &self.node.catalog.voters(), self.node.net.me(), ask.page());
        let waits = Waits::begin(origin, cells.len());
        let ask_cell = async |(cell, relays)| {
            let earlier = self.answered.lock().get(&(name, cell)).cloned();
            let (job, ask) = (job.clone(), ask.clone());
            let round = Round {
                origin,
                cell,
                snapshot: self.snapshot,
                altered,
                job,
                ask,
                earlier,
                aim: if census_only { Aim::Census } else { Aim::Read },
                is_repeated: false,
            };
            let mut gathered = Asking::new(&self.node, view, &round, &waits).answer(relays).await?;
            if gathered.lost.is_empty() && !census_only {
                let avoided = Arc::new(std::mem::take(&mut gathered.avoided));
                let mut answered = self.answered.lock();
                // Another lead may have read the rows again, and cannot know that they have been counted.
                if answered.contains_key(&(name, cell)) || round.ask.is_of_a_later_pass() {
                    gathered.report.forget_rows();
                }
                answered.entry((name, cell)).or_insert(avoided);
            }
            Ok(gathered)
        };
        let mut gathered = Gathered::all(cells.into_iter().map(ask_cell).collect(), &self.node).await?;
        gathered.merge(&self.node).await?;
        Ok(gathered)
    }

    /// The round's one reply, or else the query's error.
    fn conclude(&self, job: &Job, round: Result<Gathered, Failure>) -> aggregate::Result<Reply> {
        let Gathered { mut replies, report, lost, .. } =
            round.map_err(|failure| match failure.for_good() {
                Failure::Data(error) => error,
                Failure::Dropped => self.abort(QueryError::Dropped(self.table_name(job))),
                Failure::NoMeetingPlace => self.abort(QueryError::NoMeetingPlace),
                // Another peer's want of memory would have become one of those below.
                Failure::NoMemory => self.abort(QueryError::Aborted),
                Failure::Busy
                | Failure::Lengthy { .. }
                | Failure::NotBegun
                | Failure::NoDisk { .. }
                | Failure::Moved
                | Failure::Missing(_)
                | Failure::Unable => self.abort(QueryError::Overloaded),
            })?;
        if !lost.is_empty() {
            return Err(self.abort(QueryError::Unavailable(LostRange::coalesce(lost))));
        }
        self.make_room(replies.iter().map(Reply::bytes).sum())?;
        let mut whole = self.report.lock();
        // Every round asks much the same peers.
        let peers_asked = whole.peers_asked.max(report.peers_asked);
        whole.add(report);
        (whole.peers_asked, whole.rounds) = (peers_asked, whole.rounds + 1);
        Ok(replies.pop().unwrap_or_default())
    }

    fn table_name(&self, job: &Job) -> String {
        self.tables.readable_table(job.table).map(|table| table.name.clone()).unwrap_or_default()
    }

    fn version_of(&self, lookup: &Table) -> Version {
        let snapshot = self.tables.lookup_unchanged_since(lookup.id, self.snapshot);
        Version { table: lookup.id, altered: lookup.schema.altered(), snapshot }
    }

    /// The first reason stands, but lost ranges add up.
    fn abort(&self, why: QueryError) -> aggregate::Error {
        match (&mut *self.aborted.lock(), why) {
            (Some(QueryError::Unavailable(known)), QueryError::Unavailable(more)) => {
                *known = LostRange::coalesce([std::mem::take(known), more].concat());
            }
            (first, why) => _ = first.get_or_insert(why),
        }
        aggregate::Error::Aborted
    }
}

#[async_trait::async_trait]
impl Scatter for Root {
    async fn scatter(&self, job: &Job, ask: &Ask) -> aggregate::Result<Reply> {
        self.report.lock().ranges += u32::from(ask.is_for_a_range());
        self.conclude(job, self.spawn_round(job, Some(ask)).await)
    }

    async fn check_reach(&self, job: &Job) -> aggregate::Result<()> {
        self.conclude(job, self.spawn_round(job, None).await).map(drop)
    }

    fn has_lost_rows(&self) -> bool {
        matches!(*self.aborted.lock(), Some(QueryError::Unavailable(_)))
    }

    async fn compute(&self, priority: host::Priority, work: host::Job) {
        self.node.host.compute(priority, work).await;
    }

    async fn delegate(&self, work: Bytes) -> Option<Bytes> {
        self.send_errand(work).await
    }

    fn goes_by_ranges(&self) -> Option<bool> {
        self.options.ranges
    }

    fn cached_lookup(&self, table: &Table) -> Option<Finished> {
        let rows = self.node.lookups.get(self.version_of(table));
        // Reading it takes several times its size, in steps too large for the maps to make way in time.
        if rows.is_none() && self.tables.lookup_bytes(table.id) > catalog::MAX_LOOKUP_BYTES / 2 {
            host::Cache::shrink_to(&*self.node.maps, 0);
        }
        rows
    }

    fn cache_lookup(&self, table: &Table, rows: &Finished) {
        self.node.lookups.put(self.version_of(table), rows.clone());
    }

    async fn maps_of_lookup(
        &self,
        table: &Table,
        name: Vec<u8>,
        make: futures::future::BoxFuture<'_, aggregate::Result<Vec<expr::Map>>>,
    ) -> aggregate::Result<Vec<expr::Map>> {
        let (maps, has_read) = self.node.maps.made((self.version_of(table), name), make).await?;
        if !has_read {
            // Nothing is answered from a stripe that has fewer than ten fragments, whatever is remembered of it.
            self.check_reach(&Job::of_rows(table.id, &[])).await?;
        }
        Ok(maps)
    }

    fn make_room(&self, bytes: usize) -> aggregate::Result<()> {
        self.node.host.memory().try_room(bytes).map_err(|_| self.abort(QueryError::Aborted))
    }
}
