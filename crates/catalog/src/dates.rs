//! Since when each table and view has been what it is now.
//!
//! Only the newest definitions are kept. These dates tell whether one of them may be read at an older snapshot.

use imbl::OrdMap;
use layout::{Snapshot, Table, TableId};
use serde::{Deserialize, Serialize};

use crate::View;

/// How many names of dropped tables and views the voters remember.
const MOST_FREED: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Dates {
    /// See [`View::defined_since`].
    pub since: Snapshot,
    /// When each added column was added, in order.
    pub added: Vec<Snapshot>,
}

/// When names were last given up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FreedNames {
    recent: OrdMap<String, Snapshot>,
    /// Any other name may have been in use until this one.
    forgotten: Snapshot,
}

impl FreedNames {
    pub fn note(&mut self, name: String, at: Snapshot) {
        self.recent.insert(name, at);
        if self.recent.len() > MOST_FREED
            && let Some((name, &at)) = self.recent.iter().min_by_key(|(_, at)| **at)
        {
            self.forgotten = at;
            self.recent = self.recent.without(name);
        }
    }

    /// From this snapshot on, nothing has had the name.
    pub fn free_since(&self, name: &str) -> Snapshot {
        self.recent.get(name).copied().unwrap_or(self.forgotten)
    }
}

impl View {
    /// The earliest snapshot at which a table or a view may be read. For a table it is when it was made. A view has no rows
    /// of its own, so it may be read back to when its name last stood for something else.
    pub fn defined_since(&self, id: TableId) -> Snapshot {
        self.common.dates.get(&id).map(|dates| dates.since).unwrap_or_default()
    }

    /// When each of the table's columns that `snapshot` lacks was added, in order. They are its last ones.
    pub fn columns_added_after(&self, table: &Table, snapshot: Snapshot) -> &[Snapshot] {
        let added = self.common.dates.get(&table.id).map_or(&[][..], |dates| &dates.added);
        &added[added.partition_point(|&at| at <= snapshot)..]
    }

    /// The earliest snapshot at which every table and view may be read, with all its columns.
    pub fn all_defined_since(&self) -> Snapshot {
        let last = |dates: &Dates| dates.added.last().copied().unwrap_or(dates.since);
        self.common.dates.values().map(last).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgotten_name_is_never_thought_free_for_longer_than_it_was() {
        let (mut freed, names) = (FreedNames::default(), 1..=MOST_FREED as u64 + 10);
        names.clone().for_each(|at| freed.note(format!("t{at}"), Snapshot(at)));
        assert_eq!(freed.recent.len(), MOST_FREED);
        assert!(names.into_iter().all(|at| freed.free_since(&format!("t{at}")) == Snapshot(at.max(10))));
    }
}
