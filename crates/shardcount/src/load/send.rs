//! Sends a load's chunks, several at a time, and knows which are stored.
//!
//! Two rules make it safe to resume, however the load stopped:
//!
//! 1. An append's note has a digest of all rows up to its last ([`Progress`]). What the notes cover must be the same rows
//!    again, and nothing is sent until that is known. What lies beyond them is not stored, and may be edited.
//! 2. The producers take the chunks in turn, and each has one in flight. So a producer's last note tells which of its
//!    chunks are stored, and only the others are sent.
//!
//! If a file has grown, a producer's last chunk may have more rows now. Those are sent as an append of their own.
//!
//! Its appends name their table's id, so no copy of one can reach a later table of that name. A load also looks, as it goes
//! and at its end, whether its table is still there.
//!
//! A `recover` or a restore takes the notes back together with the appends, so both rules still hold of what it keeps. A load
//! that is running knows more than that, and its next note would cover a gap. So each append names the one that it follows,
//! and is refused if that is gone. The load then has to be resumed.
//!
//! A retention may be lengthened while a chunk is on its way, and close the times of rows that passed the check. The load
//! cannot stop before them, since later chunks may be stored. Had the chunk come before that change, they would have been
//! acknowledged, and would have expired by now. So it is sent again without them, to the same effect. If a copy of the whole
//! chunk was committed after all, the rest gets `stale_sequence`.

use std::cmp::Ordering;
use std::collections::VecDeque;

use anyhow::{Context, bail, ensure};
use client::{Ack, Batch, Client, ClosedTimes, Failure};
use front::body::Reading;
use tokio::task::{JoinHandle, spawn_blocking};

use super::check::{Checked, Rules, check};
use super::chunks::Chunks;
use super::cut::Chunk;
use super::progress::{AppendName, PRODUCERS, Progress, Run};
use crate::shell::render::printable;

/// Of one chunk. Each further refusal takes another change of the retention.
const MOST_REFUSALS: usize = 8;
/// Of the chunks before a load's furthest. After a restore the other producers go on for two rounds before one's refusal stops them.
const MOST_MISSING: usize = 4 * PRODUCERS;

/// The table, as it was when the load began.
#[derive(Clone)]
pub struct Target {
    pub name: String,
    pub id: u64,
    pub recovered_at: u64,
    pub reading: Reading,
    /// They tell the peers to read the rows in that way too.
    pub parameters: Vec<(&'static str, String)>,
}

pub struct Sender {
    client: Client,
    first_peer: usize,
    table: Target,
    run: Run,
    /// Oldest first.
    in_flight: VecDeque<Flight>,
    /// What earlier runs left out, oldest first.
    missing: Vec<(Progress, Checked)>,
    pub tally: Tally,
}

struct Flight {
    append: JoinHandle<anyhow::Result<Ack>>,
    progress: Progress,
    rows: u64,
}

#[derive(Default)]
pub struct Tally {
    /// By this run or an earlier one.
    pub stored: u64,
    /// Sent, and not acknowledged.
    pub in_doubt: u64,
    /// Of the rows that this run has sent: those that were already past the table's retention.
    pub expired: u64,
    /// Rows of earlier runs' chunks whose times are closed. They were left out, or have been purged since.
    pub closed: u64,
    pub snapshot: u64,
}

/// The table is gone, with what the load had stored in it.
#[derive(Debug, thiserror::Error)]
#[error("{0} was dropped during the load, and its rows with it; load again")]
struct Dropped(String);

/// Appends that were acknowledged may have been given up.
#[derive(Debug, thiserror::Error)]
#[error(
    "the catalog was recovered during the load, or restored, and may have given up some of its rows; resume it with all \
     of its input, or load again if the table no longer knows of it"
)]
struct Recovered;

/// What this run has stored is no longer all that the load has.
#[derive(Debug, thiserror::Error)]
#[error("stale_sequence: the load has been resumed, and only that run can tell how many rows are stored")]
struct TakenOver;

