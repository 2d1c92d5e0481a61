//! A map from an address to the networks that hold it, small enough for a full routing table.
//!
//! The networks are numbered in the order of their first addresses, wider ones first. So the last that starts at or before an
//! address either holds it, or lies inside every network that does. From there a search follows *parents*: each network's is the
//! one before it that most narrowly holds it, which may be an equal one.
//!
//! Its key has three parts: the address, a [`Sought::code`], and how many matches to pass over, from the narrowest.

use std::net::IpAddr;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::datatypes::Int64Type;
use ipnet::IpNet;

use super::packed::compressed;
use super::{Map, PREFIXES};
use crate::{Address, Error, Inside, Result};

const NO_PARENT: u32 = u32::MAX;

/// How the first part of a key is read, and when a network matches it.
#[derive(Clone, Copy, PartialEq)]
pub enum Sought {
    /// As by `in_subnet`.
    Host,
    /// As by `<<` and `<<=` of a string.
    Text(Inside),
    /// Likewise of an `inet`.
    Inet(Inside),
}

impl Sought {
    const ALL: [Self; 5] = [
        Self::Host,
        Self::Text(Inside::OrEqual),
        Self::Text(Inside::Strictly),
        Self::Inet(Inside::OrEqual),
        Self::Inet(Inside::Strictly),
    ];

    pub fn code(self) -> usize {
        Self::ALL.iter().position(|&known| known == self).expect("all are listed")
    }

    /// The address, and the most bits that a network may have to match it.
    #[inline]
    fn read(self, text: &str) -> Option<(IpAddr, u8)> {
        let (Address(inner), how) = match self {
            Self::Host => return Some((text.parse().ok()?, u8::MAX)),
            Self::Text(how) => (text.trim_ascii().parse().ok()?, how),
            Self::Inet(how) => (Address::from_held(text).ok()?, how),
        };
        Some((inner.addr(), inner.prefix_len().checked_sub((how == Inside::Strictly).into())?))
    }
}

/// The networks of one family on the wire: each one's bits, and how far it starts after the one before, in its own size.
#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Packed {
    bits: Vec<u8>,
    gaps: Vec<u8>,
}

/// Makes the map from networks that come in order: IPv4 before IPv6, then by their first addresses, and wider ones first.
#[derive(Default)]
pub struct PrefixList {
    families: [Packed; 2],
    /// The last network and its parents, widest first, each with its number.
    open: Vec<(IpNet, u32)>,
    count: u32,
    depth: usize,
}

fn number_of(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(v4) => v4.to_bits().into(),
        IpAddr::V6(v6) => v6.to_bits(),
    }
}

impl PrefixList {
    /// Gives the number of its parent.
    pub fn push(&mut self, first: IpAddr, bits: u8) -> Option<u32> {
        let network = IpNet::new_assert(first, bits);
        let before = self.open.last().map(|(last, _)| *last);
        assert!(
            before.is_none_or(|last| (last.addr(), last.prefix_len()) <= (first, bits)),
            "networks come in order"
        );
        let start = before
            .filter(|last| last.addr().is_ipv4() == first.is_ipv4())
            .map_or(0, |last| number_of(last.addr()));
        let coarse = |address: u128| address.unbounded_shr((network.max_prefix_len() - bits).into());
        let family = &mut self.families[usize::from(first.is_ipv6())];
        family.bits.push(bits);
        let gaps = postcard::to_extend(
            &(coarse(number_of(first)) - coarse(start)),
            std::mem::take(&mut family.gaps),
        );
        family.gaps = gaps.expect("it is a number");
        while self.open.pop_if(|(open, _)| !open.contains(&network)).is_some() {}
        let parent = self.open.last().map(|&(_, number)| number);
        self.open.push((network, self.count));
        (self.count, self.depth) = (self.count + 1, self.depth.max(self.open.len()));
        parent
    }

    pub fn finish(self) -> Map {
        let bytes = postcard::to_stdvec(&self.families).expect("it is plain data");
        Map::of_packed(compressed(&[PREFIXES, self.depth.try_into().unwrap_or(u8::MAX)], &bytes))
    }
}

impl Map {
    /// Of a map that a [`PrefixList`] made: the most networks that hold one address, counted up to 255.
    pub fn depth_of_prefixes(&self) -> Option<usize> {
        if let [PREFIXES, depth, ..] = self.packed()?[..] { Some(depth.into()) } else { None }
    }
}

/// The networks of one family, whose addresses are numbers of type `A`.
struct Tree<A> {
    firsts: Vec<A>,
    /// Every [`Self::STRIDE`]th of those. They fit a core's cache, so a search misses it only at its end.
    sample: Vec<A>,
    bits: Vec<u8>,
    parents: Vec<u32>,
}

impl<A: Copy + Ord + Into<u128> + TryFrom<u128>> Tree<A> {
    const WIDTH: u32 = 8 * size_of::<A>() as u32;
    const STRIDE: usize = 128 / size_of::<A>();

    fn new(Packed { bits, gaps }: Packed) -> Option<Self> {
        let (count, mut gaps, mut first) = (bits.len(), &gaps[..], 0u128);
        let mut tree = Self {
            firsts: Vec::with_capacity(count),
            sample: Vec::new(),
            bits,
            parents: Vec::with_capacity(count),
        };
        for number in 0..count {
            let (hosts, gap): (u32, u128);
            (hosts, (gap, gaps)) =
                (Self::WIDTH.checked_sub(tree.bits[number].into())?, postcard::take_from_bytes(gaps).ok()?);
            first = first.unbounded_shr(hosts).checked_add(gap)?.unbounded_shl(hosts);
            let address = A::try_from(first).ok()?;
            let parent = number.checked_sub(1).and_then(|last| tree.holder(last, address, tree.bits[number]));
            tree.firsts.push(address);
            tree.parents.push(parent.map_or(NO_PARENT, |parent| parent as u32));
        }
        tree.sample = tree.firsts.iter().copied().step_by(Self::STRIDE).collect();
        Some(tree)
    }

