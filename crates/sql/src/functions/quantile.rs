//! Quantiles and modes of aggregated results. Those are few and already here, so they are simply kept and ranked.

use std::collections::VecDeque;
use std::sync::Arc;

use aggregate::Function;
use arrow::array::{Array, ArrayRef, AsArray, new_empty_array};
use arrow::compute::{SortOptions, cast, concat, filter, is_not_null, partition, sort, sort_to_indices};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use expr::compact;

use crate::error::to_datafusion;

#[derive(Debug)]
pub(super) struct Quantile {
    function: Function,
    ty: DataType,
    /// The values that are not NULL, in order of arrival, which is the order in which a window drops them.
    runs: VecDeque<ArrayRef>,
    /// Of all that ever arrived.
    bytes: usize,
}

impl Quantile {
    pub fn new(function: Function, ty: DataType) -> Self {
        Self { function, ty, runs: VecDeque::new(), bytes: size_of::<Self>() }
    }

    fn values(&self) -> Result<ArrayRef> {
        let runs: Vec<&dyn Array> = self.runs.iter().map(Arc::as_ref).collect();
        Ok(if runs.is_empty() { new_empty_array(&self.ty) } else { concat(&runs)? })
    }
}

impl Accumulator for Quantile {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let run = compact(&cast(&filter(&values[0], &is_not_null(&values[0])?)?, &self.ty)?);
        let beside = run.as_binary_view_opt().map_or(0, |views| views.total_buffer_bytes_used());
        self.bytes += run.to_data().get_slice_memory_size()? + beside;
        self.runs.push_back(run);
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let (all, leaving) = (self.values()?, values[0].len() - values[0].null_count());
        self.runs = [compact(&all.slice(leaving, all.len() - leaving))].into();
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // A window does this for each row.
        expr::checkpoint(0).map_err(to_datafusion)?;
        let values = self.values()?;
        let count = values.len() as u64;
        match self.function {
            Function::QuantileDisc(q) | Function::ApproxQuantile(q) if let Some(rank) = q.rank(count) => {
                let order = sort_to_indices(&values, None, Some(rank as usize))?;
                ScalarValue::try_from_array(&values, order.value(rank as usize - 1) as usize)
            }
            Function::PercentileCont(percentile) if let Some(ranks) = percentile.neighbours(count) => {
                let sorted = sort(&values, None)?;
                let neighbours =
                    ranks.map(|rank| sorted.as_primitive::<Float64Type>().value(rank as usize - 1));
                Ok(percentile.interpolate(count, neighbours).into())
            }
            Function::Mode { descending } if count > 0 => {
                let sorted = [sort(&values, Some(SortOptions::new(descending, false)))?];
                let runs = partition(&sorted)?.ranges().into_iter();
                let longest = runs.rev().max_by_key(|run| run.len()).unwrap_or_default();
                ScalarValue::try_from_array(&sorted[0], longest.start)
            }
            _ => (&self.ty).try_into(),
        }
    }

    fn size(&self) -> usize {
        self.bytes
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![SingleRowListArrayBuilder::new(self.values()?).build_list_scalar()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }
}
