//! CSV that is one part of a longer file.
//!
//! The file's [`Layout`] and [`Conventions`] are arguments here, so a row has the same values, or the same flaw, in whichever part it is
//! read. A peer sees only the part, so it is sent the text only if that is plain, and otherwise the rows.

use arrow::array::RecordBatch;

use super::saved::{self, Body};
use super::{Conventions, Layout, Remarks, may_be_plain, plain, records};
use crate::body::{BodyError, Reading, as_text};

/// A part begins with the file's header, whatever the row below that looks like.
fn body_of<'a>(text: &'a str, layout: &Layout, reading: &Reading) -> Result<Body<'a>, BodyError> {
    Body::with(
        text,
        Layout::at((0, layout.separator), text, Some(&reading.schema), reading.quoting)?,
        reading,
    )
}

/// What the rows of this part show. If the file `goes_on`, none of them is its last.
pub fn conventions(
    body: &[u8],
    layout: &Layout,
    reading: &Reading,
    goes_on: bool,
) -> Result<Conventions, BodyError> {
    let mut conventions = body_of(&String::from_utf8_lossy(body), layout, reading)?.conventions();
    if goes_on {
        conventions.sums.go_on();
    }
    Ok(conventions)
}

/// The rows, and what a person should be told about them. That is `None` if the part is plain, so that a peer would read the
/// same rows from it alone.
pub fn decode(
    body: &[u8],
    layout: &Layout,
    reading: &Reading,
    file: Conventions,
) -> Result<(RecordBatch, Option<Remarks>), BodyError> {
    let text = as_text(body)?;
    if may_be_plain(text, reading)
        && file.has_decimal_points() == Ok(true)
        && !file.sums.has_totals()
        && !records::may_have_odd_lines(text, &reading.schema)
        && let Ok(rows) = plain(text, reading, usize::MAX)
    {
        return Ok((rows, None));
    }
    let (rows, remarks) = saved::decode(&body_of(text, layout, reading)?, reading, Some(file), usize::MAX)?;
    Ok((rows, Some(remarks)))
}

/// Of a part whose only record does not fit the table.
pub fn may_be_a_header(body: &[u8], layout: &Layout, reading: &Reading) -> Result<bool, BodyError> {
    let text = String::from_utf8_lossy(body);
    let body = body_of(&text, layout, reading)?;
    Ok(body.records().any(|record| body.may_be_a_header(&record)))
}
