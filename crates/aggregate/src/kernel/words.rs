//! What grouping and measuring add to [`Words`]: names for values that fit no word, hashes, and quick selection.

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array};
use expr::words::{Words, sortable};
use expr::{Source, ValueType, comparable, distinguishable};

use super::group::{Heap, Namer};
use super::text;
use crate::{Error, Result};

/// From an array of any type. Strings, and numbers that are too wide, are given words by `namer`.
pub(crate) fn named_words(array: &ArrayRef, ty: ValueType, namer: &mut impl Namer) -> Result<Words<'static>> {
    if ty.fits_word() {
        return Ok(Words::of_array(array)?.ordered(ty));
    }
    let mut heap = Heap::default();
    let mut values: Vec<i64> = match array.as_string_opt::<i32>() {
        Some(texts) => (0..texts.len()).map(|row| text::word(texts.value(row), &mut heap)).collect(),
        None => {
            // Zigzag, since names are negative.
            let word = |&wide: &i128| {
                i64::try_from(((wide << 1) ^ (wide >> 127)) as u128)
                    .unwrap_or_else(|_| heap.push(&sortable(wide)))
            };
            wides(array)?.values().iter().map(word).collect()
        }
    };
    heap.rename(&mut values, namer);
    Ok(Words { values: values.into(), nulls: array.nulls().cloned() })
}

/// Likewise. Each entry of a dictionary is named once.
pub(crate) fn words_of_source(
    source: Source,
    ty: ValueType,
    namer: &mut impl Namer,
) -> Result<Words<'static>> {
    match source {
        Source::Plain(array) => named_words(&array, ty, namer),
        Source::Coded { codes, dictionary } => Ok(named_words(&dictionary, ty, namer)?.take(codes.values())),
    }
}

/// Wide decimals as they are, and intervals as their lengths.
pub(crate) fn wides(array: &ArrayRef) -> Result<Decimal128Array> {
    distinguishable(array)?;
    comparable(array)?.as_primitive_opt().cloned().ok_or(Error::Mismatch)
}

/// The wide number that a word is, or names.
pub(crate) fn wide(word: i64, named: Option<&[u8]>) -> Result<i128> {
    Ok(match named {
        Some(bytes) => i128::from_be_bytes(bytes.try_into().map_err(|_| Error::Mismatch)?) ^ i128::MIN,
        None => ((word >> 1) ^ -(word & 1)).into(),
    })
}

/// Scrambles a word, one to one. Peers must agree on it: they cut pages and fill sketches by it.
#[inline]
pub(crate) const fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// Where `keep` holds. The tests make bits, and the bits places, with no branch.
#[inline]
pub(crate) fn indices<T: Copy>(values: &[T], keep: impl Fn(T) -> bool) -> Vec<u32> {
    pack::places(&pack::bits_where(values, keep))
}

/// Visits the [`indices`] in order.
#[inline]
pub(crate) fn each_where<T: Copy>(values: &[T], keep: impl Fn(T) -> bool, mut visit: impl FnMut(usize)) {
    let bits =
        |values: &[T]| (0..).zip(values).fold(0, |bits, (bit, &value)| bits | u64::from(keep(value)) << bit);
    let mut visit_all = |first: usize, mut bits: u64| {
        while bits != 0 {
            visit(first + bits.trailing_zeros() as usize);
            bits &= bits - 1;
        }
    };
    let (whole, rest) = values.as_chunks::<64>();
    (0..)
        .step_by(64)
        .zip(whole)
        .for_each(|(first, values)| visit_all(first, pack::word_where(values, &keep)));
    visit_all(whole.len() * 64, bits(rest));
}

/// A column of so many words stays in the cache.
pub(crate) const STRETCH: usize = 1 << 15;

/// Puts `cells[order[i]]` at `i`, in place. No cell may leave its [`STRETCH`].
pub(crate) fn reorder<T: Default>(cells: &mut [T], order: &[u32]) {
    let mut moved = Vec::new();
    for (cells, order) in cells.chunks_mut(STRETCH).zip(order.chunks(STRETCH)) {
        moved.clear();
        moved.extend(order.iter().map(|&from| std::mem::take(&mut cells[from as usize % STRETCH])));
        cells.swap_with_slice(&mut moved);
    }
}
