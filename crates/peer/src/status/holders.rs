//! Asking a cell's peers which of their fragments they lack.
//!
//! A peer that is slow to say is not a peer without fragments, and a query would wait for it. So where the slow ones
//! decide whether some stripe is readable, they are given much longer. Elsewhere nobody waits for them.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Group, View, seats};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use layout::{GroupId, PARITY, SlotSet, StripeId};
use net::{NetError, PeerId};
use tokio::time::{Instant, sleep, timeout_at};

use super::PATIENCE;
use super::lacking::{Lacking, WhatIsLacking};
use crate::Peer;
use crate::turns::STRIPES_IN_A_TURN;

/// How long a peer has in all before its fragments count as out of reach.
pub(super) const LONG_PATIENCE: Duration = Duration::from_secs(6);

enum Reply {
    Lacks(Lacking),
    /// It is there, but behind, too busy, or not vouched for.
    CannotTell,
    Gone,
}

/// What each peer has said so far.
#[derive(Default)]
pub(super) struct Holders {
    replies: BTreeMap<PeerId, Reply>,
    lateness: BTreeMap<PeerId, Duration>,
}

impl Holders {
    fn note(&mut self, peer: PeerId, reply: Reply, often_late_by: Option<Duration>) {
        self.replies.insert(peer, reply);
        self.lateness.extend(often_late_by.map(|late| (peer, late)));
    }

    pub fn answered(&self, peer: PeerId) -> bool {
        matches!(self.replies.get(&peer), Some(Reply::Lacks(_) | Reply::CannotTell))
    }

    /// Whether it has said that it lacks nothing.
    pub fn is_sound(&self, peer: PeerId) -> bool {
        matches!(self.replies.get(&peer), Some(Reply::Lacks(lacking)) if lacking.stripes.is_empty())
    }

    /// The peers that said that they lack fragments, and how many.
    pub fn lacking(&self) -> impl Iterator<Item = (PeerId, usize)> {
        self.replies.iter().filter_map(|(&peer, reply)| match reply {
            Reply::Lacks(Lacking { stripes, .. }) if !stripes.is_empty() => Some((peer, stripes.len())),
            _ => None,
        })
    }

    pub fn outgrown(&self) -> impl Iterator<Item = PeerId> {
        self.replies
            .iter()
            .filter(|(_, it)| matches!(it, Reply::Lacks(it) if it.is_outgrown))
            .map(|(&peer, _)| peer)
    }

    pub fn stuttering(&self) -> Vec<PeerId> {
        super::stutter::stuttering(self.lateness.iter().map(|(&peer, &late)| (peer, late)).collect())
    }

    /// The slots whose members have not said what they hold.
    pub fn untold(&self, group: &Group) -> SlotSet {
        let has_told = |member| matches!(self.replies.get(&member), Some(Reply::Lacks(_)));
        seats(&group.members).filter(|&(member, _)| !has_told(member)).map(|(_, slot)| slot).collect()
    }

    /// The stripes that some of their members have said they lack, each with its group and their slots.
    pub fn lacked(&self, view: &View) -> BTreeMap<StripeId, (GroupId, SlotSet)> {
        let mut lacked = BTreeMap::new();
        for (&peer, reply) in &self.replies {
            let Reply::Lacks(Lacking { stripes, .. }) = reply else { continue };
            for stripe in stripes.iter().filter_map(|&id| view.stripe(id)) {
                if let Some(slot) = view.group(stripe.group).and_then(|group| group.slot_of(peer)) {
                    lacked.entry(stripe.id).or_insert((stripe.group, SlotSet::EMPTY)).1.insert(slot);
                }
            }
        }
        lacked
    }

    /// Whether some stripe would count as unreadable now, and might not after further replies.
    fn are_in_doubt(&self, view: &View) -> bool {
        let is_settled = |member: PeerId| match self.replies.get(&member) {
            Some(reply) => !matches!(reply, Reply::CannotTell),
            None => !view.is_up(member),
        };
        let is_in_doubt = |group: &Group, lacked: SlotSet| {
            let unconfirmed = self.untold(group).union(lacked);
            let settled = seats(&group.members)
                .filter(|&(member, slot)| unconfirmed.contains(slot) && is_settled(member));
            unconfirmed.len() > PARITY && settled.count() <= PARITY
        };
        if view.peers_of(view.cell()).all(|peer| is_settled(peer.id)) {
            return false;
        }
        let lacked = self.lacked(view);
        let has_others = |group: &Group| {
            let all: usize = view.cohorts_in(group.id).map(|cohort| cohort.tally.stripes).sum();
            all > lacked.values().filter(|(of, _)| *of == group.id).count()
        };
        view.groups().any(|group| is_in_doubt(group, SlotSet::EMPTY) && has_others(group))
            || lacked
                .values()
                .any(|&(id, slots)| view.group(id).is_some_and(|group| is_in_doubt(group, slots)))
    }
}

impl Peer {
    pub(super) async fn ask_holders(&self, view: &View) -> Holders {
        let ask = async |peer, pause: Option<Duration>| {
            if let Some(pause) = pause {
                sleep(pause).await;
            }
            match self.0.net.call(peer, WhatIsLacking(view.cell(), view.snapshot())).await {
                Ok((lacking, late)) => (peer, lacking.map_or(Reply::CannotTell, Reply::Lacks), Some(late)),
                Err(NetError::Overloaded(_)) => (peer, Reply::CannotTell, None),
                Err(_) if self.0.net.is_only_a_witness(peer).await => (peer, Reply::CannotTell, None),
                Err(_) => (peer, Reply::Gone, None),
            }
        };
        let mut calls: FuturesUnordered<_> =
            view.peers_of(view.cell()).map(|peer| ask(peer.id, None)).collect();
        let (began, mut holders) = (Instant::now(), Holders::default());
        while let Ok(Some((peer, reply, late))) = timeout_at(began + PATIENCE, calls.next()).await {
            holders.note(peer, reply, late);
        }

        let again = |peer| ask(peer, Some(PATIENCE / 10));
        let unsure = holders.replies.iter().filter(|(_, reply)| matches!(reply, Reply::CannotTell));
        calls.extend(unsure.map(|(&peer, _)| again(peer)));
        loop {
            let are_in_doubt;
            (holders, are_in_doubt) = self.reckon(view, holders, |view, it| it.are_in_doubt(view)).await;
            let next = timeout_at(began + LONG_PATIENCE, calls.next());
            let Some(Ok(Some((peer, reply, late)))) = OptionFuture::from(are_in_doubt.then_some(next)).await
            else {
                return holders;
            };
            calls.extend(matches!(reply, Reply::CannotTell).then(|| again(peer)));
            holders.note(peer, reply, late);
        }
    }

    /// Does `work`, which may look at each stripe that anybody lacks. If the cell has many, that is done on the pool.
    pub(super) async fn reckon<T: Send + 'static>(
        &self,
        view: &View,
        holders: Holders,
        work: fn(&View, &Holders) -> T,
    ) -> (Holders, T) {
        let work = move |view: &View| {
            let outcome = work(view, &holders);
            (holders, outcome)
        };
        if view.all_stripes().len() <= STRIPES_IN_A_TURN {
            return work(view);
        }
        let view = view.clone();
        self.0.host.compute(host::Priority::Urgent, move || work(&view)).await
    }
}
