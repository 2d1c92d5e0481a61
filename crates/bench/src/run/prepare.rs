//! Gets a loaded cluster, doing only what an earlier run has not.

use std::path::Path;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::feed::{Feeder, STRIPE_SECONDS};
use super::watch::Pace;
use super::{Run, Settings, Slow};
use crate::cluster::{Cluster, can_drag};
use crate::crew::Crew;
use crate::error::{At, Error};
use crate::ledger::{self, Ledger, Receipts};
use crate::load::{self, Loader};
use crate::logs::{History, Switches};
use crate::mix;
use crate::progress::Progress;
use crate::report::{Health, Loading};

const MOST_SMALL_ROWS: u64 = 10_000_000;
/// A small append spends its time waiting for syncs, so it takes many at once to keep a cluster busy.
const SMALL_APPENDS_AT_ONCE: usize = 512;
const SMALL_APPENDS_OF_A_MACHINE: usize = 8;
/// Rollups whose number stays the same for this long are not waited for.
const ROLLUPS_STUCK_SECONDS: f64 = 10.0;
/// Mirrors are sent in the background, and take longer.
const MIRRORS_STUCK_SECONDS: f64 = 60.0;
/// A feed that takes this much longer than its speed says has other stripes than a real one, if they close by age.
const TOO_LATE: f64 = 1.1;

/// The `--stripe-seconds` of each start of the cluster. A new feed is loaded in a start of its own, with stripes that age
/// as much faster as it is sent.
pub fn stripe_ages(settings: &Settings, scratch: &Path) -> Result<(Option<u32>, Option<u32>), Error> {
    if settings.cluster.is_some()
        || settings.dev_flags.iter().any(|flag| flag.starts_with("--stripe-seconds"))
    {
        return Ok((None, None));
    }
    let ledger = Ledger::open(&settings.dir.as_deref().unwrap_or(scratch).join(ledger::FILE), settings.seed)?;
    let loaded = (ledger.layers > 0).then_some(ledger.past);
    let feed = settings.past(loaded, settings.peers)?.feed;
    let loading = feed.filter(|_| loaded.is_none()).map(|feed| STRIPE_SECONDS.div_ceil(feed.speed));
    Ok((loading, feed.map(|_| STRIPE_SECONDS)))
}

pub async fn cluster(
    settings: &Settings,
    scratch: &Path,
    stripe_seconds: Option<u32>,
    progress: &Progress,
) -> Result<Cluster, Error> {
    if let Some(path) = &settings.cluster {
        return Ok(Cluster::attach(&client::Description::file(path))?.or_token(settings.token.as_deref()));
    }
    let binary =
        settings.binary.clone().map_or_else(std::env::current_exe, Ok).at(Path::new("this binary"))?;
    let mut flags = settings.dev_flags.clone();
    flags.extend(settings.cell_size.map(|size| format!("--cell-size={size}")));
    flags.extend(stripe_seconds.map(|seconds| format!("--stripe-seconds={seconds}")));
    let kinds = settings.slow_kinds(settings.rough && can_drag(&binary)?)?;
    let drags = settings.distant || kinds.iter().any(|&kind| kind != Slow::Frozen);
    flags.extend(drags.then(|| "--drag".into()));
    progress.say(format_args!("Starting {} peers", settings.peers));
    Cluster::start(&binary, settings.dir.as_deref().unwrap_or(scratch), settings.peers, &flags).await
}

impl Run {
    /// How loading went, if any was needed.
    pub(super) async fn load(&mut self) -> Result<Vec<Loading>, Error> {
        let in_doubt = self.resolve_doubts().await?;
        let layer = self.crew.announce(|| self.ledger.layers).await?;
        let Settings { rows, small_rows, more_rows, .. } = self.settings;
        let (rows, small_rows) = match (layer, more_rows) {
            (0, _) => (rows, small_rows.unwrap_or(MOST_SMALL_ROWS.min(rows / 10)).min(rows)),
            (_, Some(_)) if in_doubt => return Err(Error::InDoubt),
            (_, Some(rows)) => (rows, 0),
            (_, None) => {
                self.say(format_args!("Using the {} rows that are loaded already", self.ledger.rows()));
                self.settle().await?;
                return Ok(Vec::new());
            }
        };
        if layer == 0 && self.crew.leads() {
            self.create_tables().await?;
        }
        self.ledger.layers += 1;
        let (peers, machines, seed) = (self.roster.peers(), self.roster.machines(), self.ledger.seed);
        self.say(format_args!(
            "Loading {rows} rows with seed {seed} into {peers} peers on {machines} machines"
        ));
        let each = (SMALL_APPENDS_AT_ONCE / machines).max(SMALL_APPENDS_OF_A_MACHINE);
        let producers = self.crew.me() * each..(self.crew.me() + 1) * each;
        if let Some(feed) = self.ledger.past.feed {
            let mut senders = self.world.senders(feed);
            senders.retain(|sender| self.roster.sender_of(Switches::only(sender.switch)) == self.crew.me());
            let feeder = Feeder { feed, senders, producers };
            let feeding = async |loader, crew: &mut Crew| feeder.load(loader, crew).await;
            let fed = self.measure("feed", rows, feeding).await?;
            let planned = feed.time_to_send(feed.length()).as_secs_f64();
            if let Some(fed) = fed.as_ref().filter(|fed| fed.usage.seconds > planned * TOO_LATE + 1.0) {
                let speed = f64::from(feed.speed) * planned / fed.usage.seconds;
                self.say(format_args!(
                    "The feed reached a speed of only {speed:.0}, so stripes may have closed early"
                ));
            }
            self.resolve_doubts().await?;
            return Ok(Vec::from_iter(fed));
        }
        let History { mut bulk, mut small } = self.world.layer(layer, rows, small_rows, peers);
        for appends in [&mut bulk, &mut small] {
            appends.retain(|append| self.roster.sender_of(append.switches) == self.crew.me());
            appends.shrink_to_fit();
        }
        let first = (u64::from(layer) << 32) + 1;
        let window = self.settings.load_window.map_or_else(load::usual_window, |rows| rows.max(1) as u32);

        let bulk = async |loader: Loader, _: &mut Crew| loader.bulk(bulk, window, first).await;
        let bulk = self.measure("bulk load", rows - small_rows, bulk).await?;
        let small = async |loader: Loader, _: &mut Crew| loader.small(small, producers, first).await;
        let small = self.measure("small appends", small_rows, small).await?;
        self.resolve_doubts().await?;
        Ok(bulk.into_iter().chain(small).collect())
    }

