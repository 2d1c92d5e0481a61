//! CSV that is one part of a longer file.
//!
//! The file's [`Conventions`] are an argument here, so a row has the same values, or the same flaw, in whichever part it is
//! read. A peer sees only the part, so it is sent the text only if that is plain, and otherwise the rows.

use arrow::array::RecordBatch;

use super::saved::{self, Body};
use super::{Conventions, Remarks, may_be_plain, plain, records};
use crate::body::{BodyError, Reading, as_text};

/// What the rows of this part show. If the file `goes_on`, none of them is its last.
pub fn conventions(body: &[u8], reading: &Reading, goes_on: bool) -> Result<Conventions, BodyError> {
    let mut conventions = Body::of(&String::from_utf8_lossy(body), reading)?.conventions();
    if goes_on {
        conventions.sums.go_on();
    }
    Ok(conventions)
}

/// The rows, and what a person should be told about them. That is `None` if the part is plain, so that a peer would read the
/// same rows from it alone.
pub fn decode(
    body: &[u8],
    reading: &Reading,
    file: Conventions,
) -> Result<(RecordBatch, Option<Remarks>), BodyError> {
    let text = as_text(body)?;
    if may_be_plain(reading)
        && file.has_decimal_points() == Ok(true)
        && !file.sums.has_totals()
        && !records::may_have_odd_lines(text, &reading.schema)
        && let Ok(rows) = plain(text, reading, usize::MAX)
    {
        return Ok((rows, None));
    }
    let (rows, remarks) = saved::decode(&Body::of(text, reading)?, reading, Some(file), usize::MAX)?;
    Ok((rows, Some(remarks)))
}

/// Of a part whose only record does not fit the table.
pub fn may_be_a_header(body: &[u8], reading: &Reading) -> Result<bool, BodyError> {
    let text = String::from_utf8_lossy(body);
    let body = Body::of(&text, reading)?;
    Ok(body.records().any(|record| body.may_be_a_header(&record)))
}
