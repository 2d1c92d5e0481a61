//! RFC 5424 and RFC 3164. As the latter asks, anything that starts with a priority is a message: if its header cannot be
//! read, all of it is the text.

use std::net::{IpAddr, Ipv6Addr};

use chrono::Utc;
use syslog_loose::{Protocol, Variant, decompose_pri, parse_message_with_year_exact_tz};

use super::Arrival;
use crate::record::{Content, Message, Record, Time};

/// Any will do, as a time without a year is not used, but the 29th of February must be in it.
const LEAP_YEAR: i32 = 2000;

type Parts<'a> = syslog_loose::Message<&'a str>;

pub fn parse(bytes: &[u8], arrival: Arrival) -> Option<Record> {
    let text = String::from_utf8_lossy(bytes);
    let text = text.trim_end_matches(['\n', '\r', '\0']);
    let shorter = without_year(text);
    let text = shorter.as_deref().unwrap_or(text);
    from_address_with_last_colon(text, arrival).or_else(|| read(text, arrival))
}

fn parts(text: &str) -> Option<Parts<'_>> {
    parse_message_with_year_exact_tz(text, |_| LEAP_YEAR, Some(Utc), Variant::Either).ok()
}

/// What follows a part of the text.
fn after<'a>(text: &'a str, part: &str) -> &'a str {
    &text[part.as_ptr().addr() + part.len() - text.as_ptr().addr()..]
}

/// The library takes the year of `Jan  6 08:00:00 2027 sw1 app: text` for the host, and the host for the app.
fn without_year(text: &str) -> Option<String> {
    let parsed = parts(text).filter(|parsed| parsed.protocol == Protocol::RFC3164)?;
    let year = parsed.hostname.filter(|host| host.len() == 4 && matches!(host.parse(), Ok(1970..2100)))?;
    let (rest, host) = (after(text, year), parsed.appname);
    // It ends an app at a colon, also within an address.
    let word = rest.split_whitespace().next()?;
    let is_address =
        [Some(word), word.strip_suffix(':')].iter().flatten().any(|it| it.parse::<IpAddr>().is_ok());
    let is_host =
        is_address || parsed.procid.is_none() && host.is_some_and(|host| after(text, host).starts_with(' '));
    let head = &text[..text.len() - rest.len() - year.len()];
    // A time that has its year is one word, or four.
    let lacks_year = head.split_once('>')?.1.split_whitespace().count() == 3;
    (is_host && lacks_year).then(|| [head, rest.trim_start()].concat())
}

/// The library cannot read the host `2001:db8::`, so it is shown `2001:db8::0`.
fn from_address_with_last_colon(text: &str, arrival: Arrival) -> Option<Record> {
    let is_one = |word: &&str| word.ends_with(':') && word.parse::<Ipv6Addr>().is_ok();
    let address = text.split_whitespace().take(6).find(is_one)?;
    let (head, rest) = text.split_at(text.len() - after(text, address).len());
    let mut record = read(&format!("{head}0{rest}"), arrival)?;
    let Content::Message(Message { host: Some(host), .. }) = &mut record.content else { return None };
    (host.pop() == Some('0') && host.as_str() == address).then_some(record)
}

