//! Appends a listener's records, one batch at a time.
//!
//! A batch is sent again until the cluster has settled it. Its [`Route`] says what is missing of it, and under which sequence,
//! so each record is stored once. A listener claims its records' names from the catalog, and needs neither a clock nor a file
//! for that. If it cannot ask in time, its backlog draws a series.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use arrow::array::RecordBatch;
use host::Priority;
use layout::{Table, TableId};
use peer::{Changeover, Envelope, Error, Peer, Since};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::additions::Additions;
use crate::counters::{Counters, Loss, Seldom};
use crate::intake::Heard;
use crate::own_host::OwnHost;
use crate::record::{self, Content, Flow, Record, Time};
use crate::spool::{Cargo, Claim, Lane, Name, Opened, Origin, Reports, Route, Source, Spool};
use crate::{dating, trail, wraps};

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// Thousands of listeners may be waiting for the same table, and each attempt reads the catalog.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A batch's datagrams go into the trail before it is sent, so that their copies are known after a crash. A disk that hangs
/// must not fill the queue.
const WAIT_FOR_TRAIL: Duration = Duration::from_millis(100);

/// Work on more records than these would hold up the I/O thread.
const FEW_RECORDS: u64 = 1000;

pub struct Producer {
    peer: Peer,
    spool: Arc<Spool>,
    source: Arc<Source>,
    counters: Arc<Counters>,
    /// See [`record::Rows::unkept`]. It is of the latest attempt, since the table may gain columns between two.
    unkept: AtomicUsize,
    /// The changeovers that cannot change any more, each with its table.
    settled: BTreeMap<Since, (TableId, Changeover)>,
    unnoted: wraps::Unnoted,
    /// This process's own. `None` if it has yet to claim one, or another has ended it.
    route: Option<Route>,
    warnings: Seldom,
    warnings_of_additions: Seldom,
}

/// A batch's first record, how many it spans, and its id.
type Batch = (Name, u64, u64);

/// Whose records a batch has.
#[derive(Clone, Copy)]
enum Run<'a> {
    Own(&'a trail::Keeper),
    /// With its start if that was saved, and a time before it.
    Earlier([Option<Time>; 2]),
}

/// Of a batch's records, so many were `known` to be stored, and so many others were `read`, and then `stored`.
#[derive(Default)]
struct Fates {
    known: u64,
    read: u64,
    stored: u64,
}

impl Producer {
    pub fn new(peer: Peer, spool: Arc<Spool>, source: Arc<Source>, counters: Arc<Counters>) -> Self {
        let (unkept, settled, unnoted, route, warnings, warnings_of_additions) = Default::default();
        Self {
            peer,
            spool,
            source,
            counters,
            unkept,
            settled,
            unnoted,
            route,
            warnings,
            warnings_of_additions,
        }
    }

    /// Appends all that the lane gets, and never ends. `number` is the listener's place among its peer's. See [`Claim::new`] for `left_at`.
    pub async fn run(
        mut self,
        lane: Arc<Lane>,
        number: usize,
        left_at: Option<Name>,
        trail: Arc<trail::Keeper>,
    ) {
        self.route = Some(lane.name_by(self.claim(number, left_at)).await);
        loop {
            let mut sent = lane.next().await;
            let chunks = std::mem::take(&mut sent.chunks);
            if let Some(fates) = self.store_chunks((sent.name, sent.id), chunks, Run::Own(&trail)).await {
                self.spool.note_commit(sent.id);
                let (records, rest) = (sent.records, lane.committed(sent));
                self.count(records, fates);
                rest.await;
            }
        }
    }

    /// For a file of an earlier run, which had so many sound `records`. `false` if it must be read and sent again.
    pub async fn store_inherited(
        &mut self,
        file: (Name, u64),
        records: u64,
        chunks: Vec<Opened>,
        starts: [Option<Time>; 2],
    ) -> bool {
        let fates = self.store_chunks(file, chunks, Run::Earlier(starts)).await;
        fates.map(|fates| self.count(records, fates)).is_some()
    }

