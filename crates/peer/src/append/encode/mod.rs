//! From rows to 14 pieces. The rows end here: nothing later in an append sees a complete record.

mod labels;

use std::sync::Arc;

use arrow::array::RecordBatch;
use host::Priority;
use layout::{Edition, Summary, Table, WIDTH};
use store::{BatchId, Parcel, Provenance};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) use self::labels::Admitter;
use crate::{Error, Peer};

/// A batch this small costs less to encode than to send, or to hand to another thread.
const SMALL_ROWS: usize = 500;
pub(super) const SMALL_BYTES: usize = 256 << 10;

impl Peer {
    pub(super) async fn encode(
        &self,
        table: &Arc<Table>,
        rows: RecordBatch,
    ) -> Result<([Parcel; WIDTH], Summary, Edition), Error> {
        let labelled = self.with_labels_for(table, &rows).await;
        let encode = move |rows| {
            layout::encode(&labelled, rows)
                .map(|encoded| (Parcel::all(encoded.pieces), encoded.summary, labelled.edition()))
        };
        self.work_on(rows, encode).await.map_err(|error| match error {
            layout::Error::TooLarge | layout::Error::TooManyHours => {
                Error::TooLarge(format!("{error}; send them in several appends"))
            }
            _ => Error::BadRows(error.to_string()),
        })
    }

    /// `identity` is what a producer's retries have in common. Without a producer, each request is an append of its own.
    pub(super) fn provenance(&self, edition: Edition, identity: Option<impl serde::Serialize>) -> Provenance {
        let hash = |identity| xxh3_64_with_seed(&format::encode(&identity), edition.table.0);
        Provenance {
            batch: BatchId(identity.map_or_else(|| self.0.host.random(), hash)),
            edition: Arc::new(edition),
        }
    }

    pub(super) async fn work_on<T: Send + 'static>(
        &self,
        rows: RecordBatch,
        work: impl FnOnce(RecordBatch) -> T + Send + 'static,
    ) -> T {
        if rows.num_rows() <= SMALL_ROWS && rows.get_array_memory_size() <= SMALL_BYTES {
            return work(rows);
        }
        self.0.host.compute(Priority::Normal, move || work(rows)).await
    }
}
