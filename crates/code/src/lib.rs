//! A systematic 10 + 4 Reed-Solomon code over the integers.
//!
//! Parity is an integer combination of the data, with no modulus, so the sum of a parity column is
//! the parity of the data columns' sums. Every square minor of [`MATRIX`] is non-zero, so any ten
//! symbols determine the other four.
//!
//! Decoding does not detect symbols that belong to different codewords: callers must make sure
//! that they decode like with like.

mod decoder;
mod recipe;
mod sieve;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use decoder::Decoder;
pub use recipe::Recipe;
pub use sieve::{Modulus, Sieve, Term};

/// Data symbols in a codeword.
pub const DATA: usize = 10;
/// Parity symbols in a codeword.
pub const PARITY: usize = 4;
/// All the symbols in a codeword.
pub const WIDTH: usize = DATA + PARITY;

/// A data symbol has at most this many bits besides its sign, which leaves parity room in an `i64`.
pub const DATA_BITS: u32 = 56;

/// Parity has at most this many more bits than its data.
pub const PARITY_GROWTH: u32 = 7;

/// A Cauchy matrix, scaled to small entries. Stored parity depends on it, so it can never change.
pub const MATRIX: [[i64; DATA]; PARITY] = [
    [1, 3, 6, 2, 3, 3, 10, 9, 7, 5],
    [2, 3, 4, -8, -4, 12, 5, -6, -7, 15],
    [1, 2, 3, 8, -12, 4, 4, -9, -14, 6],
    [2, -6, -4, 1, 1, 3, -4, 2, 2, 6],
];

/// One of the ten shares that rows are dealt into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slice(pub u8);

impl Slice {
    pub fn all() -> impl Iterator<Item = Slice> + Clone {
        (0..DATA as u8).map(Slice)
    }

    pub fn position(self) -> Position {
        Position(self.0)
    }
}

impl fmt::Display for Slice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A place in a codeword: the ten slices, then the four parities.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position(pub u8);

impl Position {
    pub fn all() -> impl Iterator<Item = Position> + Clone {
        (0..WIDTH as u8).map(Position)
    }

    /// The slice stored here, or `None` for parity.
    pub fn slice(self) -> Option<Slice> {
        (usize::from(self.0) < DATA).then_some(Slice(self.0))
    }

    /// How much of each data symbol this position's symbol contains.
    fn row(self) -> [i64; DATA] {
        match usize::from(self.0).checked_sub(DATA) {
            Some(parity) => MATRIX[parity],
            None => std::array::from_fn(|slice| i64::from(slice == usize::from(self.0))),
        }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    #[error("the symbols do not belong to one codeword")]
    Inconsistent,
    #[error("the symbols are too large to decode in 128 bits")]
    Overflow,
}

/// Appends the four parity symbols of each line of `data` to `parity`.
///
/// # Panics
/// If the vectors differ in length, or a symbol is wider than [`DATA_BITS`].
pub fn encode(data: &[&[i64]; DATA], parity: &mut [Vec<i64>; PARITY]) {
    let bits = |slice: &&[i64]| slice.iter().fold(0, |bits, symbol| bits | (symbol ^ (symbol >> 63)));
    assert!(data.iter().all(|slice| bits(slice) >> DATA_BITS == 0), "a data symbol is too wide");
    let [p0, p1, p2, p3] = parity;
    encode_row::<0>(data, p0);
    encode_row::<1>(data, p1);
    encode_row::<2>(data, p2);
    encode_row::<3>(data, p3);
}

/// The row is a constant so that the multiplications become shifts and additions.
fn encode_row<const ROW: usize>(data: &[&[i64]; DATA], out: &mut Vec<i64>) {
    let lines = recipe::common_len(data);
    let data = data.map(|slice| &slice[..lines]);
    let start = out.len();
    out.resize(start + lines, 0);
    for (line, symbol) in out[start..][..lines].iter_mut().enumerate() {
        *symbol = (0..DATA).map(|slice| MATRIX[ROW][slice] * data[slice][line]).sum();
    }
}
