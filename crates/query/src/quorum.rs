//! A quorum read: asking all 14 members one linear question, and decoding the first ten replies.
//!
//! Decoding detects nothing by itself: ten replies about different data give plausible integers.
//! So a reply counts only if it names the group, the slot and the digest that were asked for
//! (invariant 5). Replies that have already arrived beyond the tenth are checked against the rest.

use std::time::Duration;

use catalog::Group;
use code::{DATA, Decoder, Position, WIDTH};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::{Digest, GroupId, Slot, SlotSet, StripeId};
use net::{Health, Meter, PeerId, Request};
use serde::Serialize;
use tokio_util::sync::CancellationToken;

use crate::Node;
use crate::error::Failure;
use crate::protocol::Stamped;

/// A question that can be done without is given up after about twice this long.
const SILENCE: Duration = Duration::from_millis(500);

/// Something to ask of all 14.
pub(crate) trait Question: Request + Clone {
    /// Whether the asker has another way. That is costly and may need the same members, so it is better than waiting
    /// for a stalled one only if some member that is there cannot answer this, or the silence lasts.
    const DISPENSABLE: bool;
}

/// At least ten like replies, in order of arrival.
pub(crate) struct Quorum<T>(pub Vec<(Slot, T)>);

impl<T> Quorum<T> {
    pub fn decoded(&self) -> SlotSet {
        self.0[..DATA].iter().map(|(slot, _)| *slot).collect()
    }

    pub fn checked(&self) -> SlotSet {
        self.0[DATA..].iter().map(|(slot, _)| *slot).collect()
    }

    /// `position` says where in the codeword each slot's symbols belong.
    pub fn decoder(&self, position: impl Fn(Slot) -> Position) -> QuorumDecoder<'_, T> {
        let decoder = Decoder::new(std::array::from_fn(|reply| position(self.0[reply].0)));
        let surplus = self.0[DATA..].iter().map(|(slot, body)| (position(*slot), body)).collect();
        QuorumDecoder { decoder, ten: std::array::from_fn(|reply| &self.0[reply].1), surplus }
    }
}

/// Decodes one codeword at a time, each picked out of the replies by a function.
pub(crate) struct QuorumDecoder<'a, T> {
    decoder: Decoder,
    ten: [&'a T; DATA],
    surplus: Vec<(Position, &'a T)>,
}

impl<T> QuorumDecoder<'_, T> {
    /// The sum over the ten slices.
    pub fn total(&self, symbol: impl Fn(&T) -> i128) -> Result<i128, Failure> {
        let inputs = self.ten.map(&symbol);
        for (position, body) in &self.surplus {
            self.decoder.check(&inputs, *position, symbol(body)).map_err(inconsistent)?;
        }
        self.decoder.total(&inputs).map_err(inconsistent)
    }
}

fn inconsistent(error: code::Error) -> Failure {
    tracing::error!(%error, "like replies do not decode; a peer's memory or disk is bad");
    Failure::Unable
}

/// What each member said, when fewer than ten could answer.
#[derive(Default)]
pub(crate) struct Shortfall {
    /// The members that answered, each with the stripes that it lacks.
    pub present: Vec<(Slot, Vec<StripeId>)>,
    /// How many of them said that they lack something.
    pub lacking: usize,
    /// One lacks a stripe that has moved. Stalled members were then not waited for, so nothing is known to be lost.
    pub outdated: bool,
}

impl Shortfall {
    /// The members that hold `stripe`.
    pub fn holders(&self, stripe: StripeId) -> SlotSet {
        self.present.iter().filter(|(_, lacks)| !lacks.contains(&stripe)).map(|(slot, _)| *slot).collect()
    }
}

/// A digest of a question, which names both the plan and the coded objects that it reads.
pub(crate) fn digest_of(question: &impl Serialize) -> Digest {
    let bytes = postcard::to_stdvec(question).expect("questions are plain data");
    Digest(xxhash_rust::xxh3::xxh3_64(&bytes))
}

/// Sorts replies into like ones and the rest. It does no I/O.
struct Count<T> {
    group: GroupId,
    digest: Digest,
    like: Vec<(Slot, T)>,
    shortfall: Shortfall,
}

