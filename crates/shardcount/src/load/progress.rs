//! How far a load has got. Each append carries that as its note, so the catalog has it exactly when it has the rows.
//!
//! The notes outlive the loader and its machine. They go when the table goes, and a `recover` takes them back together
//! with the appends. Each run has a higher generation than those before it, and reads each producer's note in the request
//! that raises its generation. No append of an earlier run commits after that, however late it comes.

use anyhow::{Context, bail, ensure};
use client::{Client, Failure, Fenced};
use futures::future::try_join_all;
use ring::digest::{Digest, SHA256, digest};

use super::send::Target;

/// Appends in flight. Which producer sends which chunk depends on it, so it is not a setting.
pub const PRODUCERS: usize = 8;

/// A number of chunks, and a digest of all their rows. The last may have grown since.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    pub chunks: u64,
    digest: u64,
}

impl Progress {
    pub fn after(self, chunk: Digest) -> Progress {
        let all = digest(&SHA256, &[&self.digest.to_le_bytes(), chunk.as_ref()].concat());
        let digest = u64::from_le_bytes(*all.as_ref().first_chunk().expect("SHA-256 has 32 bytes"));
        Progress { chunks: self.chunks + 1, digest }
    }

    pub fn note(self, table: &Target) -> String {
        format!("{}-{:x}-{}", self.chunks, self.digest, version_of(table))
    }

    /// With the table's version, unless the loader of version 2 left it.
    fn of_note(note: &str) -> Option<(Progress, Option<&str>)> {
        let mut parts = note.splitn(3, '-');
        let (chunks, digest) = (parts.next()?.parse().ok()?, u64::from_str_radix(parts.next()?, 16).ok()?);
        Some((Progress { chunks, digest }, parts.next()))
    }

    /// Which of the producers sends its last chunk.
    fn producer(self) -> usize {
        ((self.chunks - 1) % PRODUCERS as u64) as usize
    }
}

struct Producer {
    name: String,
    /// Of the last append that is known to be stored.
    last_sequence: Option<u64>,
    /// By earlier runs.
    stored: Progress,
}

pub struct AppendName {
    pub producer: String,
    pub sequence: u64,
    /// The sequence of the producer's append before this one.
    pub follows: Option<u64>,
}

/// One start of the loader.
pub struct Run {
    pub generation: u64,
    /// It has all that earlier runs stored.
    pub snapshot: u64,
    producers: Vec<Producer>,
}

impl Run {
    pub async fn first(client: &Client, table: &Target, load: &str) -> anyhow::Result<Run> {
        Run::begin(client, table, load, 1).await
    }

    /// Stops all earlier runs.
    pub async fn take_over(client: &Client, table: &Target, load: &str) -> anyhow::Result<Run> {
        let (found, name) = (fence_all(client, table, load, 0).await?, &table.name);
        if found.iter().any(|it| it.generation == 0 && it.latest.is_some()) {
            bail!(
                "load {load} was begun by an earlier version, and cannot be resumed; \
                 load the rows that {name} lacks, or make it anew and load them all"
            );
        }
        // If only some of its producers have been forgotten, nobody knows which of their chunks are stored.
        ensure!(
            found.iter().all(|it| it.generation > 0),
            "{name} knows of no load {load}; check the name, the table and the cluster"
        );
        // Two runs that begin at once must not share a generation.
        let step = 1 + u64::from(rand::random::<u32>());
        let last = found.iter().fold(0, |last, it| it.generation.max(last));
        Run::begin(client, table, load, last.checked_add(step).context("the load has no generation left")?)
            .await
    }

    async fn begin(client: &Client, table: &Target, load: &str, generation: u64) -> anyhow::Result<Run> {
        let mut run = Run { generation, snapshot: 0, producers: Vec::new() };
        for (name, Fenced { latest, .. }) in
            names(load).zip(fence_all(client, table, load, generation).await?)
        {
            let (mut last_sequence, mut stored) = Default::default();
            if let Some(latest) = latest {
                let version;
                (stored, version) = Progress::of_note(&latest.note)
                    .with_context(|| format!("another sender has used the producer {name}"))?;
                ensure!(
                    version.is_none_or(|it| it == version_of(table)),
                    "{} has been replaced since load {load} stored its rows, so it lacks them; load again without --resume",
                    table.name
                );
                (last_sequence, run.snapshot) = (Some(latest.sequence), run.snapshot.max(latest.snapshot));
            }
            run.producers.push(Producer { name, last_sequence, stored });
        }
        Ok(run)
    }

    /// Whether a later run has begun. It sends nothing until it has fenced all the producers, so one of them tells.
    pub async fn is_overtaken(&self, client: &Client, table: &Target) -> Result<bool, Failure> {
        Ok(fence(client, table, self.producers[0].name.clone(), 0).await?.generation > self.generation)
    }

    /// Earlier runs have stored nothing after so many chunks.
    pub fn furthest(&self) -> u64 {
        self.producers.iter().fold(0, |chunks, producer| producer.stored.chunks.max(chunks))
    }

    /// The last note that earlier runs left with the producer of the chunk that `progress` ends with.
    pub fn stored_by_producer_of(&self, progress: Progress) -> Progress {
        self.producers[progress.producer()].stored
    }

    /// For the append that `progress` ends with. Its producer's last one must have been acknowledged.
    pub fn name_append(&self, progress: Progress) -> AppendName {
        let Producer { name, last_sequence, .. } = &self.producers[progress.producer()];
        let sequence = last_sequence.map_or(0, |last| last + 1).max(progress.chunks - 1);
        AppendName { producer: name.clone(), sequence, follows: *last_sequence }
    }

    pub fn note_acknowledged(&mut self, progress: Progress) {
        self.producers[progress.producer()].last_sequence = Some(self.name_append(progress).sequence);
    }

    /// Whether the table still has every append that was acknowledged.
    pub async fn is_kept(&self, client: &Client, table: &Target) -> Result<bool, Failure> {
        let checks = self
            .producers
            .iter()
            .map(|it| has_reached(client, table, &it.name, (self.generation, it.last_sequence)));
        Ok(!try_join_all(checks).await?.contains(&false))
    }
}

/// Whether the catalog has the producer's fence of this `generation`, and its append of this `sequence`.
async fn has_reached(
    client: &Client,
    table: &Target,
    producer: &str,
    (generation, sequence): (u64, Option<u64>),
) -> Result<bool, Failure> {
    let now = fence(client, table, producer.into(), 0).await?;
    Ok(now.generation >= generation && now.latest.map(|it| it.sequence) >= sequence)
}

/// A look-up table's next version gets its producers and their notes, but not its rows. This is as much of its id as fits.
fn version_of(table: &Target) -> String {
    format!("{:x}", peer::id_from_client(table.id).0 % (1 << 20))
}

fn names(load: &str) -> impl Iterator<Item = String> {
    (0..PRODUCERS).map(move |number| format!("load-{load}-{number}"))
}

async fn fence_all(
    client: &Client,
    table: &Target,
    load: &str,
    generation: u64,
) -> Result<Vec<Fenced>, Failure> {
    try_join_all(names(load).map(|name| fence(client, table, name, generation))).await
}

async fn fence(
    client: &Client,
    table: &Target,
    producer: String,
    generation: u64,
) -> Result<Fenced, Failure> {
    client.anywhere().fence((&table.name, table.id), &producer, generation).await
}
