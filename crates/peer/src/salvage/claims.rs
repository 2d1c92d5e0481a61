//! Which cell takes an append that its producer sent to several.
//!
//! A cell leaves a batch to another that has it in a stripe or has decided to take it, or that has its pieces too and a lower id. Leaving it deletes
//! nothing, and each search asks again. So the batch is not lost if that other cell is.
//! Only a decision whose report may still be committed outlasts its search.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use catalog::{CellId, View};
use futures::future::join_all;
use layout::Snapshot;
use net::Request;
use serde::{Deserialize, Serialize};
use store::BatchId;
use tokio::time::timeout;

use super::searcher;
use crate::Peer;

/// For the other cell to finish its own survey.
const LONGEST_ANSWER: Duration = Duration::from_secs(10);

/// The batches that a cell's last survey found.
#[derive(Default)]
pub(crate) struct Claims {
    /// The cell, and the first snapshot after the recovery. `None` until enough peers have answered for the claims to be complete.
    of: Option<(CellId, Snapshot)>,
    in_stripes: BTreeSet<BatchId>,
    in_pieces: Arc<BTreeSet<BatchId>>,
    /// Those of `in_stripes` that it has only decided to take.
    taken: BTreeSet<BatchId>,
    /// The [`catalog::Finds::seen`] of a report of those that got no answer.
    pub(super) unanswered: Option<Snapshot>,
}

impl Claims {
    pub(super) fn new(
        of: Option<(CellId, Snapshot)>,
        in_stripes: BTreeSet<BatchId>,
        in_pieces: BTreeSet<BatchId>,
    ) -> Claims {
        Claims { of, in_stripes, in_pieces: Arc::new(in_pieces), ..Claims::default() }
    }

    /// Puts those of a later survey in their place, by whose view the cell has last reported at `last_report`.
    fn renew(&mut self, next: Claims, last_report: Snapshot) {
        let Claims { taken, unanswered, .. } = std::mem::replace(self, next);
        if unanswered.is_some_and(|seen| last_report <= seen) {
            self.in_pieces = Arc::new(&*self.in_pieces - &taken);
            self.in_stripes.extend(&taken);
            (self.taken, self.unanswered) = (taken, unanswered);
        }
    }

    /// Which of the `batches` another cell must leave. If it `goes_first`, it may take those that this one has yet to decide on.
    fn contest(&mut self, batches: &BTreeSet<BatchId>, goes_first: bool) -> Vec<BatchId> {
        if goes_first {
            Arc::make_mut(&mut self.in_pieces).retain(|batch| !batches.contains(batch));
        }
        batches
            .iter()
            .copied()
            .filter(|it| self.in_stripes.contains(it) || self.in_pieces.contains(it))
            .collect()
    }

    /// Takes what is neither `elsewhere` nor has been left to another cell meanwhile. Returns the others of those that were `found`.
    pub(super) fn decide(
        &mut self,
        found: &BTreeSet<BatchId>,
        elsewhere: &BTreeSet<BatchId>,
    ) -> BTreeSet<BatchId> {
        let mut taken = &*std::mem::take(&mut self.in_pieces) - elsewhere;
        let left = found - &taken;
        self.in_stripes.extend(&taken);
        self.taken.append(&mut taken);
        left
    }
}

/// Asks which of the batches the cell `from` must leave to the one that is asked.
#[derive(Serialize, Deserialize)]
struct TellClaims {
    of: (CellId, Snapshot),
    from: CellId,
    batches: Arc<BTreeSet<BatchId>>,
}

impl Request for TellClaims {
    type Reply = Option<Vec<BatchId>>;
    const NAME: &'static str = "peer.tell_claims";
}

impl Peer {
    pub(super) fn serve_claims(&self) {
        let peer = self.clone();
        self.0.net.serve(move |_, request| peer.clone().tell_claims(request));
    }

    async fn tell_claims(self, TellClaims { of, from, batches }: TellClaims) -> Option<Vec<BatchId>> {
        let mut claims = self.0.claims.subscribe();
        drop(timeout(LONGEST_ANSWER, claims.wait_for(|claims| claims.of == Some(of))).await.ok()?.ok()?);
        let mut own = Vec::new();
        self.0.claims.send_modify(|claims| own = claims.contest(&batches, from < of.0));
        Some(own)
    }

    /// Makes this cell's claims known. Returns the batches on which it has yet to decide.
    pub(super) fn publish_claims(&self, claims: Claims, last_report: Snapshot) -> Arc<BTreeSet<BatchId>> {
        let mut loose = Arc::default();
        self.0.claims.send_modify(|own| {
            own.renew(claims, last_report);
            loose = own.in_pieces.clone();
        });
        loose
    }

    /// Returns those of the `batches` that this cell must leave to others, and whether all those answered.
    pub(super) async fn exchange_claims(
        &self,
        view: &View,
        batches: &Arc<BTreeSet<BatchId>>,
    ) -> (BTreeSet<BatchId>, bool) {
        let from = view.cell();
        let may_answer = |cell| view.peers_of(cell).any(|peer| peer.up || !peer.draining);
        let others = view.cells().filter(|&cell| cell != from && !batches.is_empty() && may_answer(cell));
        let ask = async |cell| {
            let request = TellClaims { of: (cell, view.salvage()?.since), from, batches: batches.clone() };
            timeout(LONGEST_ANSWER, self.0.net.call(searcher(view, cell)?, request)).await.ok()?.ok()?
        };
        let replies = join_all(Vec::from_iter(others.map(ask))).await;
        (replies.iter().flatten().flatten().copied().collect(), replies.iter().all(Option::is_some))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_cell_takes_a_batch_that_a_lower_one_finds_late() {
        let found = BTreeSet::from([BatchId(7)]);
        let higher = || Claims { in_pieces: Arc::new(found.clone()), ..Claims::default() };
        let (mut decided, mut undecided) = (higher(), higher());
        assert!(decided.decide(&found, &BTreeSet::new()).is_empty());
        assert_eq!(decided.contest(&found, true), [BatchId(7)]);
        assert_eq!(undecided.contest(&found, true), []);
        assert_eq!(undecided.decide(&found, &BTreeSet::new()), found);
    }

    #[test]
    fn a_batch_is_not_left_to_another_cell_while_its_report_may_be_committed() {
        let found = BTreeSet::from([BatchId(7)]);
        let surveyed = || Claims::new(None, BTreeSet::new(), found.clone());
        let mut higher = surveyed();
        higher.decide(&found, &BTreeSet::new());
        higher.unanswered = Some(Snapshot(20));
        for _ in 0..2 {
            higher.renew(surveyed(), Snapshot(20));
            assert_eq!(higher.contest(&found, true), [BatchId(7)]);
        }
        higher.renew(surveyed(), Snapshot(21));
        assert_eq!(higher.contest(&found, true), [], "the catalog would now refuse that report");
    }
}
