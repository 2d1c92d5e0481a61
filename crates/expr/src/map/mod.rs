//! A constant function from keys to values, which is how a column of a joined table reaches the peers.
//!
//! It travels compressed, and is unpacked only where it is evaluated. A relay passes it on as it came.

mod finder;
mod keys;
mod packed;
mod ranges;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, take};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::finder::Finder;
pub use self::keys::{KeyColumns, push_address};
use crate::limits::{check_size, checkpoint};
use crate::{Result, Source};

#[derive(Clone)]
pub struct Map(Arc<Forms>);

#[derive(Default)]
struct Forms {
    /// This or `packed` is set from the start.
    entries: OnceLock<Entries>,
    packed: OnceLock<Bytes>,
    finder: OnceLock<Finder>,
}

struct Entries {
    index: Index,
    /// For each entry of the index, its place among the values.
    places: UInt32Array,
    /// In their physical type.
    values: ArrayRef,
}

/// Finds the one entry that a key belongs to.
#[derive(Clone)]
pub struct Index {
    pub search: Search,
    /// Ascending. For [`Search::Equal`] each entry's key; otherwise its first key, and then the first that is past it.
    pub bounds: BinaryArray,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Search {
    Equal,
    Range,
    /// A range, where the key's last column is the text of an IP address.
    Subnet,
}

impl Map {
    pub fn new(index: Index, places: UInt32Array, values: ArrayRef) -> Self {
        Self(Arc::new(Forms { entries: Entries { index, places, values }.into(), ..Forms::default() }))
    }

    /// How many entries it has, unless it has yet to be unpacked.
    pub fn known_len(&self) -> Option<usize> {
        self.0.entries.get().map(|entries| entries.places.len())
    }

    /// Its size on the wire. The first call packs it.
    pub fn packed_bytes(&self) -> Result<usize> {
        if let (Some(entries), None) = (self.0.entries.get(), self.0.packed.get()) {
            checkpoint(packed::room_to_pack(entries))?;
        }
        Ok(self.packed().len())
    }

    fn packed(&self) -> &Bytes {
        self.0.packed.get_or_init(|| packed::pack(self.0.entries.get().expect("it has one of its forms")))
    }

    fn entries(&self) -> Result<&Entries> {
        if let Some(entries) = self.0.entries.get() {
            return Ok(entries);
        }
        let unpacked = packed::unpack(self.packed())?;
        Ok(self.0.entries.get_or_init(|| unpacked))
    }

    /// The value for each row's key, or NULL if there is none. It is coded if the values are strings, and few.
    pub(super) fn get(&self, keys: &[ArrayRef], rows: usize) -> Result<Source> {
        let entries @ Entries { index, values, .. } = self.entries()?;
        let keys = KeyColumns::new(keys, index.search == Search::Subnet)?;
        let codes = self.0.finder.get_or_init(|| Finder::new(entries, &keys)).places(entries, &keys, rows);
        let texts = values.as_string_opt::<i32>();
        if texts.is_some() && values.len() < rows {
            checkpoint(values.get_buffer_memory_size())?;
            let dictionary = concat(&[values, &new_null_array(values.data_type(), 1)])?;
            return Ok(Source::Coded { codes: codes.into(), dictionary });
        }
        let found = BooleanBuffer::collect_bool(rows, |row| codes[row] < values.len() as u32);
        let places = UInt32Array::new(codes.into(), Some(found.into()));
        if let Some(texts) = texts {
            let bytes = places.iter().flatten().map(|place| texts.value(place as usize).len()).sum();
            check_size(bytes).and_then(|()| checkpoint(bytes))?;
        }
        Ok(Source::Plain(take(values, &places, None)?))
    }
}

impl PartialEq for Map {
    fn eq(&self, other: &Self) -> bool {
        // A map that is too long to pack whole is still compared with its parts.
        let may_be_equal =
            self.known_len().zip(other.known_len()).is_none_or(|(ours, theirs)| ours == theirs);
        Arc::ptr_eq(&self.0, &other.0) || may_be_equal && self.packed() == other.packed()
    }
}

impl Eq for Map {}

impl Hash for Map {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.packed().hash(state);
    }
}

impl fmt::Debug for Map {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Map").finish_non_exhaustive()
    }
}

impl Serialize for Map {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.packed().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Map {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let packed = Bytes::deserialize(deserializer)?.into();
        Ok(Self(Arc::new(Forms { packed, ..Forms::default() })))
    }
}
