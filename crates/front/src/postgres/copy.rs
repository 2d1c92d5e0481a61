//! `COPY`: its options, and the three formats of `COPY ... TO STDOUT`.
//!
//! The query runs as any other does, and has all its rows before the first is sent. So `COPY` can show nothing that `SELECT` could not.

use std::borrow::Cow;

use bytes::{BufMut, BytesMut};
use sql::TimeZone;

use super::command::{Command, Words};
use super::complaint::{Result, refusal, refuse, state};
use super::copy_from::Target;
use super::rows::{Encoder, Formats, Rows};
use super::settings::Settings;
use super::wire::Wire;
use crate::body::copied::{BINARY_HEADER, Form};
use crate::body::csv::{Quoting, Told};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Format {
    Text,
    Csv,
    Binary,
}

#[derive(Debug, PartialEq)]
pub struct Options {
    format: Format,
    header: bool,
    delimiter: Option<u8>,
    null: Option<String>,
    quote: Option<u8>,
    escape: Option<u8>,
    /// The columns that are always quoted. An empty list means all.
    force_quote: Option<Vec<String>>,
}

impl<'a> Words<'a> {
    /// What follows the word `COPY`.
    pub fn copy(&mut self) -> Result<Command<'a>> {
        let query = if self.take("(") {
            Cow::from(self.enclosed()?)
        } else {
            let table = self.names(".")?;
            let columns = if self.take("(") { Some(self.enclosed_names()?) } else { None };
            if self.take("from") {
                return self.copy_from(table, columns);
            }
            whole_table(&table, columns.as_deref()).into()
        };
        if !self.take("to stdout") {
            return refuse(state::FEATURE_NOT_SUPPORTED, "COPY writes only TO STDOUT; in psql, use \\copy");
        }
        Ok(Command::Copy { query, options: self.all_copy_options()? })
    }

    fn copy_from(&mut self, path: Vec<String>, columns: Option<Vec<String>>) -> Result<Command<'a>> {
        if !self.take("stdin") {
            return refuse(state::FEATURE_NOT_SUPPORTED, "COPY reads only FROM STDIN; in psql, use \\copy");
        }
        let options = self.all_copy_options()?;
        if options.force_quote.is_some()
            || [options.quote, options.escape].iter().flatten().any(|&it| it != b'"')
        {
            let advice = "COPY FROM takes no FORCE_QUOTE, and only \" as its QUOTE and ESCAPE";
            return refuse(state::FEATURE_NOT_SUPPORTED, advice);
        }
        let table = match &Vec::from_iter(path.iter().map(String::as_str))[..] {
            [name] | ["public", name] | ["shardcount", "public", name] => (*name).to_owned(),
            _ => return Err(peer::Error::UnknownTable(path.join(".")).into()),
        };
        Ok(Command::CopyFrom(Target { table, columns, options }))
    }

    fn all_copy_options(&mut self) -> Result<Options> {
        let mut options = Options {
            format: Format::Text,
            header: false,
            delimiter: None,
            null: None,
            quote: None,
            escape: None,
            force_quote: None,
        };
        if self.skip("with").take("(") {
            Words::of(self.enclosed()?).copy_options(&mut options)?;
        }
        self.copy_options(&mut options)?;
        options.check().map(|()| options)
    }

    /// The text up to the `)` that closes the `(` just taken.
    fn enclosed(&mut self) -> Result<&'a str> {
        let (start, mut depth) = (self.0.rest, 1);
        while depth > 0 {
            match self.0.next().ok_or_else(|| self.unexpected())? {
                "(" => depth += 1,
                ")" => depth -= 1,
                _ => {}
            }
        }
        Ok(&start[..start.len() - self.0.rest.len() - 1])
    }

    fn names(&mut self, separator: &str) -> Result<Vec<String>> {
        let mut names = vec![self.word()?];
        while names.len() <= super::rows::MAX_COLUMNS && self.take(separator) {
            names.push(self.word()?);
        }
        Ok(names)
    }

    fn enclosed_names(&mut self) -> Result<Vec<String>> {
        let names = self.names(",")?;
        if self.take(")") { Ok(names) } else { Err(self.unexpected()) }
    }

    /// In today's spelling, `FORMAT csv, HEADER true`, or in the old one, `CSV HEADER`.
    fn copy_options(&mut self, options: &mut Options) -> Result<()> {
        while !self.skip(",").is_over() {
            let name = self.skip("format").name()?;
            match &*name {
                "text" => options.format = Format::Text,
                "csv" => options.format = Format::Csv,
                "binary" => options.format = Format::Binary,
                "header" => options.header = self.switch(),
                "delimiter" => options.delimiter = Some(self.byte(&name)?),
                "quote" => options.quote = Some(self.byte(&name)?),
                "escape" => options.escape = Some(self.byte(&name)?),
                "null" => options.null = Some(self.string()?),
                "force_quote" | "force" if name != "force" || self.take("quote") => {
                    options.force_quote = Some(match self.take("*") {
                        true => Vec::new(),
                        false if self.take("(") => self.enclosed_names()?,
                        false => self.names(",")?,
                    });
                }
                "encoding" => Settings::default().set("client_encoding", Some(&self.string()?), true)?,
                _ => {
                    return refuse(state::SYNTAX_ERROR, format!("COPY has no option or format \"{name}\""));
                }
            }
        }
        Ok(())
    }

    /// It is on if it has no value.
    fn switch(&mut self) -> bool {
        let mut take =
            |values: [&str; 3]| values.iter().any(|it| self.take(it) || self.take(&format!("'{it}'")));
        take(["true", "on", "1"]) || !take(["false", "off", "0"])
    }

    fn string(&mut self) -> Result<String> {
        let Some(token) =
            self.skip("as").0.clone().next().filter(|it| it.starts_with(['e', 'E']) && it.ends_with('\''))
        else {
            return self.word();
        };
        let escaped = Words::of(&token[1..]).word()?;
        let parts = Vec::from_iter(escaped.split("\\\\").map(|part| part.replace("\\t", "\t")));
        if parts.iter().any(|part| part.contains('\\')) {
            return refuse(
                state::FEATURE_NOT_SUPPORTED,
                "the only escapes in COPY's options are \\t and \\\\",
            );
        }
        self.0.next();
        Ok(parts.join("\\"))
    }

    fn byte(&mut self, option: &str) -> Result<u8> {
        match self.string()?.as_bytes() {
            &[byte] => Ok(byte),
            _ => refuse(state::FEATURE_NOT_SUPPORTED, format!("COPY's {option} must be one ASCII character")),
        }
    }
}

