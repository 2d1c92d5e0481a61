//! From one record's fields to rows: one row, and a second if the record also counts traffic that went the other way.

use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::counts::{IDLE_TIMEOUT, Tally, Way};
use super::fields::{Field, Fields};
use super::identity;
use super::sequels::{self, Sequel, Sequels};
use super::times::Times;
use crate::additions::Element;
use crate::changeover::Began;
use crate::count::{Count, Counts, Meaning};
use crate::counters::Loss;
use crate::dating::Supplied;
use crate::parse::packet::{self, Layer};
use crate::parse::{Arrival, Parsed};
use crate::rate::Rate;
use crate::record::{Content, Flow, Record, Time};
use crate::wraps::{End, Part, Report, Sighting, Total};

const ETHERNET: u16 = 1;
const EGRESS: u8 = 1;
const SOURCE: [Field; 2] = [Field::SourceIpv4address, Field::SourceIpv6address];
const DESTINATION: [Field; 2] = [Field::DestinationIpv4address, Field::DestinationIpv6address];
const NEXT_HOP: [Field; 2] = [Field::IpNextHopIpv4address, Field::IpNextHopIpv6address];
const VLAN: [Field; 2] = [Field::VlanId, Field::Dot1qVlanId];
const SOURCE_PORT: [Field; 3] = [Field::SourceTransportPort, Field::TcpSourcePort, Field::UdpSourcePort];
const DESTINATION_PORT: [Field; 3] =
    [Field::DestinationTransportPort, Field::TcpDestinationPort, Field::UdpDestinationPort];

fn tos(fields: &Fields) -> Option<u8> {
    let of_dscp = || fields.number::<u8>(&[Field::IpDiffServCodePoint])?.checked_mul(4);
    let whole = fields.number(&[Field::IpClassOfService]);
    whole.filter(|&whole| whole != 0).or_else(of_dscp).or(whole)
}

/// The top four bits are the header's length, which a collector must ignore (RFC 9565).
fn tcp_flags(fields: &Fields) -> Option<u16> {
    fields.number(&[Field::TcpControlBits]).map(|bits: u16| bits & 0x0fff)
}

fn awaits_its_end(count: &Count) -> bool {
    matches!(count.meaning, Meaning::Total | Meaning::Update)
}

/// One record, and all that it takes to value it.
pub struct Reading<'a> {
    pub fields: &'a Fields<'a>,
    pub arrival: Arrival,
    pub domain: u32,
    pub times: Times,
    pub rate: Option<Rate>,
    pub wanted: &'a [Element],
}

