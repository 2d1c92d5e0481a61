//! NetFlow v9 and IPFIX. Their records mean nothing without a template that the same exporter sent earlier, so templates
//! are kept apart for each exporter, and there are bounds on how many.

use std::collections::HashMap;
use std::mem::take;
use std::net::{IpAddr, SocketAddr};

use netflow_parser::variable_versions::ipfix::lookup::IANAIPFixField as Field;

use super::sets::{Message, Reader, Set};
use super::totals::{Report, Totals};
use super::{Arrival, Parsed, Rate};
use crate::counters::Loss;
use crate::record::{Content, Flow, Record, Time};

const MAX_EXPORTERS: usize = 256;
const MAX_SAMPLERS: usize = 256;
/// The reason that is given for reporting a flow which goes on.
const ACTIVE_TIMEOUT: u8 = 2;
/// From 1900, where NTP's time starts, to 1970.
const NTP_TO_UNIX_SECONDS: u32 = 2_208_988_800;

#[derive(Default)]
pub struct Exporters {
    /// By address, and by the number with which one device tells its parts apart.
    known: HashMap<(SocketAddr, u32), Exporter>,
    datagrams: u64,
    totals: Totals,
}

struct Exporter {
    reader: Reader,
    /// The number of its latest datagram among the listener's.
    last_heard: u64,
    /// These come in records of options, and hold for the flows that follow. The latest is last.
    rates: Vec<Sampler>,
    booted_ms: Option<u64>,
}

/// A rate, and what its exporter said that it is for.
#[derive(Clone, Copy)]
struct Sampler {
    id: Option<u64>,
    interface: Option<u64>,
    rate: Rate,
}

/// What a message is read with, beside its own exporter's templates and rates.
struct Setting<'a> {
    source: (SocketAddr, u32),
    /// Announced by the same sender for domain 0, which stands for no part in particular.
    rates: Vec<Sampler>,
    totals: &'a mut Totals,
}

/// A message's time, and what the exporter's 32-bit count of milliseconds was then.
#[derive(Clone, Copy)]
struct Clock {
    seconds: u32,
    uptime_ms: Option<u32>,
}

impl Exporters {
    pub fn parse(&mut self, mut datagram: &[u8], arrival: Arrival) -> Vec<Parsed> {
        let mut flows = Vec::new();
        loop {
            let Some(message) = Message::next(&mut datagram) else {
                flows.push(Err(Loss::Malformed));
                break;
            };
            let (source, mut totals) = ((arrival.sender, message.domain()), take(&mut self.totals));
            let whole = self.known.get(&(arrival.sender, 0)).filter(|_| message.domain() != 0);
            let rates = whole.map_or_else(Vec::new, |whole| whole.rates.clone());
            self.exporter(source).read(&message, Setting { source, rates, totals: &mut totals }, &mut flows);
            self.totals = totals;
            if datagram.is_empty() {
                break;
            }
        }
        let record =
            |(time, flow)| Record { time, sender: arrival.sender.ip(), content: Content::Flow(flow) };
        flows.into_iter().map(|flow| flow.map(record)).collect()
    }

    fn exporter(&mut self, key: (SocketAddr, u32)) -> &mut Exporter {
        if self.known.len() == MAX_EXPORTERS && !self.known.contains_key(&key) {
            let oldest = self.known.values().map(|exporter| exporter.last_heard).min();
            self.known.retain(|_, exporter| Some(exporter.last_heard) != oldest);
        }
        let exporter = self.known.entry(key).or_insert_with(Exporter::new);
        self.datagrams += 1;
        exporter.last_heard = self.datagrams;
        exporter
    }
}

type TimedFlow = Result<(Time, Flow), Loss>;

impl Exporter {
    fn new() -> Self {
        Self { reader: Reader::default(), last_heard: 0, rates: Vec::new(), booted_ms: None }
    }

