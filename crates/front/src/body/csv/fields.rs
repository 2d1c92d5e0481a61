//! Splits text into fields. It is done by hand because the libraries do not say whether a field was quoted, and that
//! is all that tells an empty string from NULL.

use std::borrow::Cow;

use super::TOO_MANY;
use super::quoting::{self, Quoting};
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
    /// Of whole records.
    pub quoting: Quoting,
    /// How a NULL is written in whole records, if the sender has said so.
    pub null: Option<&'a str>,
}

impl<'a> Reader<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { rest: text, line: 1, line_ended: false, quoting: Quoting::Csv, null: None }
    }

    /// Reads a field of RFC 4180 and what ends it. If it `is_padded`, the spaces around it are no part of it.
    #[inline(always)]
    pub fn field(&mut self, separator: u8, is_padded: bool) -> Result<Field<'a>, Flaw> {
        if is_padded {
            self.rest = self.rest.trim_start_matches(' ');
        }
        let field = if self.rest.starts_with('"') {
            Some(self.quoted(separator)?)
        } else {
            let end = self.rest.bytes().position(|byte| byte == separator || matches!(byte, b'\n' | b'\r'));
            let (field, rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
            self.rest = rest;
            let field = if is_padded { field.trim() } else { field };
            (!field.is_empty()).then_some(Cow::Borrowed(field))
        };
        self.end_field(separator).map(|()| field)
    }

    /// In any other quoting, a field goes on past its line only if a backslash escapes the line's end.
    fn unquoted_field(&mut self, separator: u8, is_padded: bool) -> Result<Field<'a>, Flaw> {
        let (has_escapes, mut is_escaped) = (self.quoting == Quoting::Backslash, false);
        let end = self.rest.bytes().position(|byte| {
            let ends = (byte == separator || byte == b'\n') && !is_escaped || byte == b'\r';
            is_escaped = has_escapes && byte == b'\\' && !is_escaped;
            ends
        });
        let (written, rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
        let lines = if has_escapes { newlines(written.as_bytes()) } else { 0 };
        let written = if is_padded { written.trim() } else { written };
        let field = match self.quoting {
            Quoting::Backslash => quoting::unescaped(written, separator)?,
            _ if written.is_empty() => None,
            // A number or a date may be in quotes. Such text is refused later, when its column is known.
            Quoting::Unsaid => quoting::unquoted(written).or(Some(written.into())),
            _ => Some(written.into()),
        };
        (self.rest, self.line) = (rest, self.line + lines);
        self.end_field(separator).map(|()| field)
    }

    /// Only a field that is written exactly as `null` is NULL.
    fn field_or(&mut self, null: &str, separator: u8) -> Result<Field<'a>, Flaw> {
        let ends_field = |byte: u8| byte == separator || matches!(byte, b'\n' | b'\r');
        if let Some(rest) =
            self.rest.strip_prefix(null).filter(|rest| rest.bytes().next().is_none_or(ends_field))
        {
            self.rest = rest;
            return self.end_field(separator).map(|()| None);
        }
        if self.quoting == Quoting::Csv {
            return Ok(Some(self.field(separator, false)?.unwrap_or_default()));
        }
        match self.unquoted_field(separator, false)? {
            // PostgreSQL would read `\0` as the start of an octal number.
            Some(text) if !text.contains('\0') => Ok(Some(text)),
            _ => Err(quoting::UNKNOWN_ESCAPE),
        }
    }

    #[inline(always)]
    fn end_field(&mut self, separator: u8) -> Result<(), Flaw> {
        if let Some(rest) = self.rest.strip_prefix(char::from(separator)) {
            (self.rest, self.line_ended) = (rest, false);
        } else if self.rest.is_empty() || self.end_line() {
            self.line_ended = true;
        } else if self.rest.starts_with('\r') {
            return Err(Flaw::Expected("LF or CRLF at the end of the line, and not CR alone"));
        } else {
            return Err(Flaw::Expected("a comma or the end of the line after the value"));
        }
        Ok(())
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
            let field = match self.quoting {
                _ if let Some(null) = self.null => self.field_or(null, separator),
                Quoting::Csv => self.field(separator, is_padded(fields.len())),
                _ => self.unquoted_field(separator, is_padded(fields.len())),
            };
            match field {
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

    fn quoted(&mut self, separator: u8) -> Result<Cow<'a, str>, Flaw> {
        let inside = &self.rest[1..];
        let (field, _) =
            quoting::split_at_closing_quote(inside.as_bytes()).ok_or(Flaw::Expected("a closing quote"))?;
        self.rest = inside[field.len() + 1..].trim_start_matches(|it| it == ' ' && separator != b' ');
        self.line += newlines(field);
        Ok(quoting::without_doubled_quotes(&inside[..field.len()]))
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
