//! For each rollup, the closed stripes of its table that no build lists.
//!
//! A cell's holdings do not say which table a rollup is of, so a backlog begins when a build lists a stripe that is here.
//! Until then every closed stripe of the table waits.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use layout::{StripeId, TableId};

use super::Stripes;
use crate::{Build, RollupId, Stripe};

#[derive(Clone, Default)]
pub(super) struct Backlogs(OrdMap<RollupId, (TableId, OrdSet<StripeId>)>);

impl Backlogs {
    /// Takes the table of which it was a closed stripe, and that of which it is one.
    pub fn relist(&mut self, id: StripeId, was: Option<TableId>, is: Option<TableId>) {
        if was == is {
            return;
        }
        for (rollup, (table, _)) in &self.0.clone() {
            if was == Some(*table) {
                self.0[rollup].1.remove(&id);
            } else if is == Some(*table) {
                self.0[rollup].1.insert(id);
            }
        }
    }
}

impl Stripes {
    /// The rollup's chain has lost the `old` builds, and gained the `new`.
    pub fn rechain(&mut self, rollup: RollupId, old: &[Arc<Build>], new: &[Arc<Build>]) {
        let listed = |builds| self.listed_by(builds);
        let begin = || {
            let table = listed(new).next()?.table;
            Some((table, self.closed_of(table).map(|stripe| stripe.id).collect()))
        };
        let Some((table, mut waiting)) = self.backlogs.0.get(&rollup).cloned().or_else(begin) else { return };
        waiting.extend(listed(old).map(|stripe| stripe.id));
        listed(new).for_each(|stripe| _ = waiting.remove(&stripe.id));
        self.backlogs.0.insert(rollup, (table, waiting));
    }

    /// The rollup has no builds any more.
    pub fn unchain(&mut self, rollup: RollupId) {
        self.backlogs.0.remove(&rollup);
    }

    fn listed_by<'a>(&'a self, builds: &'a [Arc<Build>]) -> impl Iterator<Item = &'a Stripe> {
        builds.iter().flat_map(|build| &build.stripes).filter_map(|&id| self.get(id))
    }

    fn closed_of(&self, table: TableId) -> impl Iterator<Item = &Stripe> {
        self.of(table).filter(|stripe| stripe.closed)
    }

    /// In no order.
    pub fn backlog(&self, rollup: RollupId, table: TableId) -> impl Iterator<Item = &Stripe> {
        let waiting = self.backlogs.0.get(&rollup).map(|(_, ids)| ids.iter().map(|&id| &self[id]));
        let all = waiting.is_none().then(|| self.closed_of(table));
        waiting.into_iter().flatten().chain(all.into_iter().flatten())
    }

    pub fn is_in_backlog(&self, rollup: RollupId, table: TableId, id: StripeId) -> bool {
        self.get(id).is_some_and(|stripe| stripe.closed && stripe.table == table)
            && self.backlogs.0.get(&rollup).is_none_or(|(_, waiting)| waiting.contains(&id))
    }
}
