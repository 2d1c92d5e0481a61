//! PostgreSQL's `width_bucket(x, low, high, count)`. It is exact for integers and decimals, so a
//! value on the edge of a bucket never falls to the wrong side.

use std::sync::Arc;

use arrow::array::{Array, AsArray, Int64Array};
use arrow::datatypes::Int64Type;

use super::kernel::{Overload, overloads};
use crate::decimal::Decimal;
use crate::evaluate::Value;
use crate::{Error, Numeric, Result};

pub(super) const ALL: &[Overload] = &[
    Overload {
        kernel: |call| match of_small_integers(call.values) {
            Some(buckets) => Ok(Arc::new(buckets)),
            None => (BY_ROW[0].kernel)(call),
        },
        ..BY_ROW[0]
    },
    BY_ROW[1],
    BY_ROW[2],
];

const BY_ROW: &[Overload] = overloads! {
    "width_bucket"(x: i64, low: i64, high: i64, count: i64) -> i64 =
        exact([x, low, high].map(i128::from), buckets(count, low != high)?)?;
    "width_bucket"(x: Decimal, low: Decimal, high: Decimal, count: i64) -> i64 = {
        let scale = x.scale.max(low.scale).max(high.scale);
        let in_128_bits = || {
            let (low, high) = (low.digits_at(scale)?, high.digits_at(scale)?);
            exact([x.digits_at(scale)?, low, high], buckets(count, low != high)?)
        };
        in_128_bits().or_else(|_| {
            let [x, low, high] = [x, low, high].map(|it| Numeric::new(it.digits, it.scale as u32));
            of_numerics(&x, &low, &high, count)
        })?
    };
    "width_bucket"(x: f64, low: f64, high: f64, count: i64) -> i64 =
        of_double([x, low, high], buckets(count, low != high)?)?;
};

pub(super) fn buckets(count: i64, bounds_differ: bool) -> Result<i64> {
    if !bounds_differ || !(1..=i32::MAX.into()).contains(&count) {
        return Err(Error::Invalid("width_bucket needs bounds that differ and a positive count".into()));
    }
    Ok(count)
}

/// The usual histogram, in a loop that vectorises. The product is below 2^52, so a double holds it
/// exactly, and the quotient cannot round up to a whole number.
fn of_small_integers(arguments: &[Value]) -> Option<Int64Array> {
    let [values, low, high, count] = arguments else { return None };
    let constant = |value: &Value| {
        let array = value.array.as_primitive_opt::<Int64Type>().filter(|_| value.constant)?;
        array.is_valid(0).then(|| array.value(0))
    };
    let (low, high, count) = (constant(low)?, constant(high)?, constant(count)?);
    let width = i32::try_from(high.checked_sub(low)?).ok()?;
    if width <= 0 || !(1..1 << 20).contains(&count) {
        return None;
    }
    // Adding 2^52 leaves a small whole number in the low bits; `as` would saturate, lane by lane.
    const LOW_BITS: f64 = (1u64 << 52) as f64;
    let (width, count) = (f64::from(width), count as f64);
    Some(values.array.as_primitive_opt::<Int64Type>()?.unary(|x| {
        let offset = f64::from((x.max(low).min(high) - low) as i32);
        let bucket = ((offset * count / width).floor() + LOW_BITS).to_bits() as i32 + 1;
        if x < low { 0 } else { bucket.into() }
    }))
}

pub(super) fn exact([x, low, high]: [i128; 3], count: i64) -> Result<i64> {
    let (before, beyond) = if low < high { (x < low, x >= high) } else { (x > low, x <= high) };
    if before || beyond {
        return Ok(if before { 0 } else { count + 1 });
    }
    let scaled = x.abs_diff(low).checked_mul(count as u128).ok_or(Error::Overflow)?;
    Ok((scaled / high.abs_diff(low)) as i64 + 1)
}

pub(super) fn of_numerics(x: &Numeric, low: &Numeric, high: &Numeric, count: i64) -> Result<i64> {
    let (offset, width) = (x.minus(low)?, high.minus(low)?);
    let count = buckets(count, width.signum() != 0)?;
    if offset.signum() == -width.signum() {
        return Ok(0);
    }
    let before = offset.times(&Numeric::new(count.into(), 0))?.whole_quotient(&width)?;
    Ok(before.small().map_or(count, |before| before.min(count.into()) as i64) + 1)
}

pub(super) fn of_double([x, low, high]: [f64; 3], count: i64) -> Result<i64> {
    if x.is_nan() || !low.is_finite() || !high.is_finite() {
        return Err(Error::Invalid("width_bucket needs finite bounds, and a value that is not NaN".into()));
    }
    let (before, beyond) = if low < high { (x < low, x >= high) } else { (x > low, x <= high) };
    if before || beyond {
        return Ok(if before { 0 } else { count + 1 });
    }
    let shrink = if (high - low).is_finite() { 1.0 } else { 0.5 };
    let share = (x * shrink - low * shrink) / (high * shrink - low * shrink);
    Ok(((count as f64 * share) as i64).min(count - 1) + 1)
}