    fn read(&mut self, message: &Message, mut setting: Setting, flows: &mut Vec<TimedFlow>) {
        let clock = Clock { seconds: message.seconds(), uptime_ms: message.uptime_ms() };
        for set in self.reader.sets(message) {
            match set {
                Ok(Set::Flows(records)) => {
                    flows.extend(records.iter().map(|fields| self.flow(fields, clock, &mut setting)))
                }
                Ok(Set::Options(records)) => records.iter().for_each(|fields| self.note(fields)),
                Err(loss) => flows.push(Err(loss)),
            }
        }
    }

    /// `None` if the flow names a sampler whose rate has not come. Exporters that do not sample name none, or 0.
    fn rate(&self, flow: &Fields, setting: &Setting) -> Option<Rate> {
        let interface = flow.number(&[Field::IngressInterface]);
        let is_own = |sampler: &Sampler| interface.is_some() && sampler.interface == interface;
        let named = flow.sampler();
        let applies =
            |it: &&Sampler| is_own(it) || it.interface.is_none() || named.is_some() && it.id == named;
        let shared = setting.rates.iter().filter(applies).map(|it| (false, it));
        // The best is last: one for its interface, then one of its own source, then one for all interfaces, then the latest.
        let mut rates = Vec::from_iter(shared.chain(self.rates.iter().map(|it| (true, it))));
        rates.sort_by_key(|&(of_its_source, it)| (is_own(it), of_its_source, it.interface.is_none()));
        let of = |id| rates.iter().rfind(|(_, it)| it.id == id).map(|(_, it)| it.rate);
        let any = || Some(rates.last().map_or(Rate::one_in(1), |(_, it)| it.rate));
        flow.rate().or_else(|| match named {
            None => any(),
            Some(0) => of(Some(0)).or_else(any),
            id => of(id).or_else(|| of(None)),
        })
    }

    fn note(&mut self, options: &Fields) {
        if let Some(rate) = options.rate() {
            let (id, interface) = (options.sampler(), options.number(&[Field::IngressInterface]));
            self.rates.retain(|other| (other.id, other.interface) != (id, interface));
            if self.rates.len() == MAX_SAMPLERS {
                self.rates.remove(0);
            }
            self.rates.push(Sampler { id, interface, rate });
        }
        self.booted_ms = options.number(&[Field::SystemInitTimeMilliseconds]).or(self.booted_ms);
    }

