//! A directory may be emptied, put back to an older copy or written over under a running peer. It remembers all that it has
//! promised, so it reads its files back, and writes anew what differs. The log's writer also checks its file's name and
//! length before it acknowledges anything.

use std::sync::Arc;
use std::time::Duration;

use host::Host;
use tokio::time::{Instant, sleep};

use super::Voter;
use crate::node::Node;

const VOTERS_LOOK: Duration = Duration::from_secs(1);
const OTHERS_LOOK: Duration = Duration::from_secs(5);
/// Large files are read less often: a pause is so many times as long as the look before it, up to that of the others.
const REST: u32 = 20;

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
    pub(super) async fn watch_files(self: Arc<Self>, host: Host) {
        let mut pause = VOTERS_LOOK;
        loop {
            sleep(pause).await;
            let began = Instant::now();
            if let Err(error) = self.machine.mend().await.and(self.log.mend(&host).await) {
                tracing::warn!(%error, "cannot mend the catalog's files");
                // Otherwise it would pass for a sound voter.
                return self.log.close();
            }
            pause = (began.elapsed() * REST).clamp(VOTERS_LOOK, OTHERS_LOOK);
        }
    }
}
