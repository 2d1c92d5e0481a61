//! Sends a load's chunks, several at a time, and knows which are stored.
//!
//! Two rules make it safe to resume, however the load stopped:
//!
//! 1. A chunk is sent only once the saved [`Mark`] covers it. So what lies beyond the mark is not stored, and may be
//!    edited. What it covers must be the same rows again, and nothing is sent until that is known.
//! 2. A chunk is marked only once the chunk [`PRODUCERS`] before it is acknowledged. So only the last so many may be
//!    missing. They are sent again under their first producers and sequences, which stores each once.
//!
//! If a file has grown, the last chunk under the mark may be cut longer now. It is split where the mark says that it ended,
//! and that place is saved for later resumptions, as a [`FormerEnd`].
//!
//! Its appends name their table's id, so no copy of one can reach a later table of that name. A load also looks, as it goes
//! and at its end, whether its table is still there.
//!
//! A `recover` takes the mark back together with the appends, so both rules still hold of what it keeps. A load that is
//! running knows more than that, and must add nothing: its appends and marks are refused, and it has to be resumed.
//!
//! A retention may be lengthened once a chunk is marked, and close the times of rows that passed the check. The load cannot
//! stop before them, since later chunks may be stored. Had the chunk come before that change, they would have been
//! acknowledged, and would have expired by now. So it is sent again without them, to the same effect. Two runs may
//! therefore send different parts of one chunk. The later one gets `stale_sequence`, and knows by the mark that it is stored.

use std::collections::VecDeque;

use anyhow::{Context, bail, ensure};
use arrow::datatypes::SchemaRef;
use client::{Ack, Batch, Client, ClosedTimes, Failure};
use tokio::task::{JoinHandle, spawn_blocking};

use super::check::{Checked, Rules, check};
use super::chunks::{Ahead, Chunks};
use super::cut::Chunk;
use super::mark::{FormerEnd, Mark, Run, snapshot_after};
use crate::shell::render::printable;

/// Appends in flight. Which producer sends which chunk depends on it, so it is not a setting.
const PRODUCERS: u64 = 8;
/// Of one chunk. Each further refusal takes another change of the retention.
const MOST_REFUSALS: usize = 8;

/// The table, as it was when the load began.
#[derive(Clone)]
pub struct Target {
    pub name: String,
    pub id: u64,
    pub recovered_at: u64,
    pub schema: SchemaRef,
}

pub struct Sender {
    client: Client,
    first_peer: usize,
    table: Target,
    name: String,
    run: Run,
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
    /// Of the rows that this run has sent: those that were already past the table's retention.
    pub expired: u64,
    pub snapshot: u64,
}

/// The table is gone, with what the load had stored in it.
#[derive(Debug, thiserror::Error)]
#[error("{0} was dropped during the load, and its rows with it; load again")]
struct Dropped(String);

/// Appends that were acknowledged may have been given up.
#[derive(Debug, thiserror::Error)]
#[error(
    "the catalog was recovered during the load, and may have given up some of its rows; resume it with all of its \
     input, or load again if the table no longer knows of it"
)]
struct Recovered;

/// What this run has stored is no longer all that the load has.
#[derive(Debug, thiserror::Error)]
#[error("stale_sequence: the load has been resumed, and only that run can tell how many rows are stored")]
struct TakenOver;

impl Sender {
    pub async fn start(self) -> anyhow::Result<Sender> {
        self.save(self.mark).await?;
        Ok(self)
    }

    async fn save(&self, mark: Mark) -> Result<(), Failure> {
        mark.save(&self.client, &self.table, &self.name, self.run).await
    }

