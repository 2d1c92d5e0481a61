//! Quantiles of aggregated results. Those are few and already here, so they are simply kept and ranked.

use std::cmp::Ordering;
use std::collections::VecDeque;

use aggregate::Fraction;
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

#[derive(Debug)]
pub(super) struct Quantile {
    fraction: Fraction,
    ty: DataType,
    /// In order of arrival, which is the order in which a sliding window drops them.
    values: VecDeque<ScalarValue>,
    bytes: usize,
}

impl Quantile {
    pub fn new(fraction: Fraction, ty: DataType) -> Self {
        Self { fraction, ty, values: VecDeque::new(), bytes: size_of::<Self>() }
    }
}

impl Accumulator for Quantile {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let values = arrow::compute::cast(&values[0], &self.ty)?;
        for row in (0..values.len()).filter(|&row| values.is_valid(row)) {
            let value = ScalarValue::try_from_array(&values, row)?;
            self.bytes += value.size();
            self.values.push_back(value);
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let leaving = self.values.drain(..values[0].len() - values[0].null_count());
        self.bytes -= leaving.map(|value| value.size()).sum::<usize>();
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let Some(rank) = self.fraction.rank(self.values.len() as u64) else { return (&self.ty).try_into() };
        let mut values: Vec<&ScalarValue> = self.values.iter().collect();
        let place = rank as usize - 1;
        Ok((*values.select_nth_unstable_by(place, |a, b| a.partial_cmp(b).unwrap_or(Ordering::Equal)).1)
            .clone())
    }

    fn size(&self) -> usize {
        self.bytes
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::List(ScalarValue::new_list_nullable(self.values.make_contiguous(), &self.ty))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }
}
