//! The processes of a cluster on this machine, as `shardcount dev` describes them.
//!
//! Only the processes that `cluster.json` names, or that were started here, are ever signalled.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use client::{Client, Description, Process};
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use parking_lot::Mutex;
use serde_json::Value;
use tokio_util::sync::CancellationToken;

use crate::error::{At, Error};

const START_LIMIT: Duration = Duration::from_secs(300);
const STOP_LIMIT: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(20);

fn check_none_revoked(description: &Description) -> std::io::Result<()> {
    refuse_revoked(description.peers.iter().find(|peer| peer.revoked).map(|peer| &*peer.id))
}

fn refuse_revoked(id: Option<&str>) -> std::io::Result<()> {
    let Some(id) = id else { return Ok(()) };
    Err(std::io::Error::other(format!("{id} is revoked; give --cluster a copy of this file without it")))
}

/// Dropping it stops a cluster that it started, and leaves one that it attached to.
pub struct Cluster {
    file: PathBuf,
    description: Description,
    /// These change when a peer is restarted.
    pids: Mutex<Vec<Pid>>,
    dev: Mutex<Option<Dev>>,
    restarted: Mutex<Vec<Child>>,
}

impl Cluster {
    pub fn attach(file: &Path) -> Result<Cluster, Error> {
        let description = Description::read(file)?;
        check_none_revoked(&description).at(file)?;
        let pids = Mutex::new(description.peers.iter().map(|peer| Pid::from_raw(peer.pid)).collect());
        Ok(Cluster {
            file: file.into(),
            description,
            pids,
            dev: Mutex::default(),
            restarted: Mutex::default(),
        })
    }

    /// Under `host`, only the founder's `cluster.json` has a token.
    #[must_use]
    pub fn or_token(mut self, token: Option<&str>) -> Cluster {
        if let Some(token) = token.filter(|_| self.description.token.is_empty()) {
            self.description.token = token.into();
        }
        self
    }

    /// Runs `binary dev` on `dir`, and waits until the cluster takes requests.
    pub async fn start(binary: &Path, dir: &Path, peers: usize, flags: &[String]) -> Result<Cluster, Error> {
        let (file, log_path) = (dir.join("cluster.json"), dir.join("dev.log"));
        fs::create_dir_all(dir).at(dir)?;
        if let Ok(earlier) = Description::read(&file) {
            if std::net::TcpStream::connect(&earlier.peers[0].http).is_ok() {
                return Err(std::io::Error::other("this cluster is running; attach with --cluster"))
                    .at(&file);
            }
            check_none_revoked(&earlier).at(&file)?;
            fs::remove_file(&file).at(&file)?;
        }
        let mut command = Command::new(binary);
        command.args(["dev", "--peers", &peers.to_string(), "--dir"]).arg(dir).args(flags);
        let mut dev = Dev(spawn(&mut command, &log_path).at(binary)?);
        let deadline = Instant::now() + START_LIMIT;
        while !file.exists() {
            if Instant::now() > deadline || !matches!(dev.0.try_wait(), Ok(None)) {
                let log = fs::read_to_string(&log_path).unwrap_or_default();
                let lines: Vec<&str> = log.lines().collect();
                return Err(Error::NoCluster(lines[lines.len().saturating_sub(10)..].join("\n")));
            }
            tokio::time::sleep(POLL).await;
        }
        let cluster = Cluster::attach(&file)?;
        *cluster.dev.lock() = Some(dev);
        Ok(cluster)
    }

    /// A copy of the file may be from before a revocation.
    pub async fn ask_if_any_is_revoked(&self) -> Result<(), Error> {
        let (addresses, ids) = self.peers().iter().map(|peer| (peer.http.clone(), peer.id.clone())).unzip();
        let client = Client::wary(self.description.authority.clone(), addresses, ids, self.token());
        refuse_revoked(client.first_revoked().await).at(&self.file)
    }

    pub fn token(&self) -> &str {
        &self.description.token
    }

    /// The path of its `cluster.json`.
    pub fn file(&self) -> &Path {
        &self.file
    }

    pub fn peers(&self) -> &[Process] {
        &self.description.peers
    }

    pub fn pids(&self) -> Vec<Pid> {
        self.pids.lock().clone()
    }

    pub fn client(&self) -> Client {
        self.description.client()
    }

    /// With connections of its own to these peers, which may be other machines'.
    pub fn client_of(&self, addresses: Vec<String>) -> Client {
        self.description.client_of(addresses)
    }

    /// Freezes a peer until the guard is dropped.
    pub fn freeze(&self, peer: usize) -> Frozen {
        let pid = self.pids.lock()[peer];
        // Here and below: a peer that has died by itself needs no signal.
        let _ = kill(pid, Signal::SIGSTOP);
        Frozen(pid)
    }

    /// What all of a peer's threads have taken since it started.
    pub fn processor_time(&self, peer: usize) -> Result<Duration, Error> {
        let pid = self.pids.lock()[peer];
        processor_time(pid).map_err(|cause| Error::NoClock { pid: pid.as_raw(), cause })
    }

    /// Slows a peer's disk or link until the guard is dropped. It is then as slow as `afterwards` says, or not at all.
    pub fn drag(&self, peer: usize, slowness: &Value, afterwards: Option<Value>) -> Result<Dragged, Error> {
        let file = self.peers()[peer].drag.clone().ok_or(Error::NoDrag)?;
        write_drag(&file, slowness).at(&file)?;
        Ok(Dragged { file, afterwards })
    }

