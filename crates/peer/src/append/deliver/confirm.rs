//! Gets the receipt of a commit synced on five members of its group, before any client hears of it.
//!
//! The voters may forget a commit. A receipt then raises the alarm, and tells the search that the pieces were committed. Any ten
//! members include one of the five. A receipt takes the way that its pieces took: alone, in its writer's next batch, or through the postman.
//! Five are asked at first, and the others if one of those fails or is late.

use std::time::Duration;

use catalog::{CellId, Group, View};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::{GroupId, PARITY};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::post::place_of_postman;
use super::receive::{Answer, Piece, PutWithReceipts};
use super::send::{Cargo, watched};
use super::{Attempt, LONGEST, UNWATCHED};
use crate::Peer;
use crate::salvage::Notice;

const NEEDED: usize = PARITY + 1;

/// How an attempt's pieces travelled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    Alone,
    InBatches,
    ByPost,
}

impl Route {
    /// Most members have answered after this long.
    fn usual(self) -> Duration {
        match self {
            Route::Alone | Route::ByPost => UNWATCHED,
            Route::InBatches => Piece::BATCHING.period + UNWATCHED,
        }
    }
}

/// To the group's postman, or to any peer of its cell.
#[derive(Serialize, Deserialize)]
struct Confirm(GroupId, Notice);

impl Request for Confirm {
    /// Whether five have synced the receipt.
    type Reply = bool;
    const NAME: &'static str = "peer.confirm";
}

/// The postman first. All writers ask the same five, so that their receipts share messages.
fn in_turn(group: &Group) -> Vec<PeerId> {
    let mut members = group.members.to_vec();
    members.rotate_left(usize::from(place_of_postman(group)));
    members
}

fn up_first(view: &View, cell: CellId) -> Vec<PeerId> {
    let (up, down): (Vec<_>, Vec<_>) =
        view.peers_of(cell).map(|peer| peer.id).partition(|&it| view.is_up(it));
    [up, down].concat()
}

/// Whether `needed` of the `peers` say yes. One more is asked for each no, and four more whenever `patience` has passed.
async fn enough_agree<P, F: Future<Output = bool>>(
    peers: Vec<P>,
    mut needed: usize,
    patience: Duration,
    ask: impl Fn(P) -> F,
) -> bool {
    let (mut calls, mut untried) = (FuturesUnordered::new(), peers.into_iter());
    let (mut more, mut deadline) = (needed, Instant::now() + patience);
    while needed > 0 {
        calls.extend(untried.by_ref().take(more).map(&ask));
        more = match timeout_at(deadline, calls.next()).await {
            Ok(Some(has_agreed)) => {
                needed -= usize::from(has_agreed);
                usize::from(!has_agreed)
            }
            Ok(None) => return false,
            Err(_) => {
                deadline = Instant::now() + patience;
                PARITY
            }
        };
    }
    true
}

impl Peer {
    pub(super) fn serve_confirming(&self) {
        let peer = self.clone();
        self.0.net.serve(move |_, Confirm(group, notice)| {
            let peer = peer.clone();
            async move {
                let is_own = peer.0.catalog.view().cell() == CellId::of_group(group);
                is_own && peer.confirm_here(group, notice, Route::ByPost).await
            }
        });
    }

    /// Whether five have synced the receipt of an append that was committed in `group`, by one of `attempts` or by another writer.
    pub(in crate::append) async fn confirm_commit(
        &self,
        group: GroupId,
        notice: Notice,
        attempts: &[Attempt],
    ) -> bool {
        let (net, view) = (&self.0.net, self.0.catalog.view());
        let route =
            attempts.iter().find(|it| it.append == notice.receipt.append).map_or(Route::Alone, |it| it.route);
        let cell = CellId::of_group(group);
        let abroad = if cell == view.cell() { Vec::new() } else { up_first(&view, cell) };
        let postman = view.group(group).filter(|_| route == Route::ByPost).map(|group| in_turn(group)[0]);
        drop(view);
        let patience = net.usual().hedge_after(Route::ByPost.usual() + 2 * UNWATCHED);
        let through = async |peer| {
            watched(net, peer, patience, net.call(peer, Confirm(group, notice))).await == Some(true)
        };
        let confirm = async {
            if !abroad.is_empty() {
                return enough_agree(self.answering_first(abroad), 1, patience, through).await;
            }
            let Some(postman) = postman else { return self.confirm_here(group, notice, route).await };
            // Nothing depends on the post: in the second turn this peer asks the members itself.
            let ask = async |postman| match postman {
                Some(postman) => through(postman).await,
                None => Box::pin(self.confirm_here(group, notice, Route::Alone)).await,
            };
            enough_agree(vec![Some(postman), None], 1, patience, ask).await
        };
        net.within(LONGEST, Box::pin(confirm)).await == Some(true)
    }

    /// If the group is gone, so are its pieces, and any five of the cell will do to raise the alarm.
    async fn confirm_here(&self, group: GroupId, notice: Notice, route: Route) -> bool {
        let (net, writer, catalog) = (&self.0.net, &self.0.writer, &self.0.catalog);
        let members = catalog.view().group(group).map(in_turn);
        let peers = match members {
            Some(members) => members,
            None => match catalog.view_at(notice.receipt.snapshot, None).await {
                Ok(view) => view.group(group).map_or_else(|| up_first(&view, view.cell()), in_turn),
                Err(_) => return false,
            },
        };
        let ask = async |member| match route {
            Route::Alone => {
                let call = net.call(member, PutWithReceipts(Vec::new(), vec![notice]));
                watched(net, member, UNWATCHED, call).await.is_some_and(|answers| answers == [Answer::Synced])
            }
            Route::InBatches => writer.sender.send_notice(member, notice).await,
            Route::ByPost => writer.post.receipts.send_notice(member, notice).await,
        };
        enough_agree(self.answering_first(peers), NEEDED, net.usual().hedge_after(route.usual()), ask).await
    }

    fn answering_first(&self, mut peers: Vec<PeerId>) -> Vec<PeerId> {
        peers.sort_by_cached_key(|&peer| self.0.net.health(peer).is_silent());
        peers
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const PATIENCE: Duration = Duration::from_millis(40);

    /// Peers answer after a millisecond, but for the `frozen`. Returns the outcome, how many were asked, and the milliseconds.
    async fn play(frozen: &[u32], failing: &[u32]) -> (bool, usize, u128) {
        let (asked, start) = (std::cell::Cell::new(0), Instant::now());
        let ask = async |PeerId(peer)| {
            asked.set(asked.get() + 1);
            sleep(if frozen.contains(&peer) { LONGEST } else { Duration::from_millis(1) }).await;
            !frozen.contains(&peer) && !failing.contains(&peer)
        };
        let agree = enough_agree((0..14).map(PeerId).collect(), NEEDED, PATIENCE, ask).await;
        (agree, asked.get(), start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn five_are_asked_and_four_that_are_out_cost_one_wait() {
        assert_eq!(play(&[], &[]).await, (true, 5, 1));
        assert_eq!(play(&[], &[0, 1, 2, 3]).await, (true, 9, 2));
        assert_eq!(play(&[0, 1, 2, 3], &[]).await, (true, 9, 41));
        assert_eq!(play(&[0, 5, 6, 7], &[]).await, (true, 9, 41));
    }

    #[tokio::test(start_paused = true)]
    async fn four_are_never_enough() {
        assert!(!play(&[0, 1, 2, 3, 4], &[5, 6, 7, 8, 9]).await.0);
    }
}
