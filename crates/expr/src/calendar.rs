//! Dates, times of day and timestamps: their arithmetic, and how they are read and written.

use std::fmt;
use std::str::FromStr;

use chrono::{Datelike, Months, NaiveDate};

use crate::zone::Zone;
use crate::{DAY, Error, HOUR, Interval, MINUTE, Result, SECOND};

/// Days since 1970.
#[derive(Clone, Copy)]
pub(super) struct Date(pub i32);

/// Microseconds since midnight, up to and with 24:00.
#[derive(Clone, Copy)]
pub(super) struct Time(pub i64);

/// Microseconds since 1970.
#[derive(Clone, Copy)]
pub(super) struct Timestamp(pub i64);

impl From<NaiveDate> for Date {
    fn from(date: NaiveDate) -> Self {
        Self(date.to_epoch_days())
    }
}

fn too_far() -> Error {
    Error::Unsupported("a date more than 262,000 years away".into())
}

impl Date {
    pub fn civil(self) -> Result<NaiveDate> {
        NaiveDate::from_epoch_days(self.0).ok_or_else(too_far)
    }

    /// The year 0 is 1 BC.
    pub fn new(year: i64, month: i64, day: i64) -> Result<Self> {
        if year > NaiveDate::MAX.year().into() {
            return Err(too_far());
        }
        let date =
            || NaiveDate::from_ymd_opt(year.try_into().ok()?, month.try_into().ok()?, day.try_into().ok()?);
        date().map(Self::from).ok_or_else(|| Error::Invalid(format!("there is no date {year}-{month}-{day}")))
    }

    /// Counts from January of the year 0.
    pub fn month_number(self) -> Result<i64> {
        self.civil().map(|date| i64::from(date.year()) * 12 + i64::from(date.month0()))
    }

    pub fn at(self, time: Time) -> Result<Timestamp> {
        Timestamp(time.0).plus_days(self.0.into())
    }

    pub fn plus(self, days: i128) -> Result<Self> {
        (i128::from(self.0) + days).try_into().map(Self).map_err(|_| Error::Overflow)
    }

    /// Writes the date, then `rest`, and then the era if that is BC.
    fn write(self, rest: impl fmt::Display, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Ok(date) = self.civil() else {
            return f.write_str(if self.0 < 0 { "-infinity" } else { "infinity" });
        };
        let (is_ad, year) = date.year_ce();
        write!(f, "{year:04}-{:02}-{:02}{rest}{}", date.month(), date.day(), if is_ad { "" } else { " BC" })
    }
}

impl Time {
    pub fn new(hour: i64, minute: i64, second: f64) -> Result<Self> {
        let micros = (second * 1e6).round_ties_even();
        let fits = (0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60e6).contains(&micros);
        let micros = fits.then(|| hour * HOUR + minute * MINUTE + micros as i64);
        let invalid = || Error::Invalid(format!("there is no time {hour}:{minute}:{second}"));
        micros.filter(|&micros| micros <= DAY).map(Self).ok_or_else(invalid)
    }
}

impl Timestamp {
    pub fn date(self) -> Date {
        Date(self.0.div_euclid(DAY) as i32)
    }

    pub fn time(self) -> Time {
        Time(self.0.rem_euclid(DAY))
    }

    /// Whether the calendar has its day.
    #[inline]
    pub fn checked(self) -> Result<Self> {
        // That is 146,000 years.
        if self.0.unsigned_abs() < 1 << 62 { Ok(self) } else { self.date().civil().map(|_| self) }
    }

    pub fn shifted(self, micros: i64) -> Result<Self> {
        self.0.checked_add(micros).map(Self).ok_or(Error::Overflow)
    }

    fn plus_days(self, days: i64) -> Result<Self> {
        days.checked_mul(DAY).and_then(|micros| micros.checked_add(self.0)).map(Self).ok_or(Error::Overflow)
    }

    /// Months are added first, and stop at the last day of a month that is too short.
    pub fn plus(mut self, span: Interval) -> Result<Self> {
        if span.months != 0 {
            let (date, months) = (self.date().civil()?, Months::new(span.months.unsigned_abs()));
            let moved = if span.months > 0 {
                date.checked_add_months(months)
            } else {
                date.checked_sub_months(months)
            };
            self = Date::from(moved.ok_or_else(too_far)?).at(self.time())?;
        }
        self.shifted(span.micros)?.plus_days(span.days.into())
    }

