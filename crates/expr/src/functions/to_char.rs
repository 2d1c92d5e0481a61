//! `to_char` of a timestamp, for the patterns that name its common fields.

use std::fmt::Write;
use std::rc::Rc;
use std::str::FromStr;

use chrono::{DateTime, Datelike, Timelike, Utc};

use super::kernel::{Overload, overloads};
use crate::calendar::Timestamp;
use crate::{DAY, Error, HOUR, MINUTE, Result};

pub(super) const ALL: &[Overload] = overloads! {
    "to_char"(time: Timestamp, format: Rc<Format>) -> String = format.write(time)?;
};

#[derive(Clone, Copy)]
enum Field {
    /// With zeros before it, up to so many digits.
    Number(usize, fn(&DateTime<Utc>) -> u32),
    /// By a `strftime` code, with spaces after it up to so many letters.
    Name(usize, &'static str),
}

/// Longer fields come before those that they start with.
const FIELDS: [(&str, Field); 24] = [
    ("YYYY", Field::Number(4, |time| time.year_ce().1)),
    ("YY", Field::Number(2, |time| time.year_ce().1 % 100)),
    ("IYYY", Field::Number(4, |time| time.iso_week().year().unsigned_abs())),
    ("IW", Field::Number(2, |time| time.iso_week().week())),
    ("ID", Field::Number(1, |time| time.weekday().number_from_monday())),
    ("Q", Field::Number(1, |time| time.quarter())),
    ("Month", Field::Name(9, "%B")),
    ("Mon", Field::Name(3, "%b")),
    ("MM", Field::Number(2, |time| time.month())),
    ("WW", Field::Number(2, |time| time.ordinal0() / 7 + 1)),
    ("Day", Field::Name(9, "%A")),
    ("Dy", Field::Name(3, "%a")),
    ("DDD", Field::Number(3, |time| time.ordinal())),
    ("DD", Field::Number(2, |time| time.day())),
    ("HH24", Field::Number(2, |time| time.hour())),
    ("HH12", Field::Number(2, |time| time.hour12().1)),
    ("HH", Field::Number(2, |time| time.hour12().1)),
    ("MI", Field::Number(2, |time| time.minute())),
    ("SSSS", Field::Number(1, |time| time.num_seconds_from_midnight())),
    ("SS", Field::Number(2, |time| time.second())),
    ("MS", Field::Name(3, "%3f")),
    ("US", Field::Name(6, "%6f")),
    ("AM", Field::Name(2, "%p")),
    ("PM", Field::Name(2, "%p")),
];

/// Fields of PostgreSQL's that we lack, and that would otherwise be read as two of ours.
const LACKING: [&str; 3] = ["IDDD", "Y,YYY", "SSSSS"];

enum Piece {
    Text(String),
    Field { field: Field, padded: bool },
}

/// With the length of time in which none of its fields changes.
struct Format(Vec<Piece>, i64);

/// See [`Format`].
pub(crate) fn grain_of_pattern(pattern: &str) -> Option<i64> {
    pattern.parse().ok().map(|Format(_, grain)| grain)
}

fn grain_of_field(name: &str) -> i64 {
    match name {
        "YYYY" | "YY" | "IYYY" | "IW" | "ID" | "Q" | "Month" | "Mon" | "MM" | "WW" | "Day" | "Dy" | "DDD"
        | "DD" => DAY,
        "HH24" | "HH12" | "HH" | "AM" | "PM" => HOUR,
        "MI" => MINUTE,
        _ => 1,
    }
}

impl FromStr for Format {
    type Err = Error;

    fn from_str(pattern: &str) -> Result<Self> {
        const MOST_BYTES: usize = 1000;
        let unsupported = || Error::Unsupported(format!("the pattern '{pattern:.60}'"));
        let is_lacking = LACKING.iter().any(|field| pattern.contains(field));
        if pattern.is_empty() || pattern.len() > MOST_BYTES || pattern.contains('\\') || is_lacking {
            return Err(unsupported());
        }
        let (mut pieces, mut rest, mut grain) = (Vec::new(), pattern, DAY);
        while let Some(next) = rest.chars().next() {
            let (bare, padded) = rest.strip_prefix("FM").map_or((rest, true), |bare| (bare, false));
            let piece;
            (piece, rest) = match FIELDS.iter().find(|(name, _)| bare.starts_with(name)) {
                Some(&(name, field)) => {
                    grain = grain.min(grain_of_field(name));
                    (Piece::Field { field, padded }, &bare[name.len()..])
                }
                None if next == '"' => {
                    let (quoted, after) = rest[1..].split_once('"').ok_or_else(unsupported)?;
                    (Piece::Text(quoted.into()), after)
                }
                None if next.is_ascii_alphabetic() => return Err(unsupported()),
                None => (Piece::Text(next.into()), &rest[next.len_utf8()..]),
            };
            pieces.push(piece);
        }
        Ok(Self(pieces, grain))
    }
}

impl Format {
    fn write(&self, time: Timestamp) -> Result<String> {
        let time = DateTime::from_timestamp_micros(time.0).ok_or(Error::Overflow)?;
        if time.iso_week().year() < 1 {
            return Err(Error::Unsupported("to_char of a time before the year 1".into()));
        }
        let mut text = String::new();
        for piece in &self.0 {
            let written = match *piece {
                Piece::Text(ref literal) => text.write_str(literal),
                Piece::Field { field: Field::Number(width, number), padded } => {
                    write!(text, "{:01$}", number(&time), if padded { width } else { 0 })
                }
                Piece::Field { field: Field::Name(width, code), padded } => {
                    write!(text, "{:1$}", time.format(code), if padded { width } else { 0 })
                }
            };
            written.expect("the codes are valid");
        }
        Ok(text)
    }
}
