//! A bit for each value of a block, which parts the block in two and puts it together again.

use std::ops::Range;

use crate::Malformed;
use crate::bits::{deposit, extract, weave};
use crate::block::BLOCK_WORDS;
use crate::selection::{count_ones, masks};
use crate::varint::Cursor;

/// A bit for each value of a block. Those past its end are clear.
pub type Bits = [u64; BLOCK_WORDS];

/// The places of the values on one side of a split.
#[derive(Clone, Copy)]
pub struct Sieve(pub Bits);

impl Sieve {
    /// The places of the values that pass.
    #[inline]
    pub fn of(values: &[i64], passes: impl Fn(i64) -> bool) -> Sieve {
        let mut bits = Bits::default();
        for (word, values) in bits.iter_mut().zip(values.chunks(64)) {
            *word = (0..).zip(values).fold(0, |word, (bit, &value)| word | u64::from(passes(value)) << bit);
        }
        Sieve(bits)
    }

    pub fn write(&self, len: usize, out: &mut Vec<u8>) {
        out.extend(self.0.iter().flat_map(|word| word.to_le_bytes()).take(len.div_ceil(8)));
    }

    #[inline]
    pub fn read(cursor: &mut Cursor, len: usize) -> Result<Sieve, Malformed> {
        let mut bytes = [[0; 8]; BLOCK_WORDS];
        bytes.as_flattened_mut()[..len.div_ceil(8)].copy_from_slice(cursor.take(len.div_ceil(8))?);
        let bits = bytes.map(u64::from_le_bytes);
        match bits.get(len / 64) {
            Some(last) if last >> (len % 64) != 0 => Err(Malformed),
            _ => Ok(Sieve(bits)),
        }
    }

    /// The places of the other side. It has every place past the block's end too, where no selection has any.
    #[inline]
    pub fn others(&self) -> Sieve {
        Sieve(self.0.map(|word| !word))
    }

    #[inline]
    pub fn count(&self) -> usize {
        count_ones(&self.0)
    }

    /// Which of this side's values lie in `range` of the block.
    #[inline]
    pub fn ranks(&self, range: &Range<usize>) -> Range<usize> {
        let before = |place: usize| {
            let partial = self.0.get(place / 64).map_or(0, |word| word & ((1 << (place % 64)) - 1));
            count_ones(&self.0[..place / 64]) + partial.count_ones() as usize
        };
        before(range.start)..before(range.end)
    }

    /// The bits of `words` that are at this side's places, side by side.
    #[inline]
    pub fn squeeze(&self, words: &[u64]) -> Bits {
        let (mut bits, mut filled, mut pending) = ([0; BLOCK_WORDS + 1], 0, 0);
        for (&word, &places) in words.iter().zip(&self.0) {
            let shifted = u128::from(extract(word, places)) << (filled % 64) | u128::from(pending);
            (bits[filled / 64], bits[filled / 64 + 1]) = (shifted as u64, (shifted >> 64) as u64);
            filled += places.count_ones() as usize;
            pending = bits[filled / 64];
        }
        *bits.first_chunk().expect("there is a spare word")
    }

    /// Undoes [`Sieve::squeeze`].
    #[inline]
    pub fn spread(&self, bits: &Bits) -> Bits {
        let mut taken = 0;
        self.0.map(|places| {
            let word = |index: usize| u128::from(bits[index % BLOCK_WORDS]);
            let next = ((word(taken / 64 + 1) << 64 | word(taken / 64)) >> (taken % 64)) as u64;
            taken += places.count_ones() as usize;
            deposit(next, places)
        })
    }

    /// The sieve of just the values in `range`.
    #[inline]
    pub fn cut(&self, range: Range<usize>) -> Sieve {
        let mut places = Bits::default();
        masks(range, 64 * BLOCK_WORDS).for_each(|(index, mask)| places[index] = mask);
        Sieve(Sieve(places).squeeze(&self.0))
    }

    /// Appends the values in their order. `sides` has this side's and then the other's, and is left in no state.
    pub fn join(&self, sides: &mut Vec<i64>, out: &mut Vec<i64>) {
        let (len, start) = (sides.len(), out.len());
        // Each step reads four values of either side, whatever it takes.
        sides.extend([0; 8]);
        out.resize(start + len, 0);
        let (mut mine, mut theirs) = (0, self.count());
        let mut next = |bits: u64| {
            let four = |at: usize| *sides[at..].first_chunk().expect("there are spare values");
            let values = weave(four(mine), four(theirs), bits as usize % 16);
            let taken = (bits % 16).count_ones() as usize;
            (mine, theirs) = (mine + taken, theirs + 4 - taken);
            values
        };
        let (fours, rest) = out[start..].as_chunks_mut::<4>();
        for (fours, mut word) in fours.chunks_mut(16).zip(self.0) {
            for four in fours {
                *four = next(word);
                word >>= 4;
            }
        }
        if !rest.is_empty() {
            let last = len - rest.len();
            rest.copy_from_slice(&next(self.0[last / 64] >> (last % 64))[..len % 4]);
        }
    }
}
