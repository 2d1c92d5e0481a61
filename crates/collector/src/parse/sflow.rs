//! sFlow version 5. Each sampled packet becomes a flow that stands for all that were not sampled. Samples of an interface's
//! counters are not flows, and are passed over.
//!
//! The library gives up a whole datagram for one record that it cannot read. So it is shown one sample at a time and,
//! if that fails, one record at a time.

use std::collections::HashMap;
use std::net::IpAddr;

use sflow_parser::models::record_flows::HeaderProtocol;
use sflow_parser::models::{Address, FlowData, FlowRecord, Interface, InterfaceExpanded};
use sflow_parser::{SampleData, parse_datagram};
use xxhash_rust::xxh3::xxh3_64;

use super::packet::{self, Layer};
use super::sequence::{Missed, Numbered, Sequence};
use super::{Arrival, Parsed, word};
use crate::config::Declared;
use crate::count::Count;
use crate::counters::Loss;
use crate::dating::Supplied;
use crate::rate::Rate;
use crate::record::{Content, Flow, Record};

/// A jumbo frame. Records can nest, and the library copies each level, so its memory grows with the square of this.
const LARGEST_DATAGRAM: usize = 9216;
/// Stands for the device itself. Above it, a compact sample's top bits say that the rest is not an interface's number.
const NO_INTERFACE: u32 = (1 << 30) - 1;
/// A kind of a sample's source.
const INTERFACE: u32 = 0;
const SAMPLED_HEADER: u32 = 1;
/// That, the Ethernet, IPv4 and IPv6 records, and those of the switch, the router and the gateway.
const USED_RECORDS: [u32; 7] = [SAMPLED_HEADER, 2, 3, 4, 1001, 1002, 1003];
const COMPACT_SAMPLE: u32 = 1;
const EXPANDED_SAMPLE: u32 = 3;
/// With more agents than this, the search for gaps starts afresh. No sample is lost by that.
const MAX_AGENTS: usize = 50_000;

#[derive(Default)]
pub struct Agents {
    /// By the sender, and a hash of the agent's address and its sub-agent's number.
    sequences: HashMap<(IpAddr, u64), Sequence>,
    pub missed: Missed,
}

struct Sample {
    one_in: u32,
    interfaces: [Option<u32>; 2],
    /// The interface that took the sample, if the source is one.
    sampled_at: Option<u32>,
    records: Vec<FlowRecord>,
}

impl Agents {
    pub fn parse(&mut self, bytes: &[u8], arrival: Arrival) -> Vec<Parsed> {
        let Some((header, samples)) = header_and_samples(bytes) else { return vec![Err(Loss::Malformed)] };
        let lost = samples.has_lost_some().then_some(Err(Loss::Malformed));
        self.note_sequence(arrival.sender.ip(), header);
        let sender = agent(header).unwrap_or(arrival.sender.ip());
        let supplied = Supplied::All(arrival.elapsed);
        let record = |flow| Record { time: arrival.time, supplied, sender, content: Content::Flow(flow) };
        let flows = samples.whole.iter().filter(|it| is_of_a_flow(it));
        flows.map(|sample| flow(header, sample, arrival.declared).map(record)).chain(lost).collect()
    }

    fn note_sequence(&mut self, sender: IpAddr, header: &[u8]) {
        let Numbered { source, sequence: number, .. } = numbered(header);
        if self.sequences.len() > MAX_AGENTS {
            self.sequences.clear();
        }
        let sequence = self.sequences.entry((sender, source)).or_insert(Sequence::starting_at(number));
        sequence.note(number, Some(1), &mut self.missed.datagrams);
    }
}

/// Its length depends on the kind of the agent's address: none, IPv4 or IPv6.
pub fn header(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(..20 + [0usize, 4, 16].get(word(bytes, 4)? as usize)?)
}

/// A relay's datagrams have only this to tell switches apart. `None` for an address that any switch may give itself.
fn agent(header: &[u8]) -> Option<IpAddr> {
    let bytes = &header[8..header.len() - 12];
    let address =
        <[u8; 4]>::try_from(bytes).map(IpAddr::from).or(<[u8; 16]>::try_from(bytes).map(IpAddr::from));
    address.ok().map(|it| it.to_canonical()).filter(|it| !it.is_unspecified() && !it.is_loopback())
}

pub fn numbered(header: &[u8]) -> Numbered {
    let (agent, rest) = header.split_at(header.len() - 8);
    let sequence = word(rest, 0).expect("the number and the uptime end the header");
    Numbered { source: xxh3_64(agent), sequence, header: xxh3_64(header) }
}