    fn flow(&self, fields: &Fields, mut clock: Clock, setting: &mut Setting) -> TimedFlow {
        let booted_ms = fields.number(&[Field::SystemInitTimeMilliseconds]).or(self.booted_ms);
        let uptime_ms = booted_ms.map(|booted| (u64::from(clock.seconds) * 1000).wrapping_sub(booted) as u32);
        clock.uptime_ms = clock.uptime_ms.or(uptime_ms);
        let (fixed_start, fixed_end) = (fields.micros(START, clock), fields.micros(END, clock));
        let before_export =
            |name| Some(i128::from(clock.seconds) * 1_000_000 - fields.number::<i128>(&[name])?);
        // An exporter that does not know a start sends 0, from which no end can be counted.
        let is_blank = fixed_end.is_none() && fields.number(&START) == Some(0u64);
        let has_start = fixed_start.is_some() || fields.number::<u64>(&START[..4]).is_some();
        let start =
            fixed_start.filter(|_| !is_blank).or_else(|| before_export(Field::FlowStartDeltaMicroseconds));
        let given_end = fixed_end.or_else(|| before_export(Field::FlowEndDeltaMicroseconds));
        let end = given_end.or_else(|| Some(start? + fields.duration_micros()?));
        let duration = start.zip(end).map(|(start, end)| end - start).or_else(|| fields.duration_micros());
        let time = Time::from_micros(end.unwrap_or(i128::from(clock.seconds) * 1_000_000));

        let rate = self.rate(fields, setting).ok_or(Loss::NoRate)?;
        let counts = [BYTES, PACKETS].map(|names| fields.count(names));
        let (deltas, mut totals) = (counts.map(|(delta, _)| delta), counts.map(|(_, total)| total));
        // Without its start, nothing tells a flow from an earlier one between the same ports.
        if totals.iter().zip(deltas).any(|(total, delta)| total.is_some() && delta.is_none()) && has_start {
            let goes_on = fields.number(&[Field::FlowEndReason]).map(|reason: u8| reason == ACTIVE_TIMEOUT);
            let flow =
                (setting.source, START.map(|name| fields.bytes(name)), KEY.map(|name| fields.bytes(name)));
            // A duration may be that of one report, and so does not tell whether this one is later.
            let report = Report { totals, end: given_end, sent: clock.seconds, goes_on };
            totals = setting.totals.increase(flow, report);
        }
        let count = |at: usize| deltas[at].or(totals[at]).map(|count| rate.scale(count)).transpose();
        let flow = Flow {
            in_interface: fields.number(&[Field::IngressInterface]),
            out_interface: fields.number(&[Field::EgressInterface]),
            vlan: fields.number(&[Field::VlanId, Field::Dot1qVlanId]),
            protocol: fields.number(&[Field::ProtocolIdentifier]),
            src_ip: fields.address([Field::SourceIpv4address, Field::SourceIpv6address]),
            src_port: fields.number(&[Field::SourceTransportPort]),
            src_asn: fields.number(&[Field::BgpSourceAsNumber]),
            dst_ip: fields.address([Field::DestinationIpv4address, Field::DestinationIpv6address]),
            dst_port: fields.number(&[Field::DestinationTransportPort]),
            dst_asn: fields.number(&[Field::BgpDestinationAsNumber]),
            tcp_flags: fields.number(&[Field::TcpControlBits]),
            bytes: count(0)?,
            packets: count(1)?,
            sampling: rate.scale(1)?,
            duration_ms: duration.and_then(|micros| (micros / 1000).try_into().ok()),
        };
        Ok((time.ok_or(Loss::Malformed)?, flow))
    }
}

/// With its start, these tell a flow from its exporter's others.
const KEY: [Field; 13] = [
    Field::FlowId,
    Field::FlowDirection,
    Field::IngressInterface,
    Field::EgressInterface,
    Field::VlanId,
    Field::IpClassOfService,
    Field::ProtocolIdentifier,
    Field::SourceIpv4address,
    Field::SourceIpv6address,
    Field::SourceTransportPort,
    Field::DestinationIpv4address,
    Field::DestinationIpv6address,
    Field::DestinationTransportPort,
];

/// A delta and its total: of what came in, of what went out, and of what a firewall saw a connection's initiator send.
type Counters = [(Field, Option<Field>); 3];
const BYTES: Counters = [
    (Field::OctetDeltaCount, Some(Field::OctetTotalCount)),
    (Field::PostOctetDeltaCount, Some(Field::PostOctetTotalCount)),
    (Field::InitiatorOctets, None),
];
const PACKETS: Counters = [
    (Field::PacketDeltaCount, Some(Field::PacketTotalCount)),
    (Field::PostPacketDeltaCount, Some(Field::PostPacketTotalCount)),
    (Field::InitiatorPackets, None),
];

/// The five ways to give a moment that are the same in each report of a flow.
const START: [Field; 5] = [
    Field::FlowStartMilliseconds,
    Field::FlowStartSeconds,
    Field::FlowStartMicroseconds,
    Field::FlowStartNanoseconds,
    Field::FlowStartSysUpTime,
];
const END: [Field; 5] = [
    Field::FlowEndMilliseconds,
    Field::FlowEndSeconds,
    Field::FlowEndMicroseconds,
    Field::FlowEndNanoseconds,
    Field::FlowEndSysUpTime,
];

/// One record's standard fields. IPFIX kept version 9's numbers, so its names serve for both.
pub struct Fields<'a>(pub Vec<(Field, &'a [u8])>);

