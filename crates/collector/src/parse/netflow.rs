//! NetFlow v9 and IPFIX. Their records mean nothing without a template that the same exporter sent earlier, so templates
//! are kept apart for each exporter, and there are bounds on how many.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use netflow_parser::variable_versions::field_value::FieldValue;
use netflow_parser::variable_versions::ipfix::lookup::{IANAIPFixField as Field, IPFixField};
use netflow_parser::variable_versions::{ipfix, v9};
use netflow_parser::{NetflowPacket, NetflowParser};

use super::{Arrival, Parsed, scaled};
use crate::counters::Loss;
use crate::record::{Content, Flow, Record, Time};

const MAX_EXPORTERS: usize = 256;
const MAX_TEMPLATES: usize = 32;
const MAX_FIELDS: usize = 128;
/// No datagram has more bytes, so only fields of no length can make more values.
const MAX_VALUES: usize = 1 << 16;
/// From 1900, where NTP's time starts, to 1970.
const NTP_TO_UNIX_SECONDS: u32 = 2_208_988_800;

#[derive(Default)]
pub struct Exporters {
    /// By address, and by the number with which one device tells its parts apart.
    known: HashMap<(SocketAddr, [u8; 4]), Exporter>,
    datagrams: u64,
}

struct Exporter {
    parser: NetflowParser,
    /// The number of its latest datagram among the listener's.
    last_heard: u64,
    /// These two come in records of options, and hold for the flows that follow.
    sampling: Option<u32>,
    booted_ms: Option<u64>,
}

/// A message's time, and what the exporter's 32-bit count of milliseconds was then.
#[derive(Clone, Copy)]
struct Clock {
    seconds: u32,
    uptime_ms: Option<u32>,
}

impl Exporters {
    pub fn parse(&mut self, bytes: &[u8], arrival: Arrival) -> Vec<Parsed> {
        let domain = match bytes {
            [0, 9, ..] => bytes.get(16..20),
            [0, 10, ..] => bytes.get(12..16),
            _ => None,
        };
        let Some(&[a, b, c, d]) = domain else { return vec![Err(Loss::Malformed)] };
        let key = (arrival.sender, [a, b, c, d]);
        if self.known.len() == MAX_EXPORTERS && !self.known.contains_key(&key) {
            let oldest = self.known.values().map(|exporter| exporter.last_heard).min();
            self.known.retain(|_, exporter| Some(exporter.last_heard) != oldest);
        }
        let exporter = self.known.entry(key).or_insert_with(Exporter::new);
        self.datagrams += 1;
        exporter.last_heard = self.datagrams;

        let (result, mut flows) = (exporter.parser.parse_bytes(bytes), Vec::new());
        for packet in result.packets {
            match packet {
                NetflowPacket::V9(packet) => exporter.read_v9(packet, &mut flows),
                NetflowPacket::IPFix(packet) => exporter.read_ipfix(packet, &mut flows),
                _ => flows.push(Err(Loss::Malformed)),
            }
        }
        flows.extend(result.error.map(|_| Err(Loss::Malformed)));
        let record =
            |(time, flow)| Record { time, sender: arrival.sender.ip(), content: Content::Flow(flow) };
        flows.into_iter().map(|flow| flow.map(record)).collect()
    }
}

type TimedFlow = Result<(Time, Flow), Loss>;

impl Exporter {
    fn new() -> Self {
        let parser = NetflowParser::builder()
            .with_cache_size(MAX_TEMPLATES)
            .with_max_field_count(MAX_FIELDS)
            .with_max_records_per_flowset(MAX_VALUES)
            .with_max_decoded_field_values_per_message(MAX_VALUES);
        Self {
            parser: parser.build().expect("no limit is 0"),
            last_heard: 0,
            sampling: None,
            booted_ms: None,
        }
    }

    fn read_v9(&mut self, packet: v9::V9, flows: &mut Vec<TimedFlow>) {
        let clock = Clock { seconds: packet.header.unix_secs, uptime_ms: Some(packet.header.sys_up_time) };
        for set in packet.flowsets {
            match set.body {
                v9::FlowSetBody::Data(data) => {
                    flows.extend(data.fields.into_iter().map(|fields| self.flow(&Fields::v9(fields), clock)));
                }
                v9::FlowSetBody::OptionsData(data) => {
                    data.fields.into_iter().for_each(|fields| self.note(&Fields::v9(fields.options_fields)));
                }
                v9::FlowSetBody::NoTemplate(_) => flows.push(Err(Loss::NoTemplate)),
                _ => {}
            }
        }
    }