fn read(text: &str, arrival: Arrival) -> Option<Record> {
    let (priority, rest) = text.strip_prefix('<')?.split_once('>')?;
    let (facility, severity) = decompose_pri(priority.parse().ok()?);
    let bare = Message { facility: facility?.as_str(), severity: severity?.as_str(), ..Default::default() };

    // The library takes the minus of `-27.5 dBm` for a header without a time.
    let Some(mut parsed) =
        parts(text).filter(|it| it.protocol != Protocol::RFC3164 || it.timestamp.is_some())
    else {
        let content = Content::Message(Message { message: rest.into(), ..bare });
        return Some(Record { time: arrival.time, sender: arrival.sender.ip(), content });
    };
    // The library takes the tag of `su: text` for a host.
    if parsed
        .hostname
        .is_some_and(|host| after(text, host).starts_with(':') && host.parse::<IpAddr>().is_err())
    {
        parsed.appname = parsed.hostname.take();
    }
    // `Jan  4 09:15:00` is in a zone that only the sender knows. A time that starts with its year names one.
    let has_zone =
        parsed.protocol != Protocol::RFC3164 || rest.trim_start().starts_with(|c: char| c.is_ascii_digit());
    let time = match parsed.timestamp.filter(|_| has_zone) {
        Some(time) => Time::from_micros(time.timestamp_micros().into())?,
        None => arrival.time,
    };
    // The library forgets the host of `host - text`.
    let is_nameless = parsed.protocol == Protocol::RFC3164 && parsed.hostname.or(parsed.appname).is_none();
    let (data, message) = match take_text_from_names(text.trim_end(), &mut parsed) {
        Some(whole) => (String::new(), whole),
        None if is_nameless => (String::new(), rest),
        None => data_and_text(text.trim_end(), &parsed),
    };
    let message = Message {
        host: parsed.hostname.map(String::from),
        app: parsed.appname.map(String::from),
        pid: pid(text, &parsed).map(String::from),
        msgid: parsed.msgid.map(String::from),
        data: Some(data).filter(|data| !data.is_empty()),
        message: message.trim_start_matches('\u{feff}').into(),
        ..bare
    };
    Some(Record { time, sender: arrival.sender.ip(), content: Content::Message(message) })
}

/// The library takes any first words for the host and the tag. If one is a piece of JSON, CSV or `key=value`, the text starts there.
fn take_text_from_names<'a>(text: &'a str, parsed: &mut Parts<'a>) -> Option<&'a str> {
    let is_text = |word: &mut &str| word.contains(['"', '{', '}', ',', '=']);
    let is_tag =
        |mut app| !is_text(&mut app) && (parsed.procid.is_some() || after(text, app).starts_with(": "));
    if parsed.protocol != Protocol::RFC3164 || parsed.appname.is_some_and(is_tag) {
        return None;
    }
    let word = parsed.hostname.take_if(is_text).or_else(|| parsed.appname.take_if(is_text))?;
    parsed.appname = None;
    Some(&text[text.len() - after(text, word).len() - word.len()..])
}

/// As it was sent: the library makes 7 of `007`.
fn pid<'a>(text: &'a str, parsed: &Parts) -> Option<&'a str> {
    parsed.procid.as_ref()?;
    if parsed.protocol != Protocol::RFC3164 {
        return after_words(text, 4).split_whitespace().next();
    }
    Some(after(text, parsed.appname?).strip_prefix('[')?.split_once(']')?.0)
}

/// The library passes over any minus after the header, and over elements that it cannot read. Those belong to the text.
fn data_and_text<'a>(text: &'a str, parsed: &Parts<'a>) -> (String, &'a str) {
    let data: String = parsed.structured_data.iter().map(ToString::to_string).collect();
    if parsed.protocol == Protocol::RFC3164 {
        let head = text[..text.len() - parsed.msg.len()].trim_end();
        let start = head.strip_suffix('-').filter(|before| before.ends_with([' ', '\t', ':']));
        return (data, start.map_or(parsed.msg, |before| &text[before.len()..]));
    }
    let rest = after_words(text, 6);
    let passed = rest.strip_suffix(parsed.msg).unwrap_or_default();
    let is_nil = passed.trim_end() == "-" && (passed != "-" || parsed.msg.is_empty());
    if is_nil || passed.trim_end() == data { (data, parsed.msg) } else { (String::new(), rest) }
}

fn after_words(text: &str, words: usize) -> &str {
    (0..words).fold(text, |rest, _| rest.trim_start_matches(|c: char| !c.is_whitespace()).trim_start())
}
