//! A member's part in an append: to sync its piece. It needs no view, so a member that is behind delays nothing.

use std::sync::Arc;

use layout::{AppendId, GroupId, Piece, Snapshot, TableId};
use net::{Net, Request};
use serde::{Deserialize, Serialize};
use store::{Staged, Store};

#[derive(Serialize, Deserialize)]
pub(super) struct Put {
    pub append: AppendId,
    pub table: TableId,
    pub group: GroupId,
    pub born: Snapshot,
    /// Shared with further attempts.
    pub piece: Arc<Piece>,
}

impl Request for Put {
    /// Whether the piece is synced.
    type Reply = bool;
    const NAME: &'static str = "peer.put";
}

pub(crate) fn serve_pieces(net: &Net, store: Store) {
    net.serve(move |from, Put { append, table, group, born, piece }| {
        let staged = Staged { append, table, group, born, piece: Arc::unwrap_or_clone(piece) };
        let store = store.clone();
        async move {
            store
                .put(staged)
                .await
                .inspect_err(|error| tracing::warn!(%from, %error, "cannot store a piece"))
                .is_ok()
        }
    });
}
