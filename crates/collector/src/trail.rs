//! What a listener's next run must know of this one's last moments: how many records were in memory alone, and which
//! datagrams have come.
//!
//! A step is appended soon after each change and before each append, and is not synced. A datagram is named by a hash of its
//! sender, its header, its length and 16 bits of a hash of the rest, which are too few to find a record by.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use format::Kind;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::StartError;
use crate::counters::Counters;
use crate::saved::{self, SavedFile};

pub const KIND: Kind<Step> = Kind::first("trail", 1);
const BETWEEN_STEPS: Duration = Duration::from_millis(100);
const MOST_DATAGRAMS: usize = 10_000;
/// The file is then written anew.
const MOST_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct Step {
    queued: u64,
    /// Those since the step before.
    datagrams: Vec<u64>,
}

/// The side of the trail that the socket's thread sees.
#[derive(Default)]
pub struct Trail {
    /// The records that the last run had in memory alone when it ended.
    pub left_queued: u64,
    /// The last run's latest datagrams.
    inherited: HashSet<u64>,
    /// The latest datagrams, and how many of them the file lacks.
    latest: Mutex<(VecDeque<u64>, usize)>,
    /// It is told of each record that is received.
    pub arrivals: Notify,
}

impl Trail {
    pub async fn read(file: &SavedFile) -> Result<Self, StartError> {
        let mut trail = Self::default();
        let Some((first, rest)) = file.read(KIND).await? else { return Ok(trail) };
        let mut next = Some((first, &rest[..]));
        while let Some((step, rest)) = next {
            next = saved::parse(KIND, rest).ok().flatten();
            trail.left_queued = step.queued;
            step.datagrams.into_iter().for_each(|datagram| trail.note(datagram));
        }
        trail.inherited = trail.latest.get_mut().0.iter().copied().collect();
        if let records @ 1.. = trail.left_queued {
            tracing::warn!(
                file = file.name(),
                records,
                "a listener's last run ended before it had committed or spooled all its records"
            );
        }
        Ok(trail)
    }

    pub fn came_in_the_last_run(&self, datagram: u64) -> bool {
        self.inherited.contains(&datagram)
    }

    pub fn note(&self, datagram: u64) {
        let (latest, unsaved) = &mut *self.latest.lock();
        if latest.len() == MOST_DATAGRAMS {
            latest.pop_front();
        }
        latest.push_back(datagram);
        *unsaved = latest.len().min(*unsaved + 1);
    }

    fn take(&self, all: bool) -> Vec<u64> {
        let (latest, unsaved) = &mut *self.latest.lock();
        let saved = latest.len() - std::mem::take(unsaved);
        latest.iter().skip(if all { 0 } else { saved }).copied().collect()
    }
}

/// The side of the trail that writes its file.
pub struct Keeper {
    file: SavedFile,
    counters: Arc<Counters>,
    /// The number of queued records in the file's last step.
    saved: AtomicU64,
}

impl Keeper {
    pub fn new(file: SavedFile, counters: Arc<Counters>) -> Arc<Self> {
        Arc::new(Self { file, saved: counters.trail.left_queued.into(), counters })
    }

    /// Writes the trail for as long as `intake` runs.
    pub async fn keep(self: Arc<Self>, intake: impl Future<Output = ()>) {
        let steps = async {
            loop {
                self.step();
                sleep(BETWEEN_STEPS).await;
                if self.saved.load(Relaxed) == 0 && self.counters.queued() == 0 {
                    self.counters.trail.arrivals.notified().await;
                }
            }
        };
        tokio::select! {
            () = intake => {}
            () = steps => {}
        }
        self.catch_up().await;
        self.file.sync().await;
    }

    /// Afterwards the file has every datagram so far, unless the disk is slow or fails.
    pub async fn catch_up(&self) {
        self.file.settle().await;
        if self.step() {
            self.file.settle().await;
        }
    }

    /// Whether it has begun a write.
    fn step(&self) -> bool {
        let (queued, trail) = (self.counters.queued(), &self.counters.trail);
        let has_news = queued != self.saved.load(Relaxed) || trail.latest.lock().1 > 0;
        let Some(writer) = self.file.writer().filter(|_| has_news) else { return false };
        let is_anew = writer.length().is_none_or(|length| length >= MOST_BYTES);
        let bytes = saved::first_record(KIND, &Step { queued, datagrams: trail.take(is_anew) });
        self.saved.store(queued, Relaxed);
        if is_anew {
            writer.replace(bytes)
        } else {
            writer.append(bytes)
        }
        true
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_trail_keeps_its_shape() {
        format::shape::check(super::KIND);
    }
}
