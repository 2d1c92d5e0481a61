//! Rough conditions: peers that freeze, peers on a slow disk or link, and peers that die. Each machine hits its own.

use std::ops::Range;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::conditions::{Ration, distance_ms};
use super::schedule::Blow;
use super::timed::Stage;
use crate::cluster::Cluster;
use crate::error::Error;
use crate::logs::Random;
use crate::report::{Fault, FaultKind};

/// How often a starved peer's processor time is looked at.
const LOOK: Duration = Duration::from_millis(2);

struct Trouble<'a> {
    stage: &'a Stage,
    cluster: &'a Cluster,
    distant: bool,
    log: Mutex<Vec<Fault>>,
}

/// Deals those of the blows that fall on this machine's peers, which have the numbers `own`, until the stage stops.
/// Then it puts every peer back. It returns what it did, and what it could not.
pub async fn trouble(
    stage: &Stage,
    cluster: &Cluster,
    own: Range<usize>,
    distant: bool,
    blows: impl Iterator<Item = Blow>,
) -> (Vec<Fault>, Vec<String>) {
    let trouble = Trouble { stage, cluster, distant, log: Mutex::default() };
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
    async fn deal(&self, peer: usize, Blow { time, peer: number, kind, seed }: Blow) -> Result<(), Error> {
        let end = self.stage.start + time.end;
        let distance = self.distant.then(|| distance_ms(number));
        match kind {
            FaultKind::Frozen => {
                self.keep_freezing(peer, end, &mut Random::seed_from_u64(seed)).await;
                Ok(())
            }
            // A failing hard disk, or a cheap memory card.
            FaultKind::SlowDisk => {
                self.drag(
                    peer,
                    kind,
                    json!({"seek_ms": 10, "sync_ms": 200, "disk_kib_s": 10 << 10}),
                    distance,
                    end,
                )
                .await
            }
            // A congested line of 10 Mbit/s.
            FaultKind::SlowLink => {
                self.drag(peer, kind, json!({"round_trip_ms": 200, "link_kib_s": 1220}), distance, end).await
            }
            FaultKind::Starved => self.starve(peer).await,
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

    /// Stops the peer whenever it has had its ration, until the stage stops.
    async fn starve(&self, peer: usize) -> Result<(), Error> {
        self.note(peer, FaultKind::Starved);
        let (mut ration, mut frozen) = (Ration::default(), None);
        let (mut then, mut used_then) = (Instant::now(), self.cluster.processor_time(peer)?);
        while self.stage.wait_until(then + LOOK).await {
            let (now, used) = (Instant::now(), self.cluster.processor_time(peer)?);
            if ration.allows(now - then, used.saturating_sub(used_then)) {
                frozen = None;
            } else {
                frozen.get_or_insert_with(|| self.cluster.freeze(peer));
            }
            (then, used_then) = (now, used);
        }
        Ok(())
    }

    /// A distant peer keeps its `distance` meanwhile, and afterwards.
    async fn drag(
        &self,
        peer: usize,
        kind: FaultKind,
        mut slowness: Value,
        distance: Option<u32>,
        end: Instant,
    ) -> Result<(), Error> {
        self.note(peer, kind);
        if let Some(distance) = distance {
            slowness["round_trip_ms"] =
                (slowness["round_trip_ms"].as_u64().unwrap_or(0) + u64::from(distance)).into();
        }
        let afterwards = distance.map(|distance| json!({"round_trip_ms": distance}));
        let _dragged = self.cluster.drag(peer, &slowness, afterwards)?;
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
