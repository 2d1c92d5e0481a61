//! Cuts CSV and JSON between records. Each chunk of CSV begins with the file's header, and none has its title.

use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::datatypes::Schema;
use front::body::csv::{Layout, Quoting, SUMMARY, SUMMARY_NAMES, split_at_closing_quote};
use front::body::json_array::{ArrayLines, is_array};
use front::body::{self, BodyError, text};

use super::cut::{Chunk, FULL_BODY, Sink};
use super::writers;

/// Without a limit, one stray quote would make the rest of a CSV file one record.
const LONGEST_RECORD: usize = 32 << 20;
/// A header is not searched for beyond so many bytes.
const LONGEST_TITLE: usize = 1 << 20;
pub const WHICH_QUOTING: &str = "add `--quoting csv` for a spreadsheet's quotes, `--quoting backslash` for COPY's escapes, or `--quoting none`";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// `table` helps to find the header. `file` is what the input is read from, unless that is a pipe.
pub fn csv(
    name: &str,
    mut input: impl BufRead,
    file: Option<&File>,
    (table, quoting): (Option<&Schema>, Quoting),
    most_rows: usize,
    sink: Sink,
) -> Result<()> {
    skip_byte_order_mark(&mut input)?;
    // Line by line, so that a slow pipe is not waited for.
    let (mut start, mut lines) = (Vec::new(), 0);
    while lines <= Layout::LINES_SEARCHED
        && start.len() < LONGEST_TITLE
        && !Layout::is_evident(&String::from_utf8_lossy(&start), table)
        && record(&mut input, None, &mut start).with_context(|| format!("line {}", lines + 1))? > 0
    {
        ensure!(lines > 0 || str::from_utf8(&start).is_ok(), "line 1 is not UTF-8; save the file as UTF-8");
        lines += 1;
    }
    if start.is_empty() {
        return Ok(());
    }
    let layout =
        Layout::of(&String::from_utf8_lossy(&start), table, quoting).map_err(|error| match error {
            BodyError::Value { place, column, flaw } => anyhow!("bad_rows: {place}, column {column}: {flaw}"),
            other => other.into(),
        })?;
    let mut input = Cursor::new(start).chain(input);
    (0..layout.title_lines).try_for_each(|_| input.skip_until(b'\n').map(drop))?;
    cut(name, input, file, Some(&layout), most_rows, sink)
}

pub fn json(name: &str, mut input: impl BufRead, most_rows: usize, sink: Sink) -> Result<()> {
    skip_byte_order_mark(&mut input)?;
    match is_array(input.fill_buf()?) {
        true => cut(name, BufReader::new(ArrayLines::new(input)), None, None, most_rows, sink),
        false => cut(name, input, None, None, most_rows, sink),
    }
}

fn skip_byte_order_mark(input: &mut impl BufRead) -> Result<()> {
    if input.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        input.consume(BYTE_ORDER_MARK.len());
    }
    Ok(())
}

fn cut(
    name: &str,
    mut input: impl BufRead,
    file: Option<&File>,
    csv: Option<&Layout>,
    most_rows: usize,
    sink: Sink,
) -> Result<()> {
    let format = if csv.is_some() { body::Format::Csv } else { body::Format::Ndjson };
    let (mut header, title_lines) = (Vec::new(), csv.map_or(0, |layout| layout.title_lines));
    let header_lines = if csv.is_some() { record(&mut input, csv, &mut header)? } else { 0 };
    let (mut lines_read, mut open_quote) = (title_lines + header_lines, OpenQuote::default());
    let (mut held, mut held_bytes) = (Vec::new(), 0);
    // What a file gains after a line without an end is the rest of that line.
    let (mut has_ended, mut unfinished) = (header_lines > 0 && !header.ends_with(b"\n"), None);
    loop {
        let (mut body, mut rows, skipped) = (header.clone(), 0, lines_read - header_lines);
        while rows < most_rows && body.len() < FULL_BODY && !has_ended {
            let start = body.len();
            let lines =
                record(&mut input, csv, &mut body).with_context(|| format!("line {}", lines_read + 1))?;
            if lines == 0 {
                break;
            }
            has_ended = !body.ends_with(b"\n");
            // A pipe ends wherever its writer's input did. An object of JSON shows its own end.
            if has_ended && file.map_or(Ok(csv.is_some()), writers::may_grow)? {
                body.truncate(start);
                unfinished = Some(lines_read + 1);
                break;
            }
            if let Some(layout) = csv.filter(|layout| layout.quoting == Quoting::Unsaid) {
                open_quote.follow(&body[start..], lines_read + 1, layout)?;
            }
            (lines_read, rows) = (lines_read + lines, rows + 1);
        }
        // A header without rows is checked too, since it may be rows that were taken for one.
        if rows > 0 || skipped == title_lines && header_lines > 0 {
            // A pipe is not waited for.
            let goes_on = file.is_some()
                && !has_ended
                && has_numbers(input.fill_buf()?, csv.map_or(b',', |it| it.separator));
            held_bytes += body.len();
            held.push(Chunk {
                layout: csv.cloned(),
                header_lines,
                skipped,
                goes_on,
                ..Chunk::new(format, body.into(), name)
            });
        }
        // Lines below an open quote may turn out to be part of its value. No value is as long as a body.
        let is_in_doubt = open_quote.0.is_some_and(|first| first < lines_read);
        if !is_in_doubt {
            held_bytes = 0;
        }
        if !is_in_doubt || held_bytes > FULL_BODY || rows == 0 {
            held.drain(..).try_for_each(&mut *sink)?;
        }
        if rows == 0 {
            break;
        }
    }
    match (unfinished, file) {
        (Some(line), Some(_)) => bail!(
            "line {line} has no end, and the file is still being written; resume the load once that line has its end, or the file is closed"
        ),
        (Some(line), None) => bail!(
            "line {line} has no end, and a pipe does not show whether it is finished; resume the load with that line's end, which `awk 1` adds"
        ),
        (None, _) => Ok(()),
    }
}

