//! Asking all 14 members one linear question, and decoding the first ten replies.
//!
//! Decoding detects nothing by itself: ten replies about different data give plausible integers.
//! So a reply counts only if it names the group, the slot and the digest that were asked for
//! (invariant 5). Replies that have already arrived beyond the tenth are checked against the rest.

use code::{DATA, Decoder, Position, WIDTH};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::{Digest, GroupId, Slot, SlotSet, StripeId};
use net::{Health, Meter, PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::Node;
use crate::error::Failure;

/// Something to ask of all 14.
pub(crate) trait Question: Request + Clone {
    /// Whether the asker has another way. That needs ten members too, so it is better than waiting
    /// for a stalled one only if some member that is there cannot answer this.
    const DISPENSABLE: bool;
}

/// A member's reply, with what it was computed from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Vote<T> {
    pub group: GroupId,
    /// The slot of the fragments that were read, as stored with them.
    pub slot: Slot,
    pub digest: Digest,
    pub body: T,
}

/// At least ten like replies, in order of arrival.
pub(crate) struct Votes<T>(pub Vec<(Slot, T)>);

impl<T> Votes<T> {
    pub fn decoded(&self) -> SlotSet {
        self.0[..DATA].iter().map(|(slot, _)| *slot).collect()
    }

    pub fn checked(&self) -> SlotSet {
        self.0[DATA..].iter().map(|(slot, _)| *slot).collect()
    }

    /// `position` says where in the codeword each slot's symbols belong.
    pub fn decoder(&self, position: impl Fn(Slot) -> Position) -> VoteDecoder<'_, T> {
        let decoder = Decoder::new(std::array::from_fn(|vote| position(self.0[vote].0)));
        let surplus = self.0[DATA..].iter().map(|(slot, body)| (position(*slot), body)).collect();
        VoteDecoder { decoder, ten: std::array::from_fn(|vote| &self.0[vote].1), surplus }
    }
}

/// Decodes one codeword at a time, each picked out of the replies by a function.
pub(crate) struct VoteDecoder<'a, T> {
    decoder: Decoder,
    ten: [&'a T; DATA],
    surplus: Vec<(Position, &'a T)>,
}

impl<T> VoteDecoder<'_, T> {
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

/// Sorts replies into votes and the rest. It does no I/O.
struct Count<T> {
    group: GroupId,
    digest: Digest,
    votes: Vec<(Slot, T)>,
    shortfall: Shortfall,
}

impl<T> Count<T> {
    fn new(group: GroupId, digest: Digest) -> Self {
        Self { group, digest, votes: Vec::new(), shortfall: Shortfall::default() }
    }

    fn add(&mut self, asked: Slot, reply: Result<Vote<T>, Failure>) {
        match reply {
            Ok(vote) if (vote.group, vote.slot, vote.digest) == (self.group, asked, self.digest) => {
                self.votes.push((asked, vote.body));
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

/// Returns as soon as ten members have answered alike, or when all have answered or failed.
pub(crate) async fn first_ten<Q, T>(
    node: &Node,
    group: GroupId,
    members: &[PeerId; WIDTH],
    question: &Q,
    meter: &Meter,
) -> Result<Votes<T>, Shortfall>
where
    Q: Question<Reply = Result<Vote<T>, Failure>>,
{
    let mut count = Count::new(group, digest_of(question));
    let meters: [Meter; WIDTH] = Default::default();
    let lacked = &CancellationToken::new();
    let has_spare = members.iter().filter(|&&peer| node.net.health(peer) == Health::Up).count() > DATA;
    let mut calls: FuturesUnordered<_> = Slot::all()
        .zip(members.iter().zip(&meters))
        .map(|(slot, (&peer, meter))| async move {
            // Questions would pile up in front of a straggler, and most are settled without it.
            if node.net.health(peer) != Health::Up && has_spare {
                tokio::time::sleep(node.net.patience()).await;
            }
            let given_up = async {
                lacked.cancelled().await;
                node.net.stalled(peer).await;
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
    while count.votes.len() < DATA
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
        meter.add(if coming { full } else { spent.total() });
    }
    if count.votes.len() >= DATA { Ok(Votes(count.votes)) } else { Err(count.shortfall) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reply_to_this_very_question_is_a_vote() {
        let (group, digest) = (GroupId(7), Digest(99));
        let vote = |group, slot, digest| Ok(Vote { group, slot, digest, body: () });
        let mut count = Count::new(group, digest);
        count.add(Slot(0), vote(group, Slot(0), Digest(98)));
        count.add(Slot(1), vote(GroupId(8), Slot(1), digest));
        count.add(Slot(2), vote(group, Slot(3), digest));
        count.add(Slot(3), Err(Failure::Missing(vec![StripeId(1)])));
        count.add(Slot(4), vote(group, Slot(4), digest));
        assert_eq!(count.votes, [(Slot(4), ())]);
        assert_eq!(count.shortfall.holders(StripeId(1)).len(), 1);
        assert_eq!(count.shortfall.holders(StripeId(2)).len(), 2);
    }
}
