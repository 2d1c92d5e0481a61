//! The narrowest type that keeps one value as it is.

use front::body::csv::Kind;
use front::body::text;

/// More than any program prints of a double, unless it is asked to.
const MOST_DIGITS: usize = 40;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Guess {
    Nothing,
    Boolean,
    Integer,
    /// One that a double would round.
    LongInteger,
    Double,
    /// A number that only text keeps as it is.
    Digits,
    Date,
    Timestamp,
    /// A time with its offset.
    Instant,
    Text,
}

impl Guess {
    /// For a field of CSV, or a value of JSON that is not a string.
    pub fn of_bare(value: &str) -> Guess {
        let digits = value.strip_prefix('-').unwrap_or(value);
        let is_padded =
            digits.strip_prefix('0').is_some_and(|rest| rest.starts_with(|c: char| c.is_ascii_digit()));
        let is_number = digits.starts_with(|c: char| c.is_ascii_digit() || c == '.') && !is_padded;
        match value {
            "" => Guess::Nothing,
            _ if ["true", "false"].iter().any(|word| word.eq_ignore_ascii_case(value)) => Guess::Boolean,
            _ if is_number && value.parse::<i64>().is_ok() => match fits_double(value) {
                true => Guess::Integer,
                false => Guess::LongInteger,
            },
            _ if is_number && value.contains(['.', 'e', 'E']) && fits_double(value) => Guess::Double,
            "NaN" | "nan" | "Infinity" | "-Infinity" | "inf" | "-inf" => Guess::Double,
            _ if value.parse::<f64>().is_ok() => Guess::Digits,
            _ => Guess::of_string(value),
        }
    }

    pub fn of_string(value: &str) -> Guess {
        match (text::date(value), text::timestamp(value)) {
            (Ok(_), _) if is_like_a_version(value) => Guess::Text,
            (Ok(_), _) => Guess::Date,
            (_, Ok(_)) if text::has_offset(value) => Guess::Instant,
            (_, Ok(_)) => Guess::Timestamp,
            _ => Guess::Text,
        }
    }

    pub fn kind(self) -> Kind {
        match self {
            Guess::Boolean => Kind::Boolean,
            Guess::Integer | Guess::LongInteger | Guess::Double | Guess::Digits => Kind::Number,
            Guess::Date | Guess::Timestamp | Guess::Instant => Kind::Time,
            Guess::Nothing | Guess::Text => Kind::Text,
        }
    }

    pub fn widened(self, other: Guess) -> Guess {
        match (self, other) {
            (one, other) if one == other => one,
            (Guess::Integer | Guess::Double, Guess::Integer | Guess::Double) => Guess::Double,
            (Guess::Integer | Guess::LongInteger, Guess::Integer | Guess::LongInteger) => Guess::LongInteger,
            _ if self.kind() == Kind::Time && other.kind() == Kind::Time => Guess::Timestamp,
            _ => Guess::Text,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Guess::Boolean => "BOOLEAN",
            Guess::Integer | Guess::LongInteger => "BIGINT",
            Guess::Double => "DOUBLE",
            Guess::Date => "DATE",
            Guess::Timestamp => "TIMESTAMP",
            Guess::Instant => "TIMESTAMPTZ",
            Guess::Nothing | Guess::Digits | Guess::Text => "VARCHAR",
        }
    }
}

/// Such as `2024.1.2`. Programs that write dates with the year first give each part two digits.
fn is_like_a_version(date: &str) -> bool {
    matches!(date.split('.').map(str::len).collect::<Vec<_>>()[..], [4, 1, _] | [4, _, 1])
}

/// Whether the nearest double has all the digits of this number.
fn fits_double(number: &str) -> bool {
    let digits = |number: &str| {
        let before_exponent = number.split(['e', 'E']).next().unwrap_or_default();
        before_exponent.replace(['-', '.'], "").trim_matches('0').to_owned()
    };
    let written = digits(number);
    let places = written.len().clamp(1, MOST_DIGITS) - 1;
    text::double(number).is_ok_and(|double| {
        digits(&format!("{double:e}")) == written || digits(&format!("{double:.places$e}")) == written
    })
}
