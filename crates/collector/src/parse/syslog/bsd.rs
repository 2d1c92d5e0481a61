//! Headers in the manner of RFC 3164: a time, a host and a tag, of which any may be missing.
//!
//! Cisco's systems put counters and the host before the time, each with a colon. A word is taken for a host only if it
//! cannot be a tag or a piece of the text, and a header in which neither is found stays in the text.

use std::net::IpAddr;

use super::stamp::{self, Stamp};
use super::{Parts, data_and_text, first_word};
use crate::record::Time;

/// Before the time, IOS sends at most two counters and a host, and IOS XR a counter, a host and a card.
const MOST_WORDS_BEFORE: usize = 3;

#[derive(Clone, Copy)]
struct Tag<'a> {
    app: &'a str,
    pid: Option<&'a str>,
    /// Whether a colon or a process id shows that the word is a tag.
    is_plain: bool,
    rest: &'a str,
}

pub fn parts(whole: &str, arrival: Time) -> Parts<'_> {
    let text = whole.trim();
    let parts = match stamp::read(text, arrival) {
        Some(stamp) => {
            Some(Parts { micros: stamp.micros, lacks_year: !stamp.has_year, ..after_time(&stamp) })
        }
        None => of_cisco(text, arrival),
    };
    match parts.unwrap_or_default() {
        Parts { micros, lacks_year, host: None, app: None, text: "", .. } => {
            Parts { micros, lacks_year, text: whole, ..Parts::default() }
        }
        parts => with_data(parts),
    }
}

/// `[preauth]` is text, and `[origin ip="192.0.2.1"]` is structured data.
fn with_data(parts: Parts) -> Parts {
    match data_and_text(parts.text) {
        (Some(data), text) if data.ends_with("\"]") => {
            Parts { data: Some(data), text: text.trim_start(), ..parts }
        }
        _ => parts,
    }
}

fn after_time<'a>(stamp: &Stamp<'a>) -> Parts<'a> {
    let (word, after) = first_word(stamp.rest);
    let is_year = !stamp.has_year && word.len() == 4 && matches!(word.parse(), Ok(1970..2100));
    let rest = if is_year && host(after).is_some() { after } else { stamp.rest };
    let Some((host, rest)) = host(rest).filter(|(_, after)| !stamp.has_colon || plain_tag(after).is_some())
    else {
        return named(None, plain_tag(rest.trim_start_matches([':', ' '])), rest);
    };
    match first_word(rest) {
        // Nothing tells whether this minus stands for a tag or starts the text, so the whole message is kept.
        ("-", _) => Parts::default(),
        (":", rest) => named(Some(host), plain_tag(rest), rest),
        _ if host.ends_with(':') && !is_address(host) => named(host.strip_suffix(':'), plain_tag(rest), rest),
        _ => named(Some(host), tag(rest), rest),
    }
}

/// Such as `417: sw1: *Jan  6 08:00:00.250: %PORT-5-UP: text`, or `9: xr1 RP/0/RP0/CPU0:Jan  6 08:00:00 UTC: bgp[7]: text`.
fn of_cisco(mut rest: &str, arrival: Time) -> Option<Parts<'_>> {
    let (mut host, mut has_counter) = (None, false);
    for _ in 0..=MOST_WORDS_BEFORE {
        let (word, after) = first_word(rest);
        let card = word.split_once(':').filter(|(card, _)| card.contains('/'));
        if let Some(stamp) = stamp::read(card.map_or(rest, |(card, _)| &rest[card.len() + 1..]), arrival) {
            // The header goes on to a colon, so a word between the time and that colon is a zone of any name.
            let (zone, after_zone) = first_word(stamp.rest);
            let has_zone = !stamp.has_colon && zone.ends_with(':') && !zone.contains(['%', '[']);
            let tag = plain_tag(after_zone).filter(|_| has_zone).or_else(|| plain_tag(stamp.rest));
            let is_header = card.is_some() || has_counter && stamp.has_colon || tag.is_some_and(is_mnemonic);
            let parts =
                Parts { micros: stamp.micros, lacks_year: !stamp.has_year, ..named(host, tag, stamp.rest) };
            return (is_header && (host.is_some() || tag.is_some())).then_some(parts);
        }
        if let Some(tag) = plain_tag(rest).filter(|&tag| is_mnemonic(tag)) {
            return (has_counter || host.is_none()).then(|| named(host, Some(tag), rest));
        }
        let name = word.strip_suffix(':').or(has_counter.then_some(word))?;
        // An uptime such as `00:01:02` or `1w2d` stands where the time would.
        let is_uptime = name.starts_with(|c: char| c.is_ascii_digit())
            && !is_address(name)
            && name.chars().all(|c| c.is_ascii_digit() || ":ywdh".contains(c));
        if name.is_empty() || is_uptime {
            has_counter = true;
        } else if is_text(name) || name.contains('[') || host.replace(name).is_some() {
            return None;
        }
        rest = after;
    }
    None
}

