//! The digest that tells a producer's retry from other rows under the same sequence.
//!
//! It covers the number of rows, and each column's number, values and NULLs, in the order of the rows. A column that is all
//! NULL is left out, so the digest stays the same when the table gets another column.
//!
//! The catalog stores digests, so the function must never change. It hashes the buffers that Arrow's builders would make
//! of the values. An array's own buffers may also hold the rest of a longer array, and anything at all under a NULL.

use std::borrow::Cow;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::buffer::BooleanBuffer;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One digest for each column: that of the rows without the later columns. So the last is that of all their values.
pub(super) fn by_column(rows: RecordBatch) -> Vec<u64> {
    let add = |digest: &mut u64, (number, column)| {
        *digest = with_column(*digest, number, column);
        Some(*digest)
    };
    (0..).zip(rows.columns()).scan(rows.num_rows() as u64, add).collect()
}

/// The last of these digests, together with how many columns it is of.
pub(super) fn with_width(by_column: &[u64]) -> u64 {
    by_column.last().map_or(0, |&last| xxh3_64_with_seed(&(by_column.len() as u64).to_le_bytes(), last))
}

fn with_column(mut digest: u64, number: u32, column: &ArrayRef) -> u64 {
    let mut mix = |bytes: &[u8]| digest = xxh3_64_with_seed(bytes, digest);
    if column.null_count() < column.len() {
        mix(&number.to_le_bytes());
        let valid = column.nulls().filter(|nulls| nulls.null_count() > 0).map(|nulls| nulls.inner());
        let missing = valid.map(|valid| !valid);
        let mut null_rows = missing.iter().flat_map(BooleanBuffer::set_indices);
        if let Some(booleans) = column.as_boolean_opt() {
            mix(&packed(&valid.map_or_else(|| booleans.values().clone(), |valid| booleans.values() & valid)));
        } else if let Some(strings) = column.as_string_opt::<i32>() {
            let is_plain =
                strings.value_offsets()[0] == 0 && null_rows.all(|row| strings.value_length(row) == 0);
            let strings = if is_plain { strings.clone() } else { StringArray::from_iter(strings) };
            mix(strings.offsets().inner().inner());
            mix(&strings.value_data()[..strings.value_offsets()[strings.len()] as usize]);
        } else {
            let data = column.to_data();
            let width = data.data_type().primitive_width().expect("a table's other types have a fixed width");
            let mut values = Cow::from(&data.buffers()[0][data.offset() * width..][..data.len() * width]);
            for place in null_rows.map(|row| row * width..(row + 1) * width) {
                if values[place.clone()].iter().any(|&byte| byte != 0) {
                    values.to_mut()[place].fill(0);
                }
            }
            mix(&values);
        }
        valid.into_iter().for_each(|valid| mix(&packed(valid)));
    }
    digest
}

/// From the first bit of a byte on, and with zeros after the last.
fn packed(bits: &BooleanBuffer) -> Vec<u8> {
    bits.bit_chunks().iter_padded().flat_map(u64::to_le_bytes).take(bits.len().div_ceil(8)).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;
    use std::sync::Arc;

    use arrow::array::{BooleanArray, Int32Array, new_null_array};
    use arrow::compute::nullif;
    use arrow::datatypes::DataType;

    use super::*;

    fn digest(columns: impl IntoIterator<Item = ArrayRef>) -> u64 {
        let rows = RecordBatch::try_from_iter(columns.into_iter().map(|column| ("c", column))).unwrap();
        by_column(rows).pop().unwrap()
    }

    fn columns(rows: Range<i32>, is_null: fn(i32) -> bool) -> [ArrayRef; 3] {
        let values = || rows.clone().map(|row| Some(row).filter(|&row| !is_null(row)));
        [
            Arc::new(Int32Array::from_iter(values())),
            Arc::new(BooleanArray::from_iter(values().map(|it| Some(it? % 3 == 0)))),
            Arc::new(StringArray::from_iter(values().map(|it| Some(it?.to_string())))),
        ]
    }

    #[test]
    fn the_same_rows_have_one_digest_however_they_lie_in_memory() {
        let is_null = |row| row % 7 == 0;
        let mask = BooleanArray::from_iter((0..200).map(|row| Some(is_null(row))));
        let all = columns(0..200, |_| false).map(|column| nullif(&column, &mask).unwrap());
        for rows in [0..200, 0..9, 1..7, 3..150, 64..128] {
            let cut = all.iter().map(|column| column.slice(rows.start as usize, rows.len()));
            assert_eq!(digest(cut), digest(columns(rows.clone(), is_null)), "{rows:?}");
        }
    }

    #[test]
    fn other_rows_have_other_digests_but_another_column_of_nulls_changes_nothing() {
        let ints = |values: [Option<i32>; 2]| Arc::new(Int32Array::from_iter(values)) as ArrayRef;
        let texts = |values: [Option<&str>; 2]| Arc::new(StringArray::from_iter(values)) as ArrayRef;
        let (first, nulls) = (ints([Some(0), Some(1)]), new_null_array(&DataType::Int32, 2));
        let batches = [
            vec![first.clone()],
            vec![nulls.clone(), first.clone()],
            vec![ints([Some(1), Some(0)])],
            vec![ints([None, Some(1)])],
            vec![nulls.clone()],
            vec![nulls.slice(0, 1)],
            vec![texts([Some("ab"), Some("")])],
            vec![texts([Some("a"), Some("b")])],
            vec![texts([Some("ab"), None])],
        ];
        assert_eq!(BTreeSet::from(batches.clone().map(digest)).len(), batches.len());
        assert_eq!(digest([first.clone(), nulls]), digest([first]));
    }
}
