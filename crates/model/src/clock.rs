//! Futures on a simulated clock. Times are in milliseconds. Dropping a future cancels it, as in the peers.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::collections::{BinaryHeap, VecDeque};
use std::future::{Future, poll_fn};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

/// Its future, and whether it is among the ready.
pub struct Task(RefCell<Option<Pin<Box<dyn Future<Output = ()>>>>>, Cell<bool>);

/// The time's bits, and who wakes then. The earliest is the greatest.
struct Alarm(u64, Rc<Task>);

impl Ord for Alarm {
    fn cmp(&self, other: &Alarm) -> Ordering {
        other.0.cmp(&self.0)
    }
}
impl PartialOrd for Alarm {
    fn partial_cmp(&self, other: &Alarm) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
impl PartialEq for Alarm {
    fn eq(&self, other: &Alarm) -> bool {
        self.0 == other.0
    }
}
impl Eq for Alarm {}

#[derive(Default)]
struct Clock {
    now: Cell<f64>,
    ready: RefCell<VecDeque<Rc<Task>>>,
    alarms: RefCell<BinaryHeap<Alarm>>,
    running: RefCell<Option<Rc<Task>>>,
}

thread_local!(static CLOCK: Clock = Clock::default());

pub fn now() -> f64 {
    CLOCK.with(|it| it.now.get())
}

pub fn me() -> Rc<Task> {
    CLOCK.with(|it| it.running.borrow().clone().unwrap())
}

pub fn wake(task: Rc<Task>) {
    if !task.1.replace(true) {
        CLOCK.with(|it| it.ready.borrow_mut().push_back(task))
    }
}

/// Runs from time zero until nothing is left to do.
pub fn run<T: 'static>(main: impl Future<Output = T> + 'static) -> T {
    CLOCK.with(|it| {
        it.now.set(0.0);
        let main = spawn(main);
        let later = || {
            let Alarm(at, task) = it.alarms.borrow_mut().pop()?;
            it.now.set(f64::from_bits(at));
            Some(task)
        };
        while let Some(task) = { it.ready.borrow_mut().pop_front().or_else(later) } {
            task.1.set(false);
            it.running.replace(Some(task.clone()));
            task.0
                .borrow_mut()
                .take_if(|future| future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready());
        }
        main.outcome.0.take().expect("a deadlock")
    })
}

pub async fn sleep_until(at: f64) {
    if at > now() {
        CLOCK.with(|it| it.alarms.borrow_mut().push(Alarm(at.to_bits(), me())));
        poll_fn(|_| if now() >= at { Poll::Ready(()) } else { Poll::Pending }).await
    }
}

pub async fn sleep(time: f64) {
    sleep_until(now() + time).await
}

/// The outcome of whichever ends first. The other is dropped.
pub async fn first<T>(a: impl Future<Output = T>, b: impl Future<Output = T>) -> T {
    let (mut a, mut b) = (pin!(a), pin!(b));
    poll_fn(
        |cx| if let Poll::Ready(it) = a.as_mut().poll(cx) { Poll::Ready(it) } else { b.as_mut().poll(cx) },
    )
    .await
}

#[derive(Default)]
pub struct Signal(RefCell<Vec<Rc<Task>>>);

impl Signal {
    pub fn notify(&self) {
        self.0.take().into_iter().for_each(wake);
    }

    pub async fn until(&self, holds: impl Fn() -> bool) {
        let look = |_: &mut Context| {
            if holds() {
                return Poll::Ready(());
            }
            self.0.borrow_mut().push(me());
            Poll::Pending
        };
        poll_fn(look).await
    }
}

pub struct Handle<T> {
    task: Rc<Task>,
    outcome: Rc<(RefCell<Option<T>>, Signal)>,
}

pub fn spawn<T: 'static>(future: impl Future<Output = T> + 'static) -> Handle<T> {
    let outcome = Rc::new((RefCell::new(None), Signal::default()));
    let shared = outcome.clone();
    let task = Rc::new(Task(
        RefCell::new(Some(Box::pin(async move {
            shared.0.replace(Some(future.await));
            shared.1.notify();
        }))),
        Cell::new(false),
    ));
    wake(task.clone());
    Handle { task, outcome }
}

impl<T> Drop for Handle<T> {
    fn drop(&mut self) {
        drop(self.task.0.take());
    }
}

/// Runs them side by side.
pub async fn all<T: 'static, F: Future<Output = T> + 'static>(
    futures: impl IntoIterator<Item = F>,
) -> Vec<T> {
    join(Vec::from_iter(futures.into_iter().map(spawn))).await
}

pub async fn join<T>(handles: Vec<Handle<T>>) -> Vec<T> {
    let mut outcomes = Vec::new();
    for handle in &handles {
        handle.outcome.1.until(|| handle.outcome.0.borrow().is_some()).await;
        outcomes.extend(handle.outcome.0.take());
    }
    outcomes
}
