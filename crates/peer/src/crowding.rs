//! Refusing a query at its root, before the cells have worked on it, while the peers' cores are crowded.
//!
//! A root sees too few queries to know how many are running. But each passes through one feeder of every cell, and they pile
//! up in the slowest. In a single cell they pass through nearly every member. So the root pings such peers while it reads
//! its snapshot.

use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::PeerId;
use tokio::time::timeout;

use crate::Peer;

/// Of a single cell.
const MEMBERS_ASKED: usize = 3;
/// A later answer refuses nothing: the query is well under way.
const REFUSE_WITHIN: Duration = Duration::from_millis(900);

impl Peer {
    /// Whether a query that arrives now should be refused.
    pub(crate) async fn is_too_crowded(&self) -> bool {
        let net = &self.0.net;
        if net.usual().lag < flow::CROWDED {
            return false;
        }
        let is_full = async |(peer, one_in): (PeerId, usize)| {
            // The answer to a dial tells no load.
            if net.connected_at(peer).is_none() {
                net.connect(peer);
                net.answered(peer).await;
            }
            net.ping(peer, Duration::ZERO);
            net.answered(peer).await;
            let load = net.estimate(peer).load;
            let (queries, lag) = (load.queries * one_in as u32, load.lag.max(net.usual().lag));
            let is_full = !flow::has_room_beside(queries, lag);
            tracing::debug!(%peer, queries, ?lag, is_full, "the cell is crowded");
            is_full
        };
        let answers = FuturesUnordered::from_iter(self.those_who_see_the_queries().into_iter().map(is_full));
        timeout(REFUSE_WITHIN, answers.any(ready)).await.unwrap_or(false)
    }

    /// Each sees one in so many. The feeders are those that this root asks first, as a rule.
    fn those_who_see_the_queries(&self) -> Vec<(PeerId, usize)> {
        let view = self.0.catalog.view();
        if view.cells().len() > 1 {
            let relay = |cell| {
                let feeders = view.feeders(cell);
                Some((feeders[(self.id().0 as usize).checked_rem(feeders.len())?], feeders.len()))
            };
            return view.cells().filter_map(relay).collect();
        }
        let members = view.homes().flat_map(|home| home.members).filter(|&peer| view.is_up(peer));
        members.take(MEMBERS_ASKED).map(|member| (member, 1)).collect()
    }
}
