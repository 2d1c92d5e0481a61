//! Keeps the counts that a table of flows has no column for, until they are in the table's companion.
//!
//! A leader before version 5 lets a listener make no table, and one of version 3 add no column, and it may lead for days. A flow's row is stored
//! at once all the same. Its counts then go into a lane of their own, which waits until the cluster can have a companion.
//!
//! Counts are kept before their batch is sent, with the name of that attempt, and are sent only if the catalog has committed that
//! very attempt. A process that sends the batch again does so under another name, and keeps its own counts. So they are stored
//! once, whichever copies of the disk have kept some.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::compute::concat_batches;
use arrow::error::ArrowError;
use layout::Table;
use parking_lot::Mutex;
use peer::Error;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::backlog::Backlog;
use super::{Cargo, Chunk, Label, Lane, Name, Opened, Parcel, Reports, Route, Source, Spool};
use crate::counters::{Counters, Loss, Seldom};

/// So much may wait in memory for a slow disk. That is about 50,000 flows' counts.
const UNWRITTEN_BYTES: usize = 4 << 20;
/// Decoded counts take so many times the memory of encoded ones.
const GROWTH: usize = 8;
/// A disk that hangs must not hold up the listener's records.
const WAIT_FOR_DISK: Duration = Duration::from_millis(250);
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
/// Thousands of peers may ask an old leader, for days.
const LONGEST_PAUSE: Duration = Duration::from_secs(20);