    /// Returns once the process has let go of its ports and files.
    pub async fn kill(&self, peer: usize) {
        let (pid, deadline) = (self.pids.lock()[peer], Instant::now() + STOP_LIMIT);
        let _ = kill(pid, Signal::SIGKILL);
        // One that its parent has not waited for keeps a single thread, with no files.
        let count = |what| fs::read_dir(format!("/proc/{pid}/{what}")).map_or(0, Iterator::count);
        while (count("task") > 1 || count("fd") > 0) && Instant::now() < deadline {
            tokio::time::sleep(POLL).await;
        }
    }

    pub async fn empty_disk(&self, peer: usize) -> Result<(), Error> {
        let dir = self.peers()[peer].dir.clone();
        let emptying = move || fs::remove_dir_all(&dir).and_then(|()| fs::create_dir(&dir)).at(&dir);
        tokio::task::spawn_blocking(emptying).await.expect("removing files does not panic")
    }

    /// Starts a dead peer, and puts its new pid into `cluster.json` for whoever attaches next.
    pub fn restart(&self, peer: usize) -> Result<(), Error> {
        let Process { argv, id, .. } = &self.peers()[peer];
        let log = self.file.with_file_name(format!("{id}.restarted.log"));
        let child = spawn(Command::new(&argv[0]).args(&argv[1..]), &log).at(Path::new(&argv[0]))?;
        let mut pids = self.pids.lock();
        pids[peer] = pid(&child);
        self.restarted.lock().push(child);

        let (file, draft) = (&self.file, self.file.with_extension("draft"));
        let mut description: Value = serde_json::from_slice(&fs::read(file).at(file)?).at(file)?;
        description["peers"][peer]["pid"] = pids[peer].as_raw().into();
        // Copying first keeps the permissions that guard the token.
        fs::copy(file, &draft).and_then(|_| fs::write(&draft, description.to_string())).at(&draft)?;
        fs::rename(draft, file).at(file)
    }

    /// What all peers' directories take up, in whole blocks.
    pub fn disk_bytes(&self) -> u64 {
        self.peers().iter().map(|peer| disk_bytes(&peer.dir)).sum()
    }

    /// The part of [`Cluster::disk_bytes`] that is mirrors.
    pub fn mirror_bytes(&self) -> u64 {
        self.peers().iter().map(|peer| disk_bytes(&peer.dir.join("mirrors"))).sum()
    }

    /// Stops the cluster if it was started here, and says whether it was.
    pub fn stop(&self) -> bool {
        let Some(_dev) = self.dev.lock().take() else { return false };
        for child in self.restarted.lock().iter_mut() {
            let _ = child.kill();
            let _ = child.wait();
        }
        true
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop();
    }
}

pub struct Frozen(Pid);

impl Drop for Frozen {
    fn drop(&mut self) {
        let _ = kill(self.0, Signal::SIGCONT);
    }
}

pub struct Dragged {
    file: PathBuf,
    afterwards: Option<Value>,
}

impl Drop for Dragged {
    fn drop(&mut self) {
        let _ = match &self.afterwards {
            Some(slowness) => write_drag(&self.file, slowness),
            None => fs::remove_file(&self.file),
        };
    }
}

fn write_drag(file: &Path, slowness: &Value) -> std::io::Result<()> {
    let draft = file.with_extension("draft");
    fs::write(&draft, slowness.to_string()).and_then(|()| fs::rename(&draft, file))
}

#[cfg(target_os = "linux")]
fn processor_time(pid: Pid) -> std::io::Result<Duration> {
    Ok(nix::time::clock_getcpuclockid(pid)?.now()?.into())
}

#[cfg(not(target_os = "linux"))]
fn processor_time(_: Pid) -> std::io::Result<Duration> {
    Err(std::io::Error::other("--starved needs Linux"))
}

/// Whether the binary's `dev` knows `--drag`, as older ones do not.
pub fn can_drag(binary: &Path) -> Result<bool, Error> {
    let help = Command::new(binary).args(["dev", "--help"]).output().at(binary)?.stdout;
    Ok(String::from_utf8_lossy(&help).contains("--drag"))
}

struct Dev(Child);

impl Drop for Dev {
    fn drop(&mut self) {
        let deadline = Instant::now() + STOP_LIMIT;
        if let Ok(None) = self.0.try_wait() {
            let _ = kill(pid(&self.0), Signal::SIGTERM);
        }
        while let Ok(None) = self.0.try_wait() {
            if Instant::now() > deadline {
                let _ = killpg(pid(&self.0), Signal::SIGKILL);
            }
            std::thread::sleep(POLL);
        }
    }
}

/// In a process group of its own, so that Ctrl-C reaches only us, and we can finish in good order.
fn spawn(command: &mut Command, log: &Path) -> std::io::Result<Child> {
    let log = File::options().create(true).append(true).open(log)?;
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0).spawn()
}

fn pid(child: &Child) -> Pid {
    Pid::from_raw(child.id().cast_signed())
}

/// Files that a running peer removes meanwhile count as nothing.
fn disk_bytes(dir: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => disk_bytes(&entry.path()),
        Ok(metadata) => metadata.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(dir).into_iter().flatten().flatten().map(size).sum()
}

fn is_ignored(signal: i32) -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| (mask >> (signal - 1)) & 1 == 1)
}

/// Cancelled by Ctrl-C, SIGTERM or SIGHUP, which from now on do not end the process: whoever has started
/// a cluster must live to stop it.
pub fn interruption() -> CancellationToken {
    use tokio::signal::unix::{SignalKind, signal};
    let token = CancellationToken::new();
    // To catch it would undo `nohup`.
    let hangup = Some(SignalKind::hangup()).filter(|kind| !is_ignored(kind.as_raw_value()));
    for kind in [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup) {
        let (mut signals, token) = (signal(kind).expect("these signals can be caught"), token.clone());
        tokio::spawn(async move {
            signals.recv().await;
            token.cancel();
        });
    }
    token
}
