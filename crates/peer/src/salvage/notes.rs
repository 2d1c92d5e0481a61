//! Keeping the store's notes: a table's definition as soon as a piece needs it, and no note for longer than it may serve.
//!
//! A member writes the definition while it syncs the piece. Those of the first five slots acknowledge the piece only once they
//! have both, so the definition outlasts four lost disks. The others do not wait, so most members may be behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use layout::{Edition, PARITY, Snapshot, Table, TableId};
use net::PeerId;
use parking_lot::Mutex;
use recovery::SpareNote;
use store::{Definition, Parcel, Staged};
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use crate::Peer;

const RETRY: Duration = Duration::from_secs(2);
/// A note outlasts its use by this much. By then the other attempts at its appends have been dropped, wherever they are.
const GRACE: Duration = Duration::from_secs(90);

type Kept = BTreeMap<TableId, (Edition, Arc<Table>)>;

fn decodes(kept: &Kept, edition: &Edition) -> bool {
    kept.get(&edition.table).is_some_and(|(own, table)| own == edition || table.decodes(edition))
}

#[derive(Default)]
pub(crate) struct Definitions {
    /// Those that this process has seen to be on the disk, with their editions.
    kept: watch::Sender<Kept>,
    /// Those to write, each with a snapshot that has it and a peer that has that snapshot.
    wanted: Mutex<BTreeMap<TableId, (Snapshot, PeerId)>>,
    changed: Notify,
    pub(super) writing: tokio::sync::Mutex<()>,
}

impl Definitions {
    pub fn want_at(&self, table: TableId, source: (Snapshot, PeerId)) {
        self.wanted.lock().entry(table).and_modify(|known| *known = source.max(*known)).or_insert(source);
        self.changed.notify_one();
    }
}

impl Peer {
    /// Has the piece's definition written, unless the disk has it. Says whether the piece may be acknowledged.
    pub(crate) fn note_definition(
        &self,
        piece: &Staged<Parcel>,
        writer: PeerId,
    ) -> impl Future<Output = bool> + use<'_> {
        let (definitions, table, source) = (&self.0.definitions, piece.table, (piece.born, writer));
        let is_new =
            piece.provenance.as_ref().is_some_and(|it| !decodes(&definitions.kept.borrow(), &it.edition));
        let waits = is_new && piece.piece.slot().is_some_and(|slot| usize::from(slot.0) <= PARITY);
        if is_new && !waits {
            definitions.want_at(table, source);
        }
        async move { !waits || self.keep_definition(table, source).await.is_some() }
    }

    pub(super) async fn keep_definitions(self) {
        let definitions = &self.0.definitions;
        loop {
            definitions.changed.notified().await;
            let (wanted, mut has_failed) = (std::mem::take(&mut *definitions.wanted.lock()), false);
            for (table, source) in wanted {
                if self.keep_definition(table, source).await.is_none() {
                    definitions.want_at(table, source);
                    has_failed = true;
                }
            }
            if has_failed {
                sleep(RETRY).await;
            }
        }
    }

    async fn keep_definition(&self, table: TableId, (born, writer): (Snapshot, PeerId)) -> Option<()> {
        self.0.catalog.view_at(born, Some(writer)).await.ok()?;
        let (_alone, view) = (self.0.definitions.writing.lock().await, self.0.catalog.view());
        let kept = self.0.definitions.kept.borrow().get(&table).map(|(_, kept)| kept.clone());
        let Some(table) = view.stored_table(table).filter(|&it| Some(it) != kept.as_ref()).cloned() else {
            return Some(());
        };
        let definition = Definition { snapshot: view.snapshot(), table: table.clone() };
        self.0.store.keep_definition(definition, view.recovered_at().unwrap_or_default()).await.ok()?;
        self.0.definitions.kept.send_modify(|kept| drop(kept.insert(table.id, (table.edition(), table))));
        Some(())
    }

    pub(super) async fn remove_obsolete_notes(self) {
        let (store, mut earlier) = (&self.0.store, Vec::new());
        loop {
            sleep(GRACE).await;
            self.forget_old_receipts().await;
            let view = self.0.catalog.view();
            self.0
                .definitions
                .kept
                .send_modify(|kept| kept.retain(|&table, _| view.table_by_id(table).is_some()));
            if view.phase().is_searching() {
                continue;
            }
            let needed = move |it: &Definition| {
                it.snapshot > view.snapshot() || view.stored_table(it.table.id).is_some()
            };
            let obsolete = [store.obsolete_definitions(needed).await, store.obsolete_spent().await].concat();
            let due: Vec<_>;
            (due, earlier) = obsolete.into_iter().partition(|path| earlier.binary_search(path).is_ok());
            // While the catalog is down, a recovery may be about to come.
            if !due.is_empty()
                && let Ok(view) = self.fresh_view().await
            {
                let is_suspect = self.suspect_notes(&view);
                let notes = due.into_iter().map(|path| SpareNote { is_suspect: is_suspect(&path), path });
                store.remove_notes(notes.filter_map(|note| self.clear(&view, note).ok()).collect()).await;
            }
        }
    }
}
