//! A peer that starts with a roster from a history that the cluster has lost, as when all others were put back to copies.
//!
//! Its roster would spread, and stop the voters for good. So before it first tells a peer of the roster that it found on its disk,
//! it asks that peer's leader to commit an entry. A roster is a committed entry, and a new commit comes after all earlier ones. So a
//! leader that has then still not applied it proves that over 4 disks went back, and that the voters and arbiters have already
//! gone on without it. The peer raises the alarm, and starts afresh without the catalog's files.
//!
//! No peer refuses a roster or takes an older one. Without that proof the news is only late, as any message may be. Left out: a
//! roster from a later `recover`, which the old voters must always hear of, and voters that have no leader, who look just like former ones.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Owner, Seat};
use crate::link::{is_later_in_one_catalog, note_outlived};
use crate::{Heard, RETRY, StateMachine, VOTERS, quorum};

/// Time for an election, and less than voters wait for one that is silent.
const CHECK_LIMIT: Duration = Duration::from_secs(8);
/// The same, once a quorum is seen to have another history. They must give up waiting for this peer before they elect.
const LIMIT_AFTER_A_FORK: Duration = Duration::from_secs(40);

/// Asks a voter whether its catalog has gone on without the roster at this index.
#[derive(Serialize, Deserialize)]
pub(super) struct HasOutlived(pub u64);

impl Request for HasOutlived {
    /// `None` if it runs Raft with an older roster, and cannot tell.
    type Reply = Option<bool>;
    const NAME: &'static str = "catalog.has_outlived";
}

impl<S: StateMachine> Seat<S> {
    /// Comes after the disk has been read, and before any call is answered.
    pub(super) fn doubt_saved_roster(self: &Arc<Self>) {
        if let Some(roster) = self.link.roster() {
            self.link.unchecked.roster.send_replace(Some(roster.index));
            self.link.spawn(self.clone().check_saved_roster(roster.index));
        }
    }

    async fn check_saved_roster(self: Arc<Self>, index: u64) {
        let mut callers = self.link.unchecked.caller.subscribe();
        let caller = callers.wait_for(Option::is_some).await.ok().and_then(|caller| *caller);
        let is_outlived = async {
            let first = timeout(CHECK_LIMIT, self.is_outlived(index, caller));
            let (first, has_forked) =
                tokio::join!(biased; first, timeout(CHECK_LIMIT, self.has_forked(caller)));
            let again = async {
                while !self.is_outlived(index, caller).await {
                    sleep(4 * RETRY).await;
                }
            };
            first == Ok(true) || has_forked == Ok(true) && timeout(LIMIT_AFTER_A_FORK, again).await.is_ok()
        };
        if !is_outlived.await {
            self.link.unchecked.roster.send_replace(None);
            return;
        }
        self.raise_alarm_at(index);
        let disk = self.link.host.disk().clone();
        match self.link.host.blocking(move || note_outlived(&*disk, index)).await {
            Ok(()) => self.config.start_afresh.cancel(),
            Err(error) => tracing::error!(%error, "this peer stays out until its directory is emptied"),
        }
    }

    /// If this peer's log contradicts the caller's, it waits until it contradicts a quorum's.
    async fn has_forked(&self, caller: Option<PeerId>) -> bool {
        let Ok(Some(own)) = self.own_image().await else { return false };
        let against = |heard: Heard| {
            heard.values().flat_map(|it| &it.ledger).filter(|it| own.contradicts(it.reached)).count()
        };
        let heard = self.survey(caller).await;
        let voters =
            Vec::from_iter(heard.values().flat_map(|it| &it.roster).flat_map(|it| it.voters.clone()));
        if against(heard) == 0 {
            return false;
        }
        while against(self.survey(voters.clone()).await) < quorum(VOTERS) {
            sleep(4 * RETRY).await;
        }
        true
    }

    /// Asks for as long as any voter runs Raft with an older roster.
    async fn is_outlived(&self, index: u64, caller: Option<PeerId>) -> bool {
        let mut voters = BTreeSet::from_iter(self.link.voters_by_health());
        for roster in self.survey(caller).await.into_values().filter_map(|standing| standing.roster) {
            roster.members.iter().for_each(|(&peer, address)| self.link.net.suggest(peer, address.clone()));
            voters.extend(&roster.voters);
        }
        voters.remove(&self.link.me());
        let ask = |&voter| async move {
            tokio::select! {
                biased;
                reply = self.link.call(voter, HasOutlived(index)) => reply,
                () = self.link.stays_stalled(voter) => None,
            }
        };
        loop {
            let (mut replies, mut any_runs) = (FuturesUnordered::from_iter(voters.iter().map(ask)), false);
            while let Some(reply) = replies.next().await {
                match reply {
                    Some(Some(outlived)) => return outlived,
                    Some(None) => any_runs = true,
                    None => {}
                }
            }
            if !any_runs {
                return false;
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
        let lacks_it = || self.link.roster().is_some_and(|own| is_later_in_one_catalog(index, own.index));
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
