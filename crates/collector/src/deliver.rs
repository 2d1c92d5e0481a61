//! Appends a listener's records, one batch at a time.
//!
//! A batch is sent again under its one sequence until the cluster has settled it, and never under another once it may have
//! been committed. So it is stored once. A restarted listener goes on from the sequence that the catalog knows, and needs
//! neither a clock nor a file for that.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use layout::{Table, TableId};
use peer::{Changeover, Error, Peer};
use tokio::time::{Instant, sleep, timeout};

use crate::counters::{Counters, Loss, Seldom};
use crate::own_host::OwnHost;
use crate::queue::Batches;
use crate::record::{self, Content, Flow, Record};
use crate::{dating, trail};

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// Thousands of listeners may be waiting for the same table, and each attempt reads the catalog.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A batch's datagrams go into the trail before it is sent, so that their copies are known after a crash. A disk that hangs
/// must not fill the queue.
const WAIT_FOR_TRAIL: Duration = Duration::from_millis(100);

struct Producer {
    peer: Peer,
    table: String,
    /// See [`record::Rows::unkept`]. It is of the latest attempt, since the table may gain columns between two.
    unkept: AtomicUsize,
    name: String,
    warnings: Seldom,
}

/// How many rows are stored under a sequence, or else the latest sequence, which has other rows or is a later one.
type Settled = Result<u64, u64>;

