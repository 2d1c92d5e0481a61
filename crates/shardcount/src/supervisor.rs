//! Running the peers of one directory as child processes, for `dev`, `host` and `join`.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use client::{Client, Description, Policy};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::config::{ConfigDir, DESCRIPTION, PeerFile};
use crate::daemon;
use crate::stopping::STOP_LIMIT;

const START_LIMIT: Duration = Duration::from_secs(300);
const RESTART_LIMIT: Duration = Duration::from_secs(30);
pub const POLL: Duration = Duration::from_millis(100);
pub const ONCE: Policy = Policy { retry_for: Duration::ZERO, ..Policy::RELAXED };

pub struct Supervisor {
    pub home: PathBuf,
    pub dir: ConfigDir,
    /// Whether the directory had no peers when this process began.
    pub fresh: bool,
    /// Whether this process has made the cluster's files, and so has its first seed found it.
    pub founds: bool,
    /// Whether other machines must come before the peers are ready, which may take any time.
    pub awaits_others: bool,
    /// Whether the whole cluster stops with this process, so that its peers have nobody to hand their duties to.
    pub is_whole_cluster: bool,
    /// The peers that still run. Each ends with its index, and with how it died unless we stopped it.
    running: JoinSet<(usize, Option<ExitStatus>)>,
    /// Those of them that have listeners. They stop first, since they need the others to commit their last records.
    listening: TaskTracker,
    stop: CancellationToken,
}

impl Supervisor {
    /// Does `work` until it fails or is interrupted, and then stops the peers that it started.
    pub fn run(home: &Path, work: impl AsyncFnOnce(&mut Self) -> anyhow::Result<()>) -> anyhow::Result<()> {
        daemon::raise_file_limit()?;
        fs::create_dir_all(home.join("logs")).with_context(|| format!("cannot make {}", home.display()))?;
        let home = home.canonicalize()?;
        // `revoke` locks the directory itself, and `invite` its `config`.
        let in_use = File::open(home.join("logs"))?;
        // One that was killed a moment ago may still have it.
        let mut tries = 0..20;
        while let Err(TryLockError::WouldBlock) = in_use.try_lock() {
            ensure!(tries.next().is_some(), "the peers of {} are running already", home.display());
            std::thread::sleep(Duration::from_millis(100));
        }
        // One thread: the kernel ends a peer when the thread that started it ends.
        crate::connect::block_on(async {
            let (dir, stop) = (ConfigDir(home.join("config")), bench::cluster::interruption());
            let mut this = Self {
                home,
                fresh: !dir.0.exists(),
                founds: false,
                awaits_others: false,
                is_whole_cluster: false,
                dir,
                running: JoinSet::new(),
                listening: TaskTracker::new(),
                stop: stop.clone(),
            };
            let outcome = stop.run_until_cancelled(work(&mut this)).await;
            stop.cancel();
            this.listening.close();
            this.running.join_all().await;
            outcome.unwrap_or(Ok(()))
        })
    }

    /// Starts the peers, and writes `cluster.json` with this token once those that live are `ready`. Returns only
    /// if that fails.
    pub async fn keep(
        &mut self,
        files: &[PeerFile],
        (token, drag): (&str, bool),
        ready: impl AsyncFn(Vec<&PeerFile>),
    ) -> anyhow::Result<()> {
        let (home, fresh) = (self.home.clone(), self.fresh);
        // The file shows that the peers are up, so it goes. But its marks must outlast a start that is cut short.
        let aside = home.join(DESCRIPTION).with_extension("earlier");
        _ = fs::rename(home.join(DESCRIPTION), &aside);
        if fresh {
            _ = fs::remove_file(&aside);
        }
        let earlier = Description::read(&aside).ok();
        let revoked = Vec::from_iter(earlier.into_iter().flat_map(|it| it.peers).filter(|peer| peer.revoked));
        let is_revoked = |file: &PeerFile| revoked.iter().any(|peer| peer.id == file.name());
        let (mut entries, any_listens) = (Vec::new(), files.iter().any(|file| !file.listeners.is_empty()));
        crate::huge_pages::ask_for(files.len());
        for (index, file) in files.iter().enumerate() {
            let mut entry = self.start(index, file, drag, any_listens || !self.is_whole_cluster)?;
            if is_revoked(file) {
                entry["revoked"] = true.into();
            }
            entries.push(entry);
        }

        let first_seed = files.iter().find(|file| file.is_first_seed());
        if let Some(file) = first_seed.filter(|_| self.founds) {
            tokio::spawn(crate::found::insist(file.peer.clone()));
        }

        let mut alive: Vec<&PeerFile> = files.iter().collect();
        // The first may be shown the token.
        alive.sort_by_key(|file| is_revoked(file));
        let (mut waiting, limit) = (true, if fresh { START_LIMIT } else { RESTART_LIMIT });
        loop {
            tokio::select! {
                ready = tokio::time::timeout(limit, ready(alive.clone())), if waiting => {
                    if ready.is_err() && fresh && self.awaits_others {
                        eprintln!("Still waiting for the cluster to form; see {}/logs.", home.display());
                        continue;
                    }
                    if ready.is_err() {
                        ensure!(!fresh, "the peers formed no cluster; see {}/logs", home.display());
                        // Whoever is to mend it needs the addresses and the token.
                        eprintln!("The cluster is not whole; see `shardcount status` and {}/logs.", home.display());
                        if let Some(file) = first_seed.filter(|file| !file.has_joined()) {
                            let file = self.dir.path(file.peer.id);
                            eprintln!("Only if it has never formed, run `shardcount found --config {}`.", file.display());
                        }
                    }
                    files[0].publish(&home, token, entries.drain(..))?;
                    _ = fs::remove_file(&aside);
                    eprintln!("{} peers are up; see {}. Ctrl-C stops them.", alive.len(), home.join(DESCRIPTION).display());
                    waiting = false;
                }
                Some(Ok((index, Some(status)))) = self.running.join_next() => {
                    let (name, log) = (files[index].name(), log_path(&home, &files[index]));
                    alive.retain(|other| other.name() != name);
                    // An old cluster is meant to outlast the loss of a peer. A new one that loses any is misconfigured.
                    if waiting && (fresh || alive.is_empty()) {
                        bail!("{name} did not start ({status}):\n{}", fs::read_to_string(log)?);
                    }
                    eprintln!("{name} ended ({status}); its log is {}", log.display());
                }
                // Peers may have been started again by hand, so their ports stay claimed.
                else => std::future::pending().await,
            }
        }
    }

