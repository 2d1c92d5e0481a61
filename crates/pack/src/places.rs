//! From tests to bits, and from bits to places and ranks, with no branch for each value.

use crate::Selection;
use crate::block::BLOCK_WORDS;
use crate::eights::{STEP, Step, signs, squeeze, steps_of};
use crate::selection::{count_ones, ones};

/// With fewer set bits than this in a word, on average, each is found by itself.
const FEW_IN_A_WORD: usize = 3;

/// A bit for each value. For narrow values, and a simple test, it is quickest to make a byte for each first. For whole words
/// the compiler does that one at a time, and shifting is four times as quick.
#[inline(always)]
pub fn word_where<T: Copy>(values: &[T; 64], test: impl Fn(T) -> bool) -> u64 {
    if size_of::<T>() > 4 {
        return (0..).zip(&values[..]).fold(0, |word, (bit, &value)| word | u64::from(test(value)) << bit);
    }
    let mut flags = [[0; 32]; 2];
    for (place, flag) in flags.as_flattened_mut().iter_mut().enumerate() {
        *flag = -i8::from(test(values[place]));
    }
    u64::from(signs(flags[0])) | u64::from(signs(flags[1])) << 32
}

/// A bit for each value.
#[inline]
pub fn bits_where<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> Vec<u64> {
    let (whole, rest) = values.as_chunks::<64>();
    let mut words = Vec::with_capacity(whole.len() + 1);
    for values in whole {
        words.push(word_where(values, &test));
    }
    if !rest.is_empty() {
        words.push(rest.iter().rev().fold(0, |word, &value| word << 1 | u64::from(test(value))));
    }
    words
}

/// Where the set bits are, in order.
pub fn places(words: &[u64]) -> Vec<u32> {
    let skipped = words.iter().position(|&word| word != 0).unwrap_or(words.len());
    let (words, first) = (&words[skipped..], skipped as u32 * 64);
    let count = count_ones(words);
    let (mut places, mut filled) = (vec![0; count + 72], 0);
    if count < words.len() * FEW_IN_A_WORD {
        ones(words).for_each(|place| (places[filled], filled) = (first + place as u32, filled + 1));
    } else {
        let mut next: Step = std::array::from_fn(|place| first + place as u32);
        for word in words {
            let room: &mut [u32; 72] = places[filled..].first_chunk_mut().expect("there is slack");
            let mut found = 0;
            for bits in steps_of(*word, 64) {
                room[found % 64..][..STEP].copy_from_slice(&squeeze(next, bits));
                found += bits.count_ones() as usize;
                next.iter_mut().for_each(|place| *place += STEP as u32);
            }
            filled += found;
        }
    }
    places.truncate(count);
    places
}

/// Appends the `numbers` whose bits are set in `words`.
pub fn pick(numbers: &[u32], words: &[u64], out: &mut Vec<u32>) {
    let ((whole, rest), mut filled) = (numbers.as_chunks::<64>(), out.len());
    out.resize(filled + count_ones(words) + 72, 0);
    for (numbers, word) in whole.iter().zip(words) {
        let room: &mut [u32; 72] = out[filled..].first_chunk_mut().expect("there is slack");
        let mut found = 0;
        for (&step, bits) in numbers.as_chunks().0.iter().zip(steps_of(*word, 64)) {
            room[found % 64..][..STEP].copy_from_slice(&squeeze(step, bits));
            found += bits.count_ones() as usize;
        }
        filled += found;
    }
    out.truncate(filled);
    out.extend(ones(words.get(whole.len()..).unwrap_or_default()).filter_map(|place| rest.get(place)));
}

/// A selection that tells at once how many of its lines come before any other.
#[derive(Clone, Debug)]
pub struct Ranked {
    lines: Selection,
    before_word: Vec<u32>,
}

impl Ranked {
    pub fn new(lines: Selection) -> Ranked {
        let mut count = 0;
        let before = |word: &u64| {
            count += word.count_ones();
            count - word.count_ones()
        };
        Ranked { before_word: lines.held_words().iter().map(before).collect(), lines }
    }

