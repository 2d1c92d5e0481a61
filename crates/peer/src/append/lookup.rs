//! The size of a look-up table.

use arrow::array::{AsArray, RecordBatch};
use catalog::MAX_LOOKUP_BYTES;
use layout::Table;

use crate::Error;

pub(super) fn text_bytes(rows: &RecordBatch) -> u64 {
    let texts = rows.columns().iter().filter_map(|values| values.as_string_opt::<i32>()).flatten().flatten();
    texts.map(|text| text.len() as u64).sum()
}

pub(super) fn full(table: &Table) -> Error {
    Error::TooLarge(format!(
        "the look-up table {} would be over {} MiB or 16,777,216 rows, and nothing was stored; keep logs in a plain table",
        table.name,
        MAX_LOOKUP_BYTES >> 20
    ))
}
