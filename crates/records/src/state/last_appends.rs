//! Each producer's last append to the tables that were dropped lately, by which a late copy of it is known.
//!
//! These notes outlast the table's purge, since a copy may still be on its way then.

use std::cmp::Reverse;
use std::sync::Arc;

use imbl::OrdMap;
use layout::Snapshot;
use serde::{Deserialize, Serialize};

use super::producers::Producer;
use crate::Commit;

/// Enough for three tables with a producer on each of 9,000 switches. Those of the oldest drops go first.
const MOST_NOTES: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Append {
    /// Of its rows, or of its body. An append has a note under each, since the next table may have other columns.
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

impl LastAppends {
    pub fn note_drop<'a>(
        &mut self,
        table: &str,
        producers: impl Iterator<Item = (&'a Arc<str>, &'a Producer)>,
        dropped: Snapshot,
    ) {
        let table = Arc::<str>::from(table);
        for (producer, &Producer { sequence, digest, body, .. }) in producers {
            for digest in body.into_iter().chain([digest]) {
                let append = Append { digest, sequence, producer: producer.clone(), table: table.clone() };
                self.0.insert(append, Note { dropped, copy_refused: None });
            }
        }
        if self.0.len() > MOST_NOTES {
            let mut notes = Vec::from_iter(std::mem::take(&mut self.0));
            notes.sort_by_key(|(_, note)| Reverse(note.dropped));
            // Some room is left, so that the next small drops sort nothing.
            self.0 = notes.into_iter().take(MOST_NOTES / 8 * 7).collect();
        }
    }

    /// The note of the append that `commit`, to a table of this name, is a copy of.
    pub fn original_of(&mut self, table: &str, commit: &Commit) -> Option<&mut Note> {
        let (producer, sequence) = commit.producer.as_ref().filter(|_| !self.0.is_empty())?;
        let (producer, table): (Arc<str>, Arc<str>) = (producer.as_str().into(), table.into());
        let under =
            |digest| Append { digest, sequence: *sequence, producer: producer.clone(), table: table.clone() };
        // Looking for it mutably would copy a path of the map for every commit.
        let digests = commit.request?.body.into_iter().chain([commit.digest]);
        let append = digests.map(under).find(|append| self.0.contains_key(append))?;
        self.0.get_mut(&append)
    }
}