    async fn create_tables(&self) -> Result<(), Error> {
        self.progress.begin("creating tables", 0);
        let schema = match &self.settings.schema {
            Some(path) => std::fs::read_to_string(path).at(path)?,
            None => mix::SCHEMA.into(),
        };
        let limit = Duration::from_secs(self.settings.load_limit);
        let creating = timeout(limit, load::create_tables(&self.client, &schema));
        let created = self.interrupted.run_until_cancelled(creating).await.ok_or(Error::Interrupted)?;
        created.unwrap_or(Err(Error::Schema(client::Failure::TimedOut(limit))))
    }

    /// Sends the appends again that were never acknowledged, and says whether any still are not.
    pub(super) async fn resolve_doubts(&mut self) -> Result<bool, Error> {
        let mut doubts = self.crew.announce(|| self.ledger.doubts.clone()).await?;
        if doubts.is_empty() {
            return Ok(false);
        }
        self.say(format_args!("Sending {} appends again; one: {}", doubts.len(), doubts[0].why));
        self.progress.begin("appends in doubt", 0);
        let senders = self.open_ledger().await?;
        self.ledger.doubts.clear();
        doubts.retain(|doubt| {
            let usual = self.roster.sender_of(doubt.append.switches);
            self.crew.me() == if senders.contains(&usual) { usual } else { senders[0] }
        });
        let stop = self.stop_after(Duration::ZERO);
        let receipts = self.loader(stop).resolve(doubts).await;
        self.book(&senders, receipts).await?;
        self.crew.announce(|| !self.ledger.doubts.is_empty()).await
    }

    async fn measure(
        &mut self,
        phase: &'static str,
        planned: u64,
        load: impl AsyncFnOnce(Loader, &mut Crew) -> Receipts,
    ) -> Result<Option<Loading>, Error> {
        if planned == 0 {
            return Ok(None);
        }
        let (senders, before) = (self.open_ledger().await?, self.ledger.rows());
        let pacing = self.ledger.past.feed.map_or(Duration::ZERO, |feed| feed.time_to_send(feed.length()));
        let stop = self.stop_after(pacing.saturating_add(Duration::from_secs(self.settings.load_limit)));
        self.progress.begin(phase, planned);
        self.watch.set(Pace::Usual);
        self.monitor.lap();
        let receipts = load(self.loader(stop.clone()), &mut self.crew).await;
        let cut_short = stop.is_cancelled() || !receipts.doubts.is_empty();
        self.book(&senders, receipts).await?;
        // Peers work for other machines' appends too, so their time counts until the last is done.
        let cut_short = self.crew.agree(cut_short, |all| all.values().any(|&cut| cut)).await?;
        let (usage, loaded) = (self.usage(self.monitor.lap()).await, Instant::now());
        let rows = self.ledger.rows() - before;
        if cut_short {
            self.mishap(format!("the {phase} ended after {rows} of {planned} rows"));
        }
        self.settle().await?;
        let (settled_after_seconds, storage) = (loaded.elapsed().as_secs_f64(), self.storage().await);
        let loading = Loading { phase, rows, usage, settled_after_seconds, storage };
        self.say(&loading);
        Ok(Some(loading))
    }

    /// Waits for the work that follows a load: until no rollup or mirror is pending or those that are stay so, and the disks have kept their size
    /// for a second.
    pub(super) async fn settle(&mut self) -> Result<(), Error> {
        self.progress.begin("settling", 0);
        let (began, limit) = (Instant::now(), Duration::from_secs(self.settings.settle_limit));
        self.watch.set(Pace::Keen);
        let mut before = 0;
        while self.crew.announce(|| began.elapsed() < limit && !self.interrupted.is_cancelled()).await? {
            let now = self.storage().await.disk_bytes;
            let samples = self.watch.since(began);
            let pending = goes_on(&samples, |it| it.rollups_pending, ROLLUPS_STUCK_SECONDS)
                || goes_on(&samples, |it| it.mirrors_pending, MIRRORS_STUCK_SECONDS);
            if self.crew.announce(|| !pending && now.abs_diff(before) <= before / 500).await? {
                return Ok(());
            }
            before = now;
            sleep(Duration::from_secs(1)).await;
        }
        self.say(format_args!("The cluster has not come to rest in {:.0?}; going on", began.elapsed()));
        Ok(())
    }
}

fn goes_on(samples: &[Health], pending: fn(&Health) -> u64, stuck_seconds: f64) -> bool {
    let Some(last) = samples.last() else { return true };
    let mut unchanged = samples.iter().rev().take_while(|sample| pending(sample) == pending(last));
    pending(last) > 0 && !unchanged.any(|sample| last.at_seconds - sample.at_seconds >= stuck_seconds)
}
