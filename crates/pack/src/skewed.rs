//! Numbers of which the small ones are far the most common, packed for the wire in [tiers](crate::tiers).
//!
//! The sender knows how often each occurs, so the tiers are chosen once for all blocks, and for size alone.

use crate::Packed;
use crate::block::BLOCK;
use crate::blocks::Style;
use crate::frame::{Frame, bits};
use crate::framed::TIERED;
use crate::tiers::{MOST_SPLITS, Tiers};
use crate::varint;

/// What a split costs each number that goes through it, in sixteenths of a bit: a flag, its share of a header, and time.
const SPLIT_SIXTEENTHS: u64 = 19;

/// How to pack the numbers of one distribution.
#[derive(Clone, Default)]
pub struct Skew {
    frames: Vec<Frame>,
    /// Of a bit, for all the numbers.
    sixteenths: u64,
}

impl Skew {
    /// `counts` says how often 0 occurs, how often 1, and so on. Greater numbers may occur too.
    pub fn of(counts: &[u32]) -> Skew {
        let mut below = vec![0u64];
        below.extend(
            counts.iter().scan(0, |sum, &count| Some(*sum + u64::from(count)).inspect(|&new| *sum = new)),
        );
        Skew::from(0, &below, MOST_SPLITS)
    }

    /// The best for the numbers from `first` on. `below` counts those under each.
    fn from(first: usize, below: &[u64], splits: usize) -> Skew {
        let end = below.len() - 1;
        let (all, widest) = (below[end] - below[first], bits((end - first).saturating_sub(1) as u64));
        let whole = Skew { frames: Vec::new(), sixteenths: 16 * all * u64::from(widest) };
        let split = |width: u8| {
            let next = first + (1 << width);
            let mut rest = Skew::from(next, below, splits - 1);
            rest.frames.insert(0, Frame { base: first as i64, width });
            rest.sixteenths += SPLIT_SIXTEENTHS * all + 16 * (below[next] - below[first]) * u64::from(width);
            rest
        };
        let splits = (0..if splits > 0 { widest } else { 0 }).map(split);
        splits.fold(whole, |best, other| if other.sixteenths < best.sixteenths { other } else { best })
    }

    /// About what the counted numbers will take.
    pub fn bits(&self) -> u64 {
        self.sixteenths / 16
    }

    /// [`Packed::decode_narrow`] undoes it.
    pub fn pack(&self, numbers: &[u32]) -> Packed {
        if self.frames.is_empty() || numbers.iter().all(|&number| number == 0) {
            return Packed::encode_narrow(numbers);
        }
        Packed::assemble(Style::plain(numbers.len(), 1), numbers.len(), |index, out| {
            // A frame of all 32 bits from 0, its tiers, and no marks.
            varint::put(out, 0);
            out.push(32 + TIERED);
            Tiers::write(&numbers[index * BLOCK..numbers.len().min((index + 1) * BLOCK)], &self.frames, out);
            varint::put(out, 0);
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn counts_of(numbers: &[u32], len: usize) -> Vec<u32> {
        let mut counts = vec![0; len];
        numbers
            .iter()
            .filter(|&&number| (number as usize) < len)
            .for_each(|&number| counts[number as usize] += 1);
        counts
    }

    proptest! {
        #[test]
        fn any_numbers_come_back(drawn in prop::collection::vec((any::<u32>(), 0..48u32), 0..2500), len in 0..300usize) {
            let numbers: Vec<u32> = drawn.iter().map(|&(bits, shift)| bits >> shift.min(31)).collect();
            let packed = Skew::of(&counts_of(&numbers, len)).pack(&numbers);
            let (packed, mut back) = (Packed::from_bytes(packed.to_bytes()).unwrap(), Vec::new());
            packed.decode_narrow(0..packed.len(), &mut back);
            prop_assert_eq!(&back, &numbers);
            prop_assert!(packed.to_vec().into_iter().eq(numbers.into_iter().map(i64::from)));
        }
    }

    #[test]
    fn numbers_by_zipf_s_law_take_little_more_than_their_entropy() {
        let draw = |place: u32| (f64::from(place.reverse_bits()) / 2f64.powi(28)).exp2() as u32 - 1;
        let numbers: Vec<u32> = (0..200_000).map(draw).collect();
        let (counts, all) = (counts_of(&numbers, 1 << 16), numbers.len() as f64);
        let bits_of = |&count: &u32| f64::from(count) * (all / f64::from(count.max(1))).log2();
        let (entropy, skew) = (counts.iter().map(bits_of).sum::<f64>(), Skew::of(&counts));
        let taken = 8.0 * skew.pack(&numbers).byte_len() as f64;
        assert!(taken < 1.1 * entropy && taken < 1.02 * skew.bits() as f64, "{taken} bits for {entropy}");
    }
}