/// `table [(columns)]`, as a query.
fn whole_table(path: &[String], columns: Option<&[String]>) -> String {
    let quoted = |names: &[String], separator| {
        Vec::from_iter(names.iter().map(|name| format!("\"{}\"", name.replace('"', "\"\"")))).join(separator)
    };
    format!("SELECT {} FROM {}", columns.map_or("*".into(), |names| quoted(names, ", ")), quoted(path, "."))
}

impl Options {
    /// How rows that come with these options are read. See [`Told::zones`].
    pub fn form(&self, zones: Vec<Option<TimeZone>>) -> Form {
        let quoting = match self.format {
            Format::Binary => return Form::Binary(super::values::text_of_stored),
            Format::Csv => Quoting::Csv,
            Format::Text => Quoting::Backslash,
        };
        let (separator, null) = (self.delimiter(), self.null().into());
        Form::Text(Told { separator, quoting, null, has_header: self.header, zones })
    }

    /// Begins a copy of so many columns. The tag says which way it goes.
    pub fn announce(&self, tag: u8, columns: usize, wire: &mut Wire) {
        let is_binary = self.format == Format::Binary;
        wire.put_with(tag, |out| {
            out.put_u8(is_binary.into());
            out.put_u16(columns as u16);
            (0..columns).for_each(|_| out.put_u16(is_binary.into()));
        });
    }

    fn delimiter(&self) -> u8 {
        self.delimiter.unwrap_or(if self.format == Format::Csv { b',' } else { b'\t' })
    }

    fn null(&self) -> &str {
        self.null.as_deref().unwrap_or(if self.format == Format::Csv { "" } else { "\\N" })
    }

    fn quote(&self) -> u8 {
        self.quote.unwrap_or(b'"')
    }

