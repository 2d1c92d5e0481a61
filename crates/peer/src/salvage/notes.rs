//! Keeping the store's notes: a table's definition as soon as a piece needs it, and no note for longer than it may serve.
//!
//! A member writes the definition while it syncs the piece, and acknowledges the piece once it has both. It waits only a little
//! for the definition, so that a member that is behind delays no append for long. A piece cannot be restored only if all 14
//! members gave up waiting, lost power before they had written it, and the catalog lost its new labels too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use layout::{Edition, Snapshot, Table, TableId};
use net::PeerId;
use parking_lot::Mutex;
use store::{Definition, Staged};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::Peer;

/// The definition takes a view and two syncs. So it is waited for three times as long as the piece took, within these bounds.
const WAITS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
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
    /// Whether the last attempt to write them failed. No append waits for the next one.
    is_failing: AtomicBool,
}

impl Definitions {
    /// Has the piece's definition written, and gives its edition, unless the disk has that already.
    pub fn want<P>(&self, piece: &Staged<P>, writer: PeerId) -> Option<Arc<Edition>> {
        let edition =
            &piece.provenance.as_ref().filter(|it| !decodes(&self.kept.borrow(), &it.edition))?.edition;
        self.want_at(piece.table, (piece.born, writer));
        Some(edition.clone())
    }

    /// `took` is how long the pieces of these editions took to sync.
    pub async fn await_written(&self, editions: &[Arc<Edition>], took: Duration) {
        if !editions.is_empty() && !self.is_failing.load(Relaxed) {
            let has_all = |kept: &Kept| editions.iter().all(|edition| decodes(kept, edition));
            _ = timeout((3 * took).clamp(WAITS.0, WAITS.1), self.kept.subscribe().wait_for(has_all)).await;
        }
    }

    pub fn want_at(&self, table: TableId, source: (Snapshot, PeerId)) {
        self.wanted.lock().entry(table).and_modify(|known| *known = source.max(*known)).or_insert(source);
        self.changed.notify_one();
    }
}

impl Peer {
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
            definitions.is_failing.store(has_failed, Relaxed);
            if has_failed {
                sleep(RETRY).await;
            }
        }
    }

    async fn keep_definition(&self, table: TableId, (born, writer): (Snapshot, PeerId)) -> Option<()> {
        let view = self.0.catalog.view_at(born, Some(writer)).await.ok()?;
        let Some(table) = view.stored_table(table).cloned() else { return Some(()) };
        let definition = Definition { snapshot: view.snapshot(), table: table.clone() };
        self.0.store.keep_definition(definition, view.recovered_at().unwrap_or_default()).await.ok()?;
        self.0.definitions.kept.send_modify(|kept| drop(kept.insert(table.id, (table.edition(), table))));
        Some(())
    }

    pub(super) async fn remove_obsolete_notes(self) {
        let (store, mut earlier) = (&self.0.store, Vec::new());
        loop {
            sleep(GRACE).await;
            let view = self.0.catalog.view();
            self.0
                .definitions
                .kept
                .send_modify(|kept| kept.retain(|&table, _| view.table_by_id(table).is_some()));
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
