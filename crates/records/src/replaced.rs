//! Look-up tables that have been replaced.
//!
//! The new rows go to a *draft*, which is a look-up table like any other. One change then gives the draft the table's name
//! and its views. The old table goes to the trash, where the snapshots that had it can still read it. No stripe changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use layout::{Column, Snapshot, SqlView, Table, TableId};
use serde::{Deserialize, Serialize};

use crate::dates::Dates;
use crate::{Cause, Common, Trashed, View};

/// SQL makes no table whose name begins so.
const DRAFT: &str = "pg_shardcount_draft_";
/// So many former versions of a table stay in the trash however old they are.
const KEPT_VERSIONS: usize = 30;

/// What the trash keeps of a replaced table, besides what it keeps of any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Version {
    /// The table that has its name and its views now, or had them last.
    heir: TableId,
    pub dates: Dates,
}

pub fn draft_name(table: TableId) -> String {
    format!("{DRAFT}{}", table.0)
}

pub fn is_draft(table: &Table) -> bool {
    table.name.starts_with(DRAFT)
}

/// The table whose draft this is.
pub(crate) fn drafted_for(draft: &Table) -> Option<TableId> {
    Some(TableId(draft.name.strip_prefix(DRAFT)?.parse().ok()?))
}

/// Has the view read `new` where it read `old`.
pub(crate) fn redirect(view: &mut Arc<SqlView>, old: TableId, new: TableId) {
    if view.depends_on(old) {
        let reads = &mut Arc::make_mut(view).reads;
        reads.iter_mut().filter(|(id, _)| *id == old).for_each(|(id, _)| *id = new);
        reads.sort_unstable();
    }
}

impl Common {
    pub(crate) fn replace(&mut self, old: TableId, new: TableId, at: Snapshot) {
        let [(table, dates), (draft, of_draft)] = [old, new]
            .map(|id| self.tables.remove(&id).zip(self.dates.remove(&id)).expect("both tables are known"));
        // In this order, since a table that is only listed takes the former views that read it along.
        self.past.keep_table(&draft, of_draft, at);
        self.past.redirect(old, new);
        self.past.keep_table(&table, dates.clone(), at);
        for id in Vec::from_iter(self.sql_views.keys().copied()) {
            redirect(&mut self.sql_views[&id], old, new);
        }
        for id in Vec::from_iter(self.trash.keys().copied()) {
            self.trash[&id].version.iter_mut().filter(|it| it.heir == old).for_each(|it| it.heir = new);
        }
        self.tables.insert(new, Arc::new(Table { name: table.name.clone(), ..Table::clone(&draft) }));
        self.dates.insert(new, Dates { since: at, made: at, added: Vec::new() });
        let (lookup, version) = (self.lookups.remove(&old), Some(Version { heir: new, dates }));
        self.trash.insert(old, Trashed { lookup, version, ..Trashed::new(table, Cause::Replaced, at) });
    }

    /// `None` if the table never was one, or that has been forgotten.
    pub(crate) fn time_as_a_draft(&self, id: TableId) -> Option<Range<Snapshot>> {
        self.past.names_of(id).find(|(former, _)| is_draft(former)).map(|(_, time)| time)
    }

    /// The tables that this one has replaced, directly or not, oldest first.
    pub(crate) fn versions_of(&self, heir: TableId) -> impl DoubleEndedIterator<Item = &Trashed> {
        self.trash.values().filter(move |it| it.version.as_ref().is_some_and(|version| version.heir == heir))
    }
}

impl View {
    /// The table that views name in the place of this one.
    pub fn heir_of(&self, table: TableId) -> TableId {
        self.trashed(table).and_then(|it| it.version.as_ref()).map_or(table, |version| version.heir)
    }

