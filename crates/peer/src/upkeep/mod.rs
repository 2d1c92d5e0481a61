//! What every peer does for its own fragments: it seals, repairs, scrubs and deletes them.
//!
//! Nobody hands out this work. Each peer compares its disk with its view of the catalog, so no coordinator can be
//! lost halfway. Deciding where stripes should be is left to the cell's failure detector.

mod chore;
mod clearance;
mod hand_over;
mod intake;
mod member;
mod misplaced;
#[cfg(test)]
mod model;
mod perform;
mod scrub;
mod staged;
mod strays;
#[cfg(test)]
mod tests;
mod vacate;
mod widen;

use std::time::Duration;

use host::vital;
use tokio::time::sleep;

pub(crate) use self::intake::Intake;
pub(crate) use self::strays::{cell_of_most, cells_on_disk};
use crate::Peer;

const IDLE: Duration = Duration::from_secs(20);

impl Peer {
    pub(crate) fn start_upkeep(&self) {
        self.serve_offers();
        self.serve_erasures();
        self.serve_names();
        tokio::spawn(vital(self.clone().widen_names()));
        tokio::spawn(vital(member::Member::new(self.clone()).run()));
        tokio::spawn(vital(self.clone().return_strays()));
        tokio::spawn(vital(self.clone().pass_on_displaced()));
        tokio::spawn(vital(self.clone().scrub()));
        tokio::spawn(vital(self.clone().shed_when_idle()));
    }

    /// Frees what can be read from this peer's own disk again.
    fn shed_caches(&self) {
        self.0.store.shed_caches();
        self.0.engine.shed_cache();
    }

    async fn shed_when_idle(self) {
        let activity = || (self.0.engine.rows_scanned(), self.0.catalog.view().snapshot());
        loop {
            let before = activity();
            sleep(IDLE).await;
            if activity() == before {
                self.shed_caches();
            }
        }
    }
}
