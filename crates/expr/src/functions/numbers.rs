//! Mathematics. An argument outside a function's domain is an error, since a NaN would spoil a whole sum unnoticed.

use std::f64::consts::PI;

use super::kernel::{Overload, overloads};
use crate::arithmetic::no_underflow;
use crate::decimal::Decimal;
use crate::decimal::Rounding::{self, Down, HalfAwayFromZero, TowardZero, Up};
use crate::{Error, Expr, Numeric, Result, ValueType};

const DEGREE: f64 = PI / 180.0;

// PostgreSQL takes an integer for a double wherever it has no overload for integers.
pub(super) const ALL: &[Overload] = overloads! {
    "abs"(n: i64) -> i64 as first = n.checked_abs().ok_or(Error::Overflow)?;
    "abs"(x: Decimal) -> Decimal as first = Decimal { digits: x.digits.abs(), ..x };
    "abs"(x: f64) -> f64 = x.abs();
    "sign"(n: i64) -> f64 = n.signum() as f64;
    "sign"(x: Decimal) -> Decimal as whole = Decimal { digits: x.digits.signum(), scale: 0 };
    "sign"(x: f64) -> f64 = if x == 0.0 || x.is_nan() { 0.0 } else { x.signum() };
    "ceil"(n: i64) -> f64 = n as f64;
    "ceil"(x: Decimal) -> Decimal as whole = x.rounded(0, Up);
    "ceil"(x: f64) -> f64 = x.ceil();
    "floor"(n: i64) -> f64 = n as f64;
    "floor"(x: Decimal) -> Decimal as whole = x.rounded(0, Down);
    "floor"(x: f64) -> f64 = x.floor();
    "round"(n: i64) -> f64 = n as f64;
    "round"(x: Decimal) -> Decimal as whole = x.rounded(0, HalfAwayFromZero);
    "round"(x: f64) -> f64 = x.round_ties_even();
    "round"(x: Decimal, places: i64) -> Decimal as to_places = x.rounded(places, HalfAwayFromZero);
    "round"(x: f64, places: i64) -> f64 = as_decimal(x, places, HalfAwayFromZero)?;
    "trunc"(n: i64) -> f64 = n as f64;
    "trunc"(x: Decimal) -> Decimal as whole = x.rounded(0, TowardZero);
    "trunc"(x: f64) -> f64 = x.trunc();
    "trunc"(x: Decimal, places: i64) -> Decimal as to_places = x.rounded(places, TowardZero);
    "trunc"(x: f64, places: i64) -> f64 = as_decimal(x, places, TowardZero)?;
    // A cast to NUMERIC with no precision, which keeps every digit.
    "numeric"(x: Decimal) -> Decimal as first_as_decimal = x;
    "numeric"(x: f64) -> Numeric = Numeric::from_double(x)?;
    // A cast to REAL. The result is kept as a double.
    "float4"(x: f64) -> f64 = finite(x.is_finite(), no_underflow([x], f64::from(x as f32))?)?;

    "div"(a: Decimal, b: Decimal) -> Decimal = {
        let (a, b) = a.aligned(b)?;
        Decimal { digits: a.checked_div(b).ok_or(Error::DivisionByZero)?, scale: 0 }
    };
    "gcd"(a: i64, b: i64) -> i64 as widest = gcd(a, b).try_into().map_err(|_| Error::Overflow)?;
    "lcm"(a: i64, b: i64) -> i64 as widest =
        ((i128::from(a) * i128::from(b)).abs() / gcd(a, b).max(1)).try_into().map_err(|_| Error::Overflow)?;

    "sqrt"(x: f64) -> f64 = defined("sqrt", x, x.sqrt())?;
    "cbrt"(x: f64) -> f64 = x.cbrt();
    "exp"(x: f64) -> f64 = finite(x.is_finite(), no_underflow([x], x.exp())?)?;
    "power"(x: f64, y: f64) -> f64 = power(x, y)?;
    "ln"(x: f64) -> f64 = positive(x)?.ln();
    "log"(x: f64) -> f64 = positive(x)?.log10();
    "log"(base: f64, x: f64) -> f64 = log(positive(base)?, positive(x)?)?;
    "log10"(x: f64) -> f64 = positive(x)?.log10();
    "log2"(x: f64) -> f64 = positive(x)?.log2();

    "pi"() -> f64 = PI;
    "degrees"(x: f64) -> f64 = finite(x.is_finite(), x / DEGREE)?;
    "radians"(x: f64) -> f64 = no_underflow([x], x * DEGREE)?;
    "sin"(x: f64) -> f64 = defined("sin", x, x.sin())?;
    "cos"(x: f64) -> f64 = defined("cos", x, x.cos())?;
    "tan"(x: f64) -> f64 = defined("tan", x, x.tan())?;
    "cot"(x: f64) -> f64 = defined("cot", x, 1.0 / x.tan())?;
    "asin"(x: f64) -> f64 = defined("asin", x, x.asin())?;
    "acos"(x: f64) -> f64 = defined("acos", x, x.acos())?;
    "atan"(x: f64) -> f64 = x.atan();
    "atan2"(y: f64, x: f64) -> f64 = y.atan2(x);
    "sinh"(x: f64) -> f64 = x.sinh();
    "cosh"(x: f64) -> f64 = x.cosh();
    "tanh"(x: f64) -> f64 = x.tanh();
};

