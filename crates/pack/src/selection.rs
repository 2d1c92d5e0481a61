//! A bitmap over one stripe's lines. Bits past the end are always clear, so whole words can be counted.
//!
//! A large stripe's bitmap has 24 kB, and most steps want a few of its blocks. So a selection may [hold](held) only those,
//! and then costs what they do. No result depends on which blocks it holds.

mod codec;
mod held;
mod sets;

use std::borrow::Cow;
use std::ops::Range;

use self::held::Listed;
use crate::MAX_LEN;
use crate::bits::deposit;
use crate::block::{BLOCK, BLOCK_WORDS};

/// Which of a stripe's lines are selected.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// Of the blocks that it holds, end to end.
    words: Vec<u64>,
    /// `None` if it holds them all.
    listed: Option<Box<Listed>>,
    len: usize,
    /// Every step asks for it, several times for each stripe.
    count: usize,
}

impl Selection {
    pub fn none(len: usize) -> Selection {
        assert!(len <= MAX_LEN, "a selection of {len} lines is too long");
        Selection { words: vec![0; len.div_ceil(64)], listed: None, len, count: 0 }
    }

    /// Like [`Selection::none`], for lines that will be set in order, and may be in few of the blocks.
    pub fn few(len: usize) -> Selection {
        match len {
            ..=BLOCK => Selection::none(len),
            _ => Selection::of_blocks(Vec::new(), Vec::new(), len),
        }
    }

    pub fn all(len: usize) -> Selection {
        Selection::from_words(vec![u64::MAX; len.div_ceil(64)], len)
    }

    /// Line `i` is bit `i % 64` of word `i / 64`. Missing words are clear, and bits past `len` are ignored.
    pub fn from_words(mut words: Vec<u64>, len: usize) -> Selection {
        assert!(len <= MAX_LEN, "a selection of {len} lines is too long");
        words.resize(len.div_ceil(64), 0);
        if let Some(partial) = words.get_mut(len / 64) {
            *partial &= (1 << (len % 64)) - 1;
        }
        Selection { count: count_ones(&words), words, listed: None, len }
    }

    /// `edit` only clears bits, of the blocks that are held.
    pub(crate) fn clear_some(&mut self, edit: impl FnOnce(&mut [u64])) {
        edit(self.words_mut());
        self.count = count_ones(&self.words);
    }

    /// The number of lines, selected or not.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// The number of selected lines.
    #[inline]
    pub fn count(&self) -> usize {
        self.count
    }

    /// Whether no line is selected.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Lets go of the blocks with no selected line, if those are surely most. If no line is selected it becomes of no lines,
    /// which cost nothing to count, copy or send.
    pub fn shed(&mut self) {
        if self.is_empty() {
            *self = Selection::default();
        } else if self.count * 2 * BLOCK_WORDS < self.words.len() {
            *self = self.part(0..self.words.len());
        }
    }

    pub fn is_full(&self) -> bool {
        self.count() == self.len
    }

    #[inline]
    pub fn contains(&self, line: usize) -> bool {
        self.block(line / BLOCK).get(line % BLOCK / 64).is_some_and(|word| word >> (line % 64) & 1 == 1)
    }

    #[inline]
    pub fn set(&mut self, line: usize) {
        assert!(line < self.len, "line {line} is outside {} lines", self.len);
        self.set_bits(line / 64, 1 << (line % 64));
    }

    #[inline]
    pub fn set_range(&mut self, lines: Range<usize>) {
        masks(lines, self.len).for_each(|(index, mask)| self.set_bits(index, mask));
    }

    #[inline]
    fn set_bits(&mut self, index: usize, mask: u64) {
        let index = self.hold(index);
        self.count += (mask & !self.words[index]).count_ones() as usize;
        self.words[index] |= mask;
    }

    #[inline]
    pub fn clear_range(&mut self, lines: Range<usize>) {
        for (index, mask) in self.held_masks(lines) {
            self.count -= (mask & self.words[index]).count_ones() as usize;
            self.words_mut()[index] &= !mask;
        }
    }

