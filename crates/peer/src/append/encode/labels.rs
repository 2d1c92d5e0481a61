//! Proposes common strings as labels. A string that is not yet one is stored as it is, which costs only space.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use catalog::Command;
use futures::future::join_all;
use layout::{ColumnId, LabelCounter, Labels, Table, TableId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::Peer;

/// A batch this large waits for its labels, since its symbols can never be changed.
const WAITING_ROWS: usize = 1000;
const WAIT: Duration = Duration::from_secs(1);
const MAX_PROPOSALS: usize = 16;

pub(in crate::append) struct Admitter {
    /// Taken out while in use, so that a large batch on the compute pool never blocks the I/O thread.
    counter: Mutex<Option<LabelCounter>>,
    proposals: Arc<Semaphore>,
}

impl Default for Admitter {
    fn default() -> Self {
        Self { counter: Mutex::default(), proposals: Arc::new(Semaphore::new(MAX_PROPOSALS)) }
    }
}

impl Peer {
    /// The table with the newest labels, among them the common ones of a large batch.
    pub(super) async fn with_labels_for(&self, table: &Arc<Table>, rows: &RecordBatch) -> Arc<Table> {
        let admitter = &self.0.writer.labels;
        // The rows lack any column that has been added since they were read, and are stored without it.
        // But the labels that they were read with are never used: `recover` may have given those up meanwhile.
        let newest = || match self.0.catalog.view().table_by_id(table.id) {
            Some(newest) if newest.schema.altered() == table.schema.altered() => newest.clone(),
            newest => {
                let labels = newest.map(|newest| newest.labels.clone()).unwrap_or_default();
                Arc::new(Table { labels, ..Table::clone(table) })
            }
        };
        let (known, mut counter) = (newest(), admitter.counter.lock().take().unwrap_or_default());
        let (mut common, counter) =
            self.work_on(rows.clone(), move |rows| (counter.observe(&known, &rows), counter)).await;
        *admitter.counter.lock() = Some(counter);

        if !common.is_empty() {
            let view = self.0.catalog.view();
            // Rows that full disks are going to refuse must not take what those have left for the catalog.
            let has_disks =
                view.peers_of(view.cell()).filter(|peer| !peer.is_full()).count() >= layout::WIDTH;
            // The catalog decides on its budget. This only spares it proposals that it would refuse at every append.
            let mut room = if has_disks { view.room_for_labels(table.id) } else { 0 };
            common.retain(|(_, text)| Labels::charge(text, &mut room));
        }
        if !common.is_empty()
            && let Ok(place) = admitter.proposals.clone().try_acquire_owned()
        {
            let (peer, table) = (self.clone(), table.id);
            let admitted = tokio::spawn(async move {
                peer.admit(table, &common).await;
                drop(place);
            });
            if rows.num_rows() >= WAITING_ROWS {
                _ = timeout(WAIT, admitted).await;
            }
        }
        newest()
    }

    async fn admit(&self, table: TableId, common: &[(ColumnId, String)]) {
        let proposals = common.chunk_by(|a, b| a.0 == b.0).map(|column| {
            let labels = column.iter().take(layout::MAX_LABELS).map(|(_, text)| text.clone()).collect();
            self.0.catalog.propose(Command::AdmitLabels { table, column: column[0].0, labels })
        });
        if let Some(admitted) = join_all(proposals).await.into_iter().flatten().map(|(at, _)| at).max() {
            _ = self.0.catalog.view_at(admitted, None).await;
        }
    }
}
