//! A peer that is to take one slot of a stripe while it holds another.
//!
//! Since a peer can [vacate](super::vacate) a slot, its view and its disk may disagree in either direction. If the view is old, as
//! after a restart, the fragment is the one that the stripe counts on. If the disk is old, or `recover` has taken the catalog
//! back, the fragment is *misplaced*, and may be the only one of its slot. So the store replaces no other slot unless it is told
//! which, only the latest view may tell it, and a misplaced fragment goes to its slot's member.

use std::time::Duration;

use catalog::{CellId, Stripe};
use host::Priority;
use layout::{Slot, StripeId};
use store::{Fragment, Whole};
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

    /// Publishes a fragment that another peer hands over. Members may hold each other's slots, so none can wait to be rid of a
    /// misplaced one first. That is kept on the disk as *displaced*, until its member has it.
    pub(super) async fn take_over(&self, stripe: &Stripe, whole: Whole) -> Option<()> {
        let store = &self.0.store;
        let misplaced = self.misplaced_slot(stripe.id, whole.slot).await.ok()?;
        let own = store.fragment(&stripe.name()).ok().filter(|own| Some(own.slot()) == misplaced);
        if let Some(own) = own.map(Fragment::as_stored) {
            (self.0.net.gate().floor >= format::V3).then_some(())?;
            let own = self.0.host.compute(Priority::Repair, move || own.whole()).await.ok()?;
            store.keep_displaced(own).await.ok()?;
            self.0.has_displaced.notify_one();
        }
        store.install_over(whole, misplaced).await.ok()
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
                if timeout(LONGEST_HAND_OVER, passed_on).await == Ok(Some(true)) {
                    self.0.store.remove_displaced(&name).await;
                }
            }
            sleep(OFFER_AGAIN).await;
        }
    }

    /// Whether the fragment is no longer needed here.
    async fn pass_on(&self, whole: Whole) -> Option<bool> {
        let (catalog, id, slot) = (&self.0.catalog, whole.manifest.name.id, whole.slot);
        let view = catalog.view_at(catalog.latest().await.ok()?, None).await.ok()?;
        let Some(stripe) = view.stripe(id) else {
            return Some(CellId::of_stripe(id) == view.cell() && view.salvage().is_none());
        };
        let member = members_in(&view, &stripe, slot).find(|&member| view.is_up(member))?;
        let offer = Offer { stripe: id, slot, snapshot: view.snapshot(), whole: Some(whole) };
        self.0.net.call(member, offer).await.ok()?
    }
}
