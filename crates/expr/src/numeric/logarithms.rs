//! Logarithms, `exp` and fractional powers, with all of PostgreSQL's digits.
//!
//! A double estimates the result's size, which decides its scale. The value comes from series over integers that count
//! units of `2^-bits`, with enough spare bits that only the last rounding shows.

use std::f64::consts::{LN_2, LOG10_E};
use std::ops::{AddAssign, Div};
use std::sync::LazyLock;

use arrow::datatypes::i256;
use num_bigint::BigInt;
use num_traits::{One, Signed, ToPrimitive, Zero};

use super::rules::Digits;
use super::{MAX_DIGITS, Numeric, too_long};
use crate::{Error, Result, checkpoint};

const SPARE_DIGITS: i32 = 12;

/// Numbers with so many bits after the point.
#[derive(Clone, Copy)]
struct Fixed(u64);

impl Fixed {
    fn with_places(places: i32) -> Self {
        Self((places.max(0) + SPARE_DIGITS) as u64 * 10 / 3)
    }

    fn of(self, x: &Numeric) -> BigInt {
        (x.large_at(x.scale()) << self.0) / power_of_ten(x.scale())
    }

    fn rounded(self, value: &BigInt, scale: u32) -> Result<Numeric> {
        // A number of a thousand digits takes milliseconds.
        checkpoint(0)?;
        let size: BigInt = (((value.abs() * power_of_ten(scale)) >> (self.0 - 1)) + 1) >> 1;
        Numeric::of_large(size * value.signum(), scale)
    }

    /// `ln(a / b)`, for a ratio from a half to two.
    fn ln_of_ratio(self, a: &BigInt, b: &BigInt) -> BigInt {
        let z = ((a - b) << self.0) / (a + b);
        let (square, mut power, mut sum) = ((&z * &z) >> self.0, z.abs(), BigInt::zero());
        for odd in (1u32..).step_by(2) {
            if power.is_zero() {
                break;
            }
            sum += &power / odd;
            power = (power * &square) >> self.0;
        }
        sum * z.signum() * 2
    }

    fn ln_2(self) -> BigInt {
        const USUAL: Fixed = Fixed(512);
        static KNOWN: LazyLock<BigInt> = LazyLock::new(|| USUAL.ln_of_ratio(&2.into(), &1.into()));
        USUAL
            .0
            .checked_sub(self.0)
            .map_or_else(|| self.ln_of_ratio(&2.into(), &1.into()), |spare| &*KNOWN >> spare)
    }

    /// Of the absolute value, which is not 0.
    fn ln(self, x: &Numeric) -> BigInt {
        let (a, b) = (x.large_at(x.scale()).abs(), power_of_ten(x.scale()));
        let twos = a.bits() as i64 - b.bits() as i64;
        self.ln_of_ratio(&(a << (-twos).max(0)), &(b << twos.max(0))) + self.ln_2() * twos
    }

    /// `near` is about `x`. A small result comes with more bits after the point, so the series does not carry its leading zeros.
    fn exp(self, x: BigInt, near: f64) -> (Self, BigInt) {
        let twos = (near / LN_2).round() as i64;
        let rest = x - self.ln_2() * twos;
        // Nearly every result needs so few bits, and they take no allocations.
        let sum = match rest.to_i128().filter(|_| self.0 < 126).map(i256::from_i128) {
            Some(rest) => {
                let times = |term| (i256::from_i128(term).wrapping_mul(rest) >> self.0 as u8).as_i128();
                series_of_exp(1i128 << self.0, times).into()
            }
            None => series_of_exp(BigInt::one() << self.0, |term| (term * &rest) >> self.0),
        };
        (Self(self.0 + twos.min(0).unsigned_abs()), sum << twos.max(0))
    }
}

/// `e^x`, where `times` multiplies by `x`.
fn series_of_exp<T>(one: T, times: impl Fn(T) -> T) -> T
where
    T: Zero + Div<i128, Output = T> + for<'a> AddAssign<&'a T>,
{
    let (mut term, mut sum, mut count) = (one, T::zero(), 0);
    while !term.is_zero() {
        sum += &term;
        count += 1;
        term = times(term) / count;
    }
    sum
}

