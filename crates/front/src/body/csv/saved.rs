//! Reads CSV as people and spreadsheets save it.
//!
//! A line is passed over only if it both looks like no row and could not be stored as one, or if its sender says so. Text is respelt only for a
//! column that is not a `VARCHAR`.

use std::cell::{Cell, LazyCell};
use std::collections::BTreeMap;
use std::fmt;

use arrow::array::RecordBatch;
use sql::TimeZone;

use super::fields::filled;
use super::names::Names;
use super::sums::{Sums, is_labelled};
use super::told::instant_in;
use super::{
    Conventions, HEADER_OR_ROW, Kind, Layout, Quoting, Record, Records, Shape, is_missing, quoting, repeats,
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
    EmptyText,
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
            Self::EmptyText => "an empty text is stored as NULL, as the file's other empty fields are",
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
    names: Names,
    /// How many the table has.
    columns: usize,
    /// See [`super::Told::zones`].
    pub(super) zones: &'a [Option<TimeZone>],
    /// For each name of the header.
    pub kinds: Vec<Kind>,
}

impl<'a> Body<'a> {
    pub fn of(text: &'a str, reading: &Reading) -> Result<Self, BodyError> {
        Self::with(text, Layout::of(text, Some(&reading.schema), reading.quoting)?, reading)
    }

    pub(super) fn with(text: &'a str, layout: Layout, reading: &Reading) -> Result<Self, BodyError> {
        let place = Place::Line(layout.title_lines + 1);
        let header = Rows::new(reading, 0, 0).header(layout.names.iter().map(Ok), place)?;
        let columns = header.given.iter().map(|&column| reading.schema.fields().get(column));
        let kinds = columns.map(|column| column.map_or(Kind::Text, |it| Kind::of(it.data_type()))).collect();
        let names = Names::new(layout.names.iter().map(String::as_str), &reading.schema);
        Ok(Self { text, layout, header, names, columns: reading.schema.fields().len(), zones: &[], kinds })
    }

    /// Whether a record that does not fit the table may be a second header, or end in one. The rows below it might then fit,
    /// and go into the wrong columns. So it must not be set aside.
    pub fn may_be_a_header(&self, Record { fields, shape, written, .. }: &Record) -> bool {
        let Self { names, kinds, layout, .. } = self;
        let is_misfit = |(at, text): (usize, &str)| !kinds[at].reads(text) && !is_missing(text);
        let has_pieces = || names.are_pieces_of(written, layout.separator);
        let ends_in_words = |line| names.may_be_replaced_in(line, layout.separator, kinds);
        // Nothing is below a line that has no end.
        written.ends_with('\n')
            && match shape {
                Shape::Broken(..) => has_pieces() || written.lines().any(ends_in_words),
                Shape::Summary => false,
                _ if names.are_repeated_in(fields) => false,
                _ if names.are_words_in(fields, kinds) => filled(fields).any(is_misfit),
                _ if filled(fields).any(|it| is_misfit(it) && names.place_of(it.1).is_some()) => has_pieces(),
                // What is within quotes is no piece of a header.
                _ if fields.iter().flatten().any(|it| it.contains([char::from(layout.separator), '\n'])) => {
                    false
                }
                _ => filled(fields).any(is_misfit) && ends_in_words(written),
            }
    }

    /// The place of a text that the sender may have quoted or escaped, or not.
    fn unclear_text(&self, written: &str) -> Option<usize> {
        let Self { layout, kinds, .. } = self;
        if layout.quoting != Quoting::Unsaid || memchr::memchr2(b'"', b'\\', written.as_bytes()).is_none() {
            return None;
        }
        let fields = written.trim_end_matches(['\r', '\n']).split(char::from(layout.separator));
        fields.take(kinds.len()).enumerate().position(|(at, field)| {
            let field = if layout.is_padded(at) { field.trim() } else { field };
            kinds[at] == Kind::Text && quoting::has_two_readings(field, layout.separator)
        })
    }

    /// The place of an empty text that would be the empty string if `COPY` had written it, and is otherwise NULL.
    fn empty_text(&self, record: &Record) -> Option<usize> {
        let is_open = self.layout.quoting == Quoting::Unsaid
            && (record.shape != Shape::Empty || !self.has_an_empty_null(record));
        let is_stored_text = |at: usize| self.kinds[at] == Kind::Text && self.header.given[at] < self.columns;
        (0..record.fields.len()).find(|&at| is_open && record.fields[at].is_none() && is_stored_text(at))
    }

    /// Whether a field is empty that can be no string.
    fn has_an_empty_null(&self, record: &Record) -> bool {
        record.fields.iter().zip(&self.kinds).any(|(field, &kind)| field.is_none() && kind != Kind::Text)
    }

