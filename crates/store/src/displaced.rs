//! Fragments that have made way for another slot's, and that their own slot's member has yet to take. They serve no reader.

use format::Kind;
use host::Priority;
use layout::{Slot, StripeId, StripeName};
use recovery::{Clearance, HeldStripe};

use crate::index::Held;
use crate::notes::Notes;
use crate::{Fragment, FragmentError, Store, StoreError, Whole};

pub(crate) const DISPLACED: Notes<Whole> = Notes { dir: "displaced", kind: Kind::first("displaced", 1) };

fn name_of(whole: &Whole) -> String {
    name_for(whole.manifest.name.id, whole.slot)
}

fn name_for(stripe: StripeId, slot: Slot) -> String {
    format!("{stripe}-{}", slot.0)
}

/// Shows that a stripe loses nothing if this peer's fragment of one slot goes.
pub struct Replaceable(StripeId, Slot);

impl Replaceable {
    /// For a fragment of `slot` that may be deleted anyway.
    pub fn cleared(cleared: Clearance<HeldStripe>, slot: Slot) -> Self {
        Self(cleared.stripe, slot)
    }

    /// For the slot of `whole`, if that was made of what other peers have and keep, and of nothing that is here.
    pub fn made_without_it(whole: &Whole) -> Self {
        Self(whole.manifest.name.id, whole.slot)
    }

    pub(crate) fn slot_in(self, stripe: StripeId) -> Option<Slot> {
        (self.0 == stripe).then_some(self.1)
    }
}

impl Store {
    /// Keeps a copy of what is here of the stripe, if that is of this `slot` and may be of use. `None` if it is of another slot.
    pub async fn displace(&self, name: &StripeName, slot: Slot) -> Result<Option<Replaceable>, StoreError> {
        let held = self.0.index.lock().stripes.get(&name.id).cloned();
        let Some(held) = held.filter(|held| held.slot() == Some(slot)) else { return Ok(None) };
        let is_open = held.pieces().is_some();
        let own =
            if let Held::Condemned(why, _) = held { Err(why) } else { Fragment::of(&self.0, held, name) };
        match own {
            Ok(own) => {
                let whole = self.0.host.compute(Priority::Repair, move || own.as_stored().whole()).await?;
                self.keep_displaced(whole).await?
            }
            Err(FragmentError::Corrupt | FragmentError::Stale) => {}
            // Some pieces are lacking. A file is missing only for want of a descriptor.
            Err(FragmentError::Missing) if is_open => {}
            Err(error) => return Err(error.into()),
        }
        Ok(Some(Replaceable(name.id, slot)))
    }

    /// Returns once the copy is synced, and has been read back.
    async fn keep_displaced(&self, whole: Whole) -> Result<(), StoreError> {
        let shared = self.0.clone();
        let write = move || {
            let (_alone, disk) = (shared.publishing.lock(), &**shared.host.disk());
            DISPLACED.write(disk, &name_of(&whole), &whole)?;
            DISPLACED.read(disk, &name_of(&whole)).map_err(FragmentError::from)?;
            Ok(())
        };
        self.0.host.blocking(write).await
    }

    /// Their names.
    pub async fn displaced(&self) -> Vec<String> {
        let disk = self.0.host.disk().clone();
        let mut names = self.0.host.blocking(move || disk.list(DISPLACED.dir).unwrap_or_default()).await;
        names.retain(|name| name.contains('-'));
        names
    }

    pub async fn read_displaced(&self, name: String) -> Option<Whole> {
        let disk = self.0.host.disk().clone();
        self.0.host.blocking(move || DISPLACED.read(&*disk, &name).ok()).await
    }

    pub async fn remove_displaced(&self, cleared: Clearance<HeldStripe>, slot: Slot) {
        self.remove_paths(vec![format!("{}/{}", DISPLACED.dir, name_for(cleared.stripe, slot))]).await;
    }
}
