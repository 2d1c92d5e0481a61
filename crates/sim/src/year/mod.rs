//! A long life: steady appends under a retention, while peers restart, lose their disks and are replaced.
//!
//! Wall clocks run thousands of times faster than the peers' timers, so a day has as many stripes closed and expired as
//! a slow cluster's would, but far fewer heartbeats. Half of the founders are never harmed, or restarts would hide a leak.

mod sample;

use futures::future::try_join3;
use net::PeerId;
use peer::Settings;

use self::sample::Sample;
use crate::clocks::Clocks;
use crate::dice::Dice;
use crate::disk::Image;
use crate::history::{Ask, Batch, Send};
use crate::table::{self, NAME, Question, Row, Shape};
use crate::world::{Design, Millis, World};

const DAY: Millis = 6000;
const PACE: u32 = (86_400_000 / DAY) as u32;
const PEERS: u32 = 28;
const RETENTION_DAYS: u64 = 14;
/// One retention to fill up, and some to settle and to compare.
pub const LEAST_DAYS: u64 = 6 * RETENTION_DAYS;
/// One fault in so many is the loss of a peer for good.
const REPLACEMENTS: u64 = 4;

/// Says whether every answer was right, and nothing grew.
pub fn run(seed: u64, days: u64) -> bool {
    let dice = Dice::new(seed);
    let catalog = catalog::Settings {
        expected_peers: PEERS,
        stripe_rows: 300,
        voter_grace_ms: DAY / 2,
        rewrite_ms: 7 * DAY,
        ..Default::default()
    };
    let settings = Settings {
        catalog,
        grace_ms: DAY / 2,
        stripe_age_ms: DAY,
        linger_ms: DAY / 10,
        trash_ms: DAY,
        expiry_delay_ms: DAY / 10,
        scrub_ms: 7 * DAY,
        ..Settings::default()
    };
    let clocks = Some(Clocks::draw(&dice, PEERS, PACE));
    let world = World::of(seed, dice, Design { peers: PEERS, newcomers: days as u32, settings, clocks });
    let outcome = world.run(world.live(days * DAY)).and_then(|samples| sample::check_growth(&samples));
    outcome.inspect_err(|how| eprintln!("seed {seed}: {how}")).is_ok()
}

fn is_spared(peer: PeerId) -> bool {
    peer.0 < PEERS && peer.0.is_multiple_of(2)
}

impl World {
    async fn live(&self, until: Millis) -> Result<Vec<Sample>, String> {
        self.found().await?;
        self.change(&format!("ALTER TABLE {NAME} SET (retention = '{RETENTION_DAYS} days')")).await?;
        Ok(try_join3(self.feed(until), self.churn(until), self.sample_daily(until)).await?.2)
    }

    /// Appends about hourly, and checks an answer now and then.
    async fn feed(&self, until: Millis) -> Result<(), String> {
        let mut rows = Vec::new();
        for sequence in (1..).take_while(|_| self.now() < until) {
            let time = self.now() * u64::from(PACE / table::PACE);
            let batch = table::invent(&self.dice, sequence as usize, time, false);
            rows.extend(batch.clone());
            let producer = Some(("switch".into(), sequence));
            // No checker reads the history, which would take more memory than the cluster.
            self.history.take();
            self.history.borrow_mut().batches.push(Batch { rows: batch, producer, snapshot: None });
            let append = async || self.append(self.any_running(), Send { batch: 0, superseded: false }).await;
            self.eventually("an append is acknowledged", async || append().await.then_some(())).await?;
            if self.dice.one_in(8) {
                self.check_an_answer(&mut rows).await?;
            }
            self.sleep(self.dice.roll(0..DAY / 12)).await;
        }
        Ok(())
    }

    /// Forgets those of `rows` that have expired.
    async fn check_an_answer(&self, rows: &mut Vec<Row>) -> Result<(), String> {
        let shapes = Vec::from_iter(Question::SHAPES.into_iter().filter(|&shape| shape != Shape::Sketches));
        let question = Question { shape: self.dice.pick(&shapes), window: None };
        let ask = Ask { question: question.clone(), snapshot: None, routing: Default::default() };
        let place = self
            .eventually("a query is answered", async || self.ask(self.any_running(), ask.clone()).await)
            .await?;
        let answer = self.history.borrow().queries[place].success().expect("it was answered").clone();
        rows.retain(|row| row.ts >= answer.horizon);
        let is_right = answer.grid == question.answer(rows.iter());
        is_right.then_some(()).ok_or_else(|| format!("`{}` is wrong at {} ms", question.sql(), self.now()))
    }

    /// A fault every few days, each once the last has been repaired.
    async fn churn(&self, until: Millis) -> Result<(), String> {
        while self.now() < until {
            self.sleep(self.dice.roll(0..2 * DAY)).await;
            let mortal = self.running().into_iter().filter(|&peer| !is_spared(peer));
            let victim = self.dice.pick(&Vec::from_iter(mortal));
            match self.dice.roll(0..REPLACEMENTS) {
                0 => self.replace_for_good(victim).await?,
                1 => self.interrupt(victim, Some(Image::new())).await,
                _ => self.interrupt(victim, None).await,
            }
            let is_whole = |status: &peer::Status| status.stripes.degraded == 0;
            let whole = async || self.status(self.any_running()).await.filter(is_whole);
            self.eventually("nothing is degraded", whole).await?;
        }
        Ok(())
    }

    /// As often for longer than the grace as not.
    async fn interrupt(&self, peer: PeerId, new_disk: Option<Image>) {
        tracing::warn!(%peer, loses_disk = new_disk.is_some(), "stops");
        match new_disk {
            Some(image) => self.swap_disk(peer, image),
            None => self.cut_power(peer),
        }
        self.sleep(self.dice.roll(0..DAY)).await;
        self.start(peer);
    }

    async fn replace_for_good(&self, peer: PeerId) -> Result<(), String> {
        tracing::warn!(%peer, "is replaced");
        self.swap_disk(peer, Image::new());
        self.enrol();
        let drained = async || self.drain(self.any_running(), peer, true).await.then_some(());
        self.eventually("a lost peer is draining", drained).await?;
        let removed = async || self.remove(self.any_running(), peer).await.then_some(());
        self.eventually("a lost peer is removed", removed).await?;
        // Its address refuses from now on. The wires would otherwise keep every dial to it, and the task that made it.
        self.wires.lock().power_on(peer);
        Ok(())
    }
}
