//! How a value that holds a separator or a line's end is written.
//!
//! Between commas and semicolons it is in quotes. Between tabs and bars there are three ways: spreadsheets put quotes around
//! it, databases put backslashes into it, and logs and shell tools leave every value as it is. Unless the sender says which,
//! each line is one row, and text is stored only if all the ways that could have written it agree on what it is.

use std::borrow::Cow;
use std::str::FromStr;

use crate::body::Flaw;

pub(super) const UNKNOWN_ESCAPE: Flaw = Flaw::Expected(r"an escape such as \\, \t or \n after the backslash");
/// What may follow a backslash, and what the two stand for.
const ESCAPES: [(char, char); 9] = [
    ('\\', '\\'),
    ('b', '\u{8}'),
    ('f', '\u{c}'),
    ('n', '\n'),
    ('r', '\r'),
    ('t', '\t'),
    ('v', '\u{b}'),
    ('0', '\0'),
    ('\'', '\''),
];
pub(super) const NULL: &str = r"\N";

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Quoting {
    #[default]
    Unsaid,
    /// Unsaid, of a file that may have tabs between its fields even if it has only one.
    UnsaidForTabs,
    /// RFC 4180's.
    Csv,
    /// That of PostgreSQL's `COPY`, in which an empty field is the empty string.
    Backslash,
    None,
}

impl Quoting {
    /// What was said, or else what a header shows. A writer that quotes a name quotes values too.
    pub(super) fn or_of_header(self, separator: u8, fields: usize, has_quotes: bool) -> Self {
        match self {
            Self::Csv | Self::Backslash | Self::None => self,
            _ if has_quotes => Self::Csv,
            Self::UnsaidForTabs if fields == 1 => Self::Unsaid,
            _ if matches!(separator, b',' | b';') => Self::Csv,
            _ => Self::Unsaid,
        }
    }

    /// Whether a backslash escapes the end of this line, or may.
    pub fn may_go_on_after(self, line: &[u8], separator: u8) -> bool {
        let line = line.strip_suffix(b"\r\n").or(line.strip_suffix(b"\n")).unwrap_or_default();
        let Some(before) = line.strip_suffix(b"\\") else { return false };
        let value = before.rsplit(|&byte| byte == separator).next().unwrap_or_default();
        match self {
            Self::Backslash => value.iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 0,
            Self::Unsaid | Self::UnsaidForTabs => {
                unescaped(&String::from_utf8_lossy(value), separator).is_ok()
            }
            Self::Csv | Self::None => false,
        }
    }
}

impl FromStr for Quoting {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name.to_ascii_lowercase().as_str() {
            "csv" => Ok(Self::Csv),
            "backslash" => Ok(Self::Backslash),
            "none" => Ok(Self::None),
            _ => Err("give a quoting of csv, backslash or none".into()),
        }
    }
}

/// What a quote has opened, as far as the quote that closes it, and what follows that.
pub fn split_at_closing_quote(inside: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut end = 0;
    loop {
        end += memchr::memchr(b'"', &inside[end..])?;
        if inside.get(end + 1) != Some(&b'"') {
            return Some((&inside[..end], &inside[end + 1..]));
        }
        end += 2;
    }
}

pub(super) fn without_doubled_quotes(inside: &str) -> Cow<'_, str> {
    if inside.contains('"') { inside.replace("\"\"", "\"").into() } else { inside.into() }
}

/// The value of a field that is wholly in quotes.
pub(super) fn unquoted(field: &str) -> Option<Cow<'_, str>> {
    let inside = field.strip_prefix('"')?;
    let (value, _) =
        split_at_closing_quote(inside.as_bytes()).filter(|(_, rest)| rest.trim_ascii().is_empty())?;
    Some(without_doubled_quotes(&inside[..value.len()]))
}

/// `None` is NULL.
pub(super) fn unescaped(field: &str, separator: u8) -> Result<Option<Cow<'_, str>>, Flaw> {
    if !field.contains('\\') || field == NULL {
        return Ok((field != NULL).then_some(field.into()));
    }
    let (mut value, mut written) = (String::with_capacity(field.len()), field.chars());
    let meaning = |escape| {
        let known = ESCAPES.iter().find(|(letter, _)| *letter == escape).map(|&(_, meaning)| meaning);
        known.or([char::from(separator), '\n'].contains(&escape).then_some(escape))
    };
    while let Some(it) = written.next() {
        value.push(if it == '\\' { written.next().and_then(meaning).ok_or(UNKNOWN_ESCAPE)? } else { it });
    }
    Ok(Some(value.into()))
}

/// Whether this field, which ends at the first separator, may stand for other text than itself. `"GET /" 200` and
/// `C:\Users` do not, since no writer of quotes or of backslashes gives them.
pub(super) fn has_two_readings(field: &str, separator: u8) -> bool {
    let may_be_quoted = field.strip_prefix('"').is_some_and(|inside| {
        split_at_closing_quote(inside.as_bytes()).is_none_or(|(_, rest)| rest.trim_ascii().is_empty())
    });
    // A last backslash may escape the separator, or the line's end.
    let is_escaped = |text| unescaped(text, separator).is_ok();
    may_be_quoted
        || field.contains('\\') && (is_escaped(field) || field.strip_suffix('\\').is_some_and(is_escaped))
}
