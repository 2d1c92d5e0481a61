//! A map whose keys are the numbers from 0, so that it needs no index.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, UInt32Type};
use bytes::Bytes;

use super::packed::{compressed, read_array, write_array};
use super::{COLUMN, values_at};
use crate::{Error, Result, Source, checkpoint};

pub(super) struct Column {
    /// For each key, its place among the values. Only strings have these, and each is then kept once.
    places: Option<UInt32Array>,
    values: ArrayRef,
}

pub(super) fn pack(values: &ArrayRef) -> Result<Bytes> {
    checkpoint(2 * values.get_buffer_memory_size())?;
    let stream = match values.data_type() {
        DataType::Utf8 => {
            write_array(cast(values, &DataType::Dictionary(DataType::UInt32.into(), DataType::Utf8.into()))?)
        }
        _ => write_array(values.clone()),
    };
    Ok(compressed(&[COLUMN], &stream?))
}

impl Column {
    pub fn unpack(stream: &[u8]) -> Option<Self> {
        let array = read_array(stream)?;
        Some(match array.as_dictionary_opt::<UInt32Type>() {
            Some(coded) => Self { places: Some(coded.keys().clone()), values: coded.values().clone() },
            None => Self { places: None, values: array },
        })
    }

    pub fn bytes(&self) -> usize {
        let places = self.places.as_ref().map_or(0, |places| size_of_val(&places.values()[..]));
        places + self.values.to_data().get_slice_memory_size().unwrap_or(0)
    }

    pub fn get(&self, keys: &[ArrayRef]) -> Result<Source> {
        let keys =
            keys.first().and_then(|keys| keys.as_primitive_opt::<Int64Type>()).ok_or(Error::Mismatch)?;
        let place = |key: usize| match &self.places {
            Some(places) => (key < places.len() && places.is_valid(key)).then(|| places.value(key)),
            None => (key < self.values.len()).then_some(key as u32),
        };
        let places = keys
            .iter()
            .map(|key| key.and_then(|key| place(key as usize)).unwrap_or(self.values.len() as u32));
        values_at(&self.values, places.collect())
    }
}
