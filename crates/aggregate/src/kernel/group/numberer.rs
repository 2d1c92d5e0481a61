//! Gives each distinct tuple of words a dense number, in order of first sight.
//!
//! The tuples are packed into one word when their ranges allow. That word indexes an array if it is
//! short, and a hash table if not; only tuples wider than a word are compared field by field. The
//! ranges are learnt from the data, and a value outside them causes a new packing.

use std::borrow::Cow;

use expr::words::{Words, span};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use itertools::Itertools;

use super::index::WordIndex;
use super::keys::{Column, Keys};
use crate::kernel::words::mix;

/// An array of 4 MiB, or twice that for many groups.
const MOST_DIRECT_BITS: u32 = 21;
/// So many cells of an array may be cleared for each row, before a hash table is cheaper.
const CELLS_PER_ROW: usize = 16;
/// After so many packings a field must also double, so that drifting keys cannot cause many more.
const TIGHT_PACKINGS: usize = 4;

pub(crate) struct Numberer {
    columns: Vec<Column>,
    len: usize,
    fields: Vec<Field>,
    index: Index,
    packings: usize,
    rows_seen: usize,
    /// About how many numbers it will give, if that is known. It spares a hash table the growing.
    pub expected: usize,
    /// A tuple may be given several numbers, where that is quicker.
    pub may_repeat: bool,
    repeats: bool,
}

enum Index {
    Packed(WordIndex),
    /// A group's number, and its hash.
    Tuples(HashTable<(u32, u32)>),
}

/// Holds `base` and the `2^bits - 1` words after it, wrapping around; and NULL, in one more bit.
#[derive(Clone, Copy, Default)]
struct Field {
    base: i64,
    bits: u32,
    nullable: bool,
}

impl Field {
    fn width(self) -> u32 {
        self.bits + u32::from(self.nullable)
    }

    /// Shifts the column in at the low end of `packed`, and says whether it fitted.
    fn pack(self, column: &Words, packed: &mut [u64]) -> bool {
        let (mut seen, width) = (0, self.width());
        let rows =
            packed.iter_mut().zip(column.values.iter().map(|word| word.wrapping_sub(self.base) as u64));
        match &column.nulls {
            None => rows.for_each(|(packed, code)| {
                seen |= code;
                *packed = packed.wrapping_shl(width) | code;
            }),
            Some(_) if !self.nullable => return false,
            Some(nulls) => rows.zip(nulls).for_each(|((packed, code), valid)| {
                let code = code & u64::from(valid).wrapping_neg();
                seen |= code;
                *packed = packed.wrapping_shl(width) | code | u64::from(!valid) << self.bits;
            }),
        }
        seen.unbounded_shr(self.bits) == 0
    }

    fn widen(&mut self, columns: [&Words; 2], must_grow: bool) {
        self.nullable |= columns.iter().any(|column| column.nulls.is_some());
        let ends = columns.into_iter().filter_map(|column| match &column.nulls {
            None => span(&column.values),
            Some(nulls) => span(&nulls.valid_indices().map(|row| column.values[row]).collect::<Vec<_>>()),
        });
        let Some((lo, hi)) = ends.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))) else { return };
        let (range, most) = (hi.abs_diff(lo), |bits: u32| u64::MAX.unbounded_shr(64 - bits));
        if most(self.bits).checked_sub(range).is_some_and(|room| lo.wrapping_sub(self.base) as u64 <= room) {
            return;
        }
        self.bits = (64 - range.leading_zeros()).max(self.bits + u32::from(must_grow)).min(64);
        // Most keys count up from zero or down from it; others may spread either way.
        let room = most(self.bits) - range;
        self.base = match (lo, hi) {
            (0.., _) if lo as u64 <= room => 0,
            (_, ..0) if !hi as u64 <= room => !most(self.bits) as i64,
            _ => lo.wrapping_sub((room / 2) as i64),
        };
    }
}

