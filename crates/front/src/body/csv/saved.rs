//! Reads CSV as people and spreadsheets save it.
//!
//! A line is passed over only if it both looks like no row and could not be stored as one, or if its sender says so. Text is respelt only for a
//! column that is not a `VARCHAR`.

use std::cell::{Cell, LazyCell};
use std::collections::BTreeMap;
use std::fmt;

use arrow::array::RecordBatch;

use super::fields::filled;
use super::names::Names;
use super::sums::{Sums, is_labelled};
use super::{
    ANOTHER_HEADER, Conventions, HEADER_OR_ROW, Kind, Layout, Record, Records, Shape, is_missing, repeats,
};
use crate::body::column::Value;
use crate::body::rows::{Header, Rows};
use crate::body::{BodyError, EmptyRows, Flaw, Place, Reading, newlines};

/// What was made of a line that is not a plain row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Remark {
    Title,
    HeaderSkipped,
    HeaderStored,
    TotalsSkipped,
    TotalsStored,
    EmptySkipped,
    EmptyStored,
    Missing,
    TwoReadings,
}

/// Each with the first line that it applies to.
pub type Remarks = BTreeMap<Remark, usize>;

impl fmt::Display for Remark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Title => "the lines above this header are skipped",
            Self::HeaderSkipped => "a repeated header is skipped",
            Self::HeaderStored => "this repeats the header, but it fits the table and is stored as a row",
            Self::TotalsSkipped => "totals are skipped",
            Self::TotalsStored => "this looks like totals, but it fits the table and is stored as a row",
            Self::EmptySkipped => "an empty row is skipped",
            Self::EmptyStored => "an empty row is stored as NULLs",
            Self::Missing => "a word for a missing value, such as n/a, is stored as NULL",
            Self::TwoReadings => "a date or number with two readings is read as the file's others are",
        })
    }
}

/// A body whose header has been matched with the table.
pub struct Body<'a> {
    text: &'a str,
    layout: Layout,
    header: Header,
    /// For each name of the header.
    pub kinds: Vec<Kind>,
}

impl<'a> Body<'a> {
    pub fn of(text: &'a str, reading: &Reading) -> Result<Self, BodyError> {
        let layout = Layout::of(text, Some(&reading.schema))?;
        let place = Place::Line(layout.title_lines + 1);
        let header = Rows::new(reading, 0, 0).header(layout.names.iter().map(Ok), place)?;
        let columns = header.given.iter().map(|&column| reading.schema.fields().get(column));
        let kinds = columns.map(|column| column.map_or(Kind::Text, |it| Kind::of(it.data_type()))).collect();
        Ok(Self { text, layout, header, kinds })
    }

    pub fn records(&self) -> Records<'_> {
        Records::new(self.text, &self.layout)
    }

    pub fn conventions(&self) -> Conventions {
        let (mut conventions, mut sums) = (Conventions::new(self.layout.separator), Sums::default());
        for record in self.records() {
            if record.shape == Shape::Row {
                filled(&record.fields).for_each(|(at, value)| conventions.learn(self.kinds[at], value));
            }
            sums.add(&record, &self.kinds);
        }
        conventions.sums = sums;
        conventions
    }
}