    fn read_ipfix(&mut self, packet: ipfix::IPFix, flows: &mut Vec<TimedFlow>) {
        let clock = Clock { seconds: packet.header.export_time, uptime_ms: None };
        for set in packet.flowsets {
            match set.body {
                ipfix::FlowSetBody::Data(data) => {
                    flows.extend(
                        data.fields.into_iter().map(|fields| self.flow(&Fields::ipfix(fields), clock)),
                    );
                }
                ipfix::FlowSetBody::V9Data(data) => {
                    flows.extend(data.fields.into_iter().map(|fields| self.flow(&Fields::v9(fields), clock)));
                }
                ipfix::FlowSetBody::OptionsData(data) => {
                    data.fields.into_iter().for_each(|fields| self.note(&Fields::ipfix(fields)));
                }
                ipfix::FlowSetBody::NoTemplate(_) => flows.push(Err(Loss::NoTemplate)),
                _ => {}
            }
        }
    }

    fn note(&mut self, options: &Fields) {
        self.sampling = options.sampling().or(self.sampling);
        self.booted_ms = options.number(&[Field::SystemInitTimeMilliseconds]).or(self.booted_ms);
    }

    fn flow(&self, fields: &Fields, mut clock: Clock) -> TimedFlow {
        let booted_ms = fields.number(&[Field::SystemInitTimeMilliseconds]).or(self.booted_ms);
        let uptime_ms = booted_ms.map(|booted| (u64::from(clock.seconds) * 1000).wrapping_sub(booted) as u32);
        clock.uptime_ms = clock.uptime_ms.or(uptime_ms);
        let (start, end) = (fields.micros(START, clock), fields.micros(END, clock));
        let time = Time::from_micros(end.unwrap_or(i128::from(clock.seconds) * 1_000_000));

        let sampling = fields.sampling().or(self.sampling).unwrap_or(1);
        let count = |names| fields.number(names).map(|count| scaled(count, sampling)).transpose();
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
            bytes: count(&[Field::OctetDeltaCount, Field::OctetTotalCount])?,
            packets: count(&[Field::PacketDeltaCount, Field::PacketTotalCount])?,
            sampling,
            duration_ms: start.zip(end).and_then(|(start, end)| ((end - start) / 1000).try_into().ok()),
        };
        Ok((time.ok_or(Loss::Malformed)?, flow))
    }
}

/// The five ways to give a moment.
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
struct Fields(Vec<(Field, FieldValue)>);

impl Fields {
    fn v9(fields: v9::V9FlowRecord) -> Self {
        Self(fields.into_iter().map(|(name, value)| (u16::from(name).into(), value)).collect())
    }

    fn ipfix(fields: ipfix::IPFixFlowRecord) -> Self {
        let standard =
            |(name, value)| if let IPFixField::IANA(name) = name { Some((name, value)) } else { None };
        Self(fields.into_iter().filter_map(standard).collect())
    }

    /// As it was sent. The library has a type for each kind of value, and not the same in both versions.
    fn bytes(&self, name: Field) -> Option<Vec<u8>> {
        let ((_, value), mut bytes) = (self.0.iter().find(|(known, _)| *known == name)?, Vec::new());
        value.write_be_bytes(&mut bytes).ok().map(|()| bytes)
    }

    /// The first of these fields that is there.
    fn number<T: TryFrom<u64>>(&self, names: &[Field]) -> Option<T> {
        let bytes =
            names.iter().find_map(|&name| self.bytes(name)).filter(|bytes| (1..=8).contains(&bytes.len()))?;
        bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)).try_into().ok()
    }

    /// A template may have both kinds, and zeros in the one that does not apply.
    fn address(&self, [v4, v6]: [Field; 2]) -> Option<IpAddr> {
        let v4 = self.bytes(v4).and_then(|bytes| <[u8; 4]>::try_from(bytes).ok()).map(IpAddr::from);
        let v6 = self.bytes(v6).and_then(|bytes| <[u8; 16]>::try_from(bytes).ok()).map(IpAddr::from);
        v6.filter(|address| !address.is_unspecified()).or(v4).or(v6)
    }

    fn sampling(&self) -> Option<u32> {
        let taken_and_skipped = || {
            let taken: u32 = self.number(&[Field::SamplingPacketInterval])?;
            taken.checked_add(self.number(&[Field::SamplingPacketSpace]).unwrap_or(0))?.checked_div(taken)
        };
        let one_in = self.number(&[Field::SamplingInterval, Field::SamplerRandomInterval]);
        one_in.or_else(taken_and_skipped).filter(|&one_in| one_in > 0)
    }

    /// Since 1970.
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
        (self.number(&[millis]).map(|millis: i128| millis * 1000))
            .or_else(|| self.number(&[micros, nanos]).map(from_ntp))
            .or_else(|| self.number(&[seconds]).map(|seconds: i128| seconds * 1_000_000))
            .or_else(|| self.number(&[uptime]).and_then(from_uptime))
    }
}
