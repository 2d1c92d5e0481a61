//! Whether rows have left the disks, for a deletion that too few peers have noted.
//!
//! Such a note may be of a history that a restore has abandoned, so by itself it counts for nothing. But if none of the stripes that it
//! names could ever be read again, repeating the deletion takes no stripe away. A silent member is taken to have its fragment.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use layout::{DATA, StripeId, TableId};
use net::{PeerId, Request, timing};
use records::State;
use serde::{Deserialize, Serialize};

use super::Recovery;
use super::search::MOST_AT_ONCE;

/// Every peer is sent them all, since the lost entries may have moved them anywhere.
const MOST_STRIPES: usize = 1 << 14;

/// Asks of which stripes a peer may have anything. Each comes with whether its members may still have it in pieces.
/// The catalog knows nothing of fragments, so its owner serves this.
#[derive(Clone, Serialize, Deserialize)]
pub struct WhichAreLeft(pub Vec<(StripeId, bool)>);

impl Request for WhichAreLeft {
    type Reply = BTreeSet<StripeId>;
    const NAME: &'static str = "catalog.which_are_left";
}

impl Recovery {
    /// Whether the table has stripes, or some under the `floor`, and all those are gone.
    pub(super) async fn are_gone(
        &self,
        state: &State,
        table: TableId,
        floor: Option<i64>,
        peers: impl Iterator<Item = PeerId>,
    ) -> bool {
        let (mut asked, mut members) = (Vec::new(), BTreeMap::new());
        for view in state.common.cells.keys().map(|&cell| state.view(cell)) {
            for stripe in view.stripes(table).filter(|it| floor.is_none_or(|floor| it.lies_before(floor))) {
                if asked.len() == MOST_STRIPES {
                    return false;
                }
                asked.push((stripe.id, stripe.entries(0).is_some()));
                members.insert(stripe.id, view.holders(&stripe));
            }
        }
        let net = &self.link.net;
        let peers = peers.chain(members.values().flatten().map(|&(peer, _)| peer));
        let peers = BTreeSet::from_iter(peers.chain(net.connected().into_iter().map(|(peer, _)| peer)));
        let ask = |peer| {
            let call = net.within(timing::ANSWER, net.call(peer, WhichAreLeft(asked.clone())));
            async move { Some((peer, call.await?.ok()?)) }
        };
        let replies: Vec<_> = stream::iter(peers).map(ask).buffer_unordered(MOST_AT_ONCE).collect().await;
        let left = BTreeMap::from_iter(replies.into_iter().flatten());
        !members.is_empty()
            && members.iter().all(|(stripe, members)| {
                let silent = members.iter().filter(|(peer, _)| !left.contains_key(peer)).count();
                silent + left.values().filter(|left| left.contains(stripe)).count() < DATA
            })
    }
}