    /// Appends what is missing of a batch's `chunks`. That takes several appends where this disk, or another copy of it, has lost some.
    async fn store_chunks(
        &mut self,
        (first, id): (Name, u64),
        chunks: Vec<Opened>,
        run: Run<'_>,
    ) -> Option<Fates> {
        let mut fates = Fates::default();
        for (first, span, mut chunks) in Opened::parts(first, chunks) {
            while !chunks.is_empty() {
                let known = Opened::take(&mut chunks, self.stored_of(first, span).await);
                fates.known += known.iter().map(|chunk| chunk.records).sum::<u64>();
                let Some(route) = self.route.as_ref().filter(|_| !chunks.is_empty()) else { break };
                let span = route.reach(first, span);
                let contents =
                    Opened::take(&mut chunks, span).into_iter().map(|chunk| chunk.content).collect();
                let mut heard = self.work_on(span, || Heard::decode(contents)).await;
                let started = match run {
                    Run::Own(trail) => {
                        let started = self.date(&mut heard.records).await;
                        _ = timeout(WAIT_FOR_TRAIL, trail.catch_up()).await;
                        started
                    }
                    Run::Earlier(starts) => self.date_inherited(&mut heard, starts),
                };
                let (read, stored) = self.store((first, span, id), heard.records, started).await?;
                (fates.read, fates.stored) = (fates.read + read, fates.stored + stored);
            }
        }
        Some(fates)
    }

    /// Returns the start of their run. If that never learned the time, its own clock stands, and its flows are taken for as old as
    /// they may be.
    fn date_inherited(
        &self,
        heard: &mut Heard,
        [saved_start, started_after]: [Option<Time>; 2],
    ) -> SystemTime {
        let (started, pace) = (heard.started.or(saved_start), self.peer.host().wall_clock_pace());
        if let Some(started) = started.map(dating::clock_of) {
            let time_after = |elapsed| dating::time_of(started + elapsed * pace);
            heard.records.iter_mut().for_each(|it| dating::correct(it, time_after));
        }
        started.or(started_after).map_or(UNIX_EPOCH, dating::clock_of)
    }

    /// How many of a batch's `span` records are stored. Unless that is all, this process has a route for the rest afterwards.
    pub async fn stored_of(&mut self, first: Name, span: u64) -> u64 {
        if !self.route.as_ref().is_some_and(|route| route.leads_to(first)) {
            let (spool, token) = (&self.spool, self.peer.host().random());
            self.route =
                self.persist(|table| async move { spool.take_over(&table, first, span, token).await }).await;
        }
        self.route.as_ref().map_or(span, |route| route.stored_from(first))
    }

    /// `batch` has the records that the route lacks. Returns how many those are, and how many are stored. `None` if somebody
    /// else has changed the route, and not stored them all.
    async fn store(
        &mut self,
        (first, span, id): Batch,
        mut batch: Vec<Record>,
        started: SystemTime,
    ) -> Option<(u64, u64)> {
        let Some(route) = self.route.as_ref().filter(|route| route.stored_from(first) < span) else {
            return Some((0, 0));
        };
        let (mut append, mut then) = route.append(first, span);
        if batch.iter().filter_map(Record::flow).any(Flow::has_a_final_total) {
            leave_out_older_flows(
                &mut batch,
                self.changeover(Since::CountedOnce).await,
                started,
                &self.counters,
            );
        }
        if wraps::has_sightings(&batch) {
            self.make_room_for_notes(&mut batch, &self.counters).await;
        }
        let source = self.source.clone();
        if let Cargo::Records(additions) = &source.cargo
            && wraps::Unnoted::may_concern(&batch)
        {
            let (times, table) = ((self.changeover(Since::Noted).await, started), self.table().await);
            self.unnoted
                .leave_out_their_flows(&mut batch, (&self.peer, &table, additions), times, &self.counters)
                .await;
        }
        if let Some(mut reports) =
            self.make_room_for(&mut batch, Origin { batch: id, attempt: append.name }).await
        {
            // Only a note can say that an attempt has failed, and a sequel has one from its start.
            if append.opens_its_series() {
                self.route = None;
                if self.stored_of(first, span).await > 0 {
                    return None;
                }
                let route = self.route.as_ref().filter(|route| route.reach(first, span) == span)?;
                (append, then) = route.append(first, span);
                reports.origin.attempt = append.name;
            }
            self.spool.keep(&self.source, reports, &self.counters).await;
        }
        let (batch, envelope) = (Arc::new(batch), self.spool.envelope(append));
        let settled = self.settle(&batch, &envelope).await;
        self.route = settled.is_ok().then_some(then);
        if self.stored_of(first, span).await < span {
            return None;
        }
        let stored = settled.unwrap_or_else(|unanswered| unanswered.unwrap_or(batch.len() as u64));
        wraps::settle_overtaken(&batch, &self.peer, &self.source.table, &self.counters).await;
        self.count_unkept(&self.counters);
        Some((batch.len() as u64, stored))
    }

