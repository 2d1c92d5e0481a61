//! PostgreSQL's `numeric`: an exact decimal number whose scale belongs to the value, and not to its type.
//!
//! Quotients, means and what is made from them have this type. Each operation chooses the scale that PostgreSQL does and
//! rounds once, so the digits are PostgreSQL's to the last. There is no NaN and no infinity.

mod arrays;
mod held;
mod wide;

use std::cmp::Ordering;
use std::fmt;
use std::io::{Cursor, Write};
use std::str::FromStr;

use num_bigint::BigInt;

pub use self::arrays::Numerics;
pub(crate) use self::arrays::{collect, settled};
pub(crate) use self::wide::POWERS_OF_TEN;
use self::wide::Wide::{self, Large, Small};
use crate::decimal::{DOUBLE_DIGITS, Decimal, Rounding, Written};
use crate::{Error, Result, quotient};

/// The most digits, and the most places. It bounds the work on one row.
const MAX_DIGITS: u32 = 1000;
const MAX_BITS: u64 = MAX_DIGITS as u64 * 3322 / 1000;
/// An inexact result has at least so many digits.
const SIGNIFICANT: i32 = 16;
/// A power that would be longer before it is rounded is not computed exactly.
const MAX_POWER_BITS: u64 = 8192;

/// `digits / 10^scale`.
#[derive(Clone, Debug)]
pub struct Numeric {
    digits: Wide,
    scale: u32,
}

fn too_long() -> Error {
    Error::Unsupported(format!("a NUMERIC beyond the range of {MAX_DIGITS} digits"))
}

impl From<u64> for Numeric {
    fn from(whole: u64) -> Self {
        Self::new(whole.into(), 0)
    }
}

impl Numeric {
    #[inline(always)]
    pub fn new(digits: i128, scale: u32) -> Self {
        Self { digits: Small(digits), scale }
    }

    pub fn of_large(digits: BigInt, scale: u32) -> Result<Self> {
        Self::checked(digits.into(), scale)
    }

    #[inline(always)]
    fn checked(digits: Wide, scale: u32) -> Result<Self> {
        if scale > MAX_DIGITS || matches!(&digits, Large(large) if large.bits() > MAX_BITS) {
            return Err(too_long());
        }
        Ok(Self { digits, scale })
    }

    /// A negative scale stands for zeros before the point.
    #[inline(always)]
    fn of_any_scale(digits: Wide, scale: i64) -> Result<Self> {
        match scale {
            ..0 if digits.signum() == 0 => Ok(Self::new(0, 0)),
            _ if scale.unsigned_abs() > MAX_DIGITS.into() => Err(too_long()),
            ..0 => Self::checked(digits.with_zeros(-scale as u32), 0),
            _ => Self::checked(digits, scale as u32),
        }
    }

    pub fn scale(&self) -> u32 {
        self.scale
    }

    /// Its digits, if they fit 128 bits.
    #[inline(always)]
    pub fn small(&self) -> Option<i128> {
        if let Small(digits) = self.digits { Some(digits) } else { None }
    }

    /// Its digits at a scale that is at least its own.
    pub fn large_at(&self, scale: u32) -> BigInt {
        self.digits.with_zeros(scale - self.scale).large().into_owned()
    }

    /// The digits of both at one scale, and that scale.
    #[inline(always)]
    fn aligned(&self, other: &Self) -> (Wide, Wide, u32) {
        let scale = self.scale.max(other.scale);
        (self.digits.with_zeros(scale - self.scale), other.digits.with_zeros(scale - other.scale), scale)
    }

    #[inline(always)]
    pub fn compare(&self, other: &Self) -> Ordering {
        let (a, b, _) = self.aligned(other);
        a.compare(&b)
    }

    #[inline(always)]
    pub fn signum(&self) -> i128 {
        self.digits.signum()
    }

    pub(crate) fn negated(&self) -> Self {
        Self { digits: Small(0).minus(&self.digits), scale: self.scale }
    }

    #[inline(always)]
    pub fn plus(&self, other: &Self) -> Result<Self> {
        let (a, b, scale) = self.aligned(other);
        Self::checked(a.plus(&b), scale)
    }

    #[inline(always)]
    pub fn minus(&self, other: &Self) -> Result<Self> {
        let (a, b, scale) = self.aligned(other);
        Self::checked(a.minus(&b), scale)
    }

    #[inline(always)]
    pub fn times(&self, other: &Self) -> Result<Self> {
        Self::checked(self.digits.times(&other.digits), self.scale + other.scale)
    }

    #[inline(always)]
    fn as_divisor(&self) -> Result<&Self> {
        if self.signum() == 0 { Err(Error::DivisionByZero) } else { Ok(self) }
    }

    /// The scale follows from an estimate of the quotient's size, by the first digit of each in base 10,000.
    #[inline(always)]
    pub fn over(&self, divisor: &Self) -> Result<Self> {
        let ((power, first), (its_power, its_first)) =
            (self.digits.leading(self.scale), divisor.digits.leading(divisor.scale));
        let size = power - its_power - i32::from(first <= its_first);
        self.over_at(divisor, self.scale_for(4 * size).max(divisor.scale))
    }

    /// For an inexact result of about `10^size` that is made from this.
    #[inline(always)]
    fn scale_for(&self, size: i32) -> u32 {
        ((SIGNIFICANT - size).max(0) as u32).max(self.scale).min(MAX_DIGITS)
    }

    #[inline(always)]
    fn over_at(&self, divisor: &Self, scale: u32) -> Result<Self> {
        let dividend = self.digits.with_zeros(scale + divisor.scale - self.scale);
        Self::checked(dividend.rounded_over(&divisor.as_divisor()?.digits), scale)
    }

