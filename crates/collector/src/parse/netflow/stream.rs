//! What one port of an exporter sends under one source id, and what a listener remembers of it.
//!
//! RFC 3954 knows a stream of version 9 without its port. Two programs on one machine often use the same source id and
//! the same numbers for other templates, so each port keeps its own, and borrows only templates that it lacks, and only from ports
//! whose sequence numbers it has carried on without a gap. Two routers behind one NAT may have numbers that are merely near.
//! No rate is borrowed, since a wrong one would not show.

use serde::{Deserialize, Serialize};

use super::fields::Fields;
use super::flows::Reading;
use super::message::{Message, Version};
use super::rates::{self, Rates, Samplers};
use super::restart::{self, Clocks};
use super::sequels::Sequels;
use super::templates::Templates;
use super::times::Times;
use super::{LIFETIME, MINUTE, Moment, v5};
use crate::additions::Element;
use crate::count::Meaning;
use crate::counters::Loss;
use crate::parse::sequence::{Missed, Sequence, is_before};
use crate::parse::{Arrival, Parsed};
use crate::rate::Rate;
use crate::record::{Content, Record};

/// What the allocator and the map of exporters add to a stream, roughly.
const OVERHEAD_BYTES: usize = 96;
/// Ports that take turns at one stream of version 9 have sequence numbers that are at most so far apart.
const NEAR_IN_SEQUENCE: u32 = 64;

#[derive(Serialize, Deserialize)]
pub struct Stream {
    pub version: Version,
    pub domain: u32,
    port: u16,
    /// The port from which its sequence numbers were first heard.
    first_port: u16,
    /// Whether it has sent a template of flows in a message that had no rate.
    sends_templates_alone: bool,
    /// When it was first heard, or first heard again after its exporter's restart or a long silence.
    pub began: Moment,
    pub heard: Moment,
    pub first_sequence: u32,
    pub sequence: Sequence,
    pub templates: Templates,
    pub samplers: Samplers,
    booted_ms: Option<u64>,
    /// Of the message with the latest number, if it has been heard since the listener started.
    #[serde(skip)]
    clocks: Option<Clocks>,
    #[serde(skip)]
    before_restart: Option<Box<Life>>,
    /// When it was last heard before its exporter's latest restart. It is saved apart: see `crate::saved::RESTARTS`.
    #[serde(skip)]
    pub restarted_after: Option<Moment>,
    /// Whether another port has used one of its numbers, which shows that they are two exporters.
    #[serde(skip)]
    counts_alone: bool,
    /// Whether it has sent a delta above 0 since the listener started.
    #[serde(skip)]
    fills_deltas: bool,
}

/// What a restart has ended. If that count goes on after all, only stray datagrams made it seem so.
struct Life {
    began: Moment,
    first_sequence: u32,
    latest: u32,
    booted_ms: Option<u64>,
    restarted_after: Option<Moment>,
}

/// What a message is read with, beside its exporter's streams.
pub struct Context<'a> {
    pub arrival: Arrival,
    pub now: Moment,
    /// Whether there is memory for more templates and rates.
    pub may_grow: bool,
    pub missed: &'a mut Missed,
    pub has_news: &'a mut bool,
    pub wanted: &'a [Element],
    pub sequels: &'a mut Sequels,
}

impl Stream {
    pub fn new(message: &Message, context: &Context) -> Self {
        Self {
            version: message.version,
            domain: message.domain,
            port: context.arrival.sender.port(),
            first_port: context.arrival.sender.port(),
            sends_templates_alone: false,
            began: context.now,
            heard: context.now,
            first_sequence: message.sequence,
            sequence: Sequence::starting_at(message.sequence),
            templates: Templates::default(),
            samplers: Samplers::default(),
            booted_ms: None,
            clocks: Some(Clocks::of(message)),
            before_restart: None,
            restarted_after: None,
            counts_alone: false,
            fills_deltas: false,
        }
    }

    fn has_source_of(&self, other: &Self) -> bool {
        (self.version, self.domain) == (other.version, other.domain)
    }

    /// Whether one program sends both, in one protocol.
    pub fn has_socket_of(&self, other: &Self) -> bool {
        (self.version, self.port) == (other.version, other.port)
    }

    pub fn is(&self, other: &Self) -> bool {
        self.has_socket_of(other) && self.domain == other.domain
    }

    /// Whether this stream's exporter was the other's until it restarted, and so began to count anew.
    fn replaces(&self, other: &Self) -> bool {
        self.has_source_of(other) && other.heard < self.began && other.has_used(self.first_sequence)
    }

    /// Version 9 gives each message a number of its own, unless the exporter leaves them all at 0.
    fn has_used(&self, number: u32) -> bool {
        is_before(number, self.sequence.latest) || self.is_at(number)
    }

