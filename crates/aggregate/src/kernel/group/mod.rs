//! Turns rows into group numbers, and remembers each group's key.

mod heap;
mod index;
mod keys;
mod numberer;
mod witness;

use std::sync::Arc;

use expr::words::Words;
use expr::{Expr, ValueType};
use layout::Table;
use serde::{Deserialize, Serialize};

pub(crate) use self::heap::{Hasher, Heap, Interner, Namer};
pub use self::keys::Keys;
pub(crate) use self::keys::{ANSWER_BYTES, Column, Fingerprints, Union};
pub(crate) use self::numberer::Numberer;
pub(crate) use self::witness::Witness;
use crate::kernel::batch::{Program, repeat_runs};
use crate::{Batch, Result};

/// The table of so many groups stays in the cache.
const ERA_GROUPS: usize = 12_000;

/// Which keys a task may give several numbers, to keep its table small.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repeats {
    Never,
    Rare,
    /// Those of a bucket of time that the rows have left. Rows are mostly in order of time, so few of those come back.
    OfPastTimes,
}

/// The rows since a grouper last forgot its groups.
struct Era {
    /// The place of the key that is a bucket of time, and the number that it had in the first of those rows.
    key: usize,
    bucket: i64,
    earlier_groups: usize,
}

pub struct Grouper {
    keys: Vec<Key>,
    numberer: Numberer,
    /// If the only key is a column of labels: the numbers of the tags met so far, or `u32::MAX`. Its length is a power
    /// of two.
    by_tag: Vec<u32>,
    era: Option<Era>,
}

struct Key {
    program: Program,
    interner: Interner,
    /// Buckets of time are few but far apart. Beside other keys they are first numbered alone, so
    /// that they take only a few bits of the packed word.
    buckets: Option<Numberer>,
}

impl Grouper {
    pub fn new(keys: &[Expr], table: &Arc<Table>) -> Result<Self> {
        let key = |expr: &Expr| {
            let buckets = (keys.len() > 1 && expr.ty == ValueType::Timestamp).then(|| Numberer::new(1));
            Ok(Key { program: Program::new(expr, table)?, interner: Interner::default(), buckets })
        };
        let (numberer, by_tag) = (Numberer::new(keys.len()), vec![u32::MAX]);
        Ok(Self { keys: keys.iter().map(key).collect::<Result<_>>()?, numberer, by_tag, era: None })
    }

    /// See [`Ask::lets_keys_repeat`](crate::Ask::lets_keys_repeat).
    pub fn repeating(mut self, may_repeat: Repeats) -> Self {
        if may_repeat == Repeats::OfPastTimes {
            let key = self.keys.iter().position(|key| key.buckets.is_some());
            self.era = key.map(|key| Era { key, bucket: 0, earlier_groups: 0 });
        } else if may_repeat == Repeats::Rare {
            self.numberer.may_repeat = true;
            self.keys.iter_mut().for_each(|key| key.interner = Interner::forgetful());
        }
        self
    }

    /// Gives the first numbers to these distinct values of a lone integer key.
    pub(crate) fn begin_with(&mut self, words: &[i64]) {
        self.numberer.number(&[Words::dense(words)], words.len(), &mut Vec::new());
    }

