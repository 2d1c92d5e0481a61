//! What the root keeps of the results of a region's ranges.
//!
//! They come in any order, and where the ranges end depends on how the rows were cut into tasks. So all their columns
//! decide among rows that tie, and they leave sorted, as a gather's groups do.

use aggregate::{Finished, Kept, Wanted};
use arrow::array::{RecordBatch, RecordBatchOptions, UInt32Array, new_empty_array};
use arrow::compute::take_arrays;
use datafusion::common::DFSchema;
use host::Priority;

use super::Split;
use crate::SqlError;
use crate::above::{Yield, compute, used_bytes};

const MOST_ROW_BYTES: usize = 64 << 20;
/// States take four times as much while they are merged.
const MOST_STATE_BYTES: usize = 16 << 20;
/// States are merged once the new ones take this much, and as much as the old.
const UNMERGED_BYTES: usize = 4 << 20;
/// So many ranges are a fair sample of the rest.
const SAMPLE_RANGES: usize = 8;

pub(super) struct Collected<'a> {
    split: &'a Split<'a>,
    rows: Kept,
    states: Vec<RecordBatch>,
    /// Of the states when they were last merged.
    merged_bytes: usize,
    ranges: usize,
    /// The weight of those ranges, and of all.
    weight: (u64, u64),
}

impl<'a> Collected<'a> {
    pub fn new(split: &'a Split<'a>, weight: u64) -> Self {
        let rows = Kept::new(split.wanted.clone(), split.region.plan.schema().fields().len(), 0);
        Self { split, rows, states: Vec::new(), merged_bytes: 0, ranges: 0, weight: (0, weight) }
    }

    /// The result of a range of this `weight`.
    pub async fn add(&mut self, result: Vec<RecordBatch>, weight: u64) -> Result<(), SqlError> {
        self.ranges += 1;
        self.weight.0 += weight;
        if self.split.region.gives_states {
            self.add_states(result).await
        } else {
            self.add_rows(result).await
        }
    }

    /// Its columns have no bounds yet.
    pub async fn finish(mut self) -> Result<Finished, SqlError> {
        if self.split.region.gives_states {
            let rows = self.merge_states(Yield::RowsOf).await?;
            self.add_rows(rows).await?;
        }
        let (mut finished, kept) = (no_rows(self.split.region.plan.schema()), self.rows);
        if kept.rows() > 0 {
            (finished.rows, finished.columns) =
                compute(self.split.scatter, Priority::Normal, || kept.finish()).await?;
        }
        Ok(finished)
    }

    async fn add_rows(&mut self, rows: Vec<RecordBatch>) -> Result<(), SqlError> {
        let (kept, scatter) = (std::mem::take(&mut self.rows), self.split.scatter);
        self.rows = compute(scatter, Priority::Normal, move || keep(kept, rows)).await?;
        let (bytes, (done, all)) = (self.rows.bytes(), self.weight);
        let grows_on = self.split.wanted.top.is_none() && self.ranges >= SAMPLE_RANGES;
        if bytes > MOST_ROW_BYTES || grows_on && bytes as u64 * (all / done) > 2 * MOST_ROW_BYTES as u64 {
            return Err(SqlError::TooLarge(format!(
                "the rows that are computed from an aggregate's groups take over {} MiB; \
                 filter or aggregate them further, or add ORDER BY with LIMIT",
                MOST_ROW_BYTES >> 20
            )));
        }
        Ok(scatter.make_room(bytes / 2)?)
    }

    async fn add_states(&mut self, states: Vec<RecordBatch>) -> Result<(), SqlError> {
        self.states.extend(states);
        let due = (self.merged_bytes + self.merged_bytes.max(UNMERGED_BYTES))
            .min(MOST_STATE_BYTES + UNMERGED_BYTES);
        if bytes_of(&self.states)? > due || self.split.scatter.goes_by_ranges() == Some(true) {
            self.states = self.merge_states(Yield::StatesOf).await?;
            self.merged_bytes = bytes_of(&self.states)?;
        }
        if self.merged_bytes > MOST_STATE_BYTES {
            return Err(SqlError::TooLarge(format!(
                "an aggregate over an aggregate must keep over {} MiB of groups or values at one peer; \
                 group it by one of the inner keys that has many values",
                MOST_STATE_BYTES >> 20
            )));
        }
        Ok(())
    }

    async fn merge_states(
        &mut self,
        into: fn(Vec<RecordBatch>) -> Yield,
    ) -> Result<Vec<RecordBatch>, SqlError> {
        let none = self.split.sources.iter().map(|(source, _)| no_rows(&source.gather.output)).collect();
        self.split.execute(none, into(std::mem::take(&mut self.states))).await
    }
}

/// Those of a range's `rows` that may be among the wanted of all ranges.
pub(super) fn best_of(rows: Vec<RecordBatch>, wanted: Wanted) -> Result<Vec<RecordBatch>, SqlError> {
    let Some(schema) = rows.first().filter(|_| wanted.top.is_some()).map(RecordBatch::schema) else {
        return Ok(rows);
    };
    let (rows, columns) = keep(Kept::new(wanted, schema.fields().len(), 0), rows)?.finish()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(vec![RecordBatch::try_new_with_options(schema, columns, &options)?])
}

fn keep(mut kept: Kept, batches: Vec<RecordBatch>) -> Result<Kept, SqlError> {
    for batch in batches {
        // A copy shares no buffer with other rows.
        let all = UInt32Array::from_iter_values(0..batch.num_rows() as u32);
        kept.add((batch.num_rows(), take_arrays(batch.columns(), &all, None)?))?;
    }
    Ok(kept)
}

pub(super) fn bytes_of(batches: &[RecordBatch]) -> Result<usize, SqlError> {
    Ok(batches.iter().map(used_bytes).sum::<Result<usize, _>>()?)
}

fn no_rows(schema: &DFSchema) -> Finished {
    let columns = Vec::from_iter(schema.fields().iter().map(|field| new_empty_array(field.data_type())));
    Finished { rows: 0, bounds: vec![None; columns.len()], columns }
}
