//! `in_subnet(address, '10.0.0.0/8')`, for IPv4 and IPv6. Text that is no address is in no subnet.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::str::FromStr;

use crate::{Error, Result};

pub struct Subnet(RangeInclusive<IpAddr>);

impl Subnet {
    pub const FUNCTION: &str = "in_subnet";

    #[inline]
    pub fn contains(&self, address: IpAddr) -> bool {
        self.0.contains(&address)
    }

    pub fn ends(&self) -> (IpAddr, IpAddr) {
        self.0.clone().into_inner()
    }

    /// How many of an address's bits name it.
    pub fn bits(&self) -> u8 {
        match self.ends() {
            (IpAddr::V4(first), IpAddr::V4(last)) => (first.to_bits() ^ last.to_bits()).leading_zeros() as u8,
            (IpAddr::V6(first), IpAddr::V6(last)) => (first.to_bits() ^ last.to_bits()).leading_zeros() as u8,
            _ => unreachable!("both ends are of one family"),
        }
    }

    pub fn ipv4(&self) -> Option<(u32, u32)> {
        let (IpAddr::V4(first), IpAddr::V4(last)) = (self.0.start(), self.0.end()) else { return None };
        Some((first.to_bits(), last.to_bits()))
    }

    pub fn contains_text(&self, text: &str) -> bool {
        text.parse().is_ok_and(|address| self.contains(address))
    }
}

impl FromStr for Subnet {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let invalid =
            || Error::Invalid(format!("'{text}' is not a subnet such as '10.0.0.0/8' or '2001:db8::/32'"));
        let (address, prefix) =
            text.split_once('/').map_or((text, None), |(address, bits)| (address, Some(bits)));
        let address: IpAddr = address.parse().map_err(|_| invalid())?;
        let width = if address.is_ipv4() { 32 } else { 128 };
        let prefix = prefix.map_or(Some(width), |bits| bits.parse().ok()).filter(|&bits| bits <= width);
        let hosts = u128::MAX.unbounded_shr(128 - width + prefix.ok_or_else(invalid)?);
        Ok(Self(match address {
            IpAddr::V4(v4) => {
                let (bits, hosts) = (v4.to_bits(), hosts as u32);
                IpAddr::V4((bits & !hosts).into())..=IpAddr::V4((bits | hosts).into())
            }
            IpAddr::V6(v6) => {
                IpAddr::V6((v6.to_bits() & !hosts).into())..=IpAddr::V6((v6.to_bits() | hosts).into())
            }
        }))
    }
}
