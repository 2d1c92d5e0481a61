//! The compute pool: threads that start on demand, never spin, and end when left idle.
//!
//! Hundreds of peers may share a machine, so an idle pool must cost nothing. The queues have no bound of
//! their own: every job has a caller waiting for it, and callers are admitted under limits. Jobs do not
//! panic, because `Host` catches for them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::stretch::Stretch;
use crate::{Job, Priority};

const PRIORITIES: usize = 3;
/// By priority. When the machine is full, the threads that answer pings and appends must still run at once, also
/// other peers': one that is kept waiting looks frozen, and hedging it costs ten times the work.
const NICENESS: [i32; PRIORITIES] = [3, 10, 13];
/// Urgent work reads the disk too. If that is slow, planning and merging must not find every thread waiting for it.
const URGENT_THREADS: usize = 8;
const LINGER: Duration = Duration::from_secs(10);
/// However busy the peer is, background work may have one thread for one part in this many of the time.
/// Otherwise a long query would stop repair, while more peers die.
const BACKGROUND_SHARE: u32 = 4;
/// For how long a share that is not used can be saved up.
const SAVINGS: Duration = Duration::from_secs(1);
/// Planning recurses over the SQL. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 32 << 20;

pub(crate) struct Pool(Arc<Shared>);

struct Shared {
    cores: usize,
    state: Mutex<State>,
    work_arrived: [Condvar; PRIORITIES],
    /// Of normal work.
    stretch: Stretch,
}

/// The arrays are indexed by priority.
#[derive(Default)]
struct State {
    queued: [VecDeque<Job>; PRIORITIES],
    running: [usize; PRIORITIES],
    threads: [usize; PRIORITIES],
    /// The time up to which background work has had its share.
    share_spent_to: Option<Instant>,
}

impl State {
    /// Whether this priority has a job, and may start it.
    fn is_ready(&self, priority: usize, cores: usize) -> bool {
        let [urgent, normal, background] = self.running;
        let has_core =
            urgent + normal + background < cores && self.queued[Priority::Normal as usize].is_empty();
        // Background work never holds the only core against a query.
        let allowed = [true, urgent + normal < cores && normal + background < cores.max(2), {
            let owed = || self.share_spent_to.is_none_or(|time| time <= Instant::now());
            has_core && background < cores.div_ceil(2) || background == 0 && owed()
        }];
        allowed[priority] && !self.queued[priority].is_empty()
    }

    /// Work on idle cores is charged too, so the debt is capped.
    fn charge_background(&mut self, began: Instant) {
        let from = self.share_spent_to.unwrap_or(began).max(began.checked_sub(SAVINGS).unwrap_or(began));
        self.share_spent_to = Some(from.min(began) + began.elapsed() * BACKGROUND_SHARE);
    }
}

impl Pool {
    pub(crate) fn new(cores: usize) -> Self {
        let (state, work_arrived, stretch) = Default::default();
        Self(Arc::new(Shared { cores, state, work_arrived, stretch }))
    }

    pub(crate) fn stretch(&self) -> Option<f32> {
        self.0.stretch.lately()
    }

    pub(crate) fn probe_stretch(&self) {
        if self.0.stretch.begin_probe() {
            let shared = self.0.clone();
            self.run(Priority::Normal, Box::new(move || shared.stretch.probe()));
        }
    }

    pub(crate) fn cores(&self) -> usize {
        self.0.cores
    }

    pub(crate) fn run(&self, priority: Priority, job: Job) {
        let mut state = self.0.state.lock();
        state.queued[priority as usize].push_back(job);
        self.0.hire(&mut state, priority as usize);
        self.0.wake(&state);
    }
}

impl Shared {
    /// Starts a thread for a new job, even one that must wait. A thread inherits its starter's niceness and can only add
    /// to it, so one that a worker started later would be starved by the other peers' for as long as it lived.
    fn hire(self: &Arc<Self>, state: &mut State, priority: usize) {
        let jobs = state.running[priority] + state.queued[priority].len();
        if state.threads[priority] < jobs.min(self.most_threads(priority)) {
            let shared = self.clone();
            let thread = std::thread::Builder::new().name("compute".into()).stack_size(STACK_BYTES);
            match thread.spawn(move || shared.work(priority)) {
                Ok(_) => state.threads[priority] += 1,
                Err(error) => assert!(state.threads[priority] > 0, "cannot start a compute thread: {error}"),
            }
        }
    }

    /// Wakes a thread for each priority that has a job which may start.
    fn wake(&self, state: &State) {
        for priority in (0..PRIORITIES).filter(|&priority| state.is_ready(priority, self.cores)) {
            self.work_arrived[priority].notify_one();
        }
    }

    fn most_threads(&self, priority: usize) -> usize {
        self.cores.max(if priority == Priority::Urgent as usize { URGENT_THREADS } else { 2 })
    }

