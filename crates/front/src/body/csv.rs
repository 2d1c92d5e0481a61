//! RFC 4180. It is read by hand because the libraries do not say whether a field was quoted, and that
//! is all that tells an empty string from NULL.

use std::borrow::Cow;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;

use super::column::Value;
use super::rows::Rows;
use super::{BodyError, Flaw, Place, newlines};

pub fn decode(text: &str, schema: &SchemaRef, room: usize) -> Result<RecordBatch, BodyError> {
    let mut rows = Rows::new(schema, newlines(text.as_bytes()), room);
    let mut reader = Reader { rest: text, line: 1, line_ended: false };
    let names =
        (1..).map_while(|position: usize| {
            let name = (!reader.line_ended).then(|| reader.field())?;
            Some(name.and_then(|name| name.ok_or(Flaw::Expected("a header that names the column"))).map_err(
                |flaw| BodyError::Value { place: Place::Line(1), column: position.to_string(), flaw },
            ))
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
            let field = reader.field().map_err(|flaw| rows.blame(place, column, flaw))?;
            if reader.line_ended != (position == last) {
                let expected =
                    if reader.line_ended { "more fields after it" } else { "the line to end here" };
                return Err(rows.blame(place, column, Flaw::Expected(expected)));
            }
            rows.push(place, column, field.as_deref().map_or(Value::Null, Value::Text))?;
        }
        for &column in &header.absent {
            rows.push(place, column, Value::Null)?;
        }
    }
    Ok(rows.finish())
}

struct Reader<'a> {
    rest: &'a str,
    line: usize,
    /// Whether the last field read was the last of its line.
    line_ended: bool,
}

impl<'a> Reader<'a> {
    /// Reads a field and what ends it. `None` is an empty field without quotes.
    #[inline(always)]
    fn field(&mut self) -> Result<Option<Cow<'a, str>>, Flaw> {
        let field = if self.rest.starts_with('"') {
            Some(self.quoted()?)
        } else {
            let end = self.rest.bytes().position(|byte| matches!(byte, b',' | b'\n' | b'\r'));
            let (field, rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
            self.rest = rest;
            (!field.is_empty()).then_some(Cow::Borrowed(field))
        };
        if let Some(rest) = self.rest.strip_prefix(',') {
            (self.rest, self.line_ended) = (rest, false);
        } else if self.rest.is_empty() || self.end_line() {
            self.line_ended = true;
        } else {
            return Err(Flaw::Expected("a comma or the end of the line after the value"));
        }
        Ok(field)
    }

    fn quoted(&mut self) -> Result<Cow<'a, str>, Flaw> {
        let inside = &self.rest[1..];
        let (mut end, mut doubled) = (0, false);
        loop {
            end += inside[end..].find('"').ok_or(Flaw::Expected("a closing quote"))?;
            if !inside[end + 1..].starts_with('"') {
                break;
            }
            (end, doubled) = (end + 2, true);
        }
        let field = &inside[..end];
        self.rest = &inside[end + 1..];
        self.line += newlines(field.as_bytes());
        Ok(if doubled { field.replace("\"\"", "\"").into() } else { field.into() })
    }

    fn end_line(&mut self) -> bool {
        let rest = self.rest.strip_prefix('\n').or_else(|| self.rest.strip_prefix("\r\n"));
        if let Some(rest) = rest {
            (self.rest, self.line) = (rest, self.line + 1);
        }
        rest.is_some()
    }
}
