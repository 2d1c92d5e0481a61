//! The switches, each sending what it has every five seconds: its traffic, and then its errors.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Stage;
use crate::client::Attempts;
use crate::error::Error;
use crate::ledger::Entry;
use crate::load;
use crate::logs::{Append, SWITCHES, Switches, Table};
use crate::report::{Appends, Waits};

pub const PERIOD: Duration = Duration::from_secs(5);
/// A switch that was held up catches up in appends of at most this size.
const MOST_ROWS: f64 = 100_000.0;
/// Keeps connections within a process's limit on files while a cluster stalls. Waiting for a turn counts as
/// waiting for the acknowledgement.
const MOST_IN_FLIGHT: usize = 4_096;

struct Sent {
    entry: Entry,
    attempts: Attempts,
    wait: Duration,
}

/// Appends `rate` rows a second until the stage stops, and returns once the last has been acknowledged.
pub async fn produce(stage: &Arc<Stage>, rate: u64) -> Result<(Vec<Entry>, Option<Appends>), Error> {
    if rate == 0 {
        return Ok((Vec::new(), None));
    }
    let turns = Arc::new(Semaphore::new(MOST_IN_FLIGHT));
    let mut switches: JoinSet<_> =
        (0..SWITCHES).map(|id| switch(stage.clone(), turns.clone(), id, rate as f64)).collect();
    let mut sent = Vec::new();
    while let Some(finished) = switches.join_next().await {
        sent.extend(finished.expect("a producer does not panic").inspect_err(|_| stage.stop.cancel())?);
    }
    let appends = Appends {
        rows: sent.iter().map(|sent| u64::from(sent.entry.append.rows)).sum(),
        // The first round sends only what came since the start, which is half a period's rows on average.
        seconds: (stage.began.elapsed().saturating_sub(PERIOD / 2)).as_secs_f64(),
        attempts: sent.iter().map(|sent| u64::from(sent.attempts.made)).sum(),
        refused: sent.iter().map(|sent| u64::from(sent.attempts.refused)).sum(),
        waits: Waits::of(sent.iter().map(|sent| sent.wait.as_secs_f64() * 1e3)),
    };
    Ok((sent.into_iter().map(|sent| sent.entry).collect(), Some(appends)))
}

async fn switch(stage: Arc<Stage>, turns: Arc<Semaphore>, id: u16, rate: f64) -> Result<Vec<Sent>, Error> {
    let (producer, switches) = (format!("switch-{id}"), Switches::only(id));
    let rows_a_milli = rate / 1e3 * stage.world.share(switches);
    let phase = f64::from(id + 1) / f64::from(SWITCHES);
    let mut due = stage.began + PERIOD.mul_f64(phase);
    // Fractions of a row carry over. They start out spread, so that they do not all ripen together.
    let mut unsent = [(f64::from(id) * std::f64::consts::SQRT_2).fract(); 2];
    let (mut since, mut sent) = (stage.logs_began, Vec::new());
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
            // Made from the logs' time, so that it keeps rising in later runs on the same cluster.
            let sequence = now as u64 * 2 + table as u64;
            let began = Instant::now();
            let _turn = turns.acquire().await;
            let (entry, attempts) =
                load::send(&stage.world, &stage.client, append, &producer, sequence).await?;
            stage.saw(entry.snapshot);
            sent.push(Sent { entry, attempts, wait: began.elapsed() });
        }
        since = now;
        due += PERIOD;
        while due < Instant::now() {
            due += PERIOD;
        }
    }
    Ok(sent)
}
