//! A roster from a history that the cluster has lost, as when all peers but one were put back to copies. It would stop the voters.
//!
//! A roster is a committed entry. So a log that surely has all commits, and lacks a roster that was known before, proves that over
//! 4 disks went back. A peer then raises the alarm, and goes back to the roster of that log. It can learn so in three ways.
//!
//! - Before it first tells of the roster that it found on its disk, it asks the caller's leader to commit an entry. As a rule a lost
//!   roster therefore never spreads. Without a leader the news is only late, as any message may be. That of an
//!   `unfinished` recovery waits for a leader, unless others know of it already.
//! - If it has spread, the voter with the best log finds the proof by a survey (see `abandoned`).
//! - A peer that keeps calling with an older roster is asked whether it has gone back.
//!
//! Left out: the claim of a `recover`, which overrules voters that can commit. Only a peer with that recovery's log knows that the
//! claim was complete, and so that the arbiters would have stopped them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::{PeerId, Request, timing};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::unfinished::Unfinished;
use super::{Owner, Seat};
use crate::{GAP, RETRY, Roster, StateMachine};

/// Time for an election, and less than voters wait for one that is silent.
const CHECK_LIMIT: Duration = Duration::from_secs(8);
/// News of a change of voters has reached a caller by then.
const NEWS_SPREADS: Duration = Duration::from_millis(500);

/// How often the roster of an unfinished recovery is checked, while nobody can judge it.
const CHECK_EVERY: Duration = Duration::from_millis(500);

/// Asks a voter whether its catalog has gone on without the roster at this index.
#[derive(Serialize, Deserialize)]
pub(super) struct HasOutlived(pub u64);

impl Request for HasOutlived {
    /// `None` if it runs Raft with an older roster, and cannot tell.
    type Reply = Option<bool>;
    const NAME: &'static str = "catalog.has_outlived";
}

/// Answered only by a peer that has lately gone back from this roster.
#[derive(Serialize, Deserialize)]
pub(super) struct WentBack(pub Arc<Roster>);

impl Request for WentBack {
    type Reply = Arc<Roster>;
    const NAME: &'static str = "catalog.went_back";
}

impl<S: StateMachine> Seat<S> {
    /// Comes after the disk has been read, and before any call is answered.
    pub(super) fn doubt_rosters(self: &Arc<Self>, owner: &Arc<impl Owner<S>>) {
        let log_end = self.standing().ledger.map(|own| own.last.index);
        if let Some(roster) = self.link.roster().filter(|it| it.may_be_doubted(log_end)) {
            self.link.unchecked.roster.send_replace(Some(roster.index));
            self.link.spawn(self.clone().check_saved_roster(owner.clone(), roster));
        }
        self.link.spawn(self.clone().follow_callers_back());
    }

    async fn check_saved_roster(self: Arc<Self>, owner: Arc<impl Owner<S>>, saved: Arc<Roster>) {
        let _ = self.link.unchecked.caller.subscribe().wait_for(Option::is_some).await;
        self.go_back_if_outlived(&saved).await;
        if let Some(recovery) = Unfinished::of_roster(&saved) {
            let state = self.own_image().await.ok().flatten().map(|own| own.checkpoint.state);
            while self.link.roster().as_ref() == Some(&saved)
                && !self.is_remembered(&*owner, &recovery, state.as_ref()).await
            {
                sleep(CHECK_EVERY).await;
                self.go_back_if_outlived(&saved).await;
            }
        }
        self.link.unchecked.roster.send_replace(None);
    }

    /// Asks the leader of the last caller.
    async fn go_back_if_outlived(&self, saved: &Arc<Roster>) {
        let caller = *self.link.unchecked.caller.borrow();
        let living = async {
            self.link.roster().filter(|known| known == saved)?;
            let leader = self.leader_that_outlived(saved.index, caller).await?;
            self.survey([leader]).await.remove(&leader)?.roster
        };
        if let Ok(Some(living)) = timeout(CHECK_LIMIT, living).await {
            self.go_back(saved, living).await;
        }
    }

