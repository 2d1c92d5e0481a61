//! An integer of any size, which allocates only if it passes 128 bits.

use std::borrow::Cow;

use num_bigint::{BigInt, Sign};
use num_traits::ToPrimitive;

use super::rules::{Digits, POWERS_OF_TEN};

/// A value that fits 128 bits is always `Small`.
#[derive(Clone, Debug)]
pub(super) enum Wide {
    Small(i128),
    Large(Box<BigInt>),
}

use Wide::{Large, Small};

impl From<i128> for Wide {
    fn from(small: i128) -> Self {
        Small(small)
    }
}

impl From<BigInt> for Wide {
    fn from(large: BigInt) -> Self {
        large.to_i128().map_or_else(|| Large(Box::new(large)), Small)
    }
}

impl Wide {
    pub fn large(&self) -> Cow<'_, BigInt> {
        match self {
            Small(small) => Cow::Owned((*small).into()),
            Large(large) => Cow::Borrowed(large),
        }
    }

    #[inline]
    fn combine(
        &self,
        other: &Self,
        small: impl Fn(&i128, &i128) -> Option<i128>,
        large: fn(&BigInt, &BigInt) -> Option<BigInt>,
    ) -> Option<Self> {
        match (self, other) {
            (Small(a), Small(b)) if let Some(result) = small(a, b) => Some(Small(result)),
            _ => large(&self.large(), &other.large()).map(Self::from),
        }
    }

    /// Lends its decimal digits, each from 0 to 9, the greatest first. Zero has none.
    #[inline]
    pub fn with_figures<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        let mut rest = match self {
            Small(small) => small.unsigned_abs(),
            Large(large) => return read(&large.magnitude().to_radix_be(10)),
        };
        let (mut figures, unit) = ([0; 48], POWERS_OF_TEN[16] as u128);
        let length = if rest == 0 { 0 } else { self.length() as usize };
        for sixteen in figures.rchunks_exact_mut(16).take(length.div_ceil(16)) {
            let word = if rest < unit { rest } else { rest % unit } as u64;
            sixteen[..8].copy_from_slice(&eight_figures(word / 100_000_000));
            sixteen[8..].copy_from_slice(&eight_figures(word % 100_000_000));
            rest = if rest < unit { 0 } else { rest / unit };
        }
        read(&figures[figures.len() - length..])
    }
}

/// Splits a number into two lanes of four digits, those into four of two, and those into eight of one.
#[inline]
fn eight_figures(number: u64) -> [u8; 8] {
    let fours = (number / 10_000) | ((number % 10_000) << 32);
    let hundreds = ((fours * 10_486) >> 20) & 0x7f_0000_007f;
    let twos = hundreds | ((fours - 100 * hundreds) << 16);
    let tens = ((twos * 103) >> 10) & 0xf_000f_000f_000f;
    (tens | ((twos - 10 * tens) << 8)).to_le_bytes()
}

impl Digits for Wide {
    fn plus(&self, other: &Self) -> Option<Self> {
        self.combine(other, i128::plus, BigInt::checked_add)
    }

    fn minus(&self, other: &Self) -> Option<Self> {
        self.combine(other, i128::minus, BigInt::checked_sub)
    }

    fn times(&self, other: &Self) -> Option<Self> {
        self.combine(other, i128::times, BigInt::checked_mul)
    }

    fn over(&self, divisor: &Self) -> Option<Self> {
        self.combine(divisor, i128::over, BigInt::checked_div)
    }

    fn rounded_over(&self, divisor: &Self) -> Option<Self> {
        self.combine(divisor, i128::rounded_over, |a, b| {
            (a + BigInt::from_biguint(a.sign(), b.magnitude() / 2u8)).checked_div(b)
        })
    }

    fn power_of_ten(exponent: u32) -> Option<Self> {
        Some(i128::power_of_ten(exponent).map_or_else(|| BigInt::from(10).pow(exponent).into(), Small))
    }

    #[inline]
    fn sign(&self) -> i128 {
        match self {
            Small(small) => small.signum(),
            Large(large) if large.sign() == Sign::Minus => -1,
            Large(_) => 1,
        }
    }

    #[inline]
    fn length(&self) -> u32 {
        match self {
            Small(small) => small.length(),
            Large(large) => large.magnitude().to_radix_be(10).len() as u32,
        }
    }
}