    /// Appends each row's group number. Numbers are dense, and given in order of first sight.
    pub fn number(&mut self, batch: &Batch, numbers: &mut Vec<u32>) -> Result<()> {
        match &mut self.keys[..] {
            [] => numbers.resize(numbers.len() + batch.rows, 0),
            [Key { program, interner, .. }] => {
                let (start, tags) = (numbers.len(), program.label_tags(batch)?);
                if let Some((tags, bound)) = tags {
                    self.by_tag.resize(self.by_tag.len().max(bound), u32::MAX);
                    let known = &self.by_tag[..bound];
                    numbers.extend(tags.iter().map(move |&tag| known[tag as usize & (bound - 1)]));
                    if numbers[start..].iter().copied().fold(0, u32::max) < u32::MAX {
                        return Ok(());
                    }
                    numbers.truncate(start);
                }
                number_by(program, interner, &mut self.numberer, batch, numbers)?;
                for (&tag, &number) in tags.unwrap_or_default().0.iter().zip(&numbers[start..]) {
                    self.by_tag[tag as usize] = number;
                }
            }
            keys => {
                let columns = keys.iter_mut().map(|key| key.words(batch)).collect::<Result<Vec<_>>>()?;
                if let Some(era) = &mut self.era {
                    era.end_if_past(&columns[era.key].values, &mut self.numberer);
                }
                self.numberer.number(&columns, batch.rows, numbers);
            }
        }
        Ok(())
    }

    /// With no keys there is always one group.
    pub fn len(&self) -> usize {
        if self.keys.is_empty() { 1 } else { self.numberer.len() }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn bytes(&self) -> usize {
        let of_key = |key: &Key| key.interner.bytes() + key.buckets.as_ref().map_or(0, Numberer::bytes);
        self.numberer.bytes() + self.keys.iter().map(of_key).sum::<usize>()
    }

    /// The larger hash tables that so many more `rows` can make it allocate. As a rule there are none.
    pub fn bytes_to_come(&self, rows: usize) -> usize {
        let of_key = |key: &Key| {
            key.interner.bytes_to_come(rows) + key.buckets.as_ref().map_or(0, |it| it.bytes_to_come(rows))
        };
        self.numberer.bytes_to_come(rows) + self.keys.iter().map(of_key).sum::<usize>()
    }

    /// The part of [`Self::bytes`] that is strings.
    pub fn text_bytes(&self) -> usize {
        self.keys.iter().map(|key| key.interner.heap.bytes()).sum()
    }

    pub fn finish(self) -> Result<Keys> {
        if self.keys.is_empty() {
            return Ok(Keys::none());
        }
        let mut keys = self.numberer.finish();
        keys.repeats |= self.keys.iter().any(|key| key.interner.has_forgotten());
        for (column, key) in keys.columns.iter_mut().zip(self.keys) {
            column.heap = key.interner.heap;
            if let Some(buckets) = key.buckets {
                let numbers: Vec<u32> = column.words.iter().map(|&number| number as u32).collect();
                *column = buckets.finish().columns[0].take(&numbers);
            }
        }
        Ok(keys)
    }
}

impl Era {
    /// Before a batch of rows that have these `buckets`.
    fn end_if_past(&mut self, buckets: &[i64], numberer: &mut Numberer) {
        if numberer.len() - self.earlier_groups >= ERA_GROUPS
            && let Some(&first) = buckets.first().filter(|_| !buckets.contains(&self.bucket))
        {
            numberer.forget(ERA_GROUPS);
            (self.bucket, self.earlier_groups) = (first, numberer.len());
        }
    }
}

impl Key {
    fn words<'b>(&mut self, batch: &'b Batch) -> Result<Words<'b>> {
        let Some(buckets) = &mut self.buckets else {
            return self.program.words(batch, &mut self.interner);
        };
        let mut numbers = Vec::new();
        number_by(&mut self.program, &mut self.interner, buckets, batch, &mut numbers)?;
        Ok(Words::dense(numbers.into_iter().map(i64::from).collect::<Vec<_>>()))
    }
}

fn number_by(
    program: &mut Program,
    interner: &mut Interner,
    numberer: &mut Numberer,
    batch: &Batch,
    numbers: &mut Vec<u32>,
) -> Result<()> {
    if let Some((words, ends)) = program.runs(batch)? {
        let mut of_runs = Vec::new();
        numberer.number(&[words], ends.len(), &mut of_runs);
        repeat_runs(of_runs, ends, numbers);
    } else {
        numberer.number(&[program.words(batch, interner)?], batch.rows, numbers);
    }
    Ok(())
}