    async fn follow_callers_back(self: Arc<Self>) {
        let (mut callers, mut told) = (self.link.unchecked.caller.subscribe(), None);
        while callers.changed().await.is_ok() {
            let (caller, known) = (*callers.borrow(), self.link.roster());
            if std::mem::replace(&mut told, known.clone()) == known
                && let Some((caller, known)) = caller.zip(known)
                && !known.is_claim()
                && let Ok(Some(living)) =
                    self.link.within(timing::ANSWER, self.link.call(caller, WentBack(known.clone()))).await
            {
                self.go_back(&known, living).await;
            }
            sleep(NEWS_SPREADS).await;
            callers.mark_unchanged();
        }
    }

    pub(super) async fn go_back(&self, lost: &Arc<Roster>, living: Arc<Roster>) {
        if self.link.roster().as_ref() != Some(lost) {
            return;
        }
        // While this peer has the lost roster, it takes no seat in the living catalog.
        if let Ok(Some(own)) = self.own_image().await
            && (own.committed_roster().is_same(lost)
                || (living.index / GAP + 1..=lost.index / GAP).contains(&(own.last().index / GAP)))
        {
            self.give_up_log(&own).await;
        }
        if (self.config.remembers_recovery_after)(living.index) {
            let (disk, lost) = (self.link.host.disk().clone(), lost.clone());
            if let Err(error) = self.link.host.blocking(move || lost.note_shunned(&*disk)).await {
                tracing::warn!(%error, "cannot note which list of voters is lost");
            }
            self.config.start_afresh.cancel();
        }
        if self.link.go_back(lost, living) {
            tracing::warn!(lost.index, "going back from a list of voters that the catalog has lost");
            self.raise_alarm_at(lost.index);
        }
    }

    /// Asks for as long as any voter runs Raft with an older roster.
    async fn leader_that_outlived(&self, index: u64, caller: Option<PeerId>) -> Option<PeerId> {
        let mut voters = BTreeSet::from_iter(self.link.voters_by_health());
        for roster in self.survey(caller).await.into_values().filter_map(|standing| standing.roster) {
            roster.members.iter().for_each(|(&peer, address)| self.link.net.suggest(peer, address.clone()));
            voters.extend(&roster.voters);
        }
        voters.remove(&self.link.me());
        let ask = |&voter| async move {
            tokio::select! {
                biased;
                reply = self.link.call(voter, HasOutlived(index)) => Some((voter, reply?)),
                () = self.link.stays_stalled(voter) => None,
            }
        };
        loop {
            let (mut replies, mut any_runs) = (FuturesUnordered::from_iter(voters.iter().map(ask)), false);
            while let Some(reply) = replies.next().await {
                match reply {
                    Some((leader, Some(outlived))) => return outlived.then_some(leader),
                    Some((_, None)) => any_runs = true,
                    None => {}
                }
            }
            if !any_runs {
                return None;
            }
            sleep(4 * RETRY).await;
        }
    }

    pub(super) async fn answer_has_outlived(
        &self,
        owner: &impl Owner<S>,
        from: PeerId,
        index: u64,
    ) -> Option<Option<bool>> {
        let lacks_it = || self.link.roster().is_some_and(|own| index > own.index);
        if !lacks_it() {
            return self.voter()?.leads().then_some(Some(false));
        }
        let Some(voter) = self.voter() else {
            tracing::warn!("{from} has started with a later list of voters than this peer's");
            return None;
        };
        if !voter.leads() {
            return Some(None);
        }
        let outlived = self.commit_barrier(owner).await.map(|_| lacks_it());
        if outlived == Some(true) {
            tracing::error!(
                "{from} has started with a list of voters that the catalog has lost, and forgets it"
            );
            self.raise_alarm_at(index);
        }
        Some(outlived)
    }
}
