//! Telling members which of their pieces will never be committed.
//!
//! After a `recover`, a search takes every loose piece for a given-up append. So before a writer answers with a refusal, or
//! with the reply to an earlier copy, it has its own attempts listed as spent. One member's list is enough. Without five, the
//! rows may yet turn up among given-up ones, so the client is not told that they were refused. Nor is it if the search may have come first.

use std::time::Duration;

use catalog::{Members, Pieces, View};
use futures::{StreamExt, stream};
use layout::{AppendId, DATA, PARITY, Snapshot, TableId};
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};

use super::Attempt;
use crate::append::commit::Committed;
use crate::{Error, Peer};

const LONGEST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT_IF_WHOLE: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Disown {
    append: AppendId,
    /// Whether enough pieces are known to be synced for a search to restore it.
    is_whole: bool,
}

impl Request for Disown {
    /// Whether it has listed the piece, and before any search for it.
    type Reply = bool;
    const NAME: &'static str = "peer.disown";
}

/// Whether a stripe of this cell has the pieces from a commit `at` that snapshot, or may have and no longer lists its appends.
pub(in crate::append) fn may_list(view: &View, table: TableId, pieces: Pieces, at: Snapshot) -> bool {
    view.stripes_grown_since(table, Snapshot(at.0.saturating_sub(1))).any(|stripe| {
        (stripe.group == pieces.group || stripe.moves > 0)
            && (stripe.first..=stripe.last).contains(&at)
            && stripe.entries(0).is_none_or(|mut entries| entries.any(|it| it.append == pieces.append))
    })
}

/// Whether a member with this view may have shown a piece to the search after a `recover`. One that is no longer loose has no `born`.
fn may_be_found(view: &View, born: Option<Snapshot>) -> bool {
    view.phase().follows_recover() && born < view.recovered_at()
}

impl Peer {
    pub(super) fn serve_disowning(&self) {
        let (store, turn) = (self.0.store.clone(), std::sync::Arc::new(tokio::sync::Mutex::new(())));
        let catalog = self.0.catalog.clone();
        self.0.net.serve(move |_, Disown { append, is_whole }| {
            let (store, turn, catalog) = (store.clone(), turn.clone(), catalog.clone());
            async move {
                // A slow disk must not take a thread for each.
                let Ok(turn) = tokio::time::timeout(LONGEST_WAIT_IF_WHOLE, turn.lock_owned()).await else {
                    return false;
                };
                let born = store.birth_of_loose(append);
                let note = tokio::spawn(async move { (store.note_disowned(append, is_whole).await, turn) });
                note.await.is_ok_and(|(is_noted, _)| is_noted)
                    && !(is_whole && may_be_found(&catalog.view(), born))
            }
        });
    }

    /// Disowns those of an append's `attempts` that its `outcome` rules out. Returns what the client may be told.
    pub(in crate::append) async fn disown(
        &self,
        attempts: &[Attempt],
        outcome: Result<Committed, Error>,
    ) -> Result<Committed, Error> {
        // The alarm for lost commits dooms the attempts from before it. A search finds those, and not the later one that committed.
        let alarm = {
            let view = self.0.catalog.view();
            view.salvage().filter(|_| view.phase().seeks_forgotten()).map(|salvage| salvage.since)
        };
        let alarm = alarm.filter(|&at| attempts.iter().any(|attempt| attempt.born >= at));
        let is_ruled_out = |attempt: &&Attempt| match &outcome {
            Ok(committed) => {
                let snapshot = committed.snapshot();
                snapshot <= attempt.born || alarm.is_some_and(|at| attempt.born < at && at < snapshot)
            }
            Err(error) => !matches!(error, Error::NoQuorum | Error::Timeout),
        };
        let disown = |attempt: &Attempt| {
            let mut members = attempt.members;
            members.sort_by_key(|&member| attempt.awaited().any(|awaited| awaited == member));
            self.disown_at(members, attempt.append, attempt.synced.len() >= DATA)
        };
        let are_gone =
            futures::future::join_all(Vec::from_iter(attempts.iter().filter(is_ruled_out).map(disown))).await;
        outcome.map_err(|refusal| if are_gone.contains(&false) { Error::NoQuorum } else { refusal })
    }

    /// For a commit that got the reply of one `at` a snapshot after its birth, which may have been its own first delivery.
    pub(in crate::append) async fn disown_unless_committed(
        &self,
        table: TableId,
        pieces: Pieces,
        at: Snapshot,
    ) {
        let Some(Ok(view)) = self.0.net.within(LONGEST_WAIT, self.0.catalog.view_at(at, None)).await else {
            return;
        };
        let may_be_own = view.has_lost(at) || may_list(&view, table, pieces, at);
        if let Some(group) = view.group(pieces.group).filter(|_| !may_be_own) {
            self.disown_at(group.members, pieces.append, true).await;
        }
    }

    /// Tells five at a time. Fails if it `is_whole`, and fewer have listed it, since a search may miss any four.
    async fn disown_at(&self, members: Members, append: AppendId, is_whole: bool) -> bool {
        let wait = if is_whole { LONGEST_WAIT_IF_WHOLE } else { LONGEST_WAIT };
        let tell = |member: PeerId| {
            let net = self.0.net.clone();
            tokio::spawn(async move { net.within(wait, net.call(member, Disown { append, is_whole })).await })
        };
        let (told, needed) = if is_whole { (&members[..], PARITY + 1) } else { (&members[..=PARITY], 1) };
        let replies = stream::iter(told.to_vec()).map(tell).buffer_unordered(PARITY + 1);
        let listed = replies.filter(|reply| std::future::ready(matches!(reply, Ok(Some(Ok(true))))));
        listed.take(needed).count().await == needed || !is_whole
    }
}
