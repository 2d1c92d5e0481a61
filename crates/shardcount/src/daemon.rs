//! `shardcount peer`: one peer, until it is killed or told to stop.

use std::fs::{File, Permissions, TryLockError};
use std::io::IsTerminal;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use host::{CappedDisk, Disk, Host, LocalDisk, LocalMachine, Tcp};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use peer::Peer;
use tracing_subscriber::EnvFilter;

use crate::allocator;
use crate::config::PeerFile;
use crate::drag::{Drag, SlowDisk, SlowNetwork, slow_stream};
use crate::stopping::{Ports, StopSignals, stop_in_order};

/// Set by a supervisor to its own pid, for a peer that must not outlive it.
pub const PARENT: &str = "SHARDCOUNT_PARENT";
const DISK_THREADS: usize = 8;
const MAX_OPEN_FILES: u64 = 1 << 16;
/// Running a query recurses over its plan. Only the pages that it touches cost memory.
const STACK_BYTES: usize = 64 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The peer's file, as `init` or `dev` wrote it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    // Text by default, since people read it. Choose JSON where a collector reads the fields, as the systemd unit
    // does. It gains no speed. See journal/switches.md.
    /// How its log, on standard error, is written
    #[arg(long, value_enum, default_value = "text", env = "SHARDCOUNT_LOG_FORMAT")]
    log_format: LogFormat,
    // Off by default, and only for tests: see `PeerFile::may_drag`, and journal/slow-peers.md.
    /// As `dev --drag` gives it
    #[arg(long, value_name = "FILE", hide = true)]
    drag: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum LogFormat {
    Text,
    /// One object a line
    Json,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    start_log(args.log_format);
    if args.log_format == LogFormat::Text {
        return live(args);
    }
    // Whatever reads the log must be able to read why the peer ended, too.
    std::panic::set_hook(Box::new(|panic| tracing::error!(%panic, "a bug")));
    live(args).inspect_err(|error| {
        tracing::error!(error = format!("{error:#}"), "the peer cannot run");
        std::process::exit(1)
    })
}

