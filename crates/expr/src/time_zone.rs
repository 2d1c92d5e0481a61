//! A session's time zone, in the spellings that PostgreSQL takes for its setting `TimeZone`.
//!
//! Those differ from the spellings of a function's argument: as a setting `CET` has daylight saving, and `'2'` is east of
//! Greenwich where `'2:00'` is west. So each zone has a second name, under which functions know the same rules.

use std::str::FromStr;

use crate::calendar::Timestamp;
use crate::zone::Zone;
use crate::{Error, HOUR, Interval, MINUTE, Result, SECOND};

const UTC: &str = "UTC";
/// Names of zones that a function would take for abbreviations, each with another name of the same zone.
const LINKS: [(&str, &str); 7] = [
    ("CET", "Europe/Brussels"),
    ("MET", "Europe/Brussels"),
    ("EET", "Europe/Athens"),
    ("WET", "Europe/Lisbon"),
    ("EST", "America/Panama"),
    ("MST", "America/Phoenix"),
    ("HST", "Pacific/Honolulu"),
];
/// For a POSIX zone that names its daylight saving, and does not say when that is.
const USUAL_CHANGES: &str = ",M3.2.0,M11.1.0";
const MOST_BYTES: usize = 128;

#[derive(Clone, Debug)]
pub struct TimeZone {
    shown: String,
    argument: String,
    rules: Zone,
}

impl TimeZone {
    pub fn utc() -> Self {
        Self { shown: UTC.into(), argument: UTC.into(), rules: Zone::UTC }
    }

    /// As `SHOW TimeZone` has it. That is read as the same zone again.
    pub fn shown(&self) -> &str {
        &self.shown
    }

    /// Its name as the argument of a function.
    pub fn argument(&self) -> &str {
        &self.argument
    }

    pub fn is_utc(&self) -> bool {
        self.argument == UTC
    }

    /// An instant as its clocks show it, with their offset. Times are in microseconds since 1970.
    pub fn text_of(&self, instant: i64) -> String {
        self.rules.text_of(Timestamp(instant))
    }

    /// When its clocks show a time, as PostgreSQL reads one that they skip or repeat.
    pub fn instant(&self, local: i64) -> Result<i64> {
        self.rules.instant(Timestamp(local)).map(|instant| instant.0)
    }

    /// So long after an instant, where days and months are those of its calendar.
    pub fn after(&self, instant: i64, span: Interval) -> Result<i64> {
        self.rules.plus(Timestamp(instant), span).map(|later| later.0)
    }
}

impl FromStr for TimeZone {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if text == UTC {
            return Ok(Self::utc());
        }
        let unknown = || Error::misspelled(text, "a time zone, such as 'Europe/Oslo'");
        let (shown, argument) = match east_of_greenwich(text) {
            _ if text.len() > MOST_BYTES => None,
            Some(east) => Some((format!("<{}>{}", signed(east, '+'), signed(-east, '-')), fixed(east))),
            None => named(text).or_else(|| posix(&text.to_ascii_uppercase())),
        }
        .ok_or_else(unknown)?;
        let rules: Zone = argument.parse().map_err(|_| unknown())?;
        Ok(Self { shown, argument: if rules.has_always_been_utc() { UTC.into() } else { argument }, rules })
    }
}

/// In microseconds, if the text is a number of hours or `INTERVAL '...'`.
fn east_of_greenwich(text: &str) -> Option<i64> {
    let micros = match text.to_ascii_lowercase().strip_prefix("interval") {
        Some(quoted) => match quoted.trim_start().strip_prefix('\'')?.strip_suffix('\'')?.parse().ok()? {
            Interval { months: 0, days: 0, micros } => micros,
            _ => return None,
        },
        None => (text.parse::<f64>().ok().filter(|hours| hours.abs() < 1e3)? * 3600.0) as i64 * SECOND,
    };
    Some(micros - micros % SECOND)
}

/// As in `+02`, `-03:30` or `+00:53:28`.
pub(super) fn signed(offset: i64, sign_of_zero: char) -> String {
    let sign = ['-', sign_of_zero, '+'][(offset.signum() + 1) as usize];
    let size = offset.saturating_abs();
    match (size / HOUR, size % HOUR / MINUTE, size % MINUTE / SECOND) {
        (hours, 0, 0) => format!("{sign}{hours:02}"),
        (hours, minutes, 0) => format!("{sign}{hours:02}:{minutes:02}"),
        (hours, minutes, seconds) => format!("{sign}{hours:02}:{minutes:02}:{seconds:02}"),
    }
}

