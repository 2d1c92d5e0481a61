//! The value of a subquery that may give at most one row.
//!
//! Its rows are counted, and any one is kept. Too many are an error only where the value is used, so `CASE` can guard it.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::filter;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Expr, Volatility, create_udaf, create_udf};

/// `value`, which is of this type, unless `rows` is more than one. It runs as [`expr::Op::Only`].
pub(crate) fn only_value(value: Expr, ty: &DataType, rows: Expr) -> Expr {
    let run = Arc::new(|_: &[_]| internal_err!("DataFusion evaluates no scalar function of ours"));
    let parameters = vec![ty.clone(), DataType::Int64];
    create_udf("only_value", parameters, ty.clone(), Volatility::Immutable, run).call(vec![value, rows])
}

pub(crate) fn any_value(ty: &DataType) -> AggregateUDF {
    let start = |call: AccumulatorArgs| -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(AnyValue { value: call.return_type().try_into()?, seen: false }))
    };
    let state = Arc::new(vec![ty.clone(), DataType::Boolean]);
    create_udaf(
        "any_value",
        vec![ty.clone()],
        Arc::new(ty.clone()),
        Volatility::Immutable,
        Arc::new(start),
        state,
    )
}

#[derive(Debug)]
struct AnyValue {
    value: ScalarValue,
    seen: bool,
}

impl Accumulator for AnyValue {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        if !self.seen && !values[0].is_empty() {
            (self.value, self.seen) = (ScalarValue::try_from_array(&values[0], 0)?, true);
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
