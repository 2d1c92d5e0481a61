//! A vector's blocks, the table that finds each of them, and the scans of them all.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::block::{BLOCK, Block, Meaning, bits_of};
use crate::dictionary::Dictionary;
use crate::framed::Scratch;
use crate::selection::narrow;
use crate::varint::Cursor;
use crate::{Malformed, Selection};

/// What must be known to read any block of a vector.
#[derive(Clone, Copy)]
pub struct Style {
    pub len: usize,
    pub step: u32,
    /// The length of the dictionary, which is one more block after the others. 0 if there is none.
    pub entries: u16,
}

impl Style {
    pub fn plain(len: usize, step: u32) -> Style {
        Style { len, step, entries: 0 }
    }

    /// The dictionary's block, if there is one.
    pub fn dictionary(self) -> Range<usize> {
        self.len.div_ceil(BLOCK)..self.blocks()
    }

    pub fn blocks(self) -> usize {
        self.len.div_ceil(BLOCK) + usize::from(self.entries > 0)
    }

    #[inline]
    fn len_of(self, block: usize) -> usize {
        if block * BLOCK < self.len { (self.len - block * BLOCK).min(BLOCK) } else { self.entries.into() }
    }
}

#[derive(Clone)]
pub struct Blocks {
    pub bytes: Bytes,
    pub style: Style,
    /// Where the offsets of all blocks but the first start, and where the first block does.
    table: u32,
    first: u32,
    /// Whether blocks have been left out: see [`crate::Outline`].
    pub is_excerpt: bool,
    dictionary: Option<Arc<Dictionary>>,
}

impl Blocks {
    /// Checks the blocks that may be scanned, and the dictionary.
    pub fn new(
        bytes: Bytes,
        style: Style,
        (table, first): (u32, u32),
        mut unchecked: impl Iterator<Item = usize>,
    ) -> Result<Blocks, Malformed> {
        let mut blocks = Blocks { bytes, style, table, first, is_excerpt: false, dictionary: None };
        unchecked.try_for_each(|index| blocks.read(index).map(drop))?;
        for index in style.dictionary() {
            let (block, mut entries) = (blocks.read(index)?, Vec::with_capacity(style.entries.into()));
            block.decode(0..style.entries.into(), |entry| entry, &mut Scratch::default(), &mut entries);
            blocks.dictionary = Some(Arc::new(Dictionary::new(&entries)));
        }
        Ok(blocks)
    }

    #[inline]
    pub fn offset(&self, index: usize) -> u32 {
        let offsets = self.bytes[self.table as usize..].as_chunks().0;
        index.checked_sub(1).map_or(self.first, |entry| u32::from_le_bytes(offsets[entry]))
    }

    #[inline]
    fn read(&self, index: usize) -> Result<Block<'_>, Malformed> {
        let bytes = self.bytes.get(self.offset(index) as usize..).ok_or(Malformed)?;
        Block::read(&mut Cursor(bytes), self.style.len_of(index))
    }

    fn block(&self, index: usize) -> Block<'_> {
        self.read(index).expect("the block has been checked, unless an excerpt leaves it out")
    }

    /// The blocks that `range` touches, each with its part of the range.
    fn over(&self, range: Range<usize>) -> impl Iterator<Item = (Block<'_>, Range<usize>)> {
        (range.start / BLOCK..range.end.div_ceil(BLOCK)).map(move |index| {
            let start = index * BLOCK;
            (self.block(index), range.start.saturating_sub(start)..(range.end - start).min(BLOCK))
        })
    }

    /// Each meaning gets a loop of its own.
    #[inline]
    fn fetch(&self, block: Block, which: Which, scratch: &mut Scratch, out: &mut Vec<i64>) {
        fn with(
            meaning: impl Meaning,
            block: Block,
            which: Which,
            scratch: &mut Scratch,
            out: &mut Vec<i64>,
        ) {
            match which {
                Which::Range(range) => block.decode(range, meaning, scratch, out),
                Which::Set(words) => block.select(words, meaning, scratch, out),
            }
        }
        match (&self.dictionary, i64::from(self.style.step)) {
            (Some(dictionary), _) => with(dictionary.meaning(), block, which, scratch, out),
            (None, 1) => with(|value| value, block, which, scratch, out),
            (None, step) => with(move |value: i64| value.wrapping_mul(step), block, which, scratch, out),
        }
    }

    pub fn decode(&self, range: Range<usize>, out: &mut Vec<i64>) {
        let scratch = &mut Scratch::default();
        self.over(range).for_each(|(block, part)| self.fetch(block, Which::Range(part), scratch, out))
    }

    /// Whether each value is stored as itself.
    pub fn is_plain(&self) -> bool {
        self.dictionary.is_none() && self.style.step == 1
    }

    /// Only if it [is plain](Self::is_plain).
    pub fn decode_narrow(&self, range: Range<usize>, out: &mut Vec<u32>) {
        let scratch = &mut Scratch::default();
        self.over(range).for_each(|(block, part)| block.decode_narrow(part, scratch, out))
    }

    pub fn select(&self, lines: &Selection, out: &mut Vec<i64>) {
        let scratch = &mut Scratch::default();
        for (index, words) in lines.blocks() {
            self.fetch(self.block(index), Which::Set(words), scratch, out);
        }
    }

    pub fn sum(&self, range: Range<usize>) -> i128 {
        let (scratch, mut values) = (&mut Scratch::default(), Vec::new());
        let sums = self.over(range).map(|(block, part)| {
            if self.dictionary.is_none() {
                return block.sum(part, scratch).wrapping_mul(self.style.step.into());
            }
            values.clear();
            self.fetch(block, Which::Range(part), scratch, &mut values);
            values.iter().copied().map(i128::from).sum()
        });
        sums.fold(0, i128::wrapping_add)
    }

    pub fn retain_between(&self, lo: i64, hi: i64, lines: &mut Selection) {
        let step = i64::from(self.style.step);
        let stored = match &self.dictionary {
            None => Some((lo.div_euclid(step) + i64::from(lo.rem_euclid(step) > 0), hi.div_euclid(step))),
            Some(dictionary) => dictionary.codes_between(lo, hi),
        };
        let (scratch, mut values) = (&mut Scratch::default(), Vec::new());
        lines.clear_in_blocks(|index, words| {
            if let Some((lo, hi)) = stored {
                return self.block(index).retain_between(lo, hi, scratch, words);
            }
            values.clear();
            self.fetch(self.block(index), Which::Set(words), scratch, &mut values);
            let mut flags = [0; BLOCK];
            flags
                .iter_mut()
                .zip(&values)
                .for_each(|(flag, &value)| *flag = u8::from((lo <= value) & (value <= hi)));
            narrow(words, &bits_of(&flags));
        });
    }
}

/// Some of a block's values.
enum Which<'a> {
    Range(Range<usize>),
    Set(&'a [u64]),
}
