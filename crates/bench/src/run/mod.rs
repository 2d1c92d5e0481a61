//! One run: load, then the timed part, then the check of every answer.
//!
//! Every machine goes through the same steps, in step with its [`crew`](crate::crew). Each sends the rows of its own
//! peers' switches, hits its own peers, and checks a share of all rows. The leader also keeps the ledger, seats the
//! analysts and writes the report. A run on one machine is that with a crew of one.
//!
//! Nothing is checked while the clock runs, because the checker would take the cluster's cores. By the time
//! it starts the appends have been acknowledged, so the ledger says exactly what each snapshot held.
//!
//! Every step has a time limit, and a cluster that fails in any way still gets its report.

mod analysts;
mod check;
mod conditions;
mod export;
mod faults;
mod feed;
mod monitor;
mod prepare;
mod producers;
mod roster;
mod schedule;
mod settings;
mod timed;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use client::Client;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

pub use settings::{Settings, Slow};

use crate::cluster::{Cluster, interruption};
use crate::crew::{Crew, Machine, Meeting};
use crate::error::{At, Error};
use crate::ledger::{self, Ledger, Page, Receipts};
use crate::load::Loader;
use crate::logs::World;
use crate::progress::Progress;
use crate::report::{Facts, Report, Storage, Usage};
use monitor::Monitor;
use roster::{Card, Roster};
use watch::{Pace, Watch};

/// How long requests under way are waited for after Ctrl-C.
const LAST_MOMENT: Duration = Duration::from_secs(5);

struct Run {
    /// With the leader's seed.
    settings: Settings,
    crew: Crew,
    roster: Roster,
    /// This machine's part of it.
    cluster: Arc<Cluster>,
    /// Of all peers.
    client: Client,
    world: Arc<World>,
    ledger: Ledger,
    monitor: Monitor,
    progress: Arc<Progress>,
    watch: Arc<Watch>,
    interrupted: CancellationToken,
    /// What went otherwise than it was asked for.
    mishaps: Vec<String>,
    /// They end with the run.
    chores: JoinSet<()>,
}

/// The leader's report. Ctrl-C ends the timed part early, with a report of what was asked until then, unchecked.
pub async fn run(settings: &Settings) -> Result<Option<Report>, Error> {
    settings.validate()?;
    let interrupted = interruption();
    let scratch = tempfile::Builder::new().prefix("shardcount-bench-").tempdir().at(&std::env::temp_dir())?;
    let assemble = async |stripe_seconds| {
        let assembling = Run::assemble(settings, scratch.path(), stripe_seconds, interrupted.clone());
        interrupted.run_until_cancelled(assembling).await.ok_or(Error::Interrupted)?
    };
    let (age_for_a_feed, usual_age) = prepare::stripe_ages(settings, scratch.path())?;
    let mut run = assemble(age_for_a_feed.or(usual_age)).await?;

    let loading = run.load().await?;
    if age_for_a_feed.is_some() && !interrupted.is_cancelled() {
        let mishaps = std::mem::take(&mut run.mishaps);
        run.cluster.stop();
        drop(run);
        run = Run { mishaps, ..assemble(usual_age).await? };
        run.settle().await?;
    }
    let (loaded_rows, idle) = (run.ledger.rows(), run.idle().await?);
    let timed = run.timed_part().await?;
    let storage = run.storage().await;
    let status = run.watch.status();
    // The check can have the cores and the memory of a cluster that is the run's own.
    if run.cluster.stop() {
        run.chores.abort_all();
    }
    let began = Instant::now();
    let mut outcomes = run.check(timed.asked).await?;
    let Run { settings, crew, roster, world, ledger, mut mishaps, chores, .. } = run;
    let leads = crew.leads();
    drop(chores);
    crew.part().await;
    if !leads {
        return Ok(None);
    }
    let check_seconds = began.elapsed().as_secs_f64();
    if let Some(dir) = &settings.export {
        let snapshot = outcomes.iter().find_map(|outcome| outcome.snapshot).unwrap_or(u64::MAX);
        export::export(&world, &Page::entries(&ledger.pages), snapshot, dir)?;
    }
    if let Some(doubt) = ledger.doubts.first() {
        let (count, why) = (ledger.doubts.len(), &doubt.why);
        mishaps
            .push(format!("{count} appends are unacknowledged, for the next run to send again; one: {why}"));
    }
    let closing_counts = outcomes.split_off(timed.queries);
    let facts = Facts {
        settings,
        data_seed: ledger.seed,
        past: ledger.past,
        machines: roster.machines(),
        peers: roster.peers(),
        loaded_rows,
        loading,
        idle,
        appends: timed.appends,
        faults: timed.faults,
        usage: timed.usage,
        storage,
        health: timed.health,
        status,
        check_seconds,
        mishaps,
    };
    Ok(Some(Report::new(facts, outcomes, closing_counts)))
}