    /// How many lines before this one are selected.
    #[inline]
    pub fn before(&self, line: usize) -> usize {
        let bit = self.lines.bit_of(line);
        match self.before_word.get(bit / 64).zip(self.lines.held_words().get(bit / 64)) {
            Some((before, word)) => (before + (word & ((1 << (bit % 64)) - 1)).count_ones()) as usize,
            None => self.lines.count(),
        }
    }

    /// Takes each selected line to begin a run. `values` has one for each of `lines`, and `visit` is shown each with the
    /// number of its line's run. Lines past the end are in the last.
    #[inline(always)]
    pub fn with_runs<T>(&self, lines: &Selection, mut values: &mut [T], visit: impl Fn(&mut T, usize)) {
        assert!(self.lines.contains(0) && self.before_word.len() == self.lines.len().div_ceil(64));
        let firsts = self.lines.words();
        for (block, words) in lines.blocks() {
            for (index, &(mut word)) in (block * BLOCK_WORDS..).zip(words) {
                let before = self.before_word.get(index).map_or(self.lines.count(), |&it| it as usize);
                let firsts = firsts.get(index).copied().unwrap_or(0);
                for value in values.split_off_mut(..word.count_ones() as usize).expect("each line has one") {
                    let rest = word & word.wrapping_sub(1);
                    visit(value, before + (firsts & (word ^ word.wrapping_sub(1))).count_ones() as usize - 1);
                    word = rest;
                }
            }
        }
    }

    /// Takes each selected line to begin a run, which lasts until the next. Returns the lines of the `chosen` runs.
    pub fn runs(&self, chosen: &Selection) -> Selection {
        let mut last = 0;
        let change = |&word: &u64| word ^ (word << 1 | std::mem::replace(&mut last, word) >> 63);
        let mut changes = self.lines.clone();
        changes.narrow(&Vec::from_iter(chosen.words().iter().map(change)));
        // A line is chosen if there have been an odd number of changes up to it.
        let mut is_on = 0;
        let fill = |&word: &u64| {
            let filled = (0..6).fold(word, |word, step| word ^ word << (1 << step)) ^ is_on;
            is_on = (filled as i64 >> 63) as u64;
            filled
        };
        Selection::from_words(changes.words().iter().map(fill).collect(), changes.len())
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn they_agree_with_plain_loops(draws in proptest::collection::vec((0..40u8, proptest::bool::ANY), 0..700), under in 0..41u8) {
        let plain = Vec::from_iter((0..draws.len() as u32).filter(|&line| draws[line as usize].0 < under));
        let bits = bits_where(&draws, |(draw, _)| draw < under);
        assert_eq!(places(&bits), plain);
        let mut picked = vec![7];
        pick(&Vec::from_iter(0..draws.len() as u32), &bits, &mut picked);
        assert_eq!(picked[1..], plain);
        let (ranked, mut chosen) = (Ranked::new(Selection::from_words(bits, draws.len())), Selection::none(plain.len()));
        (0..plain.len()).filter(|&run| draws[run].1).for_each(|run| chosen.set(run));
        let runs = ranked.runs(&chosen);
        if plain.first() == Some(&0) {
            let lines = Selection::from_words(bits_where(&draws.repeat(2), |(_, on)| on), 2 * draws.len());
            let mut numbers = vec![0; lines.count()];
            ranked.with_runs(&lines, &mut numbers, |number, run| *number = run);
            assert!(numbers.into_iter().eq(lines.ones().map(|line| ranked.before(line + 1) - 1)));
        }
        for line in 0..draws.len() {
            let begun = plain.partition_point(|&first| first as usize <= line);
            assert_eq!(ranked.before(line + 1), begun);
            assert_eq!(runs.contains(line), begun > 0 && chosen.contains(begun - 1));
        }
    }
}
