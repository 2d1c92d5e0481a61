//! The threads that work off a peer's [`Queue`]. They start on demand, never spin, and end when left idle.
//!
//! Hundreds of peers may share a machine, so an idle pool must cost nothing. Jobs do not panic, because `Host` catches
//! for them.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flow::{Priority, Queue, Tier};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::throttle::Throttle;
use crate::{Account, Job};

const TIERS: usize = Tier::ALL.len();
/// By tier. When the machine is full, the threads that answer pings and appends must still run at once, also
/// other peers': one that is kept waiting looks frozen, and hedging it costs ten times the work. Repair gives way to
/// this peer's queries by its share, since at a low priority it would all but stop beside busy programs (bug 427).
const NICENESS: [i32; TIERS] = [3, 10, 13, 3];
/// Short work reads the disk too. If that is slow, planning and merging must not find every thread waiting for it.
const SHORT_THREADS: usize = 8;
const LINGER: Duration = Duration::from_secs(10);
/// However busy the peer is, background work may have one thread for one part in this many of the time, and so
/// may repair. Otherwise a long query would stop it, while more peers die. It outranks scans, so it needs less time.
const BACKGROUND_SHARE: u32 = 4;
const REPAIR_SHARE: u32 = 8;
/// For how long a share that is not used can be saved up.
const SAVINGS: Duration = Duration::from_secs(1);
/// Planning recurses over the SQL. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 32 << 20;
/// A scan runs for this long before it looks whether other work should go first.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// How many scans one thread may have interrupted. Each keeps its memory meanwhile.
const MOST_INTERRUPTED: usize = 3;

pub(crate) struct Pool(Arc<Shared>);

struct Shared {
    cores: usize,
    throttle: Option<Throttle>,
    state: Mutex<State>,
    work_arrived: [Condvar; TIERS],
}

/// The arrays are indexed by tier.
#[derive(Default)]
struct State {
    /// Each job with its query.
    queue: Queue<(Job, u64)>,
    running: [usize; TIERS],
    /// The queries of the scans among those, but for any that has interrupted another.
    scanning: Vec<u64>,
    threads: [usize; TIERS],
    /// The time up to which background work, or repair, has had its share.
    share_spent_to: [Option<Instant>; TIERS],
}

/// The scan that a thread is running.
struct Scan {
    pool: Arc<Shared>,
    query: u64,
    charged_to: Instant,
    /// How many scans this thread has interrupted to run it.
    depth: usize,
}

thread_local!(static SCAN: Cell<Option<Scan>> = const { Cell::new(None) });

/// Lets work that is due sooner run now, on this thread, and returns how long that took. A scan calls it every
/// millisecond or so, holding no lock. Anywhere else it does nothing.
pub fn give_way() -> Duration {
    let Some(mut scan) = SCAN.take() else { return Duration::ZERO };
    let began = Instant::now();
    let mut spent = began - scan.charged_to;
    if spent >= TIME_SLICE {
        let mut state = scan.pool.state.lock();
        while state.queue.charge(scan.query, std::mem::take(&mut spent), Instant::now())
            && scan.depth < MOST_INTERRUPTED
            && state.running[Tier::Long as usize] >= scan.pool.cores
        {
            scan.pool.run_next(&mut state, Tier::Long, scan.depth + 1);
        }
        drop(state);
        scan.pool.throttle.iter().for_each(|throttle| throttle.pause(Tier::Long));
        scan.charged_to = Instant::now();
    }
    SCAN.set(Some(scan));
    began.elapsed()
}

impl State {
    /// Whether this tier has a job, and may start it.
    fn is_ready(&self, tier: Tier, cores: usize) -> bool {
        let [short, long, background, repair] = self.running;
        let is_allowed = match tier {
            Tier::Short => true,
            // Background work never holds the only core against a query.
            Tier::Long => {
                let passed = Some(self.giving_way(cores))
                    .filter(|&scans| scans > 0 && self.queue.is_next_scan_favoured());
                let long = long - passed.unwrap_or(0);
                long < cores && long + background.max(repair) < cores.max(2)
            }
            Tier::Background | Tier::Repair => {
                // Repair does not wait for background work, which may be starved.
                let own = self.running[tier as usize];
                let has_core = short + long + own.max(repair) < cores && self.queue.len(Tier::Long) == 0;
                let is_owed = || self.share_spent_to[tier as usize].is_none_or(|time| time <= Instant::now());
                has_core && own < cores.div_ceil(2) || own == 0 && is_owed()
            }
        };
        is_allowed && self.queue.len(tier) > 0
    }