    /// Reads as many chunks as the load had got to, and refuses to go on if they have changed.
    pub async fn resume(self, chunks: &mut Chunks) -> anyhow::Result<Sender> {
        let name = &self.name;
        let (saved, run) = Mark::take_over(&self.client, &self.table, name).await?;
        let refusal = format!(
            "nothing was added, since the input has changed within the {} appends that load {name} has made; \
             give the same files and --batch-rows as then, edited only after those rows, and the same table",
            saved.chunks()
        );
        let closed_times = self.table.closed_times(&self.client).await?;
        let ends = FormerEnd::fetch_all(&self.client, &self.table, name).await?;
        let (mut sender, mut unsure, mut new_end) = (Sender { run, ..self }, Vec::new(), None);
        for number in 0..saved.chunks() {
            let Some(mut ahead) = chunks.next().await.context(refusal.clone())? else { break };
            let known_end = ends.iter().copied().find(|end| end.chunk == number);
            if known_end.is_none() && number + 1 == saved.chunks() {
                new_end = sender.former_end(&ahead, saved)?;
            }
            if let Some(end) = known_end.or(new_end) {
                ahead = chunks.split(ahead, end.rows as usize).await?;
            }
            let checked = chunks.settle(ahead, closed_times.clone()).await?;
            sender.mark = sender.mark.after(checked.digest)?;
            if number + PRODUCERS < saved.chunks() {
                sender.tally.stored += checked.rows;
            } else {
                unsure.push((number, checked));
            }
        }
        ensure!(sender.mark == saved, refusal);
        // Of two runs that took the same number, at most one gets past this.
        sender.save(Mark::start(sender.table.id)).await?;
        // Its last chunk may be sent now for the first time, so no late mark may take its place.
        sender.save(saved).await?;
        if let Some(end) = new_end {
            end.save(&sender.client, &sender.table, &sender.name, ends.len()).await?;
        }
        chunks.bad_rows.iter_mut().try_for_each(|file| file.replace_earlier())?;
        unsure.into_iter().for_each(|(number, checked)| sender.send(number, checked));
        Ok(sender)
    }

    /// Where the next chunk must end to give the `saved` mark, if that is before its last row.
    fn former_end(&self, next: &Ahead, saved: Mark) -> anyhow::Result<Option<FormerEnd>> {
        let is_saved = |digest| self.mark.after(digest).is_ok_and(|mark| mark == saved);
        if is_saved(next.digest()) {
            return Ok(None);
        }
        let found = (1..).zip(next.digests_after_each_row()?).find(|&(_, digest)| is_saved(digest));
        Ok(found.map(|(rows, _)| FormerEnd { chunk: self.mark.chunks(), rows }))
    }

    pub fn new(client: Client, table: Target, name: String) -> Sender {
        let first_peer = rand::random_range(0..client.peers());
        Sender {
            client,
            first_peer,
            mark: Mark::start(table.id),
            table,
            name,
            run: Run::default(),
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
        let Err(error) = outcome else { return self.check_tally().await };
        Err(match error.downcast_ref::<Failure>() {
            Some(failure) if is_unknown_table(failure) => Dropped(self.table.name.clone()).into(),
            Some(failure) if failure.code() == Some("unknown_snapshot") => Recovered.into(),
            Some(failure) if is_stale(failure) => TakenOver.into(),
            Some(_) => error,
            // The input is at fault, and the tally will be told, so it must still hold.
            None => self.check_tally().await.err().filter(voids_tally).unwrap_or(error),
        })
    }

    pub async fn check_tally(&self) -> anyhow::Result<()> {
        self.table.closed_times(&self.client).await?;
        let claim = self.run.claim(&self.client, &self.table, &self.name).await;
        ensure!(!claim.is_err_and(|failure| is_stale(&failure)), TakenOver);
        Ok(())
    }

    async fn send_until_failure(&mut self, chunks: &mut Chunks) -> anyhow::Result<()> {
        while let Some(ahead) = chunks.next().await? {
            if self.in_flight.len() as u64 == PRODUCERS {
                self.await_oldest().await?;
            }
            let checked = chunks.settle(ahead, self.table.closed_times(&self.client).await?).await?;
            if let Some(row) = checked.closed_row {
                bail!("bad_rows: {row}; correct or delete that row");
            }
            let number = self.mark.chunks();
            self.mark = self.mark.after(checked.digest)?;
            self.save(self.mark).await?;
            self.send(number, checked);
        }
        Ok(())
    }

    fn send(&mut self, number: u64, checked: Checked) {
        // In turn, since reading and coding the rows is the work of the peer that receives them.
        let client = self.client.at(self.first_peer + number as usize);
        let (table, producer) = (self.table.clone(), format!("load-{}-{}", self.name, number % PRODUCERS));
        let rows = checked.rows;
        let append = tokio::spawn(async move { table.append(&client, &producer, number, checked).await });
        self.in_flight.push_back((append, rows));
        self.tally.in_doubt += rows;
    }

    async fn await_oldest(&mut self) -> anyhow::Result<()> {
        let (append, rows) = self.in_flight.pop_front().expect("an append is in flight");
        let ack = append.await??;
        self.tally.in_doubt -= rows;
        // Not the reply's count, which leaves out expired rows if this run or an earlier one had to.
        self.tally.stored += rows;
        self.tally.expired += ack.expired;
        self.tally.snapshot = self.tally.snapshot.max(ack.snapshot);
        Ok(())
    }
}

impl Target {
    /// They may change while a load runs. This fails if it is no longer the same table, or may have lost appends.
    async fn closed_times(&self, client: &Client) -> anyhow::Result<Option<ClosedTimes>> {
        match client.anywhere().table(&self.name).await {
            Ok(table) if table.id == self.id && table.recovered_at != self.recovered_at => {
                Err(Recovered.into())
            }
            Ok(table) if table.id == self.id => Ok(table.closed_times),
            Err(failure) if !is_unknown_table(&failure) => Err(failure.into()),
            _ => Err(Dropped(self.name.clone()).into()),
        }
    }

