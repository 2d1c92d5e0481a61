//! Everything that a peer takes from its machine: disk, network, randomness, the wall clock, threads and memory.
//!
//! Peer-side crates reach these only through a [`Host`], and take monotonic time from it or from `tokio::time`.
//! Given other implementations of [`Disk`], [`Network`] and [`Machine`], the same code therefore runs in a
//! simulation that a seed replays. This crate knows nothing of what is stored or sent.

#![allow(clippy::disallowed_methods, reason = "this is where the real clock and threads come in")]

mod account;
mod capped;
mod checkpoint;
mod costs;
mod disk;
mod haste;
mod machine;
mod memory;
mod names;
mod network;
mod permits;
mod pool;
mod stalls;
mod thread;
mod throttle;
mod watched;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

pub use account::Account;
pub use capped::CappedDisk;
pub use checkpoint::{Stop, checkpoint, reserve};
pub use costs::QueryIds;
pub use disk::{Disk, File, LocalDisk, Version, is_shortage};
pub use flow::{Priority, Tier, Timetable};
pub use haste::{gives_up_haste, is_in_haste, lock_unless_in_haste};
pub use machine::{Job, LocalMachine, Machine};
pub use memory::{Cache, Memory, MemoryUsage, NoRoom, Reservation, Rivals};
pub use network::{Listener, Network, Stream, Tcp};
pub use permits::Permit;
pub use pool::give_way;
pub use stalls::reporting_stalls;

pub const TICK: Duration = Duration::from_secs(1);

/// One peer's surroundings.
#[derive(Clone)]
pub struct Host {
    disk: Arc<dyn Disk>,
    network: Arc<dyn Network>,
    machine: Arc<dyn Machine>,
    memory: Memory,
    permits: permits::Permits,
    read_waits: Arc<watched::Waits>,
    allowance: Arc<haste::Allowance>,
    costs: Arc<costs::Costs>,
    first_tick: Instant,
}

impl Host {
    pub fn new(disk: Arc<dyn Disk>, network: Arc<dyn Network>, machine: Arc<dyn Machine>) -> Self {
        let read_waits = Arc::<watched::Waits>::default();
        let disk = Arc::new(watched::Watched(disk, read_waits.clone()));
        Self {
            disk,
            network,
            costs: costs::Costs::on(machine.clone()),
            machine,
            memory: Memory::unlimited(),
            permits: <_>::default(),
            read_waits,
            allowance: Arc::default(),
            first_tick: Instant::now(),
        }
    }

    pub fn with_memory(self, memory: Memory) -> Self {
        Self { memory, ..self }
    }

    /// For a disk that is built on [`Host::disk`], whose reads are timed already.
    pub fn with_disk(self, disk: Arc<dyn Disk>) -> Self {
        Self { disk, ..self }
    }

