//! Requests that have waited at this peer, as while it was paused, and whose senders may have gone on without them.
//!
//! The ports know from the kernel when a request arrived. It is dated at the snapshot that was the latest then, so the catalog
//! keeps it from undoing what came after. Whatever its sender had been told is in that snapshot, unless the voters cannot say.

use std::time::Duration;

use layout::{Snapshot, Table};
use tokio::time::Instant;

use crate::{Error, Peer, Permit};

/// The kernel counts in ticks of up to 10 ms, and a virtual machine may miss some. So a request is dated this much later.
const ERROR_OF_ARRIVAL: Duration = Duration::from_millis(100);

impl Permit {
    /// For one request, which had reached this machine by then.
    pub fn for_request_at(mut self, arrival: Instant) -> Self {
        self.arrived_by = Some(arrival + ERROR_OF_ARRIVAL);
        self
    }
}

impl Peer {
    /// The snapshot that an undated request was sent at. The voters have told `latest` since it arrived.
    pub(crate) async fn date_of(&self, permit: Permit, latest: Snapshot) -> Snapshot {
        let Some(then) = permit.arrived_by.filter(|&then| then < Instant::now()) else { return latest };
        let catalog = &self.0.catalog;
        if catalog.heard_of_at(then) >= latest || catalog.view().gate().active < format::V5 {
            return latest;
        }
        match catalog.latest_at(then).await {
            // The cluster has been founded since, or has no leader to take a change.
            Snapshot(0) => latest,
            date => date.min(latest),
        }
    }

    /// Refuses rows that were sent to a name while it stood for another table than this.
    pub async fn check_table_was_meant(&self, permit: Permit, table: &Table) -> Result<(), Error> {
        let view = self.0.catalog.view();
        let named = view.defined_since(table.id);
        let is_later = self.date_of(permit, named).await < named && view.may_have_had_table(&table.name);
        if is_later { Err(Error::MayBeForDroppedTable) } else { Ok(()) }
    }
}
