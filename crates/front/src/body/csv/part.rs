//! CSV that is one part of a longer file.
//!
//! The file's [`Conventions`] are an argument here, so a row has the same values, or the same flaw, in whichever part it is
//! read. A peer sees only the part, so [`spelt_out`] leaves it no value to decide.

use arrow::array::RecordBatch;

use super::fields::filled;
use super::saved::{self, Body};
use super::sums::is_labelled;
use super::{Conventions, Kind, Record, Remarks, plain, records};
use crate::body::{BodyError, Reading, as_text};

/// What the rows of this part show. If the file `goes_on`, none of them is its last.
pub fn conventions(body: &[u8], reading: &Reading, goes_on: bool) -> Result<Conventions, BodyError> {
    let mut conventions = Body::of(&String::from_utf8_lossy(body), reading)?.conventions();
    if goes_on {
        conventions.sums.go_on();
    }
    Ok(conventions)
}

/// The rows, and what a person should be told about them.
pub fn decode(
    body: &[u8],
    reading: &Reading,
    file: Conventions,
) -> Result<(RecordBatch, Remarks), BodyError> {
    let text = as_text(body)?;
    if file.has_decimal_points() == Ok(true)
        && !file.sums.has_totals()
        && !records::may_have_odd_lines(text, &reading.schema)
        && let Ok(rows) = plain(text, reading, usize::MAX)
    {
        return Ok((rows, Remarks::new()));
    }
    saved::decode(text, reading, Some(file), usize::MAX)
}

/// The same lines, in which each value that had two readings has only that of the `file`.
pub fn spelt_out(body: &[u8], reading: &Reading, file: Conventions) -> Result<String, BodyError> {
    let text = as_text(body)?;
    let (body, mut spelt, mut copied) = (Body::of(text, reading)?, String::with_capacity(text.len()), 0);
    for record in body.records() {
        for (position, value) in filled(&record.fields) {
            let kind = body.kinds[position];
            if kind.has_two_readings(value)
                && let Ok(plain) = kind.respell(value, || file)
            {
                // Such a value holds no quote, so it is a slice of the text.
                let start = value.as_ptr().addr() - text.as_ptr().addr();
                let fourth_place = if kind == Kind::Number && plain.contains('.') { "0" } else { "" };
                spelt.extend([&text[copied..start], &plain, fourth_place]);
                copied = start + value.len();
            }
        }
    }
    Ok(spelt + &text[copied..])
}

/// The lines that a peer could take for totals, since it sees only this part.
pub fn seeming_totals(body: &[u8], reading: &Reading) -> Result<Vec<usize>, BodyError> {
    let body = Body::of(as_text(body)?, reading)?;
    let (sums, kinds) = (body.conventions().sums, &body.kinds);
    Ok(body
        .records()
        .filter(|it| is_labelled(it, kinds) && sums.are_in(it, kinds))
        .map(|it| it.line)
        .collect())
}

/// The lines that a peer may store as rows of NULLs.
pub fn empty_rows(body: &[u8], reading: &Reading) -> Result<Vec<usize>, BodyError> {
    let body = Body::of(as_text(body)?, reading)?;
    Ok(body.records().filter(Record::may_be_unused).map(|it| it.line).collect())
}
