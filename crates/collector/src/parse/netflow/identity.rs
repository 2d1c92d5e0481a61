//! What tells one flow with a narrow total from another.
//!
//! A record does not say which of its fields its exporter tells flows apart by. Some always are such, and measurements never
//! are. Any other field, such as an interface or a vendor's own, may be either, so those are hashed apart.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::fields::{Field, Fields};
use super::times::{START, Times};
use crate::record::Flow;
use crate::wraps::Identity;

/// IANA's numbers for counters, times, extremes, the flags and the state of TCP, reasons for reporting, and padding.
#[rustfmt::skip]
const MEASUREMENTS: [RangeInclusive<u16>; 27] = [
    1..=3, 6..=6, 19..=26, 40..=42, 52..=53, 64..=64, 85..=86, 132..=136, 150..=168, 171..=175, 184..=187, 198..=199,
    208..=210, 218..=223, 230..=233, 258..=265, 268..=273, 278..=279, 298..=299, 318..=325, 352..=360, 375..=383,
    385..=387, 391..=395, 401..=402, 417..=431, 433..=433,
];
/// They are in the key. A variant is stored, and must not give them away.
const ADDRESSES: [Field; 4] = [
    Field::SourceIpv4address,
    Field::SourceIpv6address,
    Field::DestinationIpv4address,
    Field::DestinationIpv6address,
];
/// FIN, SYN and RST come and go within a flow. An exporter may tell flows apart by the other flags.
const PASSING_FLAGS: u16 = 0b111;

/// Also returns a hash of the key's fields without the exporter and the addresses. The sender's port is no part of either,
/// since that may change between two reports. Rows store the hashes, so a change to them would part running flows in two.
pub fn of(
    fields: &Fields,
    times: &Times,
    flow: &Flow,
    (sender, domain): (IpAddr, u32),
    is_reverse: bool,
) -> (Identity, u64) {
    let (number, start) = (given(fields, Field::FlowId), start(fields));
    let name = xxh3_64(&format::encode(&(
        domain,
        is_reverse,
        number,
        start,
        flow.protocol,
        flow.src_port,
        flow.dst_port,
    )));
    let key = xxh3_128(&format::encode(&(name, sender, flow.src_ip, flow.dst_ip)));
    let mut variant = format::encode(&(flow.is_egress, fields.bytes(Field::ObservationPointId)));
    // A firewall numbers its connections, and has other fields in each kind of event.
    if number.is_none() {
        variant = format::encode_after(variant, &flow.tcp_flags.map(|flags| flags & !PASSING_FLAGS));
        let others =
            fields.forward.iter().filter(|(name, _)| !is_measurement(name) && !ADDRESSES.contains(name));
        variant = others.fold(variant, |variant, (_, value)| format::encode_after(variant, value));
    }
    let is_dated_otherwise = times.start.is_some() && fields.bytes(Field::FlowStartSysUpTime).is_none();
    let is_unique = number.is_some() || start.is_some() || is_dated_otherwise;
    (Identity { key, variant: xxh3_64(&variant) as u32, is_unique }, name)
}

fn given<'a>(fields: &'a Fields, name: Field) -> Option<&'a [u8]> {
    fields.bytes(name).filter(|bytes| bytes.iter().any(|&byte| byte != 0))
}

/// As it is written, if that is the same in each of a flow's reports.
pub fn start<'a>(fields: &'a Fields) -> Option<&'a [u8]> {
    START.into_iter().chain([Field::FlowStartSysUpTime]).find_map(|name| given(fields, name))
}

fn is_measurement(name: &Field) -> bool {
    static NAMES: LazyLock<Vec<Field>> = LazyLock::new(|| {
        let mut names = Vec::from_iter(MEASUREMENTS.into_iter().flatten().map(Field::from));
        names.sort_unstable();
        names
    });
    NAMES.binary_search(name).is_ok()
}