    fn work(self: Arc<Self>, priority: usize) {
        yield_to_others(NICENESS[priority]);
        let mut state = self.state.lock();
        while let Some(job) = self.next(&mut state, priority) {
            state.running[priority] += 1;
            self.wake(&state);
            let began = Instant::now();
            MutexGuard::unlocked(&mut state, || {
                if priority == Priority::Normal as usize { self.stretch.time(job) } else { job() }
            });
            if priority == Priority::Background as usize {
                state.charge_background(began);
            }
            state.running[priority] -= 1;
            if !state.is_ready(priority, self.cores) {
                self.wake(&state);
            }
        }
        state.threads[priority] -= 1;
    }

    /// Waits for a job that may start, and gives up after lingering with none in line.
    fn next(&self, state: &mut MutexGuard<'_, State>, priority: usize) -> Option<Job> {
        let arrived = &self.work_arrived[priority];
        while !state.is_ready(priority, self.cores) {
            if arrived.wait_for(state, LINGER).timed_out() && state.queued[priority].is_empty() {
                return None;
            }
        }
        state.queued[priority].pop_front()
    }
}

/// On Linux niceness is the calling thread's own, and without privileges it can only rise. That is why a
/// thread keeps to one priority.
#[expect(unsafe_code, reason = "neither the standard library nor nix wraps this call")]
fn yield_to_others(niceness: i32) {
    if cfg!(target_os = "linux") {
        // SAFETY: it takes an integer and touches no memory. If it fails, the thread is only less polite.
        unsafe { nix::libc::nice(niceness) };
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;
    use std::sync::mpsc;

    use super::*;
    use crate::{Host, LocalDisk, LocalMachine, Tcp};

    fn one_core() -> Host {
        let machine = LocalMachine::with_cores(NonZero::<usize>::MIN);
        Host::new(Arc::new(LocalDisk::new("unused")), Arc::new(Tcp), Arc::new(machine))
    }

    /// Keeps a thread busy until the returned sender is dropped.
    fn occupy(host: &Host, priority: Priority) -> (mpsc::Sender<()>, impl Future + use<>) {
        let (release, released) = mpsc::channel();
        let (start, started) = mpsc::channel();
        let work = host.compute(priority, move || {
            start.send(()).unwrap();
            released.recv().ok();
        });
        started.recv().unwrap();
        (release, work)
    }

    #[tokio::test]
    async fn long_work_does_not_shut_out_more_pressing_work() {
        let host = one_core();
        let _background = occupy(&host, Priority::Background);
        let _normal = occupy(&host, Priority::Normal);
        assert_eq!(host.compute(Priority::Urgent, || 7).await, 7);
    }

    #[tokio::test]
    async fn long_work_does_not_starve_background_work() {
        let host = one_core();
        let _normal = occupy(&host, Priority::Normal);
        assert_eq!(host.compute(Priority::Background, || 7).await, 7);
    }

    #[test]
    fn background_work_that_has_had_its_share_waits_for_a_free_core() {
        let share_spent_to = Some(Instant::now() + Duration::from_secs(3600));
        let mut state = State { running: [0, 1, 0], share_spent_to, ..State::default() };
        state.queued.iter_mut().skip(1).for_each(|queue| queue.push_back(Box::new(|| ())));
        let ready = |state: &State| {
            (0..PRIORITIES).filter(|&priority| state.is_ready(priority, 1)).collect::<Vec<_>>()
        };
        assert_eq!(ready(&state), []);
        state.running = [0; 3];
        assert_eq!(ready(&state), [Priority::Normal as usize]);
        state.queued[Priority::Normal as usize].clear();
        assert_eq!(ready(&state), [Priority::Background as usize]);
    }

    #[tokio::test]
    async fn dropped_work_does_not_run() {
        let host = one_core();
        let (release, _busy) = occupy(&host, Priority::Normal);
        let order = Arc::new(Mutex::new(Vec::new()));
        let queue = |priority, name| {
            let order = order.clone();
            host.compute(priority, move || order.lock().push(name))
        };
        drop(queue(Priority::Normal, "dropped"));
        let last = queue(Priority::Normal, "kept");
        drop(release);
        last.await;
        assert_eq!(*order.lock(), ["kept"]);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn work_that_had_to_wait_is_no_nicer_for_it() {
        let niceness = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            stat.rsplit(") ").next().unwrap().split(' ').nth(16).unwrap().parse::<i32>().unwrap()
        };
        let host = one_core();
        let (release, _busy) = occupy(&host, Priority::Urgent);
        let waiting = host.compute(Priority::Normal, niceness);
        drop(release);
        assert_eq!(waiting.await, (niceness() + NICENESS[Priority::Normal as usize]).min(19));
    }

    #[tokio::test]
    async fn a_panic_reaches_the_caller_and_spares_the_pool() {
        let host = one_core();
        assert!(tokio::spawn(host.compute(Priority::Normal, || panic!("planted"))).await.is_err());
        assert_eq!(host.compute(Priority::Normal, || 7).await, 7);
    }
}
