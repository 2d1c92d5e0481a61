//! Threads, randomness and the wall clock.

use std::num::NonZero;
use std::time::SystemTime;

use crate::pool::Pool;

pub type Job = Box<dyn FnOnce() + Send>;

/// Who goes first when there is more work than cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Short work that a client waits for. It has a thread in reserve, so long work cannot shut it out.
    Urgent,
    Normal,
    /// Work that nobody waits for. It takes half of the threads at most, and a quarter of one at least.
    Background,
}

pub trait Machine: Send + Sync + 'static {
    fn random(&self) -> u64;
    fn wall_clock(&self) -> SystemTime;
    fn cores(&self) -> usize;
    fn run_blocking(&self, job: Job);
    fn run_compute(&self, priority: Priority, job: Job);

    /// Simulated cores keep nobody waiting.
    fn stretch(&self) -> Option<f32> {
        None
    }

    fn probe_stretch(&self) {}
}

pub struct LocalMachine {
    pool: Pool,
}

impl LocalMachine {
    pub fn with_cores(cores: NonZero<usize>) -> Self {
        Self { pool: Pool::new(cores.get()) }
    }
}

impl Default for LocalMachine {
    /// A peer is a guest on a switch, or one of many on a test machine, so it leaves most of a big one alone.
    fn default() -> Self {
        Self { pool: Pool::new(std::thread::available_parallelism().map_or(1, NonZero::get).min(4)) }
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

    fn stretch(&self) -> Option<f32> {
        self.pool.stretch()
    }

    fn probe_stretch(&self) {
        self.pool.probe_stretch();
    }
}