    /// Returns the peer's entry in `cluster.json`.
    fn start(
        &mut self,
        index: usize,
        file: &PeerFile,
        drag: bool,
        stops_in_order: bool,
    ) -> anyhow::Result<Value> {
        let mut argv = self.dir.argv(file, &std::env::current_exe()?);
        let drag = drag.then(|| self.home.join(format!("{}.drag", file.name())));
        if let Some(drag) = &drag {
            _ = fs::remove_file(drag);
            argv.extend(["--drag".into(), drag.clone()]);
        }
        let child = spawn(&argv, file, &self.home, stops_in_order)?;
        let mut entry = file.describe(&argv, child.id());
        if let Some(drag) = drag {
            entry["drag"] = serde_json::to_value(drag)?;
        }
        let ending = watch(
            child,
            !file.listeners.is_empty(),
            !self.is_whole_cluster,
            self.listening.clone(),
            self.stop.clone(),
        );
        self.running.spawn(async move { (index, ending.await) });
        Ok(entry)
    }
}

/// Waits until each of these peers is in a cell. That needs no token, and troubles no other machine.
pub async fn placed(files: Vec<&PeerFile>) {
    for file in files {
        let client = Client::new(vec![file.reached_at(file.http).to_string()], "").with(ONCE);
        while client.get("/v1/ready").await.is_err() {
            tokio::time::sleep(POLL).await;
        }
    }
}

fn log_path(home: &Path, file: &PeerFile) -> PathBuf {
    home.join(format!("logs/{}.log", file.name()))
}

fn spawn(argv: &[PathBuf], file: &PeerFile, home: &Path, stops_in_order: bool) -> anyhow::Result<Child> {
    fs::create_dir_all(&file.dir)?;
    let log = File::options().create(true).append(true).open(log_path(home, file))?;
    let mut command = Command::new(&argv[0]);
    // Ctrl-C must then reach only the supervisor.
    if stops_in_order {
        command.process_group(0);
    }
    command
        .args(&argv[1..])
        .env(daemon::PARENT, std::process::id().to_string())
        .env_remove("SHARDCOUNT_TOKEN")
        .env_remove("SHARDCOUNT_JOIN_TOKEN")
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(log)
        .spawn()
        .with_context(|| format!("cannot start {}", file.name()))
}

/// A peer with nothing to commit and nothing to hand over gets SIGKILL, which is the quickest.
fn watch(
    mut child: Child,
    listens: bool,
    hands_over: bool,
    listening: TaskTracker,
    stop: CancellationToken,
) -> impl Future<Output = Option<ExitStatus>> {
    let awaited = listens.then(|| listening.token());
    async move {
        if let Some(status) = stop.run_until_cancelled(child.wait()).await {
            return status.ok();
        }
        if listens {
            ask_to_stop(&mut child).await;
        }
        drop(awaited);
        listening.wait().await;
        if hands_over {
            ask_to_stop(&mut child).await;
        }
        _ = child.kill().await;
        None
    }
}

async fn ask_to_stop(child: &mut Child) {
    if let Some(pid) = child.id().map(|pid| Pid::from_raw(pid.cast_signed())) {
        _ = kill(pid, Signal::SIGTERM).and_then(|()| kill(pid, Signal::SIGCONT));
        _ = tokio::time::timeout(STOP_LIMIT + 10 * POLL, child.wait()).await;
    }
}