    /// The selected lines, in order.
    pub fn ones(&self) -> impl Iterator<Item = usize> + '_ {
        ones(&self.words).map(|bit| self.line_of(bit))
    }

    /// The same, all at once.
    pub fn places(&self) -> Vec<u32> {
        let mut places = crate::places(&self.words);
        if self.listed.is_some() {
            places.iter_mut().for_each(|bit| *bit = self.line_of(*bit as usize) as u32);
        }
        places
    }

    /// Cuts it, between blocks, into selections of about `rows` lines. None is empty.
    pub fn parts(&self, rows: usize) -> impl Iterator<Item = Cow<'_, Selection>> {
        self.cuts(rows).map(|words| self.part_or_all(words))
    }

    /// The words of each part.
    fn cuts(&self, rows: usize) -> impl Iterator<Item = Range<usize>> {
        let (mut left, mut end) = (self.count(), 0);
        std::iter::from_fn(move || {
            // A small remainder is not worth a part of its own.
            let (start, to_leave) = (end, if left < rows + rows / 2 { 0 } else { left - rows });
            if to_leave == 0 {
                return (std::mem::take(&mut left) > 0).then_some(start..self.words.len());
            }
            while left > to_leave {
                let block = &self.words[end..self.words.len().min(end + BLOCK_WORDS)];
                (left, end) = (left - count_ones(block), end + block.len());
            }
            Some(start..end)
        })
    }

    fn part_or_all(&self, words: Range<usize>) -> Cow<'_, Selection> {
        if words.len() == self.words.len() { Cow::Borrowed(self) } else { Cow::Owned(self.part(words)) }
    }

    /// The first selected line from `line` on.
    #[inline]
    pub fn next_from(&self, line: usize) -> Option<usize> {
        let bit = self.bit_of(line);
        let rest = self.words.get(bit / 64)? >> (bit % 64);
        if rest != 0 {
            return Some(self.line_of(bit + rest.trailing_zeros() as usize));
        }
        let index = (bit / 64 + 1..self.words.len()).find(|&index| self.words[index] != 0)?;
        Some(self.line_of(index * 64 + self.words[index].trailing_zeros() as usize))
    }

    /// The last selected line before `line`. There must be one.
    pub fn last_before(&self, line: usize) -> usize {
        let words =
            self.held_masks(0..line.min(self.len)).map(|(index, mask)| (index, self.words[index] & mask));
        let (index, word) = words.rev().find(|&(_, word)| word != 0).expect("a line is selected");
        self.line_of(index * 64 + word.ilog2() as usize)
    }

    /// Keeps some of the selected lines. `keep` has one bit for each of them, in order.
    pub fn narrow(&mut self, keep: &[u64]) {
        self.clear_some(|words| narrow(words, keep));
    }

    /// Like [`Selection::narrow`], with the bits that `keep` gives for each of its [parts](Selection::parts).
    pub fn narrow_in_parts<E>(
        &mut self,
        rows: usize,
        mut keep: impl FnMut(&Selection) -> Result<Vec<u64>, E>,
    ) -> Result<(), E> {
        let mut kept = self.words.clone();
        for words in self.cuts(rows) {
            narrow(&mut kept[words.clone()], &keep(&self.part_or_all(words))?);
        }
        self.clear_some(|words| words.copy_from_slice(&kept));
        Ok(())
    }

    /// For each of `lines`, which are in order, how many lines before it are selected.
    pub fn ranks(&self, lines: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
        let (mut index, mut before) = (0, 0);
        lines.map(move |line| {
            let bit = self.bit_of(line.min(self.len));
            for word in &self.words[index..bit / 64] {
                before += word.count_ones() as usize;
            }
            index = bit / 64;
            before
                + self
                    .words
                    .get(index)
                    .map_or(0, |word| (word & ((1 << (bit % 64)) - 1)).count_ones() as usize)
        })
    }
}

pub(crate) fn narrow(words: &mut [u64], keep: &[u64]) {
    let mut taken = 0;
    for word in words.iter_mut().filter(|word| **word != 0) {
        let next = keep.get(taken / 64 + 1).copied().unwrap_or(0);
        let bits = ((u128::from(next) << 64 | u128::from(keep[taken / 64])) >> (taken % 64)) as u64;
        taken += word.count_ones() as usize;
        *word = deposit(bits, *word);
    }
    assert!(taken <= keep.len() * 64, "there are fewer bits than selected lines");
}

/// The words that `lines` touches, each with the bits that it covers.
#[inline]
pub(crate) fn masks(lines: Range<usize>, len: usize) -> impl DoubleEndedIterator<Item = (usize, u64)> {
    assert!(lines.end <= len, "{lines:?} is outside {len} lines");
    let words = if lines.is_empty() { 0..0 } else { lines.start / 64..lines.end.div_ceil(64) };
    words.map(move |index| {
        let (below, above) =
            (lines.start.saturating_sub(index * 64), (index * 64 + 64).saturating_sub(lines.end));
        (index, u64::MAX << below & u64::MAX >> above)
    })
}

/// With no early exit, so that it vectorises.
#[inline]
pub(crate) fn is_clear(words: &[u64]) -> bool {
    words.iter().fold(0, |any, word| any | word) == 0
}

#[inline]
pub(crate) fn count_ones(words: &[u64]) -> usize {
    words.iter().map(|word| word.count_ones() as usize).sum()
}

#[inline]
pub(crate) fn ones(words: &[u64]) -> impl Iterator<Item = usize> + '_ {
    let (mut next, mut rest) = (0, 0u64);
    std::iter::from_fn(move || {
        while rest == 0 {
            (rest, next) = (*words.get(next)?, next + 1);
        }
        let bit = rest.trailing_zeros() as usize;
        rest &= rest - 1;
        Some((next - 1) * 64 + bit)
    })
}
