//! Quantiles of aggregated results. Those are few and already here, so they are simply kept and ranked.

use std::collections::VecDeque;
use std::sync::Arc;

use aggregate::Fraction;
use arrow::array::{Array, ArrayRef, AsArray, new_empty_array};
use arrow::compute::{cast, concat, filter, is_not_null, sort_to_indices};
use arrow::datatypes::DataType;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

#[derive(Debug)]
pub(super) struct Quantile {
    fraction: Fraction,
    ty: DataType,
    /// The values that are not NULL, in order of arrival, which is the order in which a window drops them.
    runs: VecDeque<ArrayRef>,
    /// Of all that ever arrived.
    bytes: usize,
}

impl Quantile {
    pub fn new(fraction: Fraction, ty: DataType) -> Self {
        Self { fraction, ty, runs: VecDeque::new(), bytes: size_of::<Self>() }
    }

    fn values(&self) -> Result<ArrayRef> {
        let runs: Vec<&dyn Array> = self.runs.iter().map(Arc::as_ref).collect();
        Ok(if runs.is_empty() { new_empty_array(&self.ty) } else { concat(&runs)? })
    }
}

impl Accumulator for Quantile {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let run = cast(&filter(&values[0], &is_not_null(&values[0])?)?, &self.ty)?;
        self.bytes += run.to_data().get_slice_memory_size()?;
        self.runs.push_back(run);
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let (all, leaving) = (self.values()?, values[0].len() - values[0].null_count());
        self.runs = [all.slice(leaving, all.len() - leaving)].into();
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // A window does this for each row.
        aggregate::checkpoint(0)?;
        let values = self.values()?;
        let Some(rank) = self.fraction.rank(values.len() as u64) else { return (&self.ty).try_into() };
        let order = sort_to_indices(&values, None, Some(rank as usize))?;
        ScalarValue::try_from_array(&values, order.value(rank as usize - 1) as usize)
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
