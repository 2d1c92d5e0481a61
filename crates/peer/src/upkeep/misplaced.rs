//! A peer that is to take one slot of a stripe while it holds another.
//!
//! Since a peer can [vacate](super::vacate) a slot, its view and its disk may disagree in either direction. If the view is old, as
//! after a restart, the fragment is the one that the stripe counts on. If the disk is old, or `recover` has taken the catalog
//! back, the fragment is *misplaced*, and may be the only one of its slot. So the store replaces no other slot unless it is told
//! which, only the latest view may tell it, and a misplaced fragment goes to its slot's member.

use catalog::{Stripe, View};
use host::Priority;
use layout::{Slot, StripeId};
use store::{Fragment, Whole};
use tokio::time::{sleep, timeout};

use super::hand_over::{LONGEST_HAND_OVER, Offer, members_in};
use super::perform::ChoreError;
use crate::Peer;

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

    /// Publishes a fragment that another peer hands over, and passes on the misplaced one that it replaces.
    ///
    /// Members may hold each other's slots, so none can wait to be rid of its own first. A crash in between costs that one fragment.
    pub(super) async fn take_over(&self, view: &View, stripe: &Stripe, whole: Whole) -> Option<()> {
        let (store, net) = (self.0.store.clone(), self.0.net.clone());
        let misplaced = self.misplaced_slot(stripe.id, whole.slot).await.ok()?;
        let own = store.fragment(&stripe.name()).ok().filter(|own| Some(own.slot()) == misplaced);
        let Some(own) = own.map(Fragment::as_stored) else {
            return store.install_over(whole, misplaced).await.ok();
        };
        let (id, slot, snapshot) = (stripe.id, own.slot(), view.snapshot());
        let member = members_in(view, stripe, slot).find(|&member| view.is_up(member))?;
        let offer = move |whole| Offer { stripe: id, slot, snapshot, whole };
        if net.call(member, offer(None)).await.ok()?? {
            return store.install_over(whole, misplaced).await.ok();
        }
        let own = self.0.host.compute(Priority::Repair, move || own.whole()).await.ok()?;
        // It must not end halfway because the caller has hung up.
        let exchange = tokio::spawn(async move {
            store.install_over(whole, misplaced).await.ok()?;
            tokio::spawn(timeout(LONGEST_HAND_OVER, async move {
                while !matches!(net.call(member, offer(Some(own.clone()))).await, Ok(Some(true))) {
                    sleep(LONGEST_HAND_OVER / 60).await;
                }
            }));
            Some(())
        });
        exchange.await.ok()?
    }
}
