//! A vector's blocks, and the table that finds each of them.

use std::ops::Range;

use bytes::Bytes;

use crate::Malformed;
use crate::block::{BLOCK, Block};
use crate::varint::Cursor;

#[derive(Clone)]
pub struct Blocks {
    pub bytes: Bytes,
    pub step: u32,
    /// Where the offsets of all blocks but the first start, and where the first block does.
    pub table: u32,
    pub first: u32,
    /// Whether blocks have been left out: see [`crate::Outline`].
    pub is_excerpt: bool,
}

impl Blocks {
    #[inline]
    pub fn offset(&self, index: usize) -> u32 {
        let offsets = self.bytes[self.table as usize..].as_chunks().0;
        index.checked_sub(1).map_or(self.first, |entry| u32::from_le_bytes(offsets[entry]))
    }

    #[inline]
    fn read(&self, index: usize, len: usize) -> Result<Block<'_>, Malformed> {
        let mut cursor = Cursor(self.bytes.get(self.offset(index) as usize..).ok_or(Malformed)?);
        Block::read(&mut cursor, (len - index * BLOCK).min(BLOCK), self.step)
    }

    pub fn check(&self, mut indices: impl Iterator<Item = usize>, len: usize) -> Result<(), Malformed> {
        indices.try_for_each(|index| self.read(index, len).map(drop))
    }

    pub fn block(&self, index: usize, len: usize) -> Block<'_> {
        self.read(index, len).expect("the block has been checked, unless an excerpt leaves it out")
    }

    /// The blocks that `range` touches, each with its part of the range.
    pub fn over(&self, range: Range<usize>, len: usize) -> impl Iterator<Item = (Block<'_>, Range<usize>)> {
        (range.start / BLOCK..range.end.div_ceil(BLOCK)).map(move |index| {
            let start = index * BLOCK;
            (self.block(index, len), range.start.saturating_sub(start)..(range.end - start).min(BLOCK))
        })
    }
}