/// Why counts stay for now.
#[derive(Debug, thiserror::Error)]
enum Delay {
    #[error("a binary before version 5 leads the catalog")]
    OldLeader,
    #[error(transparent)]
    Cluster(#[from] Error),
    #[error(transparent)]
    Misfit(#[from] ArrowError),
}

async fn persist<T, F: Future<Output = Result<T, Delay>>>(attempt: impl Fn() -> F) -> T {
    let (mut backoff, warnings) = (flow::Backoff::doubling(SHORTEST_PAUSE, LONGEST_PAUSE), Seldom::default());
    loop {
        match attempt().await {
            Ok(outcome) => return outcome,
            Err(why) if warnings.is_due() => {
                tracing::warn!(%why, "counts of flows that their table has no column for wait on this peer's disk")
            }
            Err(_) => {}
        }
        sleep(backoff.next_pause()).await;
    }
}

impl Spool {
    /// Lets the batch's counts go to the companion.
    pub fn note_commit(&self, batch: u64) {
        self.parted.send_if_modified(|parted| parted.remove(&batch));
    }

    /// Counts the reports as spooled once they are on the disk, or else as lost.
    pub async fn keep(self: &Arc<Self>, of: &Source, reports: Reports, counters: &Arc<Counters>) {
        self.parted.send_modify(|parted| _ = parted.insert(reports.origin.batch));
        let (lane, content, flows) = (self.lane_of_reports(of), format::encode(&reports), reports.rows);
        let (left, counters, bytes) = (CancellationToken::new(), counters.clone(), content.len());
        let wait = self.writes.spawn(left.clone().cancelled_owned());
        let released = move |is_safe| {
            if is_safe {
                counters.spooled.inc_by(flows.into());
            } else {
                counters.lose(Loss::NoColumn, flows as usize);
                if counters.is_warning_due(Loss::NoColumn) {
                    tracing::warn!(
                        flows,
                        "what exporters report of flows is lost, because the table has no place for it and the disk \
                         cannot keep it; add the columns that `shardcount schema flows` has, such as reported_bytes"
                    );
                }
            }
            left.cancel();
        };
        if lane.backlog.borrow().unwritten_bytes() + bytes > UNWRITTEN_BYTES {
            return released(false);
        }
        let (records, weight) = (flows.into(), GROWTH * bytes);
        let label = Label { records, weight, origin: Some(reports.origin), ..Label::default() };
        let parcel = Arc::new(Parcel { label, content, released: Box::new(released) });
        lane.push(Chunk { since: Instant::now(), records, bytes, weight, parcel });
        _ = timeout(WAIT_FOR_DISK, wait).await;
    }

    fn lane_of_reports(self: &Arc<Self>, of: &Source) -> Arc<Lane> {
        let source = Source { cargo: Cargo::Reports, ..of.clone() };
        let known = self.lanes.lock().iter().find(|lane| lane.source.is_like(&source)).cloned();
        known.unwrap_or_else(|| {
            let lane = self.lane(source, u64::MAX, Duration::ZERO);
            tokio::spawn(host::vital(lane.clone().write()));
            tokio::spawn(host::vital(self.clone().drain_reports(lane.clone())));
            lane
        })
    }

    async fn drain_reports(self: Arc<Self>, lane: Arc<Lane>) {
        let mut route = Some(lane.name_by(std::future::ready(None)).await);
        loop {
            lane.until(Backlog::may_send).await;
            // Until then the file takes further counts.
            self.await_companion(&lane.source.table).await;
            let sent = lane.next().await;
            route.take_if(|route| !route.may_skip_to(sent.name));
            self.store_reports(&lane.source.table, &mut route, (sent.name, sent.records), &sent.chunks).await;
            tokio::join!(lane.committed(sent), sleep(SHORTEST_PAUSE));
        }
    }

    async fn companion(&self, table: &str) -> Result<Arc<Table>, Delay> {
        match self.peer.companion_of(table).await {
            Err(Error::Forbidden) => Err(Delay::OldLeader),
            companion => Ok(companion?),
        }
    }

    pub(super) async fn await_companion(&self, table: &str) {
        persist(|| self.companion(table)).await;
    }

    /// Stores what is missing of the counts of so many `flows` from `first` on. Without a `route` it claims one.
    pub(super) async fn store_reports(
        &self,
        table: &str,
        route: &mut Option<Route>,
        (first, flows): (Name, u64),
        chunks: &[Opened],
    ) {
        let within = |flows: Range<u64>| {
            let rest = chunks.iter().filter(move |chunk| flows.contains(&chunk.before));
            rest.filter_map(|chunk| format::decode::<Reports>(&chunk.content).ok())
        };
        let (batches, attempts): (Vec<_>, Vec<_>) =
            within(0..flows).map(|it| (it.origin.batch, it.origin.attempt)).unzip();
        _ = self.parted.subscribe().wait_for(|parted| !batches.iter().any(|it| parted.contains(it))).await;
        let (own, token) = (Mutex::new(route.take()), self.peer.host().random());
        let attempt = || async {
            let to = self.companion(table).await?;
            if own.lock().is_none() {
                let claimed = self.take_over(&to, first, flows, token).await?;
                *own.lock() = claimed;
            }
            let Some(route) = own.lock().clone().filter(|route| route.stored_from(first) < flows) else {
                return Ok(true);
            };
            let reach = route.reach(first, flows);
            let (schema, stored) = (to.schema.arrow(), route.stored_from(first));
            let failed = self.failed_of(&*self.peer.table_to_append_to(table).await?, &attempts).await?;
            let batches = within(stored..reach)
                .filter(|reports| !failed.contains(&reports.origin.attempt))
                .map(|reports| reports.into_rows(&schema))
                .collect::<Result<Vec<_>, _>>()?;
            let rows = self.peer.without_closed_times(&to, &concat_batches(&schema, &batches)?);
            drop(batches);
            let (append, then) = route.append(first, reach);
            let outcome = self.peer.append_in(&to, rows, &self.envelope(append)).await;
            if let Ok(_) | Err(Error::StaleSequence { .. }) = outcome {
                *own.lock() = (outcome.is_ok() && reach == flows).then_some(then);
            }
            Ok(outcome.map(|_| reach == flows)?)
        };
        while !persist(attempt).await {}
        *route = own.into_inner();
    }
}