fn start_log(format: LogFormat) {
    let filter = EnvFilter::try_from_env("SHARDCOUNT_LOG").unwrap_or_else(|_| "info,openraft=off".into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    let logs = logs.log_internal_errors(false);
    match format {
        LogFormat::Text => logs.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
}

fn live(args: Args) -> anyhow::Result<()> {
    follow_parent()?;
    raise_file_limit()?;
    widen_file_table();
    // A core dump would put the complete records of appends in flight on a disk.
    setrlimit(Resource::RLIMIT_CORE, 0, 0)?;

    let file = PeerFile::read(&args.config)?;
    ensure!(
        args.drag.is_none() || file.is_on_loopback() || file.may_drag,
        "--drag is only for a cluster on loopback addresses, or for the peers of `host --drag`"
    );
    keep_private(&file.dir);
    let drag = args.drag.map(Drag::following);
    let io_thread = std::thread::Builder::new().name("io".into()).stack_size(STACK_BYTES).spawn(|| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.max_blocking_threads(DISK_THREADS).thread_stack_size(2 << 20).enable_all();
        // So often it looks for new bytes, and lets `front` answer pings.
        runtime.event_interval(16);
        let report = |lasted| tracing::warn!(?lasted, "a bug: one step holds up the I/O thread");
        runtime.build()?.block_on(host::reporting_stalls(report, host::vital(serve(file, drag))))
    })?;
    io_thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

async fn serve(file: PeerFile, drag: Option<Arc<Drag>>) -> anyhow::Result<()> {
    let bind = |address| front::bind(address).with_context(|| format!("cannot listen on {address}"));
    let (http, postgres) = (bind(file.http)?, bind(file.postgres)?);
    let door = file.door()?;
    // Held until the process ends, since the disk's threads may write after this function has returned.
    std::mem::forget(lock(&file.dir).await?);
    let machine = file.threads.map_or_else(LocalMachine::default, LocalMachine::with_cores);
    let machine = Arc::new(file.cpu_percent.into_iter().fold(machine, LocalMachine::throttled));
    let disk: Arc<dyn Disk> = match file.disk_mib {
        Some(mib) => {
            let disk = CappedDisk::new(&file.dir, u64::from(mib) << 20).context("cannot measure `dir`")?;
            Arc::new(disk.leaving_room_for("catalog/", store::CATALOG_MIB << 20))
        }
        None => Arc::new(LocalDisk::new(&file.dir)),
    };
    let (host, door) = match drag {
        None => (Host::new(disk, Arc::new(Tcp), machine), door),
        Some(drag) => (
            Host::new(Arc::new(SlowDisk(disk, drag.clone())), Arc::new(SlowNetwork(drag.clone())), machine),
            door.behind(move |stream| slow_stream(stream, &drag)),
        ),
    };
    let host = host.with_memory(allocator::limit_to(file.memory_bytes()));
    let peer = Peer::start(file.peer, host.clone()).await.context("cannot start the peer")?;
    // Caught before the ports open, so that no record is taken and then lost to the signal.
    let (signals, listens, ports) = (StopSignals::catch()?, !file.listeners.is_empty(), Ports::default());
    let listeners = collector::start(file.listeners, &peer).await?;
    tokio::spawn(stop_in_order(signals, peer.clone(), listens.then_some(listeners), ports.clone()));
    tracing::info!(http = %file.http, postgres = %file.postgres, dir = %file.dir.display(), "started");
    tokio::spawn(host::vital(start_afresh_if_need_be(peer.clone())));
    if let Some(niceness) = file.duty_niceness {
        tokio::spawn(go_first_on_duty(peer.clone(), host.clone(), niceness.into()));
    }
    let serve_clients = async {
        front::serve(http, postgres, door, peer.clone(), host, ports.close.cancelled()).await;
        ports.drained.cancel();
        std::future::pending().await
    };
    tokio::select! {
        () = serve_clients => {}
        error = peer.met_another_version() => {
            tracing::error!(%error, "the peer cannot run");
            std::process::exit(1)
        }
        address = peer.superseded() => {
            tracing::error!("{} has been started a second time, at {address}, so this process ends", peer.id());
            // Unwinding would wait for the disk's threads, and have the other tasks fail first.
            std::process::exit(1)
        }
    }
    Ok(())
}

/// Two processes in one directory would delete and overwrite each other's files. The ports do not rule that out: the
/// other may have other addresses, or a network of its own.
pub async fn lock(dir: &Path) -> anyhow::Result<Option<File>> {
    // This makes the directory durably.
    let made = if dir.exists() { Ok(()) } else { LocalDisk::new(dir).sync_dir("") };
    let opened = made.and_then(|()| File::open(dir));
    // A peer whose disk fails is still of use.
    let Ok(held) = opened.inspect_err(|error| tracing::warn!(%error, "cannot open `dir` to lock it")) else {
        return Ok(None);
    };
    // One that was killed a moment ago may still have it.
    for _ in 0..50 {
        match held.try_lock() {
            Ok(()) => {
                make_durable(&held);
                return Ok(Some(held));
            }
            Err(TryLockError::WouldBlock) => tokio::time::sleep(Duration::from_millis(100)).await,
            Err(TryLockError::Error(error)) => {
                return Err(error).context("cannot lock `dir`; put it on a local file system");
            }
        }
    }
    anyhow::bail!(
        "another process is using {}; stop it first, or give this peer another `dir`",
        dir.display()
    )
}

/// The files may have been copied here a moment ago. A peer vouches for all that it finds, and adds to it.
fn make_durable(dir: &File) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::fs::syncfs(dir) {
        tracing::warn!(%error, "cannot sync the file system of `dir`");
    }
    #[cfg(not(target_os = "linux"))]
    {
        _ = dir;
        rustix::fs::sync();
    }
}

/// In the same process, so that it takes no supervisor.
async fn start_afresh_if_need_be(peer: Peer) {
    // Asked now, since the answer names no file once the binary has been replaced.
    let program = std::env::current_exe();
    tokio::select! {
        () = peer.forked() => tracing::error!(
            "this peer and the voters have different histories, so commits were lost; starting afresh"
        ),
        () = peer.keep_incarnation() => {}
    }
    let again = |program| std::process::Command::new(program).args(std::env::args_os().skip(1)).exec();
    let error = program.map_or_else(|error| error, again);
    tracing::error!(%error, "cannot start afresh");
    std::process::exit(1)
}

/// Among dozens of busy peers on a core each waits long for its turn, and a commit takes ten such turns in a row.
async fn go_first_on_duty(peer: Peer, host: Host, niceness: i32) {
    // On Linux these are of the calling thread.
    use rustix::process::{getpriority_process, setpriority_process};
    let (usual, mut was_on_duty) = (getpriority_process(None).unwrap_or(0), false);
    loop {
        tokio::time::sleep_until(host.next_tick()).await;
        if peer.is_on_duty() != was_on_duty {
            was_on_duty = !was_on_duty;
            if let Err(error) = setpriority_process(None, if was_on_duty { niceness } else { usual }) {
                return tracing::warn!(%error, "--duty-niceness has no effect");
            }
        }
    }
}

/// Whoever can read the files of many peers on one machine has complete records.
pub fn keep_private(dir: &Path) {
    const OTHERS: u32 = 0o077;
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
    if let Ok(mode) = dir.metadata().map(|dir| dir.permissions().mode())
        && mode & OTHERS != 0
        && let Err(error) = std::fs::set_permissions(dir, Permissions::from_mode(mode & !OTHERS))
    {
        tracing::warn!(%error, "cannot close `dir` to other users");
    }
}

pub fn raise_file_limit() -> nix::Result<()> {
    let (soft, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, soft.max(hard.min(MAX_OPEN_FILES)), hard)
}

/// Covers the case in which the supervisor is killed, and so cannot stop its peers.
fn follow_parent() -> anyhow::Result<()> {
    let Ok(parent) = std::env::var(PARENT) else { return Ok(()) };
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_pdeathsig(nix::sys::signal::Signal::SIGKILL)?;
    anyhow::ensure!(nix::unistd::getppid().to_string() == parent, "its supervisor has ended already");
    Ok(())
}

/// Once a process has threads, Linux stops the caller for tens of milliseconds whenever its table of files doubles.
/// That would be the I/O thread, just as clients flock to it, so the table is made large while that is free.
fn widen_file_table() {
    const FILES: i32 = 4095;
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), FILES).ok();
}
