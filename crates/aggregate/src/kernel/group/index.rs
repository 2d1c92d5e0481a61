//! Numbers single words: by an array if they are short, by open addressing if not.
//!
//! Rows go in small chunks, twice. The first pass only looks, and has no branch, so the processor
//! keeps many cache misses in flight. The second inserts what the first did not find.
//!
//! A table that outgrows the cache costs a miss for every rare word. Where a word may have several
//! numbers, it stops growing and remembers only recent words instead.

use std::hint::{black_box, select_unpredictable};

use crate::kernel::words::each_where;

const CHUNK: usize = 256;
/// The slots of a larger table are first only touched, by a loop so short that many misses overlap.
const CACHED_BYTES: usize = 512 << 10;
/// A table that may forget does so at this size, until it has given so many numbers that the
/// repeats would cost more memory than a large table.
const RECENT_SLOTS: usize = 1 << 14;
const MOST_WHILE_FORGETTING: u32 = 1 << 18;

/// Cells hold a number plus one, so that a fresh allocation is an empty index.
pub(super) struct WordIndex {
    cells: Cells,
    len: u32,
    /// The numbers below this are in no cell.
    first: u32,
    pub may_forget: bool,
    /// Some word may have several numbers.
    pub has_forgotten: bool,
}

enum Cells {
    /// While the numbers fit, twice as much of the array stays in the cache.
    Short(Vec<u16>),
    Direct(Vec<u32>),
    /// A word's two halves, then its cell.
    Hashed(Vec<[u32; 3]>),
    /// The same, but a word takes its first place from whatever was there.
    Recent(Vec<[u32; 3]>),
}

impl WordIndex {
    pub fn direct(bits: u32) -> Self {
        Self::new(Cells::Short(cleared(1 << bits)))
    }

    pub fn hashed() -> Self {
        Self::hashed_for(0)
    }

    /// With room for so many words.
    pub fn hashed_for(words: usize) -> Self {
        Self::new(Cells::Hashed(cleared((2 * (words + 2 * CHUNK)).next_power_of_two())))
    }

    fn new(cells: Cells) -> Self {
        Self { cells, len: 0, first: 0, may_forget: false, has_forgotten: false }
    }

    /// Goes on after `len` numbers whose words it does not know.
    pub fn after(self, len: u32) -> Self {
        Self { len, first: len, has_forgotten: true, ..self }
    }

    pub fn is_direct(&self) -> bool {
        matches!(self.cells, Cells::Short(_) | Cells::Direct(_))
    }

    pub fn bytes(&self) -> usize {
        match &self.cells {
            Cells::Short(cells) => size_of_val(&cells[..]),
            Cells::Direct(cells) => size_of_val(&cells[..]),
            Cells::Hashed(slots) | Cells::Recent(slots) => size_of_val(&slots[..]),
        }
    }

    /// What it will allocate beside its present table, if so many `more` words are all new.
    pub fn bytes_to_come(&self, more: usize) -> usize {
        match &self.cells {
            Cells::Hashed(slots) if is_crowded(slots, (self.len - self.first) as usize + more) => {
                size_of_val(&slots[..]) * growth_factor(slots)
            }
            _ => 0,
        }
    }

    /// Appends each word's number to `numbers`, and returns the rows that brought new ones.
    pub fn number(&mut self, words: &[u64], numbers: &mut Vec<u32>) -> Vec<u32> {
        let (mut fresh, mut missed) = (Vec::new(), [0u8; CHUNK]);
        numbers.reserve(words.len());
        for (first, words) in (0..).step_by(CHUNK).zip(words.chunks(CHUNK)) {
            self.make_room();

            let start = numbers.len();
            self.look_up(words, numbers);
            let numbers = &mut numbers[start..];
            let mut misses = 0;
            each_where(
                numbers,
                |number| number == u32::MAX,
                |row| {
                    missed[misses % CHUNK] = row as u8;
                    misses += 1;
                },
            );
            if let Cells::Recent(slots) = &mut self.cells {
                // It only writes. Looking again, for a repeat within the chunk, would chain the rows together.
                for (number, &row) in (self.len..).zip(&missed[..misses]) {
                    let word = words[usize::from(row)];
                    slots[home(word, RECENT_SLOTS)] = [word as u32, (word >> 32) as u32, number + 1];
                    numbers[usize::from(row)] = number;
                }
                fresh.extend(missed[..misses].iter().map(|&row| first + u32::from(row)));
                self.len += misses as u32;
                continue;
            }
            for &row in &missed[..misses] {
                let cell = self.cell_or(words[usize::from(row)], self.len + 1);
                if cell > self.len {
                    self.len = cell;
                    fresh.push(first + u32::from(row));
                }
                numbers[usize::from(row)] = cell - 1;
            }
        }
        fresh
    }

    /// For a whole chunk of new words.
    fn make_room(&mut self) {
        let forgets = self.may_forget && self.len < MOST_WHILE_FORGETTING;
        match &mut self.cells {
            Cells::Hashed(slots) if is_crowded(slots, (self.len - self.first) as usize) => {
                if forgets && slots.len() == RECENT_SLOTS {
                    (self.cells, self.has_forgotten) = (Cells::Recent(std::mem::take(slots)), true);
                } else {
                    grow(slots);
                }
            }
            Cells::Short(cells) if self.len as usize + CHUNK > u16::MAX.into() => {
                self.cells = Cells::Direct(cells.iter().map(|&cell| cell.into()).collect());
            }
            Cells::Recent(_) if !forgets => *self = Self::hashed().after(self.len),
            _ => {}
        }
    }

