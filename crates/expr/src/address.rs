//! PostgreSQL's `inet` and `cidr`: an IPv4 or IPv6 address, and how many of its bits name its network.
//!
//! A value is held as a string that sorts as PostgreSQL sorts addresses: the family, and then in hexadecimal the
//! network, the number of bits and the address. So whatever can group, order or join strings does the same for these.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, NullBufferBuilder, StringArray};
use arrow::buffer::OffsetBuffer;
use ipnet::IpNet;

use crate::{Error, Result, ValueType, conform};

/// A one in each byte.
const ONES: u64 = u64::MAX / 255;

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
        let mut held = Vec::new();
        self.push_held(ty, &mut held);
        String::from_utf8(held).expect("digits are ASCII")
    }

    #[inline(always)]
    fn push_held(self, ty: ValueType, held: &mut Vec<u8>) {
        let (bits, is_network) = (u32::from(self.0.prefix_len()), ty == ValueType::Cidr);
        match self.0.addr() {
            IpAddr::V4(address) => {
                let network = address.to_bits() & !u32::MAX.unbounded_shr(bits);
                let address = if is_network { network } else { address.to_bits() };
                held.extend_from_slice(&spelled::<19>(b'4', &[network], bits, &[address]));
            }
            IpAddr::V6(address) => {
                let network = address.to_bits() & !u128::MAX.unbounded_shr(bits);
                let address = if is_network { network } else { address.to_bits() };
                let [network, address] =
                    [network, address].map(|all| [96, 64, 32, 0].map(|it| (all >> it) as u32));
                held.extend_from_slice(&spelled::<67>(b'6', &network, bits, &address));
            }
        }
    }

    /// An array of `ty`.
    pub fn array(rows: impl Iterator<Item = Result<Option<Self>>>, ty: ValueType) -> Result<ArrayRef> {
        let (mut held, mut ends) = (Vec::with_capacity(32 * rows.size_hint().0), vec![0]);
        let mut nulls = NullBufferBuilder::new(0);
        ends.reserve(rows.size_hint().0);
        for row in rows {
            let address = row?;
            address.inspect(|address| address.push_held(ty, &mut held));
            nulls.append(address.is_some());
            ends.push(i32::try_from(held.len()).map_err(|_| Error::TooLarge)?);
        }
        Ok(Arc::new(StringArray::try_new(OffsetBuffer::new(ends.into()), held.into(), nulls.finish())?))
    }

    #[inline]
    pub fn from_held(held: &str) -> Result<Self> {
        let read = || {
            let (&[high, low], address) =
                held.as_bytes().get(held.len().checked_sub(1)? / 2..)?.split_first_chunk()?;
            let address = match (held.starts_with('4'), address.as_chunks()) {
                (true, (&[digits], [])) => IpAddr::V4(from_hex(digits)?.into()),
                (false, (parts @ [_, _, _, _], [])) => {
                    let append = |high: u128, &digits| Some(high << 32 | u128::from(from_hex(digits)?));
                    IpAddr::V6(parts.iter().try_fold(0, append)?.into())
                }
                _ => return None,
            };
            IpNet::new(address, from_hex([b'0', b'0', b'0', b'0', b'0', b'0', high, low])? as u8).ok()
        };
        match read() {
            Some(address) => Ok(Self(address)),
            None => Err(Error::Mismatch),
        }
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

#[inline(always)]
fn spelled<const N: usize>(family: u8, network: &[u32], bits: u32, address: &[u32]) -> [u8; N] {
    let mut text = [family; N];
    // The network's digits then cover the zeros before the last two.
    text[N / 2 - 6..][..8].copy_from_slice(&hex(bits));
    for (start, parts) in [(1, network), (N / 2 + 2, address)] {
        text[start..].as_chunks_mut().0.iter_mut().zip(parts).for_each(|(digits, &part)| *digits = hex(part));
    }
    text
}

/// All eight digits at once, each in a byte of one word.
#[inline]
fn hex(number: u32) -> [u8; 8] {
    let halves = (u64::from(number) | u64::from(number) << 16) & 0x0000_ffff_0000_ffff;
    let bytes = (halves | halves << 8) & 0x00ff_00ff_00ff_00ff;
    let digits = (bytes | bytes << 4) & (15 * ONES);
    let letters = (digits + 6 * ONES) >> 4 & ONES;
    (digits + u64::from(b'0') * ONES + letters * u64::from(b'a' - b'0' - 10)).to_be_bytes()
}

/// The reverse of [`hex`].
#[inline]
fn from_hex(text: [u8; 8]) -> Option<u32> {
    let word = u64::from_be_bytes(text);
    let digits = (word & (15 * ONES)) + 9 * (word >> 6 & ONES);
    let bytes = (digits | digits >> 4) & 0x00ff_00ff_00ff_00ff;
    let halves = (bytes | bytes >> 8) & 0x0000_ffff_0000_ffff;
    let number = (halves | halves >> 16) as u32;
    (hex(number) == text).then_some(number)
}

#[inline]
fn small_number(digits: &[u8]) -> Option<u8> {
    let append = |high: u8, digit: &u8| {
        high.checked_mul(10)?.checked_add(digit.is_ascii_digit().then(|| digit - b'0')?)
    };
    digits.iter().try_fold(0, append).filter(|_| !digits.is_empty())
}

/// An IPv4 address that may lack its last octets, and how many it has.
#[inline]
fn octets(text: &str) -> Option<(Ipv4Addr, usize)> {
    let (mut octets, mut count) = ([0; 4], 0);
    for part in text.as_bytes().split(|&byte| byte == b'.') {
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
                Some((start, bits)) => (start, Some(small_number(bits.as_bytes())?)),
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

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn an_address_is_held_as_its_network_its_length_and_itself(address: IpAddr, bits in 0..=128u8) {
        let value = IpNet::new(address, if address.is_ipv4() { bits % 33 } else { bits }).unwrap();
        for (ty, value_of_ty) in [(ValueType::Inet, value), (ValueType::Cidr, value.trunc())] {
            let expected = match value_of_ty {
                IpNet::V4(it) => format!("4{:08x}{:02x}{:08x}", it.network().to_bits(), it.prefix_len(), it.addr().to_bits()),
                IpNet::V6(it) => format!("6{:032x}{:02x}{:032x}", it.network().to_bits(), it.prefix_len(), it.addr().to_bits()),
            };
            assert_eq!(Address(value).held(ty), expected);
            assert_eq!(Address::from_held(&expected).unwrap().0, value_of_ty);
        }
    }
}