fn first(operands: &[Expr]) -> ValueType {
    operands[0].ty
}

fn first_as_decimal(operands: &[Expr]) -> ValueType {
    ValueType::widest_decimal(operands[0].ty.scale().unwrap_or(0))
}

fn widest(operands: &[Expr]) -> ValueType {
    let (a, b) = (operands[0].ty, operands[1].ty);
    if a.widens_to(b) { b } else { a }
}

/// A sum of integers stays an integer when it is rounded.
fn whole(operands: &[Expr]) -> ValueType {
    if operands[0].ty == ValueType::HUGEINT { ValueType::HUGEINT } else { ValueType::widest_decimal(0) }
}

fn to_places(operands: &[Expr]) -> ValueType {
    match operands[1].as_number() {
        Some(..=0) => whole(operands),
        // More zeros would leave too few of the 38 digits for the whole part.
        Some(places) => {
            ValueType::widest_decimal(places.min(operands[0].ty.scale().unwrap_or(0).max(18).into()) as u8)
        }
        _ if operands[0].ty == ValueType::HUGEINT => ValueType::HUGEINT,
        _ => first_as_decimal(operands),
    }
}

/// PostgreSQL rounds only decimals to places. Here a double is rounded as its cast to `NUMERIC` would be.
fn as_decimal(x: f64, places: i64, how: Rounding) -> Result<f64> {
    if !x.is_finite() {
        return Ok(x);
    }
    // Far from an edge the last digits cannot matter, and need not be written out.
    if let Some(unit) = u32::try_from(places).ok().and_then(|places| 10i64.checked_pow(places)) {
        let (unit, halves) = (unit as f64, x * unit as f64 * 2.0);
        if halves.abs() < 1e9 && (halves - halves.round()).abs() > 1e-4 {
            let whole = if matches!(how, TowardZero) { (x * unit).trunc() } else { (x * unit).round() };
            return Ok(whole / unit + 0.0);
        }
    }
    let decimal = Decimal::from_double(x)?;
    // A large double has digits that count beyond those of the decimal, such as an epoch's last. A small one's are noise.
    let has_more = places > decimal.scale && x.abs() >= 1e9;
    match how {
        TowardZero if has_more && places == 0 => Ok(x.trunc()),
        _ if has_more => Ok(if places == 0 { x.round() } else { x }),
        _ => finite(true, decimal.rounded(places, how).to_double()),
    }
}

fn gcd(a: i64, b: i64) -> i128 {
    let (mut a, mut b) = (a.unsigned_abs(), b.unsigned_abs());
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a.into()
}

fn defined(name: &str, x: f64, result: f64) -> Result<f64> {
    if result.is_nan() && !x.is_nan() {
        return Err(Error::Invalid(format!("{name} is not defined for {x}")));
    }
    Ok(result)
}

pub(super) fn finite(must_be: bool, result: f64) -> Result<f64> {
    if must_be && result.is_infinite() { Err(Error::Overflow) } else { Ok(result) }
}

pub(super) fn positive(x: f64) -> Result<f64> {
    if x <= 0.0 { Err(Error::Invalid(format!("a logarithm is not defined for {x}"))) } else { Ok(x) }
}

pub(super) fn power(x: f64, y: f64) -> Result<f64> {
    if x == 0.0 && y < 0.0 || x < 0.0 && y.floor() < y {
        return Err(Error::Invalid(format!("{x} to the power {y} is not defined")));
    }
    finite(x.is_finite() && y.is_finite(), no_underflow([x, y], x.powf(y))?)
}

/// Exact for a power of the base, whose logarithm is often floored.
pub(super) fn log(base: f64, x: f64) -> Result<f64> {
    if base == 1.0 && !x.is_nan() {
        return Err(Error::DivisionByZero);
    }
    let near = x.log(base);
    Ok(if base.is_finite() && x.is_normal() && base.powf(near.round()) == x { near.round() } else { near })
}
