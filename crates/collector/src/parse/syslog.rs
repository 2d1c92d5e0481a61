//! RFC 5424 and RFC 3164. As the latter asks, anything that starts with a priority is a message: if its header cannot be
//! read, all of it is the text.

use chrono::Utc;
use syslog_loose::{Protocol, Variant, decompose_pri, parse_message_with_year_exact_tz};

use super::Arrival;
use crate::record::{Content, Message, Record, Time};

/// Any will do, as a time without a year is not used, but the 29th of February must be in it.
const LEAP_YEAR: i32 = 2000;

pub fn parse(bytes: &[u8], arrival: Arrival) -> Option<Record> {
    let text = String::from_utf8_lossy(bytes);
    let text = text.trim_end_matches(['\n', '\r', '\0']);
    let (priority, rest) = text.strip_prefix('<')?.split_once('>')?;
    let (facility, severity) = decompose_pri(priority.parse().ok()?);
    let bare = Message { facility: facility?.as_str(), severity: severity?.as_str(), ..Default::default() };

    let parsed = parse_message_with_year_exact_tz(text, |_| LEAP_YEAR, Some(Utc), Variant::Either);
    let Ok(parsed) = parsed else {
        let content = Content::Message(Message { message: rest.into(), ..bare });
        return Some(Record { time: arrival.time, sender: arrival.sender.ip(), content });
    };
    // `Jan  4 09:15:00` is in a zone that only the sender knows. A time that starts with its year names one.
    let has_zone = parsed.protocol != Protocol::RFC3164 || rest.starts_with(|c: char| c.is_ascii_digit());
    let time = match parsed.timestamp.filter(|_| has_zone) {
        Some(time) => Time::from_micros(time.timestamp_micros().into())?,
        None => arrival.time,
    };
    let data: String = parsed.structured_data.iter().map(ToString::to_string).collect();
    let message = Message {
        host: parsed.hostname.map(String::from),
        app: parsed.appname.map(String::from),
        pid: parsed.procid.map(|pid| pid.to_string()),
        msgid: parsed.msgid.map(String::from),
        data: Some(data).filter(|data| !data.is_empty()),
        message: parsed.msg.trim_start_matches('\u{feff}').into(),
        ..bare
    };
    Some(Record { time, sender: arrival.sender.ip(), content: Content::Message(message) })
}
