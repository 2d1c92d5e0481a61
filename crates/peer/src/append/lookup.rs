//! The size of a look-up table.

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use catalog::MAX_LOOKUP_BYTES;
use layout::{Column, Table, Type};

use crate::Error;

/// A string counts its length and one more, and any other value the width of its type. So every row counts.
pub(super) fn size(table: &Table, rows: &RecordBatch) -> u64 {
    let of_column = |(column, values): (&Column, &ArrayRef)| {
        let width = match column.ty {
            Type::Boolean | Type::Varchar => 1,
            Type::SmallInt => 2,
            Type::Int | Type::Date => 4,
            Type::BigInt | Type::Decimal { .. } | Type::Double | Type::Timestamp => 8,
        };
        let texts = values.as_string_opt::<i32>().into_iter().flatten().flatten();
        (width * values.len() + texts.map(str::len).sum::<usize>()) as u64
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
