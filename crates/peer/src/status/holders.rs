//! Asking a cell's peers which of their fragments they lack.
//!
//! A peer that is slow to say is not a peer without fragments, and a query would wait for it. So where the slow ones
//! decide whether some stripe is readable, they are given much longer. Elsewhere nobody waits for them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{CellId, Stripe, View};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::{PARITY, Snapshot, StripeId};
use net::{NetError, PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::PATIENCE;
use crate::Peer;

/// How long a peer has in all before its fragments count as out of reach.
pub(super) const LONG_PATIENCE: Duration = Duration::from_secs(6);

/// A disk that has not answered for this long vouches for nothing.
const LATELY: Duration = Duration::from_secs(5);

/// A peer's looks at its own disk.
#[derive(Default)]
pub(crate) struct Looks {
    /// With when the last one began.
    turn: tokio::sync::Mutex<Option<Instant>>,
    answered: parking_lot::Mutex<Option<Instant>>,
}

#[derive(Serialize, Deserialize)]
struct WhatIsLacking(CellId, Snapshot);

impl Request for WhatIsLacking {
    /// `None` from a peer that cannot see the snapshot yet, or whose disk does not answer, and so cannot tell.
    type Reply = Option<BTreeSet<StripeId>>;
    const NAME: &'static str = "what is lacking";
}

enum Reply {
    Lacks(BTreeSet<StripeId>),
    /// It is there, but behind, too busy, or not vouched for.
    CannotTell,
    Gone,
}

/// What each peer has said so far.
#[derive(Default)]
pub(super) struct Holders(BTreeMap<PeerId, Reply>);

impl Holders {
    pub fn answered(&self, peer: PeerId) -> bool {
        matches!(self.0.get(&peer), Some(Reply::Lacks(_) | Reply::CannotTell))
    }

    /// The peers that said that they lack fragments, and how many.
    pub fn lacking(&self) -> impl Iterator<Item = (PeerId, usize)> {
        self.0.iter().filter_map(|(&peer, reply)| match reply {
            Reply::Lacks(stripes) if !stripes.is_empty() => Some((peer, stripes.len())),
            _ => None,
        })
    }

    /// The members that have not said that they hold the stripe.
    pub fn unconfirmed(&self, view: &View, stripe: &Stripe) -> impl Iterator<Item = PeerId> {
        let holds = |member: &PeerId| matches!(self.0.get(member), Some(Reply::Lacks(ids)) if !ids.contains(&stripe.id));
        view.group(stripe.group).into_iter().flat_map(|group| group.members).filter(move |it| !holds(it))
    }

    /// Whether some stripe would count as unreadable now, and might not after further replies.
    fn are_in_doubt(&self, view: &View) -> bool {
        let is_settled = |member: &PeerId| match self.0.get(member) {
            Some(reply) => !matches!(reply, Reply::CannotTell),
            None => !view.is_up(*member),
        };
        view.all_stripes().any(|stripe| {
            self.unconfirmed(view, stripe).count() > PARITY
                && self.unconfirmed(view, stripe).filter(is_settled).count() <= PARITY
        })
    }
}

impl Peer {
    pub(super) fn serve_what_is_lacking(&self) {
        let peer = self.clone();
        self.0
            .net
            .serve(move |asker, WhatIsLacking(cell, snapshot)| peer.clone().lacking(cell, snapshot, asker));
    }

    async fn lacking(self, cell: CellId, snapshot: Snapshot, asker: PeerId) -> Option<BTreeSet<StripeId>> {
        let (view, has_looked) = tokio::join!(self.view_soon(cell, snapshot, asker), self.look_at_disk());
        let view = view.filter(|_| has_looked)?;
        let lacks = |stripe: &&Stripe| {
            self.slot_in(&view, stripe.group).is_some_and(|slot| !self.holds(stripe, slot))
        };
        Some(view.all_stripes().filter(lacks).map(|stripe| stripe.id).collect())
    }

    /// Whether the disk has answered, now or lately. If it is slow, the next status shows what this look found.
    async fn look_at_disk(&self) -> bool {
        let (peer, asked) = (self.clone(), Instant::now());
        let has_lately = || self.0.looks.answered.lock().is_some_and(|at| at.elapsed() < LATELY);
        let patience = if has_lately() { PATIENCE / 4 } else { PATIENCE * 3 / 4 };
        // It holds its turn for as long as the disk takes, so that one which hangs takes only one thread.
        let look = tokio::spawn(async move {
            let Looks { turn, answered } = &peer.0.looks;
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

    pub(super) async fn ask_holders(&self, view: &View) -> Holders {
        let ask = async |peer, pause: Option<Duration>| {
            if let Some(pause) = pause {
                sleep(pause).await;
            }
            match self.0.net.call(peer, WhatIsLacking(view.cell(), view.snapshot())).await {
                Ok(Some(stripes)) => (peer, Reply::Lacks(stripes)),
                Ok(None) | Err(NetError::Overloaded(_)) => (peer, Reply::CannotTell),
                Err(_) if self.0.net.is_only_a_witness(peer).await => (peer, Reply::CannotTell),
                Err(_) => (peer, Reply::Gone),
            }
        };
        let mut calls: FuturesUnordered<_> =
            view.peers_of(view.cell()).map(|peer| ask(peer.id, None)).collect();
        let (began, mut holders) = (Instant::now(), Holders::default());
        while let Ok(Some((peer, reply))) = timeout_at(began + PATIENCE, calls.next()).await {
            holders.0.insert(peer, reply);
        }

        let again = |peer| ask(peer, Some(PATIENCE / 10));
        let unsure = holders.0.iter().filter(|(_, reply)| matches!(reply, Reply::CannotTell));
        calls.extend(unsure.map(|(&peer, _)| again(peer)));
        while holders.are_in_doubt(view)
            && let Ok(Some((peer, reply))) = timeout_at(began + LONG_PATIENCE, calls.next()).await
        {
            calls.extend(matches!(reply, Reply::CannotTell).then(|| again(peer)));
            holders.0.insert(peer, reply);
        }
        holders
    }
}
