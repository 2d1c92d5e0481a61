//! Numbers single words: by an array if they are short, by open addressing if not.
//!
//! Rows go in small chunks, twice. The first pass only looks, and has no branch, so the processor
//! keeps many cache misses in flight. The second inserts what the first did not find.

use std::hint::select_unpredictable;

const CHUNK: usize = 256;

/// Cells hold a number plus one, so that a fresh allocation is an empty index.
pub(super) struct WordIndex {
    cells: Cells,
    len: u32,
}

enum Cells {
    Direct(Vec<u32>),
    /// A word's two halves, then its cell.
    Hashed(Vec<[u32; 3]>),
}

impl WordIndex {
    pub fn direct(bits: u32) -> Self {
        Self { cells: Cells::Direct(vec![0; 1 << bits]), len: 0 }
    }

    pub fn hashed() -> Self {
        Self { cells: Cells::Hashed(vec![[0; 3]; 4 * CHUNK]), len: 0 }
    }

    pub fn is_direct(&self) -> bool {
        matches!(self.cells, Cells::Direct(_))
    }

    pub fn bytes(&self) -> usize {
        match &self.cells {
            Cells::Direct(cells) => size_of_val(&cells[..]),
            Cells::Hashed(slots) => size_of_val(&slots[..]),
        }
    }

    /// Appends each word's number to `numbers`, and returns the rows that brought new ones.
    pub fn number(&mut self, words: &[u64], numbers: &mut Vec<u32>) -> Vec<u32> {
        let (mut fresh, mut missed) = (Vec::new(), [0u8; CHUNK]);
        numbers.reserve(words.len());
        for (first, words) in (0..).step_by(CHUNK).zip(words.chunks(CHUNK)) {
            let start = numbers.len();
            self.look_up(words, numbers);
            let numbers = &mut numbers[start..];
            if numbers.iter().fold(0, |most, &number| number.max(most)) < u32::MAX {
                continue;
            }
            let mut misses = 0;
            for (row, &number) in numbers.iter().enumerate() {
                missed[misses % CHUNK] = row as u8;
                misses += usize::from(number == u32::MAX);
            }
            for &row in &missed[..misses] {
                let next = self.len + 1;
                let cell = self.cell(words[usize::from(row)]);
                if *cell == 0 {
                    *cell = next;
                    fresh.push(first + u32::from(row));
                }
                let cell = *cell;
                numbers[usize::from(row)] = cell - 1;
                self.len = self.len.max(cell);
            }
        }
        fresh
    }

    /// Gives `u32::MAX` for a word that is in neither of its first two places, and leaves room for all those.
    fn look_up(&mut self, words: &[u64], numbers: &mut Vec<u32>) {
        match &mut self.cells {
            Cells::Direct(cells) => {
                numbers.extend(words.iter().map(|&word| cells[word as usize].wrapping_sub(1)))
            }
            Cells::Hashed(slots) => {
                if (self.len as usize + CHUNK) * 2 > slots.len() {
                    grow(slots);
                }
                numbers.extend(words.iter().map(|&word| {
                    let home = home(word, slots.len());
                    let cell = |slot: &[u32; 3]| select_unpredictable(word_in(slot) == word, slot[2], 0);
                    (cell(&slots[home]) | cell(&slots[(home + 1) & (slots.len() - 1)])).wrapping_sub(1)
                }));
            }
        }
    }

    #[inline]
    fn cell(&mut self, word: u64) -> &mut u32 {
        match &mut self.cells {
            Cells::Direct(cells) => &mut cells[word as usize],
            Cells::Hashed(slots) => claim(slots, word),
        }
    }
}

#[inline]
fn word_in(slot: &[u32; 3]) -> u64 {
    u64::from(slot[0]) | u64::from(slot[1]) << 32
}

/// From the top bits, so that growing walks both tables in order.
#[inline]
fn home(word: u64, slots: usize) -> usize {
    let folded = u128::from(word) * 0xd6e8_feb8_6659_fd93;
    let hash = (folded as u64 ^ (folded >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (hash >> (64 - slots.trailing_zeros())) as usize
}

#[inline]
fn claim(slots: &mut [[u32; 3]], word: u64) -> &mut u32 {
    let mut place = home(word, slots.len());
    while slots[place][2] != 0 && word_in(&slots[place]) != word {
        place = (place + 1) & (slots.len() - 1);
    }
    let [low, high, cell] = &mut slots[place];
    (*low, *high) = (word as u32, (word >> 32) as u32);
    cell
}

fn grow(slots: &mut Vec<[u32; 3]>) {
    let factor = if slots.len() < 1 << 18 { 4 } else { 2 };
    let larger = vec![[0; 3]; slots.len() * factor];
    let old = std::mem::replace(slots, larger);
    old.iter().filter(|slot| slot[2] != 0).for_each(|slot| *claim(slots, word_in(slot)) = slot[2]);
}
