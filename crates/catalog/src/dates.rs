//! Since when each table and view has been what it is now.
//!
//! These dates tell whether a definition may be read at an older snapshot. A dropped table takes its rows with it. Those
//! of a view outlast it, so its former texts are kept.

use std::sync::Arc;

use imbl::{OrdMap, Vector};
use layout::{Snapshot, SqlView, Table, TableId};
use serde::{Deserialize, Serialize};

use crate::View;

/// How many names of dropped tables and views the voters remember.
const MOST_FREED: usize = 1024;

/// Of the former views together. Every peer holds all of them.
const MOST_FORMER_BYTES: usize = 2 << 20;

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

    /// Any name may have been in use until this snapshot.
    pub fn forget_up_to(&mut self, snapshot: Snapshot) {
        *self = Self { recent: OrdMap::new(), forgotten: snapshot };
    }

    /// From this snapshot on, nothing has had the name.
    pub fn free_since(&self, name: &str) -> Snapshot {
        self.recent.get(name).copied().unwrap_or(self.forgotten)
    }
}

/// The views that have been replaced or dropped, in that order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FormerViews(Vector<Former>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Former {
    view: Arc<SqlView>,
    since: Snapshot,
    /// The first snapshot that no longer has it.
    until: Snapshot,
}

impl FormerViews {
    pub fn keep(&mut self, view: Arc<SqlView>, since: Snapshot, until: Snapshot) {
        let weigh = |former: &Former| former.view.bytes() + former.view.name.len();
        self.0.push_back(Former { view, since, until });
        let mut bytes: usize = self.0.iter().map(weigh).sum();
        while bytes > MOST_FORMER_BYTES
            && let Some(oldest) = self.0.pop_front()
        {
            bytes -= weigh(&oldest);
        }
    }

    /// Makes room, since no snapshot can read these any more.
    pub fn forget_readers_of(&mut self, table: TableId) {
        self.0 = self.0.iter().filter(|former| !former.view.depends_on(table)).cloned().collect();
    }

    fn at(&self, name: &str, snapshot: Snapshot) -> Option<&Arc<SqlView>> {
        let mut ended_later = self.0.iter().rev().take_while(|former| former.until > snapshot);
        ended_later.find(|former| former.since <= snapshot && former.view.name == name).map(|it| &it.view)
    }
}

impl View {
    /// The earliest snapshot at which a table or a view may be read. For a table it is when it was made. A view has no rows
    /// of its own, so it may be read back to when its name, or one that it reads, last stood for something else.
    pub fn defined_since(&self, id: TableId) -> Snapshot {
        self.common.dates.get(&id).map(|dates| dates.since).unwrap_or_default()
    }

    pub fn table_at(&self, name: &str, snapshot: Snapshot) -> Option<&Arc<Table>> {
        self.table(name).filter(|table| self.defined_since(table.id) <= snapshot)
    }

    /// The view that has this name at `snapshot`, unless its text has been forgotten.
    pub fn sql_view_at(&self, name: &str, snapshot: Snapshot) -> Option<&Arc<SqlView>> {
        let newest = self.sql_view(name).filter(|view| self.defined_since(view.id) <= snapshot);
        newest.or_else(|| self.common.former_views.at(name, snapshot))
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

    #[test]
    fn the_oldest_texts_make_room_and_no_other_answers_for_them() {
        let mut former = FormerViews::default();
        for at in 0..30 {
            let (name, query, reads) = ("v".into(), " ".repeat(100_000), vec![(TableId(at % 2), 1)]);
            let view = SqlView { id: TableId(at), name, query, columns: Vec::new(), reads };
            former.keep(Arc::new(view), Snapshot(at), Snapshot(at + 1));
        }
        former.forget_readers_of(TableId(1));
        for at in 0..=30 {
            let is_kept = (10..30).contains(&at) && at % 2 == 0;
            assert_eq!(former.at("v", Snapshot(at)).map(|view| view.id), is_kept.then_some(TableId(at)));
        }
    }
}
