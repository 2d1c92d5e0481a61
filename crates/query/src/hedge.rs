//! Asking whichever of several peers answers first.
//!
//! Every request in this crate is a pure function of committed state, so sending it twice is safe.
//! Exactly one reply is returned and the others are dropped unread: a hedge is never counted twice.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::{Health, PeerId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Node;
use crate::error::Failure;

/// How long a peer that shows signs of life may take, at the least, before another is asked as well. It
/// is there for slow disks; frozen peers and slow links are noticed far sooner, by their pings.
const LEAST_PATIENCE: Duration = Duration::from_millis(750);
/// A call is slow only if it takes this many times as long as calls usually do.
const SLOW_FACTOR: u32 = 10;
/// How many calls must succeed to earn one hedge against a live peer, and how many can be saved up.
const CALLS_FOR_A_HEDGE: u32 = 200;
const SAVED_HEDGES: u32 = 4;
/// In a large cluster a ping costs as much as most calls, so a call is watched only once it has taken twice as long as
/// usual, within these limits.
const LEAST_UNWATCHED: Duration = Duration::from_millis(60);
const MOST_UNWATCHED: Duration = Duration::from_secs(1);
/// There a lead makes too few calls to know what is usual, and thousands would each spend their one hedge on the same query.
const LONGER_IF_LARGE: Duration = Duration::from_secs(2);

/// Tells a slow peer from a slow cluster. Under overload every call is slow, and a hedge, which must
/// rebuild what the holder has, costs several times the call. So hedges are a small share of the calls.
pub(crate) struct Impatience(Mutex<Record>);

struct Record {
    /// A moving average of the calls that succeeded.
    usual: Duration,
    credit: u32,
}

impl Default for Impatience {
    fn default() -> Self {
        Self(Mutex::new(Record { usual: Duration::ZERO, credit: CALLS_FOR_A_HEDGE }))
    }
}

impl Impatience {
    fn note(&self, took: Duration) {
        let mut record = self.0.lock();
        record.usual = (record.usual * 15 + took) / 16;
        record.credit = (record.credit + 1).min(CALLS_FOR_A_HEDGE * SAVED_HEDGES);
    }

    fn unwatched(&self) -> Duration {
        (self.0.lock().usual * 2).clamp(LEAST_UNWATCHED, MOST_UNWATCHED)
    }

    /// Resolves when a call that has just been made should be hedged. Without credit that takes long,
    /// but it comes: a disk may hang for ever.
    async fn run_out(&self) {
        let began = Instant::now();
        loop {
            sleep(LEAST_PATIENCE).await;
            let mut record = self.0.lock();
            let limit = LEAST_PATIENCE.max(record.usual * SLOW_FACTOR);
            if began.elapsed() >= limit * if record.credit < CALLS_FOR_A_HEDGE { SLOW_FACTOR } else { 1 } {
                record.credit = record.credit.saturating_sub(CALLS_FOR_A_HEDGE);
                return;
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd)]
pub(crate) enum Hedge {
    /// For measuring what the others gain.
    Never,
    /// For a peer that reads no disk and hedges its own calls: asking another would repeat all of them.
    IfStalled,
    IfStalledOrSlow,
    /// For many rows, which a stand-in would have to fetch ten times over.
    IfStalledForGoodOrSlow,
}

/// Asks `candidates` in order, healthy ones first. The next is asked when the last fails, stalls or
/// dawdles, and earlier ones may still win. `ask` is told whom the race has given up on so far.
pub(crate) async fn first_of<T, F>(
    node: &Node,
    mut candidates: Vec<PeerId>,
    hedge: Hedge,
    ask: impl Fn(PeerId, &[PeerId]) -> F,
) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    candidates.sort_by_key(|&peer| hedge != Hedge::Never && node.net.health(peer) != Health::Up);
    let (mut running, mut one_was_cramped) = (FuturesUnordered::new(), false);
    // One peer without memory is a straggler. Two are an overload, which asking more would feed.
    let mut verdict = |reply| match reply {
        Err(Failure::Cramped) => std::mem::replace(&mut one_was_cramped, true).then_some(Err(Failure::Busy)),
        Err(failure) if !failure.is_final() => None,
        decided => Some(decided),
    };
    // Those who were hedged for a stall, and whose calls are still open.
    let stalling = Mutex::new(Vec::new());
    for (turn, &peer) in candidates.iter().enumerate() {
        let reply = ask(peer, &candidates[..turn]);
        running.push(async move {
            let (began, reply) = (Instant::now(), reply.await);
            if reply.is_ok() {
                node.impatience.note(began.elapsed());
            }
            (peer, reply)
        });
        let mut stalled = std::pin::pin!(async {
            if node.net.is_large() && node.net.health(peer) == Health::Up {
                sleep(node.impatience.unwatched()).await;
            }
            match hedge {
                Hedge::IfStalledForGoodOrSlow => node.net.stalled_for_good(peer).await,
                _ => node.net.stalled(peer).await,
            }
            stalling.lock().push(peer);
            // On crowded cores everyone is silent now and then. A third is asked only while neither answers.
            let revived =
                || stalling.lock().iter().copied().find(|&peer| node.net.health(peer) == Health::Up);
            while let Some(peer) = revived() {
                // Its call may fail meanwhile.
                _ = timeout(LEAST_PATIENCE, node.net.stalled(peer)).await;
                sleep(Duration::from_millis(1)).await;
            }
        });
        let mut dawdled = std::pin::pin!(async {
            if node.net.is_large() {
                sleep(LONGER_IF_LARGE).await;
            }
            node.impatience.run_out().await;
        });
        loop {
            tokio::select! {
                biased;
                Some((from, reply)) = running.next() => match verdict(reply) {
                    Some(decided) => return decided,
                    None => {
                        stalling.lock().retain(|&peer| peer != from);
                        if from == peer {
                            break;
                        }
                    }
                },
                () = &mut stalled, if hedge != Hedge::Never => break,
                () = &mut dawdled, if hedge >= Hedge::IfStalledOrSlow => break,
            }
        }
    }
    while let Some((_, reply)) = running.next().await {
        if let Some(decided) = verdict(reply) {
            return decided;
        }
    }
    Err(Failure::Unable)
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn wait(impatience: &Impatience) -> Duration {
        let began = Instant::now();
        impatience.run_out().await;
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_call_is_hedged_soon_but_many_are_not() {
        let impatience = Impatience::default();
        assert_eq!(wait(&impatience).await, LEAST_PATIENCE);
        assert_eq!(wait(&impatience).await, LEAST_PATIENCE * SLOW_FACTOR);
        (0..CALLS_FOR_A_HEDGE).for_each(|_| impatience.note(Duration::from_secs(1)));
        assert!(wait(&impatience).await > Duration::from_secs(9));
    }
}
