//! `first`, `last`, `arg_min` and `arg_max` of aggregated results.

use aggregate::Pick;
use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

use crate::error::to_datafusion;

#[derive(Debug)]
pub(super) struct Picked {
    pick: Pick,
    value: ScalarValue,
    /// NULL until a row counts.
    order: ScalarValue,
}

impl Picked {
    pub fn new(pick: Pick, value: &DataType, order: &DataType) -> Result<Self> {
        Ok(Self { pick, value: value.try_into()?, order: order.try_into()? })
    }
}

impl Accumulator for Picked {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let [values, orders] = [&columns[0], &columns[1]];
        let counts = |&row: &usize| orders.is_valid(row) && (values.is_valid(row) || !self.pick.needs_value);
        for row in (0..values.len()).filter(counts) {
            let (value, order) =
                (ScalarValue::try_from_array(values, row)?, ScalarValue::try_from_array(orders, row)?);
            let is_greater =
                (&order, value.is_null(), &value) > (&self.order, self.value.is_null(), &self.value);
            if self.order.is_null() || is_greater == self.pick.greatest {
                (self.value, self.order) = (value, order);
            }
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // A window takes a copy for each row.
        expr::checkpoint(self.value.size()).map_err(to_datafusion)?;
        Ok(self.value.clone())
    }

    /// With room for the copy that is its result.
    fn size(&self) -> usize {
        size_of::<Self>() + 2 * self.value.size() + self.order.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.value.clone(), self.order.clone()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }
}
