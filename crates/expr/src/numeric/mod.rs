//! PostgreSQL's `numeric`: an exact decimal number whose scale belongs to the value, and not to its type.
//!
//! Quotients, means and what is made from them have this type. Each operation chooses the scale that PostgreSQL does and
//! rounds once, so the digits are PostgreSQL's to the last. There is no NaN and no infinity.

mod arrays;
mod held;
mod logarithms;
pub(crate) mod quick;
mod rules;
mod wide;

use std::cmp::Ordering;
use std::fmt;
use std::io::{Cursor, Write};
use std::str::FromStr;

use num_bigint::BigInt;
use num_traits::Float;

pub use self::arrays::Numerics;
pub(crate) use self::arrays::{collect, settled};
pub(crate) use self::rules::POWERS_OF_TEN;
use self::rules::{Digits, Scaled};
use self::wide::Wide::{self, Large, Small};
use crate::decimal::{DOUBLE_DIGITS, Decimal, Rounding, Written};
use crate::{Error, Result, quotient};

/// The most digits, and the most places. It bounds the work on one row.
const MAX_DIGITS: u32 = 1000;
const MAX_BITS: u64 = MAX_DIGITS as u64 * 3322 / 1000;
/// A power that would be longer before it is rounded is not computed exactly.
const MAX_POWER_BITS: u64 = 8192;

#[derive(Clone, Debug)]
pub struct Numeric(Scaled<Wide>);

const ALWAYS: &str = "wide digits never run out";

fn too_long() -> Error {
    Error::Unsupported(format!("a NUMERIC beyond the range of {MAX_DIGITS} digits"))
}

impl From<u64> for Numeric {
    fn from(whole: u64) -> Self {
        Self::new(whole.into(), 0)
    }
}

impl Scaled<i128> {
    #[inline(always)]
    fn to_double(self) -> Option<f64> {
        Some(quotient::within_128_bits(self.digits, i128::power_of_ten(self.scale)?)? + 0.0)
    }
}

impl Numeric {
    #[inline(always)]
    pub fn new(digits: i128, scale: u32) -> Self {
        Self(Scaled { digits: Small(digits), scale })
    }

    pub fn of_large(digits: BigInt, scale: u32) -> Result<Self> {
        Self::checked(Some(Scaled { digits: digits.into(), scale }))
    }

    /// From the result of a rule.
    fn checked(result: Option<Scaled<Wide>>) -> Result<Self> {
        match result {
            None => Err(Error::DivisionByZero),
            Some(Scaled { digits: Large(large), .. }) if large.bits() > MAX_BITS => Err(too_long()),
            Some(number) if number.scale > MAX_DIGITS => Err(too_long()),
            Some(number) => Ok(Self(number)),
        }
    }

    /// A negative scale stands for zeros before the point.
    fn of_any_scale(digits: Wide, scale: i64) -> Result<Self> {
        match scale {
            ..0 if digits.sign() == 0 => Ok(Self::new(0, 0)),
            _ if scale.unsigned_abs() > MAX_DIGITS.into() => Err(too_long()),
            _ => Self::checked(
                digits
                    .with_zeros(-scale.min(0) as u32)
                    .map(|digits| Scaled { digits, scale: scale.max(0) as u32 }),
            ),
        }
    }

    #[inline(always)]
    pub fn scale(&self) -> u32 {
        self.0.scale
    }

    /// Its digits, if they fit 128 bits.
    #[inline(always)]
    pub fn small(&self) -> Option<i128> {
        if let Small(digits) = self.0.digits { Some(digits) } else { None }
    }

    /// Its digits at a scale that is at least its own.
    pub fn large_at(&self, scale: u32) -> BigInt {
        self.0.digits.with_zeros(scale - self.scale()).expect(ALWAYS).large().into_owned()
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        self.0.minus(&other.0).expect(ALWAYS).digits.sign().cmp(&0)
    }

    pub fn signum(&self) -> i128 {
        self.0.digits.sign()
    }

    pub(crate) fn negated(&self) -> Self {
        Self(Self::new(0, 0).0.minus(&self.0).expect(ALWAYS))
    }

    pub fn plus(&self, other: &Self) -> Result<Self> {
        Self::checked(self.0.plus(&other.0))
    }

    pub fn minus(&self, other: &Self) -> Result<Self> {
        Self::checked(self.0.minus(&other.0))
    }

    pub fn times(&self, other: &Self) -> Result<Self> {
        Self::checked(self.0.times(&other.0))
    }

    pub fn over(&self, divisor: &Self) -> Result<Self> {
        Self::checked(self.0.over(&divisor.0))
    }

    /// Toward zero.
    pub(crate) fn whole_quotient(&self, divisor: &Self) -> Result<Self> {
        Self::checked(self.0.in_line(&divisor.0, Wide::over).map(|whole| Scaled { scale: 0, ..whole }))
    }

    pub(crate) fn remainder(&self, divisor: &Self) -> Result<Self> {
        Self::checked(self.0.remainder(&divisor.0))
    }

    /// With just so many places, or with none if they are negative.
    pub(crate) fn rounded(&self, places: i64, how: Rounding) -> Result<Self> {
        Self::checked(self.0.rounded(places, how))
    }

    /// Its digits in a decimal of that scale.
    pub(crate) fn digits_at(&self, scale: u8) -> Result<i128> {
        self.rounded(scale.into(), Rounding::HalfAwayFromZero)?.small().ok_or(Error::Overflow)
    }

    /// With no zero at the end of its fraction. Equal values are then alike.
    pub fn trimmed(self) -> Self {
        Self(self.0.trimmed().expect(ALWAYS))
    }

