//! Dictionaries of common strings, which are coded as small integers.
//!
//! Every peer sees them, so they admit only values seen many times. An id is never given to another string.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, RecordBatch};
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use crate::{ColumnId, Dictionary, Erasure, Snapshot, Table};

pub const MAX_LABELS: usize = 2048;
pub(crate) const MAX_LABEL_BYTES: usize = 120;
/// About what a label takes in memory, besides its text.
const LABEL_OVERHEAD: usize = 160;

/// A table's dictionaries. Clones share them until one changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels(BTreeMap<ColumnId, Arc<Dictionary>>);

impl Labels {
    pub fn of(&self, column: ColumnId) -> &Dictionary {
        static EMPTY: LazyLock<Dictionary> = LazyLock::new(Dictionary::default);
        self.0.get(&column).map_or(&*EMPTY, |dictionary| dictionary)
    }

    pub fn dictionaries(&self) -> impl Iterator<Item = (ColumnId, &Dictionary)> {
        self.0.iter().map(|(&column, dictionary)| (column, &**dictionary))
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.0.values().map(|dictionary| dictionary.bytes() + dictionary.len() * LABEL_OVERHEAD).sum()
    }

    /// Takes what one more label would need out of `room`, if it is there.
    pub fn charge(text: &str, room: &mut usize) -> bool {
        room.checked_sub(text.len() + LABEL_OVERHEAD).map(|left| *room = left).is_some()
    }

    /// Adds a label, unless it is known, unsuitable, or there is no room. Says whether it did.
    pub fn admit(&mut self, column: ColumnId, text: &str) -> bool {
        let admitted = self.of(column).would_admit(text);
        if admitted {
            Arc::make_mut(self.0.entry(column).or_default()).push_unsalted(text);
        }
        admitted
    }

    /// Admits labels whose texts no digest will tell of. Two histories must not have the same `salt`.
    pub fn admit_salted(&mut self, column: ColumnId, texts: &[String], salt: u64) {
        if texts.iter().any(|text| self.of(column).would_admit(text)) {
            Arc::make_mut(self.0.entry(column).or_default()).push_salted(texts, salt);
        }
    }

    pub fn erase(&mut self, labels: &LabelSet, erasure: Erasure) {
        for (column, ids) in labels.columns() {
            Arc::make_mut(self.0.get_mut(&column).expect("only labels are erased")).erase(ids, erasure);
        }
    }

    /// The latest, if any label has been erased.
    pub fn erasure(&self) -> Option<Erasure> {
        self.0.values().filter_map(|dictionary| dictionary.erasure).reduce(Erasure::and)
    }

    /// No row of this time or a later one has an erased label.
    pub fn whole_since(&self) -> i64 {
        self.erasure().map_or(i64::MIN, |erasure| erasure.before)
    }

    /// For a history that lacks the snapshots after `kept`.
    #[must_use]
    pub fn erased_by(mut self, kept: Snapshot) -> Labels {
        for dictionary in self.0.values_mut() {
            if let Some(erasure) = dictionary.erasure {
                Arc::make_mut(dictionary).erasure = Some(Erasure { at: erasure.at.min(kept), ..erasure });
            }
        }
        self
    }

    pub fn id(&self, column: ColumnId, text: &str) -> Option<u32> {
        self.of(column).id(text)
    }

    pub fn text(&self, column: ColumnId, id: u32) -> Option<&str> {
        self.of(column).text(id)
    }
}

/// Some of a table's labels, as a bitmap for each column.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelSet(Vec<(ColumnId, Vec<u64>)>);

impl LabelSet {
    /// One column's labels should come together.
    pub fn insert(&mut self, column: ColumnId, id: u32) {
        if self.0.last().is_none_or(|&(last, _)| last != column) {
            self.0.push((column, Vec::new()));
        }
        let ((_, words), place) = (self.0.last_mut().expect("the column has one"), id as usize / 64);
        words.resize(words.len().max(place + 1), 0);
        words[place] |= 1 << (id % 64);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The ids are in order.
    pub fn columns(&self) -> impl Iterator<Item = (ColumnId, impl Iterator<Item = u32>)> {
        let ids = |(place, &word): (u32, &u64)| {
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests.take_while(|&rest| rest != 0).map(move |rest| place * 64 + rest.trailing_zeros())
        };
        self.0
            .iter()
            .map(move |(column, words)| (*column, (0..MAX_LABELS as u32 / 64).zip(words).flat_map(ids)))
    }
}

impl Table {
    /// The first snapshot with these columns, and without the labels that have been erased.
    pub fn defined_at(&self) -> Snapshot {
        self.schema.altered().max(self.labels.erasure().map_or(Snapshot(0), |erasure| erasure.at))
    }
}

/// Finds the strings that deserve to be labels, among the rows that one peer receives.
///
/// It keeps only hashes, as a peer may not keep records once it has answered. Each value has one
/// cell, which rarer values wear down and take over, so a count is never too high.
#[derive(Default)]
pub struct LabelCounter {
    cells: Vec<(u32, u32)>,
}

impl LabelCounter {
    /// How often a value must be seen.
    pub const OFTEN: u32 = 16;
    const CELLS: usize = 8192;
    /// Of a large batch, this many rows are enough to find the common values.
    const SAMPLE: usize = 32_768;

    /// Counts a batch's strings, and returns those to propose as labels. A value that is not then
    /// admitted is proposed again once it has been seen as often again.
    pub fn observe(&mut self, table: &Table, batch: &RecordBatch) -> Vec<(ColumnId, String)> {
        let mut common = std::collections::BTreeSet::new();
        for (column, array) in table.schema.ids().zip(batch.columns()) {
            let Some(strings) = array.as_string_opt::<i32>() else { continue };
            let dictionary = table.labels.of(column);
            let rows = (0..batch.num_rows()).step_by(batch.num_rows().div_ceil(Self::SAMPLE).max(1));
            for text in rows.filter(|&row| array.is_valid(row)).map(|row| strings.value(row)) {
                if dictionary.would_admit(text)
                    && self.count(FixedState::default().hash_one((table.id, column, text)))
                {
                    common.insert((column, text));
                }
            }
        }
        common.into_iter().map(|(column, text)| (column, text.to_owned())).collect()
    }

    fn count(&mut self, hash: u64) -> bool {
        self.cells.resize(Self::CELLS, (0, 0));
        let (owner, count) = &mut self.cells[hash as usize % Self::CELLS];
        let mark = (hash >> 32) as u32;
        if *owner != mark && *count > 0 {
            *count -= 1;
            return false;
        }
        (*owner, *count) = (mark, (*count + 1) % Self::OFTEN);
        *count == 0
    }
}