impl Sender {
    pub fn new(client: Client, table: Target, run: Run) -> Sender {
        let first_peer = rand::random_range(0..client.peers());
        let tally = Tally { snapshot: run.snapshot, ..Tally::default() };
        Sender { client, first_peer, table, run, in_flight: VecDeque::new(), missing: Vec::new(), tally }
    }

    /// Reads as many chunks as the load had got to, refuses to go on if they have changed, and keeps what is missing.
    pub async fn catch_up(&mut self, load: &str, chunks: &mut Chunks) -> anyhow::Result<()> {
        let furthest = self.run.furthest();
        let refusal = || {
            format!(
                "nothing was added, since the input has changed within the {furthest} appends that load {load} has made; \
                 give the same files, --quoting and --batch-rows as then, edited only after those rows, and the same table. \
                 Rows that were added must not change how the earlier dates and numbers are read"
            )
        };
        let (closed_times, mut missing) = (self.table.closed_times(&self.client).await?, Vec::new());
        while chunks.progress().chunks < furthest {
            let whole = chunks.next().await.with_context(refusal)?.with_context(refusal)?;
            let noted = self.run.stored_by_producer_of(chunks.progress());
            let (stored, rest) = match chunks.progress().chunks.cmp(&noted.chunks) {
                Ordering::Less => (Some(whole), None),
                Ordering::Equal => {
                    let (stored, rest) = chunks.split(whole, noted).await?.with_context(refusal)?;
                    (Some(stored), rest)
                }
                Ordering::Greater => (None, Some(whole)),
            };
            if let Some(stored) = stored {
                let Checked { rows, closed, .. } = chunks.settle(stored, closed_times.clone()).await?;
                self.tally.stored += rows - closed;
                self.tally.closed += closed;
            }
            if let Some(rest) = rest {
                let rest = chunks.settle(rest, closed_times.clone()).await?;
                if chunks.progress().chunks == furthest {
                    check_times(&rest)?;
                }
                ensure!(missing.len() < MOST_MISSING, "another sender has used the producers of load {load}");
                missing.push((chunks.progress(), rest));
            }
        }
        chunks.bad_rows.iter_mut().try_for_each(|file| file.replace_earlier())?;
        self.missing = missing;
        Ok(())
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
        ensure!(!self.run.is_overtaken(&self.client, &self.table).await.unwrap_or(false), TakenOver);
        ensure!(self.run.is_kept(&self.client, &self.table).await?, Recovered);
        Ok(())
    }

    async fn send_until_failure(&mut self, chunks: &mut Chunks) -> anyhow::Result<()> {
        for (progress, checked) in std::mem::take(&mut self.missing) {
            self.await_turn(progress).await?;
            self.send(progress, checked);
        }
        // One look at the table serves all the chunks that can go without a wait.
        let mut just_seen = None;
        while let Some(ahead) = chunks.next().await? {
            let progress = chunks.progress();
            if self.await_turn(progress).await? {
                just_seen = None;
            }
            let closed_times = match just_seen {
                Some(closed_times) => closed_times,
                None => self.table.closed_times(&self.client).await?,
            };
            let checked = chunks.settle(ahead, closed_times.clone()).await?;
            check_times(&checked)?;
            self.send(progress, checked);
            just_seen = chunks.has_one_ready().then_some(closed_times);
        }
        Ok(())
    }

    /// Returns, once the chunk's producer is free, whether it had to wait.
    async fn await_turn(&mut self, progress: Progress) -> anyhow::Result<bool> {
        let mut has_waited = false;
        while let Some(oldest) = self.in_flight.front()
            && oldest.progress.chunks + PRODUCERS as u64 <= progress.chunks
        {
            has_waited |= !oldest.append.is_finished();
            self.await_oldest().await?;
        }
        Ok(has_waited)
    }

