//! What every peer does for the revocations that it knows of: it gets their proofs, and repeats those that the catalog has forgotten.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use consensus::Backoff;
use net::timing;
use records::{AccessChange, Command, Outcome, Proposal, Refusal, View};
use tokio::time::sleep;

use super::proofs::SIGNERS;
use super::{Revocations, Revoked, needs_proofs};

const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// Of revocations in one request, so that it is answered in time.
const MOST_ASKED: usize = 64;

fn has_same_work(before: &View, now: &View) -> bool {
    let marks = |it: &View| {
        (it.access().revoked().len(), it.recovered_at(), it.phase().follows_recover(), needs_proofs(it))
    };
    before.access().has_tokens_of(now.access()) && marks(before) == marks(now)
}

impl Revocations {
    pub(super) async fn tend(self: Arc<Self>) {
        let (mut views, mut pause) = (self.views.watch(), Backoff::up_to(LONGEST_PAUSE));
        // Too few others have seen these. They are asked for again only if the catalog forgets them.
        let mut unprovable = BTreeSet::new();
        self.views.reaches(layout::Snapshot(1)).await;
        loop {
            let view = self.views.view();
            let has_all = !needs_proofs(&view) || self.fetch_lacking(&view, &mut unprovable).await;
            self.save().await;
            let forgotten = self.forgotten(&view);
            let is_settled = has_all && forgotten.is_empty() && self.proofs.lock().is_saved();
            for (revoked, change) in forgotten {
                self.repeat(&view, revoked, change).await;
            }
            tokio::select! {
                biased;
                () = async { _ = views.wait_for(|now| !has_same_work(&view, now)).await } => {
                    pause = Backoff::up_to(LONGEST_PAUSE);
                }
                () = self.has_new_proof.notified() => {}
                () = async { sleep(pause.next_pause()).await }, if !is_settled => {}
            }
        }
    }

    /// Says whether there is no need to ask again.
    async fn fetch_lacking(&self, view: &View, unprovable: &mut BTreeSet<Revoked>) -> bool {
        let mut lacking = self.witnessed();
        unprovable.retain(|it| lacking.contains(it) && self.repetition_in(view, *it).is_none());
        lacking.retain(|it| !unprovable.contains(it) && !self.is_proven(*it));
        for some in Vec::from_iter(lacking).chunks(MOST_ASKED) {
            let is_urgent = some.iter().any(|&it| self.repetition_in(view, it).is_some());
            let peers = if is_urgent { self.witnesses(view) } else { self.neighbours(view) };
            let answers =
                self.gather(some.iter().copied().collect(), view.snapshot(), peers, usize::MAX).await;
            let left = Vec::from_iter(some.iter().filter(|&&it| !self.is_proven(it)));
            if answers < SIGNERS && !left.is_empty() {
                return false;
            }
            unprovable.extend(left);
        }
        unprovable.iter().all(|&it| self.repetition_in(view, it).is_none())
    }

    /// The change that `view` lacks and may still get, proof or no proof.
    fn repetition_in(&self, view: &View, revoked: Revoked) -> Option<AccessChange> {
        match revoked {
            Revoked::Token(token) => Self::repetition(view.access(), token),
            Revoked::Peer(peer, incarnation) => {
                let is_open = view.phase().follows_recover() && incarnation == self.link.net.incarnation();
                (is_open && !view.access().is_revoked(peer)).then_some(AccessChange::RevokePeer(peer))
            }
        }
    }

    /// What the leader would take again.
    fn forgotten(&self, view: &View) -> Vec<(Revoked, AccessChange)> {
        let known = match needs_proofs(view) {
            true => self.proofs.lock().subjects().collect(),
            false => self.witnessed(),
        };
        let lacking = known.into_iter().filter_map(|it| Some((it, self.repetition_in(view, it)?)));
        lacking.filter(|(_, change)| self.may_repeat(view, change)).collect()
    }

    async fn repeat(&self, view: &View, revoked: Revoked, change: AccessChange) {
        let proposal = Proposal::new(self.link.host.random(), view.snapshot(), Command::Access(change));
        if let Ok(verdict) = self.outbox.send(proposal)
            && let Ok(Ok((_, outcome))) = self.link.within(timing::DECISION, verdict).await
            && outcome == Some(Outcome::Refused(Refusal::Forbidden))
            && let Some(proof) = self.proof_of(revoked)
        {
            self.hand_out(proof, self.link.voters_by_health()).await;
        }
    }
}