impl Fields<'_> {
    fn bytes(&self, name: Field) -> Option<&[u8]> {
        self.0.iter().find(|(known, _)| *known == name).map(|&(_, bytes)| bytes)
    }

    /// The first of these fields that is there.
    fn number<T: TryFrom<u64>>(&self, names: &[Field]) -> Option<T> {
        let bytes =
            names.iter().find_map(|&name| self.bytes(name)).filter(|bytes| (1..=8).contains(&bytes.len()))?;
        bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)).try_into().ok()
    }

    /// The delta and the total of the first of these counters that is there.
    fn count(&self, names: Counters) -> (Option<u64>, Option<u64>) {
        let counts = names.map(|(delta, total)| (self.number(&[delta]), self.number(total.as_slice())));
        counts.into_iter().find(|&count| count != (None, None)).unwrap_or_default()
    }

    fn duration_micros(&self) -> Option<i128> {
        let millis = || self.number(&[Field::FlowDurationMilliseconds]).map(|millis: i128| millis * 1000);
        self.number(&[Field::FlowDurationMicroseconds]).or_else(millis)
    }

    /// A template may have both kinds, and zeros in the one that does not apply.
    fn address(&self, [v4, v6]: [Field; 2]) -> Option<IpAddr> {
        let v4 = self.bytes(v4).and_then(|bytes| <[u8; 4]>::try_from(bytes).ok()).map(IpAddr::from);
        let v6 = self.bytes(v6).and_then(|bytes| <[u8; 16]>::try_from(bytes).ok()).map(IpAddr::from);
        v6.filter(|address| !address.is_unspecified()).or(v4).or(v6)
    }

    fn sampler(&self) -> Option<u64> {
        self.number(&[Field::SelectorId, Field::SamplerId])
    }

    fn rate(&self) -> Option<Rate> {
        const CERTAIN: u64 = 1 << 62;
        let one_in = |name| Rate::new(1, self.number(&[name])?);
        let taken_and_skipped = |taken, skipped| {
            let taken: u64 = self.number(&[taken])?;
            Rate::new(taken, taken.checked_add(self.number(&[skipped]).unwrap_or(0))?)
        };
        let probability = || {
            let bytes = self.bytes(Field::SamplingProbability)?;
            let single = || Some(f32::from_be_bytes(bytes.try_into().ok()?).into());
            let probability = bytes.try_into().ok().map(f64::from_be_bytes).or_else(single)?;
            Rate::new((probability * CERTAIN as f64) as u64, CERTAIN)
        };
        one_in(Field::SamplingInterval)
            .or_else(|| one_in(Field::SamplerRandomInterval))
            .or_else(|| taken_and_skipped(Field::SamplingPacketInterval, Field::SamplingPacketSpace))
            .or_else(|| taken_and_skipped(Field::SamplingTimeInterval, Field::SamplingTimeSpace))
            .or_else(|| {
                Rate::new(self.number(&[Field::SamplingSize])?, self.number(&[Field::SamplingPopulation])?)
            })
            .or_else(probability)
    }

    /// Since 1970. A date of 0 stands for one that the exporter does not know.
    fn micros(&self, [millis, seconds, micros, nanos, uptime]: [Field; 5], clock: Clock) -> Option<i128> {
        let from_ntp = |time: u64| {
            let seconds = ((time >> 32) as u32).wrapping_sub(NTP_TO_UNIX_SECONDS);
            i128::from(seconds) * 1_000_000 + ((i128::from(time as u32) * 1_000_000) >> 32)
        };
        // The count wraps after 49 days, which a difference does not notice.
        let from_uptime = |then: u32| {
            let age_ms = clock.uptime_ms?.wrapping_sub(then).cast_signed();
            Some(i128::from(clock.seconds) * 1_000_000 - i128::from(age_ms) * 1000)
        };
        let known = |name| self.number(&[name]).filter(|&time: &u64| time != 0);
        (known(millis).map(|millis| i128::from(millis) * 1000))
            .or_else(|| known(micros).or_else(|| known(nanos)).map(from_ntp))
            .or_else(|| known(seconds).map(|seconds| i128::from(seconds) * 1_000_000))
            .or_else(|| self.number(&[uptime]).and_then(from_uptime))
    }
}
