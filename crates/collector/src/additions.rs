//! The columns that an operator adds to a listener's rows: constants (`columns`), and further elements of flows (`fields`).
//!
//! A flow keeps such an element's bytes, which are read only once the column's type is known. A value that its column cannot hold
//! is NULL, so a mistake here costs no record.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Write};
use std::net::IpAddr;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, StringArray};
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, Int64Type};
use arrow::error::ArrowError;
use netflow_parser::FieldDataType as Kind;
use netflow_parser::variable_versions::ipfix::lookup::IANAIPFixField;
use serde::{Deserialize, Serialize};

use crate::record::{Record, Time};

const FROM_1900_TO_1970: i64 = 2_208_988_800;

/// Written as `225`, or for a vendor's own element of IPFIX as `9:12235`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Element {
    /// 0 for a standard element, and for any of NetFlow v9.
    pub vendor: u32,
    pub number: u16,
}

/// The bytes of the elements that a flow has for `fields`.
pub type Further = Box<[(Element, Box<[u8]>)]>;

/// How to read an element, where no standard says so.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadAs {
    Address,
    Text,
    Number,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Additions {
    /// By column, as text.
    pub constants: BTreeMap<String, String>,
    /// Each with its column.
    pub fields: BTreeMap<Element, (String, Option<ReadAs>)>,
}

impl Element {
    pub fn parse(text: &str) -> Option<Self> {
        let (vendor, number) = text.split_once(':').unwrap_or(("0", text));
        let element = Self { vendor: vendor.parse().ok()?, number: number.parse().ok()? };
        (element.number > 0 && (element.vendor == 0 || element.number < 1 << 15)).then_some(element)
    }

    pub fn standard(self) -> Option<IANAIPFixField> {
        (self.vendor == 0 && self.number < 1 << 15).then(|| self.number.into())
    }

    fn kind(self, read_as: Option<ReadAs>) -> Kind {
        match read_as {
            Some(ReadAs::Address) => Kind::Ip4Addr,
            Some(ReadAs::Text) => Kind::String,
            Some(ReadAs::Number) => Kind::UnsignedDataNumber,
            None => self.standard().map_or(Kind::Unknown, Kind::from),
        }
    }
}

impl Display for Element {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.vendor {
            0 => write!(f, "{}", self.number),
            vendor => write!(f, "{vendor}:{}", self.number),
        }
    }
}

impl Additions {
    pub fn columns(&self) -> impl Iterator<Item = &String> {
        self.constants.keys().chain(self.fields.values().map(|(column, _)| column))
    }

    /// What the records have for a column of this name and type, to be cast. `None` unless it is one of the added ones.
    pub fn values(&self, records: &[Record], column: &str, ty: &DataType) -> Option<ArrayRef> {
        if let Some(constant) = self.constants.get(column) {
            return Some(Arc::new(StringArray::from_iter_values(records.iter().map(|_| constant))));
        }
        let named = self.fields.iter().filter(|(_, (name, _))| name == column);
        let kinds = Vec::from_iter(named.map(|(&element, &(_, read_as))| (element, element.kind(read_as))));
        if kinds.is_empty() {
            return None;
        }
        let found = records.iter().map(|record| {
            let further = &record.flow()?.further;
            let bytes_of = |element| further.iter().find(|it| it.0 == element).map(|it| &*it.1);
            let given = kinds.iter().filter_map(|(element, kind)| Some((kind, bytes_of(*element)?)));
            // A template may have an address of both kinds, and zeros in the one that does not apply.
            given.min_by_key(|(_, bytes)| bytes.iter().all(|&byte| byte == 0))
        });
        Some(match ty {
            DataType::Timestamp(..) => Arc::new(
                found.map(|it| it.and_then(|(kind, bytes)| micros(kind, bytes))).collect::<Int64Array>(),
            ),
            _ => {
                let texts = found.map(|it| it.map(|(kind, bytes)| text(kind, bytes, *ty == DataType::Utf8)));
                Arc::new(texts.collect::<StringArray>())
            }
        })
    }
}

