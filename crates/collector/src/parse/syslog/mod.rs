//! RFC 5424, RFC 3164, and what switches make of the latter. As RFC 3164 asks, any text is a message: if its header cannot
//! be read, all of it is the text.

mod bsd;
mod stamp;

use chrono::{DateTime, Utc};
use syslog_loose::{Variant, decompose_pri, parse_message_with_year_exact_tz};

use super::Arrival;
use crate::dating::Supplied;
use crate::record::{Content, Message, Record, Time};

/// `user.notice`, which RFC 3164 (4.3.3) gives to a message without a priority.
const DEFAULT_PRIORITY: u8 = 13;
const HIGHEST_PRIORITY: u8 = 191;

/// What follows the priority, as it was sent.
#[derive(Default)]
struct Parts<'a> {
    /// Since 1970, if the message's time names a zone.
    micros: Option<i64>,
    lacks_year: bool,
    host: Option<&'a str>,
    app: Option<&'a str>,
    pid: Option<&'a str>,
    msgid: Option<&'a str>,
    data: Option<&'a str>,
    text: &'a str,
}

pub fn parse(bytes: &[u8], arrival: Arrival) -> Option<Record> {
    let text = String::from_utf8_lossy(bytes);
    let text = text.trim_end_matches(['\n', '\r', '\0']);
    let (priority, rest) = priority(text).or_else(|| is_text(text).then_some((DEFAULT_PRIORITY, text)))?;
    let (facility, severity) = decompose_pri(priority);
    let parts = rfc_5424(rest).unwrap_or_else(|| bsd::parts(rest, arrival.time));
    let message = Message {
        facility: facility?.as_str().into(),
        severity: severity?.as_str().into(),
        host: parts.host.map(String::from),
        app: parts.app.map(String::from),
        pid: parts.pid.map(String::from),
        msgid: parts.msgid.map(String::from),
        data: parts.data.map(String::from),
        message: parts.text.trim_start_matches('\u{feff}').into(),
    };
    let time = parts.micros.map_or(Some(arrival.time), |micros| Time::from_micros(micros.into()))?;
    let supplied = match parts.micros {
        None => Supplied::All(arrival.elapsed),
        Some(_) if parts.lacks_year => Supplied::Year(arrival.elapsed),
        Some(_) => Supplied::Nothing,
    };
    Some(Record { time, supplied, sender: arrival.sender.ip(), content: Content::Message(message) })
}

fn priority(text: &str) -> Option<(u8, &str)> {
    let (priority, rest) = text.strip_prefix('<')?.split_once('>')?;
    Some((priority.parse().ok().filter(|&priority| priority <= HIGHEST_PRIORITY)?, rest))
}

/// Tells a bare line of a log from another protocol that was sent to the wrong port.
fn is_text(text: &str) -> bool {
    !text.trim().is_empty() && !text.contains(|c: char| c.is_control() && !c.is_whitespace() && c != '\x1b')
}

/// A version, a time, four names, structured data and the text. A minus stands for a part that is left out.
fn rfc_5424(mut rest: &str) -> Option<Parts<'_>> {
    let [version, time, host, app, pid, msgid] = [(); 6].map(|()| {
        let word;
        (word, rest) = first_word(rest);
        Some(word).filter(|&word| word != "-")
    });
    version?.parse::<u8>().ok().filter(|_| !rest.is_empty())?;
    let micros = time.map(DateTime::parse_from_rfc3339).transpose().ok()?.map(|time| time.timestamp_micros());
    let (data, text) = if first_word(rest).0 == "-" { (None, &rest[1..]) } else { data_and_text(rest) };
    let text = text.strip_prefix([' ', '\t']).unwrap_or(text);
    Some(Parts { micros, lacks_year: false, host, app, pid, msgid, data, text })
}

/// Takes the structured data off the start of `rest`. If the library passes over an element, all of them stay in the text.
fn data_and_text(rest: &str) -> (Option<&str>, &str) {
    let split = || {
        let message = rest.starts_with('[').then(|| format!("<13>1 - - - - - {rest}"))?;
        let parsed = parse_message_with_year_exact_tz(&message, |_| 0, Some(Utc), Variant::RFC5424).ok()?;
        let data: String = parsed.structured_data.iter().map(ToString::to_string).collect();
        let text =
            rest.strip_prefix(&data).filter(|text| !data.is_empty() && text.trim() == parsed.msg.trim())?;
        Some((Some(&rest[..data.len()]), text))
    };
    split().unwrap_or((None, rest))
}

/// The first word, and what follows the spaces after it.
fn first_word(text: &str) -> (&str, &str) {
    text.split_once(char::is_whitespace).map_or((text, ""), |(word, rest)| (word, rest.trim_start()))
}
