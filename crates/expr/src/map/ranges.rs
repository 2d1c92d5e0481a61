//! The part of a map that is for a range of keys.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{BinaryArray, BooleanArray};

use super::{Entries, Index, Map, Search};
use crate::Result;

impl Index {
    pub(super) fn bounds_of_each(&self) -> usize {
        if self.search == Search::Equal { 1 } else { 2 }
    }

    /// How many bounds come before the key.
    fn rank(&self, key: &[u8]) -> usize {
        self.bounds.iter().flatten().take_while(|&bound| bound < key).count()
    }
}

impl Map {
    /// Whether it takes the last part of a key for an address. Maps that agree on this write a key alike.
    pub fn is_by_address(&self) -> Result<bool> {
        Ok(self.entries()?.index.search == Search::Subnet)
    }

    /// Ascending keys that cut it into at most so many parts, of about as many entries each.
    pub fn cuts(&self, parts: usize) -> Result<Vec<&[u8]>> {
        let Entries { index, places, .. } = self.entries()?;
        let firsts = (0..places.len()).step_by(places.len().div_ceil(parts).max(1)).skip(1);
        Ok(firsts.map(|entry| index.bounds.value(entry * index.bounds_of_each())).collect())
    }

    /// A map that is the same for the keys from `start` on, and before `end` if there is one.
    pub fn part(&self, start: &[u8], end: Option<&[u8]>) -> Result<Self> {
        let Entries { index, places, values, .. } = self.entries()?;
        let each = index.bounds_of_each();
        let first = index.rank(start) / each;
        let count = end.map_or(places.len(), |end| index.rank(end).div_ceil(each)) - first;
        let index = Index { search: index.search, bounds: index.bounds.slice(first * each, count * each) };
        Ok(Self::new(index, places.slice(first, count), values.clone()))
    }

    /// True for these keys, which are written as this map's are.
    pub fn test_for(&self, keys: Range<&[u8]>) -> Result<Self> {
        let search = if self.is_by_address()? { Search::Subnet } else { Search::Range };
        let index = Index { search, bounds: BinaryArray::from_iter_values([keys.start, keys.end]) };
        Ok(Self::new(index, vec![0].into(), Arc::new(BooleanArray::from(vec![true]))))
    }
}
