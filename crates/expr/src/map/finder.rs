//! Searches a map's index quickly. It is made where the map is evaluated, and never travels.

use arrow::array::Array;

use super::{Entries, KeyColumns, Search};

/// Integer keys are looked up directly if at least one in so many of their range is used.
const MOST_SPARSE: u64 = 8;

pub(super) enum Finder {
    /// For each integer from `first` on, the place of its value.
    Direct { first: i64, places: Vec<u32> },
    /// The first eight bytes of each bound, which decide most steps of a binary search.
    Prefixes(Vec<u64>),
}

fn prefix(key: &[u8]) -> u64 {
    let (mut bytes, length) = ([0; 8], key.len().min(8));
    bytes[..length].copy_from_slice(&key[..length]);
    u64::from_be_bytes(bytes)
}

impl Finder {
    pub fn new(Entries { index, places, values, .. }: &Entries, keys: &KeyColumns) -> Self {
        let prefixes: Vec<u64> = index.bounds.iter().flatten().map(prefix).collect();
        match (&prefixes[..], index.search, keys.only_words()) {
            (&[first, .., last], Search::Equal, Some(_))
                if last.wrapping_sub(first) / MOST_SPARSE < prefixes.len() as u64 =>
            {
                let mut direct = vec![values.len() as u32; (last - first) as usize + 1];
                for (key, &place) in prefixes.iter().zip(places.values()) {
                    direct[(key - first) as usize] = place;
                }
                Self::Direct { first: first as i64 ^ i64::MIN, places: direct }
            }
            _ => Self::Prefixes(prefixes),
        }
    }

    /// The place of each row's value, or else the number of values.
    pub fn places(&self, entries: &Entries, keys: &KeyColumns, rows: usize) -> Vec<u32> {
        let (none, mut key) = (entries.values.len() as u32, Vec::new());
        match self {
            Self::Direct { first, places } => {
                let words = keys.only_words();
                let place = |row| places.get(words?.get(row)?.wrapping_sub(*first) as usize).copied();
                (0..rows).map(place).map(|place| place.unwrap_or(none)).collect()
            }
            Self::Prefixes(prefixes) => {
                let place = |row| keys.write(row, &mut key).and_then(|()| search(entries, prefixes, &key));
                (0..rows).map(place).map(|place| place.unwrap_or(none)).collect()
            }
        }
    }
}

fn search(Entries { index, places, .. }: &Entries, prefixes: &[u64], key: &[u8]) -> Option<u32> {
    let sought = prefix(key);
    let mut passed = prefixes.partition_point(|&bound| bound < sought);
    if prefixes.get(passed) == Some(&sought) {
        let is_shared = prefixes.get(passed + 1) == Some(&sought);
        let mut end = if is_shared { prefixes.partition_point(|&bound| bound <= sought) } else { passed + 1 };
        while passed < end {
            let middle = passed.midpoint(end);
            if index.bounds.value(middle) <= key { passed = middle + 1 } else { end = middle }
        }
    }
    let entry = match index.search {
        Search::Equal => passed.checked_sub(1).filter(|&last| index.bounds.value(last) == key),
        Search::Range | Search::Subnet => (passed % 2 == 1).then_some(passed / 2),
    };
    Some(places.value(entry?))
}
