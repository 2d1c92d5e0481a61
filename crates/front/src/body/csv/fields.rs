//! Splits text into fields. It is done by hand because the libraries do not say whether a field was quoted, and that
//! is all that tells an empty string from NULL.

use std::borrow::Cow;

use super::TOO_MANY;
use crate::body::{Flaw, newlines};

/// Far more than a table has columns. It bounds the memory that a line of separators takes.
const MAX_FIELDS: usize = 4096;

/// `None` is an empty field without quotes.
pub type Field<'a> = Option<Cow<'a, str>>;

#[derive(Clone)]
pub struct Reader<'a> {
    pub rest: &'a str,
    pub line: usize,
    /// Whether the last field read was the last of its line.
    pub line_ended: bool,
}

impl<'a> Reader<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { rest: text, line: 1, line_ended: false }
    }

    /// Reads a field and what ends it. If it `is_padded`, the spaces around it are no part of it.
    #[inline(always)]
    pub fn field(&mut self, separator: u8, is_padded: bool) -> Result<Field<'a>, Flaw> {
        if is_padded {
            self.rest = self.rest.trim_start_matches(' ');
        }
        let field = if self.rest.starts_with('"') {
            Some(self.quoted()?)
        } else {
            let end = self.rest.bytes().position(|byte| byte == separator || matches!(byte, b'\n' | b'\r'));
            let (field, rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
            self.rest = rest;
            let field = if is_padded { field.trim() } else { field };
            (!field.is_empty()).then_some(Cow::Borrowed(field))
        };
        if let Some(rest) = self.rest.strip_prefix(char::from(separator)) {
            (self.rest, self.line_ended) = (rest, false);
        } else if self.rest.is_empty() || self.end_line() {
            self.line_ended = true;
        } else if self.rest.starts_with('\r') {
            return Err(Flaw::Expected("LF or CRLF at the end of the line, and not CR alone"));
        } else {
            return Err(Flaw::Expected("a comma or the end of the line after the value"));
        }
        Ok(field)
    }

    /// Reads a whole record. After a flaw, `fields` has those before it, and reading goes on with the next line.
    pub fn record(
        &mut self,
        separator: u8,
        is_padded: impl Fn(usize) -> bool,
        fields: &mut Vec<Field<'a>>,
    ) -> Result<(), Flaw> {
        fields.clear();
        let flaw = loop {
            match self.field(separator, is_padded(fields.len())) {
                Ok(field) => fields.push(field),
                Err(flaw) => break flaw,
            }
            if self.line_ended {
                return Ok(());
            }
            if fields.len() == MAX_FIELDS {
                break TOO_MANY;
            }
        };
        self.skip_line();
        Err(flaw)
    }

    pub fn skip_line(&mut self) {
        self.rest = self.rest.split_once('\n').map_or("", |(_, rest)| rest);
        self.line += 1;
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
        self.rest = inside[end + 1..].trim_start_matches(' ');
        self.line += newlines(field.as_bytes());
        Ok(if doubled { field.replace("\"\"", "\"").into() } else { field.into() })
    }

    pub fn end_line(&mut self) -> bool {
        let rest = self.rest.strip_prefix('\n').or_else(|| self.rest.strip_prefix("\r\n"));
        if let Some(rest) = rest {
            (self.rest, self.line) = (rest, self.line + 1);
        }
        rest.is_some()
    }
}

/// The fields that hold more than spaces, without those, and each with its position.
pub fn filled<'a>(fields: &'a [Field<'a>]) -> impl Iterator<Item = (usize, &'a str)> {
    // A file that was joined to another still begins with its byte order mark.
    let bare =
        |field: &'a Field<'a>| field.as_deref().unwrap_or_default().trim_start_matches('\u{feff}').trim();
    fields.iter().map(bare).enumerate().filter(|(_, text)| !text.is_empty())
}
