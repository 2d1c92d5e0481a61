//! What the store does with the rows that `recover` gave up: it keeps them, lists them, and lets them join new stripes.
//!
//! No symbol is made anew. A piece joins another stripe as it is, and a copy of a fragment is published only if it matches
//! the encoder's digests, like any other.

use std::collections::{BTreeMap, BTreeSet};

use host::Priority;
use layout::{AppendId, Edition, Entry, GroupId, Slot, Snapshot, StripeId, StripeName, Summary, TableId};
use serde::{Deserialize, Serialize};

use crate::index::Held;
use crate::log::Record;
use crate::spent::SPENT;
use crate::{FragmentError, Provenance, Spent, Staged, Store, StoreError};

/// What one peer has that may have been given up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    pub pieces: BTreeMap<AppendId, FoundPiece>,
    pub fragments: Vec<FoundFragment>,
    pub spent: Vec<Spent>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundPiece {
    pub slot: Slot,
    pub group: GroupId,
    pub born: Snapshot,
    pub provenance: Option<Provenance>,
    pub summary: Summary,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundFragment {
    pub slot: Slot,
    pub name: StripeName,
    pub edition: Option<Edition>,
    /// Its `rows` are only those that were given up. The rest may cover kept rows too.
    pub summary: Summary,
}

/// A piece that is in no stripe.
#[derive(Clone, Copy, Debug)]
pub struct Loose {
    pub append: AppendId,
    pub table: TableId,
    pub group: GroupId,
    pub born: Snapshot,
    /// The time of its last row, if all have one.
    pub newest: Option<i64>,
    pub is_withheld: bool,
}

impl Store {
    pub fn loose_pieces(&self) -> Vec<Loose> {
        let index = self.0.index.lock();
        let loose = |record: &Record, is_withheld| {
            let &Record { append, table, group, born, newest, .. } = record;
            Loose { append, table, group, born, newest, is_withheld }
        };
        let staged = index.staged.values().map(|record| loose(record, false));
        staged.chain(index.withheld.values().map(|record| loose(record, true))).collect()
    }

    /// Keeps these staged pieces, which can never commit, for a stripe that may yet name them. They count as staged no more.
    pub fn withhold(&self, appends: impl IntoIterator<Item = AppendId>) {
        let index = &mut *self.0.index.lock();
        index.withheld.extend(appends.into_iter().filter_map(|append| index.staged.remove_entry(&append)));
    }

    pub fn birth_of_loose(&self, append: AppendId) -> Option<Snapshot> {
        Some(self.0.index.lock().loose(append)?.born)
    }

    pub fn has_loose_pieces(&self) -> bool {
        let index = self.0.index.lock();
        !index.staged.is_empty() || !index.withheld.is_empty()
    }

    pub fn groups_of_loose_pieces(&self) -> BTreeSet<GroupId> {
        let index = self.0.index.lock();
        index.staged.values().chain(index.withheld.values()).map(|record| record.group).collect()
    }

    /// For each of these pieces that is here, what reads it from the disk.
    pub fn readers_of_pieces(
        &self,
        appends: &BTreeSet<AppendId>,
    ) -> Vec<impl FnOnce() -> Option<Staged> + use<>> {
        let records = self.0.index.lock().records().into_iter().filter(|it| appends.contains(&it.append));
        records.map(|record| move || record.read().ok()).collect()
    }

    /// Undoes every [`Store::withhold`].
    pub fn stage_withheld(&self) {
        let index = &mut *self.0.index.lock();
        index.staged.extend(std::mem::take(&mut index.withheld));
    }

    /// Forgets a stripe that has no file here, and stages its pieces again.
    pub fn take_apart(&self, stripe: StripeId) {
        let mut index = self.0.index.lock();
        let Some(open) = index.stripes.get(&stripe).and_then(Held::pieces).cloned() else { return };
        index.stage_surplus(stripe, 0);
        index.staged.extend(std::mem::take(&mut *open.waiting.lock()));
        index.set(stripe, None);
        self.0.caches.forget(open.generation);
    }

    /// Lists the sound pieces that were born before `until`, and the sealed fragments with more appends than `kept` says.
    /// A piece of forgotten commits may seem younger, so `with_withheld` adds all that are withheld.
    pub async fn inventory(
        &self,
        until: Snapshot,
        with_withheld: bool,
        kept: impl Fn(StripeId) -> Option<u32> + Send + 'static,
    ) -> Inventory {
        let store = self.clone();
        let list = move || {
            // In one step, so that a stripe which is being sealed shows either its pieces or its file.
            let (records, stripes) = {
                let index = store.0.index.lock();
                let mut records = index.records();
                records
                    .retain(|it| it.born < until || with_withheld && index.withheld.contains_key(&it.append));
                (records, index.stripes.clone())
            };
            let piece = |record: &Record| {
                let Staged { append, group, born, provenance, piece, .. } = record.read().ok()?;
                // A withheld piece is older than the salvage, whatever number a forgotten history gave to its birth.
                let (summary, born) =
                    (piece.directory.summary(), born.min(Snapshot(until.0.saturating_sub(1))));
                Some((append, FoundPiece { slot: piece.slot, group, born, provenance, summary }))
            };
            let fragment = |held: Held| {
                let Held::Sealed(sealed) = held else { return None };
                let kept = kept(sealed.name.id).filter(|&kept| kept < sealed.name.appends)?;
                store.describe(&sealed.name, kept).ok()
            };
            Inventory {
                pieces: records.iter().filter_map(|it| piece(it)).collect(),
                fragments: stripes.into_values().filter_map(fragment).collect(),
                spent: SPENT.all(&**store.0.host.disk()),
            }
        };
        self.0.host.blocking(list).await
    }

    fn describe(&self, name: &StripeName, kept: u32) -> Result<FoundFragment, FragmentError> {
        let fragment = self.fragment(name)?;
        let mut directory = layout::Directory::clone(&*fragment.directory()?);
        directory.hide(kept as usize);
        let rows = directory.zones().skip(directory.hidden_zones()).map(|zone| u64::from(zone.rows)).sum();
        let (edition, summary) = (fragment.manifest()?.edition, Summary { rows, ..directory.summary() });
        Ok(FoundFragment { slot: fragment.slot(), name: *name, edition, summary })
    }

    /// Publishes under `name` a copy of the stripe `kept` with the appends that it once had after those, which are hidden.
    /// The later appends come from its file if it was sealed with them, and else from the loose pieces of `tail`.
    ///
    /// The tail cannot be stored alone, since a file has the other slots' digests only for all its appends together.
    pub async fn copy_with_tail(
        &self,
        kept: StripeName,
        tail: &[Entry],
        name: StripeName,
    ) -> Result<(), StoreError> {
        let fragment = self.fragment(&kept)?.as_stored();
        let tail = if fragment.name().appends == name.appends { &[] } else { tail };
        let loose = |entry: &Entry| Some((*entry, self.0.index.lock().loose(entry.append)?.clone()));
        let pieces: Vec<_> = tail.iter().map(loose).collect::<Option<_>>().ok_or(FragmentError::Missing)?;
        let join = move || fragment.whole()?.followed_by(&pieces);
        let mut whole = self.0.host.compute(Priority::Background, join).await?;
        whole.manifest.name.id = name.id;
        whole.directory.hide(kept.appends as usize);
        if whole.manifest.name == name { self.install(whole).await } else { Err(FragmentError::Stale.into()) }
    }
}
