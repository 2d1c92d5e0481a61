//! NetFlow version 5, which is read as if it had one fixed template. Its sampling rate is in each header.

use super::fields::Fields;
use super::message::Message;
use super::templates::{Specifier, take_record};
use crate::parse::short;
use crate::rate::Rate;

/// Addresses, next hop, interfaces, packets, bytes, uptimes, ports, padding, flags, protocol, type of service, ASes, and
/// masks with padding.
#[rustfmt::skip]
const LAYOUT: [Specifier; 18] = [
    (8, 4), (12, 4), (15, 4), (10, 2), (14, 2), (2, 4), (1, 4), (22, 4), (21, 4), (7, 2), (11, 2), (0, 1), (6, 1), (4, 1),
    (5, 1), (16, 2), (17, 2), (0, 4),
];

/// The whole records, and whether they are all that the header promises.
pub fn records<'a>(message: &Message<'a>) -> (Vec<Fields<'a>>, bool) {
    let (count, mut body) = (short(message.header, 2).map_or(0, usize::from), message.body);
    let records = Vec::from_iter(std::iter::from_fn(|| take_record(&LAYOUT, &mut body)).take(count));
    let is_whole = records.len() == count && body.iter().all(|&byte| byte == 0);
    (records, is_whole)
}

/// Two bits give the method of sampling, and 14 give the interval. Many exporters leave both at 0 though they sample.
pub fn rate(message: &Message) -> Option<Rate> {
    Rate::one_in(short(message.header, 22)? & 0x3fff)
}
