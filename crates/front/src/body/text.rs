//! The text forms of values. The forms that logs nearly always use are read by hand, for speed.

use chrono::{DateTime, NaiveDate, NaiveDateTime};

use super::{Flaw, dates};

pub const MICROS_A_DAY: i64 = 86_400_000_000;

/// A decimal number: `unscaled / 10^scale`.
#[derive(Clone, Copy)]
pub struct Number {
    pub unscaled: i128,
    pub scale: i32,
}

impl Number {
    /// The same value at another scale, exactly.
    #[inline]
    pub fn at_scale(self, scale: i32) -> Result<i128, Flaw> {
        if self.scale == scale || self.unscaled == 0 {
            return Ok(self.unscaled);
        }
        let factor = 10i128.checked_pow(self.scale.abs_diff(scale));
        if self.scale < scale {
            factor.and_then(|factor| self.unscaled.checked_mul(factor)).ok_or(Flaw::OutOfRange)
        } else {
            let factor = factor.filter(|factor| self.unscaled % factor == 0).ok_or(Flaw::Inexact)?;
            Ok(self.unscaled / factor)
        }
    }
}

#[inline]
pub fn number(text: &str) -> Result<Number, Flaw> {
    match text.parse::<i64>() {
        Ok(integer) => Ok(Number { unscaled: integer.into(), scale: 0 }),
        Err(_) => fraction(text),
    }
}

fn fraction(text: &str) -> Result<Number, Flaw> {
    const NOT_A_NUMBER: Flaw = Flaw::Expected("a number");
    let (mantissa, exponent) = match text.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => (mantissa, exponent.parse::<i16>().map_err(|_| NOT_A_NUMBER)?),
        None => (text, 0),
    };
    let unsigned = mantissa.strip_prefix(['-', '+']).unwrap_or(mantissa);
    let (whole, places) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    if whole.is_empty() && places.is_empty() {
        return Err(NOT_A_NUMBER);
    }
    let places = places.trim_end_matches('0');
    let mut unscaled = 0i128;
    for byte in whole.bytes().chain(places.bytes()) {
        let digit = char::from(byte).to_digit(10).ok_or(NOT_A_NUMBER)?;
        unscaled =
            unscaled.checked_mul(10).and_then(|n| n.checked_add(digit.into())).ok_or(Flaw::OutOfRange)?;
    }
    let scale = i32::try_from(places.len()).map_err(|_| Flaw::Inexact)? - i32::from(exponent);
    Ok(Number { unscaled: if mantissa.starts_with('-') { -unscaled } else { unscaled }, scale })
}

pub fn double(text: &str) -> Result<f64, Flaw> {
    let value: f64 = text.parse().map_err(|_| Flaw::Expected("a number"))?;
    let overflowed = value.is_infinite() && text.bytes().any(|byte| byte.is_ascii_digit());
    if overflowed { Err(Flaw::OutOfRange) } else { Ok(value) }
}

pub fn boolean(text: &str) -> Result<bool, Flaw> {
    let among = |words: [&str; 6]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    if among(["true", "t", "1", "yes", "y", "on"]) {
        Ok(true)
    } else if among(["false", "f", "0", "no", "n", "off"]) {
        Ok(false)
    } else {
        Err(Flaw::Expected("true or false"))
    }
}

/// Days since 1970.
pub fn date(text: &str) -> Result<i64, Flaw> {
    days(text.as_bytes())
        .or_else(|| Some(dates::date(text)?.to_epoch_days().into()))
        .ok_or(Flaw::Expected("a date such as 2027-01-04"))
}

/// Microseconds since 1970, in UTC. A time without an offset is in UTC already.
pub fn timestamp(text: &str) -> Result<i64, Flaw> {
    plain_timestamp(text.as_bytes())
        .or_else(|| rare_timestamp(text))
        .or_else(|| Some(dates::timestamp(text)?.and_utc().timestamp_micros()))
        .ok_or(Flaw::Expected("a timestamp such as 2027-01-04 09:15:00.250, or RFC 3339"))
}

/// Of a text that is a [`timestamp`].
pub fn has_offset(time: &str) -> bool {
    date(time).is_err() && timestamp(&format!("{time} +00:00")).is_err()
}

fn plain_timestamp(text: &[u8]) -> Option<i64> {
    let (date, time) = text.strip_suffix(b"Z").unwrap_or(text).split_at_checked(10)?;
    let &[b' ' | b'T', h1, h2, b':', m1, m2, b':', s1, s2, ref rest @ ..] = time else { return None };
    let (hour, minute, second) = (digits(&[h1, h2])?, digits(&[m1, m2])?, digits(&[s1, s2])?);
    let micros = match rest {
        [] => 0,
        [b'.', places @ ..] if (1..=6).contains(&places.len()) => {
            digits(places)? * 10u32.pow(6 - places.len() as u32)
        }
        _ => return None,
    };
    let seconds = (hour < 24 && minute < 60 && second < 60).then_some(hour * 3600 + minute * 60 + second)?;
    Some(days(date)? * MICROS_A_DAY + i64::from(seconds) * 1_000_000 + i64::from(micros))
}

/// Offsets (PostgreSQL's `+02` too), nanoseconds, leap seconds, and a date alone.
fn rare_timestamp(text: &str) -> Option<i64> {
    let midnight = days(text.as_bytes().get(..10)?)? * MICROS_A_DAY;
    if text.len() == 10 {
        return Some(midnight);
    }
    let spaced = text.replacen(['T', 't'], " ", 1);
    DateTime::parse_from_str(&spaced, "%Y-%m-%d %H:%M:%S%.f%#z")
        .map(|time| time.naive_utc())
        .or_else(|_| NaiveDateTime::parse_from_str(&spaced, "%Y-%m-%d %H:%M:%S%.f"))
        .ok()
        .map(|time| time.and_utc().timestamp_micros())
}

fn days(text: &[u8]) -> Option<i64> {
    let &[y1, y2, y3, y4, b'-', m1, m2, b'-', d1, d2] = text else { return None };
    let year = digits(&[y1, y2, y3, y4])?.cast_signed();
    Some(NaiveDate::from_ymd_opt(year, digits(&[m1, m2])?, digits(&[d1, d2])?)?.to_epoch_days().into())
}

fn digits(text: &[u8]) -> Option<u32> {
    text.iter().try_fold(0, |sum, &byte| Some(sum * 10 + char::from(byte).to_digit(10)?))
}
