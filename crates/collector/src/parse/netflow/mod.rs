//! NetFlow v5 and v9, and IPFIX. A record of the last two means nothing without the template and the sampling rate that its
//! exporter sent earlier. This module keeps what each exporter has sent, within a bound on memory.
//!
//! No exporter that still sends is ever forgotten to make room for another. Past the bound, the newcomers are refused.

mod counts;
mod fields;
mod flows;
mod identity;
mod message;
mod rates;
mod restart;
mod sequels;
mod stream;
mod templates;
mod times;
mod v5;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::message::{Message, Version};
pub use self::rates::{Claim, Sequences};
use self::sequels::Sequels;
use self::stream::{Context, Stream};
use super::sequence::{Missed, Numbered};
use super::{Arrival, Parsed};
use crate::additions::Element;
use crate::counters::Loss;

/// No further exporter is taken once so much is kept.
const BYTES_FOR_NEWCOMERS: usize = 23 << 20;
/// The rest is for the known exporters' new templates, ports and source ids.
const MAX_BYTES: usize = 25 << 20;
const MAX_BYTES_OF_ONE: usize = 2 << 20;
const MAX_STREAMS_OF_ONE: usize = 1024;

/// Microseconds, by a clock that never jumps while the listener runs, and that goes on across its restarts.
type Moment = u64;
const MINUTE: Moment = 60_000_000;
/// Routers repeat their templates and rates every 30 minutes at the longest, unless they are told otherwise.
const LIFETIME: Moment = 120 * MINUTE;

/// It is saved as it is, so a change to it or to its parts needs a new version in `crate::saved`.
#[derive(Default, Serialize, Deserialize)]
pub struct Exporters {
    known: BTreeMap<IpAddr, Exporter>,
    /// That of the latest message. No two messages have the same.
    now: Moment,
    #[serde(skip)]
    started: Moment,
    #[serde(skip)]
    swept: Moment,
    #[serde(skip)]
    bytes: usize,
    /// Whether a template or a rate has changed since this was last cleared.
    #[serde(skip)]
    pub has_news: bool,
    #[serde(skip)]
    pub missed: Missed,
    /// The elements that the listener has in its `fields`.
    #[serde(skip)]
    pub wanted: Vec<Element>,
    #[serde(skip)]
    sequels: Sequels,
}

#[derive(Default, Serialize, Deserialize)]
struct Exporter {
    streams: Vec<Stream>,
    #[serde(skip)]
    bytes: usize,
}

pub fn numbered(mut datagram: &[u8]) -> Option<Numbered> {
    let Message { version, domain, sequence, header, .. } = Message::next(&mut datagram)?;
    Some(Numbered { source: (version as u64) << 32 | u64::from(domain), sequence, header: xxh3_64(header) })
}

impl Exporters {
    /// Makes what was saved ready for a listener that starts so long after the saving.
    pub fn resume_after(&mut self, micros: u64) {
        self.started = self.now + micros.min(2 * LIFETIME);
        for exporter in self.known.values_mut() {
            exporter.bytes = exporter.streams.iter().map(Stream::bytes).sum();
            self.bytes += exporter.bytes;
        }
    }

    /// One for each rate, in the order in which the rates are saved.
    pub fn claims(&mut self) -> impl Iterator<Item = &mut Claim> {
        self.known.values_mut().flat_map(|it| &mut it.streams).flat_map(|stream| stream.samplers.claims())
    }

    /// One for each stream, in the order in which the streams are saved.
    pub fn restarts(&mut self) -> impl Iterator<Item = &mut Option<Moment>> {
        self.known.values_mut().flat_map(|it| &mut it.streams).map(|stream| &mut stream.restarted_after)
    }

    /// One for each stream, in the order in which the streams are saved.
    pub fn sequences(&mut self) -> impl Iterator<Item = &mut Sequences> {
        self.known.values_mut().flat_map(|it| &mut it.streams).map(|stream| &mut stream.samplers.sequences)
    }

    /// `elapsed` is since the listener started.
    pub fn advance_to(&mut self, elapsed: Duration) {
        self.now = (self.started + elapsed.as_micros() as Moment).max(self.now + 1);
    }