impl<T> Count<T> {
    fn new(group: GroupId, digest: Digest) -> Self {
        Self { group, digest, like: Vec::new(), shortfall: Shortfall::default() }
    }

    fn add(&mut self, asked: Slot, reply: Result<Stamped<T>, Failure>) {
        match reply {
            Ok(stamped)
                if (stamped.group, stamped.slot, stamped.digest) == (self.group, asked, self.digest) =>
            {
                self.like.push((asked, stamped.body));
                self.shortfall.present.push((asked, Vec::new()));
            }
            Ok(_) => {
                tracing::warn!(group = %self.group, slot = %asked, "refused a reply to another question")
            }
            Err(Failure::Missing(stripes)) => {
                self.shortfall.present.push((asked, stripes));
                self.shortfall.lacking += 1;
            }
            Err(_) => {}
        }
    }
}

async fn stays_silent(node: &Node, peer: PeerId) {
    tokio::time::sleep(SILENCE).await;
    node.net.stays_silent(peer, SILENCE).await;
}

/// Returns as soon as ten members have answered alike, or when all have answered or failed.
pub(crate) async fn first_ten<Q, T>(
    node: &Node,
    &Group { id: group, ref members, .. }: &Group,
    question: &Q,
) -> Result<Quorum<T>, Shortfall>
where
    Q: Question<Reply = Result<Stamped<T>, Failure>>,
{
    let mut count = Count::new(group, digest_of(question));
    let meters: [Meter; WIDTH] = Default::default();
    let lacked = &CancellationToken::new();
    let mut calls: FuturesUnordered<_> = Slot::all()
        .zip(members.iter().zip(&meters))
        .map(|(slot, (&peer, meter))| async move {
            let given_up = async {
                tokio::select! {
                    () = lacked.cancelled() => node.net.stalled(peer).await,
                    () = stays_silent(node, peer), if Q::DISPENSABLE => {}
                }
            };
            tokio::select! {
                biased;
                reply = node.net.call_metered(peer, question.clone(), meter) => {
                    (slot, reply.unwrap_or_else(|error| Err(error.into())))
                }
                () = given_up => (slot, Err(Failure::Unable)),
            }
        })
        .collect();
    while count.like.len() < DATA
        && let Some((slot, reply)) = calls.next().await
    {
        if let Err(Failure::Missing(stripes)) = &reply {
            count.shortfall.outdated |= stripes.iter().any(|&stripe| node.has_left(group, stripe));
        }
        count.add(slot, reply);
        if count.shortfall.outdated || Q::DISPENSABLE && count.shortfall.lacking > 0 {
            lacked.cancel();
        }
    }
    while let Some(Some((slot, reply))) = calls.next().now_or_never() {
        count.add(slot, reply);
    }
    drop(calls);

    // A reply that is on its way crosses the network though nobody reads it: charge it as a full one.
    let full = meters.iter().map(Meter::total).max().unwrap_or(0);
    for (slot, (&peer, spent)) in Slot::all().zip(members.iter().zip(&meters)) {
        let heard = count.shortfall.present.iter().any(|(present, _)| *present == slot);
        let coming = !heard && peer != node.net.me() && node.net.health(peer) == Health::Up;
        if coming {
            node.net.with_ledger(|ledger| ledger.called += full - spent.total());
        }
    }
    if count.like.len() >= DATA { Ok(Quorum(count.like)) } else { Err(count.shortfall) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reply_to_this_very_question_counts() {
        let (group, digest) = (GroupId(7), Digest(99));
        let stamped = |group, slot, digest| Ok(Stamped { group, slot, digest, body: () });
        let mut count = Count::new(group, digest);
        count.add(Slot(0), stamped(group, Slot(0), Digest(98)));
        count.add(Slot(1), stamped(GroupId(8), Slot(1), digest));
        count.add(Slot(2), stamped(group, Slot(3), digest));
        count.add(Slot(3), Err(Failure::Missing(vec![StripeId(1)])));
        count.add(Slot(4), stamped(group, Slot(4), digest));
        assert_eq!(count.like, [(Slot(4), ())]);
        assert_eq!(count.shortfall.holders(StripeId(1)).len(), 1);
        assert_eq!(count.shortfall.holders(StripeId(2)).len(), 2);
    }
}
