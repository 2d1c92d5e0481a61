//! Large replies wait at their leads, so that other leads can merge them on the way: see [`crate::relay`]'s `merging`.
//!
//! A parked reply is only cached. If it is lost, the relay has its tasks done again.

use std::sync::Arc;
use std::time::Duration;

use aggregate::Reply;
use futures::stream::FuturesUnordered;
use host::Priority;
use layout::{Digest, WIDTH};
use net::{Health, PeerId, Request};
use serde::{Deserialize, Serialize};

use crate::error::{Failure, unable};
use crate::merge::Gathered;
use crate::protocol::Batch;
use crate::quorum::digest_of;
use crate::traffic::Traffic;
use crate::{Node, Report};

/// Replies are parked if a relay would otherwise take in this much.
const AT_ONE_RELAY: usize = 4 << 20;
/// The last replies of a round are fetched when its slowest task is done.
const UNTIL_FETCHED: Duration = Duration::from_secs(20);
/// The relay asks again if the peer that has fetched it is late.
const ONCE_FETCHED: Duration = Duration::from_secs(2);
/// Little is lost by giving a peer up, since the holders of its tasks' mirrors can do them again.
const SILENCE: Duration = Duration::from_millis(80);
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// Names a parked reply.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub lead: PeerId,
    /// Of the batch.
    pub number: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Parked {
    replies: Vec<Reply>,
    report: Report,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FetchParked {
    number: u64,
}

impl Request for FetchParked {
    type Reply = Result<Parked, Failure>;
    const NAME: &'static str = "query.fetch_parked";
}

/// Asks for all these replies in one, or else for none.
#[derive(Serialize, Deserialize)]
pub(crate) struct MergeParked(pub Vec<Ticket>);

impl Request for MergeParked {
    type Reply = Result<(Gathered, Traffic), Failure>;
    const NAME: &'static str = "query.merge_parked";
}

fn name_of(number: u64) -> Digest {
    digest_of(&(FetchParked::NAME, number))
}

impl Batch {
    /// Keeps the replies and the report here, if that pays, and says whether it has.
    pub(super) fn park(&self, node: &Node, number: u64, gathered: &mut Gathered) -> bool {
        let divisor = self.tasks.first().and_then(|task| task.portion.origin.options.fetch_divisor);
        // Later pages and ranges have relays of their own, and a page that was cut has too many keys to shrink.
        let may_shrink = self.ask.page() == 0
            && !self.ask.is_for_a_range()
            && !gathered.replies.iter().any(Reply::ends_early);
        let bytes: usize = gathered.replies.iter().map(Reply::bytes).sum();
        let is_large = match divisor {
            Some(divisor) => bytes.saturating_mul(self.leads) > AT_ONE_RELAY / usize::from(divisor.get()),
            None => bytes.saturating_mul(self.leads) > AT_ONE_RELAY && self.leads > 2 * WIDTH,
        };
        if may_shrink && is_large {
            let (replies, report) =
                (std::mem::take(&mut gathered.replies), std::mem::take(&mut gathered.report));
            node.partials.park(name_of(number), Arc::new(Parked { replies, report }), UNTIL_FETCHED);
        }
        may_shrink && is_large
    }
}

impl Parked {
    pub fn bytes(&self) -> usize {
        self.replies.iter().map(Reply::bytes).sum()
    }
}

impl FetchParked {
    pub async fn run(self, node: &Node, _asker: PeerId) -> <Self as Request>::Reply {
        let name = name_of(self.number);
        let parked = node.partials.parked(name).ok_or_else(|| unable("a parked reply is gone"))?;
        node.partials.park(name, parked.clone(), ONCE_FETCHED);
        Ok(Parked::clone(&parked))
    }
}

impl MergeParked {
    pub async fn run(self, node: &Node, _relay: PeerId) -> <Self as Request>::Reply {
        let fetches: FuturesUnordered<_> = self.0.iter().map(|ticket| ticket.fetch(node)).collect();
        let mut gathered = Gathered::all(fetches, node).await?;
        gathered.merge(node).await?;
        let pack = move || {
            gathered.replies.iter_mut().for_each(Reply::pack);
            gathered
        };
        Ok((node.host.compute(Priority::Urgent, pack).await, node.traffic()))
    }
}

impl Ticket {
    pub async fn fetch(self, node: &Node) -> Result<Gathered, Failure> {
        let Parked { replies, report } = self.ask(node, FetchParked { number: self.number }).await?;
        Ok(Gathered { replies, report, ..Gathered::default() })
    }

    /// Calls its lead, unless that falls silent.
    pub async fn ask<T>(
        self,
        node: &Node,
        request: impl Request<Reply = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let (net, lead) = (&node.net, self.lead);
        let silence = async {
            loop {
                tokio::time::sleep(SILENCE / 2).await;
                // If this process was held up, the answer may lie unread.
                tokio::task::yield_now().await;
                if net.estimate(lead).silence >= net.usual().sure_after(SILENCE)
                    && net.health(lead) != Health::Up
                {
                    return;
                }
                net.ping(lead, SILENCE / 4);
            }
        };
        tokio::select! {
            biased;
            reply = net.call(lead, request) => reply?,
            _ = tokio::time::timeout(net.stretched(LONGEST_WAIT), silence) => {
                Err(unable("the lead of a parked reply does not answer"))
            }
        }
    }
}
