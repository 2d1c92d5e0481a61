//! Putting into the trash the whole appends that a blackout left without a commit. See [`recovery::Sorting`].
//!
//! Most of them were never acknowledged. So this opens no salvage, raises no alarm and holds no expiry.

use imbl::OrdMap;
use layout::{Snapshot, TableId};
use serde::{Deserialize, Serialize};

use super::{Decision, State};
use crate::{CellId, Find, Finds, Found, Outcome, Refusal, Salvage};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Apart {
    /// As in [`Salvage`]. So all blackouts add to one entry for each table, for as long as that is in the trash.
    tables: OrdMap<TableId, TableId>,
    /// When each cell last reported. Its members may since have dropped what an earlier survey counted on.
    reports: OrdMap<CellId, Snapshot>,
}

impl Apart {
    pub fn is_empty(&self) -> bool {
        self.reports.is_empty()
    }
}

impl State {
    pub(super) fn set_apart(&mut self, finds: Finds) -> Decision {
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
        let tables =
            self.apart.tables.clone().into_iter().filter(|(id, _)| self.common.trash.contains_key(id));
        let mut salvage = Salvage { since: self.snapshot, tables: tables.collect(), ..Salvage::default() };
        self.take_finds(&mut salvage, Finds { seen: self.snapshot, ..finds })?;
        self.apart.tables = salvage.tables;
        self.apart.reports.insert(cell, self.snapshot);
        Ok(Outcome::Done)
    }
}