    fn parent(&self, network: usize) -> Option<usize> {
        Some(self.parents[network]).filter(|&parent| parent != NO_PARENT).map(|parent| parent as usize)
    }

    /// The first of a network and its parents that holds the address, and has at most so many bits.
    #[inline]
    fn holder(&self, mut network: usize, address: A, most_bits: u8) -> Option<usize> {
        loop {
            let (bits, differing) = (self.bits[network], self.firsts[network].into() ^ address.into());
            if bits <= most_bits && differing.unbounded_shr(Self::WIDTH - u32::from(bits)) == 0 {
                return Some(network);
            }
            network = self.parent(network)?;
        }
    }

    #[inline]
    fn find(&self, address: A, most_bits: u8, passed_over: i64) -> Option<usize> {
        let start = self.sample.partition_point(|&first| first <= address).checked_sub(1)? * Self::STRIDE;
        let near = &self.firsts[start..self.firsts.len().min(start + Self::STRIDE)];
        let last = start + near.iter().filter(|&&first| first <= address).count() - 1;
        (0..passed_over).try_fold(self.holder(last, address, most_bits)?, |network, _| self.parent(network))
    }

    fn bytes(&self) -> usize {
        self.firsts.len() * (size_of::<A>() + size_of::<u8>() + size_of::<u32>())
            + size_of_val(&self.sample[..])
    }
}

pub(super) struct Prefixes(Tree<u32>, Tree<u128>);

impl Prefixes {
    pub fn unpack(bytes: &[u8]) -> Option<Self> {
        let [v4, v6] = postcard::from_bytes(bytes).ok()?;
        Some(Self(Tree::new(v4)?, Tree::new(v6)?))
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes() + self.1.bytes()
    }

    pub fn get(&self, keys: &[ArrayRef]) -> Result<ArrayRef> {
        let (Self(v4, v6), [addresses, code, passed_over]) = (self, keys) else {
            return Err(Error::Mismatch);
        };
        let constant = |array: &ArrayRef| {
            let numbers = array.as_primitive_opt::<Int64Type>().ok_or(Error::Mismatch);
            numbers.map(|numbers| numbers.values().first().copied().unwrap_or(0))
        };
        let sought = *Sought::ALL.get(constant(code)? as usize).ok_or(Error::Mismatch)?;
        let passed_over = constant(passed_over)?;
        let find = |text: &str| match sought.read(text)? {
            (IpAddr::V4(address), bits) => v4.find(address.to_bits(), bits, passed_over),
            (IpAddr::V6(address), bits) => {
                Some(v4.firsts.len() + v6.find(address.to_bits(), bits, passed_over)?)
            }
        };
        let addresses = addresses.as_string_opt::<i32>().ok_or(Error::Mismatch)?;
        Ok(Arc::new(addresses.iter().map(|text| Some(find(text?)? as i64)).collect::<Int64Array>()))
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr};

    use arrow::array::StringArray;
    use proptest::prelude::*;

    use super::*;

    /// Few bits of an address vary, at both of its ends, so that networks nest and repeat.
    fn network() -> impl Strategy<Value = IpNet> {
        (any::<bool>(), 0..4u8, 0..8u8, 0..4u8, any::<bool>()).prop_map(
            |(is_v4, high, low, bits, is_long)| {
                let address = match is_v4 {
                    true => IpAddr::from(Ipv4Addr::from_bits(u32::from(high) << 30 | u32::from(low))),
                    false => Ipv6Addr::from_bits(u128::from(high) << 126 | u128::from(low)).into(),
                };
                IpNet::new_assert(
                    address,
                    if is_long { IpNet::from(address).prefix_len() - bits } else { bits },
                )
            },
        )
    }

    proptest! {
        #[test]
        fn the_matches_are_those_of_a_test_of_every_network(
            networks in prop::collection::vec(network().prop_map(|it| it.trunc()), 0..150),
            inner in network(),
            sought in 0..Sought::ALL.len(),
        ) {
            let (mut networks, mut list, sought) = (networks, PrefixList::default(), Sought::ALL[sought]);
            networks.sort_by_key(|it| (it.addr(), it.prefix_len()));
            networks.iter().for_each(|it| _ = list.push(it.addr(), it.prefix_len()));
            let map = list.finish();
            let (text, inner, how) = match sought {
                Sought::Host => (inner.addr().to_string(), inner.addr().into(), Inside::OrEqual),
                Sought::Text(how) => (inner.to_string(), inner, how),
                Sought::Inet(how) => (Address(inner).held(crate::ValueType::Inet), inner, how),
            };
            let holds = |&number: &i64| Address(inner).is_inside(Address(networks[number as usize]), how);
            let wanted = Vec::from_iter((0..networks.len() as i64).rev().filter(holds));
            let found = |passed_over: i64| {
                let number = |number: i64| Arc::new(Int64Array::from(vec![number])) as ArrayRef;
                let keys = [Arc::new(StringArray::from(vec![&*text])), number(sought.code() as i64), number(passed_over)];
                map.get(&keys, 1).unwrap().decode().unwrap().as_primitive::<Int64Type>().iter().next().unwrap()
            };
            prop_assert!(wanted.len() <= map.depth_of_prefixes().unwrap());
            prop_assert_eq!(Vec::from_iter((0..).map_while(found)), wanted);
        }
    }
}