    pub fn sqrt(&self) -> Result<Self> {
        if self.signum() < 0 {
            return Err(Error::Invalid(format!("sqrt is not defined for {:.60}", self.to_string())));
        }
        let scale = self.0.scale_for(2 * self.0.leading().expect(ALWAYS).0 + 1);
        // One more place, to round by.
        let digits = match self.0.digits.with_zeros(2 * (scale + 1) - self.scale()).expect(ALWAYS) {
            Small(small) => Small(small.isqrt()),
            Large(large) => large.sqrt().into(),
        };
        Self(Scaled { digits, scale: scale + 1 }).rounded(scale.into(), Rounding::HalfAwayFromZero)
    }

    /// `None` unless the exponent is whole, and small enough for the power to be computed exactly.
    pub(crate) fn whole_power(&self, exponent: &Self) -> Option<Result<Self>> {
        let whole = Some(exponent.clone().trimmed()).filter(|whole| whole.scale() == 0)?;
        let (count, base) = (i32::try_from(whole.small()?).ok()?, self.clone().trimmed());
        let times = count.unsigned_abs();
        let size =
            if self.signum() == 0 { 0.0 } else { f64::from(count) * self.to_double().ok()?.abs().log10() };
        if !size.is_finite() || 4 * u64::from(base.scale()) * u64::from(times) > MAX_POWER_BITS {
            return None;
        }
        let digits = match base.small().and_then(|small| small.checked_pow(times)) {
            Some(small) => Small(small),
            None if base.0.digits.large().bits() * u64::from(times) > MAX_POWER_BITS => return None,
            None => base.0.digits.large().pow(times).into(),
        };
        let (power, scale) = (
            Scaled { digits, scale: base.scale() * times },
            self.0.scale_for(size as i32).max(exponent.scale()),
        );
        Some(Self::checked(match count {
            ..0 => Self::new(1, 0).0.over_at(&power, scale),
            _ => power.rounded(scale.into(), Rounding::HalfAwayFromZero),
        }))
    }

    /// The nearest double.
    pub fn to_double(&self) -> Result<f64> {
        let quick = self.small().and_then(|digits| Scaled { digits, scale: self.scale() }.to_double());
        let nearest = quick
            .unwrap_or_else(|| quotient::ratio(&self.0.digits.large(), &BigInt::from(10).pow(self.scale())));
        if nearest.is_finite() { Ok(nearest + 0.0) } else { Err(Error::Overflow) }
    }

    /// As a cast does it: to 15 digits.
    pub(crate) fn from_double(x: f64) -> Result<Self> {
        Self::read(format_args!("{x:.0$e}", DOUBLE_DIGITS - 1)).map(Self::trimmed)
    }

    /// The result of a function that was computed in doubles. It has 15 digits if those give the double back, and else 17.
    pub(crate) fn approximately(x: f64) -> Result<Self> {
        let size = if x == 0.0 { 0 } else { x.abs().log10().floor() as i32 };
        let (mantissa, exponent, sign) = x.integer_decode();
        let with_digits = |count: i32| {
            let (scale, shift) = (u32::try_from(count - 1 - size).ok()?, u32::try_from(-1 - exponent).ok()?);
            let halves = i128::from(mantissa).with_zeros(scale)?.checked_shr(shift)?;
            Some(Scaled { digits: i128::from(sign) * ((halves + 1) >> 1), scale })
                .filter(|it| it.to_double() == Some(x))
        };
        let number = match with_digits(15).or_else(|| with_digits(17)) {
            Some(Scaled { digits, scale }) => Self::new(digits, scale),
            None => Self::read(format_args!("{x:e}"))?,
        };
        number.rounded(number.0.scale_for(size).into(), Rounding::TowardZero)
    }

    fn read(double: fmt::Arguments) -> Result<Self> {
        let mut text = Cursor::new([0; 32]);
        text.write_fmt(double).expect("a double is shorter");
        str::from_utf8(&text.get_ref()[..text.position() as usize]).expect("it was written as text").parse()
    }
}

impl FromStr for Numeric {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Ok(Decimal { digits, scale }) = Decimal::parse(text, i64::MAX) {
            return Self::of_any_scale(Small(digits), scale);
        }
        let written = Written::read(text)?;
        let figures = written.figures().skip_while(|&figure| figure == b'0');
        if figures.clone().count() > MAX_DIGITS as usize {
            return Err(too_long());
        }
        let size = figures.fold(BigInt::ZERO, |size, figure| size * 10u8 + (figure - b'0'));
        Self::of_any_scale(if text.starts_with('-') { -size } else { size }.into(), written.scale)
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, places) = (if self.signum() < 0 { "-" } else { "" }, self.scale() as usize);
        let figures: String =
            self.0.digits.with_figures(|all| all.iter().map(|it| char::from(b'0' + it)).collect());
        let (whole, fraction) = figures.split_at(figures.len().saturating_sub(places));
        write!(f, "{sign}{whole:0>1}{}{fraction:0>places$}", if places > 0 { "." } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quotient_has_the_places_that_postgresql_gives_it() {
        for (a, b, quotient) in [
            ("5", "500", "0.01000000000000000000"),
            ("4", "3.0", "1.3333333333333333"),
            ("-2", "3", "-0.66666666666666666667"),
            ("0", "7", "0.00000000000000000000"),
            ("1e40", "3", "3333333333333333333333333333333333333333"),
        ] {
            let [a, b] = [a, b].map(|text| text.parse::<Numeric>().unwrap());
            assert_eq!(a.over(&b).unwrap().to_string(), quotient);
        }
    }
}
