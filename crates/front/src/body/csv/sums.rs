//! Finds a line of totals that fits the table. Its label alone proves nothing, since `Total` may be a name. So it must also
//! hold the sum of the rows above it.

use super::fields::filled;
use super::{Kind, Record, Shape};
use crate::body::text;

/// Only the first so many columns of numbers are added up.
const COLUMNS: usize = 8;
/// After more lines of totals, every line with a label is taken for one.
const LINES: usize = 8;
/// Rounding is taken to explain no larger share of a sum.
const MOST_ROUNDING: f64 = 0.02;

#[derive(Clone, Copy, Default)]
struct Sum {
    value: f64,
    terms: u64,
    /// How far off it may be, if a spreadsheet has saved its terms with fewer decimal places than they had.
    rounding: f64,
}

/// Each column as read with a decimal point and with a decimal comma, since only later rows may show which is right.
type Columns = [Sum; 2 * COLUMNS];

#[derive(Clone, Copy, Default)]
pub struct Sums {
    of_rows: Columns,
    /// The numbers of the latest line with a label, and the sums above that line.
    labelled: Option<[Columns; 2]>,
    /// How many such lines have had a column's sum, and the place and the value of the first sums.
    found: usize,
    totals: [(usize, f64); LINES],
}

/// Whether the line has a word such as `Total` in a column of text, and otherwise only numbers.
pub fn is_labelled(record: &Record, kinds: &[Kind]) -> bool {
    matches!(record.shape, Shape::Totals(at) if kinds[at] == Kind::Text)
        && filled(&record.fields).skip(1).all(|(at, _)| kinds[at] == Kind::Number)
}

fn both(one: Columns, other: Columns) -> Columns {
    std::array::from_fn(|at| Sum {
        value: one[at].value + other[at].value,
        terms: one[at].terms + other[at].terms,
        rounding: one[at].rounding + other[at].rounding,
    })
}

fn numbers(record: &Record, kinds: &[Kind]) -> Columns {
    let mut line = Columns::default();
    let fields = record.fields.iter().zip(kinds).filter(|(_, kind)| **kind == Kind::Number);
    for (sums, (field, kind)) in line.chunks_mut(2).zip(fields) {
        let written = field.as_deref().unwrap_or_default().trim();
        for (sum, reading) in sums.iter_mut().zip(kind.readings(written)) {
            let plain = reading.as_deref().unwrap_or(written);
            if let Ok(value) = text::double(plain) {
                let rounding =
                    plain.split_once('.').map_or(0.0, |(_, places)| 0.5 / 10f64.powi(places.len() as i32));
                *sum = Sum { value, terms: u64::from(value != 0.0), rounding };
            }
        }
    }
    line
}

impl Sums {
    pub fn add(&mut self, record: &Record, kinds: &[Kind]) {
        if record.shape == Shape::Row {
            self.of_rows = both(self.of_rows, numbers(record, kinds));
        } else if is_labelled(record, kinds) {
            self.note_labelled([numbers(record, kinds), self.of_rows]);
        }
    }

    pub fn followed_by(mut self, later: Self) -> Self {
        if let Some([line, above]) = later.labelled {
            self.note_labelled([line, both(self.of_rows, above)]);
        }
        (0..later.found).for_each(|at| self.note_total(later.totals[at % LINES]));
        Self { of_rows: both(self.of_rows, later.of_rows), ..self }
    }

    pub fn has_totals(&self) -> bool {
        self.found > 0
    }

    /// Whether a line with a label is one of the lines of totals that were found.
    pub fn are_in(&self, record: &Record, kinds: &[Kind]) -> bool {
        let line = numbers(record, kinds);
        self.totals
            .get(..self.found)
            .is_none_or(|totals| totals.iter().any(|&(at, value)| line[at].value == value))
    }

    fn note_total(&mut self, total: (usize, f64)) {
        self.totals[self.found % LINES] = total;
        self.found += 1;
    }

    fn note_labelled(&mut self, [line, above]: [Columns; 2]) {
        let is_its_sum = |(own, sum): (&Sum, Sum)| {
            let rounding = (own.rounding + sum.rounding).min(MOST_ROUNDING * sum.value.abs());
            sum.terms > 1 && (own.value - sum.value).abs() < rounding + 1e-9 * sum.value.abs()
        };
        if let Some(at) = line.iter().zip(above).position(is_its_sum) {
            self.note_total((at, line[at].value));
        }
        self.labelled = Some([line, above]);
    }
}