    async fn append(
        &self,
        client: &Client,
        producer: &str,
        sequence: u64,
        checked: Checked,
    ) -> anyhow::Result<Ack> {
        let Checked { mut chunk, rows, .. } = checked;
        let (start, mut expired, mut refusals) = (chunk.start(), 0, 0);
        loop {
            let (content_type, body) = (chunk.content_type(), chunk.body.clone());
            match client
                .append(Batch {
                    table: &self.name,
                    table_id: Some(self.id),
                    recovered_at: Some(self.recovered_at),
                    content_type,
                    body,
                    producer,
                    sequence,
                })
                .await
                .0
            {
                Err(failure) if failure.code() == Some("bad_rows") => {
                    refusals += 1;
                    if refusals == MOST_REFUSALS {
                        return Err(failure)
                            .context(format!("{start} was refused; to go on, resume with --bad-rows"));
                    }
                    let rest = self.without_closed_times(client, chunk).await?;
                    (chunk, expired) = (rest.chunk, rows - rest.rows);
                }
                Err(Failure::Refused { latest: Some(latest), .. }) if latest == sequence => {
                    let note = format!("{start}: this append was stored earlier, under another retention");
                    eprintln!("{}. It lacks the rows that had expired then.", printable(&note));
                    let snapshot = snapshot_after(client, self, producer, sequence).await?;
                    return Ok(Ack { snapshot, rows, expired });
                }
                Err(failure) => return Err(failure).context(start),
                Ok(ack) => {
                    if expired > 0 {
                        let note = format!(
                            "{start}: {expired} row(s) had expired just before the retention was lengthened"
                        );
                        eprintln!("{}, and no query sees them.", printable(&note));
                    }
                    return Ok(Ack { expired: ack.expired + expired, ..ack });
                }
            }
        }
    }

    async fn without_closed_times(&self, client: &Client, chunk: Chunk) -> anyhow::Result<Checked> {
        let rules = Rules { schema: self.schema.clone(), closed_times: self.closed_times(client).await? };
        spawn_blocking(move || check(chunk, &rules, true)).await?
    }
}

pub fn voids_tally(error: &anyhow::Error) -> bool {
    error.is::<Dropped>() || error.is::<Recovered>() || error.is::<TakenOver>()
}

fn is_stale(failure: &Failure) -> bool {
    failure.code() == Some("stale_sequence")
}

pub fn is_unknown_table(failure: &Failure) -> bool {
    failure.code() == Some("unknown_table")
}