    /// How many rows are stored. If the sequence has gone to other rows, the error has the number of rows in an attempt that got
    /// no answer. They may be those, since the table may have changed between two attempts.
    async fn settle(&self, batch: &Arc<Vec<Record>>, envelope: &Envelope) -> Result<u64, Option<u64>> {
        let (mut pause, mut unanswered) = (pauses(), None);
        loop {
            let (sent, outcome) = self.attempt(batch, envelope).await;
            match outcome.inspect_err(|error| self.warn(error)) {
                Ok(stored) => return Ok(stored),
                Err(Error::StaleSequence { .. }) => return Err(unanswered),
                // After any other error, the attempt will never be committed.
                Err(Error::NoQuorum) => unanswered = unanswered.or(Some(sent)),
                Err(_) => {}
            }
            pause().await;
        }
    }

    fn count(&self, records: u64, Fates { known, read, stored }: Fates) {
        self.counters.lose(Loss::Damaged, records.saturating_sub(known + read) as usize);
        self.counters.lose(Loss::Refused, read.saturating_sub(stored) as usize);
        self.counters.stored.inc_by(known + stored);
    }

    async fn work_on<T: Send + 'static>(&self, records: u64, work: impl FnOnce() -> T + Send + 'static) -> T {
        if records <= FEW_RECORDS { work() } else { self.peer.host().compute(Priority::Normal, work).await }
    }
}

fn leave_out_older_flows(
    batch: &mut [Record],
    changeover: Changeover,
    started: SystemTime,
    counters: &Counters,
) {
    for record in batch {
        if let Content::Flow(flow) = &mut record.content
            && !flow.began.surely_follows(changeover, started)
            && flow.leave_out_final_totals()
        {
            counters.lose_one(Loss::BeforeUpgrade, record.sender);
        }
    }
}

fn pauses() -> impl FnMut() -> tokio::time::Sleep {
    let mut backoff = flow::Backoff::doubling(SHORTEST_PAUSE, LONGEST_PAUSE);
    move || sleep(backoff.next_pause())
}

impl Producer {
    /// Returns the listener's start, by the cluster's clocks.
    async fn date(&self, batch: &mut [Record]) -> SystemTime {
        let mut pause = pauses();
        let now = loop {
            match self.peer.checked_now().await {
                Some(now) => break now,
                None => self.warn(&Error::TooFewPeers),
            }
            pause().await;
        };
        let (run_for, pace) = (self.counters.started.elapsed(), self.peer.host().wall_clock_pace());
        let time_after = |elapsed| dating::time_of(now - run_for.saturating_sub(elapsed) * pace);
        batch.iter_mut().for_each(|record| dating::correct(record, time_after));
        self.spool.note_start(&self.source, &self.counters, time_after(Duration::ZERO)).await;
        now - run_for
    }

    async fn changeover(&mut self, since: Since) -> Changeover {
        let mut pause = pauses();
        loop {
            let table = self.table().await;
            if let Some(&(_, changeover)) = self.settled.get(&since).filter(|it| it.0 == table.id) {
                return changeover;
            }
            match self.peer.changeover(&table, since).await {
                Ok((changeover, is_final)) => {
                    self.settled.extend(is_final.then_some((since, (table.id, changeover))));
                    return changeover;
                }
                Err(error) => self.warn(&error),
            }
            pause().await;
        }
    }

    /// Has the table get the columns that keep what these records said, if it needs them. Returns the counts that it still has no
    /// place for.
    async fn make_room_for(&self, batch: &mut [Record], origin: Origin) -> Option<Reports> {
        if !batch.iter().filter_map(Record::flow).any(Flow::may_need_columns) {
            return None;
        }
        let mut pause = pauses();
        loop {
            let table = self.table().await;
            if !record::need_more_columns(batch, &table.schema.arrow()) {
                return None;
            }
            match self.peer.add_reported_columns(table).await {
                Ok(table) => {
                    return Reports::take(batch, origin, &table, &OwnHost::of(self.peer.net().address()));
                }
                Err(error) => self.warn(&error),
            }
            pause().await;
        }
    }

    /// Has the table get the columns for the notes of totals.
    async fn make_room_for_notes(&self, batch: &mut [Record], counters: &Counters) {
        let mut pause = pauses();
        loop {
            match self.peer.add_wrap_columns(self.table().await).await {
                Ok(Some(table)) if !wraps::note::are_kept(&table.schema.arrow()) => {
                    return wraps::leave_out_open_totals(batch, counters);
                }
                Ok(_) => return,
                Err(error) => self.warn(&error),
            }
            pause().await;
        }
    }

