//! From one record's fields to rows: one row, and a second if the record also counts traffic that went the other way.

use std::net::IpAddr;
use std::num::NonZero;

use super::fields::{Field, Fields};
use super::message::Message;
use super::times::Times;
use super::{Moment, identity};
use crate::counters::Loss;
use crate::dating::Supplied;
use crate::parse::packet::{self, Layer};
use crate::parse::{Arrival, Parsed};
use crate::rate::{Announced, Rate};
use crate::record::{Content, Flow, Record, Time};
use crate::totals::{Report, Running, Start};

/// The reason that is given for reporting a flow which goes on.
const ACTIVE_TIMEOUT: u8 = 2;
/// A firewall's events after which a connection is gone: it was deleted, or denied.
const LAST_EVENTS: [u8; 2] = [2, 3];
const ETHERNET: u16 = 1;
const EGRESS: u8 = 1;

/// A delta and its total: of what came in, of what went out, and of whole frames.
const BYTES: [(Field, Field); 3] = [
    (Field::OctetDeltaCount, Field::OctetTotalCount),
    (Field::PostOctetDeltaCount, Field::PostOctetTotalCount),
    (Field::Layer2octetDeltaCount, Field::Layer2octetTotalCount),
];
const PACKETS: [(Field, Field); 2] = [
    (Field::PacketDeltaCount, Field::PacketTotalCount),
    (Field::PostPacketDeltaCount, Field::PostPacketTotalCount),
];
/// What a firewall saw each end of a connection send.
const INITIATOR: [Field; 2] = [Field::InitiatorOctets, Field::InitiatorPackets];
const RESPONDER: [Field; 2] = [Field::ResponderOctets, Field::ResponderPackets];

#[derive(Clone, Copy)]
struct Count {
    value: u64,
    is_total: bool,
}

/// Of bytes and of packets.
type Counts = [Option<Count>; 2];

fn delta(value: u64) -> Count {
    Count { value, is_total: false }
}

fn counts(fields: &Fields) -> Counts {
    let count = |&(name, total): &(Field, Field)| {
        let total = || fields.number(&[total]).map(|value| Count { value, is_total: true });
        fields.number(&[name]).map(delta).or_else(total)
    };
    [&BYTES[..], &PACKETS].map(|names| names.iter().find_map(count))
}

fn tos(fields: &Fields) -> Option<u8> {
    let of_dscp = || fields.number::<u8>(&[Field::IpDiffServCodePoint])?.checked_mul(4);
    fields.number(&[Field::IpClassOfService]).or_else(of_dscp)
}

fn next_hop(fields: &Fields) -> Option<IpAddr> {
    fields.address([Field::IpNextHopIpv4address, Field::IpNextHopIpv6address])
}

/// One record, and all that it takes to value it.
pub struct Reading<'a> {
    pub fields: &'a Fields<'a>,
    pub message: &'a Message<'a>,
    pub arrival: Arrival,
    pub times: Times,
    pub rate: Rate,
    /// What the exporter has said of that rate, unless the operator has given one.
    pub announced: Option<Announced>,
    /// See [`Running::heard_for`].
    pub heard_for: Option<Moment>,
}

