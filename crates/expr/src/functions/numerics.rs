//! The operators and functions of `NUMERIC`.

use super::kernel::{Overload, overloads};
use super::numbers::{finite, log, positive, power};
use super::width_bucket::of_numerics;
use crate::decimal::Rounding::{Down, HalfAwayFromZero, TowardZero, Up};
use crate::{Error, Expr, Numeric, ValueType};

/// With more, a decimal would have too few of its 38 digits left for the whole part.
const MOST_FIXED_PLACES: i128 = 8;

pub(super) const ALL: &[Overload] = overloads! {
    "+"(a: Numeric, b: Numeric) -> Numeric = a.plus(&b)?;
    "-"(a: Numeric, b: Numeric) -> Numeric = a.minus(&b)?;
    "*"(a: Numeric, b: Numeric) -> Numeric = a.times(&b)?;
    "/"(a: Numeric, b: Numeric) -> Numeric = a.over(&b)?;
    "%"(a: Numeric, b: Numeric) -> Numeric = a.remainder(&b)?;
    "div"(a: Numeric, b: Numeric) -> Numeric = a.whole_quotient(&b)?;
    "abs"(x: Numeric) -> Numeric = if x.signum() < 0 { x.negated() } else { x };
    "sign"(x: Numeric) -> Numeric as whole = Numeric::new(x.signum(), 0);
    "ceil"(x: Numeric) -> Numeric as whole = x.rounded(0, Up)?;
    "floor"(x: Numeric) -> Numeric as whole = x.rounded(0, Down)?;
    "round"(x: Numeric) -> Numeric as whole = x.rounded(0, HalfAwayFromZero)?;
    "round"(x: Numeric, places: i64) -> Numeric as to_places = x.rounded(places, HalfAwayFromZero)?;
    "trunc"(x: Numeric) -> Numeric as whole = x.rounded(0, TowardZero)?;
    "trunc"(x: Numeric, places: i64) -> Numeric as to_places = x.rounded(places, TowardZero)?;
    "numeric"(x: Numeric) -> Numeric = x;
    "trim_scale"(x: Numeric) -> Numeric = x.trimmed();
    "sqrt"(x: Numeric) -> Numeric = x.sqrt()?;
    "power"(x: Numeric, y: Numeric) -> Numeric = match x.whole_power(&y) {
        Some(exact) => exact?,
        None if x.signum() < 0 && y.clone().trimmed().scale() > 0 => {
            return Err(Error::Invalid("a negative number has no fractional power".into()));
        }
        None => Numeric::approximately(power(x.to_double()?, y.to_double()?)?)?,
    };
    "exp"(x: Numeric) -> Numeric = Numeric::approximately(finite(true, x.to_double()?.exp())?)?;
    "ln"(x: Numeric) -> Numeric = Numeric::approximately(ln(&x)?)?;
    "log"(x: Numeric) -> Numeric = Numeric::approximately(positive(x.to_double()?)?.log10())?;
    "log10"(x: Numeric) -> Numeric = Numeric::approximately(positive(x.to_double()?)?.log10())?;
    "log"(base: Numeric, x: Numeric) -> Numeric = Numeric::approximately(log_to(&base, &x)?)?;
    "width_bucket"(x: Numeric, low: Numeric, high: Numeric, count: i64) -> i64 = of_numerics(&x, &low, &high, count)?;
};

/// SQL is bound to these in place of their namesakes above, which compute in doubles. Those remain for the rollups and the
/// peers of version 2, whose values must never be mixed with these.
pub(super) const IN_FULL: &[Overload] = overloads! {
    "power in full"(x: Numeric, y: Numeric) -> Numeric = x.power(&y)?;
    "exp in full"(x: Numeric) -> Numeric = x.exp()?;
    "ln in full"(x: Numeric) -> Numeric = x.ln()?;
    "log in full"(x: Numeric) -> Numeric = x.log(&10.into())?;
    "log10 in full"(x: Numeric) -> Numeric = x.log(&10.into())?;
    "log in full"(base: Numeric, x: Numeric) -> Numeric = x.log(&base)?;
};

/// A rounded value has a scale that is known beforehand, so it is a decimal, which is cheaper to add and to group by.
fn whole(_: &[Expr]) -> ValueType {
    ValueType::widest_decimal(0)
}

fn to_places(operands: &[Expr]) -> ValueType {
    match operands[1].as_number() {
        Some(places @ ..=MOST_FIXED_PLACES) => ValueType::widest_decimal(places.max(0) as u8),
        _ => ValueType::Numeric,
    }
}

/// Exact for a power of the base, also one that no double holds, since a logarithm is often floored.
fn log_to(base: &Numeric, x: &Numeric) -> crate::Result<f64> {
    let near = log(positive(base.to_double()?)?, positive(x.to_double()?)?)?;
    let whole = near.round();
    let is_power = || {
        let power = base.whole_power(&Numeric::new(whole as i128, 0));
        matches!(power, Some(Ok(power)) if power.compare(x).is_eq())
    };
    Ok(if near != whole && (near - whole).abs() < 1e-9 && is_power() { whole } else { near })
}

/// Near 1, the digits that count are those that the nearest double would drop.
fn ln(x: &Numeric) -> crate::Result<f64> {
    let near = positive(x.to_double()?)?;
    Ok(if (0.9..1.1).contains(&near) { x.minus(&1.into())?.to_double()?.ln_1p() } else { near.ln() })
}
