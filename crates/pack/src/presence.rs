//! Which values a vector surely lacks: a Bloom filter with all of a value's bits in one word.
//!
//! It is made large enough for a vector with no repeats, and then folded in half for as long as it stays sparse, so
//! its size follows the number of distinct values without anyone counting them.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Packed;
use crate::block::BLOCK;

const VALUES_PER_WORD: usize = 8;
/// With three bits a value, about one absent value in twenty then seems to be there.
const MOST_SET_PER_WORD: usize = 22;

pub struct Presence(Box<[u64]>);

/// A word's number, of which any low bits may be used, and the value's bits in it.
#[inline]
fn probe(value: i64) -> (usize, u64) {
    let product = u128::from(value as u64 ^ 0x2545_f491_4f6c_dd1d) * 0x9e37_79b9_7f4a_7c15;
    let hash = (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93);
    ((hash >> 20) as usize, 1 << (hash >> 58) | 1 << (hash >> 52 & 63) | 1 << (hash >> 46 & 63))
}

impl Presence {
    pub fn of(vector: &Packed) -> Presence {
        let mut words = vec![0u64; vector.len().div_ceil(VALUES_PER_WORD).next_power_of_two()];
        let (mask, mut values) = (words.len() - 1, Vec::new());
        for first in (0..vector.len()).step_by(BLOCK) {
            values.clear();
            vector.decode(first..vector.len().min(first + BLOCK), &mut values);
            values.iter().map(|&value| probe(value)).for_each(|(word, bits)| words[word & mask] |= bits);
        }
        while words.len() > 1 {
            let (low, high) = words.split_at(words.len() / 2);
            let folded: Vec<u64> = low.iter().zip(high).map(|(low, high)| low | high).collect();
            if crate::selection::count_ones(&folded) > folded.len() * MOST_SET_PER_WORD {
                break;
            }
            words = folded;
        }
        Presence(words.into())
    }

    pub fn lacks(&self, value: i64) -> bool {
        let (word, bits) = probe(value);
        self.0[word & (self.0.len() - 1)] & bits != bits
    }

    pub fn byte_len(&self) -> usize {
        size_of_val(&*self.0)
    }
}

impl Serialize for Presence {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer
            .serialize_bytes(Vec::from_iter(self.0.iter().map(|word| word.to_le_bytes())).as_flattened())
    }
}

impl<'de> Deserialize<'de> for Presence {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Presence, D::Error> {
        match Bytes::deserialize(deserializer)?.as_chunks() {
            (words, []) if words.len().is_power_of_two() => {
                Ok(Presence(words.iter().copied().map(u64::from_le_bytes).collect()))
            }
            _ => Err(serde::de::Error::custom(crate::Malformed)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_rules_out_most_absent_values_and_no_others_in_room_that_follows_the_distinct_ones() {
        for (distinct, step) in [(1, 1), (700, 28), (9_000, 1), (25_000, -1 << 32)] {
            let values: Vec<i64> = (0..25_000).map(|row| row % distinct * step).collect();
            let presence = Presence::of(&Packed::compress(&values));
            assert!(values.iter().all(|&value| !presence.lacks(value)));
            assert!((distinct..distinct + 1000).filter(|absent| presence.lacks(absent * step)).count() > 900);
            assert!(presence.byte_len() <= 8.max(2 * distinct as usize));
        }
    }
}
