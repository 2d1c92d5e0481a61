//! CSV: RFC 4180, and the forms in which people and spreadsheets save it.
//!
//! A body is first read as plain RFC 4180, straight into the columns. Only a body which that refuses is read again, by
//! [`saved`]. So the other forms cost a clean body no time, and cannot change what it stores. The second reading gives a
//! plain row the values that the first would, so a file may be cut into appends at any row.

mod fields;
mod layout;
mod records;
mod saved;
mod spelling;

use arrow::array::RecordBatch;
use fields::Reader;
pub use layout::Layout;
pub use records::{Record, Records, SUMMARY, SUMMARY_NAMES, Shape};
pub use saved::{Remark, Remarks};
pub use spelling::{Conventions, Kind, is_missing};

use super::column::Value;
use super::rows::Rows;
use super::{BodyError, Flaw, Place, Reading, as_text, newlines};

const UNNAMED: Flaw = Flaw::Expected("a header that names the column");
const TOO_FEW: Flaw = Flaw::Expected("more fields after it");
const TOO_MANY: Flaw = Flaw::Expected("the line to end here");

pub(super) fn decode(text: &str, reading: &Reading, room: usize) -> Result<RecordBatch, BodyError> {
    match plain(text, reading, room) {
        Err(BodyError::Value { .. }) => Ok(saved::decode(text, reading, room)?.0),
        outcome => outcome,
    }
}

/// The rows that [`super::decode`] gives, and what a person should be told about them.
pub fn decode_with_remarks(body: &[u8], reading: &Reading) -> Result<(RecordBatch, Remarks), BodyError> {
    let text = as_text(body)?;
    if !records::may_have_odd_lines(text)
        && let Ok(rows) = plain(text, reading, usize::MAX)
    {
        return Ok((rows, Remarks::new()));
    }
    saved::decode(text, reading, usize::MAX)
}

fn plain(text: &str, reading: &Reading, room: usize) -> Result<RecordBatch, BodyError> {
    let mut rows = Rows::new(reading, newlines(text.as_bytes()), room);
    let mut reader = Reader::new(text);
    let names = (0..).map_while(|position| {
        let name = (!reader.line_ended).then(|| reader.field(b',', false))?;
        Some(name.and_then(|name| name.ok_or(UNNAMED)).map_err(|flaw| blame_position(1, position, flaw)))
    });
    let header = rows.header(names, Place::Line(1))?;
    let last = header.given.len() - 1;

    while !reader.rest.is_empty() {
        // With one column a blank line is a NULL.
        if last > 0 && reader.end_line() {
            continue;
        }
        let place = Place::Line(reader.line);
        rows.admit(1)?;
        for (position, &column) in header.given.iter().enumerate() {
            let field = reader.field(b',', false).map_err(|flaw| rows.blame(place, column, flaw))?;
            if reader.line_ended != (position == last) {
                return Err(rows.blame(place, column, if reader.line_ended { TOO_FEW } else { TOO_MANY }));
            }
            rows.push(place, column, field.as_deref().map_or(Value::Null, Value::Text))?;
        }
        for &column in &header.absent {
            rows.push(place, column, Value::Null)?;
        }
    }
    Ok(rows.finish())
}

/// For a field that belongs to no column. `position` counts from 0.
fn blame_position(line: usize, position: usize, flaw: Flaw) -> BodyError {
    BodyError::Value { place: Place::Line(line), column: (position + 1).to_string(), flaw }
}
