//! PostgreSQL's rules for the scale and the rounding of each operation.
//!
//! They are written once for two kinds of digits. With `i128` they stay in registers, and give `None` if that is too
//! short. With [`Wide`](super::wide::Wide) they give `None` only for a divisor of zero.

use super::MAX_DIGITS;
use crate::decimal::Rounding;

/// An inexact result has at least so many digits.
const SIGNIFICANT: i32 = 16;

pub(crate) const POWERS_OF_TEN: [i128; 39] = {
    let (mut powers, mut exponent) = ([1; 39], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

pub(crate) trait Digits: Clone + From<i128> {
    fn plus(&self, other: &Self) -> Option<Self>;
    fn minus(&self, other: &Self) -> Option<Self>;
    fn times(&self, other: &Self) -> Option<Self>;
    /// Toward zero.
    fn over(&self, divisor: &Self) -> Option<Self>;
    /// To the nearest integer, with halves away from zero.
    fn rounded_over(&self, divisor: &Self) -> Option<Self>;
    fn power_of_ten(exponent: u32) -> Option<Self>;
    fn sign(&self) -> i128;
    /// How many decimal digits it has. It is not zero.
    fn length(&self) -> u32;

    #[inline(always)]
    fn with_zeros(&self, zeros: u32) -> Option<Self> {
        if zeros == 0 { Some(self.clone()) } else { self.times(&Self::power_of_ten(zeros)?) }
    }
}

/// One instruction if both fit a word, and otherwise a call.
#[inline(always)]
fn divide(a: u128, b: u128) -> Option<u128> {
    if (a | b) >> 64 == 0 { (a as u64).checked_div(b as u64).map(u128::from) } else { a.checked_div(b) }
}

#[inline(always)]
fn signed(size: u128, a: i128, b: i128) -> Option<i128> {
    i128::try_from(size).ok().map(|size| if (a ^ b) < 0 { -size } else { size })
}

impl Digits for i128 {
    #[inline(always)]
    fn plus(&self, other: &Self) -> Option<Self> {
        self.checked_add(*other)
    }

    #[inline(always)]
    fn minus(&self, other: &Self) -> Option<Self> {
        self.checked_sub(*other)
    }

    #[inline(always)]
    fn times(&self, other: &Self) -> Option<Self> {
        signed(self.unsigned_abs().checked_mul(other.unsigned_abs())?, *self, *other)
    }

    #[inline(always)]
    fn over(&self, divisor: &Self) -> Option<Self> {
        signed(divide(self.unsigned_abs(), divisor.unsigned_abs())?, *self, *divisor)
    }

    #[inline(always)]
    fn rounded_over(&self, divisor: &Self) -> Option<Self> {
        signed(
            divide(self.unsigned_abs() + divisor.unsigned_abs() / 2, divisor.unsigned_abs())?,
            *self,
            *divisor,
        )
    }

    #[inline(always)]
    fn power_of_ten(exponent: u32) -> Option<Self> {
        POWERS_OF_TEN.get(exponent as usize).copied()
    }

    #[inline(always)]
    fn sign(&self) -> i128 {
        self.signum()
    }

    #[inline(always)]
    fn length(&self) -> u32 {
        // 1233 / 4096 is just under log10(2).
        let at_least = ((128 - self.unsigned_abs().leading_zeros()) * 1233) >> 12;
        at_least + u32::from(self.unsigned_abs() >= POWERS_OF_TEN[at_least as usize] as u128)
    }
}

/// `digits / 10^scale`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Scaled<D> {
    pub digits: D,
    pub scale: u32,
}

impl<D: Digits> Scaled<D> {
    /// Combines the digits of both at the greater scale.
    #[inline(always)]
    pub fn in_line(&self, other: &Self, combine: impl Fn(&D, &D) -> Option<D>) -> Option<Self> {
        let scale = self.scale.max(other.scale);
        let (a, b) =
            (self.digits.with_zeros(scale - self.scale)?, other.digits.with_zeros(scale - other.scale)?);
        Some(Self { digits: combine(&a, &b)?, scale })
    }

    #[inline(always)]
    pub fn plus(&self, other: &Self) -> Option<Self> {
        self.in_line(other, D::plus)
    }

    #[inline(always)]
    pub fn minus(&self, other: &Self) -> Option<Self> {
        self.in_line(other, D::minus)
    }

    #[inline(always)]
    pub fn times(&self, other: &Self) -> Option<Self> {
        Some(Self { digits: self.digits.times(&other.digits)?, scale: self.scale + other.scale })
    }

    #[inline(always)]
    pub fn remainder(&self, divisor: &Self) -> Option<Self> {
        self.in_line(divisor, |a, b| a.minus(&a.over(b)?.times(b)?))
    }

    /// In base 10,000, in which PostgreSQL counts: the power that the first digit is worth, and that digit.
    #[inline(always)]
    pub fn leading(&self) -> Option<(i32, D)> {
        if self.digits.sign() == 0 {
            return Some((0, 0.into()));
        }
        let length = self.digits.length();
        let power = length as i32 - 1 - self.scale as i32;
        let kept = (power & 3) as u32 + 1;
        let first = match length.checked_sub(kept) {
            Some(dropped) => self.digits.over(&D::power_of_ten(dropped)?)?,
            None => self.digits.with_zeros(kept - length)?,
        };
        Some((power >> 2, if first.sign() < 0 { D::from(0).minus(&first)? } else { first }))
    }

    /// For an inexact result of about `10^size` that is made from this.
    #[inline(always)]
    pub fn scale_for(&self, size: i32) -> u32 {
        ((SIGNIFICANT - size).max(0) as u32).max(self.scale).min(MAX_DIGITS)
    }

    /// The scale follows from an estimate of the quotient's size, by the [first digit](Self::leading) of each.
    #[inline(always)]
    pub fn over(&self, divisor: &Self) -> Option<Self> {
        self.over_leading(divisor, &divisor.leading()?)
    }

    #[inline(always)]
    pub fn over_leading(&self, divisor: &Self, (its_power, its_first): &(i32, D)) -> Option<Self> {
        let (power, first) = self.leading()?;
        let size = power - its_power - i32::from(first.minus(its_first)?.sign() <= 0);
        self.over_at(divisor, self.scale_for(4 * size).max(divisor.scale))
    }

    #[inline(always)]
    pub fn over_at(&self, divisor: &Self, scale: u32) -> Option<Self> {
        let dividend = self.digits.with_zeros(scale + divisor.scale - self.scale)?;
        Some(Self { digits: dividend.rounded_over(&divisor.digits)?, scale })
    }

    /// With just so many places, or with none if they are negative.
    #[inline(always)]
    pub fn rounded(&self, places: i64, how: Rounding) -> Option<Self> {
        let most = i64::from(MAX_DIGITS) + 2;
        let places = places.clamp(-most, most);
        let scale = places.max(0) as u32;
        let Ok(dropped @ 1..) = u32::try_from(i64::from(self.scale) - places) else {
            return Some(Self { digits: self.digits.with_zeros(scale - self.scale)?, scale });
        };
        let unit = D::power_of_ten(dropped)?;
        let kept = match (how, self.digits.sign()) {
            (Rounding::HalfAwayFromZero, _) => self.digits.rounded_over(&unit),
            (Rounding::Down, away @ -1) | (Rounding::Up, away @ 1) => {
                self.digits.minus(&away.into())?.over(&unit)?.plus(&away.into())
            }
            _ => self.digits.over(&unit),
        };
        Some(Self { digits: kept?.with_zeros(-places.min(0) as u32)?, scale })
    }

    /// With no zero at the end of its fraction.
    #[inline(always)]
    pub fn trimmed(&self) -> Option<Self> {
        let mut number = self.clone();
        for zeros in [16, 8, 4, 2, 1] {
            let unit = D::power_of_ten(zeros)?;
            while number.scale >= zeros
                && let digits = number.digits.over(&unit)?
                && digits.times(&unit)?.minus(&number.digits)?.sign() == 0
            {
                number = Self { digits, scale: number.scale - zeros };
            }
        }
        Some(number)
    }
}
