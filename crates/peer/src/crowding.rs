//! Refusing a query at its root, before any cell has worked on it, while the peers' cores are crowded.
//!
//! A root sees too few queries to know how many are running. But each passes through one feeder of every cell, or, in a
//! single cell, through nearly every member. So the root pings three of those while it reads its snapshot.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::PeerId;
use tokio::time::timeout;

use crate::Peer;

const ASKED: usize = 3;
/// A query spends about half of its time waiting for other cells, and for the catalog.
const UNSEEN: u32 = 2;
/// A later answer refuses nothing: the query may be well under way.
const REFUSE_WITHIN: Duration = Duration::from_millis(700);

impl Peer {
    /// Whether a query that arrives now should be refused.
    pub(crate) async fn is_too_crowded(&self) -> bool {
        let net = &self.0.net;
        if net.usual().lag < flow::CROWDED {
            return false;
        }
        let (peers, are_feeders) = self.those_who_see_the_queries();
        let ask = async |peer| {
            net.ping(peer, Duration::ZERO);
            net.answered(peer).await;
            net.estimate(peer).load
        };
        let mut answers = FuturesUnordered::from_iter(peers.into_iter().map(ask));
        let (mut queries, mut lag) = (0, net.usual().lag);
        let hear = async {
            while let Some(load) = answers.next().await {
                // Feeders are the first to fall behind, and every append waits for one.
                (queries, lag) = match are_feeders {
                    true => (queries + load.queries * UNSEEN, lag.max(load.lag)),
                    false => (queries.max(load.queries), lag),
                };
                if !flow::has_room_beside(queries, lag) {
                    return true;
                }
            }
            false
        };
        let refused = timeout(REFUSE_WITHIN, hear).await.unwrap_or(false);
        tracing::debug!(queries, ?lag, refused, "the cell is crowded");
        refused
    }

    /// With whether they are feeders, of which each sees only its share.
    fn those_who_see_the_queries(&self) -> (Vec<PeerId>, bool) {
        let view = self.0.catalog.view();
        if view.cells().len() > 1 {
            return (view.feeders(view.cell()), true);
        }
        let members = view.homes().flat_map(|home| home.members);
        (members.filter(|&peer| view.is_up(peer)).take(ASKED).collect(), false)
    }
}
