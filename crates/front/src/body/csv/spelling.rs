//! Numbers and dates whose spelling depends on the country.
//!
//! `9,5` and `13/01/2027` have one reading. `1,234` and `01/02/2027` have two, and are refused unless the other values
//! of the body, or of the file so far, all keep to one of them.

use std::borrow::Cow;

use arrow::datatypes::DataType;

use super::sums::Sums;
use crate::body::{Flaw, text};

const MISSING: [&str; 7] = ["n/a", "na", "#n/a", "null", "none", "\\n", "-"];
/// Between thousands in any country.
const GROUPING: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

/// Whether this stands for NULL in a column that is not text.
pub fn is_missing(value: &str) -> bool {
    MISSING.iter().any(|word| word.eq_ignore_ascii_case(value))
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Text,
    Boolean,
    Number,
    Time,
}

/// A value in its plain form: as read with a decimal point or the month first, and with a decimal comma or the day first.
type Readings = [Option<String>; 2];

impl Kind {
    pub(super) fn of(ty: &DataType) -> Self {
        match ty {
            DataType::Utf8 => Self::Text,
            DataType::Boolean => Self::Boolean,
            DataType::Date32 | DataType::Timestamp(..) => Self::Time,
            _ => Self::Number,
        }
    }

    pub(super) fn reads(self, value: &str) -> bool {
        match self {
            Self::Text => true,
            Self::Boolean => text::boolean(value).is_ok(),
            Self::Number => text::double(value).is_ok(),
            Self::Time => text::timestamp(value).is_ok(),
        }
    }

    pub fn depends_on_country(self, value: &str) -> bool {
        self.readings(value).iter().flatten().any(|plain| plain != value)
    }

    /// The plain form of a value. One that has no reading stays as it is.
    pub fn respell(self, value: &str, conventions: impl Fn() -> Conventions) -> Result<Cow<'_, str>, Flaw> {
        Ok(match self.readings(value) {
            [None, None] => value.into(),
            [Some(first), Some(second)] if first != second => {
                if conventions().prefers_first(self, value)? { first } else { second }.into()
            }
            [Some(only), _] | [_, Some(only)] => only.into(),
        })
    }

    pub(super) fn readings(self, value: &str) -> Readings {
        match self {
            Self::Number if !value.bytes().all(|byte| byte.is_ascii_digit()) => {
                [number(value, '.', ','), number(value, ',', '.')]
            }
            Self::Time => dates(value).unwrap_or_default(),
            _ => [None, None],
        }
    }
}

/// Which of the two readings some rows' values have needed, and whether `Total` among them means totals.
#[derive(Clone, Copy)]
pub struct Conventions {
    separator: u8,
    numbers: [bool; 2],
    dates: [bool; 2],
    /// Whether a number such as `1.234` is among the values.
    has_unclear_point: bool,
    /// Of a file whose quoting is not known. One that writes `\N` for NULL means no NULL by an empty text.
    pub(super) spells_out_null: bool,
    /// Whether a number, a time or a boolean is empty, as none is that `COPY` writes.
    pub(super) leaves_null_empty: bool,
    pub(super) has_empty_text: bool,
    pub(super) sums: Sums,
}

impl Conventions {
    pub fn new(separator: u8) -> Self {
        Self {
            separator,
            numbers: [false; 2],
            dates: [false; 2],
            has_unclear_point: false,
            spells_out_null: false,
            leaves_null_empty: false,
            has_empty_text: false,
            sums: Sums::default(),
        }
    }

    pub fn learn(&mut self, kind: Kind, value: &str) {
        let needed = if kind == Kind::Time { &mut self.dates } else { &mut self.numbers };
        match kind.readings(value) {
            [Some(_), None] => needed[0] = true,
            [None, Some(_)] => needed[1] = true,
            [Some(_), Some(_)] => self.has_unclear_point |= kind == Kind::Number && value.contains('.'),
            [None, None] => {}
        }
    }

