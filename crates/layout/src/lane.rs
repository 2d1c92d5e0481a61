//! A column as three vectors of integers, each narrow enough for its parity to fit 64 bits.
//!
//! A word is `High * 2^56 + Low`. Low is signed, so High is zero for ordinary values, and a lane of
//! zeros is not stored. NULL and padding are zero in both, so sums need not know of them.

use code::DATA_BITS;
use serde::{Deserialize, Serialize};

use crate::ColumnId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Part {
    /// The low limb of a word, or a string's tag.
    Low,
    /// The high limb of a word, or the strings' heap: the only lane that is not one symbol a line.
    High,
    /// 1 for NULL, or the other way round in a column that was [added](crate::Column::added).
    Null,
}

impl Part {
    pub const ALL: [Part; 3] = [Part::Low, Part::High, Part::Null];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane {
    pub column: ColumnId,
    pub part: Part,
}

impl Lane {
    pub fn of(column: ColumnId) -> [Lane; 3] {
        Part::ALL.map(|part| Lane { column, part })
    }
}

/// The sum of a column's words, from the sums of its two limbs.
pub fn join_sums(low: i128, high: i128) -> Option<i128> {
    high.checked_mul(1 << DATA_BITS)?.checked_add(low)
}

pub fn low_limb(word: i64) -> i64 {
    (word << (64 - DATA_BITS)) >> (64 - DATA_BITS)
}

pub(crate) fn high_limb(word: i64) -> i64 {
    (word >> DATA_BITS) + ((word >> (DATA_BITS - 1)) & 1)
}
