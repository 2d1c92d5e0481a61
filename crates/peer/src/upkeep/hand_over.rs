//! A peer deletes a fragment that has moved away only once the slot's present member has read its own from the device.
//!
//! As a rule that member has one, since the move waited for it. But `recover` can undo a move after the old members
//! have deleted their copies, and then this peer's is the only one. So it is sent to a member that lacks it, which
//! learns nothing that its slot may not see, and publishes it only if it matches the digest from when it was written.
//! For the same reason a drain does not end before the peer has handed over all that it has.

use std::time::Duration;

use catalog::{Stripe, View};
use futures::future::join_all;
use host::Priority;
use layout::{Slot, Snapshot, StripeId};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use store::{Fragment, FragmentError, Whole};
use tokio::time::timeout;

use super::perform::ChoreError;
use crate::Peer;

pub(super) const LONGEST_HAND_OVER: Duration = Duration::from_secs(60);
const LONGEST_SILENCE: Duration = Duration::from_secs(1);
const LONGEST_COUNT: Duration = Duration::from_secs(6);

/// Asks a member whether it holds its fragment. If `whole` comes with it, a member that does not takes that.
#[derive(Serialize, Deserialize)]
pub(super) struct Offer {
    pub stripe: StripeId,
    pub slot: Slot,
    pub snapshot: Snapshot,
    pub whole: Option<Whole>,
}

impl Request for Offer {
    /// `None` from a peer that does not have that slot, or cannot tell.
    type Reply = Option<bool>;
    const NAME: &'static str = "offer fragment";
}

#[derive(Serialize, Deserialize)]
struct CountKept;

impl Request for CountKept {
    type Reply = usize;
    const NAME: &'static str = "count kept stripes";
}

/// Has another peer make that call.
#[derive(Serialize, Deserialize)]
struct CountKeptBy(PeerId);

impl Request for CountKeptBy {
    type Reply = Option<usize>;
    const NAME: &'static str = "peer.count_kept_by";
}

impl Peer {
    pub(super) fn serve_offers(&self) {
        let peer = self.clone();
        self.0.net.serve(move |from, offer| peer.clone().answer_offer(from, offer));
        let peer = self.clone();
        self.0.net.serve(move |_, CountKept| peer.clone().count_kept());
        let peer = self.clone();
        self.0.net.serve(move |_, CountKeptBy(other)| {
            let peer = peer.clone();
            async move { peer.stripes_kept_by(other).await }
        });
    }

    async fn count_kept(self) -> usize {
        let displaced = self.0.store.displaced().await.len();
        let (spare, view) = (self.0.spare_stripes.lock(), self.0.catalog.view());
        // No search asks a peer whose joining was given up.
        let is_unsearched = view.salvage().is_some() && view.peer(self.id()).is_none();
        displaced
            + self.0.store.stripes().iter().filter(|stripe| !spare.contains(stripe)).count()
            + usize::from(is_unsearched && self.0.store.has_loose_pieces())
    }

    /// Of how many stripes a peer has something that it has not handed over. `None` if it does not answer.
    pub(crate) async fn stripes_kept_by(&self, peer: PeerId) -> Option<usize> {
        tokio::select! {
            biased;
            reply = timeout(LONGEST_COUNT, self.0.net.call(peer, CountKept)) => reply.ok()?.ok(),
            () = self.0.net.stays_silent(peer, LONGEST_SILENCE) => None,
        }
    }

    /// No view has the address of a peer whose joining was given up. But one that runs keeps calling the voters.
    pub(crate) async fn stripes_kept_by_unlisted(&self, view: &View, peer: PeerId) -> Option<usize> {
        let kept = self.stripes_kept_by(peer).await;
        if kept.is_some() || view.recovered_at().is_none() {
            return kept;
        }
        let ask = async |voter| {
            timeout(2 * LONGEST_SILENCE, self.0.net.call(voter, CountKeptBy(peer))).await.ok()?.ok()?
        };
        join_all(self.0.catalog.voters().into_iter().map(ask)).await.into_iter().max().flatten()
    }

