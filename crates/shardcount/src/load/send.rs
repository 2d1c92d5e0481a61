//! Sends a load's chunks, several at a time, and knows which are stored.
//!
//! Two rules make it safe to resume, however the load stopped:
//!
//! 1. A chunk is sent only once the saved [`Mark`] covers it. So what lies beyond the mark is not stored, and may be
//!    edited. What it covers must be the same bytes again, and nothing is sent until that is known.
//! 2. A chunk is marked only once the chunk [`PRODUCERS`] before it is acknowledged. So only the last so many may be
//!    missing. They are sent again under their first producers and sequences, which stores each once.
//!
//! Its appends name their table's id, so no copy of one can reach a later table of that name. A load also looks, as it goes
//! and at its end, whether its table is still there.

use std::collections::VecDeque;

use anyhow::{Context, bail, ensure};
use client::{Ack, Batch, Client, ClosedTimes, Failure};
use tokio::task::JoinHandle;

use super::check::Checked;
use super::chunks::Chunks;
use super::mark::Mark;

/// Appends in flight. Which producer sends which chunk depends on it, so it is not a setting.
const PRODUCERS: u64 = 8;

pub struct Sender {
    client: Client,
    first_peer: usize,
    table: String,
    table_id: u64,
    name: String,
    /// Covers the chunks that have been read, and found fit to send.
    mark: Mark,
    /// Oldest first, each with its number of rows.
    in_flight: VecDeque<(JoinHandle<anyhow::Result<Ack>>, u64)>,
    pub tally: Tally,
}

#[derive(Default)]
pub struct Tally {
    /// By this run or an earlier one.
    pub stored: u64,
    /// Sent, and not acknowledged.
    pub in_doubt: u64,
    pub snapshot: u64,
}

/// The table is gone, with what the load had stored in it.
#[derive(Debug, thiserror::Error)]
#[error("{0} was dropped during the load, and its rows with it; load again")]
pub struct Dropped(String);

impl Sender {
    pub async fn start(self) -> anyhow::Result<Sender> {
        self.mark.save(&self.client, &self.table, &self.name).await?;
        Ok(self)
    }

    /// Reads as many chunks as the load had got to, and refuses to go on if they have changed.
    pub async fn resume(self, chunks: &mut Chunks) -> anyhow::Result<Sender> {
        let name = &self.name;
        let saved = Mark::fetch(&self.client, &self.table, name).await?;
        let refusal = format!(
            "nothing was added, since the input has changed within the {} appends that load {name} has made; \
             give the same files and --batch-rows as then, edited only after those rows, and the same table",
            saved.chunks()
        );
        let closed_times = self.check_table().await?;
        let (mut sender, mut unsure) = (self, Vec::new());
        for number in 0..saved.chunks() {
            let Some(ahead) = chunks.next().await.context(refusal.clone())? else { break };
            let checked = chunks.settle(ahead, closed_times.clone()).await?;
            sender.mark = sender.mark.after(checked.digest)?;
            if number + PRODUCERS < saved.chunks() {
                sender.tally.stored += checked.rows;
            } else {
                unsure.push((number, checked));
            }
        }
        ensure!(sender.mark == saved, refusal);
        chunks.bad_rows.iter_mut().try_for_each(|file| file.replace_earlier())?;
        unsure.into_iter().for_each(|(number, checked)| sender.send(number, checked));
        Ok(sender)
    }

    pub fn new(client: Client, table: String, table_id: u64, name: String) -> Sender {
        let first_peer = rand::random_range(0..client.peers());
        Sender {
            client,
            first_peer,
            table,
            table_id,
            name,
            mark: Mark::start(table_id),
            in_flight: VecDeque::new(),
            tally: Tally::default(),
        }
    }

    /// After a failure it still waits for what is in flight, so that the tally is complete.
    pub async fn send_all(&mut self, chunks: &mut Chunks) -> anyhow::Result<()> {
        let mut outcome = self.send_until_failure(chunks).await;
        while !self.in_flight.is_empty() {
            outcome = outcome.and(self.await_oldest().await);
        }
        let says_gone = |error: &anyhow::Error| error.downcast_ref().is_some_and(is_unknown_table);
        match outcome {
            Err(error) if says_gone(&error) => Err(Dropped(self.table.clone()).into()),
            Err(error) => Err(error),
            Ok(()) => self.check_table().await.map(drop),
        }
    }

    /// Gives its closed times, which may change while a load runs.
    async fn check_table(&self) -> anyhow::Result<Option<ClosedTimes>> {
        match self.client.anywhere().table(&self.table).await {
            Ok(table) if table.id == self.table_id => Ok(table.closed_times),
            Err(failure) if !is_unknown_table(&failure) => Err(failure.into()),
            _ => Err(Dropped(self.table.clone()).into()),
        }
    }

    async fn send_until_failure(&mut self, chunks: &mut Chunks) -> anyhow::Result<()> {
        while let Some(ahead) = chunks.next().await? {
            if self.in_flight.len() as u64 == PRODUCERS {
                self.await_oldest().await?;
            }
            let checked = chunks.settle(ahead, self.check_table().await?).await?;
            if let Some(row) = checked.closed_row {
                bail!("bad_rows: {row}; correct or delete that row");
            }
            let number = self.mark.chunks();
            self.mark = self.mark.after(checked.digest)?;
            self.mark.save(&self.client, &self.table, &self.name).await?;
            self.send(number, checked);
        }
        Ok(())
    }

    fn send(&mut self, number: u64, Checked { chunk, rows, .. }: Checked) {
        // In turn, since reading and coding the rows is the work of the peer that receives them.
        let client = self.client.at(self.first_peer + number as usize);
        let (table, producer) = (self.table.clone(), format!("load-{}-{}", self.name, number % PRODUCERS));
        let (start, content_type, table_id) = (chunk.start(), chunk.content_type(), Some(self.table_id));
        let append = tokio::spawn(async move {
            let batch = Batch {
                table: &table,
                table_id,
                content_type,
                body: chunk.body,
                producer: &producer,
                sequence: number,
            };
            match client.append(batch).await.0 {
                // It was checked, so the times were closed while it was on its way. The mark forbids editing it now.
                Err(failure) if failure.code() == Some("bad_rows") => {
                    Err(failure).context(format!("{start} was refused; to go on, resume with --bad-rows"))
                }
                reply => reply.context(start),
            }
        });
        self.in_flight.push_back((append, rows));
        self.tally.in_doubt += rows;
    }

    async fn await_oldest(&mut self) -> anyhow::Result<()> {
        let (append, rows) = self.in_flight.pop_front().expect("an append is in flight");
        let ack = append.await??;
        self.tally.in_doubt -= rows;
        self.tally.stored += ack.rows;
        self.tally.snapshot = self.tally.snapshot.max(ack.snapshot);
        Ok(())
    }
}

pub fn is_unknown_table(failure: &Failure) -> bool {
    failure.code() == Some("unknown_table")
}
