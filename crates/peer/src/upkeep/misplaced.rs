//! A peer that is to take one slot of a stripe while it holds another.
//!
//! Since a peer can [vacate](super::vacate) a slot, its view and its disk may disagree in either direction. If the view is old, as
//! after a restart, the fragment is the one that the stripe counts on. If the disk is old, or `recover` has taken the catalog
//! back, the fragment is *misplaced*, and may be the only one of its slot. So the store replaces another slot only if that is
//! [`Replaceable`], only the latest view may ask for that, and a misplaced fragment goes to its slot's member.

use std::time::Duration;

use catalog::{CellId, Stripe, View};
use layout::{Slot, StripeId};
use recovery::{Clearance, HeldStripe, Need};
use store::{Replaceable, Whole};
use tokio::time::{sleep, timeout};

use super::hand_over::{LONGEST_HAND_OVER, Offer, members_in};
use super::perform::ChoreError;
use crate::Peer;

const OFFER_AGAIN: Duration = Duration::from_secs(1);

impl Peer {
    /// The slot of the misplaced fragment that must make way for `slot`, if there is one.
    pub(super) async fn misplaced_slot(&self, id: StripeId, slot: Slot) -> Result<Option<Slot>, ChoreError> {
        let Some(held) = self.0.store.slot_of(id).filter(|&held| held != slot) else { return Ok(None) };
        let catalog = &self.0.catalog;
        let fresh = catalog.view_at(catalog.latest().await?, None).await?;
        let is_due = fresh.stripe(id).is_some_and(|stripe| {
            self.slot_for(&fresh, &stripe) == Some(slot) && self.forgotten_slot(&fresh, &stripe).is_none()
        });
        if is_due { Ok(Some(held)) } else { Err(ChoreError::OtherSlot) }
    }

    /// Publishes a fragment of this peer's slot. Members may hold each other's slots, so none can wait to be rid of a
    /// misplaced one first. That is kept on the disk as *displaced*, until its member has it.
    /// `own` lets a rotten fragment of the same slot make room.
    pub(super) async fn take_over(
        &self,
        stripe: &Stripe,
        whole: Whole,
        own: Option<Replaceable>,
    ) -> Result<(), ChoreError> {
        let (store, name) = (&self.0.store, stripe.name());
        let replaceable = match self.misplaced_slot(stripe.id, whole.slot).await? {
            Some(slot) => store.displace(&name, slot).await?,
            None => None,
        };
        if replaceable.is_some() {
            self.0.has_displaced.notify_one();
        }
        Ok(store.install_over(whole, replaceable.or(own)).await?)
    }

    pub(super) async fn pass_on_displaced(self) {
        loop {
            let names = self.0.store.displaced().await;
            if names.is_empty() {
                self.0.has_displaced.notified().await;
            }
            for name in names {
                let passed_on =
                    async { self.pass_on(self.0.store.read_displaced(name.clone()).await?).await };
                if let Ok(Some((clearance, slot))) = timeout(LONGEST_HAND_OVER, passed_on).await {
                    self.0.store.remove_displaced(clearance, slot).await;
                }
            }
            sleep(OFFER_AGAIN).await;
        }
    }

    /// Gives the fragment's clearance and its slot, once it is no longer needed here.
    async fn pass_on(&self, whole: Whole) -> Option<(Clearance<HeldStripe>, Slot)> {
        let (id, slot) = (whole.manifest.name.id, whole.slot);
        let view = self.fresh_view().await.ok().filter(|view| CellId::of_stripe(id) == view.cell())?;
        let held = match view.stripe(id) {
            None => HeldStripe { is_sought: view.phase().is_searching(), ..self.facts_of_stripe(&view, id) },
            Some(stripe) => HeldStripe {
                stripe: id,
                need: self.offer_displaced(&view, &stripe, whole).await,
                is_sought: false,
                is_suspect: false,
                is_to_be_copied: false,
            },
        };
        Some((self.clear(&view, held).ok()?, slot))
    }

    async fn offer_displaced(&self, view: &View, stripe: &Stripe, whole: Whole) -> Need {
        let (slot, snapshot) = (whole.slot, view.snapshot());
        for member in members_in(view, stripe, slot).filter(|&member| view.is_up(member)) {
            let offer = Offer { stripe: stripe.id, slot, snapshot, whole: Some(whole.clone()) };
            if self.0.net.call(member, offer).await == Ok(Some(true)) {
                return Need::HandedOver;
            }
        }
        Need::Wanted
    }
}