/// Without the conventions of a `file`, the text is read by its own.
pub fn decode(
    text: &str,
    reading: &Reading,
    file: Option<Conventions>,
    room: usize,
) -> Result<(RecordBatch, Remarks), BodyError> {
    let body = Body::of(text, reading)?;
    let Body { layout, header, kinds, .. } = &body;
    let mut rows = Rows::new(reading, newlines(text.as_bytes()), room);
    let columns: Vec<_> = header.given.iter().map(|&column| reading.schema.fields().get(column)).collect();
    let header_fits = kinds.iter().zip(&layout.names).all(|(kind, name)| kind.reads(name));

    let mut remarks = Remarks::new();
    let mut remark = |remark, line| _ = remarks.entry(remark).or_insert(line);
    // It takes a pass over the body, which only a value with two readings or a label of totals needs.
    let conventions = LazyCell::new(|| file.unwrap_or_else(|| body.conventions()));
    let has_totals = file.is_some_and(|file| file.sums.has_totals());
    let names = Names::new(layout.names.iter().map(String::as_str), &reading.schema);
    let first_unclear = Cell::new(None);
    for record in body.records() {
        let has_label = is_labelled(&record, kinds);
        let is_totals = (has_label || has_totals) && conventions.sums.are_in(&record, kinds);
        let may_be_unused = record.may_be_unused();
        let Record { line, fields, surplus, shape, written } = record;
        let place = Place::Line(line);
        let last = fields.last().and_then(|it| it.as_deref()).unwrap_or_default();
        let is_misfit = |at: usize, name: &str| {
            !matches!(shape, Shape::Summary | Shape::Totals(_))
                && name.contains(char::is_alphabetic)
                && !is_missing(name)
                && !kinds[at].reads(name)
        };
        let is_broken = matches!(shape, Shape::Broken(..));
        let is_another_column = |(at, name): (usize, &str)| {
            shape != Shape::Header
                && is_misfit(at, name)
                && reading.schema.fields().iter().any(|column| column.name().eq_ignore_ascii_case(name))
        };
        // It is no bad row that could be set aside, since the rows below it would be misread.
        if file.is_some()
            && (names.are_rearranged_in(filled(&fields))
                || names.are_among_others_in(filled(&fields), is_misfit)
                || !is_broken && names.are_beside_words_in(filled(&fields), is_misfit)
                || is_broken && names.are_at_the_end_of(written, layout.separator)
                || names.are_a_narrower_header_in(filled(&fields), is_misfit)
                || kinds.len() == 1 && !is_broken && filled(&fields).any(is_another_column)
                || names.are_joined_in(last, filled(&surplus)))
        {
            let reason =
                "it has a second header with other columns or another order; load each part by itself".into();
            return Err(BodyError::Unreadable { format: "CSV", reason });
        }
        if names
            .are_another_header(&Vec::from_iter(filled(&fields).map_while(|(_, text)| names.place_of(text))))
        {
            return Err(rows.blame(place, header.given[0], ANOTHER_HEADER));
        }
        let is_null = |at: usize| fields[at].is_none() || kinds[at] != Kind::Text;
        let skipped = match shape {
            Shape::Broken(position, flaw) => return Err(rows.blame(place, header.given[position], flaw)),
            Shape::Dashes if filled(&fields).any(|(at, _)| kinds[at] != Kind::Text) => {
                let flaw =
                    Flaw::Expected("a value, since a line of only dashes may be a row or part of the header");
                return Err(rows.blame(place, header.given[0], flaw));
            }
            _ if is_totals => {
                let position = filled(&fields).next().map_or(0, |(at, _)| at);
                let flaw = Flaw::Expected("a row, but this line has the totals of the rows above it");
                return Err(rows.blame(place, header.given[position], flaw));
            }
            Shape::Summary => Some(Remark::TotalsSkipped),
            Shape::Totals(position) if kinds[position] != Kind::Text => Some(Remark::TotalsSkipped),
            Shape::Header if !header_fits => Some(Remark::HeaderSkipped),
            _ if fields.len() > 1
                && fields.iter().zip(&layout.names).all(|(it, name)| repeats(it.as_deref(), name)) =>
            {
                return Err(rows.blame(place, header.given[0], HEADER_OR_ROW));
            }
            Shape::Empty
                if (0..fields.len())
                    .any(|at| is_null(at) && columns[at].is_some_and(|it| !it.is_nullable())) =>
            {
                Some(Remark::EmptySkipped)
            }
            _ if may_be_unused => match reading.empty_rows {
                EmptyRows::Store => None,
                EmptyRows::Skip => Some(Remark::EmptySkipped),
                EmptyRows::Refuse => return Err(rows.blame(place, header.given[0], Flaw::EmptyRow)),
            },
            _ => None,
        };
        match (skipped, shape) {
            (Some(skipped), _) => {
                remark(skipped, line);
                continue;
            }
            (_, shape) if has_label || matches!(shape, Shape::Totals(_)) => {
                remark(Remark::TotalsStored, line)
            }
            (_, Shape::Header) => remark(Remark::HeaderStored, line),
            (_, Shape::Empty) if fields.iter().all(Option::is_none) => remark(Remark::EmptyStored, line),
            _ => {}
        }
        rows.admit(1)?;
        for ((field, &column), &kind) in fields.iter().zip(&header.given).zip(kinds) {
            let respelt;
            let value = match field.as_deref() {
                None => Value::Null,
                Some(text) if kind == Kind::Text => Value::Text(text),
                Some(text) if text.trim().is_empty() => Value::Null,
                Some(text) if is_missing(text.trim()) => {
                    remark(Remark::Missing, line);
                    Value::Null
                }
                Some(text) => {
                    let outcome = kind.respell(text.trim(), || {
                        first_unclear.set(first_unclear.get().or(Some(line)));
                        *conventions
                    });
                    respelt = outcome.map_err(|flaw| rows.blame(place, column, flaw))?;
                    Value::Text(&respelt)
                }
            };
            rows.push(place, column, value)?;
        }
        for &column in &header.absent {
            rows.push(place, column, Value::Null)?;
        }
    }
    remarks.extend(first_unclear.get().map(|line| (Remark::TwoReadings, line)));
    Ok((rows.finish(), remarks))
}