    fn is_at(&self, number: u32) -> bool {
        self.version == Version::V9 && number == self.sequence.latest && number != 0
    }

    /// Whether one of the two has carried on the other's sequence numbers.
    fn shares_count_with(&self, other: &Self) -> bool {
        self.has_source_of(other) && self.first_port == other.first_port
    }

    /// Whether they may be one stream on two ports, though lost datagrams would hide that.
    fn may_take_turns_with(&self, other: &Self) -> bool {
        let steps = self.sequence.latest.wrapping_sub(other.sequence.latest).cast_signed().unsigned_abs();
        !self.counts_alone
            && self.version == Version::V9
            && self.has_source_of(other)
            && steps <= NEAR_IN_SEQUENCE
    }

    pub fn has_flows(&self) -> bool {
        self.templates.of_flows().next().is_some()
    }

    pub fn sends_rates_with_templates(&self) -> bool {
        !self.sends_templates_alone && self.has_flows()
    }

    pub fn has_restarted_since(&self, moment: Moment) -> bool {
        Some(moment) <= self.restarted_after
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + OVERHEAD_BYTES + self.templates.bytes() + self.samplers.bytes()
    }

    /// Begins anew if the exporter has. The old rates are then no longer trusted.
    fn follow_restarts(&mut self, message: &Message, context: &mut Context) {
        let (number, latest) = (message.sequence, self.sequence.latest);
        let goes_on = |life: &mut Box<Life>| {
            let step = number.wrapping_sub(life.latest);
            // A new count that has caught up with the old one also passes that number.
            (1..=restart::reach(message.version)).contains(&step)
                && context.now < self.began + 2 * MINUTE
                && is_before(latest, life.latest)
                && number.wrapping_sub(latest)
                    > self.sequence.taken().unwrap_or(restart::reach(message.version))
        };
        let (is_new_to_this_run, went_back) = (self.clocks.is_none(), is_before(number, latest));
        if is_new_to_this_run && went_back || self.heard + LIFETIME < context.now {
            let restarted_after = if went_back { Some(self.heard) } else { self.restarted_after };
            *self = Self {
                samplers: std::mem::take(&mut self.samplers),
                restarted_after,
                ..Self::new(message, context)
            };
            *context.has_news = true;
            self.samplers.forget_naming();
        } else if let Some(life) = self.before_restart.take_if(goes_on) {
            (self.began, self.first_sequence) = (life.began, life.first_sequence);
            self.restarted_after = life.restarted_after;
            (self.sequence, self.booted_ms) =
                (Sequence::starting_at(number), self.booted_ms.or(life.booted_ms));
            *context.has_news = true;
        } else if self.clocks.is_some_and(|then| restart::is_shown_by(message, latest, then)) {
            self.begin_anew(message, context);
        }
    }

    fn begin_anew(&mut self, message: &Message, context: &mut Context) {
        let Self { began, first_sequence, booted_ms, restarted_after, .. } = *self;
        self.restarted_after = Some(self.heard);
        self.before_restart = Some(Box::new(Life {
            began,
            first_sequence,
            latest: self.sequence.latest,
            booted_ms,
            restarted_after,
        }));
        (self.began, self.first_sequence, self.booted_ms) = (context.now, message.sequence, None);
        self.sequence = Sequence::starting_at(message.sequence);
        self.templates.doubt();
        self.samplers.forget_naming();
        *context.has_news = true;
    }

    /// Whether a message from another port would carry on this stream's count.
    fn is_followed_by(&self, number: u32) -> bool {
        let step = number.wrapping_sub(self.sequence.latest);
        let has_a_port_for_each = self.heard == self.began && self.first_port != self.port;
        let next = self.sequence.taken().unwrap_or(1).max(1);
        !self.has_used(number)
            && step <= if has_a_port_for_each { restart::reach(self.version) } else { next }
    }

    /// A port joins the ports whose count it carries on. Two ports that use one number are two exporters.
    fn find_partners(&mut self, message: &Message, others: &mut [Self], now: Moment) {
        let (number, is_new) = (message.sequence, self.began == now);
        let mut ports = Vec::from_iter(others.iter_mut().filter(|it| self.has_source_of(it)));
        if is_new {
            self.first_port = self.port;
        }
        if let Some(rival) = ports.iter_mut().find(|it| it.is_at(number) && it.heard > self.began) {
            (rival.counts_alone, self.counts_alone) = (true, true);
            ports.retain(|it| it.first_port == self.first_port);
            ports.into_iter().chain([self]).for_each(|it| it.first_port = it.port);
            return;
        }
        let fills_its_gap =
            |it: &Self| self.may_take_turns_with(it) && is_before(self.sequence.latest, it.sequence.latest);
        let before = ports.iter().filter(|it| it.is_followed_by(number) && (is_new || fills_its_gap(it)));
        if let Some(first_port) = before.max_by_key(|it| it.heard).map(|it| it.first_port) {
            ports.retain(|it| !is_new && it.first_port == self.first_port);
            ports.into_iter().chain([self]).for_each(|it| it.first_port = first_port);
        }
    }