    /// This machine, storing under `dir`, which is made with the first file.
    pub fn real(dir: impl Into<PathBuf>) -> Self {
        Self::new(Arc::new(LocalDisk::new(dir)), Arc::new(Tcp), Arc::new(LocalMachine::default()))
    }

    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.disk
    }

    /// How long slow reads have kept this peer waiting in the last few seconds.
    pub fn read_waits(&self) -> Duration {
        self.read_waits.lately()
    }

    /// But for what only the network knows.
    pub fn load(&self) -> flow::Load {
        let wait = |tier| self.machine.queue_wait(tier);
        let long = wait(Tier::Long).max(self.permits.wait());
        flow::Load { short: wait(Tier::Short), long, disk: self.read_waits(), ..<_>::default() }
    }

    /// The peers' `usual` load, without the scans that this query would overtake. A ping does not say whose those are,
    /// so this peer's queue stands for the others'.
    pub fn load_before(&self, query: u64, usual: flow::Load) -> flow::Load {
        flow::Load {
            long: self.machine.wait_if_favoured(query).map_or(usual.long, |own| own.min(usual.long)),
            ..usual
        }
    }

    /// For how long the calling thread has had a core.
    pub fn thread_time(&self) -> Duration {
        self.machine.thread_time()
    }

    /// Waits until a scan may begin to take memory.
    pub async fn scan_permit(&self, claim: flow::Claim) -> Permit {
        self.permits.take(claim).await
    }

    pub fn network(&self) -> &Arc<dyn Network> {
        &self.network
    }

    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    /// On a real host, good enough for secrets.
    pub fn random(&self) -> u64 {
        self.machine.random()
    }

    /// 256 bits of [`Host::random`].
    pub fn random_key(&self) -> [u8; 32] {
        *[(); 4].map(|()| self.random().to_le_bytes()).as_flattened().first_chunk().expect("it has 256 bits")
    }

    /// For showing to people, for expiry and for timetables. No promise about data may depend on it.
    pub fn wall_clock(&self) -> SystemTime {
        self.machine.wall_clock()
    }

    /// Since any fixed moment. A time server that slews the wall clock speeds up the timers too, but not this.
    pub fn unadjusted_time(&self) -> Duration {
        self.machine.unadjusted_time().unwrap_or_else(|| self.first_tick.elapsed())
    }

    /// How many times faster than the timers a right wall clock runs. Only a simulation has more than 1.
    pub fn wall_clock_pace(&self) -> u32 {
        self.machine.wall_clock_pace()
    }

    /// One whose departures fall together with other peers', as far as their clocks agree.
    pub fn timetable(&self, period: Duration) -> Timetable {
        let wall_clock = self.wall_clock().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Timetable::new(period, Instant::now().into_std(), wall_clock)
    }

    /// When to do next what is done once a [`TICK`]: at least half of one from now. All such work then falls together,
    /// and waking up is most of what an idle peer costs.
    pub fn next_tick(&self) -> Instant {
        self.first_tick + TICK * ((self.first_tick.elapsed() + TICK / 2).as_secs() as u32 + 1)
    }

    /// How many pieces of work [`Host::compute`] runs side by side.
    pub fn cores(&self) -> usize {
        self.machine.cores()
    }

    pub fn most_files(&self) -> u64 {
        self.machine.most_files()
    }

    /// Runs `work`, which waits for the disk, off the I/O thread. It starts now, and runs to its end even if
    /// the future is dropped.
    pub fn blocking<T, F>(&self, work: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (done, outcome) = oneshot::channel();
        self.machine.run_blocking(Box::new(move || drop(done.send(catch_unwind(AssertUnwindSafe(work))))));
        finished(outcome)
    }

    /// Queues `work` for the compute pool now. It is skipped if the future is dropped before its turn, and
    /// told to stop at its next [`checkpoint`] if later.
    pub fn compute<T, F>(&self, priority: Priority, work: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (done, outcome) = oneshot::channel();
        let (running, waiting) = checkpoint::Running::new(self.memory.clone());
        let (account, costs) = (Account::current(), self.costs.clone());
        let work = move || account.during(|| costs.charge(|| catch_unwind(AssertUnwindSafe(work))));
        // It belongs to the future, so that what it holds is freed with that, however long the queue is.
        let work = Arc::new(Mutex::new(Some(work)));
        let queued = Arc::downgrade(&work);
        let job = move || {
            if let Some(work) = queued.upgrade().and_then(|work| work.lock().take()) {
                drop(done.send(running.during(work)));
            }
        };
        self.machine.run_compute(priority, Box::new(job));
        async move {
            let _waiting = (waiting, work);
            finished(outcome).await
        }
    }

    /// Like [`Host::compute`] for urgent work that as a rule takes less time than waking another thread. It is first tried
    /// on this one (see `haste`), so it may be run twice, and must change nothing but caches.
    pub async fn compute_small<T, F>(&self, work: F) -> T
    where
        T: Send + 'static,
        F: Fn() -> T + Send + 'static,
    {
        let (running, _waiting) = checkpoint::Running::new(self.memory.clone());
        let attempt = || running.during(|| catch_unwind(AssertUnwindSafe(&work)));
        match self.allowance.attempt(&self.machine, attempt) {
            Some(outcome) => outcome.unwrap_or_else(|panic| resume_unwind(panic)),
            None => self.compute(Priority::Urgent, work).await,
        }
    }
}

/// A panic in the work is the caller's panic.
async fn finished<T>(outcome: oneshot::Receiver<std::thread::Result<T>>) -> T {
    match outcome.await {
        Ok(Ok(value)) => value,
        Ok(Err(panic)) => resume_unwind(panic),
        // Jobs are thrown away only when the runtime is going, and the caller with it.
        Err(_) => std::future::pending().await,
    }
}

/// Wraps a loop that the peer cannot do without, so that its panic ends the process. A dead peer is
/// repaired or restarted; one that still answers pings but has lost a part of itself is not. Work for a
/// single request must not be wrapped, or one request could end every peer.
pub async fn vital<F: Future>(task: F) -> F::Output {
    let mut task = std::pin::pin!(task);
    std::future::poll_fn(|context| {
        catch_unwind(AssertUnwindSafe(|| task.as_mut().poll(context)))
            .unwrap_or_else(|_| std::process::abort())
    })
    .await
}
