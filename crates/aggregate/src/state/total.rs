//! A sum of integers that never wraps, at the price of a 64-bit add.

use super::Cell;
use crate::wire::Record;
use crate::{Error, Result};

/// The sum is `high * 2^64 + low`, with both signed, so that `high` is nearly always zero.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Total {
    low: i64,
    pub count: u64,
    high: i64,
}

impl Total {
    pub fn new(sum: i128, count: u64) -> Self {
        let low = sum as i64;
        Self { low, count, high: (sum.wrapping_sub(low.into()) >> 64) as i64 }
    }

    pub fn of(words: &[i64]) -> Self {
        // Halves cannot overflow in fewer than 2^31 rows, so the loop needs no carries and vectorises.
        assert!(words.len() < 1 << 31);
        let (low, high) = words
            .iter()
            .fold((0i64, 0i64), |(low, high), word| (low + (word & 0xffff_ffff), high + (word >> 32)));
        Self::new((i128::from(high) << 32) + i128::from(low), words.len() as u64)
    }

    #[inline]
    pub fn add(&mut self, word: i64) {
        let (low, wrapped) = self.low.overflowing_add(word);
        if wrapped {
            self.high += word.signum();
        }
        self.low = low;
        self.count += 1;
    }

    #[inline]
    pub fn to_double(self) -> f64 {
        self.high as f64 * 2f64.powi(64) + self.low as f64
    }

    pub fn sum(self) -> i128 {
        (i128::from(self.high) << 64).wrapping_add(self.low.into())
    }
}

impl Cell for Total {
    #[inline]
    fn merge(&mut self, other: Self) -> Result<()> {
        let (low, wrapped) = self.low.overflowing_add(other.low);
        let carry = if wrapped { other.low.signum() } else { 0 };
        let Some(high) = self.high.checked_add(other.high).and_then(|high| high.checked_add(carry)) else {
            return Err(Error::Overflow);
        };
        *self = Self { low, count: self.count + other.count, high };
        Ok(())
    }
}

impl Record<3> for Total {
    #[inline]
    fn split(&self) -> [i64; 3] {
        [self.low, self.count as i64, self.high]
    }

    #[inline]
    fn join([low, count, high]: [i64; 3]) -> Self {
        Self { low, count: count as u64, high }
    }
}
