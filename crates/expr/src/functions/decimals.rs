//! Arithmetic on doubles that are `numeric` in PostgreSQL, such as means and quotients of decimals.
//!
//! A quotient that ends within 15 digits is held as the double nearest to it, from which those digits can be had back. Two such
//! numbers are combined exactly, and the result is again the nearest double: `1.005 - 1` is 0.005, not 0.004999999999999893.
//! Any others are combined as doubles. A result depends only on the two values, and not on how they came about, so it is the
//! same whether or not they have passed through an aggregate or a subquery.

use super::kernel::{Overload, overloads};
use crate::numeric::Numeric;
use crate::{Error, Result};

const MAX_PLACES: u32 = 18;

pub(super) const ALL: &[Overload] = overloads! {
    "numeric_add"(x: f64, y: f64) -> f64 = combine(x, y, x + y, |a, b| in_line(a, b, |a, b| a + b))?;
    "numeric_sub"(x: f64, y: f64) -> f64 = combine(x, y, x - y, |a, b| in_line(a, b, |a, b| a - b))?;
    "numeric_mul"(x: f64, y: f64) -> f64 = combine(x, y, x * y, |a, b| nearest(a.digits * b.digits, a.scale + b.scale))?;
    "numeric_div"(x: f64, y: f64) -> f64 = combine(x, y, x / divisor(x, y)?, quotient)?;
    "numeric_mod"(x: f64, y: f64) -> f64 = combine(x, y, x % divisor(x, y)?, |a, b| in_line(a, b, |a, b| a % b))?;
};

fn combine(x: f64, y: f64, as_doubles: f64, exactly: fn(Numeric, Numeric) -> Option<f64>) -> Result<f64> {
    if !as_doubles.is_finite() && x.is_finite() && y.is_finite() {
        return Err(Error::Overflow);
    }
    Ok(decimal(x).and_then(|a| exactly(a, decimal(y)?)).unwrap_or(as_doubles))
}

fn divisor(x: f64, y: f64) -> Result<f64> {
    if y == 0.0 && !x.is_nan() { Err(Error::DivisionByZero) } else { Ok(y) }
}

/// The decimal of up to 15 digits to which this is the nearest double. There cannot be two.
pub(super) fn decimal(x: f64) -> Option<Numeric> {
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
    Some(Numeric { digits: digits.into(), scale: places.into() })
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
    Some(Numeric { digits, scale }.to_double())
}

/// With the points of both lined up.
fn in_line(a: Numeric, b: Numeric, operation: fn(i128, i128) -> i128) -> Option<f64> {
    let (left, right) = a.aligned(b).ok()?;
    nearest(operation(left, right), a.scale.max(b.scale))
}

fn quotient(a: Numeric, b: Numeric) -> Option<f64> {
    let (a, b) = a.aligned(b).ok()?;
    (fits_double(a) && fits_double(b)).then(|| a as f64 / b as f64 + 0.0)
}
