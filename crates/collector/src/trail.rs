//! What a listener's next run must know of this one's last moments: how many records were not committed yet, and which
//! datagrams have come.
//!
//! A step is appended soon after each change, and is not synced. A datagram is named by a hash of its sender, its header
//! and its length, so the file tells nothing of any record.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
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
    /// The records that the last run had received and not seen committed when it ended.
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
                "a listener's last run ended before it had committed all its records"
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

/// Writes the trail for as long as `delivery` runs.
pub async fn keep(file: SavedFile, counters: Arc<Counters>, delivery: impl Future<Output = ()>) {
    let mut saved = counters.trail.left_queued;
    let steps = async {
        loop {
            step(&file, &counters, &mut saved);
            sleep(BETWEEN_STEPS).await;
            if saved == 0 && counters.queued() == 0 {
                counters.trail.arrivals.notified().await;
            }
        }
    };
    tokio::select! {
        () = delivery => {}
        () = steps => {}
    }
    file.settle().await;
    step(&file, &counters, &mut saved);
    file.sync().await;
}

/// `saved` is the number of queued records in the file's last step.
fn step(file: &SavedFile, counters: &Counters, saved: &mut u64) {
    let queued = counters.queued();
    let has_news = queued != *saved || counters.trail.latest.lock().1 > 0;
    let Some(writer) = file.writer().filter(|_| has_news) else { return };
    let is_anew = writer.length().is_none_or(|length| length >= MOST_BYTES);
    let bytes = saved::first_record(KIND, &Step { queued, datagrams: counters.trail.take(is_anew) });
    *saved = queued;
    if is_anew { writer.replace(bytes) } else { writer.append(bytes) }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_trail_keeps_its_shape() {
        format::shape::check(super::KIND);
    }
}
