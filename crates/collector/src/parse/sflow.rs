//! sFlow version 5. Each sampled packet becomes a flow that stands for all that were not sampled. Samples of an interface's
//! counters are not flows, and are passed over.

use std::net::IpAddr;

use etherparse::{IpNumber, Ipv6ExtensionSlice, LaxNetSlice, LaxSlicedPacket};
use sflow_parser::models::record_flows::{HeaderProtocol, SampledHeader};
use sflow_parser::models::{FlowData, FlowRecord, Interface, InterfaceExpanded};
use sflow_parser::{SampleData, parse_datagram};

use super::{Arrival, Parsed, Rate};
use crate::counters::Loss;
use crate::record::{Content, Flow, Record};

/// A jumbo frame. Records can nest, and the library copies each level, so its memory grows with the square of this.
const LARGEST_DATAGRAM: usize = 9216;
/// Stands for the device itself. Above it, the top bits say that the rest is not an interface's number.
const NO_INTERFACE: u32 = (1 << 30) - 1;
/// The compact kind and the expanded one.
const FLOW_SAMPLES: [usize; 2] = [1, 3];

pub fn parse(bytes: &[u8], arrival: Arrival) -> Vec<Parsed> {
    if bytes.len() > LARGEST_DATAGRAM {
        return vec![Err(Loss::Malformed)];
    }
    let datagrams = one_for_each_flow(bytes).unwrap_or_else(|| vec![bytes.to_vec()]);
    datagrams.iter().flat_map(|datagram| read(datagram, arrival)).collect()
}

/// A datagram for each sample of a flow, since the library gives up all of one for a single record that it dislikes.
fn one_for_each_flow(bytes: &[u8]) -> Option<Vec<Vec<u8>>> {
    let word = |bytes: &[u8], at: usize| Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
    // The header's length depends on the kind of the agent's address: none, IPv4 or IPv6.
    let (header, rest) = bytes.split_at_checked(20 + [0, 4, 16].get(word(bytes, 4)?)?)?;
    let (count, mut rest, mut datagrams) = (word(rest, 0)?, &rest[4..], Vec::new());
    for _ in 0..count {
        let length = word(rest, 4)?.min(LARGEST_DATAGRAM).next_multiple_of(4);
        let sample = rest.split_off(..8 + length)?;
        if FLOW_SAMPLES.contains(&word(sample, 0)?) {
            datagrams.push([header, &1u32.to_be_bytes(), sample].concat());
        }
    }
    (word(bytes, 0)? == 5 && rest.is_empty()).then_some(datagrams)
}

fn read(bytes: &[u8], arrival: Arrival) -> Vec<Parsed> {
    let Ok(datagram) = parse_datagram(bytes) else { return vec![Err(Loss::Malformed)] };
    let compact = |Interface(number)| Some(number).filter(|number| (1..NO_INTERFACE).contains(number));
    let expanded = |InterfaceExpanded { format, value }| compact(Interface(value)).filter(|_| format == 0);
    let flows = datagram.samples.into_iter().filter_map(|sample| match sample.sample_data {
        SampleData::FlowSample(sample) => {
            Some(flow(sample.sampling_rate, [sample.input, sample.output].map(compact), sample.flow_records))
        }
        SampleData::FlowSampleExpanded(sample) => {
            Some(flow(sample.sampling_rate, [sample.input, sample.output].map(expanded), sample.flow_records))
        }
        _ => None,
    });
    let record =
        |flow| Record { time: arrival.time, sender: arrival.sender.ip(), content: Content::Flow(flow) };
    flows.map(|flow| flow.map(record)).collect()
}

