//! Dropping tables, bringing them back, and purging the trash.
//!
//! A table in the trash keeps its id, its stripes and its producers, so a retry of an append is still known if the table
//! comes back. A purge names the snapshot at which it was decided, and spares whatever went into the trash later.

use std::sync::Arc;

use layout::{Snapshot, Table, TableId};

use super::order::Subject;
use super::{Decision, State};
use crate::change::CommonChange;
use crate::{Cause, Outcome, Purged, Refusal, Trashed};

const SETTLED_LOSS: Subject = Subject::Trash(Purged::Unsalvaged);

impl State {
    pub(super) fn drop_table(&mut self, id: TableId, cascade: bool, to_trash: bool) -> Decision {
        let common = &self.common;
        let table = common.tables.get(&id).ok_or(Refusal::UnknownTable)?.clone();
        let trashed = Trashed {
            retention: common.retentions.get(&id).cloned(),
            lookup: common.lookups.get(&id).copied(),
            rollups: common.rollups.values().filter(|rollup| rollup.table == id).cloned().collect(),
            ..Trashed::new(table.clone(), Cause::Dropped, self.snapshot)
        };
        self.drop_dependents(id, cascade)?;
        self.freed_names.note(table.name.clone(), self.snapshot);
        self.drop_rollups(|rollup| rollup.table == id)?;
        self.change_common(CommonChange::TableDropped(id, self.snapshot));
        self.restored.remove(&id);
        // A log of version 22 has neither a trash nor a digest of a body, and must leave no note.
        let producers = self.producers.of(id).filter(|(_, last)| to_trash || last.body.is_some());
        self.last_appends.note_drop(&table.name, producers, self.snapshot, self.common.gate);
        if self.common.gate.floor >= format::V4 {
            self.note_former_producers(&table);
        }
        if to_trash {
            self.put_in_trash(trashed);
            self.close_stripes_of(id)?;
        } else {
            self.free_table(&trashed);
        }
        self.drop_draft_and_versions(id, to_trash);
        Ok(Outcome::Done)
    }

    /// Its draft goes with it.
    pub(super) fn discard(&mut self, id: TableId, cascade: bool) -> Decision {
        let draft = self.draft_of(id);
        self.drop_table(id, cascade, true)?;
        for id in draft.into_iter().chain([id]) {
            if let Some(dropped) = self.common.trashed(id).cloned() {
                self.put_in_trash(Trashed { cause: Cause::Discarded, ..dropped });
            }
        }
        Ok(Outcome::Done)
    }

    pub fn put_in_trash(&mut self, trashed: Trashed) {
        self.change_common(CommonChange::Trashed(Box::new(trashed)));
    }

    /// The table counts as made now, so no earlier snapshot gets another answer.
    pub(super) fn undrop(&mut self, id: TableId, name: String, asked: Snapshot) -> Decision {
        let Trashed { table, at, retention, lookup, rollups, .. } =
            self.common.trashed(id).ok_or(Refusal::UnknownTable)?.clone();
        if asked < at {
            return Err(Refusal::Overtaken);
        }
        if self.has_relation(&name) {
            return Err(Refusal::TableExists);
        }
        self.change_common(CommonChange::LeftTrash(id));
        self.change_common(CommonChange::Table(Arc::new(Table {
            name: name.clone(),
            ..Table::clone(&table)
        })));
        self.define_since(id, self.snapshot);
        self.restored.insert(id, self.snapshot);
        self.mark_forgetting(id);
        if let Some(contents) = lookup {
            self.change_common(CommonChange::Lookup(id, contents));
        }
        if let Some(retention) = retention {
            self.put_retention(id, retention)?;
        }
        for rollup in rollups {
            // A default rollup is named for its table, and the next table of the old name needs that name.
            let suffix = rollup.name.strip_prefix(&table.name).filter(|suffix| suffix.starts_with('_'));
            let mut new_name = suffix.map_or_else(|| rollup.name.clone(), |suffix| format!("{name}{suffix}"));
            if self.no_such_rollup(&new_name).is_err() {
                new_name = format!("restored_{}", rollup.id.0);
            }
            // The rows come back even if the catalog has no room for a rollup.
            _ = self.create_rollup(id, new_name, rollup.definition.clone());
        }
        Ok(Outcome::Done)
    }

    pub(super) fn purge(&mut self, what: Purged, seen: Snapshot) -> Decision {
        self.check_no_recovery_since(seen).map_err(|_| Refusal::Overtaken)?;
        match what {
            Purged::Table(id) => {
                let trashed = self.common.trashed(id).ok_or(Refusal::UnknownTable)?.clone();
                if seen < trashed.at {
                    return Err(Refusal::Overtaken);
                }
                self.free_table(&trashed);
            }
            // Each cell's detector then deletes the stripes under the floor.
            Purged::Expired(id) => {
                let mut retention = self.retention(id)?;
                retention.raise_floor(self.spare_late_rows(
                    &retention,
                    retention.least_horizon_since(seen),
                    seen,
                ));
                self.put_retention(id, retention)?;
            }
            Purged::Unsalvaged => {
                let must_go_on = self.common.is_loss_unsettled() && self.spares_needed_rows();
                if self.common.salvage.is_some() && !must_go_on {
                    self.note_settled_loss();
                    self.free_unsalvaged();
                }
            }
            Purged::Texts => self.texts.purge(seen),
            Purged::All => {
                for part in self.common.parts_of_trash(seen, self.spares_a_search(seen)) {
                    self.purge(part, seen)?;
                }
            }
        }
        Ok(Outcome::Done)
    }

    /// Whether a search or the alarm has been open since the snapshot that a purge of everything names. Under an earlier floor
    /// the purge's proposer looks to this.
    fn spares_a_search(&self, seen: Snapshot) -> bool {
        self.common.gate.floor >= format::V5
            && (self.common.has_searched_since(seen) || self.touched.last(&SETTLED_LOSS) > seen)
    }

    /// For the end of the alarm or of a salvage, which leave no date in the records.
    pub(super) fn note_settled_loss(&mut self) {
        if self.common.gate.floor >= format::V5 {
            self.touched.note(SETTLED_LOSS, self.snapshot);
        }
    }

    /// What was decided before a recovery may rest on entries that are lost.
    pub(super) fn check_no_recovery_since(&self, seen: Snapshot) -> Result<(), Refusal> {
        self.common.lost.last().is_none_or(|lost| lost.end <= seen).then_some(()).ok_or(Refusal::Outdated)
    }
}
