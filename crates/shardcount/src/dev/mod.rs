//! `shardcount dev`: a whole cluster on this machine, a process for each peer.

mod ports;

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bench::client::{Client, Failure, Patience, Trust};
use serde_json::Value;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::ports::Claim;
use crate::config::{ConfigDir, DESCRIPTION, PeerFile, Site, Tuning};
use crate::daemon;

const START_LIMIT: Duration = Duration::from_secs(300);
const RESTART_LIMIT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);
/// Both are short, so that repair can be watched.
const GRACE_MS: u64 = 15_000;
const SCRUB_MS: u64 = 600_000;

#[derive(clap::Args)]
pub struct Args {
    /// How many peers; a stripe needs 14
    #[arg(long, value_name = "N", default_value_t = 28)]
    peers: usize,
    /// Where the cluster lives. Given again, it brings the same cluster back
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Let a benchmark or a test slow each peer's disk and link, through the file that cluster.json names as its `drag`
    #[arg(long)]
    drag: bool,
    #[command(flatten)]
    tuning: Tuning,
}

/// The peers that still run. Each ends with its index, and with how it died unless we stopped it.
type Running = JoinSet<(usize, Option<ExitStatus>)>;

pub fn run(args: Args) -> anyhow::Result<()> {
    daemon::raise_file_limit()?;
    // One thread: the kernel ends a peer when the thread that started it ends.
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let stop = bench::cluster::interruption();
        let mut running = Running::new();
        let outcome = stop.run_until_cancelled(supervise(args, &mut running, &stop)).await;
        stop.cancel();
        running.join_all().await;
        outcome.unwrap_or(Ok(()))
    })
}

async fn supervise(args: Args, running: &mut Running, stop: &CancellationToken) -> anyhow::Result<()> {
    fs::create_dir_all(args.dir.join("logs"))
        .with_context(|| format!("cannot make {}", args.dir.display()))?;
    let home = args.dir.canonicalize()?;
    let dir = ConfigDir(home.join("config"));
    let fresh = !dir.0.exists();
    let (files, _claim) = if fresh {
        let claim = Claim::new(args.peers, &dir.0)?;
        let sites = claim.first_ports().take(args.peers).enumerate().map(|(index, port)| Site {
            first: (Ipv4Addr::LOCALHOST, port).into(),
            domain: format!("p{index}"),
        });
        let settings = peer::Settings { grace_ms: GRACE_MS, scrub_ms: SCRUB_MS, ..Default::default() };
        (dir.found(sites.collect(), &home, settings, &args.tuning.sharing_this_machine(args.peers))?, claim)
    } else {
        let files = dir.read()?;
        ensure!(files.len() == args.peers, "this cluster was made with --peers {}", files.len());
        let claim = Claim::again(files.iter().map(|file| file.http.port()))?;
        (dir.tune(files, &home, &args.tuning)?, claim)
    };
    _ = fs::remove_file(home.join(DESCRIPTION));

    let program = std::env::current_exe()?;
    let mut entries = Vec::new();
    for (index, file) in files.iter().enumerate() {
        let (mut argv, drag) = (dir.argv(file, &program), home.join(format!("{}.drag", file.name())));
        if args.drag {
            _ = fs::remove_file(&drag);
            argv.extend(["--drag".into(), drag.clone()]);
        }
        let child = spawn(&argv, file, &home)?;
        entries.push(dir.describe(file, &argv, child.id()));
        if args.drag {
            entries[index]["drag"] = serde_json::to_value(drag)?;
        }
        let ending = watch(child, stop.clone());
        running.spawn(async move { (index, ending.await) });
    }

    let mut alive: Vec<usize> = (0..files.len()).collect();
    let (token, trust) = (dir.root_token()?, Trust::try_from(dir.authority()?)?);
    let (mut waiting, limit) = (true, if fresh { START_LIMIT } else { RESTART_LIMIT });
    loop {
        tokio::select! {
            ready = tokio::time::timeout(limit, ready(&files, (&token, &trust), alive.clone())), if waiting => {
                if ready.is_err() {
                    ensure!(!fresh, "the peers formed no cluster; see {}/logs", home.display());
                    // Whoever is to mend it needs the addresses and the token.
                    eprintln!("The cluster is not whole; see `shardcount status` and {}/logs.", home.display());
                }
                dir.publish(&home, entries.drain(..))?;
                eprintln!("{} peers are up; see {}. Ctrl-C stops them.", alive.len(), home.join(DESCRIPTION).display());
                waiting = false;
            }
            Some(Ok((index, Some(status)))) = running.join_next() => {
                let log = log_path(&home, &files[index]);
                alive.retain(|&other| other != index);
                // An old cluster is meant to outlast the loss of a peer. A new one that loses any is misconfigured.
                if waiting && (fresh || alive.is_empty()) {
                    bail!("p{index} did not start ({status}):\n{}", fs::read_to_string(log)?);
                }
                eprintln!("p{index} ended ({status}); its log is {}", log.display());
            }
            // Peers may have been started again by hand, so their ports stay claimed.
            else => std::future::pending().await,
        }
    }
}

