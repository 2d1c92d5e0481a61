//! Asking whichever of several peers answers first.
//!
//! Every request in this crate is a pure function of committed state, so sending it twice is safe.
//! Exactly one reply is returned and the others are dropped unread: a hedge is never counted twice.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::{Health, PeerId};

use crate::Node;
use crate::error::Failure;

/// How long a peer that shows signs of life may take before another is asked as well. It is there
/// for slow disks; frozen peers and slow links are noticed far sooner, by their pings.
const PATIENCE: Duration = Duration::from_millis(750);

/// How many hedges against live peers one peer may have under way. Under overload every call is
/// slow, and doubling them all would make it worse.
pub(crate) const IMPATIENT_HEDGES: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hedge {
    /// For a peer that reads no disk and hedges its own calls: asking another would repeat all of them.
    IfStalled,
    IfStalledOrSlow,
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
    candidates.sort_by_key(|&peer| node.net.health(peer) != Health::Up);
    let mut running = FuturesUnordered::new();
    let mut permits = Vec::new();
    for (turn, &peer) in candidates.iter().enumerate() {
        let reply = ask(peer, &candidates[..turn]);
        running.push(async move { (peer, reply.await) });
        let mut stalled = std::pin::pin!(node.net.stalled(peer));
        let mut dawdled = std::pin::pin!(async {
            tokio::time::sleep(PATIENCE * (1 << turn.min(8))).await;
            node.impatience.acquire().await
        });
        loop {
            tokio::select! {
                biased;
                Some((from, reply)) = running.next() => match reply {
                    Err(failure) if !failure.is_final() => if from == peer { break },
                    decided => return decided,
                },
                () = &mut stalled => break,
                permit = &mut dawdled, if hedge == Hedge::IfStalledOrSlow => break permits.push(permit),
            }
        }
    }
    while let Some((_, reply)) = running.next().await {
        match reply {
            Err(failure) if !failure.is_final() => {}
            decided => return decided,
        }
    }
    Err(Failure::Unable)
}
