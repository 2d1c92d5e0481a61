//! Of several recoveries at once, one wins. There is no catalog to decide that, so the arbiters do (see `records::panel`).
//!
//! A recovery claims the cluster by offering them its new roster. Each takes it only in place of the roster that the
//! recovery set out from, so it takes one offer at most, and a recovery goes on only once a quorum has it on disk. The first
//! arbiter is asked alone, so that two recoveries do not split the rest and both fail.

use std::sync::Arc;

use consensus::{Heard, RETRY, Standing};
use futures::future::join_all;
use net::{PeerId, timing};
use records::panel::{Panels, Quorum};
use tokio::time::sleep;

use super::{RecoverError, Recovery};
use crate::arbiters::{Claim, Motion};

/// A peer that cannot be told of the claim must not hold up the recovery for ever.
const MOST_SURVEYS: usize = 3;

impl Recovery {
    /// The newest panels, if a quorum of them answers. That is checked before a claim, which spreads to all once one takes it.
    pub(super) async fn find_arbiters(
        &self,
        panels: Arc<Panels>,
        heard: &Heard,
    ) -> Result<Arc<Panels>, RecoverError> {
        let (anything, others) = (Motion::Vouch { log_end: u64::MAX }, Vec::from_iter(heard.keys().copied()));
        self.insist(&anything, panels, &others).await.ok_or(RecoverError::TooFewPeers)
    }

    /// Returns the panels that took it. `heard` has the arbiters that answer.
    pub(super) async fn claim(
        &self,
        claim: Claim,
        panels: Arc<Panels>,
        heard: &Heard,
    ) -> Result<Arc<Panels>, RecoverError> {
        let offer = Motion::Claim(claim.clone());
        for first in panels.ids().filter(|peer| heard.contains_key(peer)) {
            match self.link.within(timing::DECISION, self.arbiters.put(&offer, first, panels.edition)).await {
                Ok(Some(ruling)) if ruling.agrees => break,
                Ok(Some(_)) => return Err(RecoverError::Overtaken),
                _ => {}
            }
        }
        let agreed = self.insist(&offer, panels, &[]).await;
        if !self.arbiters.take(&claim) {
            return Err(RecoverError::Overtaken);
        }
        agreed.ok_or(RecoverError::TooFewPeers)
    }

    /// What the logs hold for good. A request that was confirmed before the claim may still be under way, and a voter
    /// takes its mark until it has heard of the claim. So those that have not are told, and asked again.
    pub(super) async fn survey_after(&self, claim: &Claim, panels: &Panels, before: &Heard) -> Heard {
        let offer = Motion::Claim(claim.clone());
        let is_unaware = |it: &Standing| {
            it.ledger.is_some() && it.roster.as_ref().is_some_and(|roster| roster.index < claim.roster.index)
        };
        let mut heard = before.clone();
        for _ in 0..MOST_SURVEYS {
            let unaware = heard.iter().filter(|(_, standing)| is_unaware(standing));
            join_all(unaware.map(|(&peer, _)| {
                self.link.within(timing::ANSWER, self.arbiters.put(&offer, peer, panels.edition))
            }))
            .await;
            heard = self.seat.survey_members(before.keys().copied().chain(panels.ids())).await;
            if !heard.values().any(is_unaware) {
                break;
            }
        }
        heard
    }

    /// A peer with an empty disk answers only once it has heard of the cluster.
    async fn insist(&self, motion: &Motion, panels: Arc<Panels>, others: &[PeerId]) -> Option<Arc<Panels>> {
        for _ in 0..2 {
            match self
                .link
                .within(timing::DECISION, self.arbiters.carry(motion, Quorum::Claim, panels.clone(), others))
                .await
            {
                Ok(None) | Err(_) => sleep(10 * RETRY).await,
                Ok(agreed) => return agreed,
            }
        }
        None
    }
}
