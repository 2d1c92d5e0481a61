//! Making a table together with its first rows, as `CREATE TABLE AS` does.
//!
//! Pieces need their table's id and definition before they can be committed. So the table first waits in the trash, where
//! no query sees it and it takes no name. Its first commit brings it out, in the same step that adds the rows, or does
//! neither. If its writer dies, it is purged like anything else there.

use std::sync::Arc;

use layout::{Labels, Schema, Table};

use super::order::Subject;
use super::{Decision, State};
use crate::{Cause, Commit, Creation, Outcome, Refusal, Trashed};

impl State {
    pub(super) fn begin_table(&mut self, name: String, schema: Schema) -> Decision {
        let table = Table { id: self.next_table_id(), name, schema, labels: Labels::default() };
        self.check_room_for(&table)?;
        let id = table.id;
        self.put_in_trash(Trashed::new(Arc::new(table), Cause::Unfinished, self.snapshot));
        Ok(Outcome::Table(id))
    }

    /// Like any change of a name, it is refused if another has come since it was asked for: see `order`.
    pub(super) fn finish_table(
        &mut self,
        commit: Commit,
        Creation { asked, retention }: Creation,
    ) -> Decision {
        let unfinished = self.common.trash.get(&commit.table).filter(|it| it.cause == Cause::Unfinished);
        let (id, name) = (commit.table, unfinished.ok_or(Refusal::Overtaken)?.table.name.clone());
        let mut finished = self.clone();
        finished.undrop(id, name.clone(), self.snapshot)?;
        if self.touched.last(&Subject::Name(name.clone())) > asked {
            return Err(Refusal::Overtaken);
        }
        finished.touched.note(Subject::Name(name), self.snapshot);
        // No commit was ever meant for an earlier life of it.
        finished.restored.remove(&id);
        if retention.is_some() {
            finished.set_retention(id, retention, true)?;
        }
        let outcome = finished.commit(commit, None)?;
        *self = finished;
        Ok(outcome)
    }
}
