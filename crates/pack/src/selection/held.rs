//! Which blocks a selection holds the words of. No other block has a selected line.
//!
//! The held blocks lie end to end, so the *bits* of their words are in the order of their lines, and a range of lines is a
//! range of bits.

use std::ops::Range;
use std::sync::OnceLock;

use super::{Selection, count_ones, is_clear, masks};
use crate::MAX_LEN;
use crate::block::{BLOCK, BLOCK_WORDS};

#[derive(Debug)]
pub(super) struct Listed {
    /// In order. Each has all its words, also the stripe's last.
    blocks: Vec<u32>,
    /// What [`Selection::words`] has given since the last change.
    spread: OnceLock<Vec<u64>>,
}

impl Clone for Listed {
    fn clone(&self) -> Listed {
        Listed { blocks: self.blocks.clone(), spread: OnceLock::new() }
    }
}

impl Listed {
    /// Where a block is in the list, or else where it would be. Most lists have no gaps.
    #[inline]
    fn find(&self, block: usize) -> Result<usize, usize> {
        let guess = block.wrapping_sub(self.blocks.first().map_or(0, |&first| first as usize));
        match self.blocks.get(guess) {
            Some(&listed) if listed as usize == block => Ok(guess),
            _ => self.blocks.binary_search_by_key(&block, |&listed| listed as usize),
        }
    }

    /// Returns the block's place in the list, and adds its `words` if it is new.
    #[inline]
    fn enter(&mut self, block: usize, words: &mut Vec<u64>) -> usize {
        self.spread.take();
        let place = match self.blocks.last() {
            Some(&last) if last as usize == block => return self.blocks.len() - 1,
            Some(&last) if last as usize > block => match self.find(block) {
                Ok(place) => return place,
                Err(place) => place,
            },
            _ => self.blocks.len(),
        };
        self.blocks.insert(place, block as u32);
        words.extend([0; BLOCK_WORDS]);
        words[place * BLOCK_WORDS..].rotate_right(BLOCK_WORDS);
        place
    }
}

impl Selection {
    pub(super) fn of_blocks(blocks: Vec<u32>, words: Vec<u64>, len: usize) -> Selection {
        assert!(len <= MAX_LEN, "a selection of {len} lines is too long");
        let listed = Some(Box::new(Listed { blocks, spread: OnceLock::new() }));
        Selection { count: count_ones(&words), words, listed, len }
    }

    /// Line `i` is bit `i % 64` of word `i / 64`. It costs what the whole stripe does, however few blocks are held.
    #[inline]
    pub fn words(&self) -> &[u64] {
        match &self.listed {
            Some(listed) if listed.blocks.len() < self.len.div_ceil(BLOCK) => {
                listed.spread.get_or_init(|| self.spread())
            }
            _ => &self.words[..self.len.div_ceil(64)],
        }
    }

    pub(super) fn spread(&self) -> Vec<u64> {
        let mut all = vec![0; self.len.div_ceil(BLOCK) * BLOCK_WORDS];
        for (block, words) in self.blocks() {
            all[block * BLOCK_WORDS..][..words.len()].copy_from_slice(words);
        }
        all.truncate(self.len.div_ceil(64));
        all
    }

    /// The memory that it takes.
    pub fn byte_len(&self) -> usize {
        size_of_val(&self.words[..]) + self.listed.as_ref().map_or(0, |it| size_of_val(&it.blocks[..]))
    }

    /// The same lines, as far as they are among the first `len`.
    pub fn resized(mut self, len: usize) -> Selection {
        if len == self.len {
            return self;
        }
        self.clear_range(len.min(self.len)..self.len);
        let Some(mut listed) = self.listed else { return Selection::from_words(self.words, len) };
        listed.blocks.retain(|&block| block as usize * BLOCK < len);
        self.words.truncate(listed.blocks.len() * BLOCK_WORDS);
        Selection::of_blocks(listed.blocks, self.words, len)
    }

