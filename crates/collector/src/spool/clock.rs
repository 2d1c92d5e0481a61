//! When each listener started, by the cluster's clocks, which dates its records.
//!
//! A chunk has that time if it was known when the chunk was made. For those made earlier, the time is saved once it is learned.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use format::Kind;
use ring::digest::{SHA256, digest};
use tokio::time::{sleep, timeout};

use super::key::Key;
use super::{Source, Spool};
use crate::counters::Counters;
use crate::dating::{MOST_ERROR_MICROS, time_of};
use crate::record::Time;
use crate::saved;

const FILE: &str = "spool-starts";
/// The latest are last.
const KIND: Kind<Vec<(Run, Time)>> = Kind::first(FILE, 1);
const MOST_SAVED: usize = 1024;
const WAIT_FOR_DISK: Duration = Duration::from_secs(2);
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// One listener in one process.
type Run = [u8; 16];

fn run_of(key: &Key, source: &Source) -> Run {
    let hash = digest(&SHA256, &format::encode(&(FILE, key, source.protocol, source.listen)));
    *hash.as_ref().first_chunk().expect("it has 32 bytes")
}

impl Spool {
    /// So that a listener knows the time before a cut, though it has had nothing to append.
    pub async fn learn_the_time(&self, source: &Source, counters: &Counters) {
        let mut backoff = flow::Backoff::doubling(SHORTEST_PAUSE, LONGEST_PAUSE);
        loop {
            if let Some(now) = self.peer.checked_now().await {
                let run_for = counters.started.elapsed() * self.peer.host().wall_clock_pace();
                return self.note_start(source, counters, time_of(now - run_for)).await;
            }
            sleep(backoff.next_pause()).await;
        }
    }

    /// Returns once a later run could date all records that have come so far, unless the disk fails or hangs.
    pub async fn note_start(&self, source: &Source, counters: &Counters, start: Time) {
        let _turn = self.saving_a_start.lock().await;
        if counters.witnessed_start.lock().replace(start).is_some() || counters.received.get() == 0 {
            return;
        }
        let (host, started) = (self.peer.host(), counters.started);
        let own_start = time_of(host.wall_clock() - started.elapsed() * host.wall_clock_pace());
        let lead = own_start.micros() - start.micros();
        self.clock_lead.fetch_max(if lead.unsigned_abs() > MOST_ERROR_MICROS { lead } else { 0 }, Relaxed);
        let save = async {
            let mut starts = self.saved_starts().await;
            starts.push((run_of(&self.key, source), start));
            let bytes = saved::first_record(KIND, &&starts[starts.len().saturating_sub(MOST_SAVED)..]);
            if let Err(error) = self.on_disk(move |disk| saved::replace(disk, FILE, &bytes).map(drop)).await {
                tracing::warn!(file = FILE, %error, "a listener cannot save the time of its start");
            }
        };
        _ = timeout(WAIT_FOR_DISK, save).await;
    }

    /// Of the earlier run whose files have this key.
    pub(super) async fn start_of(&self, key: &Key, source: &Source) -> Option<Time> {
        let run = run_of(key, source);
        self.saved_starts().await.into_iter().find(|it| it.0 == run).map(|(_, start)| start)
    }

    async fn saved_starts(&self) -> Vec<(Run, Time)> {
        let read = self.read_file(FILE.into()).await.unwrap_or_default();
        saved::parse(KIND, &read).ok().flatten().unwrap_or_default().0
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_starts_keep_their_shape() {
        format::shape::check(super::KIND);
    }
}
