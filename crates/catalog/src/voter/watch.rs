//! A directory may be emptied, or put back to an older copy, under a running peer. It remembers all that it has promised, so it
//! writes that anew. The log does not wait for these looks: its writer checks before it acknowledges anything.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::Voter;
use crate::node::Node;

const VOTERS_LOOK: Duration = Duration::from_secs(1);
const OTHERS_LOOK: Duration = Duration::from_secs(5);

impl Node {
    pub(super) async fn watch_files(self: Arc<Self>) {
        loop {
            sleep(if self.is_member() { VOTERS_LOOK } else { OTHERS_LOOK }).await;
            let mended =
                [self.mend_roster().await, self.mend_stored_panels().await, self.mend_promise().await];
            if let Some(error) = mended.into_iter().find_map(Result::err) {
                tracing::warn!(%error, "cannot mend the catalog's files");
            }
        }
    }
}

impl Voter {
    pub(super) async fn watch_files(self: Arc<Self>) {
        loop {
            sleep(VOTERS_LOOK).await;
            if let Err(error) = self.machine.mend().await.and(self.log.mend().await) {
                tracing::warn!(%error, "cannot mend the catalog's files");
                // Otherwise it would pass for a sound voter.
                return self.log.close();
            }
        }
    }
}
