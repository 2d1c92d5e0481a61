//! How a read or a commit knows that `recover` has not given its voters up.
//!
//! Voters that were only paused or cut off would come back with the old roster, and be a majority of it. No clock can tell
//! them how long they were away. So each read and each commit has the catalog *confirmed*: a quorum of the arbiters (see
//! `records::panel`), asked after it began, knows of no recovery. One of them would know of any claim that was complete by then, and a
//! new catalog says nothing before its claim is. So whatever is confirmed began before anything that a later catalog has said.
//!
//! Only voters ask the arbiters, and all who wait at one share its next round. So their work does not grow with the cluster.
//! As a rule each asks only some (see `shares`). If that fails, one asks them all, and follows any later panels that they tell of.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use consensus::RETRY;
use consensus::marks::{self, Among};
use flow::Batching;
use futures::FutureExt;
use futures::future::join_all;
use layout::Snapshot;
use layout::log::EntryId;
use net::{PeerId, Request, timing};
use records::panel::Quorum;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::{Arbiters, Motion};
use crate::machine::Voter;

pub(crate) const MOST_WAITING: usize = 16_384;
/// One round at a time, unless it takes long.
const ROUNDS: Batching = Batching { size: MOST_WAITING, period: Duration::ZERO, delay: RETRY };
/// A voter rests for a millisecond between rounds for each so many arbiters, or a large panel would keep it busy.
const ARBITERS_PER_MS: usize = 32;
/// The shares are two round trips, and a peer that stalls in either is known within this.
const SHARES_DUE: Duration = Duration::from_millis(100);

pub(crate) type Waiter = oneshot::Sender<Snapshot>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Confirm(Quorum);

impl Request for Confirm {
    /// Where the voter's log began anew at its last recovery. No later one had claimed the cluster when the call began.
    type Reply = Snapshot;
    const NAME: &'static str = "catalog.confirm";
}

impl Arbiters {
    pub(crate) async fn answer_confirm(self: Arc<Self>, _: PeerId, Confirm(by): Confirm) -> Option<Snapshot> {
        let (waiter, reply) = oneshot::channel();
        self.seat.voter()?;
        self.unconfirmed.lock().as_ref()?[usize::from(matches!(by, Quorum::Half))].try_send(waiter).ok()?;
        reply.await.ok()
    }

    /// Where the log began anew at a recovery after which none had claimed the cluster when this call began. It counts for no
    /// mark from before that. Takes for ever without a quorum of the arbiters.
    pub async fn confirm(&self, by: Quorum) -> Snapshot {
        self.shares_or_else(self.add_up_shares(by, None), self.ask_one_voter(by)).await
    }

    /// Returns once every later read will cover this committed entry. `None` if a recovery has come since.
    pub async fn spread_mark(&self, mark: EntryId) -> Option<()> {
        let apart = async {
            let spread = marks::settle(&self.link, Among::Quorum, Some(mark));
            tokio::join!(biased; spread, self.ask_one_voter(Quorum::Confirm)).1
        };
        let together = self.add_up_shares(Quorum::Confirm, Some(mark));
        // The marks may be of voters that were given up, and the word of those that took their place.
        (mark.index >= self.shares_or_else(together, apart).await.0).then_some(())
    }

    /// Begins `otherwise` once the shares have failed or are overdue. They may still come first.
    async fn shares_or_else(
        &self,
        shares: impl Future<Output = Option<Snapshot>>,
        otherwise: impl Future<Output = Snapshot>,
    ) -> Snapshot {
        let mut shares = pin!(shares.fuse());
        let due = self.link.net.usual().sure_after(SHARES_DUE);
        if let Ok(Some(began)) = timeout(due, &mut shares).await {
            return began;
        }
        tokio::select! {
            biased;
            Some(began) = shares => began,
            began = otherwise => began,
        }
    }

    async fn ask_one_voter(&self, by: Quorum) -> Snapshot {
        // All who are no voters turn to the same one, so that they share its rounds.
        let voters = || {
            let (mut voters, leader) =
                (self.link.roster().map_or(Vec::new(), |it| it.voters.clone()), self.routes.leader());
            voters.sort_by_cached_key(|&it| {
                (it != self.link.me(), self.link.net.health(it), Some(it) != leader)
            });
            voters
        };
        self.link.hedged(voters, self.link.hedge_after(RETRY), Confirm(by)).await
    }

    /// Whether its catalog had not been replaced before this call. Voters that may have been given up must decide
    /// nothing, since the peers on their side would act on it.
    pub(crate) async fn may_decide(&self, voter: &Voter) -> bool {
        let own = voter.replica.read(|state| state.panels.edition.recovery);
        self.link
            .within(timing::ANSWER, self.confirm(Quorum::Confirm))
            .await
            .is_ok_and(|began| began.0 <= own)
    }

    pub(crate) async fn keep_confirming(
        self: Arc<Self>,
        voter: Arc<Voter>,
        by: Quorum,
        waiting: mpsc::Receiver<Waiter>,
    ) {
        self.in_rounds(waiting, ROUNDS, |waiters| self.round(&voter, by, waiters)).await;
    }

    /// On crowded cores every round takes long. One that began beside it would not end sooner, and would hold up both.
    pub(super) async fn in_rounds<T, F: Future<Output = ()>>(
        &self,
        waiting: mpsc::Receiver<T>,
        rounds: Batching,
        round: impl Fn(Vec<T>) -> F,
    ) {
        let longer = || self.link.net.usual().before_asking_again(Duration::ZERO);
        self.link.net.clone().in_paced_batches(waiting, rounds, longer, |_| 1, round).await;
    }

    async fn round(&self, voter: &Voter, by: Quorum, mut waiters: Vec<Waiter>) {
        // In this order, since it may be taking in a later recovery's checkpoint. Its log follows its state there.
        let vouch = Motion::Vouch { log_end: voter.log_end() };
        let own = voter.replica.read(|state| self.panels_in(state));
        let agreed = tokio::select! {
            biased;
            _ = join_all(waiters.iter_mut().map(Waiter::closed)) => return,
            agreed = self.link.within(timing::ANSWER, self.carry(&vouch, by, own.clone(), &[])) => agreed,
        };
        // The panels of a later recovery never took its claim.
        if agreed.ok().flatten().is_some_and(|agreed| agreed.edition.recovery == own.edition.recovery) {
            waiters.into_iter().for_each(|waiter| _ = waiter.send(Snapshot(own.edition.recovery)));
            if let rest @ 1.. = own.sitting.0.len() / ARBITERS_PER_MS {
                sleep(Duration::from_millis(rest as u64)).await;
            }
        }
    }
}
