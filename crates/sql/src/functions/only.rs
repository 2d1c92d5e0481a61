//! The value of a subquery that may give at most one row, as an aggregate of its rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::filter;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};

use crate::SqlError;

pub(crate) fn only_value(ty: &DataType) -> AggregateUDF {
    let start = |call: AccumulatorArgs| -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Only { value: call.return_type().try_into()?, seen: false }))
    };
    let state = Arc::new(vec![ty.clone(), DataType::Boolean]);
    create_udaf(
        "only_value",
        vec![ty.clone()],
        Arc::new(ty.clone()),
        Volatility::Immutable,
        Arc::new(start),
        state,
    )
}

#[derive(Debug)]
struct Only {
    value: ScalarValue,
    seen: bool,
}

impl Accumulator for Only {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        match values[0].len() {
            0 => {}
            1 if !self.seen => (self.value, self.seen) = (ScalarValue::try_from_array(&values[0], 0)?, true),
            _ => return Err(SqlError::many_rows().into()),
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.value.clone())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.value.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.value.clone(), self.seen.into()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(&[filter(&states[0], states[1].as_boolean())?])
    }
}