/// Runs the peers whose files are in `dir`, until it is interrupted or all have ended.
pub async fn keep_running(dir: &ConfigDir, home: &Path) -> anyhow::Result<()> {
    let (files, program) = (dir.read()?, std::env::current_exe()?);
    let (stop, mut running) = (bench::cluster::interruption(), Running::new());
    for (index, file) in files.iter().enumerate() {
        let ending = watch(spawn(&dir.argv(file, &program), file, home)?, stop.clone());
        running.spawn(async move { (index, ending.await) });
    }
    eprintln!("Running {} peers; their logs are in {}/logs.", files.len(), home.display());
    while let Some(ended) = running.join_next().await {
        if let (index, Some(status)) = ended? {
            eprintln!("{} ended ({status})", files[index].name());
        }
    }
    ensure!(stop.is_cancelled(), "every peer has ended; see {}/logs", home.display());
    Ok(())
}

fn log_path(home: &Path, file: &PeerFile) -> PathBuf {
    home.join(format!("logs/{}.log", file.name()))
}

fn spawn(argv: &[PathBuf], file: &PeerFile, home: &Path) -> anyhow::Result<Child> {
    fs::create_dir_all(&file.dir)?;
    let log = File::options().create(true).append(true).open(log_path(home, file))?;
    Command::new(&argv[0])
        .args(&argv[1..])
        .env(daemon::PARENT, std::process::id().to_string())
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(log)
        .spawn()
        .with_context(|| format!("cannot start {}", file.name()))
}

/// SIGKILL is how a peer is meant to stop, and it also works on one that is frozen.
async fn watch(mut child: Child, stop: CancellationToken) -> Option<ExitStatus> {
    match stop.run_until_cancelled(child.wait()).await {
        Some(status) => status.ok(),
        None => {
            _ = child.kill().await;
            None
        }
    }
}

/// Waits until the living peers are up and in groups. The catalog must have all its voters, too.
/// One peer is asked, since its status is a survey of all the others.
async fn ready(files: &[PeerFile], (token, trust): (&str, &Trust), alive: Vec<usize>) {
    let first = &files[alive[0]];
    let once = Patience { retry_for: Duration::ZERO, ..Patience::RELAXED };
    let client = Client::trusting(Some(trust.clone()), vec![first.http.to_string()], token).with(once);
    let formed = |status: Value| {
        status["peers"]["up"].as_u64() >= Some(alive.len() as u64)
            && status["groups"].as_u64() > Some(0)
            && status["catalog"]["robust"] == true
    };
    // Only a peer that has caught up can know that the root token has been revoked.
    let revoked = |failure| matches!(failure, Failure::Refused { status: 401, .. });
    while !client.status().await.map_or_else(revoked, formed) {
        tokio::time::sleep(POLL).await;
    }
}
