//! The rows of a `COPY FROM`, whose statement says what a body of an append shows: its columns, separator and quoting.
//!
//! Text is then read by the code that reads any other CSV, so the same line gives the same row by either way in.

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;

use super::column::Value;
use super::rows::Rows;
use super::{BodyError, Flaw, Place, Reading, as_text, as_utf8, csv};

/// A signature, no flags, and no extension.
pub const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
/// Older clients end their text with this line.
const END: &str = "\\.";

/// The text that means a value in PostgreSQL's binary form of a column's type.
pub type Spell = fn(&DataType, &[u8]) -> Option<String>;

pub enum Form {
    Text(csv::Told),
    Binary(Spell),
}

/// `names` are those of the columns that each row has.
pub fn decode(
    body: &[u8],
    names: &[String],
    form: &Form,
    reading: &Reading,
    room: usize,
) -> Result<RecordBatch, BodyError> {
    match form {
        Form::Text(told) => {
            // A program's first value may begin with the character that marks a spreadsheet's CSV.
            let is_of_values = told.quoting == csv::Quoting::Backslash && !told.has_header;
            let text = if is_of_values { as_utf8(body)? } else { as_text(body)? };
            csv::decode_as_told(without_end(text), names, told, reading, room)
        }
        Form::Binary(spell) => binary(body, names, *spell, reading, room),
    }
}

fn without_end(text: &str) -> &str {
    let rows = text.trim_end_matches(['\r', '\n']).strip_suffix(END);
    rows.filter(|rows| rows.is_empty() || rows.ends_with('\n')).unwrap_or(text)
}

fn binary(
    body: &[u8],
    names: &[String],
    spell: Spell,
    reading: &Reading,
    room: usize,
) -> Result<RecordBatch, BodyError> {
    let unreadable = |reason: &str| BodyError::Unreadable { format: "a binary COPY", reason: reason.into() };
    let cut_short = || unreadable("it ends within a row");
    let mut rest = body.strip_prefix(BINARY_HEADER).ok_or_else(|| unreadable("it lacks the usual header"))?;
    let mut rows = Rows::new(reading, 0, room);
    let header = rows.header(names.iter().map(Ok), Place::Schema)?;
    for place in (1..).map(Place::Row) {
        // Some clients leave out the mark of the end.
        if matches!(rest, [] | [0xff, 0xff]) {
            break;
        }
        if take(&mut rest).map(u16::from_be_bytes).map(usize::from) != Some(names.len()) {
            return Err(unreadable(&format!("{place} does not have {} values", names.len())));
        }
        rows.admit(1)?;
        for &column in &header.given {
            let text = match u32::from_be_bytes(take(&mut rest).ok_or_else(cut_short)?) {
                u32::MAX => None,
                length => {
                    let bytes = rest.split_off(..length as usize).ok_or_else(cut_short)?;
                    let misfit = || rows.blame(place, column, Flaw::Expected("the binary form of its type"));
                    Some(spell(reading.schema.field(column).data_type(), bytes).ok_or_else(misfit)?)
                }
            };
            rows.push(place, column, text.as_deref().map_or(Value::Null, Value::Text))?;
        }
        header.absent.iter().try_for_each(|&column| rows.push(place, column, Value::Null))?;
    }
    Ok(rows.finish())
}

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}
