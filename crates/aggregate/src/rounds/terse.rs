//! A top-k's bounds in few bytes. A relay gets two thousand from each of a hundred leads, and reading them is most of its work.

use serde::{Deserialize, Deserializer, Serializer};

use super::screen::seeds::{hash_of, seed_of};
use crate::wire::Record;

/// A coarse bound has none of these bits, and is up to one part in 2,048 greater for that.
const FINE_BITS: u32 = (1 << 12) - 1;

/// At least as great, and half as long when it is packed.
pub(super) fn coarse(bound: f32) -> f32 {
    match bound > 0.0 {
        true => f32::from_bits((bound.to_bits() + FINE_BITS) & !FINE_BITS),
        false => bound,
    }
}

/// Hashes in this order take fewest bytes.
pub(super) fn order_of(hash: i64) -> u64 {
    seed_of(hash as u64) as u64
}

impl Record<1> for f32 {
    fn split(&self) -> [i64; 1] {
        [self.to_bits().into()]
    }

    fn join([bits]: [i64; 1]) -> Self {
        f32::from_bits(bits as u32)
    }
}

impl Record<2> for (u16, f32) {
    fn split(&self) -> [i64; 2] {
        [self.0.into(), self.1.to_bits().into()]
    }

    fn join([value, bits]: [i64; 2]) -> Self {
        (value as u16, f32::from_bits(bits as u32))
    }
}

/// Hashes travel as the gaps between their seeds. Those are small where keys are integers, or differ only in their last column.
pub(super) fn serialize<S: Serializer>(hashes: &[i64], to: S) -> Result<S::Ok, S::Error> {
    let mut last = 0;
    let gap = |seed: u64| seed.wrapping_sub(std::mem::replace(&mut last, seed));
    to.collect_seq(hashes.iter().copied().map(order_of).map(gap))
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<i64>, D::Error> {
    let mut seed = 0u64;
    let hash = |gap: u64| {
        seed = seed.wrapping_add(gap);
        hash_of(seed as i64) as i64
    };
    Ok(Vec::deserialize(from)?.into_iter().map(hash).collect())
}

#[cfg(test)]
mod tests {
    use serde::Serialize;

    use super::*;

    #[test]
    fn a_coarse_bound_is_still_a_bound() {
        for bound in [f32::NEG_INFINITY, -3.3, 0.0, 1e-42, 1.0, 1f32.next_up(), 7e20, f32::MAX, f32::INFINITY]
        {
            assert!(coarse(bound) >= bound && coarse(coarse(bound)) == coarse(bound), "{bound}");
        }
        assert!(coarse(1f32.next_up()) < 1.0005);
    }

    #[test]
    fn any_hashes_come_back_and_those_of_near_keys_take_a_byte() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Hashes(#[serde(with = "super")] Vec<i64>);
        let bytes = |hashes: Hashes| {
            let sent = postcard::to_stdvec(&hashes).unwrap();
            assert_eq!(postcard::from_bytes(&sent), Ok(hashes));
            sent.len()
        };
        bytes(Hashes(vec![i64::MAX, 0, -1, -1, i64::MIN, 5]));
        assert_eq!(bytes(Hashes((0..100).map(|key| hash_of(key * 90) as i64).collect())), 101);
    }
}