    /// A missing table is waited for, like missing peers.
    async fn table(&self) -> Arc<Table> {
        let mut pause = pauses();
        loop {
            match self.peer.table_to_append_to(&self.source.table).await {
                Ok(table) => return table,
                Err(error) => self.warn(&error),
            }
            pause().await;
        }
    }

    /// A listener's runs share their series while the table and the catalog's history are the same, so that they leave
    /// few producers behind. `None` if files have the names that it would get, since an administrator has had their run forgotten.
    async fn claim(&self, number: usize, left_at: Option<Name>) -> Option<Route> {
        let listener = (self.table().await.id, number as u64, self.peer.history_of_catalog());
        let of_series = |nth: u64| async move {
            let series = xxh3_64(&format::encode(&(listener, nth)));
            let producer = &self.peer.producer_of_listener(series);
            let note = self.persist(|table| async move { self.peer.note_of(&table, producer.clone()).await });
            Claim::new(series, note.await.unwrap_or_default(), left_at)
        };
        loop {
            let Claim { append, route } = Claim::first(of_series).await;
            if self.spool.may_have_files_from(route.next()) {
                return None;
            }
            let token = self.peer.host().random();
            if self.persist(|table| async move { self.spool.take(&table, append, token).await }).await {
                return Some(route);
            }
        }
    }

    async fn persist<T, F: Future<Output = Result<T, Error>>>(&self, attempt: impl Fn(Arc<Table>) -> F) -> T {
        let mut pause = pauses();
        loop {
            match attempt(self.table().await).await {
                Ok(outcome) => return outcome,
                Err(error) => self.warn(&error),
            }
            pause().await;
        }
    }

    async fn attempt(&self, batch: &Arc<Vec<Record>>, envelope: &Envelope) -> (u64, Result<u64, Error>) {
        let table = self.table().await;
        let (own_host, target) = (OwnHost::of(self.peer.net().address()), table.clone());
        let (records, source) = (batch.clone(), self.source.clone());
        let make = move || match &source.cargo {
            Cargo::Records(additions) => record::rows(&records, &target, &own_host, additions),
            Cargo::Reports => record::rows(&records, &target, &own_host, &Additions::default()),
        };
        let record::Rows { rows, misfit, unfilled, unkept } = self.work_on(batch.len() as u64, make).await;
        if let Some(column) = unfilled.filter(|_| self.warnings_of_additions.is_due()) {
            tracing::warn!(
                table = self.source.table,
                column,
                "a column in a listener's `columns` or `fields` is missing, or cannot hold its value; the rows are \
                 stored without it"
            );
        }
        self.unkept.store(unkept, Relaxed);
        misfit.into_iter().for_each(|why| self.warn(&Error::BadRows(why.to_string())));
        let open = self.peer.without_closed_times(&table, &rows);
        if open.num_rows() < rows.num_rows() {
            self.warn(&Error::BadRows("a record's time is before the table's retained_from".into()));
        }
        let outcome = match self.append(&table, open.clone(), envelope).await {
            // More times have been closed meanwhile. The next attempt leaves those out.
            Err(error @ Error::BadRows(_))
                if self.peer.without_closed_times(&table, &open).num_rows() < open.num_rows() =>
            {
                Err(error)
            }
            Err(error @ (Error::BadRows(_) | Error::TooLarge(_))) => {
                self.warn(&error);
                // An earlier attempt may have been committed, or be on its way. This settles it.
                self.append(&table, RecordBatch::new_empty(table.schema.arrow()), envelope).await
            }
            outcome => outcome,
        };
        (open.num_rows() as u64, outcome)
    }

    async fn append(&self, table: &Arc<Table>, rows: RecordBatch, envelope: &Envelope) -> Result<u64, Error> {
        Ok(self.peer.append_in(table, rows, envelope).await?.rows)
    }

    fn count_unkept(&self, counters: &Counters) {
        let flows = self.unkept.load(Relaxed);
        counters.lose(Loss::NoColumn, flows);
        if flows > 0 && counters.is_warning_due(Loss::NoColumn) {
            tracing::warn!(
                table = self.source.table,
                flows,
                "what exporters report of flows is lost, because the table's reported_ columns cannot hold it; give \
                 them the types that `shardcount schema flows` has"
            );
        }
    }

    fn warn(&self, error: &Error) {
        if self.warnings.is_due() {
            tracing::warn!(table = self.source.table, code = error.code(), %error, "a listener cannot append");
        }
    }
}
