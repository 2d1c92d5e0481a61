//! Since when each table and view has been what it is now.
//!
//! These dates tell whether a definition may be read at an older snapshot. A dropped table takes its rows with it. Those
//! of a view outlast it, so its former texts are kept. The system tables of an older snapshot list both.

use std::ops::Range;
use std::sync::Arc;

use imbl::{OrdMap, Vector};
use layout::{Labels, Snapshot, SqlView, Table, TableId};
use serde::{Deserialize, Serialize};

use crate::View;

/// How many names of dropped tables and views the voters remember.
const MOST_FREED: usize = 1024;

/// Of the former views that can still be read. Every peer holds all of them.
const MOST_READABLE_BYTES: usize = 2 << 20;
/// And of the dropped tables, and the views that read them.
const MOST_ONLY_LISTED_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dates {
    /// See [`View::defined_since`].
    pub since: Snapshot,
    /// The first snapshot that lists it. Only a new view may be read before that.
    pub made: Snapshot,
    /// When each added column was added, in order. [`TOUCHED`] may come first.
    pub added: Vec<Snapshot>,
}

/// The date of no column. It marks a table that had been altered otherwise than by the columns listed, as when producers are
/// forgotten. The released shape of [`Dates`] has no other room for that.
const TOUCHED: Snapshot = Snapshot(0);

impl Dates {
    fn tell_all_changes_of(&self, table: &Table) -> bool {
        self.added.first() != Some(&TOUCHED)
            && self.added.last().copied().unwrap_or_default() == table.schema.altered()
    }

    /// Comes before a column is added, which hides when the table was last altered.
    pub(crate) fn note_other_changes_of(&mut self, table: &Table) {
        if !self.tell_all_changes_of(table) && self.added.first() != Some(&TOUCHED) {
            self.added.insert(0, TOUCHED);
        }
    }