    pub fn parse(&mut self, mut datagram: &[u8], arrival: Arrival) -> Vec<Parsed> {
        let mut parsed = Vec::new();
        loop {
            let Some(message) = Message::next(&mut datagram) else {
                parsed.push(Err(Loss::Malformed));
                return parsed;
            };
            self.advance_to(arrival.elapsed);
            if self.bytes >= BYTES_FOR_NEWCOMERS && self.now >= self.swept + MINUTE {
                self.forget_the_silent();
            }
            parsed.extend(self.read(&message, arrival));
            if datagram.is_empty() {
                return parsed;
            }
        }
    }

    fn read(&mut self, message: &Message, arrival: Arrival) -> Vec<Parsed> {
        let exporter = self.known.entry(arrival.sender.ip()).or_default();
        let limit = if exporter.streams.is_empty() { BYTES_FOR_NEWCOMERS } else { MAX_BYTES };
        let (before, missed, has_news) = (exporter.bytes, &mut self.missed, &mut self.has_news);
        let (now, may_grow) = (self.now, self.bytes < limit);
        let context = Context {
            arrival,
            now,
            may_grow,
            missed,
            has_news,
            wanted: &self.wanted,
            sequels: &mut self.sequels,
        };
        let parsed = exporter.read(message, context);
        self.bytes = (self.bytes + exporter.bytes).saturating_sub(before);
        if exporter.streams.is_empty() {
            self.known.remove(&arrival.sender.ip());
        }
        parsed
    }

    fn forget_the_silent(&mut self) {
        self.known.values_mut().for_each(|exporter| exporter.forget_the_silent(self.now));
        self.known.retain(|_, exporter| !exporter.streams.is_empty());
        (self.bytes, self.swept) = (self.known.values().map(|exporter| exporter.bytes).sum(), self.now);
    }
}

impl Exporter {
    fn read(&mut self, message: &Message, mut context: Context) -> Vec<Parsed> {
        let new = Stream::new(message, &context);
        let place = self.streams.iter().rposition(|known| known.is(&new));
        if place.is_none() && self.is_full() {
            self.make_room(message, context.now);
        }
        let is_kept = place.is_some() || context.may_grow && !self.is_full();
        // Version 5 needs nothing from earlier messages.
        if !is_kept && message.version != Version::V5 {
            return vec![Err(Loss::TooManyExporters)];
        }
        context.may_grow &= self.bytes < MAX_BYTES_OF_ONE;
        let mut stream = place.map_or(new, |place| self.take(place));
        let parsed = stream.read(message, &mut self.streams, context);
        if is_kept {
            self.bytes += stream.bytes();
            self.streams.reserve_exact(1);
            self.streams.push(stream);
        }
        parsed
    }

    fn is_full(&self) -> bool {
        self.streams.len() >= MAX_STREAMS_OF_ONE || self.bytes >= MAX_BYTES_OF_ONE
    }

    fn take(&mut self, place: usize) -> Stream {
        let stream = self.streams.swap_remove(place);
        self.bytes -= stream.bytes();
        stream
    }

    /// Some exporters send each datagram from another port. A port that was heard only once then makes way for the next,
    /// unless the message could not be read anyway.
    fn make_room(&mut self, message: &Message, now: Moment) {
        self.forget_the_silent(now);
        if !self.is_full() || message.version == Version::Ipfix && !message.has_templates() {
            return;
        }
        let passing = self.streams.iter().enumerate().filter(|(_, it)| {
            it.heard == it.began && (it.version, it.domain) == (message.version, message.domain)
        });
        let least =
            passing.min_by_key(|(_, it)| (!it.samplers.is_empty(), !it.templates.is_empty(), it.heard));
        if let Some((place, _)) = least {
            self.take(place);
        }
    }

    fn forget_the_silent(&mut self, now: Moment) {
        let silent = self.streams.extract_if(.., |stream| stream.heard + LIFETIME < now);
        self.bytes -= silent.map(|stream| stream.bytes()).sum::<usize>();
    }
}