/// The line on which a value began with a quote that nothing has closed, in a file whose quoting is not known. That line is
/// a bad row. But if it is set aside, the rest of a value of several lines must not pass for rows.
#[derive(Default)]
struct OpenQuote(Option<usize>);

impl OpenQuote {
    fn follow(&mut self, line: &[u8], number: usize, layout: &Layout) -> Result<()> {
        if let Some(first) = self.0 {
            let Some((_, rest)) = split_at_closing_quote(line) else { return Ok(()) };
            ensure!(
                rest.iter()
                    .find(|&&byte| byte != b' ')
                    .is_some_and(|it| ![layout.separator, b'\r', b'\n'].contains(it)),
                "bad_rows: lines {first} to {number} may be rows, or one row with a value in quotes; {WHICH_QUOTING}"
            );
        }
        self.0 = ends_quoted(line, layout, false).then_some(number);
        Ok(())
    }
}

/// Digits in a first field of text do not count, nor does a date that is alone in its line, since a footer may have either.
fn has_numbers(lines: &[u8], separator: u8) -> bool {
    lines.split(|&byte| byte == b'\n').any(|line| {
        let mut is_quoted = false;
        let end = line.iter().position(|&byte| {
            is_quoted ^= byte == b'"' && line[0] == b'"';
            byte == separator && !is_quoted
        });
        let (first, rest) = line.split_at(end.unwrap_or(line.len()));
        let is_lone_date = || {
            rest.trim_ascii().iter().all(|&byte| byte == separator)
                && str::from_utf8(first).is_ok_and(|it| text::timestamp(it.trim().trim_matches('"')).is_ok())
        };
        let fields = if first.iter().any(u8::is_ascii_alphabetic) || is_lone_date() { rest } else { line };
        fields.iter().any(u8::is_ascii_digit)
    })
}

/// Appends one record to `out`, and returns how many lines it had: none at the end of the input. nfdump's summary is one
/// record, since its lines are known only together. So are lines that a backslash may join, lest the second pass for a row.
pub fn record(input: &mut impl BufRead, csv: Option<&Layout>, out: &mut Vec<u8>) -> Result<usize> {
    let (start, mut lines, mut quoted, mut is_summary) = (out.len(), 0, false, false);
    loop {
        let read = input.take(LONGEST_RECORD as u64).read_until(b'\n', out)?;
        ensure!(out.len() - start < LONGEST_RECORD, "a record is over 32 MiB long; is a quote left open?");
        lines += usize::from(read > 0);
        let (Some(layout), line) = (csv, &out[out.len() - read..]) else { return Ok(lines) };
        quoted = layout.quoting == Quoting::Csv && ends_quoted(line, layout, quoted);
        is_summary = match lines {
            1 => layout.names.len() > 1 && line.trim_ascii() == SUMMARY.as_bytes(),
            2 => is_summary && line.starts_with(SUMMARY_NAMES.as_bytes()),
            _ => false,
        };
        if !(quoted || is_summary || layout.quoting.may_go_on_after(line, layout.separator)) || read == 0 {
            return Ok(lines);
        }
    }
}

/// As for a peer, a quote opens a field only at its start, or again just after closing it. One in `5"` does not.
fn ends_quoted(line: &[u8], layout: &Layout, mut quoted: bool) -> bool {
    let mut after_closing = 0;
    for at in memchr::memchr_iter(b'"', line) {
        if quoted {
            (quoted, after_closing) = (false, at + 1);
        } else {
            let is_padding = |byte: u8| byte == b' ' && layout.padded.contains(&true);
            let before = line[..at].iter().rfind(|&&byte| !is_padding(byte));
            quoted = at == after_closing || before.is_none_or(|&byte| byte == layout.separator);
        }
    }
    quoted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn csv_is_cut_between_records_and_keeps_its_header() {
        let mut chunks = Vec::new();
        let mut sink = |chunk: Chunk| {
            chunks.push((String::from_utf8(chunk.body.into())?, chunk.skipped));
            Ok(())
        };
        csv("f", "a,b\n1,x\n2,\"y\n\"\"z\"\n3,w\n".as_bytes(), None, (None, Quoting::Unsaid), 2, &mut sink)
            .unwrap();
        let expected = [("a,b\n1,x\n2,\"y\n\"\"z\"\n", 0), ("a,b\n3,w\n", 3)];
        assert_eq!(chunks, expected.map(|(body, skipped)| (body.to_owned(), skipped)));
    }
}