    /// Of these rows and of `later` ones together. `None` if that would give one of these rows another value.
    pub fn followed_by(self, later: Self) -> Option<Self> {
        let either = |one: [bool; 2], other: [bool; 2]| [one[0] || other[0], one[1] || other[1]];
        let both = Self {
            separator: self.separator,
            numbers: either(self.numbers, later.numbers),
            dates: either(self.dates, later.dates),
            has_unclear_point: self.has_unclear_point || later.has_unclear_point,
            spells_out_null: self.spells_out_null || later.spells_out_null,
            leaves_null_empty: self.leaves_null_empty || later.leaves_null_empty,
            has_empty_text: self.has_empty_text || later.has_empty_text,
            sums: self.sums.followed_by(later.sums),
        };
        let turns = (self.has_decimal_points(), both.has_decimal_points()) == (Ok(true), Ok(false));
        (!(turns && self.has_unclear_point)).then_some(both)
    }

    /// Whether the rows show that an empty text is NULL, and not the empty string.
    pub(super) fn has_empty_nulls(self) -> bool {
        self.leaves_null_empty && !self.spells_out_null
    }

    /// Whether these rows had empty texts that were read as NULL, and `later` ones show that they may be none.
    pub fn had_doubtful_nulls(self, later: Self) -> bool {
        self.has_empty_text && !self.spells_out_null && later.spells_out_null
    }

    pub(super) fn has_decimal_points(self) -> Result<bool, Flaw> {
        self.prefers_first(Kind::Number, "1.234")
    }

    fn prefers_first(self, kind: Kind, value: &str) -> Result<bool, Flaw> {
        if kind == Kind::Time {
            let [month_first, day_first] = self.dates;
            return if month_first == day_first { Err(Flaw::DayOrMonth) } else { Ok(month_first) };
        }
        match (self.numbers, value.contains('.'), self.separator) {
            // Between commas a point is a decimal point, as in plain CSV.
            ([false, true], true, b',') => Err(Flaw::DecimalsOrThousands),
            (_, true, b',') | ([true, false], ..) => Ok(true),
            ([false, true], ..) => Ok(false),
            // Semicolons are the mark of the countries that put a point between thousands.
            ([false, false], true, b'\t' | b'|') => Ok(true),
            _ => Err(Flaw::DecimalsOrThousands),
        }
    }
}

fn number(value: &str, decimal_mark: char, thousands_mark: char) -> Option<String> {
    let unsigned = value.strip_prefix(['-', '−', '+']).unwrap_or(value);
    let (whole, places) = unsigned.split_once(decimal_mark).map_or((unsigned, None), |(a, b)| (a, Some(b)));
    let mut groups = whole.split(|it| it == thousands_mark || GROUPING.contains(&it));
    let (first, mut plain) = (groups.next()?, String::with_capacity(value.len()));
    plain.extend([if value.starts_with(['-', '−']) { "-" } else { "" }, first]);
    let is_digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
    let leads_groups = (1..=3).contains(&first.len()) && !first.starts_with('0');
    for group in groups {
        plain += (leads_groups && group.len() == 3 && is_digits(group)).then_some(group)?;
    }
    plain.extend(places.into_iter().flat_map(|places| [".", places]));
    (is_digits(first) && text::double(&plain).is_ok()).then_some(plain)
}

/// Of a date that ends in its year, and may have a time after it.
fn dates(value: &str) -> Option<Readings> {
    let mut parts = value.splitn(3, ['/', '-']);
    let mut part = || parts.next().filter(|part| part.len() <= 2)?.parse::<u8>().ok();
    let (first, second) = (part()?, part()?);
    let (year, time) = parts.next()?.split_at_checked(4)?;
    let reading = |(month, day)| {
        Some(format!("{year}-{month:02}-{day:02}{time}")).filter(|plain| text::timestamp(plain).is_ok())
    };
    Some([(first, second), (second, first)].map(reading))
}