impl Reading<'_> {
    pub fn rows(&self, sequels: &mut Sequels, rows: &mut Vec<Parsed>) {
        let back = self.fields.of_the_way_back();
        let (mut flow, mut tally) = (self.flow(), Tally::of(self.fields, &back, self.arrival.declared));
        match (self.read_packet(&mut flow), tally.forward.counts[0]) {
            (
                Some(Some(length)),
                None
                | Some(Count { value: 0, meaning: Meaning::Delta, .. } | Count { meaning: Meaning::Idle, .. }),
            ) => {
                tally.forward.counts = [length, 1].map(|count| Some(Count::delta(count)));
            }
            (Some(None), None) => return rows.push(Err(Loss::Malformed)),
            _ => {}
        }
        let way_back = tally.reverse.counts.iter().flatten().any(|count| count.value > 0).then(|| Flow {
            tcp_flags: tcp_flags(&back),
            vlan: back.number(&VLAN).filter(|&vlan| vlan != 0).or(flow.vlan),
            tos: tos(&back),
            next_hop: back.address(NEXT_HOP, self.is_of_ipv6()),
            further: back.further(self.wanted),
            ..flow.reversed()
        });
        let all_counts = [tally.forward, tally.reverse].into_iter().flat_map(|way| way.counts).flatten();
        let both_ways = all_counts.fold(0, |sum: u64, count| sum.wrapping_add(count.value));
        let mut add = |mut flow: Flow, way: Way, is_reverse| {
            let report = self.report(&flow, way.counts, both_ways, is_reverse);
            let sequel = report.as_ref().map_or(Sequel::None, |it| sequels.note(it));
            rows.extend((sequel == Sequel::ReplacesARunningFlow).then_some(Err(Loss::NoEnd)));
            if !tally.tells_of_its_end && way.counts.iter().flatten().any(awaits_its_end) {
                flow.loss = Some(Loss::NoEnd);
            }
            rows.push(self.row(flow, way, is_reverse, report.as_ref(), sequel));
        };
        if way_back.is_none() || tally.forward.counts.iter().any(Option::is_some) {
            flow.is_undeclared = tally.needs_a_declaration;
            flow.loss = tally.needs_a_declaration.then_some(Loss::Undeclared);
            add(flow, tally.forward, false);
        }
        way_back.into_iter().for_each(|flow| add(flow, tally.reverse, true));
    }

    fn is_of_ipv6(&self) -> bool {
        let mut ends = [SOURCE, DESTINATION].into_iter().filter_map(|end| self.fields.address(end, false));
        ends.any(|address| address.is_ipv6() && !address.is_unspecified())
    }

    fn flow(&self) -> Flow {
        let (fields, is_of_ipv6) = (self.fields, self.is_of_ipv6());
        Flow {
            in_interface: fields.in_interface(),
            out_interface: fields.out_interface(),
            vlan: fields.number(&VLAN),
            protocol: fields.number(&[Field::ProtocolIdentifier]),
            src_ip: fields.address(SOURCE, is_of_ipv6),
            src_port: fields.number(&SOURCE_PORT),
            src_asn: fields.number(&[Field::BgpSourceAsNumber]),
            dst_ip: fields.address(DESTINATION, is_of_ipv6),
            dst_port: fields.number(&DESTINATION_PORT),
            dst_asn: fields.number(&[Field::BgpDestinationAsNumber]),
            tcp_flags: tcp_flags(fields),
            duration_ms: self.times.duration.and_then(|micros| (micros / 1000).try_into().ok()),
            started: self.times.start.and_then(Time::from_micros),
            is_egress: fields
                .number(&[Field::FlowDirection])
                .filter(|&code: &u8| code <= EGRESS)
                .map(|code| code == EGRESS),
            tos: tos(fields),
            next_hop: fields.address(NEXT_HOP, is_of_ipv6),
            further: fields.further(self.wanted),
            ..Flow::default()
        }
    }

    /// `None` unless the record is of one sampled packet. Otherwise the packet's length, if that can be told.
    fn read_packet(&self, flow: &mut Flow) -> Option<Option<u64>> {
        let fields = self.fields;
        let frame_length = fields.number(&[Field::DataLinkFrameSize]).filter(|&length| length > 0);
        let frame = fields.bytes(Field::DataLinkFrameSection).map(|bytes| (Layer::Ethernet, bytes));
        let section = frame.or_else(|| Some((Layer::Ip, fields.bytes(Field::IpHeaderPacketSection)?)));
        let (layer, bytes) = section?;
        let is_readable = fields.number(&[Field::SectionOffset]).unwrap_or(0u16) == 0
            && fields.number(&[Field::DataLinkFrameType]).unwrap_or(ETHERNET) == ETHERNET;
        let ip_length = is_readable.then(|| packet::read(layer, bytes, frame_length, flow)).flatten();
        Some(frame_length.or(ip_length))
    }

    /// `None` unless the record has totals, a start, and a reason for which it was sent.
    fn report(
        &self,
        flow: &Flow,
        counts: Counts,
        both_ways: u64,
        is_reverse: bool,
    ) -> Option<sequels::Report> {
        counts.iter().flatten().find(|count| matches!(count.meaning, Meaning::Total | Meaning::Final))?;
        let (fields, source) = (self.fields, (self.arrival.sender.ip(), self.domain));
        let reason: u8 = fields.number(&[Field::FlowEndReason])?;
        let (written, start) = (identity::start(fields)?, flow.started?.micros());
        // A flow's flags grow.
        let without_flags = &Flow { is_egress: flow.is_egress, ..Flow::default() };
        let variant = identity::of(fields, &self.times, without_flags, source, is_reverse).0.variant;
        let ends = (
            flow.protocol,
            flow.src_ip,
            flow.src_port,
            flow.dst_ip,
            flow.dst_port,
            fields.bytes(Field::FlowId),
        );
        // Two probes on one machine may see the same flow.
        let port = self.arrival.sender.port();
        let ends = xxh3_128(&format::encode(&(source, port, is_reverse, variant, ends)));
        Some(sequels::Report {
            ends,
            flow: xxh3_64(written),
            variant,
            start,
            counts,
            both_ways,
            has_fallen_idle: reason == IDLE_TIMEOUT,
        })
    }

    /// `None` unless a count may wrap, is part of one that may, or is a final total that `may_recur`.
    fn sighting(
        &self,
        flow: &Flow,
        counts: Counts,
        is_reverse: bool,
        end: Time,
        may_recur: bool,
    ) -> Option<Sighting> {
        let is_narrow = |count: &Count| count.bits < 64 && count.meaning != Meaning::Idle;
        let narrow = counts.into_iter().flatten().find(is_narrow).map(|count| count.meaning);
        let meaning = narrow.or(may_recur.then_some(Meaning::Final))?;
        let [bytes, packets] = counts.map(|count| {
            count
                .filter(|count| count.meaning == meaning)
                .map(|Count { value, bits, .. }| Total { value, bits })
        });
        let (fields, times) = (self.fields, &self.times);
        let report = Report {
            end: end.micros(),
            packets,
            bytes,
            start: flow.started.map(Time::micros),
            is_timed: times.duration.is_some(),
            is_payload: fields.number::<u64>(&[Field::InitiatorOctets, Field::ResponderOctets]).is_some(),
        };
        if meaning == Meaning::Update && report.values() == [0; 2] {
            return None;
        }
        let (identity, name) =
            identity::of(fields, times, flow, (self.arrival.sender.ip(), self.domain), is_reverse);
        Some(Sighting::new(identity, name, report, meaning, self.rate))
    }

    fn row(
        &self,
        mut flow: Flow,
        way: Way,
        is_reverse: bool,
        report: Option<&sequels::Report>,
        sequel: Sequel,
    ) -> Parsed {
        let [bytes, packets] = way.outgoing.map(|count| count.map(Count::stored).transpose());
        (flow.reported_out_bytes, flow.reported_out_packets) = (bytes?, packets?);
        flow.set_counts(way.counts, self.rate)?;
        let time = Time::from_micros(self.times.end).ok_or(Loss::Malformed)?;
        let report = report.filter(|_| flow.has_a_final_total());
        let sighting = self.sighting(&flow, way.counts, is_reverse, time, report.is_some());
        let counting = |part, earlier| {
            let Some(&sequels::Report { variant, both_ways, has_fallen_idle, .. }) = report else {
                return sighting;
            };
            Some(sighting?.ending(
                End {
                    variant,
                    both_ways: both_ways as u16,
                    has_fallen_idle,
                    part,
                    port: self.arrival.sender.port(),
                    listener: 0,
                },
                earlier,
            ))
        };
        flow.sighting = match sequel {
            Sequel::GoesOn(counted) => {
                flow.count_only_beyond(counted, self.rate)?;
                counting(Part::Rest, counted)
            }
            Sequel::Unclear => {
                flow.leave_out_counts(Loss::EndedTwice);
                None
            }
            Sequel::None | Sequel::ReplacesARunningFlow => counting(Part::Whole, [0; 2]),
        }
        .map(Box::new);
        if flow.has_a_final_total() {
            flow.began = Began::of(self.times.age(), self.arrival.elapsed);
        }
        Ok(Record {
            time,
            supplied: Supplied::Nothing,
            sender: self.arrival.sender.ip(),
            content: Content::Flow(flow),
        })
    }
}
