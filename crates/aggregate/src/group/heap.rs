//! Values that fit no word, each kept once and named by a negative word.

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::numberer::spread;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heap {
    #[serde(with = "crate::wire::bulk")]
    bytes: Vec<u8>,
    #[serde(with = "crate::wire")]
    ends: Vec<u64>,
}

impl Heap {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ends[..])
    }

    /// What `word` names, unless it stands for itself.
    #[inline]
    pub fn get(&self, word: i64) -> Option<&[u8]> {
        let entry = usize::try_from(!word).ok()?;
        let start = entry.checked_sub(1).map_or(Some(&0), |before| self.ends.get(before))?;
        self.bytes.get(*start as usize..*self.ends.get(entry)? as usize)
    }

    pub fn push(&mut self, bytes: &[u8]) -> i64 {
        self.bytes.extend_from_slice(bytes);
        self.ends.push(self.bytes.len() as u64);
        -(self.ends.len() as i64)
    }
}

#[derive(Default)]
pub(crate) struct Interner {
    pub heap: Heap,
    /// An entry's number, and enough of its hash to place it again without reading it.
    index: HashTable<(u32, u32)>,
}

impl Interner {
    pub fn name(&mut self, bytes: &[u8]) -> i64 {
        let (hash, heap) = (xxh3_64(bytes) as u32, &mut self.heap);
        let is_it = |&(entry, its): &(u32, u32)| its == hash && heap.get(!i64::from(entry)) == Some(bytes);
        match self.index.entry(spread(hash), is_it, |&(_, hash)| spread(hash)) {
            Entry::Occupied(known) => !i64::from(known.get().0),
            Entry::Vacant(free) => {
                free.insert((heap.len() as u32, hash));
                heap.push(bytes)
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.heap.bytes() + self.index.allocation_size()
    }
}
