//! Finds a line of totals that fits the table. Its label alone proves nothing, since `Total` may be a name. So it must also
//! hold the sum of the rows above it. A file's last line with numbers needs no known label if chance cannot explain its sum, or if it alone has a hint of one.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use super::fields::filled;
use super::records::is_label_of_totals;
use super::{Kind, Record, Shape};
use crate::body::text;

/// Only the first so many columns of numbers are added up.
const COLUMNS: usize = 8;
/// After more lines of totals, every line with a label is taken for one.
const LINES: usize = 8;
/// Rounding is taken to explain no larger share of a sum.
const MOST_ROUNDING: f64 = 0.02;
/// A sum without a label counts from so many terms, and so many digits between its zeros.
const LEAST_TERMS: u64 = 3;
const LEAST_DIGITS: usize = 3;
/// These and [`is_label_of_totals`] are hints.
const MORE_LABELS: &str = "all alle overall totaux somme somma soma summa gesamtsumme zwischensumme ergebnis insgesamt \
    eindtotaal razem celkem toplam yhteensä összesen итог итого всего 合计 总计 合計 総計 합계";
static WORDS: LazyLock<BTreeSet<&str>> = LazyLock::new(|| MORE_LABELS.split(' ').collect());

#[derive(Clone, Copy, Default)]
struct Sum {
    value: f64,
    terms: u64,
    largest: f64,
    has_negative_term: bool,
    /// How far off it may be, if a spreadsheet has saved its terms with fewer decimal places than they had.
    rounding: f64,
}

impl Sum {
    fn is_in(&self, field: &Self) -> bool {
        let rounding = (field.rounding + self.rounding).min(MOST_ROUNDING * self.value.abs());
        self.terms > 1 && (field.value - self.value).abs() < rounding + 1e-9 * self.value.abs()
    }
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
    /// The numbers of the last row if it has the form of totals, and the sums above it.
    last: Option<[Columns; 2]>,
    last_has_hint: bool,
    /// How many rows of that form have a hint.
    hints: usize,
}

/// Whether the line has a word such as `Total` in a column of text, and otherwise only numbers.
pub fn is_labelled(record: &Record, kinds: &[Kind]) -> bool {
    matches!(record.shape, Shape::Totals(at) if kinds[at] == Kind::Text) && has_form_of_totals(record, kinds)
}

/// Whether its first value has a word that may stand for totals, as `All sites` does. Many names have one too.
fn has_hint(record: &Record) -> bool {
    let is_known = |word: &str| is_label_of_totals(word) || WORDS.contains(word.trim_end_matches(':'));
    filled(&record.fields).next().is_some_and(|(_, label)| label.to_lowercase().split(' ').any(is_known))
}

/// Whether all its values but the first are numbers.
fn has_form_of_totals(record: &Record, kinds: &[Kind]) -> bool {
    matches!(record.shape, Shape::Row | Shape::Totals(_))
        && filled(&record.fields).skip(1).all(|(at, _)| kinds[at] == Kind::Number)
}

fn both(one: Columns, other: Columns) -> Columns {
    std::array::from_fn(|at| Sum {
        value: one[at].value + other[at].value,
        has_negative_term: one[at].has_negative_term || other[at].has_negative_term,
        largest: one[at].largest.max(other[at].largest),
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
                *sum = Sum {
                    value,
                    terms: u64::from(value != 0.0),
                    largest: value,
                    has_negative_term: value < 0.0,
                    rounding,
                };
            }
        }
    }
    line
}

impl Sums {
    pub fn add(&mut self, record: &Record, kinds: &[Kind]) {
        if record.shape == Shape::Row {
            let (line, has_form) = (numbers(record, kinds), has_form_of_totals(record, kinds));
            // It may be a footer.
            if line.iter().all(|number| number.terms == 0) && filled(&record.fields).all(|(at, _)| at == 0) {
                self.hints += usize::from(has_form && has_hint(record));
                return;
            }
            let is_undated = || filled(&record.fields).all(|(at, _)| kinds[at] != Kind::Time);
            self.last = (has_form && is_undated()).then_some([line, self.of_rows]);
            self.last_has_hint = has_form && has_hint(record);
            self.hints += usize::from(self.last_has_hint);
            self.of_rows = both(self.of_rows, line);
        } else if is_labelled(record, kinds) {
            self.note_labelled([numbers(record, kinds), self.of_rows]);
        }
    }

    pub fn followed_by(mut self, later: Self) -> Self {
        if let Some([line, above]) = later.labelled {
            self.note_labelled([line, both(self.of_rows, above)]);
        }
        (0..later.found).for_each(|at| self.note_total(later.totals[at % LINES]));
        let last = later.last.map(|[line, above]| [line, both(self.of_rows, above)]);
        Self {
            of_rows: both(self.of_rows, later.of_rows),
            last,
            last_has_hint: later.last_has_hint,
            hints: self.hints + later.hints,
            ..self
        }
    }

    /// More rows follow.
    pub fn go_on(&mut self) {
        self.last = None;
    }

    pub fn has_totals(&self) -> bool {
        self.found > 0 || self.unlabelled().is_some()
    }

    /// Whether it is one of the lines of totals that were found.
    pub fn are_in(&self, record: &Record, kinds: &[Kind]) -> bool {
        let line = numbers(record, kinds);
        let has = |&(at, value): &(usize, f64)| line[at].value == value;
        is_labelled(record, kinds)
            && self.totals.get(..self.found).is_none_or(|totals| totals.iter().any(has))
            || record.shape == Shape::Row && self.unlabelled().iter().any(has)
    }

    /// The place and the value of a sum in the last row that chance does not explain.
    fn unlabelled(&self) -> Option<(usize, f64)> {
        let [line, above] = self.last.as_ref()?;
        let digits = |value: f64| {
            format!("{value:e}").bytes().take_while(|&it| it != b'e').filter(u8::is_ascii_digit).count()
        };
        let is_its_sum = |(own, sum): (&Sum, &Sum)| {
            // In a series that doubles, each term is the sum of those before.
            let is_no_chance = || {
                sum.terms >= LEAST_TERMS
                    && digits(own.value) >= LEAST_DIGITS
                    && own.value != 2.0 * sum.largest
            };
            !sum.has_negative_term
                && sum.is_in(own)
                && (self.last_has_hint && self.hints == 1 || is_no_chance())
        };
        line.iter().zip(above).position(is_its_sum).map(|at| (at, line[at].value))
    }

    fn note_total(&mut self, total: (usize, f64)) {
        self.totals[self.found % LINES] = total;
        self.found += 1;
    }

    fn note_labelled(&mut self, [line, above]: [Columns; 2]) {
        if let Some(at) = line.iter().zip(above).position(|(own, sum)| sum.is_in(own)) {
            self.note_total((at, line[at].value));
        }
        self.labelled = Some([line, above]);
    }
}