    /// In whole days and less than one more.
    pub fn since(self, earlier: Self) -> Result<Interval> {
        Interval::of_length(i128::from(self.0) - i128::from(earlier.0))
    }
}

impl Timestamp {
    /// Its text, with an offset before the era.
    pub fn followed_by(self, offset: &str) -> String {
        fmt::from_fn(|f| self.date().write(format_args!(" {}{offset}", self.time()), f)).to_string()
    }

    /// An offset from UTC counts, as it does in an appended row. So does a zone such as `Europe/Oslo`. A text with neither
    /// is what the clocks of `zone` show.
    pub fn read_in(zone: &Zone, text: &str) -> Result<Self> {
        if let Some((local, zone)) = text.rsplit_once(' ')
            && zone.contains('/')
            && let Some(read) = date_and_time(local)
        {
            let (date, time, _) = read?;
            return zone.parse::<Zone>()?.instant(date.at(time)?);
        }
        match date_and_time(text).ok_or_else(|| unread(text, "timestamp"))?? {
            (date, time, Some(offset)) => date.at(Time(time.0 - offset)),
            (date, time, None) => zone.instant(date.at(time)?),
        }
    }
}

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write("", f)
    }
}

impl fmt::Display for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:02}:{:02}:{:02}", self.0 / HOUR, self.0 % HOUR / MINUTE, self.0 % MINUTE / SECOND)?;
        f.write_str(format!(".{:06}", self.0 % SECOND).trim_end_matches('0').trim_end_matches('.'))
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.date().write(format_args!(" {}", self.time()), f)
    }
}

impl FromStr for Date {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(date_and_time(text).ok_or_else(|| unread(text, "date"))??.0)
    }
}

impl FromStr for Time {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let of_timestamp =
            || Some(date_and_time(text).filter(|_| text.contains(':'))?.map(|(_, time, _)| time));
        time_and_zone(text).map(|(time, _)| time).or_else(of_timestamp).ok_or_else(|| unread(text, "time"))?
    }
}

impl FromStr for Timestamp {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        usual_timestamp(text.as_bytes()).map_or_else(|| Self::read_in(&Zone::UTC, text), Ok)
    }
}

/// Reads only `2027-01-04 05:06:07.089Z`, with or without the fraction and the zone. That is what logs have.
fn usual_timestamp(text: &[u8]) -> Option<Timestamp> {
    let number = |digits: &[u8]| {
        digits
            .iter()
            .try_fold(0, |high, digit| digit.is_ascii_digit().then(|| high * 10 + u32::from(digit - b'0')))
    };
    let (fixed, rest) = text.strip_suffix(b"Z").unwrap_or(text).split_first_chunk::<19>()?;
    let [b'-', b'-', b' ' | b'T', b':', b':'] = [4, 7, 10, 13, 16].map(|place| fixed[place]) else {
        return None;
    };
    let fraction = match rest {
        [] => 0,
        [b'.', digits @ ..] if (1..=6).contains(&digits.len()) => {
            number(digits)? * 10u32.pow(6 - digits.len() as u32)
        }
        _ => return None,
    };
    let [month, day, hour, minute, second] = [5, 8, 11, 14, 17].map(|place| number(&fixed[place..place + 2]));
    let date = NaiveDate::from_ymd_opt(number(&fixed[..4]).filter(|&year| year > 0)? as i32, month?, day?)?;
    Some(Timestamp(date.and_hms_micro_opt(hour?, minute?, second?, fraction)?.and_utc().timestamp_micros()))
}

/// Whether this is a date or a timestamp with neither an offset nor a zone.
pub fn lacks_zone(text: &str) -> bool {
    matches!(date_and_time(text.trim_ascii()), Some(Ok((_, _, None))))
}

/// What the writer's clock showed, if this is a timestamp with a zone, or an offset other than 0.
pub fn without_offset(text: &str) -> Option<String> {
    let zoned =
        text.trim().rsplit_once(' ').filter(|(_, zone)| zone.contains('/') && zone.parse::<Zone>().is_ok());
    let (date, time, offset) =
        date_and_time(&to_the_microsecond(zoned.map_or(text.trim(), |it| it.0)))?.ok()?;
    date.at(time).ok().filter(|_| offset.unwrap_or(0) != 0 || zoned.is_some()).map(|local| local.to_string())
}

/// A time's text without its digits below the microsecond.
pub fn to_the_microsecond(time: &str) -> String {
    let Some((whole, fraction)) = time.split_once('.') else { return time.into() };
    let (digits, rest) = fraction.split_at(fraction.bytes().take_while(u8::is_ascii_digit).count());
    format!("{whole}.{digits:.6}{rest}")
}

