//! What one port of an exporter sends under one source id, and what a listener remembers of it.
//!
//! RFC 3954 knows a stream of version 9 without its port. Two programs on one machine often use the same source id and
//! the same numbers for other templates, so each port keeps its own, and borrows only what it lacks, and only from ports
//! whose sequence numbers it has carried on without a gap. Two routers behind one NAT may have numbers that are merely near.

use std::sync::{Arc, Weak};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::fields::{Field, Fields};
use super::flows::Reading;
use super::message::{Message, Version};
use super::presence::{Mark, Presence};
use super::rates::{self, Rates, Samplers, UNSAMPLED};
use super::restart::{self, Clocks};
use super::templates::Templates;
use super::times::Times;
use super::{LIFETIME, MINUTE, Moment, v5};
use crate::counters::Loss;
use crate::parse::sequence::{Missed, Sequence, is_before};
use crate::parse::{Arrival, Parsed};
use crate::presumption::{self, Presumption};
use crate::rate::Announced;
use crate::record::{Content, Flow};
use crate::totals::elsewhere::{AWAY_SECONDS, Position, Resumed};

/// What the allocator and the map of exporters add to a stream, roughly.
const OVERHEAD_BYTES: usize = 96;
/// Ports that take turns at one stream of version 9 have sequence numbers that are at most so far apart.
const NEAR_IN_SEQUENCE: u32 = 64;
/// An exporter that is first heard with a lower number was set up together with its listener, or has too few flows to sample.
const LONG_RUNNING: u32 = 1024;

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
    #[serde(skip)]
    presence: Presence,
    /// Whether another port has used one of its numbers, which shows that they are two exporters.
    #[serde(skip)]
    counts_alone: bool,
    /// Whether it has sent a set whose template had not come.
    #[serde(skip)]
    has_unread_sets: bool,
    /// One for each of [`UNSAMPLED`]. It lives while flows that rest on it are queued.
    #[serde(skip)]
    presumptions: Option<Box<[Weak<Presumption>; 2]>>,
}

/// What a restart has ended. If that count goes on after all, only stray datagrams made it seem so.
struct Life {
    began: Moment,
    first_sequence: u32,
    latest: u32,
    booted_ms: Option<u64>,
}

/// What a message is read with, beside its exporter's streams.
pub struct Context<'a> {
    pub arrival: Arrival,
    pub now: Moment,
    /// For how long the exporter's address has been heard.
    pub known_for: Moment,
    /// Whether there is memory for more templates and rates.
    pub may_grow: bool,
    pub missed: &'a mut Missed,
    pub has_news: &'a mut bool,
}