impl Run {
    async fn assemble(
        settings: &Settings,
        scratch: &std::path::Path,
        stripe_seconds: Option<u32>,
        interrupted: CancellationToken,
    ) -> Result<Run, Error> {
        let progress = Arc::new(Progress::default());
        let cluster = Arc::new(prepare::cluster(settings, scratch, stripe_seconds, &progress).await?);
        cluster.ask_if_any_is_revoked().await?;
        let meeting = Meeting {
            token: cluster.token(),
            me: settings.machine,
            machines: settings.machines,
            place: settings.meet.as_deref(),
            terms: settings.terms(),
            limit: Duration::from_secs(settings.meet_limit),
            progress: &progress,
            interrupted: &interrupted,
        };
        let mut crew = meeting.hold().await?;
        let mut ledger = match crew.leads() {
            true => Ledger::open(&cluster.file().with_file_name(ledger::FILE), settings.seed)?,
            false => Ledger::default(),
        };
        let card = Card::new(&cluster, crew.door());
        let loaded = (ledger.layers > 0).then_some(ledger.past);
        let (cards, seed, data_seed, loaded, newest_snapshot) = crew
            .agree(card, |cards| (cards, settings.seed, ledger.seed, loaded, ledger.newest_snapshot()))
            .await?;
        progress.saw(newest_snapshot);
        let roster = Roster::new(cards, settings.machines - settings.bystanders);
        ledger.past = settings.past(loaded, roster.peers())?;
        let span = settings.span.or(Some(ledger.past.span));
        let settings =
            Settings { seed, span, slow: settings.slow_kinds(roster.can_drag())?, ..settings.clone() };
        let client = cluster.client_of(roster.addresses());
        let (watch, mut chores) = (Arc::new(Watch::default()), JoinSet::new());
        if crew.leads() {
            let absent: Vec<_> =
                (0..settings.machines).filter(|&at| roster.peers_of(at).is_empty()).collect();
            if !absent.is_empty() {
                progress.say(format_args!("Going on without the machines {absent:?}, which did not come"));
            }
            chores.spawn(watch.clone().keep(cluster.client_of(roster.addresses())));
            let watch = watch.clone();
            chores.spawn(progress.clone().narrate(move || watch.describe()));
        }
        let (world, monitor) = (Arc::new(ledger.past.world(data_seed)), Monitor::start(&cluster, &progress));
        let mishaps = Vec::new();
        Ok(Run {
            settings,
            crew,
            roster,
            cluster,
            client,
            world,
            ledger,
            monitor,
            progress,
            watch,
            interrupted,
            mishaps,
            chores,
        })
    }

    fn say(&self, line: impl std::fmt::Display) {
        if self.crew.leads() {
            self.progress.say(line);
        }
    }

    fn mishap(&mut self, what: String) {
        self.say(&what);
        self.mishaps.push(what);
    }

    /// Cancelled after `limit`, or by an interruption.
    fn stop_after(&mut self, limit: Duration) -> CancellationToken {
        let stop = self.interrupted.child_token();
        let timer = stop.clone();
        self.chores.spawn(async move {
            sleep(limit).await;
            timer.cancel();
        });
        stop
    }

