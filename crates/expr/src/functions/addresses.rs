//! The operators and functions of `inet` and `cidr`.

use ipnet::IpNet;

use super::kernel::{Overload, overloads};
use crate::address::{Address, Inside};
use crate::{Error, Expr, Result, ValueType};

pub(super) const ALL: &[Overload] = overloads! {
    "<<"(text: &str, network: Address) -> bool = is_inside(text, network, Inside::Strictly);
    "<<"(address: Address, network: Address) -> bool = address.is_inside(network, Inside::Strictly);
    "<<="(text: &str, network: Address) -> bool = is_inside(text, network, Inside::OrEqual);
    "<<="(address: Address, network: Address) -> bool = address.is_inside(network, Inside::OrEqual);
    "&&"(a: Address, b: Address) -> bool = a.0.contains(&b.0) || b.0.contains(&a.0);

    "host"(address: Address) -> String = address.host();
    "family"(address: Address) -> i64 = if address.0.addr().is_ipv4() { 4 } else { 6 };
    "masklen"(address: Address) -> i64 = address.0.prefix_len().into();
    "set_masklen"(address: Address, bits: i64) -> Address as like_first = with_bits(address.0, bits)?;
    "network"(address: Address) -> Address as cidr = address;
    "netmask"(address: Address) -> Address = Address(address.0.netmask().into());
    "broadcast"(address: Address) -> Address =
        Address(IpNet::new_assert(address.0.broadcast(), address.0.prefix_len()));
};

fn like_first(operands: &[Expr]) -> ValueType {
    operands[0].ty
}

fn cidr(_: &[Expr]) -> ValueType {
    ValueType::Cidr
}

/// Text that is no address is in no network. So the test cannot fail, and can be made while a column is still packed.
pub fn is_inside(text: &str, network: Address, how: Inside) -> bool {
    text.trim_ascii().parse().is_ok_and(|address: Address| address.is_inside(network, how))
}

/// -1 stands for all of them.
fn with_bits(address: IpNet, bits: i64) -> Result<Address> {
    let wanted = if bits == -1 { Some(address.max_prefix_len()) } else { bits.try_into().ok() };
    let changed = wanted.and_then(|bits| IpNet::new(address.addr(), bits).ok());
    changed
        .map(Address)
        .ok_or_else(|| Error::Invalid(format!("{} cannot have a prefix of {bits} bits", address.addr())))
}
