//! A sampling rate.

use serde::{Deserialize, Serialize};

use crate::counters::Loss;

/// An exporter looked at so many packets `of` so many.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rate {
    taken: u64,
    of: u64,
}

impl Rate {
    pub fn new(taken: u64, of: u64) -> Option<Self> {
        (1..=of).contains(&taken).then_some(Self { taken, of })
    }

    /// Whether [`Self::new`] could have made it.
    pub fn is_sound(self) -> bool {
        Self::new(self.taken, self.of).is_some()
    }

    pub fn one_in(packets: impl Into<u64>) -> Option<Self> {
        Self::new(1, packets.into())
    }

    /// Of a sample of this sample.
    pub fn then(self, next: Self) -> Option<Self> {
        let [taken, of] =
            [(self.taken, next.taken), (self.of, next.of)].map(|(a, b)| u128::from(a) * u128::from(b));
        let surplus = u64::BITS.saturating_sub(of.leading_zeros());
        Self::new((taken >> surplus) as u64, (of >> surplus) as u64)
    }

    /// Allows for the rounding of a rate that was sent as a probability.
    pub fn agrees_with(self, other: Self) -> bool {
        let [this, other] = [self, other].map(|rate| rate.of as f64 / rate.taken as f64);
        (this / other - 1.0).abs() < 1e-6
    }

    /// What a sampled count stands for, to the nearest whole number.
    pub fn scale<T: TryFrom<u128>>(self, count: u64) -> Result<T, Loss> {
        let [count, taken, of] = [count, self.taken, self.of].map(u128::from);
        ((count * of + taken / 2) / taken).try_into().or(Err(Loss::Malformed))
    }
}