    /// Gives `u32::MAX` for a word that is not found at once.
    fn look_up(&self, words: &[u64], numbers: &mut Vec<u32>) {
        match &self.cells {
            Cells::Short(cells) => look_up_directly(cells, words, numbers),
            Cells::Direct(cells) => look_up_directly(cells, words, numbers),
            Cells::Recent(slots) => {
                let slots: &[_; RECENT_SLOTS] = slots[..].try_into().expect("it stopped growing there");
                let homes = homes(words, RECENT_SLOTS);
                numbers.extend(words.iter().zip(homes).map(move |(&word, home)| {
                    let slot = &slots[home as usize % RECENT_SLOTS];
                    select_unpredictable(word_in(slot) == word, slot[2], 0).wrapping_sub(1)
                }))
            }
            Cells::Hashed(slots) => {
                let (homes, mask) = (homes(words, slots.len()), slots.len() - 1);
                let slots = &slots[..=mask];
                if size_of_val(slots) > CACHED_BYTES {
                    black_box(
                        homes[..words.len()]
                            .iter()
                            .fold(0, |any, &home| any | slots[home as usize & mask][2]),
                    );
                }
                numbers.extend(words.iter().zip(homes).map(move |(&word, home)| {
                    let cell = |place: u32| {
                        let slot = &slots[place as usize & mask];
                        select_unpredictable(word_in(slot) == word, slot[2], 0)
                    };
                    (cell(home) | cell(home + 1)).wrapping_sub(1)
                }));
            }
        }
    }

    /// What is in the word's cell, which gets `next` if it is empty.
    #[inline]
    fn cell_or(&mut self, word: u64, next: u32) -> u32 {
        fn fill<T: Copy + Default + PartialEq>(cell: &mut T, next: T) -> T {
            if *cell == T::default() {
                *cell = next;
            }
            *cell
        }
        match &mut self.cells {
            Cells::Short(cells) => fill(&mut cells[word as usize], next as u16).into(),
            Cells::Direct(cells) => fill(&mut cells[word as usize], next),
            Cells::Hashed(slots) | Cells::Recent(slots) => fill(claim(slots, word), next),
        }
    }
}

/// Every word is within the array, whose length is a power of two. The mask spares the loop a check, and the shorter it
/// is the more misses overlap.
#[inline]
fn look_up_directly<T: Copy + Into<u32>>(cells: &[T], words: &[u64], numbers: &mut Vec<u32>) {
    let mask = cells.len().checked_sub(1).expect("an array has a cell");
    let cells = &cells[..=mask];
    numbers.extend(words.iter().map(move |&word| cells[word as usize & mask].into().wrapping_sub(1)));
}

/// Empty cells, each page of which has been written. A fresh page that is read first faults twice, and the second time
/// interrupts every core that runs a thread of this peer.
fn cleared<T: Copy + Default>(len: usize) -> Vec<T> {
    let mut cells = vec![T::default(); len];
    cells.iter_mut().step_by(4096 / size_of::<T>()).for_each(|cell| *cell = black_box(T::default()));
    cells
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

/// Taken in a loop of their own. Behind each hash's long chain of steps, few loads would be in flight at once.
#[inline]
fn homes(words: &[u64], slots: usize) -> [u32; CHUNK] {
    let mut homes = [0; CHUNK];
    homes.iter_mut().zip(words).for_each(|(place, &word)| *place = home(word, slots) as u32);
    homes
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

/// Whether a table with so many `words` must grow before another chunk.
fn is_crowded(slots: &[[u32; 3]], words: usize) -> bool {
    (words + CHUNK) * 2 > slots.len()
}

fn growth_factor(slots: &[[u32; 3]]) -> usize {
    if slots.len() < 1 << 18 { 4 } else { 2 }
}

fn grow(slots: &mut Vec<[u32; 3]>) {
    let larger = cleared(slots.len() * growth_factor(slots));
    let old = std::mem::replace(slots, larger);
    each_where(&old, |slot| slot[2] != 0, |place| *claim(slots, word_in(&old[place])) = old[place][2]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_grows_only_as_it_has_foretold() {
        let (mut index, mut growths) = (WordIndex::hashed_for(4096), 0);
        for first in (0..600_000).step_by(4096) {
            let (before, to_come) = (index.bytes(), index.bytes_to_come(4096));
            index.number(&Vec::from_iter(first..first + 4096), &mut Vec::new());
            assert!([before, to_come].contains(&index.bytes()));
            growths += usize::from(to_come > 0);
        }
        assert!((4..=10).contains(&growths), "{growths}");
    }

    #[test]
    fn an_array_keeps_its_numbers_when_they_outgrow_short_cells() {
        let words: Vec<u64> = (0..70_000).map(|word| word * 7).collect();
        let (mut index, mut numbers) = (WordIndex::direct(20), Vec::new());
        assert_eq!(index.number(&words, &mut numbers).len(), words.len());
        assert!(index.number(&words, &mut numbers).is_empty());
        assert!(numbers.into_iter().eq((0..70_000).chain(0..70_000)));
    }
}
