//! Declaring rollups, and recording their builds.

use std::sync::Arc;

use layout::{StripeId, TableId};

use super::{Decision, State};
use crate::change::{CellChange, CommonChange};
use crate::rollups::runs_of;
use crate::{CellId, Outcome, Rechain, Refusal, Rollup, RollupId, Run, View, runs};

/// Every peer holds all the definitions. A usual one has under 1 KiB.
const MOST_BYTES: usize = 16 << 20;
/// In one cell. Each stripe that is passed over has the whole list written anew.
const MOST_PASSED_RUNS: usize = 1024;

impl State {
    pub(super) fn create_rollup(&mut self, table: TableId, name: String, definition: Vec<u8>) -> Decision {
        self.common.tables.get(&table).ok_or(Refusal::UnknownTable)?;
        if self.common.rollups.values().any(|rollup| rollup.name == name) {
            return Err(Refusal::RollupExists);
        }
        let others: usize = self.common.rollups.values().map(|rollup| rollup.definition.len()).sum();
        if others + definition.len() > MOST_BYTES {
            return Err(Refusal::TooMany);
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

    /// A rollup that holds no more stripes than it has passed over, in all cells together, is not worth building on. That is
    /// judged once a cell has tried all of its own.
    pub(super) fn pass_over_stripe(&mut self, id: RollupId, stripe: StripeId, why: String) -> Decision {
        let rollup = self.common.rollups.get(&id).ok_or(Refusal::Outdated)?.clone();
        let view = self.view(CellId::of_stripe(stripe));
        let is_listed = Run::find(view.passed_runs(id), |&run| run, stripe).is_some();
        if is_listed || view.stripe(stripe).is_none_or(|it| !it.closed || it.table != rollup.table) {
            return Err(Refusal::Outdated);
        }
        self.change_cell(view.cell, CellChange::Rechained(view.list_as_passed(&rollup, stripe)));
        let views = || self.holdings.keys().map(|&cell| self.view(cell));
        let held = |view: View| view.chain(id).iter().map(|build| build.stripes).sum::<usize>();
        let (passed, view) = (|view: View| view.passed_over(&rollup), self.view(view.cell));
        if view.passed_runs(id).len() > MOST_PASSED_RUNS
            || view.unrolled(&rollup).next().is_none()
                && views().map(passed).sum::<usize>() >= views().map(held).sum()
        {
            return self.abandon_rollup(id, why);
        }
        Ok(Outcome::Done)
    }

    fn forget_passed(&mut self, cell: CellId, rollup: RollupId) {
        if let Some(change) = self.view(cell).forget_passed(rollup) {
            self.change_cell(cell, CellChange::Rechained(change));
        }
    }

    pub(super) fn drop_rollups(&mut self, doomed: impl Fn(&Rollup) -> bool) -> Decision {
        for rollup in self.common.rollups.clone().values().filter(|rollup| doomed(rollup)) {
            self.change_common(CommonChange::RollupDropped(rollup.id));
            for (cell, holdings) in self.holdings.clone() {
                self.forget_passed(cell, rollup.id);
                if let Some(chain) = holdings.chains.get(&rollup.id) {
                    let emptied = self.view(cell).rechain(chain.home, rollup.id, 0..chain.builds.len(), None);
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
        let replaced = chain.get(change.replace.clone()).ok_or(Refusal::Outdated)?;
        let kept = chain[..change.replace.start].iter().chain(&chain[change.replace.end..]);
        let (inherited, added) = (runs_of(replaced), runs_of(&change.build));
        // Those that it inherits may have expired since they were rolled up.
        let may_end = |id| {
            Run::find(&inherited, |&run| run, id).is_some()
                || view.stripe(id).is_some_and(|it| it.table == table)
        };
        let is_listed = |id| Run::find(&added, |&run| run, id).is_some();
        let sound = runs::are_apart(&runs_of(kept.chain(&change.build)))
            && added.iter().all(|run| may_end(run.first) && may_end(run.last))
            && !view.open_stripes().any(|stripe| stripe.table == table && is_listed(stripe.id));
        let is_elsewhere = view.keeper(change.rollup).is_none_or(|keeper| keeper.id != change.group);
        if !sound
            || replaced.len() < chain.len() && is_elsewhere
            // It may count rows that `recover` has given up, or lack rows whose expiry it has undone.
            || view.has_lost(change.seen)
            || view.group(change.group).is_none_or(|group| group.parent.is_some())
            || view.chain_digest(change.rollup) != change.digest
        {
            return Err(Refusal::Outdated);
        }
        // A fresh start has room for other keys.
        if replaced.len() == chain.len() && change.build.is_none() {
            self.forget_passed(cell, change.rollup);
        }
        self.change_cell(cell, CellChange::Rechained(change));
        Ok(Outcome::Done)
    }
}
