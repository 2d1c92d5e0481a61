//! The keys that a task has picked out by their seeds, each with a number.
//!
//! Unequal keys can share a seed. So the rows that are given a number are compared with its key, and if one differs the
//! roster is *spoilt*, and the task is done without screening. A lone number or IPv4 address is its own seed.

use std::sync::Arc;

use expr::Expr;
use hashbrown::HashMap;
use layout::Table;

use super::seeds::{NULL, Seeder, Shown};
use crate::kernel::group::{Column, Witness};
use crate::{Batch, Error, Keys, Result};

/// The number of the rows that have none.
pub(super) const NOBODY: u32 = 0;

pub(super) struct Roster {
    seeder: Seeder,
    witness: Witness,
    numbers: HashMap<i64, u32>,
    /// By number.
    pub seeds: Vec<i64>,
    columns: Vec<Listed>,
    pub is_spoilt: bool,
}

struct Listed {
    is_text: bool,
    /// By number.
    words: Vec<i64>,
}

impl Roster {
    pub fn new(keys: &[Expr], table: &Arc<Table>) -> Result<Self> {
        Ok(Self {
            seeder: Seeder::new(keys, table)?,
            witness: Witness::default(),
            numbers: HashMap::new(),
            seeds: vec![0],
            columns: keys.iter().map(|key| Listed { is_text: key.ty.is_text(), words: vec![0] }).collect(),
            // The word of a wide number does not say whether it is a name.
            is_spoilt: keys.is_empty() || keys.iter().any(|key| !key.ty.fits_word() && !key.ty.is_text()),
        })
    }

    /// Above every number.
    pub fn len(&self) -> usize {
        self.seeds.len()
    }

    pub fn bytes(&self) -> usize {
        let words = size_of_val(&self.seeds[..]) * (1 + self.columns.len());
        words + self.numbers.allocation_size() + self.witness.bytes()
    }

    pub fn text_bytes(&self) -> usize {
        self.witness.heap.bytes()
    }

    /// Each batch must be [checked](Self::check) before the next is shown.
    pub fn show<'b>(&mut self, batch: &'b Batch) -> Result<Shown<'b>> {
        let shown = self.seeder.show(batch, &mut self.witness)?;
        self.is_spoilt |= shown.confounds_null;
        Ok(shown)
    }

    /// The number of a row's key, which may be a new one.
    pub fn enter(&mut self, shown: &Shown, row: usize) -> u32 {
        let seed = shown.seeds()[row];
        let number = *self.numbers.entry(seed).or_insert_with(|| {
            for (listed, words) in self.columns.iter_mut().zip(&shown.columns) {
                listed.words.push(words[row]);
                if listed.is_name(words[row]) {
                    self.witness.keep(words[row]);
                }
            }
            self.seeds.push(seed);
            self.seeds.len() as u32 - 1
        });
        self.is_spoilt |= self.differs(shown, row, number);
        number
    }

    /// `seated` gives the rows that were given a number but not entered, each with that number.
    pub fn check<I: Iterator<Item = (usize, u32)>>(&mut self, shown: &Shown, seated: impl FnOnce() -> I) {
        self.is_spoilt |= !self.witness.check(NULL);
        if self.columns.len() > 1 {
            self.is_spoilt |= seated().any(|(row, number)| self.differs(shown, row, number));
        }
    }

    /// Of a row with that key's seed, which with the other words settles the first.
    #[inline]
    fn differs(&self, shown: &Shown, row: usize, number: u32) -> bool {
        let mut columns = self.columns.iter().zip(&shown.columns).skip(1);
        columns.any(|(listed, words)| listed.words[number as usize] != words[row])
    }

    pub fn keys(&self, numbers: &[u32]) -> Result<Keys> {
        let column = |listed: &Listed| {
            let mut column = Column::default();
            for word in numbers.iter().map(|&number| listed.words[number as usize]) {
                let word = match listed.is_name(word) {
                    true => Some(column.heap.push(self.witness.string(word).ok_or(Error::Mismatch)?)),
                    false => (word != NULL).then_some(word),
                };
                column.push(word);
            }
            Ok(column)
        };
        Ok(Keys::new(numbers.len(), self.columns.iter().map(column).collect::<Result<_>>()?))
    }
}

impl Listed {
    fn is_name(&self, word: i64) -> bool {
        self.is_text && word != NULL && !Witness::is_address(word)
    }
}
