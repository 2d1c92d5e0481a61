//! Tells the rows whose values are new from those whose values have been seen, cheaply and without printing a string.
//!
//! It may forget a value, and call it new again. That keeps its tables in the cache.

use expr::AddressBits;
use expr::words::Words;
use layout::{HOUR, MINUTE, TextKey, Texts, Values};

use super::group::{Heap, Interner, Namer, Numberer};
use super::text::{FIRST_IPV4, IPV6, marked, stored};
use super::words::indices;
use crate::{Error, Result};

/// How much of a column matters.
#[derive(Clone, Copy)]
pub(crate) enum Seen {
    /// These bits of addresses, and all of other strings.
    Texts(AddressBits),
    /// Buckets of time of this width.
    Buckets(i64),
    Words,
}

pub(crate) struct Sightings {
    numberer: Numberer,
    texts: Interner,
}

impl Sightings {
    pub fn new(columns: usize) -> Self {
        let mut numberer = Numberer::new(columns);
        numberer.may_repeat = true;
        Self { numberer, texts: Interner::forgetful() }
    }

    pub fn bytes(&self) -> usize {
        self.numberer.bytes() + self.texts.bytes()
    }

    /// Equal only where as much of the values as is `seen` is equal.
    pub fn words<'v>(&mut self, values: &'v Values, seen: Seen) -> Result<Words<'v>> {
        let words = match (values, seen) {
            (Values::Texts(texts), Seen::Texts(bits)) => self.words_of_texts(texts, bits).into(),
            (Values::Words { values, .. }, Seen::Buckets(width)) => {
                // Division by a constant is a multiplication.
                match width {
                    HOUR => values.iter().map(|time| time.div_euclid(HOUR)).collect(),
                    MINUTE => values.iter().map(|time| time.div_euclid(MINUTE)).collect(),
                    _ => values.iter().map(|time| time.div_euclid(width)).collect(),
                }
            }
            (Values::Words { values, .. }, Seen::Words) => values.into(),
            _ => return Err(Error::Mismatch),
        };
        Ok(Words { values: words, nulls: values.nulls().cloned() })
    }

    /// Each row's number, and the rows that were the first with theirs. Those count on from the earlier numbers.
    pub fn number(&mut self, columns: &[Words], rows: usize) -> (Vec<u32>, Vec<usize>) {
        let (first, mut numbers, mut fresh) = (self.numberer.len(), Vec::new(), Vec::new());
        self.numberer.number(columns, rows, &mut numbers);
        if self.numberer.len() > first {
            for row in indices(&numbers, |number| number >= first as u32).into_iter().map(|row| row as usize)
            {
                if numbers[row] as usize == first + fresh.len() {
                    fresh.push(row);
                }
            }
        }
        assert_eq!(first + fresh.len(), self.numberer.len(), "numbers come in order of first sight");
        (numbers, fresh)
    }

    fn words_of_texts(&mut self, texts: &Texts, bits: AddressBits) -> Vec<i64> {
        let (first_ipv4, mask, shift) = (*FIRST_IPV4, i64::from(bits.ipv4), bits.ipv4.trailing_zeros());
        let word = |&tag: &i64| {
            let address = first_ipv4 + ((tag.wrapping_sub(first_ipv4) & mask) >> shift);
            if tag >= first_ipv4 { address } else { tag }
        };
        let mut words = Vec::from_iter(texts.tags().iter().map(word));
        if texts.is_all_tags() {
            return words;
        }
        let on_heap = indices(texts.tags(), |tag| tag < 0);
        let masked = |octets: &[u8; 16]| marked(&(u128::from_be_bytes(*octets) & bits.ipv6).to_be_bytes());
        let names = if on_heap.iter().all(|&row| words[row as usize] == IPV6.tag()) {
            self.texts.names_of_records(texts.heap().as_chunks().0.iter().map(masked).collect())
        } else {
            let mut heap = Heap::default();
            for &row in &on_heap {
                match stored(texts, row as usize) {
                    TextKey::Ipv6(octets) => heap.push(&masked(&octets)),
                    TextKey::Opaque(bytes) => heap.push(bytes),
                    TextKey::Tag(_) => unreachable!("its tag is negative"),
                };
            }
            self.texts.names(&heap)
        };
        on_heap.iter().zip(names).for_each(|(&row, name)| words[row as usize] = name);
        words
    }
}
