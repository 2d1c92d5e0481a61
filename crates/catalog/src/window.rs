//! A limit on the proposals that a peer has passed on, or as the leader has written, and that are not yet decided.
//!
//! Whatever is beyond it waits here, where giving up costs nothing. Waiting in the log, it would be sent to twelve voters all the
//! same, and then again for its sender's next try. See journal/catalog-overload.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Turns go in order among those who have waited less than this, and then to the newest. Under overload the oldest is always about
/// to give up, so a strict order would spend all the room on answers that come too late.
const FRESH: Duration = Duration::from_millis(400);

pub(crate) struct Window {
    /// It lets one more in, of any weight, while less than this is taken.
    size: usize,
    line: Mutex<Line>,
}

#[derive(Default)]
struct Line {
    taken: usize,
    /// The oldest first.
    waiting: VecDeque<Waiter>,
}

struct Waiter {
    since: Instant,
    weight: usize,
    turn: oneshot::Sender<Place>,
}

/// Takes up room until it is dropped.
pub(crate) struct Place {
    window: Arc<Window>,
    weight: usize,
}

impl Window {
    pub fn new(size: usize) -> Arc<Window> {
        Arc::new(Window { size, line: Mutex::default() })
    }

    pub async fn enter(self: &Arc<Self>, weight: usize) -> Place {
        let (turn, place) = oneshot::channel();
        self.line.lock().waiting.push_back(Waiter { since: Instant::now(), weight, turn });
        self.give_turns();
        place.await.expect("a waiter is dropped only once it has given up")
    }

    fn give_turns(self: &Arc<Self>) {
        while let Some(Waiter { weight, turn, .. }) = self.next_in_line() {
            _ = turn.send(Place { window: self.clone(), weight });
        }
    }

    fn next_in_line(&self) -> Option<Waiter> {
        let Line { taken, waiting } = &mut *self.line.lock();
        while waiting.front().is_some_and(|oldest| oldest.turn.is_closed()) {
            waiting.pop_front();
        }
        while *taken < self.size {
            let stale = waiting.partition_point(|waiter| waiter.since.elapsed() >= FRESH);
            let next = waiting.remove(stale).or_else(|| waiting.pop_back())?;
            if !next.turn.is_closed() {
                *taken += next.weight;
                return Some(next);
            }
        }
        None
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.window.line.lock().taken -= self.weight;
        self.window.give_turns();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    /// Of 1,000 who come so many ms apart and give up after 2 s, those who are served, in order. Two are served at a time, in 100 ms.
    async fn served(apart: u64) -> Vec<u64> {
        let (window, served) = (Window::new(2), Mutex::new(Vec::new()));
        let come = async |number| {
            sleep(Duration::from_millis(number * apart)).await;
            let serve = async {
                let _place = window.enter(1).await;
                sleep(Duration::from_millis(100)).await;
                served.lock().push(number);
            };
            _ = timeout(Duration::from_secs(2), serve).await;
        };
        join_all((0..1000).map(come)).await;
        assert_eq!(window.line.lock().taken, 0);
        served.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn all_are_served_in_order_or_else_as_many_as_there_is_room_for() {
        assert_eq!(served(50).await, Vec::from_iter(0..1000));
        // Five times too many, for 10 s.
        let overloaded = served(10).await.len();
        assert!((200..=240).contains(&overloaded), "{overloaded}");
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_is_heavier_than_the_window_goes_alone() {
        let window = Window::new(2);
        let heavy = window.enter(9).await;
        assert!(window.enter(1).now_or_never().is_none());
        drop(heavy);
        assert!(window.enter(1).now_or_never().is_some());
    }
}
