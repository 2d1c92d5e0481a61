//! Rough conditions: peers that freeze, peers on a slow disk or link, and peers that die.
//!
//! Victims are drawn with no regard to their role or their data.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{Settings, Slow, Stage};
use crate::cluster::Cluster;
use crate::error::Error;
use crate::logs::Random;
use crate::report::{Fault, FaultKind};

const SLOW_SPELL: Duration = Duration::from_secs(30);
/// Twenty times Larchmont's 0.5%.
const DEATHS_A_PEER_AN_HOUR: f64 = 0.1;
/// For a killed process to let go of its ports and files.
const DYING: Duration = Duration::from_millis(300);

struct Trouble<'a> {
    stage: &'a Stage,
    cluster: &'a Cluster,
    /// Peers that are slow or dead, and so not chosen again meanwhile.
    victims: Mutex<BTreeSet<usize>>,
    /// The catalog's leader, as of the latest status that named one.
    leader: Mutex<Option<usize>>,
    log: Mutex<Vec<Fault>>,
}

/// Makes trouble from `start` until the stage stops, and then puts every peer back.
pub async fn trouble(
    stage: &Stage,
    start: Instant,
    cluster: &Cluster,
    settings: &Settings,
    mut random: Random,
) -> Result<Vec<Fault>, Error> {
    if !settings.rough {
        return Ok(Vec::new());
    }
    let trouble = Trouble {
        stage,
        cluster,
        victims: Mutex::default(),
        leader: Mutex::default(),
        log: Mutex::default(),
    };
    let slow = (cluster.peers().len() as f64 * settings.slow_percent / 100.0).ceil() as usize;
    let kinds =
        |nth| settings.slow.iter().copied().cycle().skip(settings.seed as usize % settings.slow.len() + nth);
    let slowing = try_join_all(
        (0..slow).map(|nth| trouble.slow_spells(start, kinds(nth), Random::from_rng(&mut random))),
    );
    let killing = trouble.deaths(start, Duration::from_secs(settings.outage.into()), random);
    let watching = stage.stop.run_until_cancelled(trouble.watch_leader());
    let (slowed, killed, _) = tokio::join!(slowing, killing, watching);
    slowed.and(killed)?;
    Ok(trouble.log.into_inner())
}

impl Trouble<'_> {
    /// Keeps one peer slow, and another every 30 seconds.
    async fn slow_spells(
        &self,
        mut spell: Instant,
        mut kinds: impl Iterator<Item = Slow>,
        mut random: Random,
    ) -> Result<(), Error> {
        while self.stage.wait_until(spell).await
            && let Some(kind) = kinds.next()
        {
            spell += SLOW_SPELL;
            let Some(peer) = self.choose(&mut random) else { continue };
            match kind {
                Slow::Frozen => self.keep_freezing(peer, spell, &mut random).await,
                // A failing hard disk, or a cheap memory card.
                Slow::Disk => {
                    let slowness = json!({"seek_ms": 10, "sync_ms": 200, "disk_kib_s": 10 << 10});
                    self.drag(peer, FaultKind::SlowDisk, slowness, spell).await?;
                }
                // A congested line of 10 Mbit/s.
                Slow::Link => {
                    let slowness = json!({"round_trip_ms": 200, "link_kib_s": 1220});
                    self.drag(peer, FaultKind::SlowLink, slowness, spell).await?;
                }
            }
            self.victims.lock().remove(&peer);
        }
        Ok(())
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

    async fn deaths(&self, start: Instant, outage: Duration, mut random: Random) -> Result<(), Error> {
        if outage.is_zero() {
            return Ok(());
        }
        let hours = 1.0 / (DEATHS_A_PEER_AN_HOUR * self.cluster.peers().len() as f64);
        let gap = outage.min(Duration::from_secs_f64(hours * 3_600.0));
        let mut next = start + gap.mul_f64(random.random_range(0.0..0.5));
        let (mut wipe, mut away) = (random.random(), FuturesUnordered::new());
        loop {
            tokio::select! {
                Some(back) = away.next() => back?,
                going_on = self.stage.wait_until(next) => {
                    if !going_on {
                        return away.try_collect().await;
                    }
                    away.extend(self.choose(&mut random).map(|peer| self.die(peer, outage, wipe)));
                    (next, wipe) = (next + gap, !wipe);
                }
            }
        }
    }

    async fn die(&self, peer: usize, outage: Duration, wipe: bool) -> Result<(), Error> {
        self.note(peer, if wipe { FaultKind::KilledAndWiped } else { FaultKind::Killed });
        self.cluster.kill(peer);
        sleep(DYING).await;
        if wipe {
            tokio::task::block_in_place(|| self.cluster.empty_disk(peer))?;
        }
        self.stage.wait(outage.saturating_sub(DYING)).await;
        self.cluster.restart(peer)?;
        self.victims.lock().remove(&peer);
        Ok(())
    }

    fn choose(&self, random: &mut Random) -> Option<usize> {
        let mut victims = self.victims.lock();
        let peer = (0..self.cluster.peers().len()).filter(|peer| !victims.contains(peer)).choose(random)?;
        victims.insert(peer);
        Some(peer)
    }

    fn note(&self, peer: usize, kind: FaultKind) {
        self.log.lock().push(Fault {
            at_seconds: self.stage.began.elapsed().as_secs_f64(),
            peer: self.cluster.peers()[peer].id.clone(),
            kind,
            was_leader: self.leader.lock().map(|leader| leader == peer),
        });
    }

    async fn watch_leader(&self) {
        for turn in 0.. {
            if let Ok(status) = self.stage.client.at(turn).status().await {
                let id = match &status["catalog"]["leader"] {
                    Value::Number(number) => format!("p{number}"),
                    other => other.as_str().unwrap_or_default().to_owned(),
                };
                if let Some(leader) = self.cluster.peers().iter().position(|peer| peer.id == id) {
                    *self.leader.lock() = Some(leader);
                }
            }
            sleep(Duration::from_secs(1)).await;
        }
    }
}
