//! In some runs the rollup divides by zero for the rows of a few appends. It must pass over their stripes, and no others.
//! That the answers stay right is part of the promise `exact`.

use crate::clients::PATIENCE;
use crate::table::{DDL, NAME};
use crate::world::World;

/// The last of every so many appends is garbage to it.
const EVERY: usize = 24;
const CHOOSY_ROLLUP: &str = "CREATE ROLLUP IF NOT EXISTS by_region AS
    SELECT date_trunc('hour', ts), region, count(*), sum(bytes), sum(100 / (batch % 24 - 23)) FROM flows GROUP BY 1, 2";

impl World {
    pub fn create_rollup(&self) -> &'static str {
        if self.has_garbage { CHOOSY_ROLLUP } else { DDL[1] }
    }

    /// An append lies in one stripe, so no more stripes have garbage than appends do.
    pub async fn check_passed_over(&self) {
        let spoiled = if self.has_garbage { self.history.borrow().batches.len() / EVERY } else { 0 };
        for peer in self.running() {
            let view = self.request(peer, PATIENCE, |peer| async move { peer.catalog().view() }).await;
            let Some(view) = view else { continue };
            let of_flows =
                |it: &&catalog::Rollup| view.table_by_id(it.table).is_some_and(|it| it.name == NAME);
            let passed: usize = view.rollups().filter(of_flows).map(|rollup| view.passed_over(rollup)).sum();
            tracing::info!(%peer, passed, spoiled, "stripes passed over");
            if passed > spoiled {
                self.history.borrow_mut().wrongly_passed_over = Some(format!(
                    "{peer} has {passed} stripes passed over, for {spoiled} appends of garbage"
                ));
            }
        }
    }
}
