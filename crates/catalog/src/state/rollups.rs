//! Declaring rollups, and recording their builds.

use std::collections::BTreeSet;
use std::sync::Arc;

use layout::TableId;

use super::{Decision, State};
use crate::change::{CellChange, CommonChange};
use crate::{CellId, Outcome, Rechain, Refusal, Rollup, RollupId};

impl State {
    pub(super) fn create_rollup(&mut self, table: TableId, name: String, definition: Vec<u8>) -> Decision {
        self.common.tables.get(&table).ok_or(Refusal::UnknownTable)?;
        if self.common.rollups.values().any(|rollup| rollup.name == name) {
            return Err(Refusal::RollupExists);
        }
        let rollup = Rollup { id: RollupId(self.next_serial()), table, name, definition, abandoned: None };
        self.change_common(CommonChange::Rollup(Arc::new(rollup)));
        Ok(Outcome::Done)
    }

    pub(super) fn abandon_rollup(&mut self, id: RollupId, why: String) -> Decision {
        let rollup = Rollup::clone(self.common.rollups.get(&id).ok_or(Refusal::Outdated)?);
        self.change_common(CommonChange::Rollup(Arc::new(Rollup { abandoned: Some(why), ..rollup })));
        Ok(Outcome::Done)
    }

    pub(super) fn drop_rollups(&mut self, doomed: impl Fn(&Rollup) -> bool) -> Decision {
        for rollup in self.common.rollups.clone().values().filter(|rollup| doomed(rollup)) {
            self.change_common(CommonChange::RollupDropped(rollup.id));
            for (cell, holdings) in self.holdings.clone() {
                if let Some(group) = holdings.chains.get(&rollup.id).map(|chain| chain.home) {
                    let emptied = Rechain { group, rollup: rollup.id, after: None, keep: 0, build: None };
                    self.change_cell(cell, CellChange::Rechained(emptied));
                }
            }
        }
        Ok(Outcome::Done)
    }

    pub(super) fn rechain(&mut self, change: Rechain) -> Decision {
        let table = self.common.rollups.get(&change.rollup).ok_or(Refusal::Outdated)?.table;
        let cell = CellId::of_group(change.group);
        let view = self.view(cell);
        let chain = view.chain(change.rollup);
        let kept = chain.get(..change.keep).ok_or(Refusal::Outdated)?;
        let mut covered: BTreeSet<_> = kept.iter().flat_map(|build| &build.stripes).collect();
        let mut added = change.build.iter().flat_map(|build| &build.stripes);
        let sound = added.all(|id| {
            let here = |stripe: &crate::Stripe| stripe.closed && stripe.table == table;
            view.stripe(*id).is_some_and(here) && covered.insert(id)
        });
        // It was computed before a `recover`, and counts rows that its stripes no longer have.
        let has_lost_rows = change.build.as_ref().is_some_and(|build| view.has_lost(build.last));
        let is_elsewhere = view.keeper(change.rollup).is_none_or(|keeper| keeper.id != change.group);
        if !sound
            || change.keep > 0 && is_elsewhere
            || has_lost_rows
            || view.group(change.group).is_none_or(|group| group.parent.is_some())
            || chain.last().map(|build| build.id) != change.after
        {
            return Err(Refusal::Outdated);
        }
        self.change_cell(cell, CellChange::Rechained(change));
        Ok(Outcome::Done)
    }
}
