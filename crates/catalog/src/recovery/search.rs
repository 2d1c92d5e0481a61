//! Looking for logs at every peer that anything names, for a recovery.
//!
//! Any peer may once have been a voter, and have the best log that is left. No one list has them all: this peer's view is gone
//! if it has restarted, an old log lacks the peers that came later, and a panel lacks the drained. So each is followed.

use std::collections::BTreeSet;

use consensus::{Heard, best};
use futures::{StreamExt, stream};
use net::{PeerId, timing};
use records::panel::Edition;
use records::{Common, State};

use super::{RecoverError, Recovery};
use crate::arbiters::Motion;

/// If thousands were dialled at once, some that are up would not answer in time.
pub(super) const MOST_AT_ONCE: usize = 256;

struct Search {
    heard: Heard,
    asked: BTreeSet<PeerId>,
    /// Of the newest panels that any peer has told of.
    edition: Edition,
}

impl Recovery {
    /// Adds to `heard` those that have a log or the newest panels, and returns it with the state of the best log.
    pub(super) async fn search_for_logs(&self, heard: Heard) -> Result<(Heard, State), RecoverError> {
        let mut peers = self.listed_in(self.views.view().common());
        // One that nothing names still calls the voters that it knew.
        peers
            .extend(heard.keys().copied().chain(self.link.net.connected().into_iter().map(|(peer, _)| peer)));
        let mut search = Search { heard, asked: BTreeSet::new(), edition: Edition::default() };
        self.widen(&mut search, peers).await;
        let end = |search: &Search| best(&search.heard).map(|(_, ledger, _)| ledger.last);
        loop {
            let (before, (_, state, _)) =
                (end(&search), self.best_state(&search.heard, &records::Cuts::default()).await?);
            self.widen(&mut search, self.listed_in(&state.common)).await;
            if end(&search) == before {
                return Ok((search.heard, state));
            }
        }
    }

    /// Also learns where they may be.
    pub(super) fn listed_in(&self, common: &Common) -> BTreeSet<PeerId> {
        let peers = || common.peers.values().filter(|peer| !common.access.is_revoked(peer.id));
        peers().for_each(|peer| self.link.net.suggest(peer.id, peer.address.clone()));
        peers().map(|peer| peer.id).collect()
    }

    /// Asks those of `peers` that have not been asked, and then the voters and arbiters that they name.
    async fn widen(&self, search: &mut Search, mut peers: BTreeSet<PeerId>) {
        let anything = &Motion::Vouch { log_end: u64::MAX };
        while !peers.is_empty() {
            peers.retain(|&peer| search.asked.insert(peer));
            let known = search.edition;
            let ask = |peer: PeerId| async move {
                let standing = self.seat.survey([peer]).await.remove(&peer)?;
                let ruling = self
                    .link
                    .within(timing::ANSWER, self.arbiters.put(anything, peer, known))
                    .await
                    .ok()
                    .flatten();
                Some((peer, standing, ruling.and_then(|ruling| ruling.newer)))
            };
            let mut replies =
                stream::iter(std::mem::take(&mut peers)).map(ask).buffer_unordered(MOST_AT_ONCE);
            while let Some(reply) = replies.next().await {
                let Some((peer, standing, panels)) = reply else { continue };
                peers.extend(standing.ledger.iter().flat_map(|ledger| ledger.voters.iter().flatten()));
                let newest = panels
                    .filter(|panels| self.arbiters.rank(panels.edition) > self.arbiters.rank(search.edition));
                if let Some(panels) = &newest {
                    search.edition = panels.edition;
                    for arbiter in panels.arbiters() {
                        self.link.net.suggest(arbiter.id, arbiter.address.clone());
                        peers.insert(arbiter.id);
                    }
                }
                if standing.ledger.is_some() || newest.is_some() {
                    search.heard.insert(peer, standing);
                }
            }
        }
    }
}
