//! Creating and dropping SQL's views. No view ever reads itself, or something that is gone.

use std::collections::BTreeSet;
use std::sync::Arc;

use layout::{SqlView, TableId};

use super::{Decision, State};
use crate::change::CommonChange;
use crate::{Outcome, Refusal};

/// Every peer holds all of them.
const MOST_BYTES: usize = 512 << 10;

impl State {
    pub(super) fn create_view(&mut self, view: SqlView, or_replace: bool) -> Decision {
        let common = &self.common;
        let old = common.sql_views.values().find(|old| old.name == view.name);
        if old.is_some() && !or_replace || common.tables.values().any(|table| table.name == view.name) {
            return Err(Refusal::TableExists);
        }
        if !view
            .reads
            .iter()
            .all(|(id, _)| common.tables.contains_key(id) || common.sql_views.contains_key(id))
        {
            return Err(Refusal::UnknownTable);
        }
        if let Some(old) = old {
            if !view.columns.starts_with(&old.columns) {
                return Err(Refusal::ViewColumnsDiffer);
            }
            if self.dependents(old.id).into_iter().chain([old.id]).any(|reader| view.depends_on(reader)) {
                return Err(Refusal::ViewReadsItself);
            }
        }
        let others = common.sql_views.values().filter(|other| other.name != view.name);
        if view.bytes() + others.map(|other| other.bytes()).sum::<usize>() > MOST_BYTES {
            return Err(Refusal::TooMany);
        }
        // Before then, what it reads may have had other columns.
        let read_since = view.reads.iter().map(|(id, _)| common.dates[id].since).max().unwrap_or_default();
        let (id, since) = match old.cloned() {
            Some(old) if *old == (SqlView { id: old.id, ..view.clone() }) => return Ok(Outcome::Done),
            Some(old) => {
                self.change_common(CommonChange::SqlViewEnded(old.id, self.snapshot));
                (old.id, self.snapshot)
            }
            None => (self.next_table_id(), self.freed_names.free_since(&view.name).max(read_since)),
        };
        self.change_common(CommonChange::SqlView(Arc::new(SqlView { id, ..view })));
        self.define_since(id, since);
        Ok(Outcome::Done)
    }

    pub(super) fn drop_view(&mut self, view: TableId, cascade: bool) -> Decision {
        self.common.sql_views.get(&view).ok_or(Refusal::UnknownTable)?;
        self.drop_dependents(view, cascade)?;
        self.remove_view(view);
        Ok(Outcome::Done)
    }

    fn remove_view(&mut self, view: TableId) {
        self.freed_names.note(self.common.sql_views[&view].name.clone(), self.snapshot);
        self.change_common(CommonChange::SqlViewEnded(view, self.snapshot));
    }

    pub(super) fn drop_dependents(&mut self, of: TableId, cascade: bool) -> Result<(), Refusal> {
        let dependents = self.dependents(of);
        if !cascade && !dependents.is_empty() {
            return Err(Refusal::HasDependents);
        }
        dependents.into_iter().for_each(|view| self.remove_view(view));
        Ok(())
    }

    /// The views that read a table or a view, directly or through others.
    pub(super) fn dependents(&self, of: TableId) -> BTreeSet<TableId> {
        let (mut found, mut pending) = (BTreeSet::new(), vec![of]);
        while let Some(read) = pending.pop() {
            let readers = self.common.sql_views.values().filter(|view| view.depends_on(read));
            pending.extend(readers.map(|view| view.id).filter(|&id| found.insert(id)));
        }
        found
    }
}