/// Of [`Additions::values`]. The library would round a decimal, and let a time pass that no table can hold.
pub fn cast_exactly(given: &ArrayRef, ty: &DataType) -> Result<ArrayRef, ArrowError> {
    let column = cast(given, ty)?;
    let misfits: BooleanArray = match (ty, given.as_string_opt::<i32>()) {
        (&DataType::Decimal128(_, scale), Some(texts)) => {
            let places =
                |text: &str| text.trim().split_once('.').map_or(0, |it| it.1.trim_end_matches('0').len());
            texts.iter().map(|text| Some(places(text?) > scale as usize)).collect()
        }
        (DataType::Timestamp(..), _) => {
            let times = cast(&column, &DataType::Int64)?;
            times
                .as_primitive::<Int64Type>()
                .iter()
                .map(|it| Some(Time::from_micros(it?.into()).is_none()))
                .collect()
        }
        _ => return Ok(column),
    };
    nullif(&column, &misfits)
}

fn whole(bytes: &[u8]) -> Option<u64> {
    (bytes.len() <= 8).then(|| bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}

fn micros(kind: &Kind, bytes: &[u8]) -> Option<i64> {
    let number = whole(bytes)?;
    match kind {
        Kind::DurationSeconds => i64::try_from(number).ok()?.checked_mul(1_000_000),
        Kind::DurationMillis => i64::try_from(number).ok()?.checked_mul(1000),
        Kind::DurationMicrosNTP | Kind::DurationNanosNTP => {
            let fraction = ((number & u64::from(u32::MAX)) * 1_000_000 + (1 << 31)) >> 32;
            // Its seconds wrap in 2036.
            let seconds = ((number >> 32) as i64 - FROM_1900_TO_1970).rem_euclid(1 << 32);
            Some(seconds * 1_000_000 + fraction as i64)
        }
        _ => None,
    }
}

/// Unless it is `for_text`, an address or a string of bytes is given as a number.
fn text(kind: &Kind, bytes: &[u8], for_text: bool) -> String {
    let hex = |between| {
        let mut text = String::new();
        bytes
            .iter()
            .for_each(|byte| _ = write!(text, "{}{byte:02x}", if text.is_empty() { "" } else { between }));
        text
    };
    let address = || {
        let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
        v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()
    };
    let text = match kind {
        Kind::String => Some(String::from_utf8_lossy(bytes).trim_end_matches('\0').into()),
        Kind::Ip4Addr | Kind::Ip6Addr if for_text => address().map(|address| address.to_string()),
        Kind::MacAddr if for_text => Some(hex(":")),
        Kind::Vec | Kind::Unknown | Kind::ApplicationId if for_text => None,
        Kind::Float64 => match bytes.len() {
            4 => whole(bytes).map(|bits| f32::from_bits(bits as u32).to_string()),
            _ => whole(bytes).map(|bits| f64::from_bits(bits).to_string()),
        },
        Kind::SignedDataNumber => whole(bytes).map(|number| {
            let unused = 64 - 8 * bytes.len().max(1);
            ((number << unused).cast_signed() >> unused).to_string()
        }),
        _ => whole(bytes).map(|number| number.to_string()),
    };
    text.unwrap_or_else(|| format!("0x{}", hex("")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kind_of(element: &str) -> Kind {
        Element::parse(element).unwrap().kind(None)
    }

    #[test]
    fn an_element_is_read_as_its_standard_says() {
        for (element, bytes, for_text, expected) in [
            ("225", &[203, 0, 113, 9][..], true, "203.0.113.9"),
            ("225", &[0, 0, 1, 2], false, "258"),
            ("225", &[1, 2, 3], true, "0x010203"),
            ("227", &[48, 57], true, "12345"),
            ("56", &[2, 0, 0, 0, 0, 171], true, "02:00:00:00:00:ab"),
            ("96", b"dns\0\0", true, "dns"),
            ("9:225", &[1, 2], true, "0x0102"),
            ("40001", &[1, 2], false, "258"),
        ] {
            assert_eq!(text(&kind_of(element), bytes, for_text), expected, "{element}");
        }
        assert_eq!(text(&Kind::SignedDataNumber, &[255, 254], false), "-2");
        assert_eq!(micros(&kind_of("323"), &1500u64.to_be_bytes()), Some(1_500_000));
        let ntp = (FROM_1900_TO_1970 as u64 + 1) << 32 | 1 << 31;
        assert_eq!(micros(&kind_of("324"), &ntp.to_be_bytes()), Some(1_500_000));
        assert_eq!(["0", "x", "9:40000", "65536", "1:2:3"].map(Element::parse), [None; 5]);
    }
}
