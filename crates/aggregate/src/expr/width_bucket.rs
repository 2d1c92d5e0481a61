//! PostgreSQL's `width_bucket(x, low, high, count)`. It is exact for integers and decimals, so a
//! value on the edge of a bucket never falls to the wrong side.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, Int32Array};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion::common::ScalarValue;
use datafusion::error::Result as FusionResult;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

use crate::{Error, Result};

#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct WidthBucket(Signature);

impl WidthBucket {
    pub fn new() -> Self {
        Self(Signature::user_defined(Volatility::Immutable))
    }
}

impl ScalarUDFImpl for WidthBucket {
    fn name(&self) -> &str {
        "width_bucket"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> FusionResult<DataType> {
        Ok(DataType::Int32)
    }

    fn coerce_types(&self, types: &[DataType]) -> FusionResult<Vec<DataType>> {
        let is_number = |ty: &DataType| ty.is_numeric() || ty.is_null();
        if types.len() != 4 || !types.iter().all(is_number) || types[3].is_floating() || types[3].is_decimal()
        {
            return datafusion::common::plan_err!(
                "width_bucket takes three numbers and a whole count of buckets"
            );
        }
        let scales = types
            .iter()
            .filter_map(|ty| if let DataType::Decimal128(_, scale) = ty { Some(*scale) } else { None });
        let common = match scales.max() {
            _ if types.iter().any(DataType::is_floating) => DataType::Float64,
            Some(scale) => DataType::Decimal128(38, scale),
            None => DataType::Int64,
        };
        Ok(vec![common.clone(), common.clone(), common, DataType::Int64])
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> FusionResult<ColumnarValue> {
        let buckets = match of_small_integers(&call.args) {
            Some(buckets) => buckets,
            None => {
                let arrays = ColumnarValue::values_to_arrays(&call.args)?;
                match arrays[0].data_type() {
                    DataType::Float64 => each::<Float64Type>(&arrays, of_double),
                    DataType::Int64 => {
                        each::<Int64Type>(&arrays, |values, count| exact(values.map(i128::from), count))
                    }
                    _ => each::<Decimal128Type>(&arrays, exact),
                }?
            }
        };
        Ok(ColumnarValue::Array(Arc::new(buckets)))
    }
}

/// The usual histogram, in a loop that vectorises. The product is below 2^52, so a double holds it
/// exactly, and the quotient cannot round up to a whole number.
fn of_small_integers(args: &[ColumnarValue]) -> Option<Int32Array> {
    let [ColumnarValue::Array(values), low, high, count] = args else { return None };
    let constant = |value: &ColumnarValue| match value {
        ColumnarValue::Scalar(ScalarValue::Int64(value)) => *value,
        _ => None,
    };
    let (low, high, count) = (constant(low)?, constant(high)?, constant(count)?);
    let width = i32::try_from(high.checked_sub(low)?).ok()?;
    if width <= 0 || !(1..1 << 20).contains(&count) {
        return None;
    }
    // Adding 2^52 leaves a small whole number in the low bits; `as` would saturate, lane by lane.
    const LOW_BITS: f64 = (1u64 << 52) as f64;
    let (width, count) = (f64::from(width), count as f64);
    Some(values.as_primitive_opt::<Int64Type>()?.unary(|x| {
        let offset = f64::from((x.max(low).min(high) - low) as i32);
        let bucket = ((offset * count / width).floor() + LOW_BITS).to_bits() as i32 + 1;
        if x < low { 0 } else { bucket }
    }))
}

fn each<T: ArrowPrimitiveType>(
    arrays: &[ArrayRef],
    bucket: impl Fn([T::Native; 3], i32) -> Result<i32>,
) -> Result<Int32Array> {
    let values = [0, 1, 2].map(|i| arrays[i].as_primitive::<T>());
    let counts = arrays[3].as_primitive::<Int64Type>();
    let of_row = |row| {
        if arrays.iter().any(|array| array.is_null(row)) {
            return Ok(None);
        }
        let values = values.map(|array| array.value(row));
        match i32::try_from(counts.value(row)) {
            Ok(count) if (1..i32::MAX).contains(&count) && values[1] != values[2] => {
                bucket(values, count).map(Some)
            }
            _ => Err(Error::Invalid("width_bucket needs bounds that differ and a positive count".into())),
        }
    };
    (0..counts.len()).map(of_row).collect()
}

fn exact([x, low, high]: [i128; 3], count: i32) -> Result<i32> {
    let (before, beyond) = if low < high { (x < low, x >= high) } else { (x > low, x <= high) };
    if before || beyond {
        return Ok(if before { 0 } else { count + 1 });
    }
    let scaled = x.abs_diff(low).checked_mul(count as u128).ok_or(Error::Overflow)?;
    Ok((scaled / high.abs_diff(low)) as i32 + 1)
}

fn of_double([x, low, high]: [f64; 3], count: i32) -> Result<i32> {
    if x.is_nan() || !low.is_finite() || !high.is_finite() {
        return Err(Error::Invalid("width_bucket needs finite bounds, and a value that is not NaN".into()));
    }
    let (before, beyond) = if low < high { (x < low, x >= high) } else { (x > low, x <= high) };
    if before || beyond {
        return Ok(if before { 0 } else { count + 1 });
    }
    let shrink = if (high - low).is_finite() { 1.0 } else { 0.5 };
    let share = (x * shrink - low * shrink) / (high * shrink - low * shrink);
    Ok(((f64::from(count) * share) as i32).min(count - 1) + 1)
}