fn power_of_ten(exponent: u32) -> BigInt {
    BigInt::from(10).pow(exponent)
}

impl Numeric {
    pub(crate) fn ln(&self) -> Result<Self> {
        let scale = self.0.scale_for(self.size_of_ln()?);
        let fixed = Fixed::with_places(scale as i32);
        fixed.rounded(&fixed.ln(self), scale)
    }

    pub(crate) fn log(&self, base: &Self) -> Result<Self> {
        let (size_of_base, own_size) = (base.size_of_ln()?, self.size_of_ln()?);
        let scale = self.0.scale_for(own_size - size_of_base).max(base.scale());
        let fixed = Fixed::with_places(scale as i32 + own_size.max(0) - 2 * size_of_base.min(0));
        let quotient = (fixed.ln(self) << fixed.0).checked_div(&fixed.ln(base));
        fixed.rounded(&quotient.ok_or(Error::DivisionByZero)?, scale)
    }

    pub(crate) fn exp(&self) -> Result<Self> {
        self.exp_of(self.to_double()?, 0, |fixed| fixed.of(self))
    }

    pub(crate) fn power(&self, exponent: &Self) -> Result<Self> {
        if let Some(exact) = self.whole_power(exponent) {
            return exact;
        }
        let trimmed = exponent.clone().trimmed();
        match (self.signum(), exponent.signum()) {
            (0, -1) => return Err(Error::Invalid("0 has no negative power".into())),
            (0, _) => return Ok(Self::new(0, 16)),
            (-1, _) if trimmed.scale() > 0 => {
                return Err(Error::Invalid("a negative number has no fractional power".into()));
            }
            _ => {}
        }
        let ln_of_power = |fixed: Fixed| {
            let more = Fixed::with_places(exponent.size()).0;
            (Fixed(fixed.0 + more).ln(self) * fixed.of(exponent)) >> (fixed.0 + more)
        };
        // At a power of ten, the scale goes by the way in which PostgreSQL's estimate of eight digits errs.
        let size = if self.signum() < 0 { self.clone().negated() } else { self.clone() }.size_of_ln()?;
        let (rough, places) = (Fixed::with_places(8 - size), (8 - size).max(0) as u32);
        let near =
            rough.rounded(&rough.ln(self), places.min(MAX_DIGITS))?.to_double()? * exponent.to_double()?;
        let power = self.exp_of(near, exponent.scale(), ln_of_power)?;
        Ok(if self.signum() < 0 && trimmed.large_at(0).bit(0) { power.negated() } else { power })
    }

    /// `e^x`, where `x` is about `near`. It has at least the scale of `self`.
    fn exp_of(&self, near: f64, least_scale: u32, x: impl Fn(Fixed) -> BigInt) -> Result<Self> {
        let (size, most) = ((near * LOG10_E) as i32, MAX_DIGITS as i32);
        if size > most {
            return Err(too_long());
        }
        if size < -most {
            return Ok(Self::new(0, MAX_DIGITS));
        }
        let scale = self.0.scale_for(size).max(least_scale);
        let fixed = Fixed::with_places(scale as i32 + size);
        let (fixed, value) = fixed.exp(x(fixed), near);
        fixed.rounded(&value, scale)
    }

    /// The power of ten that its first digit is worth.
    fn size(&self) -> i32 {
        if self.signum() == 0 { 0 } else { self.0.digits.length() as i32 - 1 - self.scale() as i32 }
    }

    /// As PostgreSQL estimates it.
    fn size_of_ln(&self) -> Result<i32> {
        if self.signum() <= 0 {
            return Err(Error::Invalid(format!("a logarithm is not defined for {:.60}", self.to_string())));
        }
        if self.compare(&Self::new(9, 1)).is_ge() && self.compare(&Self::new(11, 1)).is_le() {
            return Ok(self.minus(&1.into())?.size());
        }
        let near = self.to_double().ok().filter(|near| near.is_normal());
        Ok(near.map_or(f64::from(self.size()) / LOG10_E, f64::ln).abs().log10() as i32)
    }
}
