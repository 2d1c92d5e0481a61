//! Each producer's last append to the tables that were dropped lately, by which a late copy of it is known.
//! Only floors under 4 keep these. Later ones have `former_producers`.
//!
//! These notes outlast the table's purge, since a copy may still be on its way then. The rows of a producer's earlier appends
//! are not known, so any append under an earlier sequence may be a copy.

use std::cmp::Reverse;
use std::sync::Arc;

use imbl::OrdMap;
use layout::Snapshot;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::producers::Producer;
use crate::Commit;

/// Enough for two tables with a producer on each of 9,000 switches. Those of the oldest drops go first.
const MOST_NOTES: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Append {
    /// Of its rows, or of its body. An append has a note under each, since the next table may have other columns.
    /// Or [`any_rows`].
    digest: u64,
    sequence: u64,
    producer: Arc<str>,
    table: Arc<str>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Note {
    pub dropped: Snapshot,
    /// When a later table of the same name first refused a copy.
    pub copy_refused: Option<Snapshot>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LastAppends(OrdMap<Append, Note>);

/// Stands for the digest of rows that are not known. It sorts such notes of one producer together, by their sequences.
fn any_rows(table: &str, producer: &str) -> u64 {
    xxh3_64_with_seed(producer.as_bytes(), xxh3_64(table.as_bytes()))
}

impl LastAppends {
    pub fn note_drop<'a>(
        &mut self,
        table: &str,
        producers: impl Iterator<Item = (&'a Arc<str>, &'a Producer)>,
        dropped: Snapshot,
        gate: format::Gate,
    ) {
        if gate.floor >= format::V4 {
            return;
        }
        let table = Arc::<str>::from(table);
        for (producer, &Producer { sequence, digest, body, .. }) in producers {
            let earlier = (gate.floor >= format::V3).then(|| any_rows(&table, producer));
            for digest in body.into_iter().chain([digest]).chain(earlier) {
                let append = Append { digest, sequence, producer: producer.clone(), table: table.clone() };
                self.0.insert(append, Note { dropped, copy_refused: None });
            }
        }
        self.trim();
    }

    /// The names of each note's table and producer, its sequence, and when the table was dropped.
    pub fn into_sequences(self) -> impl Iterator<Item = ((Arc<str>, Arc<str>), u64, Snapshot)> {
        self.0
            .into_iter()
            .map(|(append, note)| ((append.table, append.producer), append.sequence, note.dropped))
    }

    fn trim(&mut self) {
        if self.0.len() > MOST_NOTES {
            let mut notes = Vec::from_iter(std::mem::take(&mut self.0));
            notes.sort_by_key(|(_, note)| Reverse(note.dropped));
            // Some room is left, so that the next small drops sort nothing.
            self.0 = notes.into_iter().take(MOST_NOTES / 8 * 7).collect();
        }
    }

    /// The note of the append that `commit`, to a table of this name, may be a copy of, if its table was dropped since `sent_after`.
    pub fn original_of(&mut self, table: &str, commit: &Commit, sent_after: Snapshot) -> Option<&mut Note> {
        let (producer, sequence) = commit.producer.as_ref().filter(|_| !self.0.is_empty())?;
        let (producer, table): (Arc<str>, Arc<str>) = (producer.as_str().into(), table.into());
        let under =
            |digest| Append { digest, sequence: *sequence, producer: producer.clone(), table: table.clone() };
        // Looking for it mutably would copy a path of the map for every commit.
        let digests = commit.request?.body.into_iter().chain([commit.digest]);
        let is_recent = |append: &Append| self.0.get(append).is_some_and(|note| note.dropped > sent_after);
        if let Some(last) = digests.map(under).find(is_recent) {
            return self.0.get_mut(&last);
        }
        let earlier = under(any_rows(&table, &producer));
        let [next, end] =
            [sequence.checked_add(1)?, u64::MAX].map(|sequence| Append { sequence, ..earlier.clone() });
        let dropped =
            self.0.range(next..=end).map(|(_, note)| note.dropped).max().filter(|&at| at > sent_after)?;
        // Each sequence is refused by itself, since copies of several may be on their way.
        if self.0.get(&earlier).is_none_or(|note| note.dropped < dropped) {
            self.0.insert(earlier.clone(), Note { dropped, copy_refused: None });
            self.trim();
        }
        self.0.get_mut(&earlier)
    }
}
