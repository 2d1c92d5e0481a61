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
use std::io;
use std::sync::Arc;
use std::time::Duration;

use format::files;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::Disk;
use net::{PeerId, Request};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;

use super::rejoin::Barrier;
use crate::node::{Node, RETRY};
use crate::recovery::GAP;

/// While it is there, the catalog's other files are to be deleted.
const FILE: &str = "outlived";
/// Time for an election, and less than voters wait for one that is silent.
const CHECK_LIMIT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Unchecked {
    /// The index of the roster that the disk had, until it may be told.
    roster: watch::Sender<Option<u64>>,
    /// A peer that has called with an older one.
    caller: watch::Sender<Option<PeerId>>,
}

/// Asks a voter whether its catalog has gone on without the roster at this index.
#[derive(Serialize, Deserialize)]
pub(super) struct HasOutlived(u64);

impl Request for HasOutlived {
    /// `None` if it runs Raft with an older roster, and cannot tell.
    type Reply = Option<bool>;
    const NAME: &'static str = "catalog.has_outlived";
}

/// A recovery's roster begins a new span of indexes.
fn is_later_in_one_catalog(index: u64, than: u64) -> bool {
    index > than && index / GAP == than / GAP
}

/// Comes before any of the catalog's files is read.
pub(crate) fn forget_if_outlived(disk: &dyn Disk) -> io::Result<()> {
    if !files::read::<u64>(disk, FILE)?.is_empty()
        && let Err(error) = files::remove_all(disk, FILE)
    {
        tracing::warn!(%error, "cannot delete the files of the catalog that was lost");
    }
    Ok(())
}

impl Node {
    /// Comes after the disk has been read, and before any call is answered.
    pub(super) fn doubt_saved_roster(self: &Arc<Self>) {
        if let Some(roster) = self.roster() {
            self.seat.unchecked.roster.send_replace(Some(roster.index));
            self.spawn(self.clone().check_saved_roster(roster.index));
        }
    }

    /// Returns once a caller whose roster has this index may be told of this peer's.
    pub async fn hold_back_news(&self, from: PeerId, theirs: u64) {
        let Unchecked { roster, caller } = &self.seat.unchecked;
        let saved = (*roster.borrow()).filter(|&saved| is_later_in_one_catalog(saved, theirs));
        if saved.is_some() && saved == self.roster().map(|known| known.index) {
            caller.send_replace(Some(from));
            let _ = roster.subscribe().wait_for(Option::is_none).await;
        }
    }

    async fn check_saved_roster(self: Arc<Self>, index: u64) {
        let mut callers = self.seat.unchecked.caller.subscribe();
        let caller = callers.wait_for(Option::is_some).await.ok().and_then(|caller| *caller);
        if tokio::time::timeout(CHECK_LIMIT, self.is_outlived(index, caller)).await != Ok(true) {
            self.seat.unchecked.roster.send_replace(None);
            return;
        }
        self.raise_alarm_at(index);
        let disk = self.host.disk().clone();
        match self.host.blocking(move || files::replace(&*disk, FILE, [index])).await {
            Ok(_) => self.feed.start_afresh(),
            Err(error) => tracing::error!(%error, "this peer stays out until its directory is emptied"),
        }
    }

    /// Asks for as long as any voter runs Raft with an older roster.
    async fn is_outlived(&self, index: u64, caller: Option<PeerId>) -> bool {
        let mut voters = BTreeSet::from_iter(self.voters_by_health());
        for roster in self.survey(caller).await.into_values().filter_map(|standing| standing.roster) {
            roster.members.iter().for_each(|(&peer, address)| self.net.suggest(peer, address.clone()));
            voters.extend(&roster.voters);
        }
        voters.remove(&self.me());
        let ask = |&voter| async move {
            tokio::select! {
                biased;
                reply = self.call(voter, HasOutlived(index)) => reply,
                () = self.stays_stalled(voter) => None,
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
        self: Arc<Self>,
        from: PeerId,
        HasOutlived(index): HasOutlived,
    ) -> Option<Option<bool>> {
        let lacks_it = || self.roster().is_some_and(|own| is_later_in_one_catalog(index, own.index));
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
        let outlived = self.clone().answer_barrier(from, Barrier).await.map(|_| lacks_it());
        if outlived == Some(true) {
            tracing::error!(
                "{from} has started with a list of voters that the catalog has lost, and forgets it"
            );
            self.raise_alarm_at(index);
        }
        Some(outlived)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_of_a_recovery_is_never_held_back() {
        assert!(is_later_in_one_catalog(9, 0) && is_later_in_one_catalog(GAP + 9, GAP));
        assert!(!is_later_in_one_catalog(9, 9) && !is_later_in_one_catalog(0, 9));
        assert!(!is_later_in_one_catalog(GAP, GAP - 1) && !is_later_in_one_catalog(2 * GAP + 9, 9));
    }
}