    /// The tables whose drafts the `heirs` were, directly or not, purged ones too. It lacks none that was replaced after the snapshot that it gives.
    pub fn replaced_by(&self, heirs: impl Iterator<Item = TableId>) -> (BTreeSet<TableId>, Snapshot) {
        let (drafts, since) = self.common.past.drafts();
        let table_of = |draft: &Table| Some((draft.id, drafted_for(draft)?));
        let mut tables = BTreeMap::from_iter(drafts.filter_map(table_of));
        let (mut replaced, mut heirs) = (BTreeSet::new(), Vec::from_iter(heirs));
        while let Some(heir) = heirs.pop() {
            heirs.extend(tables.remove(&heir).filter(|&table| replaced.insert(table)));
        }
        (replaced, since)
    }

    /// When `draft` took the place of the table with this name, if it has. No purge changes the answer.
    pub fn replaced_at(&self, name: &str, draft: TableId) -> Option<Snapshot> {
        let (table, past) = (self.table(name)?.id, &self.common.past);
        let is_version = self.heir_of(draft) == table;
        if let Some(filled) = self.common.time_as_a_draft(draft) {
            return (is_version || past.names_of(draft).any(|(it, _)| it.name == name)).then_some(filled.end);
        }
        // Its former name may have been forgotten. A slip takes a table's id for that of a draft that is waiting.
        let since = self.defined_since(draft);
        let is_no_slip = self.table(&draft_name(table)).is_none()
            || self.common.versions_of(table).any(|version| version.at == since);
        (is_version && since <= self.listed_since() && is_no_slip).then_some(since)
    }

    /// A table that some snapshot may be asked about: one in use, or one that was replaced.
    pub fn readable_table(&self, id: TableId) -> Option<&Arc<Table>> {
        self.table_by_id(id).or_else(|| Some(&self.trashed(id).filter(|it| it.version.is_some())?.table))
    }

    pub(crate) fn dates_of(&self, id: TableId) -> Option<&Dates> {
        self.common.dates.get(&id).or_else(|| Some(&self.trashed(id)?.version.as_ref()?.dates))
    }

    /// The version of a table in use that an earlier snapshot had, if it is still in the trash.
    pub(crate) fn version_at(&self, table: &Table, snapshot: Snapshot) -> Option<&Arc<Table>> {
        let had = |it: &&Trashed| {
            it.table.name == table.name && (self.defined_since(it.table.id)..it.at).contains(&snapshot)
        };
        self.common.versions_of(table.id).find(had).map(|it| &it.table)
    }

    /// The columns that a replaced table's heir has beyond the table's own.
    pub fn later_columns(&self, table: &Table) -> &[Column] {
        let heir = self.table_by_id(self.heir_of(table.id)).filter(|heir| heir.id != table.id);
        heir.and_then(|heir| heir.schema.columns().get(table.schema.columns().len()..)).unwrap_or_default()
    }

    /// When each of the [`Self::later_columns`] was added. A date that was purged with its version counts as the earliest possible.
    pub fn dates_of_later_columns(&self, table: &Table) -> Vec<Snapshot> {
        let Some(&Trashed { at: replaced, .. }) = self.trashed(table.id) else { return Vec::new() };
        let heir = self.heir_of(table.id);
        let versions = self.common.versions_of(heir).map(|it| &it.table).chain(self.table_by_id(heir));
        let mut dates =
            Vec::from_iter(versions.flat_map(|it| self.columns_added_after(it, replaced)).copied());
        dates.resize(self.later_columns(table).len(), replaced);
        dates.sort_unstable();
        dates
    }

    /// Whether it is one of the latest versions of a table that is in use or can be brought back. Age alone does not purge those.
    pub fn is_recent_version(&self, trashed: &Trashed) -> bool {
        let heir = self.heir_of(trashed.table.id);
        let mut recent = self.common.versions_of(heir).rev().take(KEPT_VERSIONS);
        (self.table_by_id(heir).is_some() || self.trashed(heir).is_some())
            && recent.any(|it| it.table.id == trashed.table.id)
    }
}
