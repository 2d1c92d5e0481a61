//! Which mirrors' files there are. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use layout::{ColumnId, Slice, StripeId};

use super::Worth;
use crate::Cipher;
use crate::index::Generation;

/// A generation numbers the file, and its entries in the caches.
pub(crate) type Key = (StripeId, Slice, Generation);

/// One file, with some columns of a slice.
#[derive(Clone)]
pub(crate) struct Part {
    /// That of the sealed fragment which it belongs to.
    pub fragment: Generation,
    pub columns: Arc<[ColumnId]>,
    /// Before it was encrypted.
    pub len: u32,
    pub worth: Worth,
}

impl Part {
    pub fn bytes(&self) -> u64 {
        Cipher::sealed_len(self.len as usize) as u64
    }
}

#[derive(Default)]
pub(crate) struct Mirrors {
    parts: BTreeMap<Key, Part>,
    /// Nearly all parts have one of a few lists of columns.
    lists: BTreeSet<Arc<[ColumnId]>>,
    bytes: u64,
    /// The files that nobody may read any more, and that are still to be removed.
    pub dead: Vec<Key>,
    /// How often a sealed fragment has come or gone, or a part has been found spoiled or has made way.
    pub changes: u64,
    /// Whether a part has been found spoiled since all were last checked.
    pub are_suspect: bool,
}

fn keys(stripe: StripeId, first: Slice, last: Slice) -> RangeInclusive<Key> {
    (stripe, first, Generation(0))..=(stripe, last, Generation(u64::MAX))
}

impl Mirrors {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn all(&self) -> impl Iterator<Item = (&Key, &Part)> {
        self.parts.iter()
    }

    pub fn get(&self, key: &Key) -> Option<&Part> {
        self.parts.get(key)
    }

    pub fn of(&self, stripe: StripeId, slice: Slice) -> impl Iterator<Item = (&Key, &Part)> {
        self.parts.range(keys(stripe, slice, slice))
    }

    pub fn insert(&mut self, key: Key, mut part: Part) {
        match self.lists.get(&part.columns) {
            Some(known) => part.columns = known.clone(),
            None => {
                self.lists.retain(|list| Arc::strong_count(list) > 1);
                self.lists.insert(part.columns.clone());
            }
        }
        self.bytes += part.bytes();
        self.parts.insert(key, part);
    }

    /// Says whether it was there.
    pub fn remove(&mut self, key: &Key) -> bool {
        let Some(part) = self.parts.remove(key) else { return false };
        self.bytes -= part.bytes();
        self.dead.push(*key);
        true
    }

    /// The stripe's sealed fragment has come or gone. Mirrors never outlive the one that they belong to.
    pub fn note_change_of(&mut self, stripe: StripeId) {
        self.changes += 1;
        let parts = self.parts.range(keys(stripe, Slice(0), Slice(u8::MAX)));
        for key in Vec::from_iter(parts.map(|(key, _)| *key)) {
            self.remove(&key);
        }
    }

    /// Removes the parts of least worth until `is_enough`, which is told the bytes that are left. If that would take a
    /// part that is worth `limit`, it removes none, and says so.
    pub fn shrink(&mut self, limit: Option<Worth>, is_enough: impl Fn(u64) -> bool) -> bool {
        if is_enough(self.bytes) {
            return true;
        }
        let cheaper = self.parts.iter().filter(|(_, part)| limit.is_none_or(|limit| part.worth < limit));
        let mut cheaper = Vec::from_iter(cheaper.map(|(key, part)| (part.worth, *key, part.bytes())));
        if limit.is_some() && !is_enough(self.bytes - cheaper.iter().map(|it| it.2).sum::<u64>()) {
            return false;
        }
        self.changes += 1;
        cheaper.sort_unstable();
        for (_, key, _) in cheaper {
            if !is_enough(self.bytes) {
                self.remove(&key);
            }
        }
        true
    }
}
