//! Of several recoveries at once, one wins. There is no catalog to decide that, so ordinary peers do.
//!
//! A recovery claims the cluster by offering its new roster to the *arbiters*, a sample of all peers. Each takes it
//! only in place of the roster that the recovery set out from, so it takes one offer at most, and a recovery goes
//! on only with a majority. The first arbiter is asked alone, so that two recoveries do not split the rest and both fail.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::OverruleError;
use super::survey::Heard;
use crate::node::Node;
use crate::roster::Roster;
use crate::state::State;

/// Few enough to call at once, and enough that a majority of them is up when most peers are.
const ARBITERS: usize = 127;
const CLAIM_LIMIT: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Claim {
    /// The index of the newest roster that was known when the recovery began.
    pub replaces: u64,
    pub roster: Arc<Roster>,
}

impl Request for Claim {
    /// Whether the arbiter now has this roster.
    type Reply = bool;
    const NAME: &'static str = "catalog.claim";
}

impl Node {
    /// The same peers in the same order, whoever asks.
    pub(super) fn arbiters(&self, state: &State) -> Vec<PeerId> {
        let peers = state.common.peers.values().filter(|peer| !state.common.access.is_revoked(peer.id));
        let mut peers: Vec<_> = peers.collect();
        peers.sort_by_cached_key(|peer| xxh3_64(&peer.id.0.to_le_bytes()));
        peers.truncate(ARBITERS);
        peers.iter().for_each(|peer| self.net.learn(peer.id, &peer.address));
        // A log from before the first cell names no peers.
        if peers.is_empty() { self.seeds().collect() } else { peers.iter().map(|peer| peer.id).collect() }
    }

    pub(super) async fn answer_claim(self: Arc<Self>, _: PeerId, claim: Claim) -> Option<bool> {
        Some(self.grant(&claim))
    }

    fn grant(&self, claim: &Claim) -> bool {
        self.hear_if(claim.roster.clone(), |known| known.index <= claim.replaces);
        self.roster().as_ref() == Some(&claim.roster)
    }

    /// `heard` has the arbiters that answer.
    pub(super) async fn claim(
        &self,
        claim: Claim,
        arbiters: &[PeerId],
        heard: &Heard,
    ) -> Result<(), OverruleError> {
        let enough = |count| match count > arbiters.len() / 2 {
            true => Ok(()),
            false => Err(OverruleError::TooFewPeers),
        };
        let answering: Vec<_> = arbiters.iter().copied().filter(|peer| heard.contains_key(peer)).collect();
        // Checked first, since an offer that one arbiter takes spreads to all.
        enough(answering.len())?;
        let offer =
            async |peer| self.within(CLAIM_LIMIT, self.call(peer, claim.clone())).await.ok().flatten();
        for &first in &answering {
            match offer(first).await {
                Some(true) => break,
                Some(false) => return Err(OverruleError::Overtaken),
                None => {}
            }
        }
        let replies = join_all(answering.iter().map(|&peer| offer(peer))).await;
        if !self.grant(&claim) {
            return Err(OverruleError::Overtaken);
        }
        enough(replies.into_iter().filter(|&reply| reply == Some(true)).count())
    }
}
