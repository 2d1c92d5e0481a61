//! Keeping the store's notes: a table's definition as soon as a piece needs it, and no note for longer than it may serve.
//!
//! An append does not wait for the definition to be written, since a member needs no view to take a piece. If all 14 members
//! lose power within that moment, and the catalog loses its log too, the piece cannot be decoded and is not restored.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use layout::{Edition, Snapshot, TableId};
use net::PeerId;
use parking_lot::Mutex;
use store::{Definition, Staged};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::Peer;

/// A new table gets labels with almost every append, and each write takes two syncs.
const PACE: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(2);
/// A note outlasts its use by this much. By then the other attempts at its appends have been dropped, wherever they are.
const GRACE: Duration = Duration::from_secs(90);

#[derive(Default)]
pub(crate) struct Definitions {
    /// That of each table's last piece.
    editions: Mutex<BTreeMap<TableId, Arc<Edition>>>,
    /// Those to write, each with a snapshot that has it and a peer that has that snapshot.
    wanted: Mutex<BTreeMap<TableId, (Snapshot, PeerId)>>,
    changed: Notify,
}

impl Definitions {
    pub fn want<P>(&self, piece: &Staged<P>, writer: PeerId) {
        let Some(edition) = piece.provenance.as_ref().map(|it| &it.edition) else { return };
        if self.editions.lock().insert(piece.table, edition.clone()).as_ref() != Some(edition) {
            self.want_at(piece.table, (piece.born, writer));
        }
    }

    fn want_at(&self, table: TableId, source: (Snapshot, PeerId)) {
        self.wanted.lock().entry(table).and_modify(|known| *known = source.max(*known)).or_insert(source);
        self.changed.notify_one();
    }
}

impl Peer {
    pub(super) async fn keep_definitions(self) {
        let definitions = &self.0.definitions;
        loop {
            definitions.changed.notified().await;
            let (wanted, mut pause) = (std::mem::take(&mut *definitions.wanted.lock()), PACE);
            for (table, source) in wanted {
                if self.keep_definition(table, source).await.is_none() {
                    definitions.want_at(table, source);
                    pause = RETRY;
                }
            }
            sleep(pause).await;
        }
    }

    async fn keep_definition(&self, table: TableId, (born, writer): (Snapshot, PeerId)) -> Option<()> {
        let view = self.0.catalog.view_at(born, Some(writer)).await.ok()?;
        let Some(table) = view.stored_table(table).cloned() else { return Some(()) };
        let definition = Definition { snapshot: view.snapshot(), table };
        self.0.store.keep_definition(definition, view.recovered_at().unwrap_or_default()).await.ok()
    }

    pub(super) async fn remove_obsolete_notes(self) {
        let (store, mut earlier) = (&self.0.store, Vec::new());
        loop {
            sleep(GRACE).await;
            let view = self.0.catalog.view();
            self.0.definitions.editions.lock().retain(|&table, _| view.table_by_id(table).is_some());
            if view.salvage().is_some() {
                continue;
            }
            let needed = move |it: &Definition| {
                it.snapshot > view.snapshot() || view.stored_table(it.table.id).is_some()
            };
            let obsolete = [store.obsolete_definitions(needed).await, store.obsolete_spent().await].concat();
            let due: Vec<_>;
            (due, earlier) = obsolete.into_iter().partition(|path| earlier.binary_search(path).is_ok());
            // While the catalog is down, a recovery may be about to come.
            if !due.is_empty() && self.fresh_view().await.is_ok_and(|view| view.salvage().is_none()) {
                store.remove_notes(due).await;
            }
        }
    }
}
