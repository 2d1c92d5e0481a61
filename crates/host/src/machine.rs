//! Threads, randomness and clocks.

use std::num::NonZero;
use std::time::{Duration, SystemTime};

use flow::{Priority, Tier};
use nix::time::ClockId;

use crate::pool::Pool;
use crate::throttle::Throttle;

pub type Job = Box<dyn FnOnce() + Send>;

pub trait Machine: Send + Sync + 'static {
    fn random(&self) -> u64;
    fn wall_clock(&self) -> SystemTime;
    fn wall_clock_pace(&self) -> u32 {
        1
    }
    /// Since any fixed moment, by a clock that no time server speeds up. `None` if the timers' own is as good.
    fn unadjusted_time(&self) -> Option<Duration> {
        None
    }
    fn cores(&self) -> usize;
    fn run_blocking(&self, job: Job);
    fn run_compute(&self, priority: Priority, job: Job);

    /// How long the oldest job of a tier has waited.
    fn queue_wait(&self, tier: Tier) -> Duration;

    /// See [`flow::Queue::wait_if_favoured`].
    fn wait_if_favoured(&self, _query: u64) -> Option<Duration> {
        None
    }

    /// Whether small work may be done on the I/O thread now. It must not overtake other work that waits.
    fn allows_haste(&self) -> bool {
        self.queue_wait(Tier::Short).is_zero()
    }

    /// How long the calling thread has run.
    fn thread_time(&self) -> Duration {
        Duration::ZERO
    }

    /// How many files and sockets the process may have open at once.
    fn most_files(&self) -> u64 {
        u64::MAX
    }
}

pub struct LocalMachine {
    pool: Pool,
}

impl LocalMachine {
    pub fn with_cores(cores: NonZero<usize>) -> Self {
        Self { pool: Pool::new(cores.get(), None) }
    }

    /// Long work pauses whenever the process has used more than this `percent` of one core.
    pub fn throttled(self, percent: NonZero<u32>) -> Self {
        Self { pool: Pool::new(self.cores(), Some(Throttle::new(percent))) }
    }
}

impl Default for LocalMachine {
    /// A peer is a guest on a switch, or one of many on a test machine, so it leaves most of a big one alone.
    fn default() -> Self {
        Self { pool: Pool::new(std::thread::available_parallelism().map_or(1, NonZero::get).min(4), None) }
    }
}

impl Machine for LocalMachine {
    fn random(&self) -> u64 {
        rand::random()
    }

    fn wall_clock(&self) -> SystemTime {
        SystemTime::now()
    }

    fn cores(&self) -> usize {
        self.pool.cores()
    }

    fn run_blocking(&self, job: Job) {
        tokio::task::spawn_blocking(job);
    }

    fn run_compute(&self, priority: Priority, job: Job) {
        self.pool.run(priority, job);
    }

    fn queue_wait(&self, tier: Tier) -> Duration {
        self.pool.wait(tier)
    }

    fn wait_if_favoured(&self, query: u64) -> Option<Duration> {
        self.pool.wait_if_favoured(query)
    }

    /// Only the pool can keep to a share of the processor.
    fn allows_haste(&self) -> bool {
        !self.pool.is_throttled() && self.queue_wait(Tier::Short).is_zero()
    }

    #[cfg(target_os = "linux")]
    fn unadjusted_time(&self) -> Option<Duration> {
        ClockId::CLOCK_MONOTONIC_RAW.now().ok().map(Duration::from)
    }

    fn thread_time(&self) -> Duration {
        ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default()
    }

    fn most_files(&self) -> u64 {
        rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX)
    }
}
