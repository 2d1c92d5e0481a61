//! Notices when one poll keeps the I/O thread for a second, during which the peer answers nothing, not even a ping.
//!
//! A watcher sleeps on that thread's own clock of processor time, so an idle peer never wakes it. At each step it wakes the
//! runtime's main future, which a runtime polls ahead of its queue, after a few polls at most. A stall is the time that the thread
//! then computes without doing so.
//!
//! No other clock is read, and time in the kernel is left out. So a crowded core, a stopped process, a shortage of memory and a
//! wrong or faked clock all count for nothing, and a machine that was paused counts for one step.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::task::Poll;
use std::time::Duration;

use crate::thread::Thread;

const STEP: Duration = Duration::from_millis(100);
const LONGEST_POLL: Duration = Duration::from_secs(1);

/// Wraps the main future of a runtime with one thread. `report` is called on another thread, with how long a stall has
/// lasted: after a second, and whenever that has doubled.
pub async fn reporting_stalls<F: Future>(report: impl Fn(Duration) + Send + 'static, main: F) -> F::Output {
    let (thread, polls) = (Thread::current(), Arc::new(AtomicU64::new(0)));
    let waker = std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let counted = Arc::downgrade(&polls);
    let watch = move || {
        let mut stall = None::<Stall>;
        loop {
            let before = counted.upgrade()?.load(SeqCst);
            waker.wake_by_ref();
            let began = thread.user_time()?;
            thread.await_work(STEP)?;
            let computed = thread.user_time()?.saturating_sub(began);
            if counted.upgrade()?.load(SeqCst) != before {
                stall = None;
            } else if let Some(lasted) = stall.get_or_insert_default().go_on(computed) {
                report(lasted);
            }
        }
    };
    // A peer that can start no thread is of more use unwatched than ended.
    std::thread::Builder::new().name("stalls".into()).spawn::<_, Option<()>>(watch).ok();
    let mut main = pin!(main);
    std::future::poll_fn(|context| {
        polls.fetch_add(1, SeqCst);
        main.as_mut().poll(context)
    })
    .await
}

#[derive(Default)]
struct Stall {
    lasted: Duration,
    reported: Duration,
}

impl Stall {
    /// Adds one step. Gives the whole, if that is to be reported now.
    fn go_on(&mut self, computed: Duration) -> Option<Duration> {
        self.lasted += computed.min(STEP);
        (self.lasted >= LONGEST_POLL.max(self.reported * 2)).then(|| {
            self.reported = self.lasted;
            self.lasted
        })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn compute(time: Duration, is_enough: impl Fn() -> bool) {
        let now = || Thread::current().user_time().unwrap();
        let until = now() + time;
        while now() < until && !is_enough() {
            (0..1_000_000).for_each(|number| _ = std::hint::black_box(number));
        }
    }

    fn run(report: impl Fn(Duration) + Send + 'static, main: impl Future<Output = ()>) {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.event_interval(16).build().unwrap().block_on(reporting_stalls(report, main));
    }

    #[test]
    fn a_poll_that_goes_on_computing_is_reported_meanwhile() {
        let reported = Arc::new(std::sync::OnceLock::new());
        let (told, seen) = (reported.clone(), reported.clone());
        let task = async move { compute(LONGEST_POLL * 60, || seen.get().is_some()) };
        run(move |lasted| _ = told.set(lasted), async { tokio::spawn(task).await.unwrap() });
        assert!(reported.get().is_some_and(|&lasted| lasted >= LONGEST_POLL));
    }

    #[test]
    fn a_long_queue_of_short_polls_and_a_poll_that_gets_no_core_are_not() {
        let (report, reports) = mpsc::channel();
        run(move |lasted| _ = report.send(lasted), async {
            let tasks = (0..150).map(|_| tokio::spawn(async { compute(STEP / 10, || false) }));
            futures::future::try_join_all(tasks).await.unwrap();
            compute(STEP * 2, || false);
            std::thread::sleep(LONGEST_POLL * 3 / 2);
            compute(STEP * 2, || false);
        });
        assert_eq!(reports.try_recv().ok(), None);
    }

    #[test]
    fn a_leap_of_the_threads_clock_counts_as_one_step() {
        let mut stall = Stall::default();
        let reports = Vec::from_iter((0..40).filter_map(|_| stall.go_on(LONGEST_POLL * 100)));
        assert_eq!(reports, [1, 2, 4].map(Duration::from_secs));
    }
}
