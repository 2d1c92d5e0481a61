//! An integer of any size, which allocates only if it passes 128 bits.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::fmt;

use num_bigint::{BigInt, Sign};
use num_traits::ToPrimitive;

/// A value that fits 128 bits is always `Small`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Wide {
    Small(i128),
    Large(Box<BigInt>),
}

use Wide::{Large, Small};

pub(crate) const POWERS_OF_TEN: [i128; 39] = {
    let (mut powers, mut exponent) = ([1; 39], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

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

    #[inline(always)]
    fn combine(
        &self,
        other: &Self,
        small: impl Fn(i128, i128) -> Option<i128>,
        large: fn(&BigInt, &BigInt) -> BigInt,
    ) -> Self {
        #[cold]
        fn slowly(a: &Wide, b: &Wide, large: fn(&BigInt, &BigInt) -> BigInt) -> Wide {
            large(&a.large(), &b.large()).into()
        }
        match (self, other) {
            (&Small(a), &Small(b)) if let Some(result) = small(a, b) => Small(result),
            _ => slowly(self, other, large),
        }
    }

    #[inline(always)]
    pub fn plus(&self, other: &Self) -> Self {
        self.combine(other, i128::checked_add, |a, b| a + b)
    }

    #[inline(always)]
    pub fn minus(&self, other: &Self) -> Self {
        self.combine(other, i128::checked_sub, |a, b| a - b)
    }

    #[inline(always)]
    pub fn times(&self, other: &Self) -> Self {
        let small = |a: i128, b: i128| match (i64::try_from(a), i64::try_from(b)) {
            (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
            _ => a.checked_mul(b),
        };
        self.combine(other, small, |a, b| a * b)
    }

    /// Toward zero. Here and below, the divisor is not zero.
    #[inline(always)]
    pub fn over(&self, divisor: &Self) -> Self {
        self.combine(divisor, i128::checked_div, |a, b| a / b)
    }

    /// To the nearest integer, with halves away from zero.
    #[inline(always)]
    pub fn rounded_over(&self, divisor: &Self) -> Self {
        let small = |a: i128, b: i128| {
            let size = i128::try_from((a.unsigned_abs() + b.unsigned_abs() / 2) / b.unsigned_abs()).ok()?;
            Some(if (a ^ b) < 0 { -size } else { size })
        };
        self.combine(divisor, small, |a, b| {
            BigInt::from_biguint(a.sign() * b.sign(), (a.magnitude() + b.magnitude() / 2u8) / b.magnitude())
        })
    }

    #[inline(always)]
    pub fn remainder(&self, divisor: &Self) -> Self {
        self.combine(divisor, i128::checked_rem, |a, b| a % b)
    }

    #[inline(always)]
    pub fn power_of_ten(exponent: u32) -> Self {
        #[cold]
        fn slowly(exponent: u32) -> Wide {
            BigInt::from(10).pow(exponent).into()
        }
        POWERS_OF_TEN.get(exponent as usize).map_or_else(|| slowly(exponent), |&power| Small(power))
    }

    #[inline(always)]
    pub fn with_zeros(&self, zeros: u32) -> Self {
        self.times(&Self::power_of_ten(zeros))
    }

    #[inline(always)]
    pub fn signum(&self) -> i128 {
        match self {
            Small(small) => small.signum(),
            Large(large) if large.sign() == Sign::Minus => -1,
            Large(_) => 1,
        }
    }

    /// In base 10,000, in which PostgreSQL counts: the power that the first digit is worth, and that digit.
    /// The value is this over `10^scale`.
    #[inline(always)]
    pub fn leading(&self, scale: u32) -> (i32, u64) {
        let (length, first_four) = match *self {
            Small(0) => return (0, 0),
            Small(small) if let Ok(word) = u64::try_from(small.unsigned_abs()) => {
                let length = word.ilog10() as usize + 1;
                let unit = POWERS_OF_TEN[length.abs_diff(4)] as u64;
                (length, if length > 4 { word / unit } else { word * unit })
            }
            Small(small) => {
                let length = small.unsigned_abs().ilog10() as usize + 1;
                (length, (small / POWERS_OF_TEN[length - 4]).unsigned_abs() as u64)
            }
            _ => {
                self.with_figures(|all| (all.len(), all[..4].iter().fold(0, |n, &it| n * 10 + u64::from(it))))
            }
        };
        let power = length as i32 - 1 - scale as i32;
        (power >> 2, [first_four / 1000, first_four / 100, first_four / 10, first_four][(power & 3) as usize])
    }

    /// Lends its decimal digits, each from 0 to 9, the greatest first. Zero has none.
    pub fn with_figures<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        const CHUNK: usize = 19;
        let mut rest = match self {
            Small(small) => small.unsigned_abs(),
            Large(large) => return read(&large.magnitude().to_radix_be(10)),
        };
        let (mut figures, mut end, unit) = ([0; 3 * CHUNK], 3 * CHUNK, POWERS_OF_TEN[CHUNK] as u128);
        let mut start = end;
        while rest > 0 {
            let mut word = (rest % unit) as u64;
            start = end;
            while word > 0 {
                start -= 1;
                (figures[start], word) = ((word % 10) as u8, word / 10);
            }
            (rest, end) = (rest / unit, end - CHUNK);
        }
        read(&figures[start..])
    }

    #[inline(always)]
    pub fn compare(&self, other: &Self) -> Ordering {
        self.minus(other).signum().cmp(&0)
    }
}

impl fmt::Display for Wide {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Small(small) => small.fmt(f),
            Large(large) => large.fmt(f),
        }
    }
}
