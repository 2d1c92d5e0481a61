//! What one port of an exporter sends under one source id, and what a listener remembers of it.
//!
//! RFC 3954 knows a stream of version 9 without its port. Two programs on one machine often use the same source id and
//! the same numbers for other templates, so each port keeps its own, and borrows only what it lacks.

use serde::{Deserialize, Serialize};

use super::fields::{Field, Fields};
use super::flows::Reading;
use super::message::{Message, Version};
use super::rates::{Rates, Samplers};
use super::templates::Templates;
use super::times::Times;
use super::{LIFETIME, Moment, v5};
use crate::counters::Loss;
use crate::parse::sequence::{Missed, Sequence, is_before};
use crate::parse::{Arrival, Parsed};
use crate::rate::Announced;

/// What the allocator and the map of exporters add to a stream, roughly.
const OVERHEAD_BYTES: usize = 96;

#[derive(Serialize, Deserialize)]
pub struct Stream {
    pub version: Version,
    pub domain: u32,
    port: u16,
    /// When it was first heard, or first heard again after its exporter's restart or a long silence.
    pub began: Moment,
    pub heard: Moment,
    pub first_sequence: u32,
    pub sequence: Sequence,
    pub templates: Templates,
    pub samplers: Samplers,
    booted_ms: Option<u64>,
    /// Whether it has been heard since the listener started.
    #[serde(skip)]
    is_confirmed: bool,
}

/// What a message is read with, beside its exporter's streams.
pub struct Context<'a> {
    pub arrival: Arrival,
    pub now: Moment,
    /// Whether there is memory for more templates and rates.
    pub may_grow: bool,
    pub missed: &'a mut Missed,
    pub has_news: &'a mut bool,
}

impl Stream {
    pub fn new(message: &Message, context: &Context) -> Self {
        Self {
            version: message.version,
            domain: message.domain,
            port: context.arrival.sender.port(),
            began: context.now,
            heard: context.now,
            first_sequence: message.sequence,
            sequence: Sequence::starting_at(message.sequence),
            templates: Templates::default(),
            samplers: Samplers::default(),
            booted_ms: None,
            is_confirmed: true,
        }
    }

    pub fn has_source_of(&self, other: &Self) -> bool {
        (self.version, self.domain) == (other.version, other.domain)
    }

    pub fn is(&self, other: &Self) -> bool {
        self.has_source_of(other) && self.port == other.port
    }

    /// Whether this stream's exporter was the other's until it restarted, and so began to count anew.
    pub fn replaces(&self, other: &Self) -> bool {
        self.has_source_of(other)
            && other.heard < self.began
            && is_before(self.first_sequence, other.sequence.latest)
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + OVERHEAD_BYTES + self.templates.bytes() + self.samplers.bytes()
    }

    /// `others` are the other streams of the same address.
    pub fn read(&mut self, message: &Message, others: &mut [Self], mut context: Context) -> Vec<Parsed> {
        let restarted_unseen = !self.is_confirmed && is_before(message.sequence, self.sequence.latest);
        if restarted_unseen || self.heard + LIFETIME < context.now {
            // The old rates are no longer trusted, but they show that this exporter samples.
            *self = Self { samplers: std::mem::take(&mut self.samplers), ..Self::new(message, &context) };
        }
        (self.heard, self.is_confirmed) = (context.now, true);
        let mut rows = Vec::new();
        let records = match self.version {
            Version::V5 => self.read_v5(message, context.arrival, &mut rows),
            Version::V9 | Version::Ipfix => self.read_sets(message, others, &mut context, &mut rows),
        };
        match self.version {
            Version::V9 => self.sequence.note(message.sequence, Some(1), &mut context.missed.datagrams),
            _ => self.sequence.note(message.sequence, records, &mut context.missed.records),
        }
        rows
    }

    /// Returns the number of records, if all could be read.
    fn read_v5(&self, message: &Message, arrival: Arrival, rows: &mut Vec<Parsed>) -> Option<u32> {
        let (records, is_whole) = v5::records(message);
        records.iter().for_each(|fields| self.value(fields, v5::rate(message), message, arrival, rows));
        rows.extend((!is_whole).then_some(Err(Loss::Malformed)));
        is_whole.then_some(records.len() as u32)
    }

    /// Returns the number of records, if all could be read.
    fn read_sets(
        &mut self,
        message: &Message,
        others: &mut [Self],
        context: &mut Context,
        rows: &mut Vec<Parsed>,
    ) -> Option<u32> {
        let lends =
            |it: &&mut Self| self.version == Version::V9 && self.has_source_of(it) && !self.replaces(it);
        let mut lenders = Vec::from_iter(others.iter_mut().filter(lends).map(|other| &mut other.templates));
        let sets = self.templates.sets(message, &mut lenders, context);
        rows.extend(sets.iter().filter_map(|set| set.as_ref().err()).map(|&loss| Err(loss)));
        let (options, flows): (Vec<_>, Vec<_>) = sets.iter().flatten().partition(|set| set.is_options);
        for set in options {
            for fields in &set.records {
                self.samplers.note(fields, set.template, context);
                let booted_ms = fields.number(&[Field::SystemInitTimeMilliseconds]);
                *context.has_news |= self.booted_ms.is_none() && booted_ms.is_some();
                self.booted_ms = booted_ms.or(self.booted_ms);
            }
        }
        let rates = Rates::of(self, others, context.now);
        for set in flows {
            for fields in &set.records {
                self.value(fields, rates.of_flow(fields, set.template), message, context.arrival, rows);
            }
        }
        sets.iter().map(|set| Some(set.as_ref().ok()?.records.len() as u32)).sum()
    }

    fn value(
        &self,
        fields: &Fields,
        rate: Announced,
        message: &Message,
        arrival: Arrival,
        rows: &mut Vec<Parsed>,
    ) {
        let times = Times::of(fields, message, self.booted_ms);
        let is_assumed = rate == Announced::Nothing && arrival.given.rate(Announced::Unknown).is_err();
        match arrival.given.rate(rate) {
            Ok(rate) => Reading { fields, message, arrival, times, rate, is_assumed }.rows(rows),
            Err(loss) => rows.push(Err(loss)),
        }
    }
}