fn header_and_samples(bytes: &[u8]) -> Option<(&[u8], Items<'_>)> {
    let (header, rest) = bytes.split_at(header(bytes)?.len());
    (word(bytes, 0)? == 5 && bytes.len() <= LARGEST_DATAGRAM).then_some(header).zip(Items::of(rest))
}

fn is_of_a_flow(sample: &[u8]) -> bool {
    matches!(word(sample, 0), Some(COMPACT_SAMPLE | EXPANDED_SAMPLE))
}

/// A list of samples or of records: a count, and then each with its kind and its length in front.
struct Items<'a> {
    whole: Vec<&'a [u8]>,
    /// Whether the count promises more.
    is_cut_short: bool,
    /// What follows them. Some routers pad their datagrams.
    rest: &'a [u8],
}

impl<'a> Items<'a> {
    fn of(mut rest: &'a [u8]) -> Option<Self> {
        let count = word(rest.split_off(..4)?, 0)? as usize;
        let whole = Vec::from_iter(std::iter::from_fn(|| take_item(&mut rest)).take(count));
        Some(Self { is_cut_short: whole.len() < count, whole, rest })
    }

    /// Of samples: whether one is cut short, or a whole one lies past their count.
    fn has_lost_some(&self) -> bool {
        self.is_cut_short || take_item(&mut { self.rest }).is_some_and(is_of_a_flow)
    }

    fn all(self) -> Option<Vec<&'a [u8]>> {
        (!self.is_cut_short).then_some(self.whole)
    }
}

fn take_item<'a>(list: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = (word(list, 4)? as usize).min(LARGEST_DATAGRAM).next_multiple_of(4);
    list.split_off(..8 + length)
}

fn head_and_records(kind: u32, sample: &[u8]) -> Option<(&[u8], &[u8])> {
    sample.split_at_checked(if kind == COMPACT_SAMPLE { 28 } else { 40 })
}

/// The parser reserves memory on the word of any length. So it gets only the records that are of use, with their lengths checked.
fn vetted(kind: u32, sample: &[u8]) -> Option<Vec<u8>> {
    let (head, list) = head_and_records(kind, sample)?;
    let mut records = Items::of(list)?.all()?;
    records.retain(|record| word(record, 0).is_some_and(|kind| USED_RECORDS.contains(&kind)));
    let is_cut_short = |record: &&[u8]| {
        word(record, 0) == Some(SAMPLED_HEADER) && word(record, 20) > Some(record.len() as u32)
    };
    (!records.iter().any(is_cut_short))
        .then(|| [head, &(records.len() as u32).to_be_bytes(), &records.concat()].concat())
}

fn flow(header: &[u8], sample: &[u8], declared: Declared) -> Result<Flow, Loss> {
    let (kind, content) = (word(sample, 0).expect("it has a kind"), &sample[8..]);
    if let Some(sample) = Sample::read(header, kind, content) {
        return sample.flow(declared);
    }
    let flow = Sample::readable_part(header, kind, content).ok_or(Loss::Malformed)?.flow(declared)?;
    // The record that could not be read may be the one with the packet's length.
    Some(flow).filter(|flow| flow.reported_bytes.is_some()).ok_or(Loss::Malformed)
}

impl Sample {
    fn read(header: &[u8], kind: u32, content: &[u8]) -> Option<Self> {
        let content = &vetted(kind, content)?[..];
        let list = [1, kind, content.len() as u32].map(u32::to_be_bytes);
        let mut datagram = parse_datagram(&[header, list.as_flattened(), content].concat()).ok()?;
        let compact = |Interface(number)| Some(number).filter(|number| (1..NO_INTERFACE).contains(number));
        let expanded = |InterfaceExpanded { format, value }| {
            Some(value).filter(|value| format == 0 && ![0, NO_INTERFACE, u32::MAX].contains(value))
        };
        let (one_in, interfaces, (source_kind, source), records) = match datagram.samples.pop()?.sample_data {
            SampleData::FlowSample(it) => (
                it.sampling_rate,
                [it.input, it.output].map(compact),
                (u32::from(it.source_id.source_type()), it.source_id.index()),
                it.flow_records,
            ),
            SampleData::FlowSampleExpanded(it) => (
                it.sampling_rate,
                [it.input, it.output].map(expanded),
                (it.source_id.source_id_type, it.source_id.source_id_index),
                it.flow_records,
            ),
            _ => return None,
        };
        Some(Self { one_in, interfaces, sampled_at: (source_kind == INTERFACE).then_some(source), records })
    }

