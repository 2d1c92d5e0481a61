//! The size of a look-up table.

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use catalog::{MAX_LOOKUP_BYTES, lookup_width};
use layout::{Column, Table};

use crate::Error;

/// A string counts its length and one more, and any other value the width of its type. So every row counts.
pub(super) fn size(table: &Table, rows: &RecordBatch) -> u64 {
    let of_column = |(column, values): (&Column, &ArrayRef)| {
        let texts = values.as_string_opt::<i32>().into_iter().flatten().flatten();
        lookup_width(column.ty) * values.len() as u64 + texts.map(str::len).sum::<usize>() as u64
    };
    table.schema.columns().iter().zip(rows.columns()).map(of_column).sum()
}

pub(super) fn full(table: &Table) -> Error {
    Error::TooLarge(format!(
        "the look-up table {} would be over {} MiB and nothing was stored; keep logs in a plain table",
        table.name,
        MAX_LOOKUP_BYTES >> 20
    ))
}
