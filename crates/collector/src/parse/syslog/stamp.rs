//! The time in a header that is not RFC 5424's. Vendors put the year in three places, and add fractions and zones.

use std::sync::LazyLock;

use chrono::{FixedOffset, Month, NaiveDate, NaiveTime};
use regex::{Captures, Regex};

use super::bsd;
use crate::dating::in_nearest_year;
use crate::record::Time;

static STAMP: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x-u) ^
        (?<unset> [*.])?                                    # Cisco's marks of a clock that is not synchronised
        (?: (?<year> \d{4}) - (?<month> \d\d?) - (?<day> \d\d?) [Tt\x20]
          | (?: (?<year_first> \d{4}) \x20+)?
            (?<name> (?i: jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)) \s+ (?<named_day> \d\d?) \s+
            (?: (?<year_inside> \d{4}) \s+)? )
        (?<time> \d\d?:\d\d?:\d\d? (?: \.\d{1,9})?) (?: \.\d+)?   # Huawei numbers the messages of one millisecond
        (?: (?: \x20 (?<year_before> \d{4}))? (?: \x20? (?<offset_before> [+-]\d\d:?\d\d))?
            \x20 (?: (?<zone> [A-NP-Z][A-Z]T | (?: A[CEKW] | [CEMW]E | BR | CL | NZ | SA) [SD]T | MSK | UTC)
                     (?: \x20 (?<year_after> \d{4}))?
                   | (?<numbered_zone> [+-] (?: 0\d | 1[0-4]) (?: :?\d\d)?) \x20 (?<year_behind> \d{4}) )
            (?<then> :\x20+ (?: % | [\w.-]+\[\d+\]:)    # `CET:` is no tag if one follows
              | \x20+ [\w.-]+ \x20+ [!-9;-~]+: (?: \s|$))  # nor is `CET` a host if a host and a tag follow
          | (?: (?: \x20 (?<year_last> \d{4}))?
                (?: (?: \x20 (?: UTC|GMT))? \x20? (?<offset> [+-]\d\d:?\d\d) (?: \x20DST)?
                  | \x20 (?: UTC|GMT) \x20? (?<short_offset> [+-]\d\d? (?: :\d\d)?)
                  | \x20? (?<hours> [+-] (?: 0\d | 1[0-4]))    # many zones have no name but their number
                  | (?<utc> [Zz] | \x20UTC | \x20GMT) ))?
            (?<end> :? (?: \s|$) | :%) )
    ";
    Regex::new(pattern).expect("the pattern is sound")
});

const YEARS: [&str; 7] =
    ["year", "year_first", "year_inside", "year_before", "year_after", "year_behind", "year_last"];
const OFFSETS: [&str; 5] = ["offset", "offset_before", "short_offset", "numbered_zone", "hours"];

/// Those of real zones that have four digits and no leading zero.
const FAR_OFFSETS: [&str; 8] = ["1000", "1030", "1100", "1200", "1245", "1300", "1345", "1400"];

/// Those with only one meaning. `AST`, `BST`, `CDT`, `CST`, `IST` and `PST` each have several.
#[rustfmt::skip]
const ZONES: [(&str, &str); 19] = [
    ("UTC GMT WET", "+00:00"), ("CET MET WEST", "+01:00"), ("CEST MEST EET", "+02:00"), ("EEST MSK", "+03:00"),
    ("AWST HKT SGT", "+08:00"), ("JST KST", "+09:00"), ("ACST", "+09:30"), ("AEST", "+10:00"), ("ACDT", "+10:30"),
    ("AEDT", "+11:00"), ("NZST", "+12:00"), ("NZDT", "+13:00"), ("EDT", "-04:00"), ("EST", "-05:00"), ("MDT", "-06:00"),
    ("MST PDT", "-07:00"), ("AKDT", "-08:00"), ("AKST", "-09:00"), ("HST", "-10:00"),
];

pub struct Stamp<'a> {
    /// Since 1970, if the zone is known and the sender trusts its clock.
    pub micros: Option<i64>,
    pub has_year: bool,
    /// Cisco's systems end the time with a colon, and put the host before the time.
    pub has_colon: bool,
    pub rest: &'a str,
}

/// The time that `text` starts with.
pub fn read(text: &str, arrival: Time) -> Option<Stamp<'_>> {
    let found = STAMP.captures(text)?;
    if let Some(number) = start_of_the_text(text, &found) {
        return read(&text[..number], arrival).map(|stamp| Stamp { rest: &text[number..], ..stamp });
    }
    let rest = &text[found.name("then").or(found.name("end"))?.start()..];
    let year = number(&found, &YEARS);
    Some(Stamp {
        micros: micros(&found, year, arrival),
        has_year: year.is_some(),
        has_colon: rest.starts_with(':'),
        rest: rest.strip_prefix(':').unwrap_or(rest).trim_start(),
    })
}

/// Where the text begins, if what looks like an offset is a number in it, as in `-12 dBm`. No such number has a colon or a
/// leading zero, and no header goes on after it.
fn start_of_the_text(text: &str, found: &Captures) -> Option<usize> {
    let number = found.name("hours").or(found.name("name").and(found.name("offset")))?;
    let (before, digits) = (&text[..number.start()], &number.as_str()[1..]);
    let stands_alone =
        before.strip_suffix(' ').is_some_and(|it| it.ends_with(|it: char| it.is_ascii_digit()));
    let is_text = stands_alone
        && !digits.starts_with('0')
        && !digits.contains(':')
        && !FAR_OFFSETS.contains(&digits)
        && found.name("end").is_some_and(|end| end.start() == number.end() && !end.as_str().starts_with(':'))
        && !bsd::is_rest_of_a_header(text[number.end()..].trim_start());
    is_text.then_some(number.start())
}

fn number(found: &Captures, names: &[&str]) -> Option<u16> {
    names.iter().find_map(|name| found.name(name))?.as_str().parse().ok()
}

fn zone(found: &Captures) -> Option<FixedOffset> {
    let text = |name| found.name(name).map(|it| it.as_str());
    let of_name = |name| Some(ZONES.iter().find(|(names, _)| names.split(' ').any(|it| it == name))?.1);
    let name = text("zone").or(text("utc").map(|_| "UTC"));
    let (sign, digits) = OFFSETS.into_iter().find_map(text).or_else(|| of_name(name?))?.split_at(1);
    let (hours, minutes) = digits.split_once(':').unwrap_or_else(|| digits.split_at(digits.len().min(2)));
    format!("{sign}{hours:0>2}:{minutes:0>2}").parse().ok()
}

fn micros(found: &Captures, year: Option<u16>, arrival: Time) -> Option<i64> {
    let zone = zone(found).filter(|_| found.name("unset").is_none())?;
    let named = || Some(found.name("name")?.as_str().parse::<Month>().ok()?.number_from_month());
    let month = number(found, &["month"]).map(u32::from).or_else(named)?;
    let (day, time) = (number(found, &["day", "named_day"])?, found["time"].parse::<NaiveTime>().ok()?);
    let within = |year| {
        let local = NaiveDate::from_ymd_opt(year, month, day.into())?.and_time(time);
        Some(local.and_local_timezone(zone).single()?.timestamp_micros())
    };
    year.map_or_else(|| in_nearest_year(arrival, within), |year| within(year.into()))
}