    async fn answer_offer(self, from: PeerId, offer: Offer) -> Option<bool> {
        let view = self.0.catalog.view_at(offer.snapshot, Some(from)).await.ok()?;
        let stripe = &view.stripe(offer.stripe)?;
        members_in(&view, stripe, offer.slot).find(|&member| member == self.0.config.id)?;
        if self.forgotten_slot(&view, stripe).is_some() {
            return None;
        }
        // The asker may have been away for long, and its copy may be the only sound one. A failure that does
        // not condemn this copy, such as a lack of descriptors, says nothing either way.
        if self.holds(stripe, offer.slot)
            && self.0.store.verify(stripe.id).await.is_err()
            && self.holds(stripe, offer.slot)
        {
            return None;
        }
        if let Some(whole) = offer.whole
            && (whole.manifest.name.id, whole.slot) == (stripe.id, offer.slot)
            && !self.holds(stripe, offer.slot)
        {
            let is_replacement = self.slot_in(&view, stripe.group).is_some();
            self.0.store.check_room_to_install(is_replacement).await.ok()?;
            let _arrival = self.make_way_for_fragment(offer.slot, is_replacement).await.ok()?;
            let own = store::Replaceable::made_without_it(&whole);
            self.take_over(stripe, whole, Some(own)).await.ok()?;
            self.0.metrics.fragments_repaired.inc();
        }
        Some(self.holds(stripe, offer.slot))
    }

    /// Succeeds once nothing that this peer has of the stripe is needed.
    pub(super) async fn hand_over(&self, view: &View, id: StripeId) -> Result<(), ChoreError> {
        let Some(stripe) = &view.stripe(id) else { return Ok(()) };
        self.0.store.read_again(id).await;
        let fragment = match self.0.store.fragment(&stripe.name()) {
            // For want of a descriptor.
            Err(FragmentError::Missing) if self.0.store.is_sealed(id) => {
                return Err(ChoreError::NotHandedOver);
            }
            fragment => fragment.map(Fragment::as_stored).ok(),
        };
        let slot = match &fragment {
            Some(fragment) => fragment.slot(),
            // It may be sound, so it too stays until its slot is known to be held.
            None if self.0.store.is_unreadable(id) => {
                stripe.past.iter().find(|(peer, _)| *peer == self.id()).ok_or(ChoreError::NotHandedOver)?.1
            }
            // So do pieces, which a short name cannot tell from a part of the stripe.
            None if stripe.name().is_short()
                && let Some(&(_, slot)) = stripe.past.iter().find(|(peer, _)| *peer == self.id()) =>
            {
                slot
            }
            None => return Ok(()),
        };
        for member in members_in(view, stripe, slot).filter(|&member| view.is_up(member)) {
            let offer = self.offer(member, view.snapshot(), id, slot, fragment.as_ref());
            if timeout(LONGEST_HAND_OVER, offer).await == Ok(Some(true)) {
                return Ok(());
            }
        }
        Err(ChoreError::NotHandedOver)
    }

    async fn offer(
        &self,
        member: PeerId,
        snapshot: Snapshot,
        stripe: StripeId,
        slot: Slot,
        fragment: Option<&Fragment>,
    ) -> Option<bool> {
        let call = |whole| self.0.net.call(member, Offer { stripe, slot, snapshot, whole });
        if call(None).await.ok()?? {
            return Some(true);
        }
        // Dozens of offers may be under way, and each fragment takes megabytes.
        let fragment = fragment?.clone();
        let _turn = self.0.handing_over.lock().await;
        let whole = self.0.host.compute(Priority::Background, move || fragment.whole()).await.ok()?;
        call(Some(whole)).await.ok()?
    }
}

/// Who has the slot in the stripe's group, and in the one that it is moving to.
pub(super) fn members_in(view: &View, stripe: &Stripe, slot: Slot) -> impl Iterator<Item = PeerId> {
    let groups = [stripe.group].into_iter().chain(stripe.moving_to).filter_map(|group| view.group(group));
    groups.map(move |group| group.members[usize::from(slot.0)])
}
