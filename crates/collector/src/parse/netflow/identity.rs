//! What tells one flow with running totals from another.
//!
//! A record does not say which of its fields are keys. Some always are, and some are measurements that never are. Any other
//! field, such as the next hop or a vendor's own, may be either, so those are hashed apart. `totals` weighs a difference in them.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::fields::{Field, Fields};
use super::times::START;

/// With its start, these tell a flow from its exporter's others. Saved totals depend on this list and on its order.
const KEY: [Field; 33] = [
    Field::FlowStartSysUpTime,
    Field::FlowId,
    Field::FlowDirection,
    Field::IngressInterface,
    Field::EgressInterface,
    Field::IngressPhysicalInterface,
    Field::EgressPhysicalInterface,
    Field::IngressVrfid,
    Field::VlanId,
    Field::Dot1qVlanId,
    Field::Dot1qCustomerVlanId,
    Field::IpClassOfService,
    Field::ProtocolIdentifier,
    Field::SourceIpv4address,
    Field::SourceIpv6address,
    Field::SourceTransportPort,
    Field::DestinationIpv4address,
    Field::DestinationIpv6address,
    Field::DestinationTransportPort,
    Field::IcmpTypeCodeIpv4,
    Field::IcmpTypeCodeIpv6,
    Field::IcmpTypeIpv4,
    Field::IcmpTypeIpv6,
    Field::TcpSourcePort,
    Field::TcpDestinationPort,
    Field::UdpSourcePort,
    Field::UdpDestinationPort,
    Field::SourceIpv4prefix,
    Field::SourceIpv6prefix,
    Field::DestinationIpv4prefix,
    Field::DestinationIpv6prefix,
    Field::SourceMacaddress,
    Field::DestinationMacaddress,
];
/// The last so many of `KEY` count only in a flow without IP addresses. Those of a routed flow change with its route.
const IN_PLACE_OF_ADDRESSES: usize = 6;

/// IANA's numbers for counters, times, extremes, flags that add up, the state of TCP, reasons for reporting, and padding.
#[rustfmt::skip]
const MEASUREMENTS: [RangeInclusive<u16>; 27] = [
    1..=3, 6..=6, 19..=26, 40..=42, 52..=53, 64..=64, 85..=86, 132..=136, 150..=168, 171..=175, 184..=187, 198..=199,
    208..=210, 218..=223, 230..=233, 258..=265, 268..=273, 278..=279, 298..=299, 318..=325, 352..=360, 375..=383,
    385..=387, 391..=395, 401..=402, 417..=431, 433..=433,
];

/// Flows that differ in this hash are different flows. The sender's port is no part of it, since that may change between
/// two reports.
pub fn key(fields: &Fields, sender: IpAddr, domain: u32, is_reverse: bool) -> u64 {
    let sender = match sender {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    };
    let mut key = [&sender.octets()[..], &domain.to_be_bytes(), &[is_reverse.into()]].concat();
    let source = fields.address([Field::SourceIpv4address, Field::SourceIpv6address]);
    let names = &KEY[..KEY.len() - source.map_or(0, |_| IN_PLACE_OF_ADDRESSES)];
    for &name in START.iter().chain(names) {
        let value = fields.bytes(name).unwrap_or_default();
        key.push(value.len() as u8);
        key.extend(value);
    }
    xxh3_64(&key)
}

/// A hash of the fields that may or may not be keys. None of them matters if the exporter numbers its flows.
pub fn variant(fields: &Fields) -> u64 {
    static MEASURED: LazyLock<Vec<Field>> = LazyLock::new(|| {
        let mut names = Vec::from_iter(MEASUREMENTS.into_iter().flatten().map(Field::from));
        names.sort_unstable();
        names
    });
    if fields.number(&[Field::FlowId]).is_some_and(|id: u64| id != 0) {
        return 0;
    }
    let others = fields.forward.iter().filter(|(name, _)| MEASURED.binary_search(name).is_err());
    others.fold(0, |hash, (_, value)| xxh3_64_with_seed(value, hash))
}