/// PostgreSQL reads many spellings besides ISO 8601's. What may be one of those is not called a mistake.
pub(super) fn unread(text: &str, what: &str) -> Error {
    const WORDS: [&str; 7] = ["now", "today", "tomorrow", "yesterday", "epoch", "infinity", "allballs"];
    let is_word = WORDS.iter().any(|word| word.eq_ignore_ascii_case(text.trim_start_matches(['+', '-'])));
    if is_word || text.contains(|c: char| c.is_ascii_digit()) {
        return Error::Unsupported(format!("the spelling '{text:.60}' of a {what}"));
    }
    Error::misspelled(text, &format!("a {what}"))
}

fn number(text: &str, digits: std::ops::RangeInclusive<usize>) -> Option<i64> {
    (digits.contains(&text.len()) && text.bytes().all(|digit| digit.is_ascii_digit()))
        .then(|| text.parse().ok())?
}

/// `None` if the text has another shape, and an error if a field is out of range.
fn date_and_time(text: &str) -> Option<Result<(Date, Time, Option<i64>)>> {
    let (text, is_bc) = text.strip_suffix(" BC").map_or((text, false), |text| (text, true));
    let (date, time) = text.split_once([' ', 'T', 't']).unwrap_or((text, "0:0"));
    let (year, rest) = date.split_once('-')?;
    let (month, day) = rest.split_once('-')?;
    let year = number(year, 4..=6).filter(|&year| year > 0)?;
    let date = Date::new(if is_bc { 1 - year } else { year }, number(month, 1..=2)?, number(day, 1..=2)?);
    let time = time.trim_start();
    let midnight = || Some((Ok(Time(0)), Some(offset(time)?))).filter(|_| time.starts_with(['+', '-']));
    let (time, offset) = time_and_zone(time).or_else(midnight)?;
    Some(date.and_then(|date| Ok((date, time?, offset))))
}

fn time_and_zone(text: &str) -> Option<(Result<Time>, Option<i64>)> {
    let end = text.find(|c: char| !c.is_ascii_digit() && c != ':' && c != '.').unwrap_or(text.len());
    let (hour, minute, second) = clock(&text[..end])?;
    let offset = match text[end..].trim_start() {
        "" => None,
        zone => Some(offset(zone)?),
    };
    Some((Time::new(hour, minute, second), offset))
}

/// Hours, minutes and perhaps seconds, between colons.
pub(super) fn clock(text: &str) -> Option<(i64, i64, f64)> {
    let (hour, rest) = text.split_once(':')?;
    let (minute, second) = rest.split_once(':').unwrap_or((rest, "0"));
    let is_plain = second.bytes().all(|c| c.is_ascii_digit() || c == b'.');
    Some((number(hour, 1..=9)?, number(minute, 1..=2)?, second.parse().ok().filter(|_| is_plain)?))
}

fn offset(zone: &str) -> Option<i64> {
    if ["z", "utc", "gmt"].iter().any(|utc| utc.eq_ignore_ascii_case(zone)) {
        return Some(0);
    }
    let size = zone.strip_prefix(['+', '-'])?;
    // Before their zones were standardised, places were odd seconds from UTC.
    let (size, seconds) = match size.rsplit_once(':').filter(|(before, _)| before.contains(':')) {
        Some((size, seconds)) => (size, number(seconds, 2..=2).filter(|&seconds| seconds < 60)?),
        None => (size, 0),
    };
    let (hours, minutes) = size.split_once(':').or(size.split_at_checked(2)).unwrap_or((size, ""));
    let minutes =
        if minutes.is_empty() { 0 } else { number(minutes, 2..=2).filter(|&minutes| minutes < 60)? };
    let micros =
        number(hours, 1..=2).filter(|&hours| hours < 16)? * HOUR + minutes * MINUTE + seconds * SECOND;
    Some(if zone.starts_with('-') { -micros } else { micros })
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(5000))]
    #[test]
    fn the_usual_spelling_is_read_as_any_other(
        text in "[029][0-9]{3}-[01][0-9]-[0-3][0-9][ T][0-2][0-9]:[0-6][0-9]:[0-6][0-9]([.][0-9]{0,8})?[Z+]?"
    ) {
        assert_eq!(text.parse().map(|Timestamp(it)| it), Timestamp::read_in(&Zone::UTC, &text).map(|it| it.0));
    }
}
