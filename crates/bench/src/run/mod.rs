//! One run: load, then the timed part, then the check of every answer.
//!
//! Nothing is checked while the clock runs, because the checker would take the cluster's cores. By the time
//! it starts every append has been acknowledged, so the ledger says exactly what each snapshot held.

mod analysts;
mod check;
mod export;
mod faults;
mod monitor;
mod prepare;
mod producers;
mod settings;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::SeedableRng;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use settings::{Settings, Slow};

use crate::client::{Client, Patience};
use crate::cluster::{Cluster, interruption};
use crate::error::{At, Error};
use crate::ledger::Ledger;
use crate::logs::{HOUR, Millis, Random, World};
use crate::mix::{Query, Question, Span};
use crate::report::{Appends, Report, Storage};
use monitor::Monitor;

/// What the analysts, the producers and the faults of a timed part share.
struct Stage {
    world: Arc<World>,
    /// The producers'.
    client: Client,
    /// With connections of its own, as analysts do not wait for a switch's.
    analyst: Client,
    query_options: serde_json::Value,
    whole_hours: bool,
    began: Instant,
    /// The logs' time at `began`.
    logs_began: Millis,
    /// The highest snapshot that any client has been given.
    newest_snapshot: AtomicU64,
    stop: CancellationToken,
}

impl Stage {
    fn logs_time(&self, at: Instant) -> Millis {
        self.logs_began + (at - self.began).as_millis() as Millis
    }

    fn draw(&self, query: &'static Query, span: Span, due: Instant, random: &mut Random) -> Question {
        let question = Question::draw(query, span, self.logs_time(due), &self.world, random);
        let floor = |time: Millis| time - time.rem_euclid(HOUR);
        match self.whole_hours {
            true => {
                Question { time: floor(question.time.start)..floor(question.time.end) + HOUR, ..question }
            }
            false => question,
        }
    }

    fn saw(&self, snapshot: u64) {
        self.newest_snapshot.fetch_max(snapshot, Ordering::SeqCst);
    }

    /// False if the timed part ends first.
    async fn wait_until(&self, at: Instant) -> bool {
        self.stop.run_until_cancelled(tokio::time::sleep_until(at)).await.is_some()
            && !self.stop.is_cancelled()
    }

    async fn wait(&self, duration: Duration) -> bool {
        self.wait_until(Instant::now() + duration).await
    }
}

/// Ctrl-C during the timed part ends it early, with a report of what was asked until then.
pub async fn run(settings: &Settings) -> Result<Report, Error> {
    let queries = settings.chosen_queries()?;
    let interrupted = interruption();
    let scratch = tempfile::Builder::new().prefix("shardcount-bench-").tempdir().at(&std::env::temp_dir())?;
    let ready = interrupted.run_until_cancelled(async {
        let cluster = Arc::new(prepare::cluster(settings, scratch.path()).await?);
        let slow = settings.slow_kinds(cluster.peers().iter().all(|peer| peer.drag.is_some()))?;
        let monitor = Monitor::start(&cluster);
        let (ledger, loading) = prepare::ledger(settings, &cluster, &monitor).await?;
        Ok::<_, Error>((cluster, slow, monitor, ledger, loading))
    });
    let (cluster, slow, monitor, mut ledger, loading) = ready.await.ok_or(Error::Interrupted)??;
    let settings = &Settings { slow, ..settings.clone() };
    let loaded_rows = ledger.rows();

    let stage = Arc::new(Stage {
        world: Arc::new(World::new(ledger.seed)),
        client: cluster.client().with(Patience::EAGER),
        analyst: cluster.client().with(Patience::EAGER),
        query_options: settings.query_options(),
        whole_hours: settings.whole_hours,
        began: Instant::now(),
        logs_began: ledger.now,
        newest_snapshot: ledger.entries.iter().map(|entry| entry.snapshot).max().unwrap_or(0).into(),
        stop: interrupted.child_token(),
    });
    monitor.lap();
    let desk = analysts::Desk::open().at(scratch.path())?;
    let (mut asked, appends, faults) =
        timed_part(settings, queries, &stage, &desk, &cluster, &mut ledger).await?;
    let usage = monitor.lap();
    let first_snapshot = asked.iter().find_map(|asked| Some(asked.answer.as_ref().ok()?.snapshot));

    let timed = asked.len();
    asked.extend(desk.run(analysts::count_everything(stage.clone(), ledger.now)).await);
    let storage = Storage { disk_bytes: cluster.disk_bytes(), csv_bytes: ledger.csv_bytes() };
    let peers = cluster.peers().len();
    drop((monitor, cluster));

    let mut outcomes = tokio::task::block_in_place(|| check::check(&stage.world, &ledger, asked));
    if let Some(dir) = &settings.export {
        let snapshot = first_snapshot.unwrap_or(u64::MAX);
        tokio::task::block_in_place(|| export::export(&stage.world, &ledger, snapshot, dir))?;
    }
    let closing_counts = outcomes.split_off(timed);
    let (settings, data_seed) = (settings.clone(), ledger.seed);
    let facts = crate::report::Facts {
        settings,
        data_seed,
        peers,
        loaded_rows,
        loading,
        appends,
        faults,
        usage,
        storage,
    };
    Ok(Report::new(facts, outcomes, closing_counts))
}

async fn timed_part(
    settings: &Settings,
    queries: Vec<&'static Query>,
    stage: &Arc<Stage>,
    desk: &analysts::Desk,
    cluster: &Cluster,
    ledger: &mut Ledger,
) -> Result<(Vec<analysts::Asked>, Option<Appends>, Vec<crate::report::Fault>), Error> {
    let count = settings.query_count();
    let append_rate = if count == 0 { 0 } else { settings.append_rate };
    let ledger_path = prepare::ledger_path(cluster);
    if append_rate > 0 {
        std::fs::remove_file(&ledger_path).at(&ledger_path)?;
    }
    // Queries start once every producer has sent for the first time.
    let start = stage.began + if append_rate > 0 { producers::PERIOD } else { Duration::ZERO };
    let mut random = Random::seed_from_u64(settings.seed ^ ledger.now as u64);
    let fault_random = Random::from_rng(&mut random);

    let asking = desk.run({
        let (stage, times, rate) = (stage.clone(), settings.one_at_a_time, settings.rate);
        async move {
            let asked = match times {
                Some(times) => analysts::one_at_a_time(&stage, start, &queries, times, &mut random).await,
                None => analysts::open_loop(&stage, start, &queries, count, rate, &mut random).await,
            };
            stage.stop.cancel();
            asked
        }
    });
    let appending = producers::produce(stage, append_rate);
    let troubling = faults::trouble(stage, start, cluster, settings, fault_random);
    let (asked, produced, faults) = tokio::join!(asking, appending, troubling);

    let (entries, appends) = produced?;
    ledger.record(entries);
    ledger.write(&ledger_path)?;
    Ok((asked, appends, faults?))
}
