//! Sampling rates, and the choice between what an exporter says and what the operator says.

use serde::{Deserialize, Serialize};

use crate::counters::Loss;

/// An exporter looked at so many packets `of` so many.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rate {
    taken: u64,
    of: u64,
}

impl Rate {
    pub const UNSAMPLED: Self = Self { taken: 1, of: 1 };

    pub fn new(taken: u64, of: u64) -> Option<Self> {
        (1..=of).contains(&taken).then_some(Self { taken, of })
    }

    pub fn one_in(packets: impl Into<u64>) -> Option<Self> {
        Self::new(1, packets.into())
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

/// What an exporter has said of a flow's sampling.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Announced {
    Rate(Rate),
    /// There are signs that the flow is sampled, and no rate that can be trusted.
    Unknown,
    /// There is no such sign, but the exporter may have given one before the listener first heard it.
    NothingYet,
    Nothing,
}

/// A listener's `sampling` and `default_sampling` for one exporter.
#[derive(Clone, Copy, Default)]
pub struct Given {
    pub always: Option<Rate>,
    pub by_default: Option<Rate>,
}

impl Given {
    pub fn is_empty(self) -> bool {
        self.always.or(self.by_default).is_none()
    }

    pub fn rate(self, announced: Announced) -> Result<Rate, Loss> {
        let rate = self.always.or(match announced {
            Announced::Rate(rate) => Some(rate),
            Announced::Unknown => self.by_default,
            Announced::Nothing | Announced::NothingYet => self.by_default.or(Some(Rate::UNSAMPLED)),
        });
        rate.ok_or(Loss::NoRate)
    }
}
