//! A member's part in an append: to sync its piece. It needs no view, so a member that is behind delays nothing.

use net::{Net, Request};
use serde::{Deserialize, Serialize};
use store::{Parcel, Staged, Store};

#[derive(Serialize, Deserialize)]
pub(super) struct Put(pub Staged<Parcel>);

impl Request for Put {
    /// Whether the piece is synced.
    type Reply = bool;
    const NAME: &'static str = "peer.put";
}

pub(crate) fn serve_pieces(net: &Net, store: Store) {
    net.serve(move |from, Put(staged)| {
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
