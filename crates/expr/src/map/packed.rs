//! A map on the wire. Every peer that works on a query gets it, so it is made small: each key gives only what differs
//! from the one before, each value is written once, and Zstandard does the rest.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryBuilder, RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use arrow::row::{RowConverter, SortField};
use bytes::Bytes;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::{ENTRIES, Entries, Index, Search};
use crate::Result;

#[derive(Serialize, Deserialize)]
struct Packed<'a> {
    search: Search,
    /// For each bound, how many bytes it shares with the one before, and how many more it has.
    lengths: Vec<(u32, u32)>,
    suffixes: &'a [u8],
    /// For each entry, 0 if its value is the next that has not been used, and otherwise one more than its place.
    codes: Vec<u32>,
    /// An Arrow stream.
    values: &'a [u8],
}

/// About the most memory that [`pack`] takes.
pub(super) fn room_to_pack(Entries { places, values, .. }: &Entries) -> usize {
    const ENTRY_BYTES: usize = 32;
    places.len() * (ENTRY_BYTES + 4 * values.get_buffer_memory_size() / values.len().max(1))
}

pub(super) fn pack(entries: &Entries) -> Bytes {
    try_pack(entries).expect("arrays of our types can be encoded in memory")
}

fn try_pack(Entries { index, places, values, .. }: &Entries) -> Result<Bytes, Box<dyn std::error::Error>> {
    let (mut lengths, mut suffixes, mut previous) = (Vec::new(), Vec::new(), &[][..]);
    for bound in index.bounds.iter().flatten() {
        let shared = bound.iter().zip(previous).take_while(|(ours, theirs)| ours == theirs).count();
        lengths.push((shared as u32, (bound.len() - shared) as u32));
        suffixes.extend(&bound[shared..]);
        previous = bound;
    }
    let (codes, values) = deduplicate(&take(values, places, None)?)?;
    let packed =
        Packed { search: index.search, lengths, suffixes: &suffixes, codes, values: &write_array(values)? };
    Ok(compressed(&[ENTRIES], &postcard::to_stdvec(&packed)?))
}

/// The `head` stays as it is.
pub(super) fn compressed(head: &[u8], bytes: &[u8]) -> Bytes {
    let frame =
        zstd::bulk::compress(bytes, zstd::DEFAULT_COMPRESSION_LEVEL).expect("any bytes can be compressed");
    [head, &frame].concat().into()
}

/// As an Arrow stream.
pub(super) fn write_array(values: ArrayRef) -> Result<Vec<u8>> {
    const AROUND_BYTES: usize = 4 << 10;
    let room = values.to_data().get_slice_memory_size()? + values.len() / 4 + AROUND_BYTES;
    let values = RecordBatch::try_from_iter([("", values)])?;
    let mut stream = StreamWriter::try_new(Vec::with_capacity(room), &values.schema())?;
    stream.write(&values)?;
    Ok(stream.into_inner()?)
}

pub(super) fn read_array(stream: &[u8]) -> Option<ArrayRef> {
    let batch = StreamReader::try_new(stream, None).ok()?.next()?.ok()?;
    batch.columns().first().map(Arc::clone)
}

fn deduplicate(values: &ArrayRef) -> Result<(Vec<u32>, ArrayRef)> {
    let converter = RowConverter::new(vec![SortField::new(values.data_type().clone())])?;
    let rows = converter.convert_columns(std::slice::from_ref(values))?;
    let (mut known, mut firsts, mut codes) = (HashMap::new(), Vec::new(), Vec::new());
    for (place, value) in (0..).zip(&rows) {
        codes.push(known.get(value.data()).copied().unwrap_or_else(|| {
            firsts.push(place);
            known.insert(value.data(), firsts.len() as u32);
            0
        }));
    }
    Ok((codes, take(values, &UInt32Array::from(firsts), None)?))
}

pub(super) fn unpack(bytes: &[u8]) -> Option<Entries> {
    postcard::from_bytes(bytes).ok().and_then(Packed::entries)
}

impl Packed<'_> {
    fn entries(mut self) -> Option<Entries> {
        let (mut bounds, mut bound) = (BinaryBuilder::new(), Vec::new());
        for (shared, more) in self.lengths {
            bound.truncate(shared as usize);
            bound.extend(self.suffixes.split_off(..more as usize)?);
            bounds.append_value(&bound);
        }
        let index = Index { search: self.search, bounds: bounds.finish() };
        let mut unused = 0..;
        let places = self.codes.iter().filter_map(|code| code.checked_sub(1).or_else(|| unused.next()));
        let places = UInt32Array::from_iter_values(places.collect::<Vec<_>>());
        let values = read_array(self.values)?;
        let fits = index.bounds.len() == index.bounds_of_each() * places.len()
            && places.values().iter().all(|&place| (place as usize) < values.len());
        fits.then_some(Entries { index, places, values, finders: Default::default() })
    }
}
