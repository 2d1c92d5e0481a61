//! A cache of the look-up tables that this peer has read as a root. It spares most joins a round.

use std::collections::VecDeque;

use aggregate::Finished;
use host::Cache;
use layout::{Snapshot, TableId};
use parking_lot::Mutex;

/// Room for a full look-up table as Arrow holds it, and for small ones beside it.
const BUDGET: usize = 3 * catalog::MAX_LOOKUP_BYTES as usize / 2;

/// Names one set of rows for ever, so no entry is ever stale.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Version {
    pub table: TableId,
    /// Names the columns. Their count would not, since `recover` can give one up.
    pub altered: Snapshot,
    pub snapshot: Snapshot,
}

/// The one that was used longest ago comes first.
#[derive(Default)]
pub(crate) struct Lookups(Mutex<VecDeque<(Version, Finished)>>);

impl Lookups {
    pub(super) fn get(&self, version: Version) -> Option<Finished> {
        let mut entries = self.0.lock();
        let place = entries.iter().position(|(known, _)| *known == version)?;
        entries.make_contiguous()[place..].rotate_left(1);
        entries.back().map(|(_, rows)| rows.clone())
    }

    /// Only one version of a table is kept.
    pub(super) fn put(&self, version: Version, rows: Finished) {
        let mut entries = self.0.lock();
        entries.retain(|(known, _)| known.table != version.table);
        entries.push_back((version, rows));
        drop(entries);
        self.shrink_to(BUDGET);
    }
}

fn bytes_of(entries: &VecDeque<(Version, Finished)>) -> usize {
    entries.iter().flat_map(|(_, rows)| &rows.columns).map(|column| column.get_array_memory_size()).sum()
}

impl Cache for Lookups {
    fn bytes(&self) -> usize {
        bytes_of(&self.0.lock())
    }

    fn shrink_to(&self, bytes: usize) {
        let mut entries = self.0.lock();
        while bytes_of(&entries) > bytes {
            entries.pop_front();
        }
    }
}