fn flow(sampling: u32, interfaces: [Option<u32>; 2], records: Vec<FlowRecord>) -> Result<Flow, Loss> {
    let ([in_interface, out_interface], sampling) = (interfaces, sampling.max(1));
    let mut flow =
        Flow { in_interface, out_interface, sampling, packets: Some(sampling.into()), ..Flow::default() };
    let mut length = None;
    for record in records {
        match record.flow_data {
            FlowData::SampledHeader(sampled) => {
                length = Some(sampled.frame_length);
                read_headers(&sampled, &mut flow);
            }
            FlowData::SampledIpv4(ip) => {
                length = length.or(Some(ip.length));
                let addresses = [ip.src_ip, ip.dst_ip].map(IpAddr::from);
                set_ends(&mut flow, addresses, [ip.protocol, ip.src_port, ip.dst_port, ip.tcp_flags]);
            }
            FlowData::SampledIpv6(ip) => {
                length = length.or(Some(ip.length));
                let addresses = [ip.src_ip, ip.dst_ip].map(IpAddr::from);
                set_ends(&mut flow, addresses, [ip.protocol, ip.src_port, ip.dst_port, ip.tcp_flags]);
            }
            FlowData::ExtendedSwitch(switch) => flow.vlan = switch.src_vlan.try_into().ok(),
            FlowData::ExtendedGateway(route) => {
                flow.src_asn = Some(route.src_as);
                flow.dst_asn = route.dst_as_path.last().and_then(|segment| segment.path.last().copied());
            }
            _ => {}
        }
    }
    flow.bytes = length.map(|length| Rate::one_in(sampling).scale(length.into())).transpose()?;
    Ok(flow)
}

fn set_ends(flow: &mut Flow, [source, destination]: [IpAddr; 2], [protocol, from, to, flags]: [u32; 4]) {
    (flow.src_ip, flow.dst_ip, flow.protocol) = (Some(source), Some(destination), protocol.try_into().ok());
    [flow.src_port, flow.dst_port, flow.tcp_flags] = [from, to, flags].map(|number| number.try_into().ok());
}

/// A sample has only the packet's first bytes, so this takes as much as they hold.
fn read_headers(sampled: &SampledHeader, flow: &mut Flow) {
    let packet = match sampled.protocol {
        HeaderProtocol::EthernetIso88023 => LaxSlicedPacket::from_ethernet(&sampled.header).ok(),
        HeaderProtocol::Ipv4 | HeaderProtocol::Ipv6 => LaxSlicedPacket::from_ip(&sampled.header).ok(),
        _ => None,
    };
    let Some(packet) = packet else { return };
    flow.vlan = flow.vlan.or(packet.vlan_ids().first().map(|id| id.value()));
    flow.protocol = packet.ip_payload().map(|payload| payload.ip_number.0);
    let addresses: Option<(IpAddr, IpAddr)> = match &packet.net {
        Some(LaxNetSlice::Ipv4(ip)) => Some((ip.header().source().into(), ip.header().destination().into())),
        Some(LaxNetSlice::Ipv6(ip)) => Some((ip.header().source().into(), ip.header().destination().into())),
        _ => None,
    };
    (flow.src_ip, flow.dst_ip) = addresses.unzip();
    // The library reads no transport header that is cut short, or that is in a fragment.
    let is_transport = |number| matches!(number, IpNumber::TCP | IpNumber::UDP);
    let Some(transport) = packet.ip_payload().filter(|it| is_transport(it.ip_number)) else { return };
    if packet.net.as_ref().is_some_and(is_later_fragment) {
        return;
    }
    let port = |at: usize| Some(u16::from_be_bytes(*transport.payload.get(at..)?.first_chunk()?));
    (flow.src_port, flow.dst_port) = (port(0), port(2));
    if let (IpNumber::TCP, Some(&flags)) = (transport.ip_number, transport.payload.get(13)) {
        flow.tcp_flags = Some(flags.into());
    }
}

/// Only the first fragment of a datagram has its ports.
fn is_later_fragment(packet: &LaxNetSlice) -> bool {
    match packet {
        LaxNetSlice::Ipv4(ip) => ip.header().fragments_offset().value() != 0,
        LaxNetSlice::Ipv6(ip) => ip.extensions().clone().into_iter().any(
            |header| matches!(header, Ipv6ExtensionSlice::Fragment(it) if it.fragment_offset().value() != 0),
        ),
        _ => false,
    }
}
