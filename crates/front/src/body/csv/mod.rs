//! CSV: RFC 4180, and the forms in which people and spreadsheets save it.
//!
//! A body is first read as plain RFC 4180, straight into the columns. Only a body which that refuses, or that has a label of totals, is read by
//! [`saved`]. So the other forms cost a clean body no time, and cannot change what it stores. The second reading gives a
//! plain row the values that the first would, so a file may be cut into appends at any row.

mod fields;
mod layout;
mod names;
pub mod part;
mod quoting;
mod records;
mod saved;
mod spelling;
mod sums;
mod told;

use arrow::array::RecordBatch;
use fields::{Reader, filled};
pub use layout::Layout;
use names::Names;
pub use quoting::{Quoting, split_at_closing_quote};
pub use records::{Record, Records, SUMMARY, SUMMARY_NAMES, Shape};
pub use saved::{Remark, Remarks};
pub use spelling::{Conventions, Kind, is_missing};
pub(crate) use told::{Told, decode_as_told};

use super::column::Value;
use super::rows::Rows;
use super::{BodyError, Flaw, Place, Reading, newlines};

const UNNAMED: Flaw = Flaw::Expected("a header that names the column");
const TOO_FEW: Flaw = Flaw::Expected("more fields after it");
const TOO_MANY: Flaw = Flaw::Expected("the line to end here");
const HEADER_OR_ROW: Flaw = Flaw::Expected("a row, but this line repeats the header");
const TOTALS_OR_ROW: Flaw = Flaw::Expected("a row, but this line may have totals");

pub(super) fn decode(text: &str, reading: &Reading, room: usize) -> Result<RecordBatch, BodyError> {
    if may_be_plain(text, reading) {
        match plain(text, reading, room) {
            Err(BodyError::Value { .. }) => {}
            outcome => return outcome,
        }
    }
    Ok(saved::decode(&saved::Body::of(text, reading)?, reading, None, room)?.0)
}

fn may_be_plain(text: &str, reading: &Reading) -> bool {
    match reading.quoting {
        Quoting::Unsaid | Quoting::Csv => true,
        Quoting::UnsaidForTabs => {
            text.lines().next().is_some_and(|header| header.contains(',') && !header.contains(['\t', '|']))
        }
        Quoting::Backslash | Quoting::None => false,
    }
}

fn plain(text: &str, reading: &Reading, room: usize) -> Result<RecordBatch, BodyError> {
    let mut rows = Rows::new(reading, newlines(text.as_bytes()), room);
    let mut reader = Reader::new(text);
    let names = (0..).map_while(|position| {
        let name = (!reader.line_ended).then(|| reader.field(b',', false))?;
        Some(name.and_then(|name| name.ok_or(UNNAMED)).map_err(|flaw| blame_position(1, position, flaw)))
    });
    let mut written = Vec::new();
    let header = rows.header(names.inspect(|name| written.extend(name.iter().cloned())), Place::Line(1))?;
    let last = header.given.len() - 1;
    if last == 0
        && Layout::of(text, Some(&reading.schema), reading.quoting).is_ok_and(|layout| layout.title_lines > 0)
    {
        return Err(blame_position(1, 0, Flaw::NoHeader));
    }

    let (names, mut named) = (Names::new(written.iter().map(|name| &**name), &reading.schema), Vec::new());
    while !reader.rest.is_empty() {
        // With one column a blank line is a NULL.
        if last > 0 && reader.end_line() {
            continue;
        }
        let place = Place::Line(reader.line);
        let (mut is_header, mut is_empty, mut has_value) = (last > 0, last > 0, false);
        named.clear();
        rows.admit(1)?;
        for (position, &column) in header.given.iter().enumerate() {
            let field = reader.field(b',', false).map_err(|flaw| rows.blame(place, column, flaw))?;
            if reader.line_ended != (position == last) {
                return Err(rows.blame(place, column, if reader.line_ended { TOO_FEW } else { TOO_MANY }));
            }
            rows.push(place, column, field.as_deref().map_or(Value::Null, Value::Text))?;
            if !has_value && let Some((_, first)) = filled(std::slice::from_ref(&field)).next() {
                has_value = true;
                if records::is_label_of_totals(first) {
                    return Err(rows.blame(place, column, TOTALS_OR_ROW));
                }
            }
            is_empty &= field.is_none();
            is_header = is_header && repeats(field.as_deref(), &written[position]);
            if named.len() == position {
                named.extend(field.as_deref().and_then(|text| names.place_of(text)));
            }
        }
        if names.are_another_header(&named) {
            return Err(rows.blame(place, header.given[0], Flaw::SecondHeader));
        }
        if is_empty {
            return Err(rows.blame(place, header.given[0], Flaw::EmptyRow));
        }
        if is_header {
            return Err(rows.blame(place, header.given[0], HEADER_OR_ROW));
        }
        for &column in &header.absent {
            rows.push(place, column, Value::Null)?;
        }
    }
    Ok(rows.finish())
}

/// A file that was joined to another still begins with its byte order mark.
fn repeats(field: Option<&str>, name: &str) -> bool {
    field.is_some_and(|field| field.strip_prefix('\u{feff}').map_or(field, |it| it.trim_matches('"')) == name)
}

/// For a field that belongs to no column. `position` counts from 0.
fn blame_position(line: usize, position: usize, flaw: Flaw) -> BodyError {
    BodyError::Value { place: Place::Line(line), column: (position + 1).to_string(), flaw }
}
