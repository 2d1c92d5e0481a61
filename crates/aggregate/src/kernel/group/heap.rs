//! Values that fit no word, each kept once and named by a negative word.

use std::hint::black_box;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::index::WordIndex;

/// The length of an IPv6 address with its mark. Most entries are those, and they are copied and compared with no call.
pub(super) const ADDRESS_BYTES: usize = 17;

#[inline]
pub(super) fn are_equal(a: &[u8], b: &[u8]) -> bool {
    match (<&[u8; ADDRESS_BYTES]>::try_from(a), <&[u8; ADDRESS_BYTES]>::try_from(b)) {
        (Ok([a, of_a @ ..]), Ok([b, of_b @ ..])) => {
            (a == b) & (u128::from_le_bytes(*of_a) == u128::from_le_bytes(*of_b))
        }
        _ => a == b,
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heap {
    #[serde(with = "crate::wire::bulk")]
    bytes: Vec<u8>,
    #[serde(with = "crate::wire")]
    ends: Vec<u64>,
}

impl Heap {
    /// Of entries that all have one length.
    pub fn of_records<const N: usize>(records: Vec<[u8; N]>) -> Self {
        Self {
            ends: (1..records.len() + 1).map(|count| (count * N) as u64).collect(),
            bytes: records.into_flattened(),
        }
    }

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

    /// These entries, counted from 0. They lie far apart, so all are touched before any is copied.
    pub fn take(&self, entries: &[i64]) -> Self {
        let taken = Vec::from_iter(entries.iter().map(|&entry| self.get(!entry).unwrap_or_default()));
        black_box(taken.iter().fold(0, |any, bytes| any | bytes.last().unwrap_or(&0)));
        let bytes = Vec::with_capacity(taken.iter().map(|bytes| bytes.len()).sum());
        let mut heap = Self { bytes, ends: Vec::with_capacity(taken.len()) };
        taken.into_iter().for_each(|bytes| _ = heap.push(bytes));
        heap
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut start = 0;
        self.ends.iter().map(move |&end| {
            self.bytes.get(std::mem::replace(&mut start, end as usize)..end as usize).unwrap_or_default()
        })
    }

    /// Replaces the words that name our entries by those that `namer` gives them.
    pub fn rename(&self, words: &mut [i64], namer: &mut impl Namer) {
        if !self.is_empty() {
            let names = namer.names(self);
            for word in words {
                let name = names[(!*word as usize).min(names.len() - 1)];
                *word = std::hint::select_unpredictable(*word < 0, name, *word);
            }
        }
    }

    #[inline]
    pub fn push(&mut self, bytes: &[u8]) -> i64 {
        match <&[u8; ADDRESS_BYTES]>::try_from(bytes) {
            Ok(address) => self.bytes.extend_from_slice(address),
            Err(_) => self.bytes.extend_from_slice(bytes),
        }
        self.ends.push(self.bytes.len() as u64);
        -(self.ends.len() as i64)
    }
}

/// Gives words to the entries of a heap. Equal entries get equal words, in every call.
pub(crate) trait Namer {
    fn names(&mut self, entries: &Heap) -> Vec<i64>;

    fn names_of_records(&mut self, addresses: Vec<[u8; ADDRESS_BYTES]>) -> Vec<i64> {
        self.names(&Heap::of_records(addresses))
    }

    /// For entries that will not be shown again, though their names will be used.
    fn lasting_names(&mut self, entries: &Heap) -> Vec<i64> {
        self.names(entries)
    }
}

/// For sketches, which never need the value back.
pub(crate) struct Hasher;

impl Hasher {
    #[inline]
    pub fn name(bytes: &[u8]) -> i64 {
        xxh3_64(bytes) as i64
    }
}

impl Namer for Hasher {
    fn names(&mut self, entries: &Heap) -> Vec<i64> {
        entries.iter().map(Self::name).collect()
    }

    /// With their length known, the hash is a few instructions and no call.
    fn names_of_records(&mut self, addresses: Vec<[u8; ADDRESS_BYTES]>) -> Vec<i64> {
        addresses.iter().map(|address| Self::name(address)).collect()
    }
}

/// Numbers entries by their hashes, many at a time, and only then compares their bytes. Neither
/// step has a branch that depends on a cache miss.
#[derive(Default)]
pub(crate) struct Interner {
    pub heap: Heap,
    index: Option<WordIndex>,
}

impl Interner {
    /// One that may give an entry several names, where that is quicker.
    pub fn forgetful() -> Self {
        let mut index = WordIndex::hashed();
        index.may_forget = true;
        Self { heap: Heap::default(), index: Some(index) }
    }

    pub fn has_forgotten(&self) -> bool {
        self.index.as_ref().is_some_and(|index| index.has_forgotten)
    }

    fn name_by(&mut self, entries: &Heap, hash: fn(&[u8], u64) -> u64, attempt: u64) -> Vec<i64> {
        let hashes: Vec<u64> = entries.iter().map(|bytes| hash(bytes, attempt)).collect();
        let mut numbers = Vec::new();
        for fresh in self.index.get_or_insert_with(WordIndex::hashed).number(&hashes, &mut numbers) {
            self.heap.push(entries.get(!i64::from(fresh)).unwrap_or_default());
        }
        let mut names: Vec<i64> = numbers.into_iter().map(|number| !i64::from(number)).collect();
        // Loops this short keep many cache misses in flight, which the comparing would meet one by one.
        let kept: Vec<&[u8]> = names.iter().map(|&name| self.heap.get(name).unwrap_or_default()).collect();
        black_box(kept.iter().fold(0, |any, bytes| any | bytes.last().unwrap_or(&0)));
        let clashes = entries.iter().enumerate().filter(|&(entry, bytes)| !are_equal(kept[entry], bytes));
        for (entry, bytes) in clashes.collect::<Vec<_>>() {
            // Another entry came first with this hash, and keeps it.
            let mut alone = Heap::default();
            alone.push(bytes);
            names[entry] = self.name_by(&alone, hash, attempt + 1)[0];
        }
        names
    }

    pub fn bytes(&self) -> usize {
        self.heap.bytes() + self.index.as_ref().map_or(0, WordIndex::bytes)
    }

    /// See [`WordIndex::bytes_to_come`].
    pub fn bytes_to_come(&self, more: usize) -> usize {
        self.index.as_ref().map_or(0, |index| index.bytes_to_come(more))
    }
}

impl Namer for Interner {
    fn names(&mut self, entries: &Heap) -> Vec<i64> {
        self.name_by(entries, xxh3_64_with_seed, 0)
    }

    /// The same steps, with no call and no length for each entry.
    fn names_of_records(&mut self, addresses: Vec<[u8; ADDRESS_BYTES]>) -> Vec<i64> {
        let (hashes, mut numbers) = (Vec::from_iter(addresses.iter().map(|it| xxh3_64(it))), Vec::new());
        for fresh in self.index.get_or_insert_with(WordIndex::hashed).number(&hashes, &mut numbers) {
            self.heap.push(&addresses[fresh as usize]);
        }
        let names = Vec::from_iter(numbers.into_iter().map(|number| !i64::from(number)));
        let is_kept = |(&name, address): (&i64, &[u8; ADDRESS_BYTES])| {
            are_equal(self.heap.get(name).unwrap_or_default(), address)
        };
        let have_no_clash = names.iter().zip(&addresses).fold(true, |all, each| all & is_kept(each));
        if have_no_clash { names } else { self.names(&Heap::of_records(addresses)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_whose_hashes_collide_get_their_own_names() {
        let (mut interner, mut entries) = (Interner::default(), Heap::default());
        for text in ["a", "b", "cc", "b", "d", "a", "d"] {
            entries.push(text.as_bytes());
        }
        let names = interner.name_by(&entries, |bytes, attempt| bytes.len() as u64 + attempt, 0);
        assert!(names.iter().map(|&name| interner.heap.get(name).unwrap()).eq(entries.iter()));
        assert_eq!(interner.heap.len(), 4);
    }

    #[test]
    fn an_address_has_one_name_however_it_is_shown_and_whoever_has_its_hash() {
        let (mut interner, addresses) = (Interner::default(), [1, 2, 1, 3].map(|byte| [byte; ADDRESS_BYTES]));
        let mut usurper = Heap::default();
        usurper.push(b"other");
        interner.name_by(&usurper, |_, _| xxh3_64(&[3; ADDRESS_BYTES]), 0);
        for len in [3, 4] {
            let names = interner.names_of_records(addresses[..len].to_vec());
            assert_eq!(names, [-2, -3, -2, -4][..len]);
            assert_eq!(names, interner.names(&Heap::of_records(addresses[..len].to_vec())));
        }
    }
}