    /// Cancelled once requests that were under way at `stop` have had their time.
    fn abandon_after(&mut self, stop: &CancellationToken) -> CancellationToken {
        let abandon = CancellationToken::new();
        let after = |token: CancellationToken, time| async move {
            token.cancelled().await;
            sleep(time).await;
        };
        let grace = after(stop.clone(), Duration::from_secs(self.settings.grace));
        let (last_moment, timer) = (after(self.interrupted.clone(), LAST_MOMENT), abandon.clone());
        self.chores.spawn(async move {
            tokio::select! { () = grace => {}, () = last_moment => {} }
            timer.cancel();
        });
        abandon
    }

    fn loader(&mut self, stop: CancellationToken) -> Loader {
        let (world, client, progress) = (self.world.clone(), self.client.clone(), self.progress.clone());
        Loader {
            world,
            client,
            progress,
            abandon: self.abandon_after(&stop),
            stop,
            table_ids: Arc::default(),
        }
    }

    /// Waits for all machines, and names those that may append from now on. [`Run::book`] must follow.
    async fn open_ledger(&mut self) -> Result<Vec<Machine>, Error> {
        self.ledger.expect_appends(self.logs_now())?;
        self.workers().await
    }

    /// Puts what became of all machines' appends into the ledger.
    async fn book(&mut self, senders: &[Machine], receipts: Receipts) -> Result<(), Error> {
        let all = self.crew.gather((Page::fill(self.crew.me(), &receipts.entries), receipts.doubts)).await;
        let lost: Vec<_> = senders.iter().filter(|machine| !all.contains_key(machine)).collect();
        if self.crew.leads() && !lost.is_empty() {
            self.ledger.lose_track(self.logs_now());
            self.mishap(format!("the machines {lost:?} were lost with their receipts"));
        }
        for (pages, doubts) in all.into_values() {
            self.ledger.pages.extend(pages);
            self.ledger.doubts.extend(doubts);
        }
        self.ledger.save()
    }

    /// Waits for all machines, and names the workers that are still there.
    async fn workers(&mut self) -> Result<Vec<Machine>, Error> {
        let present = self.crew.roll_call().await?;
        let (there, gone): (Vec<_>, Vec<_>) =
            self.roster.workers.iter().partition(|&at| present.contains(at));
        let missing = format!("the machines {gone:?} are gone, and their switches silent");
        if !gone.is_empty() && !self.mishaps.contains(&missing) {
            self.mishap(missing);
        }
        Ok(there)
    }

    /// Adds up all machines' usage, for the leader.
    async fn usage(&mut self, own: Usage) -> Usage {
        self.crew.gather(own).await.into_values().reduce(Usage::beside).unwrap_or_default()
    }

    async fn storage(&mut self) -> Storage {
        let machines = self.crew.gather((self.cluster.mirror_bytes(), self.cluster.disk_bytes())).await;
        let status = self.watch.status();
        let mirrors = |name: &str| status["mirrors"][name].as_u64().unwrap_or(0);
        Storage {
            disk_bytes: machines.values().map(|&(mirrors, all)| all.saturating_sub(mirrors)).sum(),
            csv_bytes: self.ledger.csv_bytes(),
            mirror_bytes: machines.values().map(|&(mirrors, _)| mirrors).sum(),
            mirrors_kept: mirrors("kept"),
            mirrors_wanted: mirrors("wanted"),
        }
    }

    async fn idle(&mut self) -> Result<Option<Usage>, Error> {
        let Some(seconds) = self.settings.idle else { return Ok(None) };
        self.progress.begin("idle", 0);
        self.watch.set(Pace::Never);
        self.crew.roll_call().await?;
        self.monitor.lap();
        self.stop_after(Duration::from_secs(seconds)).cancelled().await;
        let usage = self.usage(self.monitor.lap()).await;
        self.say(format_args!("Idle: {usage}"));
        Ok(Some(usage))
    }
}
