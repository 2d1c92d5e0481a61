//! Putting into the trash the whole appends that a blackout left without a commit. See [`recovery::Sorting`].
//!
//! Most of them were never acknowledged. So this opens no salvage, raises no alarm and holds no expiry.

use std::collections::BTreeMap;

use imbl::{OrdMap, OrdSet};
use layout::{AppendId, Snapshot, TableId};
use serde::{Deserialize, Serialize};

use super::{Decision, State};
use crate::{Cause, CellId, Find, Finds, Found, Outcome, Refusal, Salvage};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Apart {
    /// As in [`Salvage`]. So all blackouts add to one entry for each table, for as long as that is in the trash.
    tables: OrdMap<TableId, TableId>,
    /// When each cell last reported. Its members may since have dropped what an earlier survey counted on.
    reports: OrdMap<CellId, Snapshot>,
    /// The batches in those entries, by the table that they were sent to. Attempts at one append may have gone to several cells.
    batches: OrdMap<TableId, OrdSet<u64>>,
}

impl Apart {
    pub fn is_empty(&self) -> bool {
        self.reports.is_empty()
    }

    /// Takes out each append that an entry has by another attempt, and notes the others.
    fn leave_out_repeats(&mut self, finds: &mut Finds, batches: &BTreeMap<AppendId, u64>) {
        finds.finds.retain_mut(|find| {
            let Found::Uncertain(appends) = &mut find.rows else { return true };
            let known = self.batches.entry(finds.tables[find.table].id).or_default();
            appends.retain(|(append, _)| batches.get(append).is_none_or(|&it| known.insert(it).is_none()));
            !appends.is_empty()
        });
    }
}

impl State {
    pub(super) fn set_apart(&mut self, mut finds: Finds, batches: Vec<(AppendId, u64)>) -> Decision {
        let (cell, seen, view) = (finds.cell, finds.seen, self.view(finds.cell));
        self.check_no_recovery_since(seen)?;
        let is_wanted = |find: &Find| match (&find.rows, finds.tables.get(find.table)) {
            (Found::Uncertain(appends), Some(table)) => {
                appends.iter().all(|it| view.would_keep(table.id, &it.1))
            }
            _ => false,
        };
        if self.common.gate.floor < format::V4
            || !self.holdings.contains_key(&cell)
            || view.phase().seeks_forgotten()
            || seen < self.common.lost.last_leap()
            || self.apart.reports.get(&cell).is_some_and(|&last| seen < last)
            || !finds.finds.iter().all(is_wanted)
        {
            return Err(Refusal::Outdated);
        }
        let mut apart = self.apart.clone();
        for (entry, table) in &self.apart.tables {
            if self.common.trash.get(entry).is_none_or(|it| it.cause != Cause::Uncertain) {
                apart.tables.remove(entry);
                apart.batches.remove(table);
            }
        }
        apart.leave_out_repeats(&mut finds, &batches.into_iter().collect());
        let mut salvage = Salvage { since: self.snapshot, tables: apart.tables, ..Salvage::default() };
        self.take_finds(&mut salvage, Finds { seen: self.snapshot, ..finds })?;
        apart.reports.insert(cell, self.snapshot);
        self.apart = Apart { tables: salvage.tables, ..apart };
        Ok(Outcome::Done)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use layout::{Schema, Summary, Table, Type};
    use net::PeerId;

    use super::*;

    /// The appends that are left of a cell's report, which gives each with its batch.
    fn left(apart: &mut Apart, attempts: &[(u64, u64)]) -> Vec<Vec<u64>> {
        let columns = ["a", "b"].map(|name| (name.into(), Type::Int, true)).into();
        let schema = Schema::new(columns, None, Vec::new()).unwrap();
        let table = Table { id: TableId(1), name: "t".into(), schema, labels: Default::default() };
        let rows = Found::Uncertain(attempts.iter().map(|it| (AppendId(it.0), Summary::default())).collect());
        let mut finds = Finds {
            cell: CellId(0),
            seen: Snapshot(0),
            tables: vec![Arc::new(table)],
            finds: vec![Find { table: 0, members: [PeerId(0); 14], past: Vec::new(), rows }],
            remainder: Default::default(),
        };
        apart.leave_out_repeats(&mut finds, &attempts.iter().map(|it| (AppendId(it.0), it.1)).collect());
        let appends = |find: Find| match find.rows {
            Found::Uncertain(appends) => appends.iter().map(|it| it.0.0).collect(),
            other => panic!("{other:?}"),
        };
        finds.finds.into_iter().map(appends).collect()
    }

    #[test]
    fn of_the_attempts_at_one_append_only_the_first_is_set_apart() {
        let mut apart = Apart::default();
        assert_eq!(left(&mut apart, &[(1, 70), (2, 80)]), [[1, 2]]);
        assert_eq!(left(&mut apart, &[(3, 80), (4, 90)]), [[4]]);
        assert!(left(&mut apart, &[(5, 70)]).is_empty());
    }
}
