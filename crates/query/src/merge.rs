//! Replies on their way up to the root, merged often enough that their memory stays bounded.

use std::sync::Arc;
use std::task::Poll;

use aggregate::{Ask, Reply};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, poll};
use host::Priority;
use layout::StripeId;
use serde::{Deserialize, Serialize};

use crate::error::{Failure, LostRange};
use crate::member::Ticket;
use crate::protocol::Avoided;
use crate::{Node, Report, memory};

/// Unmerged replies may take this much, or as much as those that are merged already.
const UNMERGED_BYTES: usize = 2 << 20;
const MERGED_BYTES: usize = 80 << 20;

const BEGUN_AT_ONCE: usize = 32;

/// Replies this small are merged in less time than it takes to wake another thread.
const INLINE_BYTES: usize = 8 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Gathered {
    pub replies: Vec<Reply>,
    pub report: Report,
    /// If there are any, the replies are incomplete and must not be used.
    pub lost: Vec<LostRange>,
    /// The stripes that those are of, for the peer that scanned.
    #[serde(skip)]
    pub lost_stripes: Vec<StripeId>,
    pub avoided: Avoided,
    /// At a relay, for a reply that is still at its lead.
    #[serde(skip)]
    pub ticket: Option<Ticket>,
}

impl Gathered {
    pub fn of(reply: Reply, report: Report) -> Gathered {
        Gathered { replies: vec![reply], report, ..Gathered::default() }
    }

    /// Gives up at the first failure, which cancels the other parts.
    pub async fn all<F>(mut parts: FuturesUnordered<F>, node: &Node) -> Result<Gathered, Failure>
    where
        F: Future<Output = Result<Gathered, Failure>>,
    {
        let mut gathered = Gathered::default();
        // A set that holds other sets yields after every second of them, and each yield sends what has been asked so far.
        // Begun in one go, all the calls to a peer share one write and wake it once.
        for _ in 0..parts.len().min(BEGUN_AT_ONCE) {
            if let Poll::Ready(Some(part)) = poll!(parts.next()) {
                gathered.add(part?, node).await?;
            }
        }
        while let Some(part) = parts.next().await {
            gathered.add(part?, node).await?;
        }
        Ok(gathered)
    }

    pub async fn add(&mut self, other: Gathered, node: &Node) -> Result<(), Failure> {
        assert!(other.ticket.is_none(), "a parked reply must be fetched");
        self.report.add(other.report);
        self.lost.extend(other.lost);
        self.lost_stripes.extend(other.lost_stripes);
        self.avoided.extend(other.avoided);
        self.replies.extend(other.replies);
        let merged = self.replies.first().map_or(0, Reply::bytes);
        if self.bytes() - merged > UNMERGED_BYTES.max(merged) {
            self.merge(node).await?;
        }
        Ok(())
    }

    /// Leaves at most one reply.
    pub async fn merge(&mut self, node: &Node) -> Result<(), Failure> {
        if self.replies.len() > 1 {
            let small = self.bytes() < INLINE_BYTES;
            // The merged reply, and a table of its keys.
            let _permit = memory::to_go_on(node, self.bytes() * 3 / 2).await?;
            let replies = std::mem::take(&mut self.replies);
            let merge = move || Reply::merge(replies);
            self.replies.push(if small {
                merge()
            } else {
                node.host.compute(Priority::Urgent, merge).await
            }?);
        }
        if self.bytes() > MERGED_BYTES {
            return Err(aggregate::Error::TooLarge.into());
        }
        Ok(())
    }

    /// Like [`Gathered::merge`], for a reply to `ask` that is one of so many.
    pub async fn merge_among(&mut self, node: &Node, ask: &Arc<Ask>, among: usize) -> Result<(), Failure> {
        self.merge(node).await?;
        if let Some(mut reply) = self.replies.pop_if(|reply| reply.bytes() >= INLINE_BYTES) {
            let ask = ask.clone();
            let share = move || reply.share(&ask, among).map(|()| reply);
            self.replies.push(node.host.compute(Priority::Urgent, share).await?);
        }
        Ok(())
    }

    fn bytes(&self) -> usize {
        self.replies.iter().map(Reply::bytes).sum()
    }
}
