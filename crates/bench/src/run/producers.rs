//! The switches, each sending what it has every five seconds: its traffic, and then its errors.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::timed::Stage;
use crate::ledger::Receipts;
use crate::load::Loader;
use crate::logs::{Append, SWITCHES, Switches, Table, spaced_switches};
use crate::report::{Appends, Waits};

/// A switch that was held up catches up in appends of at most this size.
const MOST_ROWS: f64 = 100_000.0;
/// Keeps connections within a process's limit on files while a cluster stalls. Waiting for a turn counts as
/// waiting for the acknowledgement.
const MOST_IN_FLIGHT: usize = 4_096;

/// How some switches fared.
#[derive(Default, Serialize, Deserialize)]
pub struct Sent {
    rows: u64,
    attempts: u64,
    refused: u64,
    /// Without end for an append that was never acknowledged.
    waits_ms: Vec<f32>,
}

impl FromIterator<Sent> for Sent {
    fn from_iter<I: IntoIterator<Item = Sent>>(parts: I) -> Sent {
        parts.into_iter().fold(Sent::default(), |mut all, part| {
            all.rows += part.rows;
            all.attempts += part.attempts;
            all.refused += part.refused;
            all.waits_ms.extend(part.waits_ms);
            all
        })
    }
}

pub fn sum_up(Sent { rows, attempts, refused, waits_ms }: Sent, seconds: f64, period: Duration) -> Appends {
    // What came after a switch's last turn is not sent, which is half a period's rows on average.
    let seconds = (seconds - period.as_secs_f64() / 2.0).max(0.0);
    Appends { rows, seconds, attempts, refused, waits: Waits::of(waits_ms.into_iter().map(f64::from)) }
}

/// The producer and the sequence of one switch's append. The sequence is made from the logs' time, so that it keeps rising
/// in later runs on the same cluster.
fn identity(append: &Append) -> (String, u64) {
    (format!("switch-{}", append.switches.first), append.arrival.end as u64 * 2 + append.table as u64)
}

struct Producers {
    stage: Arc<Stage>,
    loader: Loader,
    turns: Semaphore,
    /// Rows a second, if all switches on all machines sent.
    rate: f64,
    period: Duration,
}

/// Has these switches append until the stage stops, and returns once the last is acknowledged or abandoned.
pub async fn produce(
    stage: &Arc<Stage>,
    loader: Loader,
    switches: impl Iterator<Item = u16>,
    producers: u16,
    rate: u64,
    period: Duration,
) -> (Receipts, Sent) {
    let (stage, turns) = (stage.clone(), Semaphore::new(MOST_IN_FLIGHT));
    let sending: Vec<u16> = spaced_switches(producers).collect();
    let sends = |id: &u16| sending.binary_search(id).is_ok();
    let share: f64 = sending.iter().map(|&id| loader.world.share(Switches::only(id))).sum();
    let producers = Arc::new(Producers { stage, loader, turns, rate: rate as f64 / share, period });
    let switches: JoinSet<_> =
        switches.filter(|id| rate > 0 && sends(id)).map(|id| producers.clone().switch(id)).collect();
    let (receipts, sent): (Vec<_>, Vec<_>) = switches.join_all().await.into_iter().unzip();
    (receipts.into_iter().collect(), sent.into_iter().collect())
}

impl Producers {
    async fn switch(self: Arc<Self>, id: u16) -> (Receipts, Sent) {
        let Producers { stage, loader, turns, rate, period } = &*self;
        let switches = Switches::only(id);
        let rows_a_milli = rate / 1e3 * loader.world.share(switches);
        // A machine's switches have neighbouring ids, and must not all send at the same moment.
        let phase = (f64::from(id) * std::f64::consts::GOLDEN_RATIO).fract().max(1.0 / f64::from(SWITCHES));
        let mut due = stage.began + period.mul_f64(phase);
        // Fractions of a row carry over. They start out spread, so that they do not all ripen together.
        let mut unsent = [(f64::from(id) * std::f64::consts::SQRT_2).fract(); 2];
        let (mut since, mut receipts, mut sent) = (stage.logs_began, Receipts::default(), Sent::default());
        while stage.wait_until(due).await {
            let now = stage.logs_time(Instant::now()).max(since + 1);
            for (table, unsent) in Table::ALL.into_iter().zip(&mut unsent) {
                *unsent += rows_a_milli * table.share() * (now - since) as f64;
                let rows = unsent.floor().min(MOST_ROWS);
                *unsent -= rows;
                if rows == 0.0 {
                    continue;
                }
                let append = Append { table, switches, arrival: since..now, rows: rows as u32 };
                let (producer, sequence) = identity(&append);
                let began = Instant::now();
                let _turn = turns.acquire().await;
                let Some(attempts) = loader.send(append, &producer, sequence, &mut receipts).await else {
                    sent.waits_ms.push(f32::INFINITY);
                    return (receipts, sent);
                };
                sent.rows += rows as u64;
                sent.attempts += u64::from(attempts.made);
                sent.refused += u64::from(attempts.refused);
                sent.waits_ms.push(began.elapsed().as_secs_f32() * 1e3);
            }
            since = now;
            due += *period;
            while due < Instant::now() {
                due += *period;
            }
        }
        (receipts, sent)
    }
}