    /// Refuses what would be ignored, and what could not be read back.
    fn check(&self) -> Result<()> {
        const MAX_NULL_BYTES: usize = 100;
        let (delimiter, null, is_csv) =
            (self.delimiter(), self.null().as_bytes(), self.format == Format::Csv);
        let why = if self.format == Format::Binary
            && (self.header || self.delimiter.is_some() || self.null.is_some())
        {
            "a binary COPY takes no HEADER, DELIMITER or NULL"
        } else if !is_csv && (self.quote.or(self.escape).is_some() || self.force_quote.is_some()) {
            "QUOTE, ESCAPE and FORCE_QUOTE need FORMAT csv"
        } else if null.iter().chain([&delimiter]).any(|byte| b"\r\n".contains(byte)) {
            "COPY's DELIMITER and NULL cannot have a line break"
        } else if null.len() > MAX_NULL_BYTES {
            "COPY's NULL may have 100 bytes"
        } else if !is_csv && matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') {
            "in text, COPY's DELIMITER cannot be a backslash, a period, a small letter or a digit"
        } else if null.contains(&delimiter)
            || is_csv && (null.contains(&self.quote()) || delimiter == self.quote())
        {
            "COPY's DELIMITER, QUOTE and NULL must have no character in common"
        } else {
            return Ok(());
        };
        refuse(state::INVALID_PARAMETER_VALUE, why)
    }

    /// Gives the tag that completes the statement.
    pub async fn send(&self, rows: Rows, wire: &mut Wire, settings: &Settings) -> Result<String> {
        let (count, columns, is_binary) = (rows.count(), rows.columns.clone(), self.format == Format::Binary);
        let named = self.force_quote.as_deref();
        if let Some(name) =
            named.into_iter().flatten().find(|name| columns.iter().all(|it| it.name != **name))
        {
            return Err(refusal(
                state::UNDEFINED_COLUMN,
                format!("FORCE_QUOTE names {name}, which is no column"),
            ));
        }
        let is_forced = |name| named.is_some_and(|names| names.is_empty() || names.contains(name));
        let forced: Vec<_> = columns.iter().map(|column| is_forced(&column.name)).collect();
        self.announce(b'H', columns.len(), wire);
        let end = |place: usize| if place + 1 == columns.len() { b'\n' } else { self.delimiter() };
        // Alone on its line, it would end the data.
        let ends_data = |text: &str| columns.len() == 1 && text == "\\.";
        if self.header {
            wire.put_with(b'd', |out| {
                for (place, column) in columns.iter().enumerate() {
                    self.put_text(&column.name, ends_data(&column.name), out);
                    out.put_u8(end(place));
                }
            });
        }
        // Some readers expect it in one message with the first row, as PostgreSQL sends it.
        let mut header = BINARY_HEADER;
        let mut encoder = Encoder::new(&columns, &Formats::all(is_binary), settings);
        for batch in rows.into_batches() {
            for row in 0..batch.num_rows() {
                wire.put_with(b'd', |out| {
                    if is_binary {
                        out.put_slice(std::mem::take(&mut header));
                        return encoder.put_row(&batch, row, out);
                    }
                    for (place, array) in batch.columns().iter().enumerate() {
                        match encoder.text(array, row) {
                            Some(text) => self.put_text(text, forced[place] || ends_data(text), out),
                            None => out.put_slice(self.null().as_bytes()),
                        }
                        out.put_u8(end(place));
                    }
                });
                wire.make_room().await?;
            }
        }
        if is_binary {
            wire.put_with(b'd', |out| {
                out.put_slice(header);
                out.put_i16(-1);
            });
        }
        wire.put_with(b'c', |_| ());
        Ok(format!("COPY {count}"))
    }

    fn put_text(&self, text: &str, needs_quotes: bool, out: &mut BytesMut) {
        let (delimiter, quote) = (self.delimiter(), self.quote());
        if self.format == Format::Text {
            let escaped = |byte| match byte {
                8..=13 => Some(b"btnvfr"[usize::from(byte - 8)]),
                _ => (byte == b'\\' || byte == delimiter).then_some(byte),
            };
            return put_escaped(text, b'\\', escaped, out);
        }
        let is_special = |byte| byte == delimiter || byte == quote || byte == b'\n' || byte == b'\r';
        if !needs_quotes && text != self.null() && !text.bytes().any(is_special) {
            return out.put_slice(text.as_bytes());
        }
        let escape = self.escape.unwrap_or(quote);
        out.put_u8(quote);
        put_escaped(text, escape, |byte| (byte == quote || byte == escape).then_some(byte), out);
        out.put_u8(quote);
    }
}

/// `escaped` gives what follows the `escape` in the place of a byte that needs one.
fn put_escaped(text: &str, escape: u8, escaped: impl Fn(u8) -> Option<u8>, out: &mut BytesMut) {
    let mut rest = text.as_bytes();
    while let Some((at, second)) = rest.iter().enumerate().find_map(|(at, &byte)| Some((at, escaped(byte)?)))
    {
        out.put_slice(&rest[..at]);
        out.put_slice(&[escape, second]);
        rest = &rest[at + 1..];
    }
    out.put_slice(rest);
}
