//! The receipts of version 4, which no member syncs before the client hears of a commit.
//!
//! A writer notes a receipt itself when its commit is answered, and that may be the only one. So until version 5 is final, a
//! search asks every peer, and a piece without a receipt waits for those that have not told. All this goes when `oldest` is 5.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use catalog::{PeerInfo, Pieces, View};
use format::V4;
use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use layout::{AppendId, DATA, GroupId, PARITY, Snapshot};
use net::{PeerId, Request, timing};
use serde::{Deserialize, Serialize};
use store::{Receipt, Source};
use tokio::time::sleep;

use super::receipts::{Gathered, receipt};
use super::survey::Survey;
use crate::Peer;

/// A write without a sync takes microseconds. After this long, members are asked to write the writer's receipt too.
const USUAL_WRITE: Duration = Duration::from_millis(100);

/// A writer's receipt, for a member to write in its place.
#[derive(Serialize, Deserialize)]
struct WriteReceipt(Receipt);

impl Request for WriteReceipt {
    type Reply = bool;
    const NAME: &'static str = "peer.write_receipt";
}

pub(super) fn are_with_writers(view: &View) -> bool {
    view.gate().floor == V4
}

/// The peers, of any cell, that may have an append's only receipt. The removal of a dead one may be waiting for the salvage to end.
pub(super) fn may_yet_tell(view: &View) -> impl Iterator<Item = &PeerInfo> {
    view.peers().filter(|peer| are_with_writers(view) && (peer.up || !peer.draining))
}

impl Peer {
    pub(super) fn serve_replies(&self) {
        let store = self.0.store.clone();
        self.0.net.serve(move |_, WriteReceipt(receipt)| {
            let store = store.clone();
            async move { store.write_receipt(receipt).await }
        });
    }

    /// For this peer's own commit, which the members may not hear of before all of them stop. Returns once the receipt would
    /// outlast that, here or at a member. If neither can write it, the append is committed all the same.
    pub(crate) async fn note_reply(&self, Pieces { group, append }: Pieces, snapshot: Snapshot) {
        let view = self.0.catalog.view();
        let receipt = receipt(&view, append, snapshot, Source::Reply).filter(|_| view.gate().floor >= V4);
        drop(view);
        let Some(receipt) = receipt else { return };
        let is_slow = &self.0.writer.has_slow_receipts;
        let patience = if is_slow.load(Relaxed) { Duration::ZERO } else { USUAL_WRITE };
        let is_written = tokio::select! {
            biased;
            is_written = self.0.store.write_receipt(receipt) => is_written,
            () = async { sleep(patience).await; self.have_written(group, receipt).await } => {
                return is_slow.store(true, Relaxed);
            }
        };
        is_slow.store(false, Relaxed);
        if !is_written {
            self.have_written(group, receipt).await;
        }
    }

    /// Returns once one of five members has written it, or none will.
    async fn have_written(&self, group: GroupId, receipt: Receipt) {
        let (net, members) = (&self.0.net, self.0.catalog.view().group(group).map(|it| it.members));
        let others = members.into_iter().flatten().filter(|&member| member != self.id()).take(PARITY + 1);
        let tell = |member| net.within(timing::ANSWER, net.call(member, WriteReceipt(receipt)));
        FuturesUnordered::from_iter(others.map(tell)).any(|it| ready(matches!(it, Some(Ok(true))))).await;
    }

    /// While the catalog is down, a recovery may be about to come, and no member may have heard of this peer's last commits.
    pub(super) async fn must_keep_replies(&self) -> bool {
        let are_own = are_with_writers(&self.0.catalog.view());
        are_own
            && !self.0.store.receipts(|it| it.source == Source::Reply).await.receipts.is_empty()
            && self.fresh_view().await.is_err()
    }

    /// Of the pieces of which the `near` peers know nothing. A recovery puts a writer that had changed its cell back into the other.
    pub(super) async fn ask_far_writers(
        &self,
        view: &View,
        survey: &Survey,
        near: &BTreeSet<PeerId>,
        gathered: &mut Gathered,
    ) {
        let known = BTreeSet::<AppendId>::from_iter(gathered.appends());
        let unknown = survey.pieces.iter().filter(|(append, (piece, holders))| {
            holders.len() >= DATA && !known.contains(append) && view.salvages_piece(piece.group, piece.born)
        });
        let unknown = BTreeSet::from_iter(unknown.map(|(&append, _)| append));
        let far =
            may_yet_tell(view).filter(|peer| peer.up && !unknown.is_empty() && !near.contains(&peer.id));
        self.ask_for_receipts(far.map(|peer| peer.id).collect(), unknown, gathered).await;
    }
}