    /// `others` are the other streams of the same address.
    pub fn read(&mut self, message: &Message, others: &mut [Self], mut context: Context) -> Vec<Parsed> {
        self.follow_restarts(message, &mut context);
        self.find_partners(message, others, context.now);
        self.heard = context.now;
        let mut rows = Vec::new();
        let records = match self.version {
            Version::V5 => self.read_v5(message, &mut context, &mut rows),
            Version::V9 | Version::Ipfix => self.read_sets(message, others, &mut context, &mut rows),
        };
        self.note_number(message.sequence, records, others, context.missed);
        self.check_deltas(&mut rows);
        rows
    }

    /// A total beside a delta of 0 has been counted only if its exporter has sent other deltas.
    fn check_deltas(&mut self, rows: &mut [Parsed]) {
        let mut flows = rows.iter().flatten().filter_map(Record::flow);
        self.fills_deltas = self.fills_deltas
            || flows.any(|it| {
                it.reported_as() == Some(Meaning::Delta)
                    && it.reported_bytes.max(it.reported_packets) > Some(0)
            });
        for record in rows.iter_mut().flatten().filter(|_| !self.fills_deltas) {
            if let Content::Flow(flow) = &mut record.content
                && flow.reported_as() == Some(Meaning::Idle)
            {
                flow.loss.get_or_insert(Loss::NoDelta);
            }
        }
    }

    fn note_number(&mut self, number: u32, records: Option<u32>, others: &[Self], missed: &mut Missed) {
        let (takes, missed) = match self.version {
            Version::V9 => (Some(1), &mut missed.datagrams),
            _ => (records, &mut missed.records),
        };
        let partner = others.iter().filter(|it| self.shares_count_with(it)).max_by_key(|it| it.heard);
        let missed_before = *missed;
        self.sequence.note(number, takes, missed);
        if *missed > missed_before && partner.is_some_and(|it| it.sequence.is_followed_by(number, takes)) {
            self.sequence.excuse_gap(missed);
        }
    }

    /// Returns the number of records, if all could be read.
    fn read_v5(&self, message: &Message, context: &mut Context, rows: &mut Vec<Parsed>) -> Option<u32> {
        let (records, is_whole) = v5::records(message);
        records.iter().for_each(|fields| self.value(fields, v5::rate(message), message, context, rows));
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
        let has_sent_rates_with_templates = self.sends_rates_with_templates();
        let lends =
            |it: &&mut Self| self.version == Version::V9 && self.shares_count_with(it) && !self.replaces(it);
        let mut lenders = Vec::from_iter(others.iter_mut().filter(lends).map(|other| &mut other.templates));
        let sets = self.templates.sets(message, &mut lenders, context);
        rows.extend(sets.iter().filter_map(|set| set.as_ref().err()).map(|&loss| Err(loss)));
        let (options, flows): (Vec<_>, Vec<_>) = sets.iter().flatten().partition(|set| set.is_options);
        for set in options {
            for fields in &set.records {
                self.samplers.note(fields, set.template, context);
                let booted_ms = fields.boot();
                *context.has_news |= self.booted_ms.is_none() && booted_ms.is_some();
                self.booted_ms = booted_ms.or(self.booted_ms);
            }
        }
        self.sends_templates_alone |=
            message.has_templates_of_flows() && !self.samplers.any_announced_at(context.now);
        // Its first message over again, but without the rate: it restarted before its count had gone far.
        if has_sent_rates_with_templates
            && self.sends_templates_alone
            && self.began < context.now
            && message.sequence <= self.first_sequence.min(1)
            && !self.clocks.is_some_and(|then| restart::has_run_on(message, self.sequence.latest, then))
        {
            self.begin_anew(message, context);
        }
        rates::note_named(flows.iter().flat_map(|set| &set.records), self, others, context);
        let rates = Rates::of(self, others, context.now);
        for set in flows {
            for fields in &set.records {
                let rate = rates.of_flow(fields, set.template, context.arrival.declared);
                self.value(fields, rate, message, context, rows);
            }
        }
        sets.iter().map(|set| Some(set.as_ref().ok()?.records.len() as u32)).sum()
    }

    fn value(
        &self,
        fields: &Fields,
        rate: Option<Rate>,
        message: &Message,
        context: &mut Context,
        rows: &mut Vec<Parsed>,
    ) {
        let (arrival, times) = (context.arrival, Times::of(fields, message, self.booted_ms));
        Reading { fields, arrival, domain: self.domain, times, rate, wanted: context.wanted }
            .rows(context.sequels, rows);
    }
}
