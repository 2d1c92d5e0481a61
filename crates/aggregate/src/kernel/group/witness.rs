//! Names strings by their hashes, and proves that the names which matter stand for one string each.

use hashbrown::HashMap;

use super::heap::{ADDRESS_BYTES, Hasher, Heap, Namer, are_equal};
use crate::kernel::words::indices;

const SIEVE_WORDS: usize = 1 << 11;

/// Gives the words of a [`Hasher`]. It keeps the strings that are asked for, and compares all others of their names.
pub(crate) struct Witness {
    pub heap: Heap,
    /// Each kept name's word in the heap, once its string has been found.
    kept: HashMap<i64, Option<i64>>,
    /// A bit for the last bits of each. Whether a name is kept cannot be predicted, and this tells most with no branch.
    sieve: Box<[u64; SIEVE_WORDS]>,
    /// What it has named since the last check.
    recent: Vec<(Heap, Vec<i64>)>,
}

impl Default for Witness {
    fn default() -> Self {
        Self { heap: Heap::default(), kept: HashMap::new(), sieve: Box::new([0; _]), recent: Vec::new() }
    }
}

/// Its word in the sieve, and its bit.
fn place_of(name: i64) -> (usize, u64) {
    (name as usize / 64 % SIEVE_WORDS, name as u64 % 64)
}

impl Witness {
    /// Whether the word of a string is an IPv4 address, and so no name.
    pub fn is_address(word: i64) -> bool {
        word >> 32 == 0
    }

    /// `name` has been given since the last check, or is kept already.
    pub fn keep(&mut self, name: i64) {
        self.kept.entry(name).or_default();
        self.sieve[place_of(name).0] |= 1 << place_of(name).1;
    }

    /// Says whether every kept name still stands for one string, and no name could be taken for an address or for `taken`.
    pub fn check(&mut self, taken: i64) -> bool {
        let mut is_sound = true;
        for (entries, names) in self.recent.drain(..) {
            is_sound &= names.iter().fold(true, |all, &name| all & !Self::is_address(name) & (name != taken));
            for entry in indices(&names, |name| self.sieve[place_of(name).0] >> place_of(name).1 & 1 == 1) {
                let bytes = entries.get(!i64::from(entry)).unwrap_or_default();
                match self.kept.get_mut(&names[entry as usize]) {
                    Some(Some(word)) => {
                        is_sound &= are_equal(self.heap.get(*word).unwrap_or_default(), bytes)
                    }
                    Some(unseen) => *unseen = Some(self.heap.push(bytes)),
                    None => {}
                }
            }
        }
        is_sound
    }

    /// The string of a name that was kept before the last check.
    pub fn string(&self, name: i64) -> Option<&[u8]> {
        self.heap.get((*self.kept.get(&name)?)?)
    }

    pub fn bytes(&self) -> usize {
        self.heap.bytes() + self.kept.allocation_size()
    }

    fn note(&mut self, entries: Heap, names: Vec<i64>) -> Vec<i64> {
        self.recent.push((entries, names.clone()));
        names
    }
}

impl Namer for Witness {
    fn names(&mut self, entries: &Heap) -> Vec<i64> {
        self.note(entries.clone(), Hasher.names(entries))
    }

    fn names_of_records(&mut self, addresses: Vec<[u8; ADDRESS_BYTES]>) -> Vec<i64> {
        let names = addresses.iter().map(|address| Hasher::name(address)).collect();
        self.note(Heap::of_records(addresses), names)
    }

    fn lasting_names(&mut self, entries: &Heap) -> Vec<i64> {
        let names = self.names(entries);
        names.iter().for_each(|&name| self.keep(name));
        names
    }
}

#[cfg(test)]
#[test]
fn two_strings_of_one_kept_name_are_noticed() {
    let is_sound = |batches: &[&[(&str, i64)]]| {
        let mut witness = Witness::default();
        witness.keep(-7);
        batches.iter().all(|batch| {
            let mut entries = Heap::default();
            batch.iter().for_each(|(text, _)| _ = entries.push(text.as_bytes()));
            witness.note(entries, batch.iter().map(|&(_, name)| name).collect());
            witness.check(-1)
        })
    };
    assert!(is_sound(&[&[("a", -7), ("b", -8), ("c", -8)], &[("a", -7)]]));
    assert!(!is_sound(&[&[("a", -7), ("b", -7)]]));
    assert!(!is_sound(&[&[("a", -7)], &[("b", -7)]]));
    assert!(!is_sound(&[&[("a", 7)]]) && !is_sound(&[&[("a", -1)]]));
}