    fn added_after(&self, snapshot: Snapshot) -> &[Snapshot] {
        &self.added[self.added.partition_point(|&at| at <= snapshot)..]
    }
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

/// The tables and views that have been replaced or dropped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Past {
    /// Views, in the order in which they ended.
    readable: Vector<Former>,
    /// These have room of their own, so that they crowd out no view that can be read.
    only_listed: Vector<Former>,
    /// No snapshot from this one on had any of those that have been forgotten.
    forgotten: Snapshot,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Former {
    definition: Definition,
    dates: Dates,
    /// The first snapshot that no longer has it.
    until: Snapshot,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Definition {
    Table(Arc<Table>),
    View(Arc<SqlView>),
}

impl Former {
    fn table(&self) -> Option<&Arc<Table>> {
        if let Definition::Table(table) = &self.definition { Some(table) } else { None }
    }

    fn view(&self) -> Option<&Arc<SqlView>> {
        if let Definition::View(view) = &self.definition { Some(view) } else { None }
    }

    /// About how much memory it takes.
    fn bytes(&self) -> usize {
        match &self.definition {
            Definition::Table(table) => table.definition_bytes(),
            Definition::View(view) => view.bytes() + view.name.len(),
        }
    }
}

/// Drops the oldest until the rest fit. No snapshot had those from the one that this gives.
fn trim(formers: &mut Vector<Former>, most_bytes: usize) -> Snapshot {
    let (mut bytes, mut until) = (formers.iter().map(Former::bytes).sum::<usize>(), Snapshot::default());
    while bytes > most_bytes
        && let Some(oldest) = formers.pop_front()
    {
        (bytes, until) = (bytes - oldest.bytes(), until.max(oldest.until));
    }
    until
}

impl Past {
    pub fn keep_view(&mut self, view: Arc<SqlView>, dates: Dates, until: Snapshot) {
        self.readable.push_back(Former { definition: Definition::View(view.clone()), dates, until });
        self.trim_texts_of(&view.name);
        self.forgotten = self.forgotten.max(trim(&mut self.readable, MOST_READABLE_BYTES));
    }

    /// A name that has over half of the room gives up its own oldest texts before those of others.
    fn trim_texts_of(&mut self, name: &str) {
        let is_own = |former: &Former| former.view().is_some_and(|view| view.name == name);
        let mut all: usize = self.readable.iter().map(Former::bytes).sum();
        let mut own: usize = self.readable.iter().filter(|it| is_own(it)).map(Former::bytes).sum();
        while all > MOST_READABLE_BYTES
            && own > MOST_READABLE_BYTES / 2
            && let Some(place) = self.readable.iter().position(is_own)
        {
            let oldest = self.readable.remove(place);
            (all, own) = (all - oldest.bytes(), own - oldest.bytes());
            self.forgotten = self.forgotten.max(oldest.until);
        }
    }

    pub fn keep_table(&mut self, table: &Table, dates: Dates, until: Snapshot) {
        let Table { id, ref name, ref schema, .. } = *table;
        let reads_it = |former: &Former| former.view().is_some_and(|view| view.depends_on(id));
        let (readers, others): (Vector<_>, _) = self.readable.iter().cloned().partition(reads_it);
        let table = Table { id, name: name.clone(), schema: schema.clone(), labels: Labels::default() };
        self.readable = others;
        self.only_listed.append(readers);
        self.only_listed.push_back(Former { definition: Definition::Table(Arc::new(table)), dates, until });
        self.forgotten = self.forgotten.max(trim(&mut self.only_listed, MOST_ONLY_LISTED_BYTES));
    }

    /// Each with its end, in the order of those.
    pub(crate) fn views(&self) -> Vec<(&Arc<SqlView>, Snapshot)> {
        let mut views =
            Vec::from_iter(self.ended_after(Snapshot(0)).filter_map(|it| Some((it.view()?, it.until))));
        views.sort_by_key(|&(_, until)| until);
        views
    }

    /// Has the former views read `new` where they read `old`.
    pub fn redirect(&mut self, old: TableId, new: TableId) {
        for former in self.readable.iter_mut() {
            if let Definition::View(view) = &mut former.definition {
                crate::replaced::redirect(view, old, new);
            }
        }
    }

    /// The names that a table has had and given up, each with the snapshots at which it had it.
    pub fn names_of(&self, id: TableId) -> impl Iterator<Item = (&Table, Range<Snapshot>)> {
        let tables = self
            .only_listed
            .iter()
            .filter_map(|former| Some((&**former.table()?, former.dates.made..former.until)));
        tables.filter(move |(table, _)| table.id == id)
    }

    /// The drafts that have ended. No other has ended after the snapshot that this gives.
    pub fn drafts(&self) -> (impl Iterator<Item = &Table>, Snapshot) {
        let tables = self.only_listed.iter().filter_map(|former| former.table().map(Arc::as_ref));
        (tables.filter(|table| crate::is_draft(table)), self.forgotten)
    }

    fn ended_after(&self, snapshot: Snapshot) -> impl Iterator<Item = &Former> {
        self.readable.iter().chain(&self.only_listed).filter(move |former| former.until > snapshot)
    }

    fn view_at(&self, name: &str, snapshot: Snapshot) -> Option<&Arc<SqlView>> {
        let ended_later = self.readable.iter().rev().take_while(|former| former.until > snapshot);
        let had = ended_later.filter(|former| former.dates.since <= snapshot);
        had.filter_map(Former::view).find(|view| view.name == name)
    }
}

impl View {
    /// The earliest snapshot at which a table or a view may be read. For a table it is when it was made. A view has no rows
    /// of its own, so it may be read back to when its name, or one that it reads, last stood for something else.
    pub fn defined_since(&self, id: TableId) -> Snapshot {
        self.dates_of(id).map(|dates| dates.since).unwrap_or_default()
    }

    pub fn table_at(&self, name: &str, snapshot: Snapshot) -> Option<&Arc<Table>> {
        let table = self.table(name)?;
        if self.defined_since(table.id) <= snapshot { Some(table) } else { self.version_at(table, snapshot) }
    }

    /// The view that has this name at `snapshot`, unless its text has been forgotten.
    pub fn sql_view_at(&self, name: &str, snapshot: Snapshot) -> Option<&Arc<SqlView>> {
        let newest = self.sql_view(name).filter(|view| self.defined_since(view.id) <= snapshot);
        newest.or_else(|| self.common.past.view_at(name, snapshot))
    }

    /// When each of the table's columns that `snapshot` lacks was added, in order. They are its last ones.
    pub fn columns_added_after(&self, table: &Table, snapshot: Snapshot) -> &[Snapshot] {
        self.dates_of(table.id).map_or(&[], |dates| dates.added_after(snapshot))
    }

    /// A snapshot that changes whenever some of the table's producers are forgotten. `None` if surely none ever was.
    pub fn era_of_producers(&self, id: TableId) -> Option<Snapshot> {
        let table = self.table_by_id(id)?;
        (!self.dates_of(id)?.tell_all_changes_of(table)).then(|| table.schema.altered())
    }

    /// Whether a table with this name has ever been dropped or replaced, or that is no longer known.
    pub fn may_have_had_table(&self, name: &str) -> bool {
        let mut former = self.common.past.only_listed.iter().filter_map(Former::table);
        self.listed_since() > Snapshot(0) || former.any(|table| table.name == name)
    }

    /// Whether the table is known to have come back from the trash.
    pub fn has_come_back(&self, id: TableId) -> bool {
        self.common.past.names_of(id).next().is_some()
    }

    /// Before this snapshot, [`Self::tables_at`] and [`Self::sql_views_at`] may lack some.
    pub fn listed_since(&self) -> Snapshot {
        self.common.past.forgotten
    }

    /// The tables that `snapshot` had, in the order of their ids, each with the number of columns that it had.
    pub fn tables_at(&self, snapshot: Snapshot) -> Vec<(Arc<Table>, usize)> {
        let present = self.tables().map(|table| (table, &self.common.dates[&table.id]));
        let former = self.common.past.ended_after(snapshot).filter_map(|it| Some((it.table()?, &it.dates)));
        let had = present.chain(former).filter(|(_, dates)| dates.made <= snapshot);
        let mut tables = Vec::from_iter(had.map(|(table, dates)| {
            (table.clone(), table.schema.columns().len() - dates.added_after(snapshot).len())
        }));
        tables.sort_by_key(|(table, _)| table.id);
        tables
    }

    /// The views that `snapshot` had, in the order of their ids.
    pub fn sql_views_at(&self, snapshot: Snapshot) -> Vec<Arc<SqlView>> {
        let present = self.sql_views().map(|view| (view, &self.common.dates[&view.id]));
        let former = self.common.past.ended_after(snapshot).filter_map(|it| Some((it.view()?, &it.dates)));
        let had = present.chain(former).filter(|(_, dates)| dates.made <= snapshot);
        let mut views = Vec::from_iter(had.map(|(view, _)| view.clone()));
        views.sort_by_key(|view| view.id);
        views
    }

    /// The earliest snapshot at which every table and view may be read, with all its columns.
    pub fn all_defined_since(&self) -> Snapshot {
        let last = |dates: &Dates| dates.added.last().copied().unwrap_or(dates.since);
        self.common.dates.values().map(last).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use layout::{Schema, Type};

    use super::*;

    #[test]
    fn a_forgotten_name_is_never_thought_free_for_longer_than_it_was() {
        let (mut freed, names) = (FreedNames::default(), 1..=MOST_FREED as u64 + 10);
        names.clone().for_each(|at| freed.note(format!("t{at}"), Snapshot(at)));
        assert_eq!(freed.recent.len(), MOST_FREED);
        assert!(names.into_iter().all(|at| freed.free_since(&format!("t{at}")) == Snapshot(at.max(10))));
    }

    /// A view of 100 KB that only the snapshot `at` had.
    fn keep(past: &mut Past, name: &str, at: u64) {
        let (name, query, reads) = (name.into(), " ".repeat(100_000), vec![(TableId(at % 2), 1)]);
        let view = SqlView { id: TableId(at), name, query, columns: Vec::new(), reads };
        let dates = Dates { since: Snapshot(at), made: Snapshot(at), added: Vec::new() };
        past.keep_view(Arc::new(view), dates, Snapshot(at + 1));
    }

    fn drop_table(past: &mut Past, id: u64, at: u64) {
        let columns = ["a", "b"].map(|name| (name.to_owned(), Type::BigInt, false));
        let schema = Schema::new(columns.into(), None, Vec::new()).unwrap();
        let table = Table { id: TableId(id), name: "t".into(), schema, labels: Labels::default() };
        past.keep_table(&table, Dates::default(), Snapshot(at));
    }

    #[test]
    fn the_oldest_texts_make_room_and_no_other_answers_for_them() {
        let mut past = Past::default();
        (0..30).for_each(|at| keep(&mut past, "v", at));
        drop_table(&mut past, 1, 31);
        for at in 0..=30 {
            let is_kept = (10..30).contains(&at) && at % 2 == 0;
            assert_eq!(past.view_at("v", Snapshot(at)).map(|view| view.id), is_kept.then_some(TableId(at)));
        }
    }

    #[test]
    fn one_name_takes_at_most_half_of_the_room_from_the_others() {
        let mut past = Past::default();
        (0..15).for_each(|at| keep(&mut past, &format!("v{at}"), at));
        (15..100).for_each(|at| keep(&mut past, "busy", at));
        let kept = Vec::from_iter(past.readable.iter().map(|former| former.dates.made.0));
        assert_eq!(kept, Vec::from_iter((5..15).chain(90..100)));
        assert_eq!(past.forgotten, Snapshot(90));
    }

    #[test]
    fn a_snapshot_is_listed_only_while_all_that_it_had_is_kept() {
        let mut past = Past::default();
        (0..30).for_each(|at| keep(&mut past, "v", at));
        assert_eq!(past.forgotten, Snapshot(10));
        // The second pushes out the views that read the first, which are not the oldest.
        for (table, forgotten) in [(1, 10), (0, 30)] {
            drop_table(&mut past, table, 30);
            assert_eq!(past.forgotten, Snapshot(forgotten));
            for at in forgotten..30 {
                assert!(past.ended_after(Snapshot(at)).filter_map(Former::view).any(|it| it.id.0 == at));
            }
        }
    }
}