    pub fn records(&self) -> Records<'_> {
        Records::new(self.text, &self.layout)
    }

    pub fn conventions(&self) -> Conventions {
        // The separator of a `COPY` is no sign of a country.
        let separator = if self.layout.headless.is_some() { b',' } else { self.layout.separator };
        let (mut conventions, mut sums) = (Conventions::new(separator), Sums::default());
        for record in self.records() {
            if record.shape == Shape::Row {
                filled(&record.fields).for_each(|(at, value)| conventions.learn(self.kinds[at], value));
                conventions.leaves_null_empty |= self.has_an_empty_null(&record);
                conventions.has_empty_text |= self.empty_text(&record).is_some();
                conventions.spells_out_null |= self.layout.quoting == Quoting::Unsaid
                    && filled(&record.fields).any(|(_, value)| value == quoting::NULL);
            }
            sums.add(&record, &self.kinds);
        }
        conventions.sums = sums;
        conventions
    }
}

/// Without the conventions of a `file`, the text is read by its own.
pub fn decode(
    body: &Body,
    reading: &Reading,
    file: Option<Conventions>,
    room: usize,
) -> Result<(RecordBatch, Remarks), BodyError> {
    let Body { text, layout, header, names, kinds, .. } = body;
    let mut rows = Rows::new(reading, newlines(text.as_bytes()), room);
    let columns: Vec<_> = header.given.iter().map(|&column| reading.schema.fields().get(column)).collect();
    let header_fits = kinds.iter().zip(&layout.names).all(|(kind, name)| kind.reads(name));

    let mut remarks = Remarks::new();
    let mut remark = |remark, line| _ = remarks.entry(remark).or_insert(line);
    // It takes a pass over the body, which only a value with two readings or a label of totals needs.
    let conventions = LazyCell::new(|| file.unwrap_or_else(|| body.conventions()));
    let has_totals = file.is_some_and(|file| file.sums.has_totals());
    let first_unclear = Cell::new(None);
    for record in body.records() {
        let has_label = is_labelled(&record, kinds);
        let is_totals = (has_label || has_totals) && conventions.sums.are_in(&record, kinds);
        let may_be_unused = record.may_be_unused();
        // `sum,count` is no line of totals.
        let is_words = matches!(record.shape, Shape::Totals(_))
            && filled(&record.fields).count() > 1
            && names.are_words_in(&record.fields, kinds);
        let empty_text = body.empty_text(&record);
        let Record { line, fields, shape, written } = record;
        let place = Place::Line(line);
        if let Some(position) = body.unclear_text(written) {
            return Err(rows.blame(place, header.given[position], Flaw::QuotingUnsaid));
        }
        // A shipper cannot correct a row, so a peer asks for a whole header.
        let is_second_header = match file {
            _ if layout.headless.is_some() => false,
            Some(_) => {
                names.are_words_in(&fields, kinds)
                    && names.are_most_of(&fields)
                    && !names.are_repeated_in(&fields)
            }
            None => names
                .are_another_header(&Vec::from_iter(filled(&fields).map_while(|it| names.place_of(it.1)))),
        };
        if is_second_header {
            return Err(rows.blame(place, header.given[0], Flaw::SecondHeader));
        }
        let is_null = |at: usize| fields[at].is_none() || kinds[at] != Kind::Text;
        let skipped = match shape {
            Shape::Broken(position, flaw) => return Err(rows.blame(place, header.given[position], flaw)),
            Shape::Dashes if filled(&fields).any(|(at, _)| kinds[at] != Kind::Text) => {
                let flaw =
                    Flaw::Expected("a value, since a line of only dashes may be a row or part of the header");
                return Err(rows.blame(place, header.given[0], flaw));
            }
            _ if layout.headless.is_some() => None,
            _ if is_totals => {
                let position = filled(&fields).next().map_or(0, |(at, _)| at);
                let flaw = Flaw::Expected("a row, but this line has the totals of the rows above it");
                return Err(rows.blame(place, header.given[position], flaw));
            }
            Shape::Summary => Some(Remark::TotalsSkipped),
            Shape::Totals(position) if kinds[position] != Kind::Text && !is_words => {
                Some(Remark::TotalsSkipped)
            }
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
            // A peer takes `""` for the empty string. With one column, programs have no other way to write a NULL.
            _ if file.is_none() && (fields.len() == 1 || fields.iter().any(Option::is_some)) => None,
            _ if may_be_unused => match reading.empty_rows {
                EmptyRows::Store => None,
                EmptyRows::Skip => Some(Remark::EmptySkipped),
                EmptyRows::Refuse => return Err(rows.blame(place, header.given[0], Flaw::EmptyRow)),
            },
            _ => None,
        };
        let is_said_to_be_unused = may_be_unused && reading.empty_rows != EmptyRows::Refuse;
        match empty_text.filter(|_| !is_said_to_be_unused && (skipped.is_none() || may_be_unused)) {
            Some(_) if conventions.has_empty_nulls() && skipped.is_some() => {}
            Some(_) if conventions.has_empty_nulls() => remark(Remark::EmptyText, line),
            Some(at) => return Err(rows.blame(place, header.given[at], Flaw::EmptyText)),
            None => {}
        }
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
        for (at, ((field, &column), &kind)) in fields.iter().zip(&header.given).zip(kinds).enumerate() {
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
                    match body.zones.get(at).and_then(|zone| instant_in(zone.as_ref()?, &respelt)) {
                        Some(instant) => {
                            Value::Time(instant.map_err(|flaw| rows.blame(place, column, flaw))?.into())
                        }
                        None => Value::Text(&respelt),
                    }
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