    /// How many of the running scans are a busy token's. Another token's scan gets a thread of its own beside each, since a
    /// costly expression may take a tenth of a second between two calls of [`give_way`].
    fn giving_way(&self, cores: usize) -> usize {
        self.scanning.iter().filter(|&&query| self.queue.gives_way(query)).count().min(cores)
    }

    /// Work on idle cores is charged too, so the debt is capped.
    fn charge(&mut self, tier: Tier, began: Instant) {
        let share = if tier == Tier::Repair { REPAIR_SHARE } else { BACKGROUND_SHARE };
        let spent_to = &mut self.share_spent_to[tier as usize];
        let from = spent_to.unwrap_or(began).max(began.checked_sub(SAVINGS).unwrap_or(began));
        *spent_to = Some(from.min(began) + began.elapsed() * share);
    }
}

impl Pool {
    pub(crate) fn new(cores: usize, throttle: Option<Throttle>) -> Self {
        let (state, work_arrived) = Default::default();
        Self(Arc::new(Shared { cores, throttle, state, work_arrived }))
    }

    pub(crate) fn cores(&self) -> usize {
        self.0.cores
    }

    pub(crate) fn is_throttled(&self) -> bool {
        self.0.throttle.is_some()
    }

    pub(crate) fn wait(&self, tier: Tier) -> Duration {
        self.0.state.lock().queue.wait(tier, Instant::now())
    }

    pub(crate) fn wait_if_favoured(&self, query: u64) -> Option<Duration> {
        self.0.state.lock().queue.wait_if_favoured(query, Instant::now())
    }

    pub(crate) fn run(&self, priority: Priority, job: Job) {
        let mut state = self.0.state.lock();
        let query = Account::current().query;
        let priority = state.queue.priority_for(query, priority);
        state.queue.push(priority, (job, query), Instant::now());
        self.0.hire(&mut state, priority.tier());
        self.0.wake(&state);
    }
}

impl Shared {
    /// Starts a thread for a new job, even one that must wait. A thread inherits its starter's niceness and can only add
    /// to it, so one that a worker started later would be starved by the other peers' for as long as it lived.
    fn hire(self: &Arc<Self>, state: &mut State, tier: Tier) {
        let jobs = state.running[tier as usize] + state.queue.len(tier);
        let most = match tier {
            Tier::Short => self.cores.max(SHORT_THREADS),
            Tier::Long => self.cores + state.giving_way(self.cores),
            Tier::Background | Tier::Repair => self.cores,
        };
        let threads = &mut state.threads[tier as usize];
        if *threads < jobs.min(most) {
            let shared = self.clone();
            let thread = std::thread::Builder::new().name("compute".into()).stack_size(STACK_BYTES);
            match thread.spawn(move || shared.work(tier)) {
                Ok(_) => *threads += 1,
                Err(error) => assert!(*threads > 0, "cannot start a compute thread: {error}"),
            }
        }
    }

    /// Wakes a thread for each tier that has a job which may start.
    fn wake(&self, state: &State) {
        for tier in Tier::ALL.into_iter().filter(|&tier| state.is_ready(tier, self.cores)) {
            self.work_arrived[tier as usize].notify_one();
        }
    }

    fn work(self: Arc<Self>, tier: Tier) {
        yield_to_others(NICENESS[tier as usize]);
        let mut state = self.state.lock();
        while self.await_job(&mut state, tier) {
            state.running[tier as usize] += 1;
            self.run_next(&mut state, tier, 0);
            if let Some(throttle) = &self.throttle {
                MutexGuard::unlocked(&mut state, || throttle.pause(tier));
            }
            state.running[tier as usize] -= 1;
            if !state.is_ready(tier, self.cores) {
                self.wake(&state);
            }
        }
        state.threads[tier as usize] -= 1;
    }

    fn run_next(self: &Arc<Self>, state: &mut MutexGuard<'_, State>, tier: Tier, depth: usize) {
        let ((job, owner), query) = state.queue.pop(tier).expect("the caller has seen a job");
        self.wake(state);
        let began = Instant::now();
        SCAN.set(query.map(|query| Scan { pool: self.clone(), query, charged_to: began, depth }));
        let outermost = query.filter(|_| depth == 0);
        state.scanning.extend(outermost);
        MutexGuard::unlocked(state, job);
        if let Some(place) = state.scanning.iter().position(|&it| Some(it) == outermost) {
            state.scanning.swap_remove(place);
        }
        if let Some(scan) = SCAN.take() {
            state.queue.charge(scan.query, scan.charged_to.elapsed(), Instant::now());
        } else if matches!(tier, Tier::Background | Tier::Repair) {
            state.charge(tier, began);
        } else {
            state.queue.charge_short(owner, began.elapsed(), Instant::now());
        }
    }

