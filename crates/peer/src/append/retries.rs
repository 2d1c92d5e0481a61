//! Retries of an append that passed over unknown names, which may have become columns since.
//!
//! The digest of such an append also covers its *width*: how many columns it was read by. A retry that the catalog does not
//! know is offered again under each width that the table may have had. Only the first copy's own width can match, so a value
//! in a column that the first copy could have filled still makes other rows.

use std::pin::pin;

use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use layout::{Snapshot, Table};

use super::{Ack, Envelope, digest};
use crate::{Error, Peer};

const OFFERED_AT_ONCE: usize = 16;

/// The fewest columns that the table, or a version that it has replaced, can have had. An added column is nullable.
pub fn least_width(table: &Table) -> usize {
    let columns = table.schema.columns();
    if table.schema.altered() == Snapshot(0) && !table.schema.is_lookup() {
        return columns.len();
    }
    columns.iter().rposition(|column| !column.nullable).unwrap_or(0) + 1
}

impl Peer {
    /// What the catalog keeps of rows with these digests, which are those of [`digest::by_column`].
    pub(super) fn digest_to_commit(&self, digests: &[u64], envelope: &Envelope) -> u64 {
        if envelope.ignores_unknown {
            digest::with_width(digests)
        } else {
            digests.last().copied().unwrap_or(0)
        }
    }

    /// The first reply, if these rows of the table's first columns were its producer's latest append.
    pub async fn recall_narrower(
        &self,
        table: &Table,
        rows: RecordBatch,
        envelope: &Envelope,
    ) -> Result<Option<Ack>, Error> {
        let count = rows.num_rows() as u64;
        self.recall_by_width(table, count, &self.work_on(rows, digest::by_column).await, envelope).await
    }

    pub(super) async fn recall_by_width(
        &self,
        table: &Table,
        rows: u64,
        digests: &[u64],
        envelope: &Envelope,
    ) -> Result<Option<Ack>, Error> {
        if rows == 0 {
            return Ok(None);
        }
        // Unless the retry passes over names too, it may leave out only columns that are all NULL.
        let readings = (least_width(table)..=digests.len()).rev().map(|width| &digests[..width]);
        let readings = readings.filter(|it| envelope.ignores_unknown || it.last() == digests.last());
        let plain = digests
            .last()
            .copied()
            .filter(|_| envelope.ignores_unknown && digests.len() == table.schema.columns().len());
        let candidates = Vec::from_iter(readings.map(digest::with_width).chain(plain));
        let offer = |digest| self.commit_nowhere(table, rows, digest, envelope, None);
        let mut replies = pin!(stream::iter(candidates).map(offer).buffered(OFFERED_AT_ONCE));
        while let Some(reply) = replies.next().await {
            if !matches!(
                reply,
                Err(Error::StaleSequence { .. } | Error::TooFewPeers | Error::TooManyProducers)
            ) {
                return self.acknowledge(reply?, &[]).await.map(Some);
            }
        }
        Ok(None)
    }
}
