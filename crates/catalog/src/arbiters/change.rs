//! The leader changes the panel of arbiters.
//!
//! The panel changes in two commits, as Raft's voters do. Between them a quorum of the old panel stores the news on disk,
//! which an arbiter refuses once it has taken a claim. So whoever asks an old panel, be it a recovery from an old log or a voter
//! that lags, is sent on to every later one that a confirmation can rest on.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use layout::Snapshot;
use layout::log::LOSSES;
use net::timing;
use records::panel::{Ayes, Panel, Panels, Quorum};
use records::{Command, Proposal};
use tokio::time::{Instant, sleep};

use super::{Arbiters, Motion, Ruling};
use crate::machine::Voter;

const TICK: Duration = Duration::from_millis(500);
/// How often the leader looks for arbiters that have restarted, besides after a join.
const POLL_EVERY: Duration = Duration::from_secs(5);
/// The same while all have answered as the panel names them. One that restarts joins, so this is only a safeguard.
const POLL_WHEN_WHOLE: Duration = Duration::from_secs(60);

/// What a look at the panel found.
#[derive(PartialEq, Eq)]
enum Look {
    Whole,
    /// It has committed a step.
    Changed,
}

impl Arbiters {
    /// A peer has started, and may be an arbiter.
    pub fn note_join(&self) {
        self.seen_a_join.store(true, Relaxed);
    }

    /// The leader keeps the panel to the peers that are up, and to the processes that they run.
    pub(crate) async fn tend_panels(self: Arc<Self>, voter: Arc<Voter>) {
        // The panel that was wanted at the last look, and when the next is due.
        let mut polled: Option<(Panel, Instant)> = None;
        loop {
            sleep(TICK).await;
            if !voter.leads() {
                polled = None;
                continue;
            }
            let wanted = Panel::wanted(&voter.replica.read(|state| state.common.clone()));
            let is_due = polled.as_ref().is_none_or(|(then, due)| *then != wanted || *due <= Instant::now());
            if (is_due || self.seen_a_join.load(Relaxed)) && self.may_decide(&voter).await {
                self.seen_a_join.store(false, Relaxed);
                let (began, is_whole) = (Instant::now(), self.mend_panels(&voter, &wanted).await);
                polled = Some((wanted, began + if is_whole { POLL_WHEN_WHOLE } else { POLL_EVERY }));
            }
        }
    }

    /// Says whether the panel now sits, and has answered to the last.
    pub(crate) async fn mend_panels(&self, voter: &Voter, wanted: &Panel) -> bool {
        // To finish an earlier change, to make one, and to tell the arbiters that it is over.
        for _ in (0..4).filter(|_| !wanted.0.is_empty()) {
            match self.step_towards(voter, wanted).await {
                Some(Look::Changed) => {}
                look => return look == Some(Look::Whole),
            }
        }
        false
    }

    /// Commits one step, if one is due and can be taken.
    async fn step_towards(&self, voter: &Voter, wanted: &Panel) -> Option<Look> {
        let (panels, log_end) = (voter.replica.read(|state| self.panels_in(state)), voter.log_end());
        let store = Motion::Store { log_end, panels: panels.clone() };
        if let Some(changed) = panels.changed() {
            let agreed = self
                .link
                .within(timing::ANSWER, self.carry(&store, Quorum::Change, panels.clone(), &[]))
                .await
                .ok()?
                .filter(|agreed| agreed.edition.recovery == panels.edition.recovery)?;
            return self.set_panels(voter, if agreed == panels { Arc::new(changed) } else { agreed }).await;
        }
        let (known, vouch) = (panels.edition, Motion::Vouch { log_end });
        let has_stored = |ruling: &Ruling| ruling.stored.is_some_and(|it| self.rank(it) >= self.rank(known));
        let ask = async |peer| match self.put(&vouch, peer, known).await? {
            // Its disk is new, or it has not heard that the last change is over. A recovery would still need the panel before.
            ruling if !has_stored(&ruling) => self.put(&store, peer, known).await.or(Some(ruling)),
            ruling => Some(ruling),
        };
        let poll = async |peer| {
            tokio::select! {
                biased;
                ruling = self.link.within(timing::ANSWER, ask(peer)) => Some((peer, ruling.ok()??)),
                () = self.link.stays_stalled(peer) => None,
            }
        };
        let rulings = join_all(wanted.0.iter().map(|arbiter| poll(arbiter.id))).await;
        let all_know = rulings.iter().all(|it| it.as_ref().is_some_and(|(_, it)| has_stored(it)));
        let answered: Ayes =
            rulings.into_iter().flatten().map(|(peer, ruling)| (peer, ruling.process)).collect();
        let next = wanted.clone().naming(&answered, &panels.sitting);
        // After a recovery the catalog may list peers as up that are long gone. A panel with them could spare nobody.
        let is_new = |id| panels.sitting.0.iter().all(|it| it.id != id);
        let silent_newcomers = next.0.iter().filter(|it| !answered.contains_key(&it.id) && is_new(it.id));
        let is_risky = next.0.len() > panels.sitting.0.len() || !next.has_quorum(Quorum::Reserve, &answered);
        if is_risky && silent_newcomers.count() > LOSSES {
            return None;
        }
        if next == panels.sitting {
            return all_know.then_some(Look::Whole);
        }
        // From the first commit on, every confirmation needs the new panel too.
        if !next.has_quorum(Quorum::Change, &answered) {
            return None;
        }
        // A `recover` of version 4 would begin the steps anew.
        let may_leap = voter.replica.read(|state| state.common.gate.floor >= format::V5);
        let changing = panels.changing_to(next).at_least_at(if may_leap { self.first_step() } else { 0 });
        self.set_panels(voter, Arc::new(changing)).await
    }

    async fn set_panels(&self, voter: &Voter, panels: Arc<Panels>) -> Option<Look> {
        let (edition, proposal) = (panels.edition, Proposal::new(0, Snapshot(0), Command::SetPanels(panels)));
        voter.write(&[proposal]).await?;
        voter.replica.read(|state| state.panels.edition == edition).then_some(Look::Changed)
    }
}
