//! Connections that have shown no token, which are served ahead of the peer's other work.
//!
//! A client that waits pings its peer on such a connection, and asks another peer if the ping takes too long. But a relay has a
//! task ready for each member of its cell, and a task of the connection's own would wait behind all of those, once for each step
//! of its handshake. The runtime's main future is polled between every few tasks, and the listeners are part of it. So these
//! connections stay with their listener. The same thread answers as ever, so a peer that is stuck still shows no life.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::task::Poll;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

/// Any more wait their turn, so a crowd of strangers gains little by it.
const PLACES: usize = 16;

#[derive(Default)]
pub struct Lobby(FuturesUnordered<BoxFuture<'static, ()>>);

impl Lobby {
    /// A connection's `work` gets a task of its own once it `has_token`, or at once if there is no place.
    pub fn enter(
        &mut self,
        work: impl Future<Output = ()> + Send + 'static,
        has_token: impl Fn() -> bool + Send + 'static,
    ) {
        if self.0.len() >= PLACES {
            return drop(tokio::spawn(work));
        }
        let stay = async move {
            let mut work = Box::pin(AssertUnwindSafe(work).catch_unwind());
            let polled = &mut work;
            let goes_on = poll_fn(move |context| match polled.as_mut().poll(context) {
                // One that has much to say would leave the listeners no turn.
                Poll::Pending if !has_token() && tokio::task::coop::has_budget_remaining() => Poll::Pending,
                outcome => Poll::Ready(outcome.is_pending()),
            });
            if goes_on.await {
                tokio::spawn(work);
            }
        };
        self.0.push(stay.boxed());
    }

    /// Serves those who are here until `event`.
    pub async fn serve_until<T>(&mut self, event: impl Future<Output = T>) -> T {
        let mut event = std::pin::pin!(event);
        loop {
            tokio::select! {
                biased;
                Some(()) = self.0.next() => {}
                outcome = &mut event => return outcome,
            }
        }
    }
}

/// Connections outlive their listener.
impl Drop for Lobby {
    fn drop(&mut self) {
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            std::mem::take(&mut self.0).into_iter().for_each(|stay| drop(runtime.spawn(stay)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::sync::oneshot;

    use super::*;

    /// Of a thousand tasks that are ready, how many run before a connection has had three turns.
    async fn tasks_ahead(lobby: &mut Lobby, has_token: bool) -> usize {
        let (ran, (done, answer)) = (Arc::new(AtomicUsize::new(0)), oneshot::channel());
        for ran in std::iter::repeat_n(ran.clone(), 1000) {
            tokio::spawn(async move { ran.fetch_add(1, Relaxed) });
        }
        let work = async move {
            for _ in 0..2 {
                tokio::task::yield_now().await;
            }
            _ = done.send(ran.load(Relaxed));
        };
        lobby.enter(work, move || has_token);
        lobby.serve_until(answer).await.unwrap()
    }

    #[tokio::test]
    async fn only_a_few_without_a_token_go_first_and_a_panic_ends_only_its_own() {
        let mut lobby = Lobby::default();
        lobby.enter(async { panic!("of one connection") }, || false);
        assert!(tasks_ahead(&mut lobby, false).await < 300);
        assert_eq!(tasks_ahead(&mut lobby, true).await, 1000);
        (0..PLACES).for_each(|_| lobby.enter(std::future::pending(), || false));
        assert_eq!(tasks_ahead(&mut lobby, false).await, 1000);
    }
}