fn named<'a>(host: Option<&'a str>, tag: Option<Tag<'a>>, rest: &'a str) -> Parts<'a> {
    let (app, pid) = (tag.map(|tag| tag.app), tag.and_then(|tag| tag.pid));
    let host = host.filter(|&host| host != "-");
    Parts { host, app, pid, text: tag.map_or(rest, |tag| tag.rest), ..Parts::default() }
}

/// The first word, if it can be a host, and the rest. An address keeps a colon that follows it.
fn host(text: &str) -> Option<(&str, &str)> {
    let (word, rest) = first_word(text);
    let is_host = if is_address(word) || word.strip_suffix(':').is_some_and(is_address) {
        true
    } else if word.is_empty()
        || word.ends_with(':')
        || word.starts_with(['%', '+'])
        || is_negative(word)
        || word.contains('[')
    {
        false
    } else if word.contains(':') {
        // A MAC address, or an IPv6 address with its zone.
        word.matches(':').count() > 1
            && word.split(':').take(2).all(|it| it.chars().all(|c| c.is_ascii_hexdigit()))
    } else {
        !is_text(word) || plain_tag(rest).is_some() && first_word(rest).0.ends_with([':', ']'])
    };
    is_host.then_some((word, rest))
}

fn is_negative(word: &str) -> bool {
    word.strip_prefix('-').is_some_and(|digits| digits.starts_with(|c: char| c.is_ascii_digit()))
}

/// A host and a tag, or a tag that no word of a text is like.
pub fn is_rest_of_a_header(text: &str) -> bool {
    host(text).is_some_and(|(_, rest)| plain_tag(rest.trim_start_matches([':', ' '])).is_some())
        || plain_tag(text).is_some_and(|tag| tag.pid.is_some() || is_mnemonic(tag))
}

/// As RFC 3164 has it, any first word after the host is the tag.
fn tag(text: &str) -> Option<Tag<'_>> {
    let (word, rest) =
        text.split_at(text.find(|c: char| c.is_whitespace() || c == ':').unwrap_or(text.len()));
    let with_pid = word.strip_suffix(']').and_then(|word| word.split_once('['));
    let (app, pid) =
        with_pid.map_or((word, None), |(app, pid)| (app, Some(pid).filter(|pid| !pid.is_empty())));
    let is_time_or_link = app.parse::<u8>().is_ok() || rest.starts_with("://");
    let is_plain = pid.is_some() || rest.starts_with(':') && !is_time_or_link;
    let rest = rest.trim_start();
    let rest = rest.strip_prefix(':').unwrap_or(rest).trim_start();
    (!app.is_empty() && !app.starts_with('[') && !is_text(app)).then_some(Tag { app, pid, is_plain, rest })
}

fn plain_tag(text: &str) -> Option<Tag<'_>> {
    tag(text).filter(|tag| tag.is_plain)
}

/// Such as `%LINK-3-UPDOWN`.
fn is_mnemonic(tag: Tag) -> bool {
    tag.app.starts_with('%')
}

fn is_address(word: &str) -> bool {
    word.parse::<IpAddr>().is_ok()
}

/// A piece of JSON, of CSV or of `key=value`.
fn is_text(word: &str) -> bool {
    word.contains(['"', '{', '}', ',', '='])
}