    /// Those of the held blocks.
    #[inline]
    pub(crate) fn held_words(&self) -> &[u64] {
        &self.words
    }

    #[inline]
    pub(super) fn words_mut(&mut self) -> &mut [u64] {
        self.listed.iter_mut().for_each(|listed| drop(listed.spread.take()));
        &mut self.words
    }

    /// The number of the block that is held in this place.
    #[inline]
    fn block_in(&self, place: usize) -> usize {
        self.listed.as_ref().map_or(place, |listed| listed.blocks[place] as usize)
    }

    /// The blocks that have a selected line, each with its words.
    #[inline]
    pub(crate) fn blocks(&self) -> impl Iterator<Item = (usize, &[u64])> {
        let held = self.words.chunks(BLOCK_WORDS).enumerate().filter(|(_, words)| !is_clear(words));
        held.map(|(place, words)| (self.block_in(place), words))
    }

    /// Shows `edit` each of those, and it only clears bits.
    #[inline]
    pub(crate) fn clear_in_blocks(&mut self, mut edit: impl FnMut(usize, &mut [u64])) {
        let listed = self.listed.take();
        self.clear_some(|words| {
            for (place, words) in words.chunks_mut(BLOCK_WORDS).enumerate() {
                if !is_clear(words) {
                    edit(listed.as_ref().map_or(place, |listed| listed.blocks[place] as usize), words);
                }
            }
        });
        self.listed = listed;
        self.words_mut();
    }

    /// A block's words. Those that are left out are clear.
    #[inline]
    pub(super) fn block(&self, block: usize) -> &[u64] {
        let place = self.listed.as_ref().map_or(Ok(block), |listed| listed.find(block));
        let words = place.ok().and_then(|place| self.words.get(place * BLOCK_WORDS..)).unwrap_or_default();
        &words[..words.len().min(BLOCK_WORDS)]
    }

    /// Where one of all the stripe's words is among those that are held, which it is from now on.
    #[inline]
    pub(super) fn hold(&mut self, word: usize) -> usize {
        let Some(listed) = &mut self.listed else { return word };
        listed.enter(word / BLOCK_WORDS, &mut self.words) * BLOCK_WORDS + word % BLOCK_WORDS
    }

    /// The bit of the first line from `line` on that is held.
    #[inline]
    pub(crate) fn bit_of(&self, line: usize) -> usize {
        match self.listed.as_ref().map(|listed| listed.find(line / BLOCK)) {
            None => line,
            Some(Ok(place)) => place * BLOCK + line % BLOCK,
            Some(Err(place)) => place * BLOCK,
        }
    }

    #[inline]
    pub(super) fn line_of(&self, bit: usize) -> usize {
        self.block_in(bit / BLOCK) * BLOCK + bit % BLOCK
    }

    /// The held words that `lines` touches, each with the bits that it covers.
    #[inline]
    pub(super) fn held_masks(
        &self,
        lines: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = (usize, u64)> + use<> {
        assert!(lines.end <= self.len, "{lines:?} is outside {} lines", self.len);
        masks(self.bit_of(lines.start)..self.bit_of(lines.end), self.words.len() * 64)
    }

    /// The selected lines of these held `words`, which begin with a block.
    pub(super) fn part(&self, words: Range<usize>) -> Selection {
        let room = words.len().div_ceil(BLOCK_WORDS).min(self.count);
        let (mut blocks, mut kept) = (Vec::with_capacity(room), Vec::with_capacity(room * BLOCK_WORDS));
        for (place, own) in (words.start / BLOCK_WORDS..).zip(self.words[words].chunks(BLOCK_WORDS)) {
            if !is_clear(own) {
                blocks.push(self.block_in(place) as u32);
                kept.extend_from_slice(own);
            }
        }
        kept.resize(blocks.len() * BLOCK_WORDS, 0);
        Selection::of_blocks(blocks, kept, self.len)
    }
}