/// The argument for clocks that are always so far ahead. Peers of version 3 know those of whole hours.
fn fixed(east: i64) -> String {
    match east / HOUR {
        hours @ -12..=14 if east % HOUR == 0 => format!("Etc/GMT{:+}", -hours),
        _ => format!("<{}>{}", signed(east, '+').replace(':', ""), signed(-east, '-')),
    }
}

/// Both names of a zone in the IANA database.
fn named(text: &str) -> Option<(String, String)> {
    let zone = jiff::tz::TimeZone::get(text).ok().filter(|zone| !zone.is_unknown())?;
    let name = zone.iana_name()?;
    let link = LINKS.iter().find(|(short, _)| *short == name);
    Some((name.into(), link.map_or(name, |(_, long)| long).into()))
}

/// Both names of a zone such as `GMT-05:30` or `CET-1CEST,M3.5.0,M10.5.0/3`, whose offsets count westward.
fn posix(text: &str) -> Option<(String, String)> {
    let rest = after_abbreviation(text)?;
    let (offset, summer) = rest.split_at(rest.find(|c| !"+-:0123456789".contains(c)).unwrap_or(rest.len()));
    let mut parts = offset.strip_prefix(['+', '-']).unwrap_or(offset).split(':');
    let mut size = 0;
    for (unit, part) in [HOUR, MINUTE, SECOND].into_iter().zip(&mut parts) {
        size += unit * i64::from(part.parse::<u8>().ok().filter(|&count| count < 60)?);
    }
    let west = if offset.starts_with('-') { -size } else { size };
    let argument = match after_abbreviation(summer)? {
        _ if parts.next().is_some() => return None,
        _ if summer.is_empty() => fixed(-west),
        changes if changes == summer => return None,
        changes => {
            let usual = if changes.contains(',') { "" } else { USUAL_CHANGES };
            format!("<STD>{}<DST>{changes}{usual}", signed(west, '+'))
        }
    };
    Some((text.into(), argument))
}

fn after_abbreviation(text: &str) -> Option<&str> {
    match text.strip_prefix('<') {
        Some(quoted) => quoted
            .trim_start_matches(|c: char| c.is_ascii_alphanumeric() || "+-:".contains(c))
            .strip_prefix('>'),
        None => Some(text.trim_start_matches(|c: char| c.is_ascii_alphabetic())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_spelling_has_postgresqls_name_and_clocks() {
        const JULY: i64 = 1_814_443_200 * SECOND;
        for (written, shown, clock) in [
            ("europe/oslo", "Europe/Oslo", "14:00:00+02"),
            ("CET", "CET", "14:00:00+02"),
            ("-7", "<-07>+07", "05:00:00-07"),
            ("5.5", "<+05:30>-05:30", "17:30:00+05:30"),
            ("INTERVAL '+00:00'", "<+00>-00", "12:00:00+00"),
            ("+02:00", "+02:00", "10:00:00-02"),
            ("gmt-05:45", "GMT-05:45", "17:45:00+05:45"),
            ("CET-1CEST,M3.5.0,M10.5.0/3", "CET-1CEST,M3.5.0,M10.5.0/3", "14:00:00+02"),
            ("AAA3BBB", "AAA3BBB", "10:00:00-02"),
        ] {
            for zone in [written, shown].map(|text| text.parse::<TimeZone>().unwrap()) {
                assert_eq!((zone.shown(), zone.text_of(JULY)), (shown, format!("2027-07-01 {clock}")));
            }
        }
    }

    #[test]
    fn all_spellings_of_utc_are_known_as_that() {
        for written in ["utc", "Etc/UTC", "GMT", "Zulu", "0", "UTC+0", "00:00:00", "-00:00"] {
            assert!(written.parse::<TimeZone>().unwrap().is_utc(), "{written}");
        }
        assert!(!"Europe/London".parse::<TimeZone>().unwrap().is_utc());
    }

    #[test]
    fn anything_else_is_refused() {
        for written in
            ["", "Mars/Olympus", "PST", "nan", "99", "1:2:3:4", "UTC+1,", "<+1", "INTERVAL '1 day'"]
        {
            assert!(written.parse::<TimeZone>().is_err(), "{written}");
        }
    }
}
