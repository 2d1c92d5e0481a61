//! Which stripes may be folded, which the catalog checks, and which should be, which the proposer decides.

use std::collections::BTreeMap;

use layout::{Snapshot, StripeId, TableId};

use super::MOST_IN_A_VOLUME;
use crate::{Command, Stripe, View};

/// In one round, so that commits are not kept waiting.
const MOST_AT_ONCE: usize = 2 * MOST_IN_A_VOLUME;
/// Where all is folded at once, as in tests, a few stripes then make several volumes.
const FEWEST_IN_A_VOLUME: usize = 3;

impl View {
    /// A look-up table's rows must be counted exactly.
    pub(crate) fn may_fold(&self, stripe: &Stripe) -> bool {
        stripe.closed
            && stripe.is_sealed()
            && stripe.moving_to.is_none()
            && !stripe.keeps_name
            && stripe.first >= self.unmarked_until()
            && self.stored_table(stripe.table).is_some_and(|table| !table.schema.is_lookup())
    }

    /// A `recover` under catalog 22 noted no cut, and did not mark the stripes that must keep their names. Any that
    /// began before this snapshot may be one.
    fn unmarked_until(&self) -> Snapshot {
        let (lost, cuts) = (&self.common.lost, &self.common.cuts);
        lost.iter().nth_back(cuts.len()).map_or(Snapshot(0), |lost| lost.start)
    }

    /// Folds the cell's oldest stripes, once it has a quarter more than `loose` that could be.
    pub fn fold(&self, loose: usize) -> Vec<Command> {
        let is_due = |count| count > loose.saturating_add(loose / 4);
        if !is_due(self.holdings.stripes.len()) {
            return Vec::new();
        }
        let ready = Vec::from_iter(self.holdings.stripes.iter().filter(|stripe| self.may_fold(stripe)));
        let surplus = if is_due(ready.len()) { ready.len() - loose } else { 0 };
        let mut by_table: BTreeMap<TableId, Vec<StripeId>> = BTreeMap::new();
        for stripe in &ready[..surplus.min(MOST_AT_ONCE)] {
            by_table.entry(stripe.table).or_default().push(stripe.id);
        }
        let in_a_volume = loose.saturating_mul(4).clamp(FEWEST_IN_A_VOLUME, MOST_IN_A_VOLUME) as u32;
        by_table.into_iter().map(|(table, stripes)| Command::Fold { table, stripes, in_a_volume }).collect()
    }
}