    fn readable_part(header: &[u8], kind: u32, content: &[u8]) -> Option<Self> {
        let (head, records) = head_and_records(kind, content)?;
        let alone = |record| Self::read(header, kind, &[head, &1u32.to_be_bytes(), record].concat());
        Items::of(records)?.all()?.into_iter().filter_map(alone).reduce(|mut all, one| {
            all.records.extend(one.records);
            all
        })
    }

    fn flow(self, declared: Declared) -> Result<Flow, Loss> {
        let [in_interface, out_interface] = self.interfaces;
        let mut flow = Flow { in_interface, out_interface, ..Flow::default() };
        let [came_in, went_out] = self.interfaces.map(|it| it.is_some() && it == self.sampled_at);
        flow.is_egress = (came_in != went_out).then_some(went_out);
        let (mut length, mut frame_length, mut ip_length, mut vlan) = (None, None, None, None);
        for record in self.records {
            match record.flow_data {
                FlowData::SampledHeader(sampled) => {
                    length = Some(sampled.frame_length);
                    let layer = match sampled.protocol {
                        HeaderProtocol::EthernetIso88023 => Layer::Ethernet,
                        HeaderProtocol::Mpls => Layer::Mpls,
                        HeaderProtocol::Ipv4 | HeaderProtocol::Ipv6 => Layer::Ip,
                        _ => continue,
                    };
                    packet::read(layer, &sampled.header, length.map(u64::from), &mut flow);
                }
                FlowData::SampledEthernet(frame) => frame_length = Some(frame.length),
                FlowData::SampledIpv4(ip) => {
                    flow.tos = ip.tos.try_into().ok();
                    ip_length = Some(ip.length);
                    let addresses = [ip.src_ip, ip.dst_ip].map(IpAddr::from);
                    set_ends(&mut flow, addresses, [ip.protocol, ip.src_port, ip.dst_port, ip.tcp_flags]);
                }
                FlowData::SampledIpv6(ip) => {
                    flow.tos = ip.priority.try_into().ok();
                    ip_length = Some(ip.length);
                    let addresses = [ip.src_ip, ip.dst_ip].map(IpAddr::from);
                    set_ends(&mut flow, addresses, [ip.protocol, ip.src_port, ip.dst_port, ip.tcp_flags]);
                }
                FlowData::ExtendedSwitch(switch) => vlan = switch.src_vlan.try_into().ok(),
                FlowData::ExtendedRouter(route) => {
                    flow.next_hop = match route.next_hop {
                        Address::IPv4(address) => Some(address.into()),
                        Address::IPv6(address) => Some(address.into()),
                        Address::Unknown => None,
                    }
                }
                FlowData::ExtendedGateway(route) => {
                    let last = route.dst_as_path.iter().flat_map(|segment| &segment.path).next_back();
                    // A route within the router's own AS has an empty path, and so no AS at its end.
                    flow.src_asn = Some(if route.src_as == 0 { route.as_number } else { route.src_as });
                    flow.dst_asn = Some(*last.unwrap_or(&route.as_number));
                }
                _ => {}
            }
        }
        flow.vlan = vlan.filter(|&vlan| vlan != 0).or(flow.vlan).or(vlan);
        let length = length.or(frame_length.filter(|&length| length > 0)).or(ip_length);
        let counts = [length, Some(1)].map(|count| Some(Count::delta(count?.into())));
        flow.set_counts(counts, declared.rate(Rate::one_in(self.one_in)))?;
        Ok(flow)
    }
}

fn set_ends(flow: &mut Flow, [source, destination]: [IpAddr; 2], [protocol, from, to, flags]: [u32; 4]) {
    (flow.src_ip, flow.dst_ip, flow.protocol) = (Some(source), Some(destination), protocol.try_into().ok());
    [flow.src_port, flow.dst_port, flow.tcp_flags] = [from, to, flags].map(|number| number.try_into().ok());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parser_gets_no_length_that_the_datagram_lacks() {
        let sample =
            |records: &[u32]| Vec::from_iter([0; 7].iter().chain(records).flat_map(|it| it.to_be_bytes()));
        let (huge, user) = (99 << 20, 1004);
        assert_eq!(vetted(COMPACT_SAMPLE, &sample(&[1, 1001, huge])), None);
        assert_eq!(vetted(COMPACT_SAMPLE, &sample(&[1, SAMPLED_HEADER, 16, 1, 64, 0, huge])), None);
        assert_eq!(vetted(COMPACT_SAMPLE, &sample(&[1, user, 8, 106, huge])), Some(sample(&[0])));
    }
}
