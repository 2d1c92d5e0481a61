//! A sum of doubles, wide decimals or squares, with no rounding at all.
//!
//! Every such value is an integer times a power of two. The sum is a fixed-point number in digits
//! 32 bits apart, of which only the window in use is stored. A digit has 128 bits, so adding a word
//! touches one digit and carries can wait. The result depends on neither order nor cut.

use num_bigint::{BigInt, Sign};
use num_traits::ToPrimitive;
use serde::{Deserialize, Serialize};

use super::Cell;
use crate::{Error, Result};

const DIGIT: i32 = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Exact {
    /// Digit `i` counts units of `2^(32 * (first + i))`.
    first: i8,
    digits: Vec<i128>,
    /// The sum of the values that are not finite, or zero.
    pub special: f64,
    pub count: u64,
}

/// `mantissa * 2^exponent`.
#[inline]
fn parts(value: f64) -> (i64, i32) {
    let bits = value.to_bits();
    let (biased, fraction) = ((bits >> 52) as i32 & 0x7ff, (bits & ((1 << 52) - 1)) as i64);
    let mantissa = if biased == 0 { fraction } else { fraction | 1 << 52 };
    (if value < 0.0 { -mantissa } else { mantissa }, biased.max(1) - 1075)
}

impl Exact {
    #[inline]
    fn digit(&mut self, place: i32) -> &mut i128 {
        if (place - i32::from(self.first)) as usize >= self.digits.len() {
            self.cover(place);
        }
        &mut self.digits[(place - i32::from(self.first)) as usize]
    }

    #[cold]
    fn cover(&mut self, place: i32) {
        let first = if self.digits.is_empty() { place } else { self.first.into() };
        self.digits.splice(..0, (place..first).map(|_| 0));
        self.first = first.min(place) as i8;
        self.digits.resize(self.digits.len().max((place - i32::from(self.first)) as usize + 1), 0);
    }

    /// Adds under 2^95 to a digit, so [`Self::carry`] is due once in 2^32 calls.
    #[inline]
    fn add_word(&mut self, word: i64, exponent: i32) {
        if word != 0 {
            *self.digit(exponent.div_euclid(DIGIT)) += i128::from(word) << exponent.rem_euclid(DIGIT);
        }
    }

    #[inline]
    pub fn add_wide(&mut self, wide: i128, exponent: i32) {
        self.add_word(wide as i64 & i64::MAX, exponent);
        self.add_word((wide >> 63) as i64 & i64::MAX, exponent + 63);
        self.add_word((wide >> 126) as i64, exponent + 126);
    }

    #[inline]
    pub fn add_wide_square(&mut self, wide: i128) {
        let (low, high) = (wide.abs() & i128::from(i64::MAX), wide.abs() >> 63);
        self.add_wide(low * low, 0);
        if high != 0 {
            self.add_wide(low * high, 64);
            // Halved, since the square of 64 bits may pass the sign.
            self.add_wide(high * (high >> 1), 127);
            self.add_wide(high * (high & 1), 126);
        }
    }

    #[inline]
    pub fn add_double(&mut self, value: f64) {
        if value.is_finite() {
            let (mantissa, exponent) = parts(value);
            self.add_word(mantissa, exponent);
        } else {
            self.special += value;
        }
    }

    #[inline]
    pub fn add_double_square(&mut self, value: f64) {
        if value.is_finite() {
            let (mantissa, exponent) = parts(value);
            self.add_wide(i128::from(mantissa).pow(2), 2 * exponent);
        }
    }

    /// A pair with a value that is not finite adds nothing. The sums of its two sides tell of it.
    #[inline]
    pub fn add_product(&mut self, a: f64, b: f64) {
        if a.is_finite() && b.is_finite() {
            let ((a, of_a), (b, of_b)) = (parts(a), parts(b));
            self.add_wide(i128::from(a) * i128::from(b), of_a + of_b);
        }
    }