    /// Waits for a job that may start, and gives up after lingering with none in line.
    fn await_job(&self, state: &mut MutexGuard<'_, State>, tier: Tier) -> bool {
        let arrived = &self.work_arrived[tier as usize];
        while !state.is_ready(tier, self.cores) {
            if arrived.wait_for(state, LINGER).timed_out() && state.queue.len(tier) == 0 {
                return false;
            }
        }
        true
    }
}

/// On Linux niceness is the calling thread's own, and without privileges it can only rise. That is why a
/// thread keeps to one tier.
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

    #[tokio::test]
    async fn repair_waits_neither_for_long_work_nor_for_background_work() {
        let host = one_core();
        let _busy = [Priority::Background, Priority::Normal].map(|priority| occupy(&host, priority));
        assert_eq!(host.compute(Priority::Repair, || 7).await, 7);
    }

    #[test]
    fn background_work_that_has_had_its_share_waits_for_a_free_core() {
        let share_spent_to = [Some(Instant::now() + Duration::from_secs(3600)); TIERS];
        let mut state = State { running: [0, 1, 0, 0], share_spent_to, ..State::default() };
        for priority in [Priority::Normal, Priority::Background] {
            state.queue.push(priority, (Box::new(|| ()), 0), Instant::now());
        }
        let ready =
            |state: &State| Vec::from_iter(Tier::ALL.into_iter().filter(|&tier| state.is_ready(tier, 1)));
        assert_eq!(ready(&state), []);
        state.running = [0; TIERS];
        assert_eq!(ready(&state), [Tier::Long]);
        state.queue.pop(Tier::Long);
        assert_eq!(ready(&state), [Tier::Background]);
    }

    #[tokio::test]
    async fn a_scan_that_never_ends_by_itself_gives_way_to_a_cheaper_one() {
        let host = one_core();
        let scan = |query, cost| {
            Priority::Scan(flow::Claim { query, age: Duration::ZERO, cost: Duration::from_secs(cost) })
        };
        let ((start, started), (release, released)) = (mpsc::channel(), mpsc::channel());
        let long = host.compute(scan(1, 100), move || {
            start.send(()).unwrap();
            while released.try_recv().is_err() {
                give_way();
            }
        });
        started.recv().unwrap();
        host.compute(scan(2, 1), move || release.send(()).unwrap()).await;
        long.await;
    }

    #[tokio::test]
    async fn a_busy_tokens_scan_that_never_gives_way_does_not_hold_up_another_tokens() {
        let [analyst, viewer] = [1, 2].map(|token| flow::TokenTag(token).query_id(0));
        let scan = |query| Priority::Scan(flow::Claim { query, ..Default::default() });
        let (pool, now) = (Pool::new(1, None), Instant::now());
        pool.0.state.lock().queue.charge_short(
            analyst,
            Duration::from_secs(60),
            now - Duration::from_secs(1),
        );
        pool.0.state.lock().queue.charge_short(viewer, Duration::ZERO, now);
        let ((start, started), (_release, released)) = (mpsc::channel(), mpsc::channel::<()>());
        let [first, second, panel] = ["first", "second", "panel"].map(|name| {
            let start = start.clone();
            move || _ = start.send(name)
        });
        pool.run(scan(analyst), Box::new(move || _ = (first(), released.recv())));
        assert_eq!(started.recv(), Ok("first"));
        pool.run(scan(analyst), Box::new(second));
        pool.run(scan(viewer), Box::new(panel));
        assert_eq!(started.recv_timeout(Duration::from_secs(60)), Ok("panel"));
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

    #[tokio::test]
    async fn dropped_work_lets_go_of_its_memory_before_its_turn() {
        let (host, input) = (one_core(), Arc::new(()));
        let _busy = occupy(&host, Priority::Normal);
        let held = input.clone();
        drop(host.compute(Priority::Normal, move || drop(held)));
        assert_eq!(Arc::strong_count(&input), 1);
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
        assert_eq!(waiting.await, (niceness() + NICENESS[Tier::Long as usize]).min(19));
    }

    #[tokio::test]
    async fn a_panic_reaches_the_caller_and_spares_the_pool() {
        let host = one_core();
        assert!(tokio::spawn(host.compute(Priority::Normal, || panic!("planted"))).await.is_err());
        assert_eq!(host.compute(Priority::Normal, || 7).await, 7);
    }
}
