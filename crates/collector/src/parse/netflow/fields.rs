//! The values of one record, by their names. IPFIX kept version 9's numbers, so its names serve for both.

use std::net::IpAddr;

pub use netflow_parser::variable_versions::ipfix::lookup::IANAIPFixField as Field;

use crate::additions::{Element, Further};

#[derive(Default)]
pub struct Fields<'a> {
    pub forward: Vec<(Field, &'a [u8])>,
    /// Of the way back, in a record that covers both directions (RFC 5103).
    pub reverse: Vec<(Field, &'a [u8])>,
    /// Those of vendors that the operator has asked for.
    pub of_vendors: Vec<(Element, &'a [u8])>,
}

pub fn whole_number(bytes: &[u8]) -> Option<u64> {
    (1..=8)
        .contains(&bytes.len())
        .then(|| bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}

impl Fields<'_> {
    pub fn bytes(&self, name: Field) -> Option<&[u8]> {
        self.forward.iter().find(|(known, _)| *known == name).map(|&(_, bytes)| bytes)
    }

    /// Of several fields that can hold one value, an exporter may fill one and leave 0 in the others. So this is the first
    /// that is not 0, and 0 only if all that are there are.
    pub fn number<T: TryFrom<u64>>(&self, names: &[Field]) -> Option<T> {
        let mut numbers = names.iter().filter_map(|&name| whole_number(self.bytes(name)?));
        let first = numbers.next()?;
        let number = if first == 0 { numbers.find(|&number| number != 0).unwrap_or(0) } else { first };
        number.try_into().ok()
    }

    /// Of a field that a template may have several times.
    pub fn each(&self, name: Field) -> impl Iterator<Item = u64> {
        self.forward
            .iter()
            .filter(move |(known, _)| *known == name)
            .filter_map(|(_, bytes)| whole_number(bytes))
    }

    /// In milliseconds since 1970. An exporter that does not know it sends 0.
    pub fn boot(&self) -> Option<u64> {
        self.number(&[Field::SystemInitTimeMilliseconds]).filter(|&time| time != 0)
    }

    /// A template may have both kinds, and zeros in the one that does not apply. If both are zeros, the flow's kind decides.
    pub fn address(&self, [v4, v6]: [Field; 2], is_of_ipv6: bool) -> Option<IpAddr> {
        let v4 = self.bytes(v4).and_then(|bytes| <[u8; 4]>::try_from(bytes).ok()).map(IpAddr::from);
        let v6 = self.bytes(v6).and_then(|bytes| <[u8; 16]>::try_from(bytes).ok()).map(IpAddr::from);
        let filled = [v6, v4].into_iter().flatten().find(|address| !address.is_unspecified());
        filled.or(if is_of_ipv6 { v6.or(v4) } else { v4.or(v6) })
    }

    pub fn further(&self, wanted: &[Element]) -> Further {
        let bytes = |element: Element| match element.standard() {
            Some(name) => self.bytes(name),
            None => self.of_vendors.iter().find(|it| it.0 == element).map(|it| it.1),
        };
        wanted.iter().filter_map(|&element| Some((element, bytes(element)?.into()))).collect()
    }

    pub fn in_interface(&self) -> Option<u32> {
        self.number(&[Field::IngressInterface, Field::IngressPhysicalInterface])
    }

    pub fn out_interface(&self) -> Option<u32> {
        self.number(&[Field::EgressInterface, Field::EgressPhysicalInterface])
    }

    pub fn of_the_way_back(&self) -> Self {
        Self { forward: self.reverse.clone(), ..Self::default() }
    }
}
