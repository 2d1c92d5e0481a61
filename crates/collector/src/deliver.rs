//! Appends a listener's records, one batch at a time.
//!
//! A batch is sent again under its one sequence until the cluster has settled it, so it is stored once. A restarted
//! listener goes on from the sequence that the catalog knows, and needs neither a clock nor a file for that.

use std::sync::Arc;
use std::time::Duration;

use peer::{Error, Peer};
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
        if producer.settle(&batch).await {
            counters.stored.inc_by(batch.len() as u64);
        } else {
            counters.lose(Loss::Refused, batch.len());
        }
        batches.release(batch);
    }
}

impl Producer {
    /// Whether the batch is stored. A missing table is waited for, like missing peers.
    async fn settle(&mut self, batch: &[Record]) -> bool {
        let mut pause = SHORTEST_PAUSE;
        loop {
            let outcome = self.attempt(batch).await;
            outcome.as_ref().err().into_iter().for_each(|error| self.warn(error));
            match outcome {
                Ok(()) | Err(Error::BadRows(_) | Error::TooLarge(_)) => {
                    self.sequence = self.sequence.map(|sequence| sequence + 1);
                    return outcome.is_ok();
                }
                // Somebody else has used this producer's name.
                Err(Error::StaleSequence { .. }) => self.sequence = None,
                Err(_) => {}
            }
            sleep(pause).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    async fn attempt(&mut self, batch: &[Record]) -> Result<(), Error> {
        let table = self.peer.table(&self.table).await?;
        let rows =
            record::rows(batch, &table.schema.arrow()).map_err(|why| Error::BadRows(why.to_string()))?;
        let append = |rows, sequence| self.peer.append(&table, rows, Some((self.name.clone(), sequence)));
        let sequence = match self.sequence {
            Some(sequence) => sequence,
            None => {
                // The refusal of the lowest sequence names the latest.
                let latest = match append(rows.slice(0, 0), 0).await {
                    Err(Error::StaleSequence { latest }) => latest,
                    first => first.map(|_| 0)?,
                };
                // The one after it may still be on its way from before the restart.
                latest.saturating_add(2)
            }
        };
        let outcome = append(rows, sequence).await;
        self.sequence = Some(sequence);
        outcome.map(drop)
    }

    fn warn(&mut self, error: &Error) {
        if self.warned.is_none_or(|warned| warned.elapsed() >= WARN_EVERY) {
            self.warned = Some(Instant::now());
            tracing::warn!(table = self.table, code = error.code(), %error, "a listener cannot append");
        }
    }
}