    /// Leaves every digit but the top one in `0..2^32`.
    pub fn carry(&mut self) {
        for i in 1..self.digits.len() {
            self.digits[i] += self.digits[i - 1] >> DIGIT;
            self.digits[i - 1] &= (1 << DIGIT) - 1;
        }
        while let Some(top) = self.digits.last_mut().filter(|top| i64::try_from(**top).is_err()) {
            let carry = *top >> DIGIT;
            *top &= (1 << DIGIT) - 1;
            self.digits.push(carry);
        }
    }

    pub fn digits(&self) -> impl Iterator<Item = (i32, i128)> {
        (self.first.into()..).zip(self.digits.iter().copied())
    }

    pub fn add_digit(&mut self, place: i32, digit: i128) -> Result<()> {
        i8::try_from(place).map_err(|_| Error::Mismatch)?;
        *self.digit(place) += digit;
        Ok(())
    }

    pub fn value(&self) -> Dyadic {
        let mantissa = self.digits.iter().rev().fold(BigInt::ZERO, |value, &digit| (value << DIGIT) + digit);
        Dyadic { mantissa, exponent: i32::from(self.first) * DIGIT, special: self.special }
    }
}

impl Cell for Exact {
    fn merge(&mut self, other: Self) -> Result<()> {
        other.digits().try_for_each(|(place, digit)| self.add_digit(place, digit))?;
        self.special += other.special;
        self.count += other.count;
        Ok(())
    }

    fn extra_bytes(&self) -> usize {
        size_of::<i128>() * self.digits.capacity()
    }
}

/// `mantissa * 2^exponent`, unless `special` is NaN or infinite.
pub(crate) struct Dyadic {
    mantissa: BigInt,
    exponent: i32,
    pub special: f64,
}

impl From<i128> for Dyadic {
    fn from(integer: i128) -> Self {
        Self { mantissa: integer.into(), exponent: 0, special: 0.0 }
    }
}

impl Dyadic {
    /// For a sum of integers.
    pub fn to_integer(&self) -> Option<i128> {
        (&self.mantissa << self.exponent.max(0)).to_i128()
    }

    /// How many binary digits it may have after the point.
    pub fn places(&self) -> u32 {
        self.exponent.min(0).unsigned_abs()
    }

    /// In units of 2^-`places`, which are at least [its own](Self::places).
    pub fn in_units(self, places: u32) -> BigInt {
        self.mantissa << (self.exponent + places as i32)
    }

    /// `n * squares - sum^2`, which is `n^2` times the variance.
    pub fn spread(n: u64, sum: &Self, squares: &Self) -> Self {
        let exponent = squares.exponent.min(2 * sum.exponent);
        let mantissa = ((&squares.mantissa * n) << (squares.exponent - exponent))
            - (sum.mantissa.pow(2) << (2 * sum.exponent - exponent));
        Self { mantissa, exponent, special: if sum.special == 0.0 { 0.0 } else { f64::NAN } }
    }

    /// This over `divisor`, or the square root of that. Only the result need be in a double's range.
    pub fn divided(&self, divisor: f64, root: bool) -> Result<f64> {
        if self.special != 0.0 {
            return Ok(self.special);
        }
        // Keeps about 100 bits, an even exponent, and in the lowest bit whether anything was dropped.
        let mut dropped = (self.mantissa.bits() as i32 - 100).max(0);
        dropped += (self.exponent + dropped) & 1;
        let inexact = self.mantissa.trailing_zeros().is_some_and(|zeros| zeros < dropped as u64);
        let kept =
            (self.mantissa.magnitude() >> dropped).to_u128().expect("at most 100 bits") | u128::from(inexact);
        let (mut value, mut exponent) = (kept as f64 / divisor, self.exponent + dropped);
        if root {
            (value, exponent) = (value.sqrt(), exponent / 2);
        }
        while exponent != 0 {
            let step = exponent.clamp(-512, 512);
            (value, exponent) = (value * 2f64.powi(step), exponent - step);
        }
        let value = if self.mantissa.sign() == Sign::Minus { -value } else { value };
        if value.is_finite() { Ok(value) } else { Err(Error::Overflow) }
    }
}
