//! Asking one of several peers that can each do the same work.
//!
//! Exactly one reply is returned and the others are dropped unread, so nothing is counted twice.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::PeerId;

use crate::error::Failure;

/// Asks `candidates` in order. The next is asked when the last fails or is `given_up` on, and earlier ones may still
/// win. `ask` is told who has been asked before.
pub(crate) async fn first_of<T, F, G>(
    candidates: &[PeerId],
    ask: impl Fn(PeerId, &[PeerId]) -> F,
    given_up: impl Fn(PeerId) -> G,
) -> Result<T, Failure>
where
    F: Future<Output = Result<T, Failure>>,
    G: Future,
{
    let (mut running, mut shortages) = (FuturesUnordered::new(), Shortages::default());
    let mut verdict = |reply: Result<T, Failure>| match reply {
        Ok(value) => Some(Ok(value)),
        Err(failure) => Some(shortages.judge(failure)).filter(Failure::is_final).map(Err),
    };
    for (turn, &peer) in candidates.iter().enumerate() {
        let reply = ask(peer, &candidates[..turn]);
        running.push(async move { (peer, reply.await) });
        let mut given_up = std::pin::pin!(given_up(peer));
        loop {
            tokio::select! {
                biased;
                Some((from, reply)) = running.next() => match verdict(reply) {
                    Some(decided) => return decided,
                    None if from == peer => break,
                    None => {}
                },
                _ = &mut given_up => break,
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

/// One peer without memory is a straggler. Two are an overload, which asking more would feed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Shortages(bool);

impl Shortages {
    pub fn judge(&mut self, failure: Failure) -> Failure {
        match failure {
            Failure::NoMemory if std::mem::replace(&mut self.0, true) => Failure::Busy,
            Failure::NoMemory => Failure::Unable,
            other => other,
        }
    }
}
