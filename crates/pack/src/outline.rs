//! Where a stored vector's blocks lie, so that a few lines can be read without reading them all.
//!
//! An *excerpt* is a vector of the full length that has only some of the blocks. Scanning a line of any other block
//! is a bug, and panics: it never gives a made-up value. Nor can an excerpt be stored or sent.

use std::ops::Range;

use bytes::Bytes;

use crate::blocks::{Blocks, Style};
use crate::{Malformed, Packed, Selection};

const LEFT_OUT: u32 = u32::MAX;

/// The places of one vector's blocks, in the bytes that [`Packed::to_bytes`] gives.
pub struct Outline {
    style: Style,
    /// Where each block starts, and where the last one ends.
    starts: Box<[u32]>,
}

impl Outline {
    /// `None` if the vector is not made of blocks that lie in order.
    pub fn of(vector: &Packed) -> Option<Outline> {
        let blocks = vector.blocks().filter(|blocks| !blocks.is_excerpt)?;
        let starts = (0..blocks.style.blocks()).map(|index| blocks.offset(index));
        let starts: Box<[u32]> = starts.chain([blocks.bytes.len().try_into().ok()?]).collect();
        starts.is_sorted().then_some(Outline { style: blocks.style, starts })
    }

    /// How many blocks there are.
    pub fn blocks(&self) -> usize {
        self.starts.len() - 1
    }

    /// The bytes of a run of blocks.
    pub fn bytes(&self, blocks: Range<usize>) -> Range<usize> {
        self.starts[blocks.start] as usize..self.starts[blocks.end] as usize
    }

    /// The runs of blocks that a scan of `selection` needs.
    pub fn runs(&self, selection: &Selection) -> Vec<Range<usize>> {
        let dictionary = self.style.dictionary();
        let selected =
            selection.blocks().map(|(index, _)| index).take_while(move |&index| index < dictionary.start);
        let mut runs: Vec<Range<usize>> = Vec::new();
        for index in selected.chain(self.style.dictionary()) {
            match runs.last_mut() {
                Some(last) if last.end == index => last.end += 1,
                _ => runs.push(index..index + 1),
            }
        }
        runs
    }

    /// The vector that it was made from, whose structure is not checked again. The caller vouches for `bytes`.
    pub fn whole(&self, bytes: Bytes) -> Result<Packed, Malformed> {
        let first = self.starts[0];
        let table = first - 4 * (self.blocks() as u32 - 1);
        Blocks::new(bytes, self.style, (table, first), 0..0).map(Packed::of_blocks)
    }

    /// An excerpt of `runs`. `read` is given each run in turn, and room for exactly its bytes.
    pub fn excerpt(
        &self,
        runs: &[Range<usize>],
        mut read: impl FnMut(Range<usize>, &mut [u8]) -> Result<(), Malformed>,
    ) -> Result<Packed, Malformed> {
        let table: usize = runs.iter().map(|run| self.bytes(run.clone()).len()).sum();
        let mut bytes = vec![0; table + 4 * self.blocks()];
        let (mut room, offsets) = bytes.split_at_mut(table);
        let offsets = offsets.as_chunks_mut().0;
        offsets.fill(LEFT_OUT.to_le_bytes());
        for run in runs {
            let at = (table - room.len()) as u32;
            for block in run.clone() {
                offsets[block] = (at + self.starts[block] - self.starts[run.start]).to_le_bytes();
            }
            let own = room.split_off_mut(..self.bytes(run.clone()).len()).expect("the runs were measured");
            read(run.clone(), own)?;
        }
        let (first, table) = (u32::from_le_bytes(offsets[0]), table as u32 + 4);
        let mut blocks =
            Blocks::new(bytes.into(), self.style, (table, first), runs.iter().cloned().flatten())?;
        blocks.is_excerpt = true;
        Ok(Packed::of_blocks(blocks))
    }
}
