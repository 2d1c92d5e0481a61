//! PostgreSQL's `inet` and `cidr`: an IPv4 or IPv6 address, and how many of its bits name its network.
//!
//! A value is held as a string that sorts as PostgreSQL sorts addresses: the family, and then in hexadecimal the
//! network, the number of bits and the address. So whatever can group, order or join strings does the same for these.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use ipnet::IpNet;

use crate::{Error, Result, ValueType, conform};

#[derive(Clone, Copy)]
pub struct Address(pub IpNet);

/// How one address may lie in the network of another.
#[derive(Clone, Copy, PartialEq)]
pub enum Inside {
    Strictly,
    OrEqual,
}

impl Inside {
    pub fn of_operator(name: &str) -> Option<Self> {
        [("<<", Self::Strictly), ("<<=", Self::OrEqual)]
            .into_iter()
            .find_map(|(known, how)| (known == name).then_some(how))
    }
}

impl Address {
    #[inline]
    pub fn is_inside(self, network: Self, how: Inside) -> bool {
        network.0.contains(&self.0)
            && (how == Inside::OrEqual || self.0.prefix_len() > network.0.prefix_len())
    }

    /// As a value of `ty`. A `cidr` has no bits beyond its network's.
    pub fn held(self, ty: ValueType) -> String {
        let value = if ty == ValueType::Cidr { self.0.trunc() } else { self.0 };
        let mut held = String::with_capacity(if value.addr().is_ipv4() { 19 } else { 67 });
        held.push(if value.addr().is_ipv4() { '4' } else { '6' });
        push_address(value.network(), &mut held);
        push_hex(&[value.prefix_len()], &mut held);
        push_address(value.addr(), &mut held);
        held
    }

    pub fn from_held(held: &str) -> Result<Self> {
        let read = || {
            let (bits, address) = held.get(held.len().checked_sub(1)? / 2..)?.split_at_checked(2)?;
            let address = match held.starts_with('4') {
                true => IpAddr::V4(u32::from_str_radix(address, 16).ok()?.into()),
                false => IpAddr::V6(u128::from_str_radix(address, 16).ok()?.into()),
            };
            IpNet::new(address, u8::from_str_radix(bits, 16).ok()?).ok()
        };
        read().map(Self).ok_or(Error::Mismatch)
    }

    /// A `cidr` may leave out more than an `inet`, and may have no bits beyond its network's.
    pub fn read(text: &str, ty: ValueType) -> Result<Self> {
        if ty != ValueType::Cidr {
            return text.parse();
        }
        let (start, bits) = text.split_once('/').map_or((text, None), |(start, bits)| (start, Some(bits)));
        let whole = match (octets(start), bits) {
            (Some((_, ..4)), None) => {
                return Err(Error::Unsupported(format!("the network '{text}', with no length,")));
            }
            (Some((address, _)), Some(bits)) => format!("{address}/{bits}").parse(),
            _ => text.parse::<Self>(),
        }?;
        match whole.0.addr() == whole.0.network() {
            true => Ok(whole),
            false => Err(Error::Invalid(format!(
                "'{text}' is not a network; cast it to inet, or write {}",
                whole.0.trunc()
            ))),
        }
    }

    /// Without the number of bits.
    pub fn host(self) -> String {
        match self.0.addr() {
            // PostgreSQL still writes these as an obsolete standard did.
            IpAddr::V6(address) if let [0, 0, 0, 0, 0, 0, 1..=u16::MAX, _] = address.segments() => {
                format!("::{}", Ipv4Addr::from_bits(address.to_bits() as u32))
            }
            address => address.to_string(),
        }
    }
}

fn push_address(address: IpAddr, text: &mut String) {
    match address {
        IpAddr::V4(v4) => push_hex(&v4.octets(), text),
        IpAddr::V6(v6) => push_hex(&v6.octets(), text),
    }
}

fn push_hex(bytes: &[u8], text: &mut String) {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    text.extend(digits.map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])));
}

fn small_number(digits: &str) -> Option<u8> {
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
}

/// An IPv4 address that may lack its last octets, and how many it has.
fn octets(text: &str) -> Option<(Ipv4Addr, usize)> {
    let (mut octets, mut count) = ([0; 4], 0);
    for part in text.split('.') {
        *octets.get_mut(count)? = small_number(part)?;
        count += 1;
    }
    Some((octets.into(), count))
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let read = || {
            let (start, bits) = match text.split_once('/') {
                Some((start, bits)) => (start, Some(small_number(bits)?)),
                None => (text, None),
            };
            let address = match octets(start) {
                // `10.1/16` will do, but not `10.1/24`.
                Some((v4, count)) => {
                    (usize::from(bits.unwrap_or(32) / 8) <= count).then_some(IpAddr::V4(v4))?
                }
                None => IpAddr::V6(start.parse().ok()?),
            };
            bits.map_or(Some(address.into()), |bits| IpNet::new(address, bits).ok())
        };
        read().map(Self).ok_or_else(|| Error::misspelled(text, "an IP address"))
    }
}

/// As it is cast to a string.
impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.host(), self.0.prefix_len())
    }
}

/// Makes a string of each address in an array of their physical type.
pub(super) fn map_addresses(held: &ArrayRef, text: impl Fn(Address) -> String) -> Result<ArrayRef> {
    let each = |held: Option<&str>| held.map(|held| Address::from_held(held).map(&text)).transpose();
    let held = held.as_string_opt::<i32>().ok_or(Error::Mismatch)?;
    Ok(Arc::new(held.iter().map(each).collect::<Result<StringArray>>()?))
}

/// Addresses of type `ty` as an answer shows them. Unlike a cast, it leaves out the bits of an `inet` that is one host.
pub fn show_addresses(addresses: &ArrayRef, ty: ValueType) -> Result<ArrayRef> {
    map_addresses(&conform(addresses, ty)?, |address| {
        let is_host = ty == ValueType::Inet && address.0.prefix_len() == address.0.max_prefix_len();
        if is_host { address.host() } else { address.to_string() }
    })
}
