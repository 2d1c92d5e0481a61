//! Cuts sorted rows into batches that part no rows which tie.
//!
//! DataFusion takes a `RANGE` frame that ends at `n PRECEDING` to be complete once it has the current row. But the frame of a key
//! that is NULL, NaN, or too large to change by `n`, takes in all rows that tie with it. So those must arrive together.

use std::mem::{replace, take};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{concat_batches, partition};
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExpr;
use futures::{Stream, StreamExt, future, stream};

pub(super) fn keep_together(
    batches: impl Stream<Item = Result<RecordBatch>>,
    keys: Vec<Arc<dyn PhysicalExpr>>,
) -> impl Stream<Item = Result<RecordBatch>> {
    let mut held = Vec::new();
    let mut complete = move |next: Option<Result<RecordBatch>>| {
        let Some(batch) = next.transpose()? else { return joined(&take(&mut held)) };
        let rows = batch.num_rows();
        let keys = keys.iter().map(|key| key.evaluate(&batch)?.into_array(rows));
        let last = partition(&keys.collect::<Result<Vec<_>>>()?)?.ranges().pop().map_or(0, |ties| ties.start);
        if last == 0 {
            held.push(batch);
            return Ok(None);
        }
        held.push(batch.slice(0, last));
        joined(&replace(&mut held, vec![batch.slice(last, rows - last)]))
    };
    batches
        .map(Some)
        .chain(stream::iter([None]))
        .filter_map(move |next| future::ready(complete(next).transpose()))
}

fn joined(batches: &[RecordBatch]) -> Result<Option<RecordBatch>> {
    Ok(batches.first().map(|first| concat_batches(&first.schema(), batches)).transpose()?)
}
