//! A bitmap over one stripe's lines. Bits past the end are always clear, so whole words can be counted.

use std::borrow::Cow;
use std::ops::Range;

use crate::MAX_LEN;
use crate::bits::{deposit, extract};
use crate::block::BLOCK_WORDS;

/// Which of a stripe's lines are selected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Selection {
    words: Vec<u64>,
    len: usize,
    /// Every step asks for it, several times for each stripe.
    count: usize,
}

impl Selection {
    pub fn none(len: usize) -> Selection {
        assert!(len <= MAX_LEN, "a selection of {len} lines is too long");
        Selection { words: vec![0; len.div_ceil(64)], len, count: 0 }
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
        Selection { count: count_ones(&words), words, len }
    }

    #[inline]
    pub fn words(&self) -> &[u64] {
        &self.words
    }

    /// `edit` only clears bits.
    pub(crate) fn clear_some(&mut self, edit: impl FnOnce(&mut [u64])) {
        edit(&mut self.words);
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

    /// If no line is selected it becomes of no lines, which cost nothing to count, copy or send.
    pub fn shed(&mut self) {
        if self.is_empty() {
            *self = Selection::default();
        }
    }

    pub fn is_full(&self) -> bool {
        self.count() == self.len
    }

    /// Whether every line of `other` is selected here too. They may differ in length.
    pub fn covers(&self, other: &Selection) -> bool {
        let (shared, beyond) = other.words.split_at(self.words.len().min(other.words.len()));
        shared.iter().zip(&self.words).all(|(theirs, mine)| theirs & !mine == 0) && is_clear(beyond)
    }

    #[inline]
    pub fn contains(&self, line: usize) -> bool {
        self.words.get(line / 64).is_some_and(|word| word >> (line % 64) & 1 == 1)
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
        self.count += (mask & !self.words[index]).count_ones() as usize;
        self.words[index] |= mask;
    }

    #[inline]
    pub fn clear_range(&mut self, lines: Range<usize>) {
        for (index, mask) in masks(lines, self.len) {
            self.count -= (mask & self.words[index]).count_ones() as usize;
            self.words[index] &= !mask;
        }
    }

    #[inline]
    pub fn count_range(&self, lines: Range<usize>) -> usize {
        masks(lines, self.len).map(|(index, mask)| (self.words[index] & mask).count_ones() as usize).sum()
    }

    pub fn and(&mut self, other: &Selection) {
        self.combine(other, |mine, theirs| mine & theirs);
    }

    pub fn or(&mut self, other: &Selection) {
        self.combine(other, |mine, theirs| mine | theirs);
    }

    pub fn and_not(&mut self, other: &Selection) {
        self.combine(other, |mine, theirs| mine & !theirs);
    }

    fn combine(&mut self, other: &Selection, operation: impl Fn(u64, u64) -> u64) {
        assert_eq!(self.len, other.len, "the selections are of different stripes");
        self.words.iter_mut().zip(&other.words).for_each(|(mine, &theirs)| *mine = operation(*mine, theirs));
        self.count = count_ones(&self.words);
    }

    /// The selected lines, in order.
    pub fn ones(&self) -> impl Iterator<Item = usize> + '_ {
        ones(&self.words)
    }

    /// Cuts it, between blocks, into selections of about `rows` lines. None is empty, and each may end with its last
    /// block.
    pub fn parts(&self, rows: usize) -> impl Iterator<Item = Cow<'_, Selection>> {
        let (mut left, mut end) = (self.count(), 0);
        std::iter::from_fn(move || {
            if left == 0 {
                return None;
            }
            // A small remainder is not worth a part of its own.
            let (start, to_leave) = (end, if left < rows + rows / 2 { 0 } else { left - rows });
            if (start, to_leave) == (0, 0) {
                left = 0;
                return Some(Cow::Borrowed(self));
            }
            let before = left;
            while left > to_leave {
                let block = &self.words[end..self.words.len().min(end + BLOCK_WORDS)];
                (left, end) = (left - count_ones(block), end + block.len());
            }
            let mut words = vec![0; end];
            words[start..].copy_from_slice(&self.words[start..end]);
            Some(Cow::Owned(Selection { words, len: self.len.min(end * 64), count: before - left }))
        })
    }

    /// The first selected line from `line` on.
    #[inline]
    pub fn next_from(&self, line: usize) -> Option<usize> {
        let rest = self.words.get(line / 64)? >> (line % 64);
        if rest != 0 {
            return Some(line + rest.trailing_zeros() as usize);
        }
        let index = (line / 64 + 1..self.words.len()).find(|&index| self.words[index] != 0)?;
        Some(index * 64 + self.words[index].trailing_zeros() as usize)
    }

    /// The last selected line before `line`. There must be one.
    pub fn last_before(&self, line: usize) -> usize {
        let words =
            masks(0..line.min(self.len), self.len).map(|(index, mask)| (index, self.words[index] & mask));
        let (index, word) = words.rev().find(|&(_, word)| word != 0).expect("a line is selected");
        index * 64 + word.ilog2() as usize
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
        let (mut words, mut start) = (self.words.clone(), 0);
        for part in self.parts(rows) {
            narrow(
                &mut words[std::mem::replace(&mut start, part.words.len())..part.words.len()],
                &keep(&part)?,
            );
        }
        *self = Selection::from_words(words, self.len);
        Ok(())
    }

    /// For each of `lines`, which are in order, how many lines before it are selected.
    pub fn ranks(&self, lines: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
        let (mut index, mut before) = (0, 0);
        lines.map(move |line| {
            let line = line.min(self.len);
            for word in &self.words[index..line / 64] {
                before += word.count_ones() as usize;
            }
            index = line / 64;
            before
                + self
                    .words
                    .get(index)
                    .map_or(0, |word| (word & ((1 << (line % 64)) - 1)).count_ones() as usize)
        })
    }

    /// One bit for each line of `others`, in order: whether it is selected here too. It undoes [`Selection::narrow`].
    pub fn among(&self, others: &Selection) -> Vec<u64> {
        assert_eq!(self.len, others.len, "the selections are of different stripes");
        let mut bits = vec![0; others.count() / 64 + 2];
        let mut filled = 0;
        for (&mine, &theirs) in self.words.iter().zip(&others.words).filter(|(_, theirs)| **theirs != 0) {
            let shifted = u128::from(extract(mine, theirs)) << (filled % 64);
            bits[filled / 64] |= shifted as u64;
            bits[filled / 64 + 1] = (shifted >> 64) as u64;
            filled += theirs.count_ones() as usize;
        }
        bits.truncate(filled.div_ceil(64));
        bits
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

pub(crate) fn ones(words: &[u64]) -> impl Iterator<Item = usize> + '_ {
    words.iter().enumerate().flat_map(|(index, &word)| {
        let mut rest = word;
        (0..word.count_ones()).map(move |_| {
            let bit = rest.trailing_zeros() as usize;
            rest &= rest - 1;
            index * 64 + bit
        })
    })
}
