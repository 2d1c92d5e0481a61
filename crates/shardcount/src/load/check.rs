//! Reads a chunk as a peer would, before it is sent. So a load ends at its first bad row with nothing after it stored,
//! and that row can be corrected or deleted without moving any row that is.

use std::sync::Arc;

use anyhow::{Context, anyhow};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{Field, Schema, SchemaRef, TimestampMicrosecondType};
use client::{ClosedTimes, TableColumn};
use front::body::csv::{Quoting, Remark, Remarks};
use front::body::{self, BodyError, Flaw, Place, Reading};
use layout::Type;
use ring::digest::Digest;

use super::bad_rows::{BadRows, EACH_PART, Sifted, sift};
use super::cut::{Chunk, Decoded};
use super::digest;
use super::lines::WHICH_QUOTING;

/// A chunk whose rows all fit the table.
pub struct Checked {
    /// As it is sent: plain text, or else the rows that the loader has read.
    pub chunk: Chunk,
    pub rows: u64,
    /// See [`digest::of_text`]. Closed times can change before a load is resumed, so they have no part in it.
    pub digest: Digest,
    /// See [`Chunk::deciding_quoting`].
    pub quoting: Option<Quoting>,
    /// The lines on which the rows begin that do not fit the columns.
    pub unfit: Vec<usize>,
    /// Whether it had nothing but a file's half-written last line.
    pub is_only_torn: bool,
    pub bad_rows: Option<BadRows>,
    /// The place and flaw of the first row that has a closed time and is not set aside. It ends a load, but for one
    /// that had sent the chunk before it was resumed.
    pub closed_row: Option<String>,
    /// How many of its rows have such a time.
    pub closed: u64,
    /// With the lines of the file.
    pub remarks: Remarks,
}

/// What a table asks of a row.
#[derive(Clone)]
pub struct Rules {
    pub reading: Reading,
    pub closed_times: Option<ClosedTimes>,
    /// Whether the user has said that no bad row is a second header.
    pub has_one_header: bool,
}

impl Rules {
    /// Which rows have closed times, and their flaw.
    pub fn closed(&self, rows: &RecordBatch) -> Option<(BooleanArray, String)> {
        let ClosedTimes { column, from_micros, until_micros } = self.closed_times.as_ref()?;
        let times = rows.column_by_name(column)?.as_primitive_opt::<TimestampMicrosecondType>()?;
        let is_closed = |time| (*from_micros..*until_micros).contains(&time);
        let flaw = "the time is before the table's retained_from, which cannot go back";
        let closed = times.iter().map(|time| Some(time.is_some_and(is_closed)));
        Some((closed.collect(), format!("column {column}: {flaw}")))
    }

    /// The first row that has a closed time, and its flaw.
    pub fn first_closed(&self, rows: &RecordBatch) -> Option<(usize, String)> {
        let (closed, flaw) = self.closed(rows)?;
        Some((closed.values().set_indices().next()?, flaw))
    }
}

pub fn schema(columns: &[TableColumn]) -> anyhow::Result<SchemaRef> {
    let field = |TableColumn { name, ty, nullable }: &TableColumn| {
        let ty = Type::named(ty).with_context(|| format!("this version does not know the type {ty}"))?;
        anyhow::Ok(Field::new(name, ty.arrow(), *nullable))
    };
    Ok(Arc::new(Schema::new(columns.iter().map(field).collect::<anyhow::Result<Vec<_>>>()?)))
}

/// With `set_aside`, a chunk of text loses its bad rows instead, and any chunk loses those with closed times.
pub fn check(chunk: Chunk, rules: &Rules, set_aside: bool) -> anyhow::Result<Checked> {
    let title_lines = chunk.layout.as_ref().map_or(0, |layout| layout.title_lines);
    match chunk.decode(&chunk.body, &rules.reading) {
        Ok(Decoded { rows, mut remarks, is_plain }) => {
            remarks.values_mut().for_each(|line| *line += chunk.skipped);
            remarks.extend((title_lines > 0).then_some((Remark::Title, title_lines + 1)));
            let closed_row = match rules.first_closed(&rows) {
                None => None,
                Some(_) if set_aside => return without_bad_rows(chunk, rules),
                Some((row, flaw)) if chunk.format == body::Format::Arrow => {
                    Some(format!("{}, {}, {flaw}", chunk.file, Place::Row(chunk.skipped + row + 1)))
                }
                Some(_) => sift(&chunk, rules)?.bad_rows.first_flaw(),
            };
            let closed = rules.closed(&rows).map_or(0, |(closed, _)| closed.true_count() as u64);
            let digest = digest::of_chunk(&chunk)?;
            Ok(Checked {
                quoting: chunk.deciding_quoting(&chunk.body, &rules.reading),
                chunk: if is_plain { chunk } else { chunk.with_rows(&rows)? },
                rows: rows.num_rows() as u64,
                digest,
                unfit: Vec::new(),
                is_only_torn: false,
                bad_rows: None,
                closed_row,
                closed,
                remarks,
            })
        }
        // A bad header is not a bad row.
        Err(BodyError::Value { place: Place::Line(line), .. }) if set_aside && line > chunk.header_lines => {
            without_bad_rows(chunk, rules)
        }
        Err(BodyError::Value { place, column, flaw }) => {
            let (row, header) = ("correct or delete that row", "correct the header, or change the table");
            let (place, advice) = match place {
                Place::Line(line) if line > chunk.header_lines => {
                    (Place::Line(line + chunk.skipped).to_string(), row)
                }
                Place::Line(line) => (Place::Line(line + title_lines).to_string(), header),
                Place::Row(number) => (Place::Row(number + chunk.skipped).to_string(), row),
                Place::Schema => ("its schema".into(), "correct the file's columns, or change the table"),
            };
            let advice = match flaw {
                Flaw::Expected("UTF-8") => "save the file as UTF-8",
                Flaw::Unknown => "correct the name, add the column, or pass over it with --ignore",
                Flaw::EmptyRow => "add `--empty-rows skip` or `--empty-rows store`",
                Flaw::SecondHeader => EACH_PART,
                Flaw::QuotingUnsaid | Flaw::EmptyText => WHICH_QUOTING,
                _ => advice,
            };
            Err(anyhow!("bad_rows: {}, {place}, column {column}: {flaw}; {advice}", chunk.file))
        }
        Err(error) => Err(error).context(chunk.start()),
    }
}

fn without_bad_rows(chunk: Chunk, rules: &Rules) -> anyhow::Result<Checked> {
    let Sifted { body, digest, quoting, unfit, is_only_torn, taken_out, bad_rows } = sift(&chunk, rules)?;
    let mut rest = check(Chunk { body, ..chunk }, rules, false)?;
    for line in rest.remarks.values_mut() {
        *line =
            taken_out.iter().fold(*line, |line, gap| if gap.start <= line { line + gap.len() } else { line });
    }
    Ok(Checked { digest, quoting, unfit, is_only_torn, bad_rows: Some(bad_rows), ..rest })
}
