//! Dictionaries of common strings, which are coded as small integers.
//!
//! Every peer sees them, so they admit only values seen many times. They only grow, so an id means
//! the same for ever.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock};

use arrow::array::{AsArray, RecordBatch};
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use crate::{ColumnId, Digest, Table, TextKey};

pub const MAX_LABELS: usize = 2048;
pub(crate) const MAX_LABEL_BYTES: usize = 120;
const MAX_DICTIONARY_BYTES: usize = 48 << 10;
/// About what a label takes in memory, besides its text.
const LABEL_OVERHEAD: usize = 160;

/// One column's labels.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Arc<str>>", into = "Vec<Arc<str>>")]
pub struct Dictionary {
    texts: Vec<Arc<str>>,
    ids: HashMap<Arc<str>, u32, FixedState>,
    bytes: usize,
    /// Of the texts, in order.
    digest: Digest,
}

impl Dictionary {
    pub fn id(&self, text: &str) -> Option<u32> {
        self.ids.get(text).copied()
    }

    pub fn text(&self, id: u32) -> Option<&str> {
        self.texts.get(id as usize).map(|text| &**text)
    }

    pub fn len(&self) -> usize {
        self.texts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.texts.is_empty()
    }

    pub(crate) fn digest(&self) -> Digest {
        self.digest
    }

    /// The digest that it had with so many labels.
    pub(crate) fn digest_of_first(&self, count: usize) -> Option<Digest> {
        Some(
            self.texts
                .get(..count)?
                .iter()
                .fold(Digest::EMPTY, |digest, text| digest.mix_bytes(text.as_bytes())),
        )
    }

    /// Addresses and the empty string have tags of their own, and never become labels.
    fn would_admit(&self, text: &str) -> bool {
        self.len() < MAX_LABELS
            && text.len() <= MAX_LABEL_BYTES.min(MAX_DICTIONARY_BYTES.saturating_sub(self.bytes))
            && matches!(TextKey::of(text, self), TextKey::Opaque(_))
    }

    fn push(&mut self, text: Arc<str>) {
        self.bytes += text.len();
        self.digest = self.digest.mix_bytes(text.as_bytes());
        self.ids.insert(text.clone(), self.texts.len() as u32);
        self.texts.push(text);
    }
}

impl From<Vec<Arc<str>>> for Dictionary {
    fn from(texts: Vec<Arc<str>>) -> Dictionary {
        let mut dictionary = Dictionary::default();
        texts.into_iter().for_each(|text| dictionary.push(text));
        dictionary
    }
}

impl From<Dictionary> for Vec<Arc<str>> {
    fn from(dictionary: Dictionary) -> Self {
        dictionary.texts
    }
}

/// A table's dictionaries. Clones share them until one changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels(BTreeMap<ColumnId, Arc<Dictionary>>);

impl Labels {
    pub fn of(&self, column: ColumnId) -> &Dictionary {
        static EMPTY: LazyLock<Dictionary> = LazyLock::new(Dictionary::default);
        self.0.get(&column).map_or(&*EMPTY, |dictionary| dictionary)
    }

    pub(crate) fn dictionaries(&self) -> impl Iterator<Item = (ColumnId, &Dictionary)> {
        self.0.iter().map(|(&column, dictionary)| (column, &**dictionary))
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.0.values().map(|dictionary| dictionary.bytes + dictionary.len() * LABEL_OVERHEAD).sum()
    }

    /// Takes what one more label would need out of `room`, if it is there.
    pub fn charge(text: &str, room: &mut usize) -> bool {
        room.checked_sub(text.len() + LABEL_OVERHEAD).map(|left| *room = left).is_some()
    }

    /// Adds a label, unless it is known, unsuitable, or there is no room. Says whether it did.
    pub fn admit(&mut self, column: ColumnId, text: &str) -> bool {
        let admitted = self.of(column).would_admit(text);
        if admitted {
            Arc::make_mut(self.0.entry(column).or_default()).push(text.into());
        }
        admitted
    }

    pub fn id(&self, column: ColumnId, text: &str) -> Option<u32> {
        self.of(column).id(text)
    }

    pub fn text(&self, column: ColumnId, id: u32) -> Option<&str> {
        self.of(column).text(id)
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
