//! Admitting labels, and erasing each once all the appends that use it lie under their table's floor.
//!
//! A commit names the labels that its rows use, and is refused if one of them has been erased. So only purged rows ever have an
//! erased label. Where the uses are not known, as of what version 2 stored, any row of the table may have any of its labels.

use std::sync::Arc;

use imbl::OrdMap;
use layout::{ColumnId, Erasure, LabelSet, Labels, Snapshot, Summary, Table, TableId};

use super::{Decision, State};
use crate::change::CommonChange;
use crate::{NewLabels, Outcome, Refusal, Retention, Trashed};

/// For each label by its id, a time that none of its rows is after.
pub(super) type LastUses = OrdMap<ColumnId, Arc<Vec<i64>>>;

impl State {
    fn erases_labels(&self) -> bool {
        self.common.gate.floor >= format::V3
    }

    fn keep_new_labels(
        &self,
        table: TableId,
        column: ColumnId,
        labels: &mut Vec<String>,
    ) -> Result<(), Refusal> {
        let known = self.common.tables.get(&table).ok_or(Refusal::UnknownTable)?;
        known.schema.columns().get(usize::from(column.0)).ok_or(Refusal::Outdated)?;
        let mut room = self.common.room_for_labels(table);
        labels.retain(|label| known.labels.id(column, label).is_none() && Labels::charge(label, &mut room));
        Ok(())
    }

    pub(super) fn admit_labels(
        &mut self,
        table: TableId,
        column: ColumnId,
        mut labels: Vec<String>,
    ) -> Decision {
        if self.erases_labels() {
            return Err(Refusal::Outdated);
        }
        self.keep_new_labels(table, column, &mut labels)?;
        if !labels.is_empty() {
            self.change_common(CommonChange::Labels { table, column, labels });
        }
        Ok(Outcome::Done)
    }

    pub(super) fn admit_dated_labels(&mut self, new: NewLabels) -> Decision {
        let NewLabels { table, column, mut labels, until, salt } = new;
        if !self.erases_labels() {
            return Err(Refusal::Outdated);
        }
        self.keep_new_labels(table, column, &mut labels)?;
        if !labels.is_empty() {
            self.last_uses_of(table);
            let salt = salt ^ self.snapshot.0;
            self.change_common(CommonChange::SaltedLabels { table, column, labels, salt });
            let count = self.common.tables[&table].labels.of(column).len();
            Arc::make_mut(self.last_uses_of(table).entry(column).or_default()).resize(count, until);
        }
        Ok(Outcome::Done)
    }

    /// Of a table that is in use.
    fn last_uses_of(&mut self, table: TableId) -> &mut LastUses {
        if !self.last_uses.contains_key(&table) {
            let of_cell = |&cell| self.view(cell).stripes(table).map(|stripe| stripe.summary.latest()).max();
            let latest = self.holdings.keys().filter_map(of_cell).max().unwrap_or(i64::MIN);
            let all = self.common.tables[&table].labels.dictionaries();
            let uses = all.map(|(column, labels)| (column, Arc::new(vec![latest; labels.len()]))).collect();
            self.last_uses.insert(table, uses);
        }
        &mut self.last_uses[&table]
    }

    /// An append that does not say which labels it has `used` may have any.
    pub(super) fn check_labels(&self, table: TableId, used: Option<&LabelSet>) -> Result<(), Refusal> {
        let labels = &self.common.tables[&table].labels;
        let has_erased = |used: &LabelSet| {
            used.columns().any(|(column, mut ids)| ids.any(|id| labels.of(column).is_erased(id)))
        };
        if labels.erasure().is_some() && used.is_none_or(has_erased) {
            Err(Refusal::LabelErased)
        } else {
            Ok(())
        }
    }

    /// Follows the append.
    pub(super) fn note_labels(&mut self, table: TableId, used: Option<&LabelSet>, summary: &Summary) {
        let (Some(used), true, latest) = (used, self.erases_labels(), summary.latest()) else {
            return drop(self.last_uses.remove(&table));
        };
        for (column, ids) in used.columns() {
            let Some(times) = self.last_uses_of(table).get_mut(&column) else { continue };
            for id in ids.map(|id| id as usize) {
                if times.get(id).is_some_and(|&time| time < latest) {
                    Arc::make_mut(times)[id] = latest;
                }
            }
        }
    }

    /// For a state that is cut back. What it has erased after the `cut` stays so, like the floor that called for that.
    pub(super) fn date_erasures_by(&mut self, cut: Snapshot) {
        let redate = |table: &mut Arc<Table>| {
            let labels = &mut Arc::make_mut(table).labels;
            *labels = std::mem::take(labels).erased_by(cut);
        };
        self.common.tables.clone().keys().for_each(|id| redate(&mut self.common.tables[id]));
        self.common.trash.clone().keys().for_each(|id| redate(&mut self.common.trash[id].table));
    }

    /// A table of given-up rows may be `found` some that had been purged since, and have lost their labels. Those stay purged.
    pub(super) fn hide_rows_without_labels(&mut self, table: TableId, found: &Summary) {
        let trashed = &self.common.trash[&table];
        let floor = trashed.table.labels.whole_since();
        if trashed.retention.is_none() && found.time.is_some_and(|(first, _)| first < floor) {
            self.put_in_trash(Trashed {
                retention: Some(Retention { floor, ..Retention::default() }),
                ..trashed.clone()
            });
        }
    }

    pub(super) fn erase_all_spent_labels(&mut self) {
        self.common.tables.clone().keys().for_each(|&table| self.erase_spent_labels(table));
    }

    pub(super) fn erase_spent_labels(&mut self, table: TableId) {
        let floor = self.common.retentions.get(&table).map_or(i64::MIN, |retention| retention.floor);
        // Rows that a search has yet to find may need them.
        if !self.erases_labels() || floor == i64::MIN || self.common.salvage.is_some() {
            return;
        }
        let (known, mut labels, mut last) =
            (self.common.tables[&table].clone(), LabelSet::default(), i64::MIN);
        for (&column, times) in self.last_uses_of(table).iter() {
            let dictionary = known.labels.of(column);
            let spent =
                (0..).zip(times.iter()).filter(|&(id, &time)| time < floor && !dictionary.is_erased(id));
            for (id, &time) in spent {
                labels.insert(column, id);
                last = last.max(time);
            }
        }
        if !labels.is_empty() {
            let erasure = Erasure { at: self.snapshot, before: last + 1 };
            self.change_common(CommonChange::LabelsErased { table, labels, erasure });
        }
    }
}
