//! Asking one of several peers that can each do the same, and waiting for peers.
//!
//! The next peer is asked when the last has failed or is given up, and those before it may still win. Exactly one reply is
//! returned and the others are dropped unread, so nothing is counted twice. How long the waits are is up to [`flow::Usual`].

use std::ops::ControlFlow::{self, Break, Continue};
use std::pin::pin;
use std::time::Duration;

use flow::Backoff;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::{Net, PeerId};

/// A limit is counted in so many steps.
const STEPS: u32 = 4;
/// Between two turns through all the peers.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// Awaits `calls` until `judge` finds a reply final, the call to the `newest` peer has failed, or `given_up` resolves.
async fn race<R, T>(
    calls: &mut FuturesUnordered<impl Future<Output = (PeerId, R)>>,
    newest: Option<PeerId>,
    given_up: impl Future,
    mut judge: impl FnMut(PeerId, R) -> Option<T>,
) -> ControlFlow<T> {
    let mut given_up = pin!(given_up);
    loop {
        tokio::select! {
            biased;
            Some((peer, reply)) = calls.next() => match judge(peer, reply) {
                Some(outcome) => return Break(outcome),
                None if newest == Some(peer) => return Continue(()),
                None => {}
            },
            _ = &mut given_up => return Continue(()),
        }
    }
}

/// Asks each of `peers` at most once, in order, until `judge` finds a reply final. `ask` is told who has been asked before.
pub async fn first_of<R, T, F: Future<Output = R>, G: Future>(
    peers: &[PeerId],
    ask: impl Fn(PeerId, &[PeerId]) -> F,
    given_up: impl Fn(PeerId) -> G,
    mut judge: impl FnMut(R) -> Option<T>,
) -> Option<T> {
    let mut calls = FuturesUnordered::new();
    for (turn, &peer) in peers.iter().enumerate() {
        let reply = ask(peer, &peers[..turn]);
        calls.push(async move { (peer, reply.await) });
        if let Break(outcome) = race(&mut calls, Some(peer), given_up(peer), |_, reply| judge(reply)).await {
            return Some(outcome);
        }
    }
    while let Some((_, reply)) = calls.next().await {
        if let Some(outcome) = judge(reply) {
            return Some(outcome);
        }
    }
    None
}

impl Net {
    /// Asks until somebody answers. A peer is given up once it has stalled or has taken `delay`. When all have been asked,
    /// there is a pause, and then those of `peers` are asked whose calls have failed, or that are new.
    pub async fn until_answered<T, F: Future<Output = Option<T>>>(
        &self,
        peers: impl Fn() -> Vec<PeerId>,
        delay: Duration,
        ask: impl Fn(PeerId) -> F,
    ) -> T {
        let (mut calls, mut awaited) = (FuturesUnordered::new(), Vec::new());
        let (mut queue, mut backoff) = (peers().into_iter(), Backoff::up_to(LONGEST_PAUSE));
        loop {
            let next = queue.find(|peer| !awaited.contains(peer));
            if let Some(peer) = next {
                let reply = ask(peer);
                calls.push(async move { (peer, reply.await) });
                awaited.push(peer);
            }
            let given_up = async {
                match next {
                    Some(peer) => drop(timeout(delay, self.stalled(peer)).await),
                    None => sleep(self.usual().before_asking_again(backoff.next_pause())).await,
                }
            };
            let judge = |peer, reply| {
                awaited.retain(|&other| other != peer);
                reply
            };
            if let Break(reply) = race(&mut calls, next, given_up, judge).await {
                return reply;
            }
            if next.is_none() {
                queue = peers().into_iter();
            }
        }
    }

    /// See [`flow::Usual::stretched`].
    pub fn stretched(&self, limit: Duration) -> Duration {
        self.usual().stretched(limit)
    }

    /// Like [`sleep`], for a [`Net::stretched`] time. It is counted in steps, so that a slowdown which begins meanwhile
    /// is noticed, and a pause of this process uses up only one.
    pub async fn outlast(&self, limit: Duration) {
        let (step, mut slept) = (limit / STEPS, Duration::ZERO);
        while !step.is_zero() && (slept + step <= limit || slept + step <= self.stretched(limit)) {
            sleep(step).await;
            slept += step;
        }
    }

    /// `None` if `work` has not ended within [`Net::outlast`].
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            () = self.outlast(limit) => None,
        }
    }
}
