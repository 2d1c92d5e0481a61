//! Moving a table's horizon and its floor, and forgetting the stripes under that.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use layout::{StripeId, TableId};

use super::{Decision, State};
use crate::change::{CellChange, CommonChange};
use crate::{CellId, Outcome, Refusal, Retention};

impl State {
    fn retention(&self, table: TableId) -> Result<Retention, Refusal> {
        self.common.tables.get(&table).ok_or(Refusal::UnknownTable)?;
        Ok(self.common.retentions.get(&table).cloned().unwrap_or_default())
    }

    fn put_retention(&mut self, table: TableId, retention: Retention) -> Decision {
        if retention != self.retention(table)? {
            self.change_common(CommonChange::Retention(table, Box::new(retention)));
        }
        Ok(Outcome::Done)
    }

    pub(super) fn set_retention(&mut self, table: TableId, period: Option<Duration>) -> Decision {
        self.put_retention(table, Retention { period, ..self.retention(table)? })
    }

    /// Refuses an append unless its writer has found no row in the table's closed times, as they are now.
    pub(super) fn check_times(&self, table: TableId, checked: &Range<i64>) -> Result<(), Refusal> {
        let closed = self.common.retentions.get(&table).map(Retention::closed_times).unwrap_or_default();
        let is_checked = closed.is_empty() || checked.start <= closed.start && closed.end <= checked.end;
        is_checked.then_some(()).ok_or(Refusal::ClosedTimes)
    }

    pub(super) fn expire(&mut self, table: TableId, period: Duration, horizon: i64) -> Decision {
        let mut retention = self.retention(table)?;
        let from = retention.horizon();
        if retention.period != Some(period) || horizon <= from {
            return Err(Refusal::Outdated);
        }
        let stripes = self.holdings.values().flat_map(|holdings| holdings.stripes.values());
        for stripe in stripes.filter(|stripe| stripe.table == table && stripe.has_rows_between(from, horizon))
        {
            let first = stripe.summary.time.map_or(from, |it| it.0);
            retention.earliest = retention.earliest.min(first.max(from));
            retention.outlive(stripe.first_with_rows_before(horizon), self.snapshot);
        }
        retention.expired_by = period;
        retention.horizons.push((self.snapshot, horizon));
        self.put_retention(table, retention)
    }

    pub(super) fn delete_expired(&mut self, table: TableId, floor: i64, stripes: Vec<StripeId>) -> Decision {
        let mut retention = self.retention(table)?;
        if floor > retention.horizon() {
            return Err(Refusal::Outdated);
        }
        let floor = floor.max(retention.floor);
        retention.horizons.retain(|&(_, horizon)| horizon >= floor);
        self.put_retention(table, Retention { floor, ..retention })?;

        let mut groups = BTreeSet::new();
        for id in stripes {
            // An open stripe may have been given newer rows since the proposer looked.
            let Some(stripe) = self.stripe(id).ok().filter(|it| it.table == table && it.lies_before(floor))
            else {
                continue;
            };
            groups.extend(stripe.moving_to.into_iter().chain([stripe.group]));
            self.newest_deleted = self.newest_deleted.max(stripe.last);
            self.close_stripe(id)?;
            self.change_cell(CellId::of_stripe(id), CellChange::Deleted(id));
        }
        groups.into_iter().for_each(|group| self.drop_if_spent(group));
        Ok(Outcome::Done)
    }
}
