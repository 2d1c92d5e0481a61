//! Group numbers in order of frequency, so that the common ones travel in few bits.

use std::cmp::Reverse;
use std::sync::Arc;

use aggregate::Measure;
use pack::{Packed, Skew};

use crate::protocol::Numbered;

/// Groups are ranked by about so many rows.
const SAMPLE: usize = 1 << 16;
/// Ranking takes about as long as sending so many bits, for each row, and for each group.
const BITS_FOR_A_ROW: u64 = 3;
const BITS_FOR_A_GROUP: u64 = 16;

impl Numbered {
    /// The same groups under other numbers, if those save enough. `measures` are those of its states.
    pub(super) fn ranked(self, measures: &[Measure]) -> Numbered {
        let (groups, Some(stripes)) = (self.keys.len(), &self.numbers) else { return self };
        let rows: usize = stripes.iter().map(Packed::len).sum();
        let plain_bits = 8 * stripes.iter().map(Packed::byte_len).sum::<usize>() as u64;
        let overhead = BITS_FOR_A_ROW * rows as u64 + BITS_FOR_A_GROUP * groups as u64;
        if plain_bits <= overhead + rows as u64 || !measures.iter().all(|measure| measure.kind.is_light()) {
            return self;
        }

        let (mut counts, mut numbers) = (vec![0u32; groups], Vec::new());
        for stripe in stripes.iter() {
            stripe.decode_narrow(0..(stripe.len() * SAMPLE).div_ceil(rows).min(stripe.len()), &mut numbers);
        }
        numbers.iter().for_each(|&number| counts[number as usize] += 1);
        // One sight of a group says little. Those keep their order, and share what they had between them.
        let (mut order, rare): (Vec<u32>, Vec<u32>) =
            (0..groups as u32).partition(|&group| counts[group as usize] > 1);
        order.sort_unstable_by_key(|&group| (Reverse(counts[group as usize]), group));
        let mut by_rank: Vec<u32> = order.iter().map(|&group| counts[group as usize]).collect();
        let of_rare = numbers.len() as u32 - by_rank.iter().sum::<u32>();
        by_rank.resize(groups, 0);
        by_rank[groups - 1] += of_rare;
        let skew = Skew::of(&by_rank);
        if skew.bits() * rows as u64 / numbers.len() as u64 + overhead >= plain_bits {
            return self;
        }

        order.extend(rare);
        let mut ranks = counts;
        (0..).zip(&order).for_each(|(rank, &group)| ranks[group as usize] = rank);
        let repack = |stripe: &Packed| {
            numbers.clear();
            stripe.decode_narrow(0..stripe.len(), &mut numbers);
            numbers.iter_mut().for_each(|number| *number = ranks[*number as usize]);
            skew.pack(&numbers)
        };
        Numbered {
            numbers: Some(Arc::new(stripes.iter().map(repack).collect())),
            keys: self.keys.take(&order),
            states: self.states.iter().map(|states| states.take(&order, groups)).collect(),
        }
    }
}