fn flows_in(rows: &mut [Parsed]) -> impl Iterator<Item = &mut Flow> {
    rows.iter_mut().flatten().filter_map(|record| match &mut record.content {
        Content::Flow(flow) => Some(flow),
        Content::Message(_) => None,
    })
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
            presence: Presence::default(),
            counts_alone: false,
            has_unread_sets: false,
            presumptions: None,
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
        self.has_source_of(other) && other.heard < self.began && other.has_used(self.first_sequence)
    }

    /// Version 9 gives each message a number of its own, unless the exporter leaves them all at 0.
    fn has_used(&self, number: u32) -> bool {
        is_before(number, self.sequence.latest) || self.is_at(number)
    }

    fn is_at(&self, number: u32) -> bool {
        self.version == Version::V9 && number == self.sequence.latest && number != 0
    }

    /// Whether the two are one stream of version 9, on two ports.
    fn takes_turns_with(&self, other: &Self) -> bool {
        self.first_port == other.first_port && self.steps_from(other).is_some()
    }

    /// Whether one of the two has carried on the other's sequence numbers.
    pub fn shares_count_with(&self, other: &Self) -> bool {
        self.has_source_of(other) && self.first_port == other.first_port
    }

    /// Whether they may be one stream on two ports, though lost datagrams would hide that.
    pub fn may_take_turns_with(&self, other: &Self) -> bool {
        !self.counts_alone && self.steps_from(other).is_some()
    }

    pub fn has_flows(&self) -> bool {
        self.templates.of_flows().next().is_some()
    }

    /// Its rates must then be meant for other streams.
    pub fn sends_only_options(&self) -> bool {
        !self.has_flows() && !self.has_unread_sets
    }

    /// Whether this stream has left out a rate that the other always sends with its templates, as softflowd and pmacct do.
    /// It is then another program, or the same one with other settings.
    pub fn is_set_up_unlike(&self, other: &Self) -> bool {
        let carries_on = self.takes_turns_with(other)
            && !self.may_have_just_started()
            && other.heard < self.began
            && is_before(other.sequence.latest, self.first_sequence);
        self.port != other.port
            && self.sends_templates_alone
            && other.sends_rates_with_templates()
            && !carries_on
    }

    pub fn sends_rates_with_templates(&self) -> bool {
        !self.sends_templates_alone && self.has_flows()
    }

    /// How far apart their sequence numbers are, if those may be of one count.
    fn steps_from(&self, other: &Self) -> Option<u32> {
        let steps = self.sequence.latest.wrapping_sub(other.sequence.latest).cast_signed().unsigned_abs();
        (self.version == Version::V9 && self.has_source_of(other) && steps <= NEAR_IN_SEQUENCE)
            .then_some(steps)
    }

    /// Exporters begin to count at 0 or at 1.
    fn may_have_just_started(&self) -> bool {
        self.first_sequence <= 1
    }

    /// One that is first heard with number 1 may have sent number 0 to another listener.
    fn is_heard_from_its_start(&self) -> bool {
        self.first_sequence == 0
    }

    /// For how long its source has been heard, unless that is since the source's first message.
    fn heard_for(&self, others: &[Self], now: Moment) -> Option<Moment> {
        let ports = others.iter().filter(|it| self.has_source_of(it)).chain([self]);
        ports
            .min_by_key(|it| it.began)
            .filter(|first| !first.is_heard_from_its_start())
            .map(|first| now - first.began)
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + OVERHEAD_BYTES + self.templates.bytes() + self.samplers.bytes()
    }

    /// Begins anew if the exporter has. The old rates are then no longer trusted, but they show that it samples.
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
        if self.clocks.is_none() && is_before(number, latest) || self.heard + LIFETIME < context.now {
            *self = Self { samplers: std::mem::take(&mut self.samplers), ..Self::new(message, context) };
            self.samplers.forget_naming();
        } else if let Some(life) = self.before_restart.take_if(goes_on) {
            (self.began, self.first_sequence) = (life.began, life.first_sequence);
            (self.sequence, self.booted_ms) =
                (Sequence::starting_at(number), self.booted_ms.or(life.booted_ms));
            *context.has_news = true;
        } else if self.clocks.is_some_and(|then| restart::is_shown_by(message, latest, then)) {
            self.begin_anew(message, context);
        }
    }

    fn begin_anew(&mut self, message: &Message, context: &mut Context) {
        let Self { began, first_sequence, booted_ms, .. } = *self;
        self.before_restart =
            Some(Box::new(Life { began, first_sequence, latest: self.sequence.latest, booted_ms }));
        (self.began, self.first_sequence, self.booted_ms) = (context.now, message.sequence, None);
        self.sequence = Sequence::starting_at(message.sequence);
        self.presumptions = None;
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
            Version::V5 => self.read_v5(message, context.arrival, &mut rows),
            Version::V9 | Version::Ipfix => self.read_sets(message, others, &mut context, &mut rows),
        };
        let position = self.note_number(message, records, others, &mut context);
        for running in flows_in(&mut rows).filter_map(|flow| flow.running.as_mut()) {
            (running.returned, running.position) = (self.presence.returned.clone(), position);
        }
        rows
    }

    fn note_number(
        &mut self,
        message: &Message,
        records: Option<u32>,
        others: &[Self],
        context: &mut Context,
    ) -> Position {
        let at @ Mark { number, .. } = Mark { second: message.seconds, number: message.sequence };
        let (takes, missed) = match self.version {
            Version::V9 => (Some(1), &mut context.missed.datagrams),
            _ => (records, &mut context.missed.records),
        };
        let name = (context.arrival.sender.ip(), self.first_port, self.version, self.domain);
        let position =
            Position { stream: xxh3_64(&format::encode(&name)), number, takes, ..Position::default() };
        let partner = others.iter().filter(|it| self.shares_count_with(it)).max_by_key(|it| it.heard);
        let (missed_before, follows_on) = (*missed, number.wrapping_sub(self.sequence.latest) <= 1);
        let may_have_missed_some = !self.sequence.is_followed_by(number, takes);
        if is_before(number, self.sequence.latest) {
            self.presence.note_late(number, takes);
        }
        // IPFIX's templates take no number, so hearing them does not show that the first records came here too.
        let latest = self.sequence.latest;
        let missed_start = (latest <= 1 && latest < number && self.sequence.taken() == Some(0))
            .then(|| (latest, number - latest));
        self.sequence.note(number, takes, missed);
        if self.sequence.latest == number {
            if let Some(then) = self.clocks.replace(Clocks::of(message)) {
                let gap = (*missed != missed_before).then(|| self.sequence.latest_gap()).or(missed_start);
                let silence = self.presence.silence(then.seconds, at.second, gap.is_some(), takes);
                self.presence.note_latest(at, silence, gap, partner.is_some());
                // Not every gap can be measured.
                if may_have_missed_some && gap.is_none() && silence > AWAY_SECONDS {
                    self.presence.note_return(at, None);
                }
            } else {
                self.presence.note_return(at, Some(Resumed { position, follows_on }));
            }
        }
        let leads_up_to_it = |it: &Self| it.sequence.is_followed_by(number, takes);
        if *missed > missed_before && partner.is_some_and(leads_up_to_it) {
            self.sequence.excuse_gap(missed);
        }
        if (self.began, self.first_sequence) == (context.now, number) && !self.may_have_just_started() {
            match partner {
                Some(partner) => self.presence = partner.presence.clone(),
                None => self.presence.note_return(at, None),
            }
        }
        Position {
            is_on_trial: self.presence.is_on_trial(),
            missed_until: self.presence.missed_until,
            ..position
        }
    }

    /// Returns the number of records, if all could be read.
    fn read_v5(&self, message: &Message, arrival: Arrival, rows: &mut Vec<Parsed>) -> Option<u32> {
        let (records, is_whole) = v5::records(message);
        records.iter().for_each(|fields| self.value(fields, v5::rate(message), None, message, arrival, rows));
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
        self.has_unread_sets |= rows.contains(&Err(Loss::NoTemplate));
        let (options, flows): (Vec<_>, Vec<_>) = sets.iter().flatten().partition(|set| set.is_options);
        for set in options {
            for fields in &set.records {
                self.samplers.note(fields, set.template, context);
                let booted_ms = fields.number(&[Field::SystemInitTimeMilliseconds]);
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
        let presumptions = self.presume(context);
        let (rates, heard_for) = (Rates::of(self, others, context.now), self.heard_for(others, context.now));
        self.revise(&rates);
        // Flows that are unsampled in spite of such signs have a reason of their own.
        let presumptions = Vec::from_iter(
            presumptions
                .into_iter()
                .flatten()
                .zip(UNSAMPLED)
                .filter(|&(_, named)| !rates.show_sampling(self, named)),
        );
        let may_have_missed_its_rate =
            heard_for.is_some() && self.first_sequence >= LONG_RUNNING && context.known_for < rates::PATIENCE;
        for set in flows {
            for fields in &set.records {
                let rate = match rates.of_flow(fields, set.template) {
                    Announced::Nothing if may_have_missed_its_rate => Announced::NothingYet,
                    rate => rate,
                };
                let first = rows.len();
                self.value(fields, rate, heard_for, message, context.arrival, rows);
                if rate == Announced::Nothing
                    && let Some((its, _)) = presumptions.iter().find(|it| it.1 == rates::sampler_of(fields))
                {
                    flows_in(&mut rows[first..]).for_each(|flow| flow.presumption = Some(its.clone()));
                }
            }
        }
        sets.iter().map(|set| Some(set.as_ref().ok()?.records.len() as u32)).sum()
    }

    /// A rate that it has just sent or promised may be that of the flows which its address's other streams have queued.
    pub fn revise_others(&self, all: &[Self]) {
        let now = self.heard;
        if self.samplers.any_announced_at(now) || self.templates.of_options().any(|it| it.first_sent == now) {
            for other in all.iter().filter(|it| !self.is(it)) {
                if other.has_presumed_flows_queued() {
                    other.revise(&Rates::of(other, all, now));
                }
            }
        }
    }

    fn has_presumed_flows_queued(&self) -> bool {
        self.presumptions.as_ref().is_some_and(|both| both.iter().any(|it| it.strong_count() > 0))
    }

    fn revise(&self, rates: &Rates) {
        for (presumption, named) in self.presumptions.as_deref().into_iter().flatten().zip(UNSAMPLED) {
            if let Some(queued) = presumption.upgrade() {
                queued.revise(rates.show_sampling(self, named));
            }
        }
    }

    /// `None` unless this stream is new, and the operator has given no rate for it.
    fn presume(&mut self, context: &Context) -> Option<[Arc<Presumption>; 2]> {
        let wait = presumption::WAIT.as_micros() as Moment;
        if context.now >= self.began + wait || !context.arrival.given.is_empty() {
            if !self.has_presumed_flows_queued() {
                self.presumptions = None;
            }
            return None;
        }
        // An exporter that uses a new port for each datagram must not hold up every batch.
        let is_weak = !self.may_have_just_started() && context.known_for < wait;
        Some(self.presumptions.get_or_insert_default().each_mut().map(|known| {
            let presumption = known.upgrade().unwrap_or_else(|| Presumption::new(is_weak));
            *known = Arc::downgrade(&presumption);
            presumption
        }))
    }

    fn value(
        &self,
        fields: &Fields,
        rate: Announced,
        heard_for: Option<Moment>,
        message: &Message,
        arrival: Arrival,
        rows: &mut Vec<Parsed>,
    ) {
        let times = Times::of(fields, message, self.booted_ms);
        let announced = arrival.given.is_empty().then_some(rate);
        match arrival.given.rate(rate) {
            Ok(rate) => Reading { fields, message, arrival, times, rate, announced, heard_for }.rows(rows),
            Err(loss) => rows.push(Err(loss)),
        }
    }
}
