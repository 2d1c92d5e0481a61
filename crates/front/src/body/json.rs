//! One JSON object a line, or an array of them. Values are taken as their source text, so no number passes through a double.

use std::borrow::Cow;
use std::fmt;
use std::io::read_to_string;

use arrow::array::RecordBatch;
use serde::de::{self, Deserializer as _, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::column::Value;
use super::json_array::{ArrayLines, Strings, is_array};
use super::rows::{ALL_IGNORED, IGNORED, Rows};
use super::{BodyError, Flaw, Place, Reading, newlines};

pub fn decode(text: &str, reading: &Reading, room: usize) -> Result<RecordBatch, BodyError> {
    if !is_array(text.as_bytes()) {
        return decode_lines(text, reading, room);
    }
    let lines = read_to_string(ArrayLines::new(text.as_bytes()))
        .map_err(|error| BodyError::Unreadable { format: "JSON", reason: error.to_string() })?;
    decode_lines(&lines, reading, room)
}

fn decode_lines(text: &str, reading: &Reading, room: usize) -> Result<RecordBatch, BodyError> {
    let rows = Rows::new(reading, newlines(text.as_bytes()) + 1, room);
    let mut objects = Objects {
        rows,
        line: 0,
        given_on: vec![0; reading.schema.fields().len()],
        ignored_on: 0,
        refusal: None,
    };
    for line in text.lines() {
        objects.line += 1;
        if !line.trim_ascii().is_empty() {
            objects.read(line)?;
        }
    }
    Ok(objects.rows.finish())
}

struct Objects {
    rows: Rows,
    line: usize,
    /// The last line that gave each column a value.
    given_on: Vec<usize>,
    /// The last line that had a key to ignore.
    ignored_on: usize,
    /// Serde carries only its own errors, so ours waits here.
    refusal: Option<BodyError>,
}

impl Objects {
    fn read(&mut self, line: &str) -> Result<(), BodyError> {
        let place = Place::Line(self.line);
        self.rows.admit(1)?;
        let mut parser = serde_json::Deserializer::from_str(line);
        parser.deserialize_map(&mut *self).and_then(|()| parser.end()).map_err(|error| {
            self.refusal.take().unwrap_or_else(|| BodyError::Value {
                place,
                column: format!("at byte {}", error.column()),
                flaw: syntax_flaw(line, error.column()),
            })
        })?;
        if self.ignored_on == self.line && !self.given_on.contains(&self.line) {
            return Err(self.rows.blame(place, IGNORED, ALL_IGNORED));
        }
        for (column, &line) in self.given_on.iter().enumerate() {
            if line != self.line {
                self.rows.push(place, column, Value::Null)?;
            }
        }
        Ok(())
    }

    /// Returns the column that the next key is likely to name.
    fn set(&mut self, key: &str, guess: usize, source: &str) -> Result<usize, BodyError> {
        let place = Place::Line(self.line);
        let column = self.rows.find(key, guess, place)?;
        if column == IGNORED {
            self.ignored_on = self.line;
            return Ok(guess);
        }
        let blame = |flaw| self.rows.blame(place, column, flaw);
        if std::mem::replace(&mut self.given_on[column], self.line) == self.line {
            return Err(blame(Flaw::Repeated));
        }
        let text;
        let value = match source.as_bytes()[0] {
            b'n' => Value::Null,
            b'"' => {
                text = unquote(source).map_err(|_| blame(Flaw::Expected("valid escapes")))?;
                Value::Text(&text)
            }
            b'[' | b'{' => {
                text = compact(source).into();
                Value::Literal(&text)
            }
            _ => Value::Literal(source),
        };
        self.rows.push(place, column, value)?;
        Ok(column + 1)
    }
}

impl<'de> Visitor<'de> for &mut Objects {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        let mut guess = 0;
        while let Some((key, value)) = map.next_entry::<&RawValue, &RawValue>()? {
            match self.set(&unquote(key.get()).map_err(de::Error::custom)?, guess, value.get()) {
                Ok(next) => guess = next,
                Err(refusal) => return Err(de::Error::custom(self.refusal.insert(refusal))),
            }
        }
        Ok(())
    }
}

/// Of a line that stops being JSON at this byte, from 1. Python's `json` writes a bare `NaN` or `Infinity`.
fn syntax_flaw(line: &str, byte: usize) -> Flaw {
    let rest = line.get(byte.saturating_sub(1)..).unwrap_or_default();
    Flaw::Expected(match rest.starts_with("NaN") || rest.starts_with("Infinity") {
        true => "null or quotes, since JSON has no NaN or Infinity",
        false => "one whole JSON object on the line",
    })
}

/// Valid JSON without the spaces between its parts, so that equal lists are equal strings however they were laid out.
fn compact(source: &str) -> String {
    let mut strings = Strings::default();
    let is_kept =
        |&it: &char| strings.holds(u8::try_from(it).unwrap_or(u8::MAX)) || !it.is_ascii_whitespace();
    source.chars().filter(is_kept).collect()
}

fn unquote(source: &str) -> serde_json::Result<Cow<'_, str>> {
    if source.contains('\\') {
        serde_json::from_str::<String>(source).map(Cow::Owned)
    } else {
        Ok(Cow::Borrowed(&source[1..source.len() - 1]))
    }
}