    /// Toward zero.
    pub(crate) fn whole_quotient(&self, divisor: &Self) -> Result<Self> {
        let (a, b, _) = self.aligned(divisor.as_divisor()?);
        Self::checked(a.over(&b), 0)
    }

    pub(crate) fn remainder(&self, divisor: &Self) -> Result<Self> {
        let (a, b, scale) = self.aligned(divisor.as_divisor()?);
        Self::checked(a.remainder(&b), scale)
    }

    /// With just so many places, or with none if they are negative.
    #[inline(always)]
    pub(crate) fn rounded(&self, places: i64, how: Rounding) -> Result<Self> {
        let most = i64::from(MAX_DIGITS) + 2;
        let places = places.clamp(-most, most);
        let Ok(dropped @ 1..) = u32::try_from(i64::from(self.scale) - places) else {
            return Self::checked(self.digits.with_zeros(places as u32 - self.scale), places as u32);
        };
        let unit = Wide::power_of_ten(dropped);
        let kept = match (how, self.signum()) {
            (Rounding::HalfAwayFromZero, _) => self.digits.rounded_over(&unit),
            (Rounding::Down, away @ -1) | (Rounding::Up, away @ 1) => {
                self.digits.minus(&Small(away)).over(&unit).plus(&Small(away))
            }
            _ => self.digits.over(&unit),
        };
        Self::of_any_scale(kept, places)
    }

    /// Its digits in a decimal of that scale.
    #[inline(always)]
    pub(crate) fn digits_at(&self, scale: u8) -> Result<i128> {
        self.rounded(scale.into(), Rounding::HalfAwayFromZero)?.small().ok_or(Error::Overflow)
    }

    /// With no zero at the end of its fraction. Equal values are then alike.
    pub fn trimmed(mut self) -> Self {
        for zeros in [16, 8, 4, 2, 1] {
            let unit = Wide::power_of_ten(zeros);
            while self.scale >= zeros
                && self.small().is_none_or(|digits| digits.trailing_zeros() >= zeros)
                && self.digits.remainder(&unit).signum() == 0
            {
                self = Self { digits: self.digits.over(&unit), scale: self.scale - zeros };
            }
        }
        self
    }

    pub fn sqrt(&self) -> Result<Self> {
        if self.signum() < 0 {
            return Err(Error::Invalid(format!("sqrt is not defined for {:.60}", self.to_string())));
        }
        let scale = self.scale_for(2 * self.digits.leading(self.scale).0 + 1);
        // One more place, to round by.
        let root = match self.digits.with_zeros(2 * (scale + 1) - self.scale) {
            Small(small) => Small(small.isqrt()),
            Large(large) => large.sqrt().into(),
        };
        Self::checked(root.rounded_over(&Small(10)), scale)
    }

    /// `None` unless the exponent is whole, and small enough for the power to be computed exactly.
    pub(crate) fn whole_power(&self, exponent: &Self) -> Option<Result<Self>> {
        let whole = Some(exponent.clone().trimmed()).filter(|whole| whole.scale == 0)?;
        let (count, base) = (i32::try_from(whole.small()?).ok()?, self.clone().trimmed());
        let times = count.unsigned_abs();
        let size =
            if self.signum() == 0 { 0.0 } else { f64::from(count) * self.to_double().ok()?.abs().log10() };
        if !size.is_finite() || 4 * u64::from(base.scale) * u64::from(times) > MAX_POWER_BITS {
            return None;
        }
        let digits = match base.small().and_then(|small| small.checked_pow(times)) {
            Some(small) => Small(small),
            None if base.digits.large().bits() * u64::from(times) > MAX_POWER_BITS => return None,
            None => base.digits.large().pow(times).into(),
        };
        let (power, scale) =
            (Self { digits, scale: base.scale * times }, self.scale_for(size as i32).max(exponent.scale));
        Some(match count {
            ..0 => Self::new(1, 0).over_at(&power, scale),
            _ => power.rounded(scale.into(), Rounding::HalfAwayFromZero),
        })
    }

    /// The nearest double.
    pub fn to_double(&self) -> Result<f64> {
        let unit = Wide::power_of_ten(self.scale);
        let nearest = match (&self.digits, &unit) {
            (&Small(a), &Small(b)) if let Some(nearest) = quotient::within_128_bits(a, b) => nearest,
            _ => quotient::ratio(&self.digits.large(), &unit.large()),
        };
        if nearest.is_finite() { Ok(nearest + 0.0) } else { Err(Error::Overflow) }
    }

    /// As a cast does it: to 15 digits.
    pub(crate) fn from_double(x: f64) -> Result<Self> {
        Self::read(format_args!("{x:.0$e}", DOUBLE_DIGITS - 1)).map(Self::trimmed)
    }

    /// The result of a function that was computed in doubles, with all the digits that the double has.
    pub(crate) fn approximately(x: f64) -> Result<Self> {
        let shortest = Self::read(format_args!("{x:e}"))?;
        let size = if x == 0.0 { 0 } else { x.abs().log10() as i32 };
        shortest.rounded(shortest.scale_for(size).into(), Rounding::TowardZero)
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
        let (sign, size) = if self.signum() < 0 { ("-", self.negated()) } else { ("", self.clone()) };
        let unit = Wide::power_of_ten(self.scale);
        write!(f, "{sign}{}", size.digits.over(&unit))?;
        match self.scale as usize {
            0 => Ok(()),
            places => write!(f, ".{:0places$}", size.digits.remainder(&unit)),
        }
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
