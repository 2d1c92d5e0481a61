//! The first bytes of a sampled packet, as sFlow and IPFIX carry them. This takes as much as those bytes hold.

use std::net::IpAddr;

use etherparse::{EtherType, IpNumber, Ipv6ExtensionSlice, LaxNetSlice, LaxSlicedPacket};

use super::short;
use crate::record::Flow;

const MPLS: [EtherType; 2] = [EtherType(0x8847), EtherType(0x8848)];
const PPPOE_SESSION: EtherType = EtherType(0x8864);
/// PPP's numbers for IPv4 and IPv6.
const IP_IN_PPP: [u16; 2] = [0x21, 0x57];
/// Of a frame's bytes, at most so many are headers below IP, labels and padding.
const MOST_AROUND_IP: u64 = 128;
const IPV6_HEADER: u64 = 40;

/// What the bytes start with.
#[derive(Clone, Copy)]
pub enum Layer {
    Ethernet,
    Mpls,
    Ip,
}

/// Fills in the flow's VLAN, protocol, type of service, addresses, ports and flags. Returns the length of the IP packet.
pub fn read(layer: Layer, bytes: &[u8], frame_length: Option<u64>, flow: &mut Flow) -> Option<u64> {
    let packet = match layer {
        Layer::Ethernet => LaxSlicedPacket::from_ethernet(bytes).ok()?,
        Layer::Mpls => under_labels(bytes, frame_length)?,
        Layer::Ip => LaxSlicedPacket::from_ip(bytes).ok()?,
    };
    flow.vlan = flow.vlan.or(packet.vlan_ids().first().map(|id| id.value()));
    if let Some(labelled) = packet.ether_payload().filter(|it| MPLS.contains(&it.ether_type)) {
        return read(Layer::Mpls, labelled.payload, frame_length, flow);
    }
    if let Some(session) = packet.ether_payload().filter(|it| it.ether_type == PPPOE_SESSION) {
        short(session.payload, 6).filter(|protocol| IP_IN_PPP.contains(protocol))?;
        return read(Layer::Ip, &session.payload[8..], frame_length, flow);
    }
    let (ip, transport) = (packet.net.as_ref()?, packet.ip_payload()?);
    (flow.src_ip, flow.dst_ip) = addresses(ip).unzip();
    (flow.protocol, flow.tos) = (Some(transport.ip_number.0), tos(ip));
    // The library reads no transport header that is cut short, or that is in a fragment.
    if matches!(transport.ip_number, IpNumber::TCP | IpNumber::UDP) && !is_later_fragment(ip) {
        (flow.src_port, flow.dst_port) = (short(transport.payload, 0), short(transport.payload, 2));
        if let (IpNumber::TCP, Some(&flags)) = (transport.ip_number, transport.payload.get(13)) {
            flow.tcp_flags = Some(flags.into());
        }
    }
    length(ip)
}

/// Labels do not say what they carry, and a pseudowire's frame may start like an IP packet. Its length gives it away.
fn under_labels(bytes: &[u8], frame_length: Option<u64>) -> Option<LaxSlicedPacket<'_>> {
    let last = bytes.as_chunks::<4>().0.iter().position(|label| label[2] & 1 == 1)?;
    let packet = LaxSlicedPacket::from_ip(&bytes[4 * (last + 1)..]).ok()?;
    let length = length(packet.net.as_ref()?)?;
    frame_length.is_none_or(|frame| (length..=length + MOST_AROUND_IP).contains(&frame)).then_some(packet)
}

fn addresses(packet: &LaxNetSlice) -> Option<(IpAddr, IpAddr)> {
    match packet {
        LaxNetSlice::Ipv4(ip) => Some((ip.header().source().into(), ip.header().destination().into())),
        LaxNetSlice::Ipv6(ip) => Some((ip.header().source().into(), ip.header().destination().into())),
        _ => None,
    }
}

fn tos(packet: &LaxNetSlice) -> Option<u8> {
    match packet {
        LaxNetSlice::Ipv4(ip) => Some(ip.header().slice()[1]),
        LaxNetSlice::Ipv6(ip) => Some(ip.header().traffic_class()),
        _ => None,
    }
}

fn length(packet: &LaxNetSlice) -> Option<u64> {
    match packet {
        LaxNetSlice::Ipv4(ip) => Some(ip.header().total_len().into()),
        LaxNetSlice::Ipv6(ip) => Some(IPV6_HEADER + u64::from(ip.header().payload_length())),
        _ => None,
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
