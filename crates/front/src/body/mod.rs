//! Turns an append's body into a batch of the table's schema, or says which line and column is wrong.
//!
//! A value is stored exactly as it was sent or the whole body is refused: nothing wraps or rounds, save
//! that a double is the nearest one and a time is cut to the microsecond. Every format feeds the same
//! [`rows::Rows`], so they agree on what a value means and share one bound on memory.
//!
//! Parquet is not read here. [`parquet`] turns it into an Arrow stream first, in a process of its own.

mod column;
mod compression;
pub(crate) mod copied;
pub mod csv;
mod dates;
mod frame_index;
mod inflating;
mod ipc;
mod json;
pub mod json_array;
pub mod parquet;
mod reading;
mod rows;
#[cfg(test)]
mod tests;
pub mod text;

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use arrow::array::RecordBatch;
use bytes::Bytes;
pub use compression::Compression;
pub use frame_index::FrameIndex;
pub use ipc::{check_meaning, little_endian};
use layout::{MAX_ROWS, MAX_STRING_BYTES};
pub use reading::{EmptyRows, Epoch, Ignored, Reading};

/// The longest body, also once it is decompressed.
pub const MAX_BODY_BYTES: usize = 64 << 20;
/// The most that one append's rows may take in memory, however small its body.
const MAX_DECODED_BYTES: usize = 128 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Csv,
    Ndjson,
    Arrow,
}

/// Where a bad row is, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Line(usize),
    /// Binary formats have no lines.
    Row(usize),
    Schema,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Line(line) => write!(f, "line {line}"),
            Self::Row(row) => write!(f, "row {row}"),
            Self::Schema => f.write_str("the body's schema"),
        }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BodyError {
    #[error("{place}, column {column}: {flaw}; {}", flaw.remedy())]
    Value { place: Place, column: String, flaw: Flaw },
    #[error("the body cannot be read as {format}: {reason}")]
    Unreadable { format: &'static str, reason: String },
    #[error("the rows take over {} MiB in memory, or are over {MAX_ROWS}; send them in smaller appends", MAX_DECODED_BYTES >> 20)]
    TooLarge,
    /// Only from [`decode_within`].
    #[error("the rows take more memory than was set aside for them")]
    NeedsRoom,
    #[error("the body unpacks to over {} MiB; send less at a time", MAX_BODY_BYTES >> 20)]
    UnpacksTooLarge,
}

/// What is wrong with one value. It never quotes the value, lest a record end up in somebody's log.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("a value is required, as the column is NOT NULL")]
    Null,
    #[error("expected {0}")]
    Expected(&'static str),
    #[error("the value is out of range for the column's type")]
    OutOfRange,
    #[error("the value has more decimal places than the column's type")]
    Inexact,
    #[error("the string is over {MAX_STRING_BYTES} bytes long")]
    TooLong,
    #[error("the table has no such column")]
    Unknown,
    #[error(
        "expected a header that names the table's columns, separated by commas, semicolons, tabs or bars"
    )]
    NoHeader,
    #[error("the day or the month may come first, so write the date as 2027-01-04")]
    DayOrMonth,
    #[error("the mark may set off decimals or thousands, so write the number as 1234 or 1.2340")]
    DecimalsOrThousands,
    #[error(
        "the number does not show its unit, so write a timestamp such as 2027-01-04 09:15:00, or give `epoch` as s, ms, us or ns"
    )]
    NoUnit,
    #[error("this empty row may be a spreadsheet's unused line, or a row of NULLs")]
    EmptyRow,
    #[error("this line may be a second header, with other columns or another order")]
    SecondHeader,
    #[error("a quote or a backslash in this value may be part of its text, or not")]
    QuotingUnsaid,
    #[error("this empty field is the empty string if COPY wrote it, and NULL if a spreadsheet or pandas did")]
    EmptyText,
    #[error(
        "this index of a data frame is kept as a range, which has another number of values than there are rows"
    )]
    IndexOfOtherRows,
    #[error("the column is given twice")]
    Repeated,
    #[error("Arrow's {0} cannot be stored")]
    Type(String),
}

impl Flaw {
    /// For the sender of an append.
    fn remedy(&self) -> &'static str {
        match self {
            Self::EmptyRow => {
                "delete it, use `shardcount load`, or send a row of NULLs as `{}` in NDJSON or as Arrow"
            }
            Self::IndexOfOtherRows => "call reset_index() before writing the frame, or ignore that name",
            Self::SecondHeader => "send each part by itself, or send such a row as NDJSON",
            Self::QuotingUnsaid | Self::EmptyText => {
                "add `quoting=csv` for a spreadsheet's quotes, `quoting=backslash` for COPY's escapes, or `quoting=none`"
            }
            _ => "correct it and send the append again",
        }
    }
}

/// Hostile bytes make this fail, but never panic or exhaust memory.
pub fn decode(format: Format, body: &Bytes, reading: &Reading) -> Result<RecordBatch, BodyError> {
    decode_within(format, vec![body.clone()], reading, usize::MAX)
}

/// Like [`decode`], but stops once the rows would take more than `room` bytes to hold and to encode. A body of a few
/// bytes can stand for millions of rows, or for hundreds of columns that it leaves out.
///
/// Only Arrow may come in several `parts`, each of whole messages. They are dropped as they are read.
pub fn decode_within(
    format: Format,
    parts: Vec<Bytes>,
    reading: &Reading,
    room: usize,
) -> Result<RecordBatch, BodyError> {
    match format {
        Format::Csv => csv::decode(as_text(&parts[0])?, reading, room),
        Format::Ndjson => json::decode(as_text(&parts[0])?, reading, room),
        // The library asserts much of what it should check.
        Format::Arrow => catch_unwind(AssertUnwindSafe(|| ipc::decode(parts, reading, room)))
            .unwrap_or_else(|_| Err(ipc::unreadable("its buffers do not fit its schema"))),
    }
}

fn as_text(body: &[u8]) -> Result<&str, BodyError> {
    as_utf8(body).map(|text| text.strip_prefix('\u{feff}').unwrap_or(text))
}

fn as_utf8(body: &[u8]) -> Result<&str, BodyError> {
    str::from_utf8(body).map_err(|error| {
        let before = &body[..error.valid_up_to()];
        let start = memchr::memrchr(b'\n', before).map_or(0, |newline| newline + 1);
        BodyError::Value {
            place: Place::Line(newlines(before) + 1),
            column: format!("at byte {}", before.len() - start + 1),
            flaw: Flaw::Expected("UTF-8"),
        }
    })
}

fn newlines(bytes: &[u8]) -> usize {
    memchr::memchr_iter(b'\n', bytes).count()
}
