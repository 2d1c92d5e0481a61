//! How far a load has got, in one number that the cluster keeps: the sequence of a producer that appends no rows.
//!
//! Being in the catalog, it outlives the loader and its machine. It goes when the table goes, and is lost only
//! together with the appends that came after it. None is saved after a `recover` that the load has not seen, since it
//! would cover the appends that were given up.
//!
//! A mark may arrive long after its run was stopped, when a later run has sent other rows as that chunk. So each run has
//! a producer of its own, and of two marks with as many chunks the later run's counts. A late mark is at most one chunk
//! beyond what the next run found, so it counts only if no later run has sent that chunk.
//!
//! A run that was only paused must not go on beside the next. So one more producer counts the runs, and each run checks
//! after every mark that it is still the last.

use anyhow::{Context, ensure};
use client::{Ack, Batch, Client, Failure};
use ring::digest::{Digest, SHA256, digest};

use super::send::Target;

/// The rest of a sequence counts chunks. A change goes unnoticed once in 2^40, times the rows of the last chunk.
const DIGEST_BITS: u32 = 40;

/// A number of chunks, above a digest of all their rows. So each mark is greater than the last, and none is 0.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mark(u64);

impl Mark {
    /// Later marks derive from it, so those that another table of the same name has taken match no load into that one.
    pub fn start(table: u64) -> Mark {
        Mark(1 + table % ((1 << DIGEST_BITS) - 1))
    }

    pub fn chunks(self) -> u64 {
        self.0 >> DIGEST_BITS
    }

    /// The mark after one more chunk.
    pub fn after(self, chunk: Digest) -> anyhow::Result<Mark> {
        let chunks = self.chunks() + 1;
        ensure!(chunks < 1 << (64 - DIGEST_BITS), "a load has under 2^24 appends; raise --batch-rows");
        let all = digest(&SHA256, &[&self.0.to_le_bytes(), chunk.as_ref()].concat());
        let all = u64::from_le_bytes(*all.as_ref().first_chunk().expect("SHA-256 has 32 bytes"));
        Ok(Mark(chunks << DIGEST_BITS | all >> (64 - DIGEST_BITS)))
    }

    /// Fails if a later run has begun, which may not have seen this mark. The chunk must not be sent then.
    pub async fn save(self, client: &Client, table: &Target, load: &str, run: Run) -> Result<(), Failure> {
        save(client, table, &Mark::producer(load, run.number), self.0).await?;
        run.claim(client, table, load).await
    }

    /// Stops all earlier runs. Returns the mark that counts, and a run whose first mark must be [`Mark::start`].
    pub async fn take_over(client: &Client, table: &Target, load: &str) -> anyhow::Result<(Mark, Run)> {
        let unknown =
            || format!("{} knows of no load {load}; check the name, the table and the cluster", table.name);
        let claimed = fetch(client, table, &format!("load-{load}-runs")).await?.with_context(unknown)?;
        let run = Run { number: claimed >> 32, lot: rand::random() };
        run.claim(client, table, load).await?;
        // Two may have taken this number. One with a lower lot fails at its next mark, unless it has saved one already.
        let is_taken = fetch(client, table, &Mark::producer(load, run.number)).await?.is_some();
        ensure!(!is_taken, "load {load} was resumed twice at once; resume it again");
        let mut marks = Vec::new();
        for earlier in 0..run.number {
            marks.extend(fetch(client, table, &Mark::producer(load, earlier)).await?.map(Mark));
        }
        // Of equals, this is the last.
        Ok((marks.into_iter().max_by_key(|mark| mark.chunks()).with_context(unknown)?, run))
    }

    fn producer(load: &str, run: u64) -> String {
        format!("load-{load}-{run}-mark")
    }
}

/// One start of the loader. The default is a load's first.
#[derive(Clone, Copy, Default)]
pub struct Run {
    number: u64,
    lot: u32,
}

impl Run {
    /// Fails unless this is the last run.
    pub async fn claim(self, client: &Client, table: &Target, load: &str) -> Result<(), Failure> {
        save(client, table, &format!("load-{load}-runs"), (self.number + 1) << 32 | u64::from(self.lot)).await
    }
}

/// Where a file ended before it grew: that chunk has only so many rows. Each is kept by a producer of its own, which is
/// saved once the mark covers the chunk, and before it covers the next.
#[derive(Clone, Copy)]
pub struct FormerEnd {
    pub chunk: u64,
    /// At least one.
    pub rows: u32,
}

impl FormerEnd {
    /// `place` is the number of those before it.
    pub async fn save(
        self,
        client: &Client,
        table: &Target,
        load: &str,
        place: usize,
    ) -> Result<(), Failure> {
        save(client, table, &format!("load-{load}-end-{place}"), self.chunk << 32 | u64::from(self.rows))
            .await
    }

    pub async fn fetch_all(client: &Client, table: &Target, load: &str) -> Result<Vec<FormerEnd>, Failure> {
        let mut ends = Vec::new();
        while let Some(end) = fetch(client, table, &format!("load-{load}-end-{}", ends.len())).await? {
            ends.push(FormerEnd { chunk: end >> 32, rows: end as u32 });
        }
        Ok(ends)
    }
}

/// A snapshot that has the producer's append, once that is known to be committed.
pub async fn snapshot_after(
    client: &Client,
    table: &Target,
    producer: &str,
    sequence: u64,
) -> Result<u64, Failure> {
    Ok(append_nothing(client, table, &format!("{producer}-seen"), sequence).await?.snapshot)
}

async fn save(client: &Client, table: &Target, producer: &str, sequence: u64) -> Result<(), Failure> {
    append_nothing(client, table, producer, sequence).await.map(drop)
}

async fn append_nothing(
    client: &Client,
    table: &Target,
    producer: &str,
    sequence: u64,
) -> Result<Ack, Failure> {
    let batch = Batch {
        table: &table.name,
        table_id: None,
        recovered_at: Some(table.recovered_at),
        content_type: "application/x-ndjson",
        body: Default::default(),
        producer,
        sequence,
    };
    client.anywhere().append(batch).await.0
}

/// The refusal of a sequence that is lower than any that is saved names the latest.
async fn fetch(client: &Client, table: &Target, producer: &str) -> Result<Option<u64>, Failure> {
    match save(client, table, producer, 0).await {
        Err(Failure::Refused { latest: Some(latest), .. }) => Ok(Some(latest)),
        // Only a new producer finds no room.
        Err(failure) if failure.code() != Some("too_many_producers") => Err(failure),
        _ => Ok(None),
    }
}
