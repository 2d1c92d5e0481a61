//! One life of one peer: the real [`Peer`], on a runtime of its own whose clock moves only when it is stepped.
//! So a pause is not being stepped, and a crash is being dropped.

use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use host::{Host, Job, Priority, Tier};
use parking_lot::Mutex;
use peer::{Config, Peer};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;
use tokio::time::{Instant, advance, sleep};

use crate::dice::Dice;
use crate::disk::Disk;
use crate::wires::Port;
use crate::world::Millis;

pub struct Process {
    /// When it got its first view, and with that a tick from which to count the time.
    pub placed: Option<Millis>,
    runtime: Runtime,
    peer: Arc<OnceLock<Peer>>,
    machine: Arc<Machine>,
    /// How far its clock has got.
    clock: Millis,
    /// How many faults keep it frozen.
    pub pauses: u32,
    pub powered: Arc<AtomicBool>,
    /// Ends if the peer asks to be started afresh.
    life: JoinHandle<()>,
    /// Whether that is to join a restored cluster.
    follows_a_restore: Arc<AtomicBool>,
}

/// What a machine's wall clock says when its peer starts, and how many times faster than the peer's timers it runs.
#[derive(Clone)]
pub struct WallClock {
    pub start: SystemTime,
    pub pace: u32,
    /// How many microseconds it has been set forward by.
    pub error: Arc<AtomicI64>,
}

impl Process {
    pub fn start(
        config: Config,
        disk: Disk,
        port: Port,
        dice: Dice,
        wall_clock: WallClock,
        now: Millis,
    ) -> Process {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without threads or sockets needs nothing");
        let machine = Arc::new(Machine {
            runtime: runtime.handle().clone(),
            started: runtime.block_on(async { Instant::now() }),
            wall_clock,
            sloth: AtomicU64::new(0),
            queued: Arc::default(),
            dice,
        });
        let (peer, powered) = (Arc::new(OnceLock::new()), port.powered.clone());
        let (started, hardware) = (peer.clone(), machine.clone());
        let follows_a_restore = Arc::new(AtomicBool::new(false));
        let follows = follows_a_restore.clone();
        let life = runtime.spawn(async move {
            // It reads the clock, which only inside the runtime is the simulated one.
            let host = Host::new(Arc::new(disk), Arc::new(port), hardware);
            let peer = Peer::start(config, host).await.expect("a peer starts on any disk");
            let peer = started.get_or_init(|| peer);
            tokio::select! {
                biased;
                () = peer.forked() => {}
                () = peer.keep_incarnation() => follows.store(true, Relaxed),
            }
        });
        Process {
            runtime,
            peer,
            machine,
            placed: None,
            clock: now,
            pauses: 0,
            powered,
            life,
            follows_a_restore,
        }
    }

    pub fn has_forked(&self) -> bool {
        self.life.is_finished() && !self.follows_a_restore()
    }

    pub fn follows_a_restore(&self) -> bool {
        self.follows_a_restore.load(Relaxed)
    }

    /// Runs from `from` to `to`. The time of a pause passes at once, with every timer in it overdue.
    pub fn step(&mut self, from: Millis, to: Millis) {
        if self.pauses == 0 {
            let missed = from - std::mem::replace(&mut self.clock, to);
            self.runtime.block_on(async {
                if missed > 0 {
                    advance(Duration::from_millis(missed)).await;
                }
                sleep(Duration::from_millis(to - from)).await;
            });
            let has_view = |peer: &Peer| peer.catalog().view().snapshot().0 > 0;
            self.placed = self.placed.or_else(|| self.peer.get().is_some_and(has_view).then_some(to));
        }
    }

    /// `None` while the peer is starting. The task gives `None` if the power failed before it could reply.
    pub fn serve<F>(&self, request: impl FnOnce(Peer) -> F) -> Option<JoinHandle<Option<F::Output>>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (reply, powered) = (request(self.peer.get()?.clone()), self.powered.clone());
        Some(self.runtime.spawn(async move { Some(reply.await).filter(|_| powered.load(Relaxed)) }))
    }

    /// Makes each piece of work for the disk or the processor take up to this much longer.
    pub fn slow_down(&self, by: Millis) {
        self.machine.sloth.store(by, Relaxed);
    }
}

/// Work that would go to another thread runs whole, on this one, some time later and in any order.
struct Machine {
    runtime: Handle,
    dice: Dice,
    started: Instant,
    wall_clock: WallClock,
    sloth: AtomicU64,
    /// The jobs for the processor that have not run yet, each with when it came, in that order.
    queued: Arc<Mutex<Vec<(Tier, Instant)>>>,
}

impl Machine {
    fn run_within(&self, limit: Millis, job: Job) {
        let wait = self.dice.scale(limit) + self.dice.roll(0..self.sloth.load(Relaxed) + 1);
        self.runtime.spawn(async move {
            sleep(Duration::from_millis(wait)).await;
            job();
        });
    }
}

impl host::Machine for Machine {
    fn random(&self) -> u64 {
        self.dice.word()
    }

    fn wall_clock(&self) -> SystemTime {
        let time = self.wall_clock.start + self.started.elapsed() * self.wall_clock.pace;
        let error = self.wall_clock.error.load(Relaxed);
        let by = Duration::from_micros(error.unsigned_abs());
        if error < 0 { time - by } else { time + by }
    }

    fn wall_clock_pace(&self) -> u32 {
        self.wall_clock.pace
    }

    fn cores(&self) -> usize {
        2
    }

    fn run_blocking(&self, job: Job) {
        self.run_within(12, job);
    }

    fn run_compute(&self, priority: Priority, job: Job) {
        let (queued, entry) = (self.queued.clone(), (priority.tier(), Instant::now()));
        queued.lock().push(entry);
        let job = move || {
            let place = queued.lock().iter().position(|&it| it == entry);
            queued.lock().remove(place.expect("each job has an entry"));
            job();
        };
        self.run_within(
            if matches!(priority, Priority::Background | Priority::Repair) { 60 } else { 4 },
            Box::new(job),
        );
    }

    fn queue_wait(&self, tier: Tier) -> Duration {
        self.queued.lock().iter().find(|it| it.0 == tier).map_or(Duration::ZERO, |it| it.1.elapsed())
    }
}
