//! The compute pool: threads that start on demand, never spin, and end when left idle.
//!
//! Hundreds of peers may share a machine, so an idle pool must cost nothing. The queues have no bound of
//! their own: every job has a caller waiting for it, and callers are admitted under limits. Jobs do not
//! panic, because `Host` catches for them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::{Job, Priority};

const LINGER: Duration = Duration::from_secs(10);
/// Planning recurses over the SQL. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 32 << 20;

pub(crate) struct Pool(Arc<Shared>);

struct Shared {
    cores: usize,
    state: Mutex<State>,
    work_arrived: Condvar,
}

/// The arrays are indexed by priority.
#[derive(Default)]
struct State {
    queued: [VecDeque<Job>; 3],
    running: [usize; 3],
    threads: usize,
}

impl State {
    /// The most pressing priority that has a job and may start it.
    fn ready(&self, cores: usize) -> Option<usize> {
        let [urgent, normal, background] = self.running;
        let has_core = urgent + normal + background < cores;
        // Background work never holds the only core against a query.
        let allowed = [true, urgent + normal < cores && normal + background < cores.max(2), {
            has_core && background < cores.div_ceil(2)
        }];
        (0..3).find(|&priority| allowed[priority] && !self.queued[priority].is_empty())
    }
}

impl Pool {
    pub(crate) fn new(cores: usize) -> Self {
        Self(Arc::new(Shared { cores, state: Mutex::default(), work_arrived: Condvar::new() }))
    }

    pub(crate) fn cores(&self) -> usize {
        self.0.cores
    }

    pub(crate) fn run(&self, priority: Priority, job: Job) {
        let mut state = self.0.state.lock();
        state.queued[priority as usize].push_back(job);
        self.0.recruit(&mut state);
    }
}

impl Shared {
    fn recruit(self: &Arc<Self>, state: &mut State) {
        let most_threads = self.cores.max(2) + 1;
        if state.ready(self.cores).is_none()
            || self.work_arrived.notify_one()
            || state.threads == most_threads
        {
            return;
        }
        let shared = self.clone();
        let thread = std::thread::Builder::new().name("compute".into()).stack_size(STACK_BYTES);
        match thread.spawn(move || shared.work()) {
            Ok(_) => state.threads += 1,
            Err(error) => assert!(state.threads > 0, "cannot start any compute thread: {error}"),
        }
    }

    fn work(self: Arc<Self>) {
        let mut state = self.state.lock();
        loop {
            if let Some(priority) = self.next(&mut state) {
                let job = state.queued[priority].pop_front().expect("a ready priority has a job");
                state.running[priority] += 1;
                self.recruit(&mut state);
                MutexGuard::unlocked(&mut state, job);
                state.running[priority] -= 1;
            } else {
                state.threads -= 1;
                return;
            }
        }
    }

    /// Waits for a job that may start, and gives up after lingering.
    fn next(&self, state: &mut MutexGuard<'_, State>) -> Option<usize> {
        while state.ready(self.cores).is_none() && !self.work_arrived.wait_for(state, LINGER).timed_out() {}
        state.ready(self.cores)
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
    async fn queued_work_runs_by_priority_and_dropped_work_not_at_all() {
        let host = one_core();
        let (release, _busy) = occupy(&host, Priority::Normal);
        let order = Arc::new(Mutex::new(Vec::new()));
        let queue = |priority, name| {
            let order = order.clone();
            host.compute(priority, move || order.lock().push(name))
        };
        let last = queue(Priority::Background, "background");
        drop(queue(Priority::Normal, "dropped"));
        let _first = queue(Priority::Normal, "normal");
        drop(release);
        last.await;
        assert_eq!(*order.lock(), ["normal", "background"]);
    }

    #[tokio::test]
    async fn a_panic_reaches_the_caller_and_spares_the_pool() {
        let host = one_core();
        assert!(tokio::spawn(host.compute(Priority::Normal, || panic!("planted"))).await.is_err());
        assert_eq!(host.compute(Priority::Normal, || 7).await, 7);
    }
}
