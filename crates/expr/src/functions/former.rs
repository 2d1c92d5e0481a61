//! Version 1's arithmetic on doubles that stand for numerics. No operator is bound to it any more, but that version's views may name it.
//!
//! Two doubles that are each the nearest to a decimal of up to 15 digits are combined exactly: `1.005 - 1` is 0.005. Any others
//! are combined as doubles. The results must never change.

use super::kernel::{Overload, overloads};
use super::width_bucket::{buckets, exact, of_double};
use crate::decimal::Decimal;
use crate::{Error, Result};

const MAX_PLACES: u32 = 18;

pub(super) const ALL: &[Overload] = overloads! {
    "numeric_add"(x: f64, y: f64) -> f64 = combine(x, y, x + y, |a, b| in_line(a, b, |a, b| a + b))?;
    "numeric_sub"(x: f64, y: f64) -> f64 = combine(x, y, x - y, |a, b| in_line(a, b, |a, b| a - b))?;
    "numeric_mul"(x: f64, y: f64) -> f64 = combine(x, y, x * y, |a, b| nearest(a.digits * b.digits, a.scale + b.scale))?;
    "numeric_div"(x: f64, y: f64) -> f64 = combine(x, y, x / divisor(x, y)?, quotient)?;
    "numeric_mod"(x: f64, y: f64) -> f64 = combine(x, y, x % divisor(x, y)?, |a, b| in_line(a, b, |a, b| a % b))?;
    "numeric_width_bucket"(x: f64, low: f64, high: f64, count: i64) -> i64 = {
        let count = buckets(count, low != high)?;
        exact_bucket([x, low, high], count).map_or_else(|| of_double([x, low, high], count), Ok)?
    };
};

fn combine(x: f64, y: f64, as_doubles: f64, exactly: fn(Decimal, Decimal) -> Option<f64>) -> Result<f64> {
    if !as_doubles.is_finite() && x.is_finite() && y.is_finite() {
        return Err(Error::Overflow);
    }
    Ok(decimal(x).and_then(|a| exactly(a, decimal(y)?)).unwrap_or(as_doubles))
}

fn divisor(x: f64, y: f64) -> Result<f64> {
    if y == 0.0 && !x.is_nan() { Err(Error::DivisionByZero) } else { Ok(y) }
}

/// The decimal of up to 15 digits to which this is the nearest double. There cannot be two.
fn decimal(x: f64) -> Option<Decimal> {
    let mut units = (0..=MAX_PLACES).rev().map(|places| (places, 10i64.pow(places) as f64));
    let (mut places, unit) = units.find(|(_, unit)| x.abs() * unit < 1e15)?;
    let mut digits = (x * unit).round() as i64;
    if digits as f64 / unit != x {
        return None;
    }
    while places > 0 && digits % 10 == 0 {
        (digits, places) = (digits / 10, places - 1);
    }
    // A number of MiB is exact as it is, and only by chance the nearest to a decimal. The shorter reading is believed.
    let bits = f64::MANTISSA_DIGITS.saturating_sub(x.to_bits().trailing_zeros());
    if digits % 5i64.pow(places) != 0 && digits.unsigned_abs() >> bits > 0 {
        return None;
    }
    Some(Decimal { digits: digits.into(), scale: places.into() })
}

fn fits_double(digits: i128) -> bool {
    digits.unsigned_abs() < 1 << f64::MANTISSA_DIGITS
}

/// Unless it has more digits than a double can tell.
fn nearest(mut digits: i128, mut scale: i64) -> Option<f64> {
    while !fits_double(digits) || scale > i64::from(MAX_PLACES) {
        if scale == 0 || digits % 10 != 0 {
            return None;
        }
        (digits, scale) = (digits / 10, scale - 1);
    }
    Some(Decimal { digits, scale }.to_double())
}

/// With the points of both lined up.
fn in_line(a: Decimal, b: Decimal, operation: fn(i128, i128) -> i128) -> Option<f64> {
    let (left, right) = a.aligned(b).ok()?;
    nearest(operation(left, right), a.scale.max(b.scale))
}

fn quotient(a: Decimal, b: Decimal) -> Option<f64> {
    let (a, b) = a.aligned(b).ok()?;
    (fits_double(a) && fits_double(b)).then(|| a as f64 / b as f64 + 0.0)
}

fn exact_bucket([x, low, high]: [f64; 3], count: i64) -> Option<i64> {
    let (x, low, high) = (decimal(x)?, decimal(low)?, decimal(high)?);
    let digits = |number: Decimal| number.digits_at(x.scale.max(low.scale).max(high.scale)).ok();
    exact([digits(x)?, digits(low)?, digits(high)?], count).ok()
}
