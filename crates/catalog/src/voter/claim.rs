//! Of several recoveries at once, one wins. There is no catalog to decide that, so ordinary peers do.
//!
//! A recovery claims the cluster by offering its new roster to the *arbiters*, a sample of all peers. Each takes it
//! only in place of the roster that the recovery set out from, so it takes one offer at most, and a recovery goes
//! on only with a majority. The first arbiter is asked alone, so that two recoveries do not split the rest and both fail.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use layout::Snapshot;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::OverruleError;
use super::survey::Heard;
use crate::PeerInfo;
use crate::node::Node;
use crate::roster::Roster;
use crate::state::State;
use crate::view::Common;

/// Few enough to call at once, and enough that a majority of them is up when most peers are.
const ARBITERS: usize = 127;
const PANELS_LIMIT: Duration = Duration::from_secs(2);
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

/// Asks for the panels by the peer's own view, if that is newer than this snapshot.
#[derive(Serialize, Deserialize)]
pub(super) struct PanelsAfter(Snapshot);

impl Request for PanelsAfter {
    type Reply = (Snapshot, Vec<Panel>);
    const NAME: &'static str = "catalog.panels";
}

/// Each with its address.
type Panel = Vec<(PeerId, String)>;

/// One of all the peers, and one of those that are up and not drained, so that peers that went one by one are not needed
/// for a lease. The same peers in the same order, whoever asks.
fn panels(common: &Common) -> Vec<Panel> {
    let mut peers = Vec::from_iter(common.peers.values().filter(|peer| !common.access.is_revoked(peer.id)));
    peers.sort_by_cached_key(|peer| xxh3_64(&peer.id.0.to_le_bytes()));
    let panel = |sits: fn(&PeerInfo) -> bool| -> Panel {
        let seated = peers.iter().filter(|peer| sits(peer)).take(ARBITERS);
        seated.map(|peer| (peer.id, peer.address.clone())).collect()
    };
    let both = [panel(|_| true), panel(|peer| peer.up && !peer.draining)];
    both.into_iter().filter(|panel| !panel.is_empty()).collect()
}

/// Some panels. A claim takes over half of each, so half of any one are sure to know of it.
#[derive(Default)]
pub(super) struct Arbiters(Vec<Vec<PeerId>>);

impl Arbiters {
    fn add(&mut self, node: &Node, panels: Vec<Panel>) {
        for panel in panels {
            panel.iter().for_each(|(peer, address)| node.net.learn(*peer, address));
            self.0.push(panel.into_iter().map(|(peer, _)| peer).collect());
        }
    }

    pub fn all(&self) -> Vec<PeerId> {
        let mut seen = BTreeSet::new();
        self.0.iter().flatten().copied().filter(|&peer| seen.insert(peer)).collect()
    }

    pub fn can_vouch(&self, peers: &BTreeSet<PeerId>) -> bool {
        self.0.iter().any(|panel| among(panel, peers) * 2 >= panel.len())
    }

    fn can_grant(&self, peers: &BTreeSet<PeerId>) -> bool {
        self.0.iter().all(|panel| among(panel, peers) * 2 > panel.len())
    }
}

fn among(panel: &[PeerId], peers: &BTreeSet<PeerId>) -> usize {
    panel.iter().filter(|peer| peers.contains(peer)).count()
}

impl Node {
    pub(super) fn arbiters(&self, state: &State) -> Arbiters {
        let mut arbiters = Arbiters::default();
        arbiters.add(self, panels(&state.common));
        // A log from before the first cell names no peers.
        if arbiters.0.is_empty() { Arbiters(vec![self.seeds().collect()]) } else { arbiters }
    }

    /// The voters that are given up may have come further than `state`, so the panels of the newest view count too.
    pub(super) async fn arbiters_of_recovery(&self, state: &State) -> Arbiters {
        let mut arbiters = self.arbiters(state);
        let ask = |peer| self.within(PANELS_LIMIT, self.call(peer, PanelsAfter(state.snapshot)));
        let replies = join_all(arbiters.all().into_iter().map(ask)).await.into_iter().flatten().flatten();
        if let Some((_, panels)) = replies.max_by_key(|&(snapshot, _)| snapshot) {
            arbiters.add(self, panels);
        }
        arbiters
    }

    pub(super) async fn answer_panels(
        self: Arc<Self>,
        _: PeerId,
        after: PanelsAfter,
    ) -> Option<(Snapshot, Vec<Panel>)> {
        let view = self.feed.view();
        (view.snapshot > after.0).then(|| (view.snapshot, panels(&view.common)))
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
        arbiters: &Arbiters,
        heard: &Heard,
    ) -> Result<(), OverruleError> {
        let enough = |peers: BTreeSet<PeerId>| match arbiters.can_grant(&peers) {
            true => Ok(()),
            false => Err(OverruleError::TooFewPeers),
        };
        let answering: Vec<_> = arbiters.all().into_iter().filter(|peer| heard.contains_key(peer)).collect();
        // Checked first, since an offer that one arbiter takes spreads to all.
        enough(answering.iter().copied().collect())?;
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
        let granted = answering.into_iter().zip(replies).filter(|&(_, reply)| reply == Some(true));
        enough(granted.map(|(peer, _)| peer).collect())
    }
}
