//! Beginning a look-up table's draft, and putting it in the table's place. See [`crate::replaced`].
//!
//! A table has one draft at a time, and a replacement names its draft by id. So one that is late, or comes twice, finds
//! that draft gone and changes nothing. A draft cannot have the rows that its table took after it was begun, so those fail
//! the replacement.

use layout::{Schema, Table, TableId, Type};

use super::{Decision, State};
use crate::change::CommonChange;
use crate::replaced::drafted_for;
use crate::{Outcome, Purged, Refusal, draft_name};

fn columns_of(table: &Table) -> Vec<(String, Type, bool)> {
    table.schema.columns().iter().map(|it| (it.name.clone(), it.ty, it.nullable)).collect()
}

impl State {
    pub(super) fn draft_of(&self, table: TableId) -> Option<TableId> {
        let name = draft_name(table);
        self.common.tables.values().find(|it| it.name == name).map(|draft| draft.id)
    }

    /// A draft's table, or a table's draft. A replacement joins their producers.
    pub(super) fn shares_producers_with(&self, id: TableId) -> Option<TableId> {
        let table = self.common.tables.get(&id).filter(|it| it.schema.is_lookup())?;
        drafted_for(table).or_else(|| self.draft_of(id))
    }

    pub(super) fn begin_draft(&mut self, id: TableId) -> Decision {
        let table =
            self.common.tables.get(&id).filter(|it| it.schema.is_lookup()).ok_or(Refusal::UnknownTable)?;
        let schema = Schema::lookup(columns_of(table)).expect("they are a look-up table's columns");
        if let Some(earlier) = self.draft_of(id) {
            // This order has no date, and may be a late copy. So the rows wait in the trash, as after a plain drop.
            // Under an earlier floor its proposer has put them there.
            let keeps_rows = self.common.gate.floor >= format::V4 && self.rows_of_lookup(earlier) > 0;
            self.drop_table(earlier, false, keeps_rows)?;
        }
        self.create_table(draft_name(id), schema)
    }

    /// Whether the look-up table has taken rows since `made` got its name.
    fn has_grown_since_making(&self, table: TableId, made: TableId) -> bool {
        self.common.lookups.get(&table).is_some_and(|it| it.last_append >= self.common.dates[&made].made)
    }

    fn check_rows(&self, table: TableId, expected: Option<u64>) -> Result<(), Refusal> {
        let rows = self.rows_of_lookup(table);
        if expected.is_some_and(|expected| expected != rows) {
            Err(Refusal::OtherRows { rows })
        } else {
            Ok(())
        }
    }

    pub(super) fn replace(&mut self, table: TableId, draft: TableId, rows: Option<u64>) -> Decision {
        let is_strict = self.common.gate.floor >= format::V3;
        // A repetition names the table's own id, and so does a slip. Only a slip can have another count.
        if is_strict
            && table == draft
            && self.common.tables.contains_key(&table)
            && !self.has_grown_since_making(table, table)
        {
            self.check_rows(table, rows)?;
        }
        let old = self.common.tables.get(&table).filter(|_| self.draft_of(table) == Some(draft));
        let old = old.ok_or(Refusal::UnknownTable)?.clone();
        if columns_of(&old) != columns_of(&self.common.tables[&draft])
            || is_strict && self.has_grown_since_making(table, draft)
        {
            return Err(Refusal::Outdated);
        }
        self.check_rows(draft, rows)?;
        self.drop_dependents(draft, false)?;
        let begun = self.common.time_as_a_draft(table).unwrap_or_default().start;
        self.freed_names.note(draft_name(table), self.snapshot);
        self.change_common(CommonChange::Replaced { table, draft, at: self.snapshot });
        // An append to the draft that is still on its way must not turn up in the table.
        self.restored.remove(&table);
        self.restored.insert(draft, self.snapshot);
        self.last_appends.note_drop(&old.name, self.producers.of(table), self.snapshot, self.common.gate);
        if is_strict {
            self.producers.hand_on(table, draft, begun);
        }
        self.close_stripes_of(table)?;
        self.close_stripes_of(draft).map(|()| Outcome::Done)
    }

    /// After a table has been dropped. A draft that a view reads stays, as any table would.
    pub(super) fn drop_draft_and_versions(&mut self, table: TableId, to_trash: bool) {
        if let Some(draft) = self.draft_of(table) {
            _ = self.drop_table(draft, false, to_trash);
        }
        let versions = self.common.versions_of(table).filter(|_| !to_trash).map(|it| it.table.id);
        for version in Vec::from_iter(versions) {
            _ = self.purge(Purged::Table(version), self.snapshot);
        }
    }
}
