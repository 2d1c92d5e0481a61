//! Finds a line of totals that fits the table. Its label alone proves nothing, since `Total` may be a name. So it must also
//! hold the sum of the rows above it.

use super::fields::filled;
use super::{Conventions, Kind, Record, Shape};
use crate::body::text;

/// Only the first so many columns of numbers are added up.
const COLUMNS: usize = 8;
/// Rounding is taken to explain no larger share of a sum.
const MOST_ROUNDING: f64 = 0.02;

#[derive(Clone, Copy, Default)]
struct Sum {
    value: f64,
    terms: u64,
    /// How far off it may be, if a spreadsheet has saved its terms with fewer decimal places than they had.
    rounding: f64,
}

type Columns = [Sum; COLUMNS];

#[derive(Clone, Copy, Default)]
pub struct Sums {
    of_rows: Columns,
    /// The numbers of the latest line with a label, and the sums above that line.
    labelled: Option<[Columns; 2]>,
    /// Whether any such line has had a column's sum.
    pub has_totals: bool,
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

impl Sums {
    pub fn add(&mut self, record: &Record, kinds: &[Kind], so_far: &Conventions) {
        let mut line = Columns::default();
        let numbers = record.fields.iter().zip(kinds).filter(|(_, kind)| **kind == Kind::Number);
        for (sum, (field, kind)) in line.iter_mut().zip(numbers) {
            let plain = kind.respell(field.as_deref().unwrap_or_default().trim(), || *so_far);
            if let Ok(plain) = plain
                && let Ok(value) = text::double(&plain)
            {
                let rounding =
                    plain.split_once('.').map_or(0.0, |(_, places)| 0.5 / 10f64.powi(places.len() as i32));
                *sum = Sum { value, terms: u64::from(value != 0.0), rounding };
            }
        }
        if record.shape == Shape::Row {
            self.of_rows = both(self.of_rows, line);
        } else if is_labelled(record, kinds) {
            self.note_labelled([line, self.of_rows]);
        }
    }

    pub fn followed_by(mut self, later: Self) -> Self {
        if let Some([line, above]) = later.labelled {
            self.note_labelled([line, both(self.of_rows, above)]);
        }
        Self {
            of_rows: both(self.of_rows, later.of_rows),
            has_totals: self.has_totals || later.has_totals,
            ..self
        }
    }

    fn note_labelled(&mut self, [line, above]: [Columns; 2]) {
        let is_its_sum = |(own, sum): (&Sum, Sum)| {
            let rounding = (own.rounding + sum.rounding).min(MOST_ROUNDING * sum.value.abs());
            sum.terms > 1 && (own.value - sum.value).abs() < rounding + 1e-9 * sum.value.abs()
        };
        self.has_totals |= line.iter().zip(above).any(is_its_sum);
        self.labelled = Some([line, above]);
    }
}
