//! Keys of any columns as bytes that compare as SQL compares the keys. No key's bytes are the start of another's.
//!
//! Arrow's row format does the same, but may change with Arrow's version, and these bytes travel between peers.

use std::net::IpAddr;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, StringArray};
use arrow::datatypes::DataType;

use crate::words::{Words, sortable};
use crate::{Result, ValueType, comparable};

pub struct KeyColumns(Vec<Column>);

enum Column {
    Words(Words<'static>),
    Wides(Decimal128Array),
    Texts(StringArray),
    Addresses(StringArray),
}

impl KeyColumns {
    /// From arrays in their physical types.
    pub fn new(arrays: &[ArrayRef], ends_in_address: bool) -> Result<Self> {
        let column = |(place, array): (usize, &ArrayRef)| {
            let array = comparable(array)?;
            Ok(match array.data_type() {
                DataType::Utf8 if ends_in_address && place + 1 == arrays.len() => {
                    Column::Addresses(array.as_string().clone())
                }
                DataType::Utf8 => Column::Texts(array.as_string().clone()),
                DataType::Decimal128(..) => Column::Wides(array.as_primitive().clone()),
                other => Column::Words(Words::of_array(&array)?.ordered(ValueType::from_arrow(other)?)),
            })
        };
        arrays.iter().enumerate().map(column).collect::<Result<_>>().map(Self)
    }

    /// The words, if they are all there is to a key.
    pub fn only_words(&self) -> Option<&Words<'static>> {
        if let [Column::Words(words)] = &self.0[..] { Some(words) } else { None }
    }

    /// Replaces `key` by this row's. There is none if a part of it is NULL, or should be an address and is not.
    pub fn write(&self, row: usize, key: &mut Vec<u8>) -> Option<()> {
        key.clear();
        for column in &self.0 {
            match column {
                Column::Words(words) => key.extend((words.get(row)? ^ i64::MIN).to_be_bytes()),
                Column::Wides(wides) => key.extend(sortable(wides.is_valid(row).then(|| wides.value(row))?)),
                Column::Texts(texts) => {
                    // UTF-8 has no byte 255, so adding 1 frees 0 to mark the end.
                    let text = texts.is_valid(row).then(|| texts.value(row))?;
                    key.extend(text.bytes().map(|byte| byte + 1).chain([0]));
                }
                Column::Addresses(texts) => {
                    push_address(texts.is_valid(row).then(|| texts.value(row))?.parse().ok()?, key);
                }
            }
        }
        Some(())
    }
}

pub fn push_address(address: IpAddr, key: &mut Vec<u8>) {
    match address {
        IpAddr::V4(v4) => key.extend([4].into_iter().chain(v4.octets())),
        IpAddr::V6(v6) => key.extend([6].into_iter().chain(v6.octets())),
    }
}
