//! Spellings of dates and times that are not ISO 8601's usual one, and have only one meaning.

use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, NaiveTime};

/// Commas are taken out first. `%B` and `%A` also read short names. Points never follow a month that comes first.
const DATES: [&str; 10] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%d.%m.%Y",
    "%Y.%m.%d",
    "%d %B %Y",
    "%d-%B-%Y",
    "%d/%B/%Y",
    "%B %d %Y",
    "%A %d %B %Y",
    "%A %B %d %Y",
];
const TIMES: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S%.f %p", "%I:%M %p"];
const LONGEST: usize = 64;

pub fn date(text: &str) -> Option<NaiveDate> {
    // Three parts, lest `May 2027` be read as the 20th.
    let parts = text.split(|it: char| !it.is_alphanumeric()).filter(|part| !part.is_empty());
    let is_year = |part: &str| part.len() == 4 && part.bytes().all(|byte| byte.is_ascii_digit());
    if text.len() > LONGEST || parts.clone().count() < 3 || !parts.clone().any(is_year) {
        return None;
    }
    let text = text.replace(',', " ");
    // A year of two digits may be a day, and has no century.
    DATES.iter().flat_map(|form| NaiveDate::parse_from_str(&text, form)).find(|date| date.year() >= 1000)
}

/// In UTC.
pub fn timestamp(text: &str) -> Option<NaiveDateTime> {
    if text.len() > LONGEST {
        return None;
    }
    let unzoned = ["UTC", "GMT", "Z"].iter().find_map(|zone| text.strip_suffix(zone));
    let text = unzoned.map_or(text, str::trim_end);
    if text.as_bytes().get(8) == Some(&b'T')
        && let Some(compact) = parse(text, "%Y%m%dT%H%M%S%.f")
    {
        return Some(compact);
    }
    let Some((before, after)) = text.split_once(':') else {
        return Some(date(text)?.and_time(NaiveTime::MIN));
    };
    let (day, time) = match before.trim_end_matches(|it: char| it.is_ascii_digit()) {
        // Web servers put a colon after the year.
        day if before.len() - day.len() == 4 => (before, after),
        day => text.split_at(day.len()),
    };
    let text = format!("{} {}", date(day.trim_end_matches([' ', ',', 'T', 't']))?, time.replace(',', "."));
    TIMES.iter().find_map(|form| parse(&text, &format!("%F {form}")))
}

/// With or without an offset after it.
fn parse(text: &str, form: &str) -> Option<NaiveDateTime> {
    let with_offset = || Some(DateTime::parse_from_str(text, &format!("{form} %#z")).ok()?.naive_utc());
    NaiveDateTime::parse_from_str(text, form).ok().or_else(with_offset)
}
