//! Finding a stripe's chore from a view and the store, and doing it.

use std::sync::Arc;
use std::time::Duration;

use catalog::{CatalogError, CellId, Command, Stripe, View};
use layout::{DATA, GroupId, Slot, SlotSet, StripeId};
use rebuild::{ReadError, Scan};
use recovery::{Objection, UnreadLog};
use store::{Replaceable, Whole};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep_until};

use super::chore::{Chore, Holding, Seat, chore};
use crate::Peer;

/// Each holds a fragment in memory, and ten members' symbols of a few columns.
pub(super) const REPAIRS_AT_ONCE: usize = 2;
/// Slow helpers are replaced as it goes. This only frees the place of a repair that is stuck all the same.
const LONGEST_REPAIR: Duration = Duration::from_secs(300);
/// It is given as long again for each so many appends, since it may have to piece them together one by one.
const APPENDS_FOR_A_WAIT: u32 = 4096;

#[derive(Debug, thiserror::Error)]
pub(super) enum ChoreError {
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Store(#[from] store::StoreError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error("the repair took too long")]
    Stuck(#[from] Elapsed),
    #[error("the slot's member is not known to hold the fragment")]
    NotHandedOver,
    #[error("the fragment may not be deleted yet: {0:?}")]
    Kept(Objection),
    #[error("the peer holds another slot, and the latest view does not have it take this one")]
    OtherSlot,
}

/// Whether every fragment must have just the stripe's appends, since a fold will keep too little of its name to tell a part by.
fn has_one_version(stripe: &Stripe) -> bool {
    stripe.closed && !stripe.keeps_name && !stripe.is_sealed()
}

impl Peer {
    /// Whether this slot's share of all of the stripe's appends is here.
    pub(crate) fn holds(&self, stripe: &Stripe, slot: Slot) -> bool {
        self.join_pieces(stripe);
        self.0.store.holds(&stripe.name(), slot)
    }

    fn join_pieces(&self, stripe: &Stripe) {
        if !stripe.is_sealed() {
            if self.0.store.is_sealed(stripe.id) {
                let entries = stripe.entries(0).into_iter().flatten();
                self.0.store.pass_over_other_version(&stripe.name(), has_one_version(stripe), entries);
            }
            self.0.store.extend(stripe.id, |from| stripe.entries(from).into_iter().flatten());
        }
    }

    /// A peer that is in both the stripe's group and the one that it is moving to has the same slot in each.
    pub(super) fn slot_for(&self, view: &View, stripe: &Stripe) -> Option<Slot> {
        stripe.moving_to.into_iter().chain([stripe.group]).find_map(|group| self.slot_in(view, group))
    }

    pub(crate) fn slot_in(&self, view: &View, group: GroupId) -> Option<Slot> {
        view.group(group)?.slot_of(self.0.config.id)
    }

    /// The slot of the stripe that this peer has, or remembers being given, if the catalog does not know of that.
    pub(super) fn forgotten_slot(&self, view: &View, stripe: &Stripe) -> Option<Slot> {
        let remembered = || self.0.forgotten_slots.lock().get(&stripe.id).copied();
        self.0
            .store
            .sealed_slot(stripe.id)
            .or_else(remembered)
            .filter(|&slot| view.has_forgotten(stripe, self.0.config.id, slot))
    }

    /// Whether this peer has a seat in a salvaged stripe, and has yet to make its fragment from its files of the stripe `id`.
    fn has_yet_to_copy(&self, view: &View, id: StripeId) -> bool {
        let store = &self.0.store;
        let needs_it = |copy: &Stripe| {
            let tail = view.tail(copy.id).filter(|tail| tail.kept.id == id);
            let source = tail.zip(self.slot_for(view, copy));
            source
                .is_some_and(|(tail, slot)| store.holds(&tail.kept, slot) && !store.holds(&copy.name(), slot))
        };
        view.is_copied(id) && view.stripes_concerning(self.id()).any(|stripe| needs_it(&stripe))
    }

    /// Whether this peer's loose pieces may be a tail of the stripe, which only those who have yet to be searched can tell.
    fn may_have_to_copy(&self, view: &View, id: StripeId) -> bool {
        let left = view.salvage().and_then(|salvage| salvage.remainder(view.cell()));
        view.awaits_search(id)
            && left.is_none_or(|left| !left.is_searched())
            && self.0.store.has_loose_pieces()
    }

    pub(super) fn chore(&self, view: &View, id: StripeId) -> Option<Chore> {
        // A view lacks all other cells' stripes. Those are left to `strays`.
        if CellId::of_stripe(id) != view.cell() {
            return None;
        }
        let store = &self.0.store;
        let may_go = || store.has_any_of(id) && self.clear(view, self.facts_of_stripe(view, id)).is_ok();
        let Some(stripe) = &view.stripe(id) else {
            if view.salvages_after(id).is_some() {
                store.take_apart(id);
            }
            return may_go().then_some(Chore::Discard);
        };
        if let Some(slot) = self.forgotten_slot(view, stripe) {
            return Some(Chore::ReportForgotten(slot));
        }
        let seat = |group: Option<GroupId>, reported: SlotSet| match group
            .and_then(|group| self.slot_in(view, group))
        {
            None => Seat::None,
            Some(slot) if reported.contains(slot) => Seat::Reported,
            Some(_) => Seat::Unreported,
        };
        // Also without a seat: the pieces may have to be handed over.
        self.join_pieces(stripe);
        let holding = match self.slot_for(view, stripe).is_some_and(|slot| store.holds(&stripe.name(), slot))
        {
            false => Holding::Lacking,
            true if has_one_version(stripe) && store.has_more_than(&stripe.name()) => Holding::Lacking,
            true if store.is_sealed(id) => Holding::Sealed,
            true => Holding::Pieces,
        };
        chore(
            stripe.closed,
            seat(Some(stripe.group), stripe.sealed),
            seat(stripe.moving_to, stripe.arrived),
            holding,
        )
        .filter(|&chore| chore != Chore::Discard || may_go())
    }

    /// `chore` must be what `view` asks for.
    pub(super) async fn perform(self, view: Arc<View>, id: StripeId, chore: Chore) -> Result<(), ChoreError> {
        let (catalog, store, peer) = (&self.0.catalog, &self.0.store, self.0.config.id);
        let stripe = || view.stripe(id).expect("a stripe that is gone can only be discarded");
        // Until the view shows its effect, the same chore would be found again.
        let propose = async |command| {
            catalog.heard_of(catalog.propose(command).await?.0).await;
            Ok::<_, ChoreError>(())
        };
        match chore {
            Chore::Close | Chore::CloseEarly => propose(Command::CloseStripe { stripe: id }).await?,
            Chore::Acquire => {
                let longest = LONGEST_REPAIR * (1 + stripe().appends / APPENDS_FOR_A_WAIT);
                tokio::time::timeout(longest, self.acquire(&view, &stripe())).await??
            }
            Chore::Seal => {
                // A file's last appends are not kept as loose pieces are, so this member must be able to raise the alarm for them itself.
                self.sync_receipts_up_to(stripe().last).await;
                store.seal(&stripe().name()).await?;
            }
            Chore::ReportSealed => {
                propose(Command::Holds { stripe: id, group: stripe().group, peer, moves: stripe().moves })
                    .await?
            }
            Chore::ReportArrived => self.report_arrivals(&view, &[id]).await?,
            Chore::ReportForgotten(slot) => propose(Command::HasHeld { stripe: id, peer, slot }).await?,
            Chore::Discard => {
                // An old view may know neither the stripe nor this peer's seat in it.
                let fresh = catalog.view_at(catalog.latest().await?, None).await?;
                // And if it did not know the stripe, nothing has been handed over.
                let is_new = view.stripe(id).is_none() && fresh.stripe(id).is_some();
                if !is_new && fresh.peer(peer).is_some() && self.chore(&fresh, id) == Some(Chore::Discard) {
                    let mut held = self.facts_of_stripe(&fresh, id);
                    held.is_to_be_copied |=
                        self.has_yet_to_copy(&fresh, id) || self.may_have_to_copy(&fresh, id);
                    let clearance = self.clear(&fresh, held).map_err(ChoreError::Kept)?;
                    if fresh.stripe(id).is_none() {
                        catalog.note_deletions().await;
                    }
                    store.remove(clearance).await?;
                }
            }
        }
        Ok(())
    }

    /// `view` must ask for [`Chore::ReportArrived`] of each.
    pub(super) async fn report_arrivals(&self, view: &View, ids: &[StripeId]) -> Result<(), ChoreError> {
        let catalog = &self.0.catalog;
        let reports = view.report_arrivals(self.id(), ids).into_iter().map(|report| catalog.propose(report));
        for receipt in futures::future::join_all(reports).await {
            catalog.heard_of(receipt?.0).await;
        }
        Ok(())
    }

    /// Unless the peer's own copy can be read after all, this copies the fragment from the slot's present holder, or else
    /// rebuilds it. Either way, the store publishes it only if it matches the digest from when it was written.
    async fn acquire(&self, view: &View, stripe: &Stripe) -> Result<(), ChoreError> {
        let slot = self.slot_for(view, stripe).expect("only a member acquires");
        self.0.store.read_again(stripe.id).await;
        let misplaced = self.misplaced_slot(stripe.id, slot).await?;
        let is_handed_over = misplaced.is_some() && self.hand_over(view, stripe.id).await.is_ok();
        if self.chore(view, stripe.id) != Some(Chore::Acquire) {
            return Ok(());
        }
        let is_replacement = self.slot_in(view, stripe.group).is_some();
        self.0.store.check_room_to_install(is_replacement).await?;
        if let Some(tail) = view.tail(stripe.id)
            && self.0.store.holds(&tail.kept, slot)
            && self.0.store.copy_with_tail(tail.kept, &tail.entries, stripe.name()).await.is_ok()
        {
            return Ok(());
        }
        let scan_of = |group| {
            let members = view.group(group).expect("a group outlives its stripes").members;
            let (table, stripes) = (stripe.table, vec![stripe.name()]);
            Scan { table, group, members, stripes, snapshot: view.snapshot(), altered: view.snapshot() }
        };
        let scan = scan_of(stripe.group);
        if !is_replacement {
            self.0.reader.erase([stripe.id].into()).await;
        }
        let began = Instant::now();
        let arrival = self.make_way_for_fragment(slot, is_replacement).await?;
        // There may be ten only with the fragments that have arrived, and the move waits for this one.
        let next = stripe.moving_to.filter(|_| !stripe.arrived.is_empty()).map(scan_of);
        let (whole, own) = match (self.rebuild(view, &scan, slot).await, next) {
            (Err(_), Some(next)) => self.rebuild(view, &next, slot).await?,
            (whole, _) => whole?,
        };
        let mib = whole.lanes.iter().map(|(_, symbols)| symbols.byte_len()).sum::<usize>() as f64
            / f64::from(1 << 20);
        let replaceable = |slot| {
            Some(Replaceable::cleared(self.clear(view, self.facts_of_stripe(view, stripe.id)).ok()?, slot))
        };
        match misplaced.filter(|_| is_handed_over).and_then(replaceable) {
            None => self.take_over(stripe, whole, own).await?,
            needless => self.0.store.install_over(whole, needless).await?,
        }
        drop(arrival);
        self.0.definitions.want_at(stripe.table, (view.snapshot(), self.id()));
        self.0.metrics.fragments_repaired.inc();
        // A low priority keeps repair behind this peer's queries, but not behind others on the same link or machine.
        if scan.members.iter().filter(|&&member| !view.is_up(member)).count() < 2 {
            let rate = f64::from(self.0.config.settings.repair_mib_s.max(1)) / REPAIRS_AT_ONCE as f64;
            sleep_until(began + Duration::from_secs_f64(mib / rate).min(LONGEST_REPAIR / 2)).await;
        }
        Ok(())
    }

    /// What is mended from scraps may rest on the sound parts of this peer's own copy, so that is not replaceable then.
    async fn rebuild(
        &self,
        view: &View,
        from: &Scan,
        slot: Slot,
    ) -> Result<(Whole, Option<Replaceable>), ReadError> {
        let up = from.members.iter().filter(|&&member| view.is_up(member)).count();
        match self.0.reader.rebuild_fragment(from, slot).await {
            Err(ReadError::TooFew { .. }) if up >= DATA => {
                Ok((self.0.reader.mend_fragment(from, slot).await?, None))
            }
            Err(error) => Err(error),
            Ok(whole) => {
                let own = Replaceable::made_without_it(&whole);
                Ok((whole, Some(own)))
            }
        }
    }

    /// Frees the log, tells the catalog whether the disk can take more, and proposes `commands`.
    /// With `has_all`, the peer is known to lack nothing that is or can yet be committed.
    pub(super) async fn tidy(self, mut commands: Vec<Command>, has_all: bool) {
        let unread = self.clear(&self.0.catalog.view(), UnreadLog { is_replaced: has_all });
        if let Ok(clearance) = unread {
            self.0.store.give_up_unread(clearance).await;
        }
        if let Err(error) = self.0.store.tidy().await {
            tracing::debug!(%error, "the log could not be tidied");
        }
        self.0.writer.slots.refresh(&self.0.store);
        self.0.writer.forget_removed_peers(&self.0.catalog.view());
        let (peer, trouble) = (self.0.config.id, self.0.store.trouble());
        if self.0.catalog.view().peer(peer).is_some_and(|me| me.is_full() != trouble.is_some()) {
            tracing::warn!(?trouble, "the disk's condition has changed");
            commands.push(Command::SetFull { peer, full: trouble.is_some() });
        }
        self.propose_all(commands).await;
    }

    /// For commands that their sender would think of again if they were lost. Returns whether all were decided.
    pub(crate) async fn propose_all(&self, commands: Vec<Command>) -> bool {
        let proposals = commands.into_iter().map(|command| self.0.catalog.propose(command));
        let outcomes = futures::future::join_all(proposals).await;
        if let Some(&(last, _)) = outcomes.iter().flatten().max_by_key(|(snapshot, _)| snapshot) {
            _ = self.0.catalog.view_at(last, None).await;
        }
        outcomes.iter().all(Result::is_ok)
    }
}
