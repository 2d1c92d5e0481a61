//! `interval_mul(interval, factor)`, which is what `*` and `/` mean for an interval.

use std::sync::Arc;

use arrow::array::{AsArray, IntervalMonthDayNanoArray};
use arrow::compute::kernels::arity;
use arrow::datatypes::DataType;
use arrow::datatypes::{Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType};
use arrow::error::ArrowError;
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

use super::{DAY, ValueType};

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct IntervalMul(Signature);

impl IntervalMul {
    pub fn new() -> Self {
        Self(Signature::exact(vec![ValueType::Interval.arrow(), DataType::Float64], Volatility::Immutable))
    }
}

/// A fraction of a month spills into days, at 30 to the month, and a fraction of a day into microseconds.
fn scale(span: IntervalMonthDayNano, factor: f64) -> Option<IntervalMonthDayNano> {
    let whole = |x: f64| (x.abs() < 2f64.powi(53)).then_some(x as i64);
    let months = f64::from(span.months) * factor;
    let days = f64::from(span.days) * factor + (months.fract() * 30e6).round() / 1e6;
    let micros = span.nanoseconds as f64 / 1e3 * factor + days.fract() * DAY as f64;
    let nanos = whole(micros.round())?.checked_mul(1000)?;
    Some(IntervalMonthDayNano::new(whole(months)?.try_into().ok()?, whole(days)?.try_into().ok()?, nanos))
}

impl ScalarUDFImpl for IntervalMul {
    fn name(&self) -> &str {
        "interval_mul"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(ValueType::Interval.arrow())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arrays = ColumnarValue::values_to_arrays(&call.args)?;
        let (spans, factors) =
            (arrays[0].as_primitive::<IntervalMonthDayNanoType>(), arrays[1].as_primitive::<Float64Type>());
        let scaled: IntervalMonthDayNanoArray = arity::try_binary(spans, factors, |span, factor| {
            scale(span, factor).ok_or(ArrowError::ArithmeticOverflow(String::new()))
        })?;
        Ok(ColumnarValue::Array(Arc::new(scaled)))
    }
}
