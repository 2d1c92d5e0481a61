//! Rough conditions: peers that freeze, peers on a slow disk or link, and peers that die. Each machine hits its own.

use std::ops::Range;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::schedule::Blow;
use super::timed::Stage;
use crate::cluster::Cluster;
use crate::error::Error;
use crate::logs::Random;
use crate::report::{Fault, FaultKind};

struct Trouble<'a> {
    stage: &'a Stage,
    cluster: &'a Cluster,
    log: Mutex<Vec<Fault>>,
}

/// Deals those of the blows that fall on this machine's peers, which have the numbers `own`, until the stage stops.
/// Then it puts every peer back. It returns what it did, and what it could not.
pub async fn trouble(
    stage: &Stage,
    cluster: &Cluster,
    own: Range<usize>,
    blows: impl Iterator<Item = Blow>,
) -> (Vec<Fault>, Vec<String>) {
    let trouble = Trouble { stage, cluster, log: Mutex::default() };
    let (mut blows, mut dealt, mut outcomes) = (blows.peekable(), FuturesUnordered::new(), Vec::new());
    while let Some(next) = blows.peek() {
        tokio::select! {
            Some(outcome) = dealt.next() => outcomes.push(outcome),
            going_on = stage.wait_until(stage.start + next.time.start) => match blows.next() {
                _ if !going_on => break,
                Some(blow) if own.contains(&blow.peer) => dealt.push(trouble.deal(blow.peer - own.start, blow)),
                _ => {}
            }
        }
    }
    outcomes.extend(dealt.collect::<Vec<_>>().await);
    let failures = outcomes.into_iter().filter_map(Result::err);
    (trouble.log.into_inner(), failures.map(|error| format!("a fault went wrong: {error}")).collect())
}

impl Trouble<'_> {
    async fn deal(&self, peer: usize, Blow { time, kind, seed, .. }: Blow) -> Result<(), Error> {
        let end = self.stage.start + time.end;
        match kind {
            FaultKind::Frozen => {
                self.keep_freezing(peer, end, &mut Random::seed_from_u64(seed)).await;
                Ok(())
            }
            // A failing hard disk, or a cheap memory card.
            FaultKind::SlowDisk => {
                self.drag(peer, kind, json!({"seek_ms": 10, "sync_ms": 200, "disk_kib_s": 10 << 10}), end)
                    .await
            }
            // A congested line of 10 Mbit/s.
            FaultKind::SlowLink => {
                self.drag(peer, kind, json!({"round_trip_ms": 200, "link_kib_s": 1220}), end).await
            }
            FaultKind::Killed | FaultKind::KilledAndWiped | FaultKind::Lost => {
                self.die(peer, kind, end).await
            }
        }
    }

    async fn keep_freezing(&self, peer: usize, end: Instant, random: &mut Random) {
        while Instant::now() < end && !self.stage.stop.is_cancelled() {
            let until = Instant::now() + Duration::from_millis(random.random_range(1_000..=10_000));
            self.note(peer, FaultKind::Frozen);
            let frozen = self.cluster.freeze(peer);
            self.stage.wait_until(until.min(end)).await;
            drop(frozen);
            // Long enough to be taken for healthy again, which is what makes the next freeze hurt.
            let awake = Duration::from_millis(random.random_range(200..=2_000));
            self.stage.wait_until(end.min(Instant::now() + awake)).await;
        }
    }

    async fn drag(&self, peer: usize, kind: FaultKind, slowness: Value, end: Instant) -> Result<(), Error> {
        self.note(peer, kind);
        let _dragged = self.cluster.drag(peer, &slowness)?;
        self.stage.wait_until(end).await;
        Ok(())
    }

    async fn die(&self, peer: usize, kind: FaultKind, end: Instant) -> Result<(), Error> {
        self.note(peer, kind);
        self.cluster.kill(peer).await;
        let wiped = if kind == FaultKind::Killed { Ok(()) } else { self.cluster.empty_disk(peer).await };
        self.stage.wait_until(end).await;
        wiped.and(self.cluster.restart(peer))
    }

    fn note(&self, peer: usize, kind: FaultKind) {
        let (at_seconds, peer) =
            (self.stage.began.elapsed().as_secs_f64(), self.cluster.peers()[peer].id.clone());
        self.log.lock().push(Fault { at_seconds, peer, kind, was_leader: None });
    }
}
