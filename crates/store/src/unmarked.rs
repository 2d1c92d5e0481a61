//! *Unmarked* rows are those that f03f0682 stored. They carry no edition and no batch, and their fragments name no table.
//! If `recover` gives them up, their symbols must tell what they can.

use std::collections::{BTreeMap, BTreeSet};

use format::Kind;
use layout::{AppendId, ColumnId, Digest, Lane, Part, Slot, Snapshot, StripeId, StripeName, TableId, WIDTH};
use serde::{Deserialize, Serialize};

use crate::notes::Notes;
use crate::{Definition, Staged, Store, StoreError, Whole};

pub(crate) const TABLES: Notes<BTreeMap<StripeId, TableId>> =
    Notes { dir: "unmarked", kind: Kind::first("unmarked-stripes", 1) };
const NAME: &str = "tables";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Unmarked {
    Piece(AppendId),
    Fragment(StripeName),
}

/// What one holder can tell of unmarked rows. It has no value of theirs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traces {
    pub table: TableId,
    /// The table had all their columns and labels by then.
    pub written: Snapshot,
    /// Those of a piece.
    pub digests: Option<[Digest; WIDTH]>,
    /// For each definition that was offered, whether it [names](layout::Table::names_all_of) all that this holder sees.
    pub fits: Vec<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SealedAppend {
    pub stripe: StripeId,
    /// Its first.
    pub zone: usize,
    pub snapshot: Snapshot,
}

impl Store {
    /// Only the first call counts, since a later view may lack what was given up.
    pub async fn note_tables(&self, tables: BTreeMap<StripeId, TableId>) -> Result<(), StoreError> {
        let disk = self.0.host.disk().clone();
        let write =
            move || TABLES.read(&*disk, NAME).map(drop).or_else(|_| TABLES.write(&*disk, NAME, &tables));
        self.0.host.blocking(write).await
    }

    pub async fn noted_tables(&self) -> BTreeMap<StripeId, TableId> {
        let disk = self.0.host.disk().clone();
        self.0.host.blocking(move || TABLES.read(&*disk, NAME).unwrap_or_default()).await
    }

    /// Reads those of `wanted` that are here and sound. A fragment must be in `tables`.
    pub async fn traces(
        &self,
        wanted: BTreeSet<Unmarked>,
        tables: BTreeMap<StripeId, TableId>,
        offered: Vec<Definition>,
    ) -> BTreeMap<Unmarked, Traces> {
        let store = self.clone();
        let read = move || {
            let records = store.0.index.lock().records();
            let records = BTreeMap::from_iter(records.into_iter().map(|it| (it.append, it)));
            let traces = |rows: Unmarked| {
                let (table, written, digests, slot, lanes) = match rows {
                    Unmarked::Piece(append) => {
                        let Staged { table, born, piece, .. } = records.get(&append)?.read().ok()?;
                        (table, born, Some(piece.digests), piece.slot, piece.lanes.unpack().ok()?)
                    }
                    Unmarked::Fragment(name) => {
                        let table = *tables.get(&name.id)?;
                        let Whole { slot, directory, lanes, .. } =
                            store.fragment(&name).ok()?.whole().ok()?;
                        (table, directory.zones().next_back()?.snapshot, None, slot, lanes)
                    }
                };
                let fits = |it: &Definition| it.table.id == table && it.table.names_all_of(slot, &lanes);
                Some((rows, Traces { table, written, digests, fits: offered.iter().map(fits).collect() }))
            };
            wanted.into_iter().filter_map(traces).collect()
        };
        self.0.host.blocking(read).await
    }

    /// This peer's slot of the rows, and its symbols of a column's tags. There are none if all are zero.
    pub async fn tags(&self, rows: Unmarked, column: ColumnId) -> Option<(Slot, Vec<i64>)> {
        let store = self.clone();
        let read = move || {
            let (slot, lanes) = match rows {
                Unmarked::Piece(append) => {
                    let loose = store.0.index.lock().loose(append).cloned();
                    let listed = || store.0.index.lock().records().into_iter().find(|it| it.append == append);
                    let Staged { piece, .. } = loose.or_else(listed)?.read().ok()?;
                    (piece.slot, piece.lanes.unpack().ok()?)
                }
                Unmarked::Fragment(name) => {
                    let Whole { slot, lanes, .. } = store.fragment(&name).ok()?.whole().ok()?;
                    (slot, lanes)
                }
            };
            let low = lanes.iter().find(|it| it.0 == Lane { column, part: Part::Low } && !it.1.is_zero());
            Some((slot, low.map_or(Vec::new(), |(_, symbols)| symbols.to_vec())))
        };
        self.0.host.blocking(read).await
    }

    /// The appends in those of `stripes` that are sealed here, each after the digest that this slot's piece had.
    pub async fn sealed_appends(&self, stripes: Vec<StripeId>) -> Vec<(Digest, SealedAppend)> {
        let store = self.clone();
        let appends = move |stripe| {
            let Whole { slot, directory, lanes, .. } =
                store.fragment(&store.sealed_name(stripe)?).ok()?.whole().ok()?;
            let lanes = lanes.iter().map(|(lane, symbols)| (*lane, symbols));
            let append = |zone| SealedAppend { stripe, zone, snapshot: directory.zone(zone).snapshot };
            let digests = layout::piece_digests(slot, &directory, lanes).ok()?.into_iter();
            Some(Vec::from_iter(digests.zip(directory.appends().map(|zones| append(zones.start)))))
        };
        self.0.host.blocking(move || stripes.into_iter().filter_map(appends).flatten().collect()).await
    }
}
