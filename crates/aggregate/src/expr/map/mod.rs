//! A constant function from keys to values, which is how a column of a joined table reaches the peers.
//!
//! It travels compressed, and is unpacked only where it is evaluated. A relay passes it on as it came.

mod keys;
mod packed;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, UInt32Array};
use arrow::compute::take;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(crate) use self::keys::{KeyColumns, push_address};
use super::limits::{check_size, checkpoint};
use crate::Result;

#[derive(Clone)]
pub struct Map(Arc<Forms>);

/// At least one is set.
struct Forms {
    entries: OnceLock<Entries>,
    packed: OnceLock<Bytes>,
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
pub(crate) struct Index {
    pub search: Search,
    /// Ascending. For [`Search::Equal`] each entry's key; otherwise its first key, and then the first that is past it.
    pub bounds: BinaryArray,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Search {
    Equal,
    Range,
    /// A range, where the key's last column is the text of an IP address.
    Subnet,
}

impl Index {
    fn find(&self, key: &[u8]) -> Option<usize> {
        let (mut passed, mut end) = (0, self.bounds.len());
        while passed < end {
            let middle = passed.midpoint(end);
            if self.bounds.value(middle) <= key { passed = middle + 1 } else { end = middle }
        }
        match self.search {
            Search::Equal => passed.checked_sub(1).filter(|&last| self.bounds.value(last) == key),
            Search::Range | Search::Subnet => (passed % 2 == 1).then_some(passed / 2),
        }
    }
}

impl Map {
    pub(crate) fn new(index: Index, places: UInt32Array, values: ArrayRef) -> Self {
        Self(Arc::new(Forms { entries: Entries { index, places, values }.into(), packed: OnceLock::new() }))
    }

    /// Its size on the wire. The first call packs it.
    pub(crate) fn packed_bytes(&self) -> usize {
        self.packed().len()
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

    /// The value for each row's key, or NULL if there is none.
    pub(super) fn get(&self, keys: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let Entries { index, places, values } = self.entries()?;
        let keys = KeyColumns::new(keys, index.search == Search::Subnet)?;
        let (mut key, mut last_key, mut last_place) = (Vec::new(), None, None);
        let place = |row| {
            keys.write(row, &mut key)?;
            // Rows are sorted by their index columns, so a key often repeats.
            if last_key.as_ref() != Some(&key) {
                last_place = index.find(&key).map(|entry| places.value(entry));
                last_key.get_or_insert_default().clone_from(&key);
            }
            last_place
        };
        let found: UInt32Array = (0..rows).map(place).collect();
        if let Some(texts) = values.as_string_opt::<i32>() {
            let bytes = found.iter().flatten().map(|place| texts.value(place as usize).len()).sum();
            check_size(bytes).and_then(|()| checkpoint(bytes))?;
        }
        Ok(take(values, &found, None)?)
    }
}

impl PartialEq for Map {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.packed() == other.packed()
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
        Ok(Self(Arc::new(Forms { entries: OnceLock::new(), packed })))
    }
}
