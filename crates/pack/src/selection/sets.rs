//! Two selections together. The cost follows the one that holds fewer blocks, as far as the result allows.

use std::hash::{Hash, Hasher};
use std::iter::repeat;
use std::ops::Range;

use super::{Selection, count_ones, ones};
use crate::bits::extract;
use crate::block::{BLOCK, BLOCK_WORDS};

impl Selection {
    /// A block's words, and then clear ones.
    #[inline]
    fn words_from(&self, block: usize) -> impl Iterator<Item = u64> {
        self.block(block).iter().copied().chain(repeat(0))
    }

    fn check_like(&self, other: &Selection) {
        assert_eq!(self.len, other.len, "the selections are of different stripes");
    }

    /// Whether every line of `other` is selected here too. They may differ in length.
    pub fn covers(&self, other: &Selection) -> bool {
        other.blocks().all(|(block, theirs)| {
            theirs.iter().zip(self.words_from(block)).fold(0, |more, (theirs, mine)| more | theirs & !mine)
                == 0
        })
    }

    /// Whether some line is selected in both. They may differ in length.
    pub fn meets(&self, other: &Selection) -> bool {
        let (few, many) = if self.words.len() <= other.words.len() { (self, other) } else { (other, self) };
        few.blocks().any(|(block, words)| words.iter().zip(many.block(block)).any(|(a, b)| a & b != 0))
    }

    pub fn and(&mut self, other: &Selection) {
        self.check_like(other);
        if other.listed.is_some() && other.words.len() < self.words.len() {
            let larger = std::mem::replace(self, other.clone());
            return self.and(&larger);
        }
        self.clear_in_blocks(|block, mine| {
            let theirs = other.block(block);
            mine.iter_mut().zip(theirs).for_each(|(mine, theirs)| *mine &= theirs);
            mine.iter_mut().skip(theirs.len()).for_each(|mine| *mine = 0);
        });
    }

    pub fn or(&mut self, other: &Selection) {
        self.check_like(other);
        if self.is_empty() {
            return self.clone_from(other);
        }
        // Blocks that were entered among the others would move them again and again.
        if other.blocks().any(|(block, _)| self.block(block).is_empty()) {
            *self = Selection::from_words(self.spread(), self.len);
        }
        self.combine(other, |mine, theirs| mine | theirs);
    }

    pub fn and_not(&mut self, other: &Selection) {
        self.check_like(other);
        self.combine(other, |mine, theirs| mine & !theirs);
    }

    /// Changes only the blocks that are held here, and have a line of `other`.
    #[inline]
    fn combine(&mut self, other: &Selection, operation: impl Fn(u64, u64) -> u64) {
        for (block, theirs) in other.blocks() {
            let (start, len) = (self.bit_of(block * BLOCK) / 64, self.block(block).len());
            let mine = &mut self.words_mut()[start..start + len];
            let before = count_ones(mine);
            mine.iter_mut().zip(theirs).for_each(|(mine, &theirs)| *mine = operation(*mine, theirs));
            let after = count_ones(mine);
            self.count = self.count - before + after;
        }
    }

    /// One bit for each line of `others`, in order: whether it is selected here too. It undoes [`Selection::narrow`].
    pub fn among(&self, others: &Selection) -> Vec<u64> {
        self.check_like(others);
        let mut bits = vec![0; others.count() / 64 + 2];
        let mut filled = 0;
        for (block, theirs) in others.blocks() {
            for (&theirs, mine) in
                theirs.iter().zip(self.words_from(block)).filter(|(theirs, _)| **theirs != 0)
            {
                let shifted = u128::from(extract(mine, theirs)) << (filled % 64);
                bits[filled / 64] |= shifted as u64;
                bits[filled / 64 + 1] = (shifted >> 64) as u64;
                filled += theirs.count_ones() as usize;
            }
        }
        bits.truncate(filled.div_ceil(64));
        bits
    }

    /// What [`Selection::places_among`] would list, if that has all of these lines, and no gap.
    pub fn run_among(&self, others: &Selection) -> Option<Range<usize>> {
        let first = self.next_from(0).filter(|_| others.covers(self))?;
        let mut ranks = others.ranks([first, self.last_before(self.len) + 1].into_iter());
        Some(ranks.next()?..ranks.next()?).filter(|run| run.len() == self.count)
    }

    /// For each line that is selected here and in `others`, how many lines of `others` come before it.
    pub fn places_among(&self, others: &Selection) -> Vec<usize> {
        let mut places = Vec::with_capacity(self.count);
        let befores = others.ranks(self.blocks().map(|(block, _)| block * BLOCK));
        for ((block, mine), mut before) in self.blocks().zip(befores) {
            for (&mine, &theirs) in mine.iter().zip(others.block(block)) {
                places.extend(ones(&[extract(mine, theirs)]).map(|place| before + place));
                before += theirs.count_ones() as usize;
            }
        }
        places
    }
}

impl PartialEq for Selection {
    fn eq(&self, other: &Selection) -> bool {
        (self.len, self.count) == (other.len, other.count) && self.covers(other)
    }
}

impl Eq for Selection {}

impl Hash for Selection {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.len.hash(hasher);
        for (block, words) in self.blocks() {
            (block, &words[..BLOCK_WORDS.min(self.len.div_ceil(64) - block * BLOCK_WORDS)]).hash(hasher);
        }
    }
}
