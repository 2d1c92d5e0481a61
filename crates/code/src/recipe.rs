//! One symbol as a rational combination of ten others.
//!
//! The division is known to be exact, so it needs no divide instruction. Write the divisor as
//! `odd << shift`. Multiplying by the inverse of `odd` modulo 2^64 leaves `symbol << shift`,
//! whatever wrapped on the way, and that is the symbol if it fits 64 bits. No divisor has more than
//! seven factors of two, so a data symbol always does. For parity, which may not, the sum is
//! taken in 128 bits and shifted first.

use crate::{DATA, Error};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipe {
    weights: [i64; DATA],
    /// Positive, and in lowest terms with the weights.
    divisor: i64,
    /// The most bits that the symbol can have, besides its sign.
    bits: u32,
}

impl Recipe {
    pub(crate) fn new(weights: [i64; DATA], divisor: i64, bits: u32) -> Recipe {
        assert!(divisor != 0, "the code has a singular minor");
        let common = weights.iter().fold(divisor.abs(), |common, weight| gcd(common, weight.abs()));
        let common = common * divisor.signum();
        Recipe { weights: weights.map(|weight| weight / common), divisor: divisor / common, bits }
    }

    /// What to multiply an input by, for partial sums that are added up elsewhere.
    pub fn weight(&self, input: usize) -> i64 {
        self.weights[input]
    }

    /// The weighted sum of all ten inputs is the symbol times this.
    pub fn divisor(&self) -> i64 {
        self.divisor
    }

    /// Turns the weighted sum of all ten inputs into the symbol.
    pub fn divide(&self, sum: i128) -> Result<i128, Error> {
        let divisor = i128::from(self.divisor);
        let quotient = sum / divisor;
        if quotient * divisor == sum { Ok(quotient) } else { Err(Error::Inconsistent) }
    }

    pub(crate) fn apply(&self, inputs: &[i128; DATA]) -> Result<i128, Error> {
        let mut terms = inputs.iter().zip(self.weights);
        let sum =
            terms.try_fold(0i128, |sum, (input, weight)| sum.checked_add(input.checked_mul(weight.into())?));
        self.divide(sum.ok_or(Error::Overflow)?)
    }

    /// Appends the symbol of each line to `out`.
    ///
    /// # Panics
    /// If the inputs differ in length.
    pub fn rebuild(&self, inputs: &[&[i64]; DATA], out: &mut Vec<i64>) {
        let lines = common_len(inputs);
        let inputs = inputs.map(|input| &input[..lines]);
        let start = out.len();
        out.resize(start + lines, 0);
        let out = out[start..][..lines].iter_mut().enumerate();

        let shift = self.divisor.trailing_zeros();
        let inverse = inverse_of_odd(self.divisor >> shift);
        if self.bits + shift < i64::BITS {
            let weights = self.weights.map(|weight| weight.wrapping_mul(inverse));
            for (line, symbol) in out {
                let terms = (0..DATA).map(|i| weights[i].wrapping_mul(inputs[i][line]));
                *symbol = terms.fold(0, i64::wrapping_add) >> shift;
            }
        } else {
            for (line, symbol) in out {
                let sum: i128 =
                    (0..DATA).map(|i| i128::from(self.weights[i]) * i128::from(inputs[i][line])).sum();
                *symbol = ((sum >> shift) as i64).wrapping_mul(inverse);
            }
        }
    }
}

pub(crate) fn common_len(vectors: &[&[i64]; DATA]) -> usize {
    let len = vectors[0].len();
    assert!(vectors.iter().all(|vector| vector.len() == len), "the vectors differ in length");
    len
}

/// Newton's iteration: an odd number is its own inverse to 3 bits, and each step doubles that.
fn inverse_of_odd(odd: i64) -> i64 {
    (0..5).fold(odd, |inverse, _| inverse.wrapping_mul(2i64.wrapping_sub(odd.wrapping_mul(inverse))))
}

fn gcd(a: i64, b: i64) -> i64 {
    if b == 0 { a } else { gcd(b, a % b) }
}