    fn send(&mut self, progress: Progress, checked: Checked) {
        // In turn, since reading and coding the rows is the work of the peer that receives them.
        let client = self.client.at(self.first_peer + progress.chunks as usize);
        let (table, name) = (self.table.clone(), self.run.name_append(progress));
        let (rows, generation) = (checked.rows, self.run.generation);
        let append = tokio::spawn(async move {
            table.append(&client, &name, (generation, &progress.note(&table)), checked).await
        });
        self.in_flight.push_back(Flight { append, progress, rows });
        self.tally.in_doubt += rows;
    }

    async fn await_oldest(&mut self) -> anyhow::Result<()> {
        let Flight { append, rows, progress } = self.in_flight.pop_front().expect("an append is in flight");
        let ack = append.await??;
        self.run.note_acknowledged(progress);
        self.tally.in_doubt -= rows;
        // Not the reply's count, which leaves out expired rows if this run or an earlier one had to.
        self.tally.stored += rows;
        self.tally.expired += ack.expired;
        self.tally.snapshot = self.tally.snapshot.max(ack.snapshot);
        Ok(())
    }
}

/// A draft gets a second id when an upgrade is finalized.
pub fn is_one_table(id: u64, other: u64) -> bool {
    peer::id_from_client(id) == peer::id_from_client(other)
}

impl Target {
    /// They may change while a load runs. This fails if it is no longer the same table, or may have lost appends.
    async fn closed_times(&self, client: &Client) -> anyhow::Result<Option<ClosedTimes>> {
        match client.anywhere().table(&self.name).await {
            Ok(table) if is_one_table(table.id, self.id) && table.recovered_at != self.recovered_at => {
                Err(Recovered.into())
            }
            Ok(table) if is_one_table(table.id, self.id) => Ok(table.closed_times),
            Err(failure) if !is_unknown_table(&failure) => Err(failure.into()),
            _ => Err(Dropped(self.name.clone()).into()),
        }
    }

    async fn append(
        &self,
        client: &Client,
        &AppendName { ref producer, sequence, follows }: &AppendName,
        (generation, note): (u64, &str),
        checked: Checked,
    ) -> anyhow::Result<Ack> {
        let Checked { mut chunk, rows, .. } = checked;
        let mut parameters =
            [&self.parameters[..], &[("generation", generation.to_string()), ("note", note.into())]].concat();
        parameters.push(("follows", follows.map_or("fence".into(), |earlier| earlier.to_string())));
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
                    parameters: &parameters,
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
                    let now = client.fence((&self.name, self.id), producer, 0).await?;
                    let snapshot =
                        now.latest.filter(|_| now.generation == generation).ok_or(TakenOver)?.snapshot;
                    let note = format!("{start}: this append was stored earlier, under another retention");
                    eprintln!("{}. It lacks the rows that had expired then.", printable(&note));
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
        let closed_times = self.closed_times(client).await?;
        let rules = Rules { reading: self.reading.clone(), closed_times, has_one_header: false };
        let rest = spawn_blocking(move || check(chunk, &rules, true)).await??;
        // What is taken out here is counted as expired, and is kept nowhere.
        ensure!(rest.unfit.is_empty(), "{} has other bad rows in parts than as a whole", rest.chunk.start());
        Ok(rest)
    }
}

fn check_times(checked: &Checked) -> anyhow::Result<()> {
    match &checked.closed_row {
        Some(row) => bail!("bad_rows: {row}; correct or delete that row"),
        None => Ok(()),
    }
}

pub fn voids_tally(error: &anyhow::Error) -> bool {
    error.is::<Dropped>() || error.is::<Recovered>() || error.is::<TakenOver>()
}

fn is_stale(failure: &Failure) -> bool {
    matches!(failure.code(), Some("stale_sequence" | "stale_generation"))
}

pub fn is_unknown_table(failure: &Failure) -> bool {
    failure.code() == Some("unknown_table")
}
