//! A line such as `,,` is a row of NULLs in RFC 4180, but a spreadsheet saves its unused lines in the same way.
//!
//! So it is refused in a body that has a spreadsheet's marks: a header that ends in CRLF, and a byte order mark, a title
//! or semicolons. Plain RFC 4180 has none of those three.

use arrow::array::RecordBatch;

use super::{Layout, Records, Shape, blame_position};
use crate::body::{BodyError, Flaw, Reading};

const UNUSED_OR_ROW: Flaw = Flaw::Expected(
    "a value, since this empty line may be a spreadsheet's unused one (delete it, use `shardcount load`, or send a row of NULLs as NDJSON)",
);

/// `rows` are those of `text`, which is without the byte order mark that it may have had.
pub(crate) fn check(
    text: &str,
    had_mark: bool,
    reading: &Reading,
    rows: &RecordBatch,
) -> Result<(), BodyError> {
    // Otherwise it has no empty line, or a `NOT NULL` column had them skipped.
    if !rows.columns().iter().all(|column| column.null_count() > 0) {
        return Ok(());
    }
    let Ok(layout) = Layout::of(text, Some(&reading.schema)) else { return Ok(()) };
    let header = text.split('\n').nth(layout.title_lines).unwrap_or_default();
    let has_title = text.lines().take(layout.title_lines).any(|line| !line.trim_matches(' ').is_empty());
    let has_marks = (had_mark || has_title || layout.separator == b';')
        && header.ends_with('\r')
        && is_whole(header.as_bytes());
    // With one column, programs have no other way to write a NULL.
    if !has_marks || layout.names.len() == 1 {
        return Ok(());
    }
    Records::new(text, &layout)
        .find(|record| record.shape == Shape::Empty && record.fields.iter().all(Option::is_none))
        .map_or(Ok(()), |record| Err(blame_position(record.line, 0, UNUSED_OR_ROW)))
}

/// For a sender who knows that the empty lines are rows. The body must have no byte order mark and no title.
pub fn as_rows(body: &[u8]) -> Vec<u8> {
    let (header, rows) = body.split_at(memchr::memchr(b'\n', body).unwrap_or(body.len()));
    [header.strip_suffix(b"\r").filter(|header| is_whole(header)).unwrap_or(header), rows].concat()
}

/// After an odd number of quotes, the line's end is part of a name.
fn is_whole(header: &[u8]) -> bool {
    memchr::memchr_iter(b'"', header).count().is_multiple_of(2)
}
