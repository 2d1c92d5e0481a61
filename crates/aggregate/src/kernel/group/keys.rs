//! The keys of some groups, by column, in a form that needs no table to understand.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, Decimal128Array, IntervalMonthDayNanoArray, StringBuilder};
use arrow::buffer::NullBuffer;
use expr::words::{Words, flip};
use expr::{Expr, Interval, ValueType, conform, logical};
use serde::{Deserialize, Serialize};

use super::heap::{Hasher, Heap, Interner};
use super::numberer::Numberer;
use crate::kernel::text;
use crate::kernel::words::{indices, mix, named_words, reorder, wide};
use crate::{Error, Result};

/// The most that the finished groups may take. Joining their pages doubles it for one column.
pub(crate) const ANSWER_BYTES: usize = 64 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Column {
    /// Zero for NULL.
    #[serde(with = "crate::wire")]
    pub words: Vec<i64>,
    /// The rows that are NULL, in order.
    #[serde(with = "crate::wire")]
    pub nulls: Vec<u32>,
    pub heap: Heap,
}

impl Column {
    #[inline]
    pub fn push(&mut self, word: Option<i64>) {
        if word.is_none() {
            self.nulls.push(self.words.len() as u32);
        }
        self.words.push(word.unwrap_or(0));
    }

    pub fn view(&self) -> Words<'_> {
        let nulls = (!self.nulls.is_empty()).then(|| {
            let mut valid = vec![true; self.words.len()];
            self.nulls.iter().for_each(|&row| valid[row as usize] = false);
            NullBuffer::from(valid)
        });
        Words { values: Cow::Borrowed(&self.words), nulls }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.words[..]) + size_of_val(&self.nulls[..]) + self.heap.bytes()
    }

    /// What its strings take once each row has its own copy.
    pub fn named_bytes(&self) -> usize {
        let words = if self.heap.is_empty() { &[] } else { &self.words[..] };
        words.iter().filter_map(|&word| self.heap.get(word)).map(<[u8]>::len).sum()
    }

    /// Each of its words once, and each row's number among those.
    pub fn distinct(&self) -> (Self, Vec<u32>) {
        let (mut numberer, mut numbers) = (Numberer::new(1), Vec::new());
        numberer.number(&[self.view()], self.words.len(), &mut numbers);
        (Self { heap: self.heap.clone(), ..numberer.finish().columns.swap_remove(0) }, numbers)
    }

    /// Takes along only the part of the heap that the rows name.
    pub fn take(&self, rows: &[u32]) -> Self {
        let words = Words::dense(&self.words[..]).take(rows).values.into_owned();
        let mut taken = Self { nulls: self.nulls_among(&words, rows), words, heap: Heap::default() };
        if !self.heap.is_empty() {
            let mut named = indices(&taken.words, |word| word < 0);
            named.retain(|&row| (!taken.words[row as usize] as usize) < self.heap.len());
            let words = Vec::from_iter(named.iter().map(|&row| !taken.words[row as usize]));
            let (mut numberer, mut numbers) = (Numberer::new(1), Vec::new());
            numberer.expected = words.len().min(self.heap.len());
            numberer.number(&[Words::dense(words)], named.len(), &mut numbers);
            taken.heap = self.heap.take(&numberer.finish().columns[0].words);
            named
                .iter()
                .zip(numbers)
                .for_each(|(&row, number)| taken.words[row as usize] = !i64::from(number));
        }
        taken
    }

    /// See [`reorder`].
    pub fn reorder(&mut self, order: &[u32]) {
        reorder(&mut self.words, order);
        self.nulls = self.nulls_among(&self.words, order);
    }

    /// Which of some `rows`, whose `words` these are, are NULL.
    fn nulls_among(&self, words: &[i64], rows: &[u32]) -> Vec<u32> {
        let mut nulls = if self.nulls.is_empty() { Vec::new() } else { indices(words, |word| word == 0) };
        nulls.retain(|&row| self.nulls.binary_search(&rows[row as usize]).is_ok());
        nulls
    }

    /// Folds the values of the rows from `first` on into their hashes.
    pub fn hash_into(&self, first: usize, hashes: &mut [u64]) {
        let rows = first..first + hashes.len();
        let nulls = self.nulls[self.nulls.partition_point(|&row| (row as usize) < first)..].iter();
        for row in nulls.map(|&row| row as usize).take_while(|row| rows.contains(row)) {
            hashes[row - first] ^= mix(1);
        }
        let mut words = Cow::Borrowed(self.words.get(rows).unwrap_or_default());
        if !self.heap.is_empty() {
            let words = words.to_mut();
            for row in indices(words, |word| word < 0) {
                let word = &mut words[row as usize];
                *word = Hasher::name(self.heap.get(*word).unwrap_or_default());
            }
        }
        hashes.iter_mut().zip(&*words).for_each(|(hash, &word)| *hash = mix(*hash ^ word as u64));
    }

    pub fn to_arrow(&self, ty: ValueType) -> Result<ArrayRef> {
        let mut words = self.view();
        let wides =
            || self.words.iter().map(|&word| wide(word, self.heap.get(word))).collect::<Result<Vec<_>>>();
        Ok(match ty {
            _ if ty.is_text() => {
                let mut texts = StringBuilder::with_capacity(self.words.len(), 0);
                for word in (0..self.words.len()).map(|row| words.get(row)) {
                    word.map(|word| text::print(word, self.heap.get(word), &mut texts)).transpose()?;
                    texts.append_option(word.map(|_| ""));
                }
                logical(&(Arc::new(texts.finish()) as _), ty)?
            }
            ValueType::Interval => {
                let spans = wides()?.into_iter().map(|micros| Interval::of_length(micros)?.arrow());
                Arc::new(IntervalMonthDayNanoArray::new(
                    spans.collect::<Result<Vec<_>>>()?.into(),
                    words.nulls,
                ))
            }
            _ if !ty.fits_word() => {
                Arc::new(Decimal128Array::new(wides()?.into(), words.nulls).with_data_type(ty.arrow()))
            }
            _ => {
                if ty == ValueType::Double {
                    words.values = self.words.iter().copied().map(flip).collect();
                }
                logical(&words.into_array(ty)?, ty)?
            }
        })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Keys {
    len: usize,
    pub(crate) columns: Vec<Column>,
    /// Several groups may have one key. Only a task's own partial is ever so.
    pub(crate) repeats: bool,
    #[serde(skip)]
    fingerprints: Fingerprints,
}

/// The top bits of many hashes, which are taken once. They rule out most of what any later round does not want.
#[derive(Clone, Debug, Default)]
pub(crate) struct Fingerprints(OnceLock<Box<[u16]>>);

impl Fingerprints {
    pub fn of(hash: u64) -> u16 {
        (hash >> 48) as u16
    }

    /// The greatest that has this one.
    pub fn last_hash(fingerprint: u16) -> u64 {
        u64::from(fingerprint) << 48 | u64::MAX >> 16
    }

    /// `hashes` is asked for few at a time, so that they stay in the cache.
    pub fn get(&self, len: usize, hashes: impl Fn(Range<usize>) -> Vec<u64>) -> &[u16] {
        const AT_ONCE: usize = 2048;
        self.0.get_or_init(|| {
            let mut all = Vec::with_capacity(len);
            for first in (0..len).step_by(AT_ONCE) {
                all.extend(hashes(first..len.min(first + AT_ONCE)).into_iter().map(Self::of));
            }
            all.into()
        })
    }
}

impl Keys {
    /// The one group of a job with no keys.
    pub fn none() -> Self {
        Self::new(1, Vec::new())
    }

    /// Groups rows whose `keys` have been evaluated already, and gives each row's group number.
    pub fn group(keys: &[Expr], values: &[ArrayRef], rows: usize) -> Result<(Self, Vec<u32>)> {
        if keys.len() != values.len() || values.iter().any(|array| array.len() != rows) {
            return Err(Error::Mismatch);
        }
        if keys.is_empty() {
            return Ok((Self::none(), vec![0; rows]));
        }
        let (mut union, mut columns, mut numbers) = (Union::new(keys.len()), Vec::new(), Vec::new());
        for ((key, array), interner) in keys.iter().zip(values).zip(&mut union.interners) {
            columns.push(named_words(&conform(array, key.ty)?, key.ty, interner)?);
        }
        union.numberer.number(&columns, rows, &mut numbers);
        Ok((union.finish(), numbers))
    }

    /// The values of `keys`, one array for each.
    pub fn to_arrays(&self, keys: &[Expr]) -> Result<Vec<ArrayRef>> {
        if keys.len() != self.columns.len() {
            return Err(Error::Mismatch);
        }
        // Many groups may share one long string, which each will now have a copy of.
        if self.named_bytes() > ANSWER_BYTES {
            return Err(Error::TooLarge);
        }
        self.columns.iter().zip(keys).map(|(column, key)| column.to_arrow(key.ty)).collect()
    }

    pub(crate) fn new(len: usize, columns: Vec<Column>) -> Self {
        Self { len, columns, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn bytes(&self) -> usize {
        self.columns.iter().map(Column::bytes).sum()
    }

    /// See [`Column::named_bytes`].
    pub(crate) fn named_bytes(&self) -> usize {
        self.columns.iter().map(Column::named_bytes).sum()
    }

    /// The keys of `len` groups, from parts that each have some of their columns, and say which.
    pub fn side_by_side(len: usize, parts: Vec<(&[usize], Keys)>) -> Option<Self> {
        let mut columns = Vec::new();
        for (places, part) in parts {
            (part.len == len && part.columns.len() == places.len()).then_some(())?;
            columns.extend(places.iter().zip(part.columns));
        }
        columns.sort_by_key(|&(&place, _)| place);
        Some(Self::new(len, columns.into_iter().map(|(_, column)| column).collect()))
    }

    pub fn take(&self, groups: &[u32]) -> Self {
        let columns = self.columns.iter().map(|column| column.take(groups)).collect();
        Self { repeats: self.repeats, ..Self::new(groups.len(), columns) }
    }

    /// See [`reorder`].
    pub(crate) fn reorder(&mut self, order: &[u32]) {
        self.columns.iter_mut().for_each(|column| column.reorder(order));
        self.fingerprints = Fingerprints::default();
    }

    /// For each group, a hash of its key that is the same on every peer.
    pub(crate) fn hashes(&self) -> Vec<u64> {
        self.hashes_of(0..self.len)
    }

    fn hashes_of(&self, groups: Range<usize>) -> Vec<u64> {
        let mut hashes = vec![0; groups.len()];
        self.columns.iter().for_each(|column| column.hash_into(groups.start, &mut hashes));
        hashes
    }

    pub(crate) fn fingerprints(&self) -> &[u16] {
        self.fingerprints.get(self.len, |groups| self.hashes_of(groups))
    }
}

/// Numbers the groups of several [`Keys`], so that equal keys get equal numbers.
pub(crate) struct Union {
    numberer: Numberer,
    interners: Vec<Interner>,
}

impl Union {
    pub fn new(columns: usize) -> Self {
        Self {
            numberer: Numberer::new(columns),
            interners: (0..columns).map(|_| Interner::default()).collect(),
        }
    }

    /// For parts with these many groups.
    pub fn expecting(mut self, lens: impl Iterator<Item = usize>) -> Self {
        let (all, most) = lens.fold((0, 0), |(all, most), len| (all + len, len.max(most)));
        self.numberer.expected = most.max(all / 4);
        self
    }

    /// For these `parts`, which have few keys in common.
    pub fn foreseeing(mut self, parts: &[&Keys]) -> Self {
        self.numberer.expected = parts.iter().map(|keys| keys.len).sum();
        for place in 0..self.interners.len() {
            // Strings will get other words.
            let columns =
                parts.iter().filter_map(|keys| keys.columns.get(place)).filter(|it| it.heap.is_empty());
            self.numberer.foresee(place, columns);
        }
        self.numberer.reindex();
        self
    }

    pub fn len(&self) -> usize {
        self.numberer.len()
    }

    pub fn number(&mut self, keys: &Keys) -> Result<Vec<u32>> {
        let is_sound = |column: &Column| {
            column.words.len() == keys.len && column.nulls.iter().all(|&row| (row as usize) < keys.len)
        };
        let most = if keys.columns.is_empty() { 1 } else { usize::MAX };
        if keys.columns.len() != self.interners.len() || keys.len > most || !keys.columns.iter().all(is_sound)
        {
            return Err(Error::Mismatch);
        }
        let mut columns = Vec::new();
        for (column, interner) in keys.columns.iter().zip(&mut self.interners) {
            let mut words = column.view();
            if !column.heap.is_empty() {
                column.heap.rename(words.values.to_mut(), interner);
            }
            columns.push(words);
        }
        let mut numbers = Vec::new();
        self.numberer.number(&columns, keys.len, &mut numbers);
        Ok(numbers)
    }

    pub fn finish(self) -> Keys {
        let mut keys = self.numberer.finish();
        keys.columns
            .iter_mut()
            .zip(self.interners)
            .for_each(|(column, interner)| column.heap = interner.heap);
        keys
    }
}