impl Numberer {
    pub fn new(columns: usize) -> Self {
        Self {
            columns: vec![Column::default(); columns],
            len: 0,
            fields: vec![Field::default(); columns],
            index: Index::Packed(WordIndex::direct(0)),
            packings: 0,
            rows_seen: 0,
            expected: 0,
            may_repeat: false,
            repeats: false,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it finds its tuples by hashing, and not in an array.
    pub fn is_hashed(&self) -> bool {
        !matches!(&self.index, Index::Packed(index) if index.is_direct())
    }

    pub fn bytes(&self) -> usize {
        let index = match &self.index {
            Index::Packed(index) => index.bytes(),
            Index::Tuples(table) => table.allocation_size(),
        };
        index + self.columns.iter().map(Column::bytes).sum::<usize>()
    }

    /// See [`WordIndex::bytes_to_come`].
    pub fn bytes_to_come(&self, more: usize) -> usize {
        match &self.index {
            Index::Packed(index) => index.bytes_to_come(more),
            Index::Tuples(table) if table.len() + more > table.capacity() => 2 * table.allocation_size(),
            Index::Tuples(_) => 0,
        }
    }

    pub fn finish(mut self) -> Keys {
        // They may be kept for later rounds, and are weighed by their length.
        self.columns.iter_mut().for_each(|column| column.words.shrink_to_fit());
        let mut keys = Keys::new(self.len, self.columns);
        keys.repeats = self.repeats;
        keys
    }

    /// From now on, the tuples so far get new numbers if they come again. It makes room for so many `more`.
    pub fn forget(&mut self, more: usize) {
        match &mut self.index {
            Index::Packed(index) if index.is_direct() => return,
            Index::Packed(index) => *index = WordIndex::hashed_for(more).after(self.len as u32),
            Index::Tuples(table) => *table = HashTable::with_capacity(more),
        }
        self.repeats = true;
    }

    /// Before the first rows, shows it some that will come in `column`. That spares it a packing for each.
    pub fn foresee<'a>(&mut self, column: usize, parts: impl Iterator<Item = &'a Column>) {
        let (field, mut ends) = (&mut self.fields[column], Vec::new());
        for part in parts {
            field.nullable |= !part.nulls.is_empty();
            // The zeros that stand for NULL would stretch the range.
            let present = part.words.iter().copied().filter(|&word| word != 0);
            let span = if part.nulls.is_empty() { span(&part.words) } else { present.minmax().into_option() };
            ends.extend(span.into_iter().flat_map(<[i64; 2]>::from));
        }
        let ends = Words::dense(ends);
        field.widen([&ends, &ends], false);
    }

    /// Appends each row's number to `numbers`.
    pub fn number(&mut self, columns: &[Words], rows: usize, numbers: &mut Vec<u32>) {
        assert!(
            columns.len() == self.fields.len() && columns.iter().all(|column| column.values.len() == rows)
        );
        self.rows_seen += rows;
        if matches!(&self.index, Index::Packed(index) if !index.is_direct()) && self.suits_array() {
            self.reindex();
        }
        while let Index::Packed(index) = &mut self.index {
            if let Some(packed) = pack(&self.fields, columns, rows) {
                let fresh = index.number(&packed, numbers);
                self.len += fresh.len();
                self.repeats |= index.has_forgotten;
                for (kept, column) in self.columns.iter_mut().zip(columns) {
                    match column.nulls {
                        None => kept.words.extend(fresh.iter().map(|&row| column.values[row as usize])),
                        Some(_) => fresh.iter().for_each(|&row| kept.push(column.get(row as usize))),
                    }
                }
                return;
            }
            self.packings += 1;
            for ((field, kept), column) in self.fields.iter_mut().zip(&self.columns).zip(columns) {
                field.widen([&kept.view(), column], self.packings > TIGHT_PACKINGS);
            }
            self.reindex();
        }
        self.number_tuples(columns, rows, numbers);
    }

    fn width(&self) -> u32 {
        self.fields.iter().map(|field| field.width()).sum()
    }

    fn suits_array(&self) -> bool {
        self.width() <= MOST_DIRECT_BITS
            && 1 << self.width() <= (self.rows_seen.max(self.expected) * CELLS_PER_ROW).max(1024)
    }

    pub(super) fn reindex(&mut self) {
        // The old table goes before the new one is made.
        self.index = Index::Tuples(HashTable::new());
        let kept: Vec<Words> = self.columns.iter().map(Column::view).collect();
        self.index = if self.width() <= 64 {
            let mut index = match self.suits_array() {
                true => WordIndex::direct(self.width()),
                false if self.may_repeat || self.repeats => WordIndex::hashed(),
                false => WordIndex::hashed_for(self.expected.max(self.len)),
            };
            if self.repeats {
                index = index.after(self.len as u32);
            } else {
                let packed = pack(&self.fields, &kept, self.len).expect("the fields hold all that was seen");
                index.number(&packed, &mut Vec::new());
            }
            index.may_forget = self.may_repeat && self.width() > MOST_DIRECT_BITS;
            Index::Packed(index)
        } else {
            let mut table = HashTable::with_capacity(self.len);
            for (number, hash) in (0..).zip(tuple_hashes(&kept, self.len)) {
                table.insert_unique(spread(hash), (number, hash), |&(_, hash)| spread(hash));
            }
            Index::Tuples(table)
        };
    }

    fn number_tuples(&mut self, columns: &[Words], rows: usize, numbers: &mut Vec<u32>) {
        let Index::Tuples(table) = &mut self.index else { unreachable!("packed rows were numbered already") };
        for (row, hash) in tuple_hashes(columns, rows).into_iter().enumerate() {
            let is_it = |&(number, its): &(u32, u32)| {
                its == hash
                    && self.columns.iter().zip(columns).all(|(kept, column)| {
                        let word = kept.words[number as usize];
                        let is_null = word == 0 && kept.nulls.binary_search(&number).is_ok();
                        column.get(row) == (!is_null).then_some(word)
                    })
            };
            numbers.push(match table.entry(spread(hash), is_it, |&(_, hash)| spread(hash)) {
                Entry::Occupied(known) => known.get().0,
                Entry::Vacant(free) => {
                    self.columns
                        .iter_mut()
                        .zip(columns)
                        .for_each(|(kept, column)| kept.push(column.get(row)));
                    self.len += 1;
                    free.insert((self.len as u32 - 1, hash)).get().0
                }
            });
        }
    }
}

/// A lone column that counts from zero is packed as it is, and so is not copied.
fn pack<'w>(fields: &[Field], columns: &'w [Words], rows: usize) -> Option<Cow<'w, [u64]>> {
    if let ([field], [Words { values, nulls: None }]) = (fields, columns) {
        let packed: Cow<[u64]> = match field.base {
            0 => Cow::Borrowed(bytemuck::cast_slice(values)),
            base => values.iter().map(|word| word.wrapping_sub(base) as u64).collect(),
        };
        return (packed.iter().fold(0, |seen, code| seen | code).unbounded_shr(field.bits) == 0)
            .then_some(packed);
    }
    let mut packed = vec![0; rows];
    fields.iter().zip(columns).all(|(field, column)| field.pack(column, &mut packed)).then_some(packed.into())
}

fn tuple_hashes(columns: &[Words], rows: usize) -> Vec<u32> {
    let mut hashes = vec![0; rows];
    for column in columns {
        for (row, hash) in hashes.iter_mut().enumerate() {
            *hash = mix(*hash ^ column.get(row).unwrap_or(i64::MIN) as u64);
        }
    }
    hashes.into_iter().map(|hash| hash as u32).collect()
}

/// Tables keep 32 bits of each hash, to grow without reading the keys, and look at both ends of 64.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
