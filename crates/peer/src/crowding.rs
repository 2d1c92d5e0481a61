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
/// A later answer refuses nothing: the query may be well under way.
const REFUSE_WITHIN: Duration = Duration::from_millis(700);

impl Peer {
    /// Whether a query that arrives now should be refused.
    pub(crate) async fn is_too_crowded(&self) -> bool {
        let net = &self.0.net;
        if net.usual().lag < flow::CROWDED {
            return false;
        }
        let (peers, share_the_queries) = self.those_who_see_the_queries();
        let ask = async |peer| {
            net.ping(peer, Duration::ZERO);
            net.answered(peer).await;
            net.estimate(peer).load.queries
        };
        let (mut answers, mut queries) = (FuturesUnordered::from_iter(peers.into_iter().map(ask)), 0);
        let hear = async {
            while let Some(seen) = answers.next().await {
                queries = if share_the_queries { queries + seen } else { queries.max(seen) };
                if !flow::has_room_beside(queries, net.usual().lag) {
                    return true;
                }
            }
            false
        };
        let refused = timeout(REFUSE_WITHIN, hear).await.unwrap_or(false);
        tracing::debug!(queries, lag = ?net.usual().lag, refused, "the cell is crowded");
        refused
    }

    /// With whether each sees only its share.
    fn those_who_see_the_queries(&self) -> (Vec<PeerId>, bool) {
        let view = self.0.catalog.view();
        if view.cells().len() > 1 {
            return (view.feeders(view.cell()), true);
        }
        let members = view.homes().flat_map(|home| home.members);
        (members.filter(|&peer| view.is_up(peer)).take(ASKED).collect(), false)
    }
}