impl Reading<'_> {
    pub fn rows(&self, rows: &mut Vec<Parsed>) {
        let (fields, back) = (self.fields, self.fields.of_the_way_back());
        let (mut flow, mut forward, mut reverse) = (self.flow(), counts(fields), counts(&back));
        // A record with plain counts is of one direction, and the other direction has a record of its own.
        let lacks_plain_counts = forward[0].is_none();
        for at in [0, 1] {
            let sent_by = |end: [Field; 2]| fields.number(&[end[at]]).map(delta);
            forward[at] = forward[at].or_else(|| sent_by(INITIATOR));
            reverse[at] = reverse[at].or_else(|| sent_by(RESPONDER).filter(|_| lacks_plain_counts));
        }
        let mut has_rate = self.announced != Some(Announced::NothingYet);
        match self.read_packet(&mut flow) {
            Some(Some(length)) if lacks_plain_counts => {
                // Hardly any exporter of single packets sends them all.
                has_rate &= self.announced != Some(Announced::Nothing);
                forward = [length, 1].map(|count| Some(delta(count)));
            }
            Some(None) if lacks_plain_counts => return rows.push(Err(Loss::Malformed)),
            _ => {}
        }
        let way_back = reverse.iter().flatten().any(|count| count.value > 0).then(|| Flow {
            tcp_flags: back.number(&[Field::TcpControlBits]),
            vlan: back.number(&[Field::VlanId, Field::Dot1qVlanId]).or(flow.vlan),
            tos: tos(&back),
            next_hop: next_hop(&back),
            ..flow.reversed()
        });
        let mut add = |flow, counts, is_reverse| match has_rate {
            true => rows.push(self.row(flow, counts, is_reverse)),
            false => rows.extend([Err(Loss::NoRate), self.record(flow)]),
        };
        if way_back.is_none() || forward.iter().any(Option::is_some) {
            add(flow, forward, false);
        }
        way_back.into_iter().for_each(|flow| add(flow, reverse, true));
    }

    fn flow(&self) -> Flow {
        let fields = self.fields;
        Flow {
            in_interface: fields.in_interface(),
            out_interface: fields.out_interface(),
            vlan: fields.number(&[Field::VlanId, Field::Dot1qVlanId]),
            protocol: fields.number(&[Field::ProtocolIdentifier]),
            src_ip: fields.address([Field::SourceIpv4address, Field::SourceIpv6address]),
            src_port: fields.number(&[Field::SourceTransportPort]),
            src_asn: fields.number(&[Field::BgpSourceAsNumber]),
            dst_ip: fields.address([Field::DestinationIpv4address, Field::DestinationIpv6address]),
            dst_port: fields.number(&[Field::DestinationTransportPort]),
            dst_asn: fields.number(&[Field::BgpDestinationAsNumber]),
            tcp_flags: fields.number(&[Field::TcpControlBits]),
            duration_ms: self.times.duration.and_then(|micros| (micros / 1000).try_into().ok()),
            is_egress: fields
                .number(&[Field::FlowDirection])
                .filter(|&code: &u8| code <= EGRESS)
                .map(|code| code == EGRESS),
            tos: tos(fields),
            next_hop: next_hop(fields),
            ..Flow::default()
        }
    }

    /// `None` unless the record is of one sampled packet. Otherwise the packet's length, if that can be told.
    fn read_packet(&self, flow: &mut Flow) -> Option<Option<u64>> {
        let fields = self.fields;
        let frame_length = fields.number(&[Field::DataLinkFrameSize]);
        let frame = fields.bytes(Field::DataLinkFrameSection).map(|bytes| (Layer::Ethernet, bytes));
        let section = frame.or_else(|| Some((Layer::Ip, fields.bytes(Field::IpHeaderPacketSection)?)));
        let (layer, bytes) = section?;
        let is_readable = fields.number(&[Field::SectionOffset]).unwrap_or(0u16) == 0
            && fields.number(&[Field::DataLinkFrameType]).unwrap_or(ETHERNET) == ETHERNET;
        let ip_length = is_readable.then(|| packet::read(layer, bytes, frame_length, flow)).flatten();
        Some(frame_length.or(ip_length))
    }

    fn row(&self, mut flow: Flow, counts: Counts, is_reverse: bool) -> Parsed {
        // A total is scaled here too, so that one which is too large is refused at once.
        let [bytes, packets] =
            counts.map(|count| count.map(|count| self.rate.scale(count.value)).transpose());
        (flow.bytes, flow.packets, flow.sampling) = (bytes?, packets?, self.rate.scale(1)?);
        let totals = counts.map(|count| count.filter(|count| count.is_total).map(|count| count.value));
        flow.running = (totals != [None; 2]).then(|| Box::new(self.running(totals, is_reverse)));
        self.record(flow)
    }

    fn record(&self, flow: Flow) -> Parsed {
        let time = Time::from_micros(self.times.end).ok_or(Loss::Malformed)?;
        Ok(Record {
            time,
            supplied: Supplied::Nothing,
            sender: self.arrival.sender.ip(),
            content: Content::Flow(flow),
        })
    }

    fn running(&self, totals: [Option<u64>; 2], is_reverse: bool) -> Running {
        let (fields, times) = (self.fields, &self.times);
        let known = |name| fields.number(&[name]).filter(|&code: &u8| code != 0);
        let goes_on = known(Field::FlowEndReason).map(|reason| reason == ACTIVE_TIMEOUT);
        let variant = identity::variant(fields);
        let flags = fields.number::<u16>(&[Field::TcpControlBits]).unwrap_or(0) as u8;
        let report = Report {
            variant: Report::short_variant(variant, flags),
            totals: totals.map(|total| total.unwrap_or(0)),
            // A duration may be that of one report, and so does not tell whether this one is later.
            end: times.given_end.and_then(|end| NonZero::new(end as i64)),
            sent: self.message.seconds,
            goes_on: goes_on
                .or_else(|| known(Field::FirewallEvent).map(|event| !LAST_EVENTS.contains(&event))),
        };
        let start = match times.start {
            _ if times.has_fixed_start || fields.bytes(Field::FlowId).is_some() => Start::InKey,
            Some(start) => Start::About(start),
            None => Start::Unknown,
        };
        Running {
            key: identity::key(fields, self.arrival.sender.ip(), self.message.domain, is_reverse),
            variant,
            report,
            is_total: totals.map(|total| total.is_some()),
            start,
            age: times.start.map(|start| (times.exported - start).max(0)),
            duration: times.duration,
            heard_for: self.heard_for,
            returned: None,
            position: Default::default(),
            arrived: self.arrival.elapsed,
            rate: self.rate,
        }
    }
}
