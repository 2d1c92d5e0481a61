//! A peer's answer to which of its fragments it lacks.
//!
//! An open console asks every few seconds, so the last answer is kept for a while. A sealed fragment that was here is still
//! here unless its stripe has changed or the store has lost one, and only the rest are looked at again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use catalog::{CellId, Stripe, View};
use layout::{Snapshot, StripeId};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::PATIENCE;
use crate::Peer;
use crate::turns::in_turns;

/// A disk that has not answered for this long vouches for nothing.
const LATELY: Duration = Duration::from_secs(5);
/// An answer holds on to its view, so it is not kept for longer.
const KEPT: Duration = Duration::from_secs(30);

/// A peer's looks at its own disk.
#[derive(Default)]
pub(crate) struct Looks {
    /// With when the last one began.
    turn: tokio::sync::Mutex<Option<Instant>>,
    answered: parking_lot::Mutex<Option<Instant>>,
    last: tokio::sync::Mutex<Option<Finding>>,
}

struct Finding {
    at: Instant,
    view: Arc<View>,
    /// See [`store::Store::sealed_losses`].
    losses: u64,
    /// The peer's stripes of which it had no sealed fragment.
    unsettled: BTreeSet<StripeId>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct WhatIsLacking(pub CellId, pub Snapshot);

#[derive(Serialize, Deserialize)]
pub(super) struct Lacking {
    pub stripes: BTreeSet<StripeId>,
    /// See [`host::Memory::is_outgrown`].
    pub is_outgrown: bool,
}

impl Request for WhatIsLacking {
    /// `None` from a peer that cannot see the snapshot yet, or whose disk does not answer, and so cannot tell. With it
    /// comes how late its ticks often are.
    type Reply = (Option<Lacking>, Duration);
    const NAME: &'static str = "what is lacking";
}

impl Peer {
    pub(super) fn serve_what_is_lacking(&self) {
        let peer = self.clone();
        self.0.net.serve(move |asker, WhatIsLacking(cell, snapshot)| {
            let peer = peer.clone();
            async move { (peer.lacking(cell, snapshot, asker).await, peer.0.ticks.often_late_by()) }
        });
    }

    async fn lacking(&self, cell: CellId, snapshot: Snapshot, asker: PeerId) -> Option<Lacking> {
        let (view, has_looked) = tokio::join!(self.view_soon(cell, snapshot, asker), self.look_at_disk());
        // It goes on if the asker gives up, so that the next one need not begin anew.
        let stripes = tokio::spawn(self.clone().lacking_in(view.filter(|_| has_looked)?)).await.ok()?;
        Some(Lacking { stripes, is_outgrown: self.0.host.memory().is_outgrown() })
    }

    async fn lacking_in(self, view: Arc<View>) -> BTreeSet<StripeId> {
        // Whoever asks meanwhile waits for this look, and then has only the changes to look at.
        let (store, mut last) = (&self.0.store, self.0.looks.last.lock().await);
        if last.is_none() {
            tokio::spawn(self.clone().forget_finding());
        }
        let (losses, mut lacking, mut unsettled) = (store.sealed_losses(), BTreeSet::new(), BTreeSet::new());
        let mut look_at = |stripe: &Stripe| {
            let Some(slot) = self.slot_in(&view, stripe.group) else { return };
            let (was_sealed, is_here) = (store.is_sealed(stripe.id), self.holds(stripe, slot));
            lacking.extend((!is_here && !view.is_only_searched(stripe)).then_some(stripe.id));
            unsettled.extend((!is_here || !was_sealed).then_some(stripe.id));
        };
        let history = |view: &View| (view.cell(), view.recovered_at());
        match last.take().filter(|last| last.losses == losses && history(&last.view) == history(&view)) {
            Some(Finding { view: earlier, unsettled: mut ids, .. }) => {
                ids.extend(view.stripes_changed_since(&earlier));
                in_turns(ids.into_iter().filter_map(|id| view.stripe(id)), |stripe| look_at(&stripe)).await;
            }
            None => in_turns(view.stripes_concerning(self.id()), |stripe| look_at(&stripe)).await,
        }
        *last = Some(Finding { at: Instant::now(), view, losses, unsettled });
        lacking
    }

    async fn forget_finding(self) {
        loop {
            sleep(KEPT).await;
            if self.0.looks.last.lock().await.take_if(|last| last.at.elapsed() >= KEPT).is_some() {
                return;
            }
        }
    }

    /// Whether the disk has answered, now or lately. If it is slow, the next status shows what this look found.
    async fn look_at_disk(&self) -> bool {
        let (peer, asked) = (self.clone(), Instant::now());
        let has_lately = || self.0.looks.answered.lock().is_some_and(|at| at.elapsed() < LATELY);
        let patience = if has_lately() { PATIENCE / 4 } else { PATIENCE * 3 / 4 };
        // It holds its turn for as long as the disk takes, so that one which hangs takes only one thread.
        let look = tokio::spawn(async move {
            let Looks { turn, answered, .. } = &peer.0.looks;
            let Ok(mut began) = timeout(patience, turn.lock()).await else { return };
            if began.is_none_or(|began| began <= asked) {
                *began = Some(Instant::now());
                peer.0.store.notice_missing().await;
                *answered.lock() = Some(Instant::now());
            }
        });
        _ = timeout(patience, look).await;
        has_lately()
    }
}
