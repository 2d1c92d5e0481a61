//! Appends a listener's records, one batch at a time.
//!
//! A batch is sent again under its one sequence until the cluster has settled it, so it is stored once. A restarted
//! listener goes on from the sequence that the catalog knows, and needs neither a clock nor a file for that.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use layout::Table;
use peer::{Ack, Error, Peer};
use tokio::time::{Instant, sleep};

use crate::counters::{Counters, Loss};
use crate::queue::Batches;
use crate::record::{self, Record};

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// Thousands of listeners may be waiting for the same table, and each attempt reads the catalog.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const WARN_EVERY: Duration = Duration::from_secs(60);

struct Producer {
    peer: Peer,
    table: String,
    name: String,
    /// That of the next batch, once it is known.
    sequence: Option<u64>,
    warned: Option<Instant>,
}

pub async fn run(peer: Peer, table: String, name: String, mut batches: Batches, counters: Arc<Counters>) {
    let mut producer = Producer { peer, table, name, sequence: None, warned: None };
    while let Some(batch) = batches.next().await {
        let stored = producer.settle(&batch).await;
        counters.stored.inc_by(stored);
        counters.lose(Loss::Refused, batch.len().saturating_sub(stored as usize));
        batches.release(batch);
    }
}

impl Producer {
    /// How many of the records are stored. A missing table is waited for, like missing peers.
    async fn settle(&mut self, batch: &[Record]) -> u64 {
        let mut pause = SHORTEST_PAUSE;
        loop {
            match self.attempt(batch).await {
                Ok(ack) => {
                    self.sequence = self.sequence.map(|sequence| sequence + 1);
                    return ack.rows;
                }
                Err(error) => {
                    self.warn(&error);
                    // Another process has run as this peer.
                    if matches!(error, Error::StaleSequence { .. }) {
                        self.sequence = None;
                    }
                }
            }
            sleep(pause).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    async fn attempt(&mut self, batch: &[Record]) -> Result<Ack, Error> {
        let table = self.peer.table(&self.table).await?;
        let sequence = match self.sequence {
            Some(sequence) => sequence,
            None => first_sequence(|sequence| self.append_nothing(&table, sequence)).await?,
        };
        self.sequence = Some(sequence);
        let (rows, misfit) = record::rows(batch, &table.schema.arrow());
        misfit.into_iter().for_each(|why| self.warn(&Error::BadRows(why.to_string())));
        let open = self.peer.without_closed_times(&table, &rows);
        if open.num_rows() < rows.num_rows() {
            self.warn(&Error::BadRows("a record's time is before the table's retained_from".into()));
        }
        match self.peer.append(&table, open.clone(), Some((self.name.clone(), sequence))).await {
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
        }
    }

    async fn append_nothing(&self, table: &Arc<Table>, sequence: u64) -> Result<Ack, Error> {
        let nothing = RecordBatch::new_empty(table.schema.arrow());
        self.peer.append(table, nothing, Some((self.name.clone(), sequence))).await
    }

    fn warn(&mut self, error: &Error) {
        if self.warned.is_none_or(|warned| warned.elapsed() >= WARN_EVERY) {
            self.warned = Some(Instant::now());
            tracing::warn!(table = self.table, code = error.code(), %error, "a listener cannot append");
        }
    }
}

/// One that no earlier run has sent rows under. Each run sends them only under the sequence after a committed one.
async fn first_sequence<F>(append_nothing: impl Fn(u64) -> F) -> Result<u64, Error>
where
    F: Future<Output = Result<Ack, Error>>,
{
    // The refusal of the lowest sequence names the latest.
    let latest = match append_nothing(0).await {
        Err(Error::StaleSequence { latest }) => latest,
        first => first.map(|_| 0)?,
    };
    // The one after it may still be on its way from before the restart. This shuts it out.
    append_nothing(latest + 2).await?;
    Ok(latest + 3)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use layout::Snapshot;

    use super::*;

    /// Each run ends while its first batch is on its way to the catalog, where it arrives during the next run.
    #[tokio::test]
    async fn no_run_takes_the_sequence_of_a_batch_that_outlasts_a_restart() {
        for arrives_at_step in 0..3 {
            let (latest, mut on_its_way) = (Cell::new(7), 8);
            for _ in 0..3 {
                let step = Cell::new(0);
                let append_nothing = |sequence| {
                    if step.replace(step.get() + 1) == arrives_at_step {
                        latest.set(latest.get().max(on_its_way));
                    }
                    latest.set(latest.get().max(sequence));
                    std::future::ready(match latest.get() {
                        latest if latest > sequence => Err(Error::StaleSequence { latest }),
                        _ => Ok(Ack { snapshot: Snapshot(1), rows: 0, expired: 0 }),
                    })
                };
                let first = first_sequence(append_nothing).await.unwrap();
                assert!(first > on_its_way && first > latest.get());
                on_its_way = first;
            }
        }
    }
}
