//! `to_date` and `to_timestamp` of a string, for the patterns that name its common fields.

use std::rc::Rc;
use std::str::FromStr;

use super::kernel::{Overload, overloads};
use crate::calendar::{Date, Time, Timestamp};
use crate::{Error, Result};

pub(super) const ALL: &[Overload] = overloads! {
    "to_date"(text: &str, pattern: Rc<Pattern>) -> Date = pattern.read(text)?.date();
    "to_timestamp"(text: &str, pattern: Rc<Pattern>) -> Timestamp = pattern.read(text)?;
};

#[derive(Clone, Copy, PartialEq)]
enum Part {
    Year,
    Month,
    Day,
    Hour,
    Minute,
    Second,
    Micros,
}

#[derive(Clone, Copy)]
enum Spelling {
    /// Up to so many digits.
    Number(usize),
    /// Up to so many digits after a point.
    Fraction(usize),
    /// Up to so many letters of a month's name.
    Name(usize),
}

/// Longer fields come before those that they start with.
const FIELDS: [(&str, Part, Spelling); 10] = [
    ("YYYY", Part::Year, Spelling::Number(4)),
    ("MONTH", Part::Month, Spelling::Name(9)),
    ("MON", Part::Month, Spelling::Name(3)),
    ("MM", Part::Month, Spelling::Number(2)),
    ("DD", Part::Day, Spelling::Number(2)),
    ("HH24", Part::Hour, Spelling::Number(2)),
    ("MI", Part::Minute, Spelling::Number(2)),
    ("SS", Part::Second, Spelling::Number(2)),
    ("MS", Part::Micros, Spelling::Fraction(3)),
    ("US", Part::Micros, Spelling::Fraction(6)),
];
const MONTHS: &str = "january february march april may june july august september october november december";

enum Piece {
    Field(Part, Spelling),
    /// Any one character that is neither a letter nor a digit.
    Separator,
    /// So many characters of any kind.
    Quoted(usize),
}

struct Pattern(Vec<Piece>);

fn is_separator(character: char) -> bool {
    character == ' ' || character.is_ascii_punctuation()
}

impl FromStr for Pattern {
    type Err = Error;

    fn from_str(pattern: &str) -> Result<Self> {
        const MOST_BYTES: usize = 100;
        let unsupported = || Error::Unsupported(format!("the pattern '{pattern:.60}'"));
        if pattern.len() > MOST_BYTES || !pattern.is_ascii() || pattern.contains('\\') {
            return Err(unsupported());
        }
        let (mut pieces, mut parts, mut rest) = (Vec::new(), Vec::new(), &*pattern.to_ascii_uppercase());
        while let Some(next) = rest.chars().next() {
            let (piece, length) = match FIELDS.iter().find(|(name, ..)| rest.starts_with(name)) {
                // `SSSS` is another field, and would be read as seconds twice.
                Some(&(name, part, spelling)) if !parts.contains(&part) => {
                    parts.push(part);
                    (Piece::Field(part, spelling), name.len())
                }
                None if next == '"' => {
                    let quoted = rest[1..].find('"').ok_or_else(unsupported)?;
                    (Piece::Quoted(quoted), quoted + 2)
                }
                None if is_separator(next) => (Piece::Separator, 1),
                _ => return Err(unsupported()),
            };
            pieces.push(piece);
            rest = &rest[length..];
        }
        if parts.contains(&Part::Year) { Ok(Self(pieces)) } else { Err(unsupported()) }
    }
}

impl Spelling {
    /// The value at the start of a text, and its length.
    fn read(self, text: &str) -> Option<(i64, usize)> {
        let (Self::Number(most) | Self::Fraction(most) | Self::Name(most)) = self;
        let digits = text.bytes().take(most).take_while(u8::is_ascii_digit).count();
        match self {
            Self::Number(_) => Some((text[..digits].parse().ok()?, digits)),
            Self::Fraction(_) => Some((format!("{:0<6}", &text[..digits]).parse().ok()?, digits)),
            Self::Name(_) => (1..).zip(MONTHS.split(' ')).find_map(|(month, name)| {
                let length = name.len().min(most);
                text.get(..length)?.eq_ignore_ascii_case(&name[..length]).then_some((month, length))
            }),
        }
    }
}

impl Pattern {
    /// The text may end early, and what follows the pattern is ignored. PostgreSQL bends further to make the two fit.
    fn read(&self, text: &str) -> Result<Timestamp> {
        let misfit =
            || Error::Unsupported(format!("reading '{text:.60}' by a pattern that it does not follow"));
        let (mut values, mut rest) = ([0, 1, 1, 0, 0, 0, 0], text);
        for (place, piece) in self.0.iter().enumerate() {
            let length = match *piece {
                _ if rest.is_empty() => break,
                Piece::Separator => rest.starts_with(is_separator).then_some(1).ok_or_else(misfit)?,
                Piece::Quoted(length) => length,
                Piece::Field(part, spelling) => {
                    let (value, length) = spelling.read(rest).ok_or_else(misfit)?;
                    let is_followed = matches!(self.0.get(place + 1), Some(Piece::Field(..)));
                    if !is_followed && rest[length..].starts_with(|next: char| next.is_ascii_digit()) {
                        return Err(misfit());
                    }
                    values[part as usize] = value;
                    length
                }
            };
            rest = rest.get(length..).ok_or_else(misfit)?;
        }
        let [year, month, day, hour, minute, second, micros] = values;
        if year == 0 || month == 0 || day == 0 {
            return Err(misfit());
        }
        if hour > 23 || second > 59 {
            return Err(Error::misspelled(text, "a time of day"));
        }
        Date::new(year, month, day)?.at(Time::new(hour, minute, second as f64)?)?.shifted(micros)
    }
}
