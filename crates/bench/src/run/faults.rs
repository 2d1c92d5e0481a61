//! Rough conditions: peers that freeze, and peers that die.
//!
//! Victims are drawn with no regard to their role or their data. Slow disks and links are left out, since an
//! unprivileged process cannot impose them on another.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::{Settings, Stage};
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
    let slowing = join_all((0..slow).map(|_| trouble.slow_spells(start, Random::from_rng(&mut random))));
    let killing = trouble.deaths(start, Duration::from_secs(settings.outage.into()), random);
    let watching = stage.stop.run_until_cancelled(trouble.watch_leader());
    tokio::join!(slowing, killing, watching).1?;
    Ok(trouble.log.into_inner())
}

impl Trouble<'_> {
    /// Keeps one peer slow, and another every 30 seconds.
    async fn slow_spells(&self, mut spell: Instant, mut random: Random) {
        while self.stage.wait_until(spell).await {
            spell += SLOW_SPELL;
            let Some(peer) = self.choose(&mut random) else { continue };
            while Instant::now() < spell && !self.stage.stop.is_cancelled() {
                let until = Instant::now() + Duration::from_millis(random.random_range(1_000..=10_000));
                self.note(peer, FaultKind::Frozen);
                let frozen = self.cluster.freeze(peer);
                self.stage.wait_until(until.min(spell)).await;
                drop(frozen);
                // Long enough to be taken for healthy again, which is what makes the next freeze hurt.
                let awake = Duration::from_millis(random.random_range(200..=2_000));
                self.stage.wait_until(spell.min(Instant::now() + awake)).await;
            }
            self.victims.lock().remove(&peer);
        }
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
