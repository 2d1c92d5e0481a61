//! Solves the code for one set of ten positions, exactly, by Cramer's rule.

use crate::{DATA, DATA_BITS, Error, MATRIX, PARITY, PARITY_GROWTH, Position, Recipe, WIDTH};

/// Recovers any symbol of a codeword from the symbols at ten given positions.
#[derive(Clone, Debug)]
pub struct Decoder {
    /// Data symbol `s` is `inverse[s]` times the inputs, over `determinant`.
    inverse: [[i64; DATA]; DATA],
    determinant: i64,
}

impl Decoder {
    /// Inputs to the other methods come in the order of `from`.
    ///
    /// # Panics
    /// Unless the positions are distinct and below [`WIDTH`].
    pub fn new(from: [Position; DATA]) -> Decoder {
        let mut input_at = [None; WIDTH];
        for (input, position) in from.iter().enumerate() {
            assert!(input_at[usize::from(position.0)].replace(input).is_none(), "a position is repeated");
        }
        let lost: Vec<usize> = (0..DATA).filter(|&slice| input_at[slice].is_none()).collect();
        let parities: Vec<usize> = (0..PARITY).filter(|&row| input_at[DATA + row].is_some()).collect();
        let determinant = minor(&parities, &lost);

        let mut inverse = [[0; DATA]; DATA];
        let known = || (0..DATA).filter_map(|slice| Some((slice, input_at[slice]?)));
        for (slice, input) in known() {
            inverse[slice][input] = determinant;
        }
        for (l, &slice) in lost.iter().enumerate() {
            for (p, &row) in parities.iter().enumerate() {
                let cofactor = sign(l + p) * minor(&without(&parities, p), &without(&lost, l));
                inverse[slice][input_at[DATA + row].expect("the parity is an input")] = cofactor;
                for (other, input) in known() {
                    inverse[slice][input] -= cofactor * MATRIX[row][other];
                }
            }
        }
        Decoder { inverse, determinant }
    }

    /// How to combine the inputs into the symbol at `target`.
    pub fn recipe(&self, target: Position) -> Recipe {
        self.combine(target.row(), DATA_BITS + if target.slice().is_some() { 0 } else { PARITY_GROWTH })
    }

    /// The sum of the ten data values.
    pub fn total(&self, inputs: &[i128; DATA]) -> Result<i128, Error> {
        self.combine([1; DATA], DATA_BITS + PARITY_GROWTH).apply(inputs)
    }

    /// The ten data values, by slice.
    pub fn values(&self, inputs: &[i128; DATA]) -> Result<[i128; DATA], Error> {
        let mut values = [0; DATA];
        for (value, position) in values.iter_mut().zip(Position::all()) {
            *value = self.recipe(position).apply(inputs)?;
        }
        Ok(values)
    }

    /// Checks an eleventh symbol against the ten. It fails if exactly one of the eleven is wrong.
    pub fn check(&self, inputs: &[i128; DATA], position: Position, surplus: i128) -> Result<(), Error> {
        if self.recipe(position).apply(inputs)? == surplus { Ok(()) } else { Err(Error::Inconsistent) }
    }

    /// Appends the symbols at `target` to `out`, line by line.
    pub fn rebuild(&self, target: Position, inputs: &[&[i64]; DATA], out: &mut Vec<i64>) {
        self.recipe(target).rebuild(inputs, out);
    }

    fn combine(&self, of_data: [i64; DATA], bits: u32) -> Recipe {
        let weight = |input| (0..DATA).map(|slice| of_data[slice] * self.inverse[slice][input]).sum();
        Recipe::new(std::array::from_fn(weight), self.determinant, bits)
    }
}

/// The determinant of these rows and columns of the matrix: at most four of each.
fn minor(rows: &[usize], columns: &[usize]) -> i64 {
    let Some((&row, rest)) = rows.split_first() else { return 1 };
    (0..columns.len()).map(|c| sign(c) * MATRIX[row][columns[c]] * minor(rest, &without(columns, c))).sum()
}

fn sign(exponent: usize) -> i64 {
    if exponent.is_multiple_of(2) { 1 } else { -1 }
}

fn without(items: &[usize], index: usize) -> Vec<usize> {
    [&items[..index], &items[index + 1..]].concat()
}
