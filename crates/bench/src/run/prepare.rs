//! Gets a loaded cluster, doing only what an earlier run has not.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::monitor::Monitor;
use super::{Settings, Slow};
use crate::cluster::{Cluster, Description, can_drag};
use crate::error::{At, Error};
use crate::ledger::{Entry, Ledger};
use crate::logs::World;
use crate::report::{Loading, Storage};
use crate::{load, mix};

const MOST_SMALL_ROWS: u64 = 10_000_000;
const SETTLE_LIMIT: Duration = Duration::from_secs(300);

pub async fn cluster(settings: &Settings, scratch: &Path) -> Result<Cluster, Error> {
    if let Some(path) = &settings.cluster {
        return Cluster::attach(&Description::file(path));
    }
    let binary =
        settings.binary.clone().map_or_else(std::env::current_exe, Ok).at(Path::new("this binary"))?;
    let mut flags = settings.dev_flags.clone();
    flags.extend(settings.cell_size.map(|size| format!("--cell-size={size}")));
    let kinds = settings.slow_kinds(settings.rough && can_drag(&binary)?)?;
    flags.extend(kinds.iter().any(|&kind| kind != Slow::Frozen).then(|| "--drag".into()));
    eprintln!("Starting {} peers", settings.peers);
    Cluster::start(&binary, settings.dir.as_deref().unwrap_or(scratch), settings.peers, &flags).await
}

pub fn ledger_path(cluster: &Cluster) -> PathBuf {
    cluster.file().with_file_name("bench.ledger")
}

/// The cluster's ledger, and how loading went if it was needed.
pub async fn ledger(
    settings: &Settings,
    cluster: &Cluster,
    monitor: &Monitor,
) -> Result<(Ledger, Vec<Loading>), Error> {
    if let Some(ledger) = Ledger::read(&ledger_path(cluster))? {
        eprintln!("Using the {} rows that are loaded already", ledger.rows());
        settle(cluster).await;
        return Ok((ledger, Vec::new()));
    }
    let client = cluster.client();
    match &settings.schema {
        Some(path) => load::create_tables(&client, &std::fs::read_to_string(path).at(path)?).await?,
        None => load::create_tables(&client, mix::SCHEMA).await?,
    }
    let world = Arc::new(World::new(settings.seed));
    let small_rows = settings.small_rows.unwrap_or(MOST_SMALL_ROWS.min(settings.rows / 10));
    let history = world.history(settings.rows, small_rows, client.peers());
    let mut ledger = Ledger { seed: settings.seed, now: world.week().end, entries: Vec::new() };

    eprintln!("Loading {} rows with seed {}", settings.rows, settings.seed);
    let bulk = load::bulk(&world, &client, &history.bulk);
    let bulk = measure("bulk load", bulk, cluster, monitor, &mut ledger).await?;
    let small = load::small(&world, &client, history.small);
    let small = measure("small appends", small, cluster, monitor, &mut ledger).await?;
    ledger.write(&ledger_path(cluster))?;
    Ok((ledger, [bulk, small].into_iter().filter(|phase| phase.rows > 0).collect()))
}

async fn measure(
    phase: &'static str,
    load: impl Future<Output = Result<Vec<Entry>, Error>>,
    cluster: &Cluster,
    monitor: &Monitor,
    ledger: &mut Ledger,
) -> Result<Loading, Error> {
    let rows = ledger.rows();
    monitor.lap();
    ledger.record(load.await?);
    let (usage, loaded) = (monitor.lap(), Instant::now());
    settle(cluster).await;
    let storage = Storage { disk_bytes: cluster.disk_bytes(), csv_bytes: ledger.csv_bytes() };
    let settled_after_seconds = loaded.elapsed().as_secs_f64();
    let loading = Loading { phase, rows: ledger.rows() - rows, usage, settled_after_seconds, storage };
    eprintln!("The {phase} took {:.1} s", loading.usage.seconds);
    Ok(loading)
}

/// Waits for the work that follows a load: until no rollup is pending, and the disks have kept their size
/// for a second.
async fn settle(cluster: &Cluster) {
    let (client, deadline) = (cluster.client(), Instant::now() + SETTLE_LIMIT);
    let mut before = cluster.disk_bytes();
    while Instant::now() < deadline {
        sleep(Duration::from_secs(1)).await;
        let pending =
            client.status().await.is_ok_and(|status| status["rollups"]["pending"].as_u64() > Some(0));
        let now = cluster.disk_bytes();
        if !pending && now.abs_diff(before) <= before / 500 {
            return;
        }
        before = now;
    }
    eprintln!("The cluster has not come to rest in {SETTLE_LIMIT:?}; going on");
}