/// Ends once the queue is closed and empty.
pub async fn run(
    peer: Peer,
    table: String,
    name: String,
    mut batches: Batches,
    trail: Arc<trail::Keeper>,
    counters: Arc<Counters>,
) {
    let (unkept, warnings) = Default::default();
    let (producer, mut next) = (Producer { peer, table, unkept, name, warnings }, None);
    let mut settled = None;
    while let Some(mut batch) = batches.next().await {
        let mut sequence = match next {
            Some(sequence) => sequence,
            None => producer.first_sequence().await,
        };
        let started = producer.date(&mut batch, counters.started).await;
        if batch.iter().filter_map(Record::flow).any(Flow::has_a_final_total) {
            leave_out_older_flows(&mut batch, producer.changeover(&mut settled).await, started, &counters);
        }
        if batch.iter().filter_map(Record::flow).any(Flow::may_need_columns) {
            producer.make_room_for(&batch).await;
        }
        _ = timeout(WAIT_FOR_TRAIL, trail.catch_up()).await;
        let stored = loop {
            match settle(sequence, || producer.attempt(&batch, sequence), |error| producer.warn(error)).await
            {
                Some(stored) => break stored,
                // Another process has run as this peer.
                None => sequence = producer.first_sequence().await,
            }
        };
        producer.count_unkept(&counters);
        next = Some(sequence + 1);
        counters.stored.inc_by(stored);
        counters.lose(Loss::Refused, batch.len().saturating_sub(stored as usize));
        batches.release(batch);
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

/// How many rows of a batch are stored, or `None` if the sequence was taken before the batch was sent. An `attempt` gives
/// the number of rows that it has sent, and how many the cluster says are stored.
async fn settle<F>(sequence: u64, attempt: impl Fn() -> F, warn: impl Fn(&Error)) -> Option<u64>
where
    F: Future<Output = (u64, Result<u64, Error>)>,
{
    let (mut pause, mut unanswered) = (pauses(), None);
    loop {
        let (sent, outcome) = attempt().await;
        match outcome.inspect_err(&warn) {
            Ok(stored) => return Some(stored),
            // An earlier attempt was committed. Its rows were other ones, since the table has changed meanwhile.
            Err(Error::StaleSequence { latest }) if latest == sequence => return unanswered,
            // Whether an earlier attempt was committed can no longer be told.
            Err(Error::StaleSequence { .. }) => return unanswered.map(|_| 0),
            // After any other error, the attempt will never be committed.
            Err(Error::NoQuorum) => unanswered = unanswered.or(Some(sent)),
            Err(_) => {}
        }
        pause().await;
    }
}

impl Producer {
    /// Returns the listener's start, by the cluster's clocks.
    async fn date(&self, batch: &mut [Record], started: Instant) -> SystemTime {
        let mut pause = pauses();
        let now = loop {
            match self.peer.checked_now().await {
                Some(now) => break now,
                None => self.warn(&Error::TooFewPeers),
            }
            pause().await;
        };
        let (run_for, pace) = (started.elapsed(), self.peer.host().wall_clock_pace());
        let time_after = |elapsed| dating::time_of(now - run_for.saturating_sub(elapsed) * pace);
        batch.iter_mut().for_each(|record| dating::correct(record, time_after));
        now - run_for
    }

    /// `settled` is one that cannot change any more, with its table.
    async fn changeover(&self, settled: &mut Option<(TableId, Changeover)>) -> Changeover {
        let mut pause = pauses();
        loop {
            let table = self.table().await;
            if let Some((_, changeover)) = settled.filter(|&(id, _)| id == table.id) {
                return changeover;
            }
            match self.peer.changeover(&table).await {
                Ok((changeover, is_final)) => {
                    *settled = is_final.then_some((table.id, changeover));
                    return changeover;
                }
                Err(error) => self.warn(&error),
            }
            pause().await;
        }
    }

    /// Has the table get the columns that keep what these records said, if it needs them.
    async fn make_room_for(&self, batch: &[Record]) {
        let mut pause = pauses();
        loop {
            let table = self.table().await;
            if !record::need_more_columns(batch, &table.schema.arrow()) {
                return;
            }
            match self.peer.add_reported_columns(table).await {
                Ok(()) => return,
                Err(error) => self.warn(&error),
            }
            pause().await;
        }
    }

    /// A missing table is waited for, like missing peers.
    async fn table(&self) -> Arc<Table> {
        let mut pause = pauses();
        loop {
            match self.peer.table_to_append_to(&self.table).await {
                Ok(table) => return table,
                Err(error) => self.warn(&error),
            }
            pause().await;
        }
    }

    async fn first_sequence(&self) -> u64 {
        first_sequence(|sequence| async move {
            let mut pause = pauses();
            loop {
                match self.append_nothing(&self.table().await, sequence).await {
                    Ok(rows) => return Ok(rows),
                    Err(Error::StaleSequence { latest }) => return Err(latest),
                    Err(error) => self.warn(&error),
                }
                pause().await;
            }
        })
        .await
    }

    async fn attempt(&self, batch: &[Record], sequence: u64) -> (u64, Result<u64, Error>) {
        let table = self.table().await;
        let own_host = OwnHost::of(self.peer.net().address());
        let record::Rows { rows, misfit, unkept } = record::rows(batch, &table.schema.arrow(), &own_host);
        self.unkept.store(unkept, Relaxed);
        misfit.into_iter().for_each(|why| self.warn(&Error::BadRows(why.to_string())));
        let open = self.peer.without_closed_times(&table, &rows);
        if open.num_rows() < rows.num_rows() {
            self.warn(&Error::BadRows("a record's time is before the table's retained_from".into()));
        }
        let outcome = match self.append(&table, open.clone(), sequence).await {
            // More times have been closed meanwhile. The next attempt leaves those out.
            Err(error @ Error::BadRows(_))
                if self.peer.without_closed_times(&table, &open).num_rows() < open.num_rows() =>
            {
                Err(error)
            }
            Err(error @ (Error::BadRows(_) | Error::TooLarge(_))) => {
                self.warn(&error);
                // An earlier attempt may have been committed, or be on its way. This settles it.
                self.append_nothing(&table, sequence).await
            }
            outcome => outcome,
        };
        (open.num_rows() as u64, outcome)
    }

    async fn append(&self, table: &Arc<Table>, rows: RecordBatch, sequence: u64) -> Result<u64, Error> {
        Ok(self.peer.append(table, rows, Some((self.name.clone(), sequence))).await?.rows)
    }

    async fn append_nothing(&self, table: &Arc<Table>, sequence: u64) -> Result<u64, Error> {
        self.append(table, RecordBatch::new_empty(table.schema.arrow()), sequence).await
    }

    fn count_unkept(&self, counters: &Counters) {
        let flows = self.unkept.load(Relaxed);
        counters.lose(Loss::NoColumn, flows);
        if flows > 0 && counters.is_warning_due(Loss::NoColumn) {
            tracing::warn!(
                table = self.table,
                flows,
                "what exporters report of flows is lost, because the table has no place for it and the cluster cannot \
                 make one; add the columns that `shardcount schema flows` has, such as reported_bytes"
            );
        }
    }

    fn warn(&self, error: &Error) {
        if self.warnings.is_due() {
            tracing::warn!(table = self.table, code = error.code(), %error, "a listener cannot append");
        }
    }
}

/// One that no earlier run has sent rows under. Each run sends them only under the sequence after a committed one.
async fn first_sequence<F: Future<Output = Settled>>(append_nothing: impl Fn(u64) -> F) -> u64 {
    // The refusal of the lowest sequence names the latest.
    let mut latest = append_nothing(0).await.err().unwrap_or(0);
    loop {
        // The one after it may still be on its way from before the restart. This shuts it out, or shows that it came.
        let next = latest + 1;
        match append_nothing(next).await {
            Err(later) if later > next => latest = later,
            Ok(_) | Err(_) => return next + 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::future::ready;

    use super::*;

    /// Each run ends while its first batch is on its way to the catalog, where it arrives during the next run.
    #[tokio::test]
    async fn no_run_takes_the_sequence_of_a_batch_that_outlasts_a_restart() {
        for arrives_at_step in 0..3 {
            let (latest, with_rows, mut on_its_way) = (Cell::new(7), Cell::new(7), 8);
            for _ in 0..3 {
                let step = Cell::new(0);
                let append_nothing = |sequence| {
                    if step.replace(step.get() + 1) == arrives_at_step && latest.get() < on_its_way {
                        latest.set(on_its_way);
                        with_rows.set(on_its_way);
                    }
                    latest.set(latest.get().max(sequence));
                    let is_stale = latest.get() > sequence || with_rows.get() == sequence;
                    ready(if is_stale { Err(latest.get()) } else { Ok(0) })
                };
                let first = first_sequence(append_nothing).await;
                assert!(first > on_its_way && first > latest.get());
                on_its_way = first;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_that_may_have_been_committed_gets_no_second_sequence() {
        let stale = |latest| Error::StaleSequence { latest };
        for (errors, expected) in [
            (vec![Error::NoQuorum, stale(5)], Some(10)),
            (vec![Error::NoQuorum, Error::TooFewPeers, stale(9)], Some(0)),
            (vec![Error::TooFewPeers, stale(5)], None),
        ] {
            let errors = RefCell::new(errors.into_iter());
            let attempt = || ready((10, Err(errors.borrow_mut().next().unwrap())));
            assert_eq!(settle(5, attempt, |_| ()).await, expected);
        }
    }
}
