//! `percentile_cont`, which interpolates between two neighbours. DataFusion's rounds their weights to six digits.
//!
//! `syntax` has rewritten the call as `percentile_cont(value, fraction, descending)`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, Volatility, create_udaf};
use datafusion::physical_expr::expressions::Literal;

use crate::SqlError;

pub(super) fn percentile_cont() -> Arc<AggregateUDF> {
    use DataType::{Boolean, Float64};
    let (arguments, state) = (vec![Float64, Float64, Boolean], vec![DataType::new_list(Float64, true)]);
    let start = Arc::new(start);
    Arc::new(create_udaf(
        "percentile_cont",
        arguments,
        Float64.into(),
        Volatility::Immutable,
        start,
        state.into(),
    ))
}

fn start(call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
    let constant = |place: usize| call.exprs[place].downcast_ref::<Literal>().map(Literal::value);
    match (constant(1), constant(2)) {
        (Some(&ScalarValue::Float64(Some(fraction))), Some(&ScalarValue::Boolean(Some(descending)))) => {
            if !(0.0..=1.0).contains(&fraction) {
                return Err(SqlError::BadSql("a percentile must be from 0 to 1".into()).into());
            }
            Ok(Box::new(Percentile { fraction, descending, values: Vec::new() }))
        }
        _ => Err(SqlError::unsupported("a percentile that is NULL or not a constant").into()),
    }
}

#[derive(Debug)]
struct Percentile {
    fraction: f64,
    descending: bool,
    values: Vec<f64>,
}

impl Accumulator for Percentile {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.values.extend(values[0].as_primitive::<Float64Type>().iter().flatten());
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        // A window does this for each row.
        aggregate::checkpoint(0)?;
        let Some(last) = self.values.len().checked_sub(1) else { return Ok(ScalarValue::Float64(None)) };
        self.values.sort_unstable_by(f64::total_cmp);
        let at =
            |place: f64| self.values[if self.descending { last - place as usize } else { place as usize }];
        let place = self.fraction * last as f64;
        let (before, after) = (at(place.floor()), at(place.ceil()));
        let value = if place.fract() == 0.0 { before } else { before + (after - before) * place.fract() };
        // Arithmetic can give a NaN with its sign set, which would sort first.
        Ok(if value.is_nan() { f64::NAN } else { value }.into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<f64>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = Arc::new(Float64Array::from(self.values.clone()));
        Ok(vec![SingleRowListArrayBuilder::new(values).build_list_scalar()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }
}
