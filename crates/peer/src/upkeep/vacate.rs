//! Frees a former holder of a stripe for another slot, when repair has nobody else (invariant 1).
//!
//! The failure detector asks the former holders to erase what they have left. The catalog then forgets the slot of one
//! that has, unless the stripe has begun to move since, which might have given that slot back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Command, View};
use futures::future::join_all;
use layout::{Snapshot, StripeId};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Peer;

/// In one round of the detector.
const MOST_STRIPES: usize = 512;
const LONGEST_CALL: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct Erase {
    stripes: Vec<StripeId>,
    snapshot: Snapshot,
}

impl Request for Erase {
    /// Those of which the peer has nothing left.
    type Reply = BTreeSet<StripeId>;
    const NAME: &'static str = "erase former slots";
}

impl Peer {
    pub(super) fn serve_erasures(&self) {
        let peer = self.clone();
        self.0.net.serve(move |from, request| peer.clone().erase(from, request));
    }

    async fn erase(self, from: PeerId, Erase { mut stripes, snapshot }: Erase) -> BTreeSet<StripeId> {
        let Ok(view) = self.0.catalog.view_at(snapshot, Some(from)).await else { return BTreeSet::new() };
        stripes.retain(|&id| view.stripe(id).is_some_and(|stripe| !view.is_seated(&stripe, self.id())));
        let (kept, gone): (BTreeSet<_>, _) = stripes.into_iter().partition(|&id| self.0.store.has_any_of(id));
        // Only the member's loop deletes, and only what it has handed over.
        self.0.unwanted_stripes.lock().extend(kept);
        self.0.forgotten_slots.lock().retain(|id, _| !gone.contains(id));
        self.0.reader.erase(gone.clone()).await;
        gone
    }

    /// The commands that let repair go on where it has run out of peers.
    pub(crate) async fn vacate_slots(&self, view: &View, leaving: &[PeerId]) -> Vec<Command> {
        let mut has_last_resort =
            catalog::by_placement(|it| view.last_resort(it, leaving, |_| true).is_some());
        let stuck = view
            .cohorts()
            .filter(move |&it| it.moving_to.is_none() && !it.past.is_empty() && has_last_resort(it));
        let most = MOST_STRIPES.min(view.moves_in_a_round());
        let stripes = Vec::from_iter(stuck.flat_map(|cohort| cohort.stripes()).take(most));
        let mut asked = BTreeMap::<PeerId, Vec<StripeId>>::new();
        for stripe in &stripes {
            view.former_holders(stripe).for_each(|peer| asked.entry(peer).or_default().push(stripe.id));
        }
        let ask = |(peer, stripes)| async move {
            let call = self.0.net.call(peer, Erase { stripes, snapshot: view.snapshot() });
            (peer, timeout(LONGEST_CALL, call).await.ok().and_then(Result::ok).unwrap_or_default())
        };
        let erased = BTreeMap::from_iter(join_all(asked.into_iter().map(ask)).await);
        let commands = stripes.iter().filter_map(|stripe| {
            let peer = view.last_resort(stripe, leaving, |peer| erased[&peer].contains(&stripe.id))?;
            Some(Command::Vacate { stripe: stripe.id, peer, moves: stripe.moves })
        });
        commands.collect()
    }
}
