//! A directory may be emptied, put back to an older copy or written over under a running peer. It remembers all that it has
//! promised, so it reads its files back, and writes anew what differs. The log's writer also checks its file's name and
//! length before it acknowledges anything.

use std::sync::Arc;

use tokio::time::sleep;

use super::{Owner, Seat};
use crate::StateMachine;
use crate::raft::upkeep::{OTHERS_LOOK, VOTERS_LOOK};

pub(super) async fn run<S: StateMachine>(seat: Arc<Seat<S>>, owner: Arc<impl Owner<S>>) {
    loop {
        sleep(if seat.is_member() { VOTERS_LOOK } else { OTHERS_LOOK }).await;
        seat.copies.drop_unused();
        let mended = [seat.link.mend_roster().await, owner.mend_files().await, seat.mend_promise().await];
        if let Some(error) = mended.into_iter().find_map(Result::err) {
            tracing::warn!(%error, "cannot mend the catalog's files");
        }
    }
}
