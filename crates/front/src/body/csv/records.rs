//! The records below a header, and which of them look like something other than a row.

use arrow::datatypes::Schema;

use super::fields::{Field, Reader, filled};
use super::layout::Layout;
use super::names::Names;
use super::{Quoting, TOO_FEW, TOO_MANY};
use crate::body::Flaw;

/// nfdump ends with this line, a line that begins with [`SUMMARY_NAMES`], and a line of totals.
pub const SUMMARY: &str = "Summary";
pub const SUMMARY_NAMES: &str = "flows,bytes,packets,";
const LABELS_OF_TOTALS: [&str; 12] = [
    "total",
    "totals",
    "subtotal",
    "grand total",
    "sum",
    "summe",
    "gesamt",
    "gesamtergebnis",
    "totaal",
    "totale",
    "totalt",
    "suma",
];

#[derive(Debug, PartialEq)]
pub enum Shape {
    Row,
    /// It has all its fields, and none holds anything.
    Empty,
    /// It repeats the header.
    Header,
    /// Its first value, which is at this position, is a word such as `Total`.
    Totals(usize),
    /// Its only values are dashes, as in a line of units.
    Dashes,
    /// nfdump's.
    Summary,
    /// The field at this position cannot be read, or the line ends too early or too late.
    Broken(usize, Flaw),
}

pub struct Record<'a> {
    pub line: usize,
    /// One for each name of the header, unless it is a summary or broken. `None` is an empty field without quotes.
    pub fields: Vec<Field<'a>>,
    pub shape: Shape,
    /// Its text, also past a flaw.
    pub written: &'a str,
}

impl Record<'_> {
    /// Whether it may be a spreadsheet's unused line. A lone `""` is how programs mark a row that would look blank.
    pub(super) fn may_be_unused(&self) -> bool {
        self.shape == Shape::Empty && !matches!(self.fields[..], [Some(_)])
    }
}

/// It leaves out blank lines. Under a header of one column those are rows.
#[derive(Clone)]
pub struct Records<'a> {
    reader: Reader<'a>,
    layout: &'a Layout,
}

impl<'a> Records<'a> {
    /// `layout` must be that of `text`.
    pub fn new(text: &'a str, layout: &'a Layout) -> Self {
        let mut reader = Reader::new(text);
        if let Some(headless) = &layout.headless {
            (reader.line, reader.null) = (headless.first_line, Some(headless.null.as_str()));
        } else {
            (0..layout.title_lines).for_each(|_| reader.skip_line());
            reader
                .record(layout.separator, |_| true, &mut Vec::new())
                .expect("the layout has read this header");
        }
        reader.quoting = layout.quoting;
        Self { reader, layout }
    }

    /// `None` if the line is blank.
    fn shape(&mut self, fields: &[Field]) -> Option<Shape> {
        let (names, width) = (&self.layout.names, self.layout.padded.len());
        let (first, is_told) = (filled(fields).next(), self.layout.headless.is_some());
        let is_named = |((_, text), name): ((usize, &str), &String)| {
            text.trim_matches('"').eq_ignore_ascii_case(name.trim())
        };
        Some(match first {
            // No spreadsheet writes this form, in which NULLs are spelt out.
            None if self.layout.quoting == Quoting::Backslash && fields.len() == width => Shape::Row,
            _ if is_told && fields.len() == width => Shape::Row,
            None if is_told && fields.len() > 1 => Shape::Broken(
                fields.len().min(width) - 1,
                if fields.len() < width { TOO_FEW } else { TOO_MANY },
            ),
            None => return (names.len()..=width).contains(&fields.len()).then_some(Shape::Empty),
            Some((0, SUMMARY))
                if !is_told && fields.len() < names.len() && self.reader.rest.starts_with(SUMMARY_NAMES) =>
            {
                (0..2).for_each(|_| self.reader.skip_line());
                Shape::Summary
            }
            _ if fields.len() < names.len() => Shape::Broken(fields.len() - 1, TOO_FEW),
            _ if fields.len() > width || filled(&fields[names.len()..]).next().is_some() => {
                Shape::Broken(names.len() - 1, TOO_MANY)
            }
            _ if filled(fields).zip(names).all(is_named) && filled(fields).count() == names.len() => {
                Shape::Header
            }
            Some((position, label)) if is_label_of_totals(label) => Shape::Totals(position),
            _ if filled(fields).all(|(_, text)| text == "-") => Shape::Dashes,
            _ => Shape::Row,
        })
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Record<'a>;

    fn next(&mut self) -> Option<Record<'a>> {
        let layout = self.layout;
        let mut fields = Vec::with_capacity(layout.padded.len());
        while !self.reader.rest.is_empty() {
            let (line, start) = (self.reader.line, self.reader.rest);
            let shape = match self.reader.record(layout.separator, |at| layout.is_padded(at), &mut fields) {
                Ok(()) => self.shape(&fields),
                Err(flaw) => Some(Shape::Broken(fields.len().min(layout.names.len() - 1), flaw)),
            };
            if let Some(shape) = shape {
                fields.truncate(layout.names.len());
                let written = &start[..start.len() - self.reader.rest.len()];
                return Some(Record { line, fields, shape, written });
            }
        }
        None
    }
}

pub(super) fn is_label_of_totals(text: &str) -> bool {
    LABELS_OF_TOTALS.iter().any(|label| label.eq_ignore_ascii_case(text.trim_end_matches(':')))
}

/// A quick search of plain CSV for an empty row, or another header.
pub fn may_have_odd_lines(text: &str, table: &Schema) -> bool {
    let (header, rows) = text.split_at(text.find('\n').unwrap_or(text.len()));
    let is_empty = |line: &str| line.chars().all(|it| matches!(it, ',' | '"') || it.is_whitespace());
    let names = Names::new(header.split(','), table);
    rows.lines().skip(1).any(|line| is_empty(line) || names.may_be_in(line.split(',')))
}
