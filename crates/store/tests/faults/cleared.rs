//! Clearances, as a member gets them in a cluster at peace.

use layout::Snapshot;
use recovery::{Clearance, LoosePiece, Phase, Rows, Standing, UnreadLog, may_delete};
use shardcount_store::{Loose, Store};

fn cleared<R: Rows>(rows: R) -> Clearance<R> {
    may_delete(rows, Phase::Normal, Standing::Member).unwrap()
}

/// As if the groups of those pieces had been closed.
pub fn drop_staged(store: &Store, is_doomed: impl Fn(&Loose) -> bool) {
    let facts = |Loose { append, born, .. }| LoosePiece {
        append,
        born,
        seen: Snapshot(u64::MAX),
        floor: None,
        is_listed: false,
        is_sought: false,
        is_suspect: false,
        is_outlived: false,
    };
    store.drop_staged(store.loose_pieces().into_iter().filter(is_doomed).map(facts).map(cleared));
}

pub async fn give_up_unread(store: &Store) {
    store.give_up_unread(cleared(UnreadLog { is_replaced: true })).await;
}
