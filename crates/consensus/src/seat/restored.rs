//! What belongs to the present history after a declared restore. The voters' start and `recover` both go by this.
//!
//! A log shows by its last term whether it was written since the restore ([`Incarnation::has_term`]). Such a log went on from the
//! copies, so it is never cut, and no earlier one counts beside it.
//!
//! Until there is one, the copies must be told from up to four directories that had the command without a copy. One that was not
//! emptied is bit for bit a copy from a later moment, so only the others can tell. What was committed before the backup was on nine
//! voters, so with four copies missing it is in five logs. What came after the copies is in four at most. So a peer that has not seen
//! the restored catalog work is [`believed`] only as far as five say the same, and its log only up to the fifth best.
//!
//! Version 4 restored without a leap of the terms. The logs of such a cluster count because their peers have seen it work.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use layout::log::{EntryId, LOSSES};
use net::{Incarnation, PeerId, Request, timing};
use serde::{Deserialize, Serialize};

use super::Seat;
use super::survey::{Doubt, Heard};
use crate::raft::Vote;
use crate::{FEWEST_VOTERS, Ledger, Roster, StateMachine, best, quorum, surely_best};

/// Only restored peers ask, and those all have version 4.
#[derive(Serialize, Deserialize)]
pub(super) struct IsBeingRestored;

impl Request for IsBeingRestored {
    type Reply = bool;
    const NAME: &'static str = "catalog.is_being_restored";
}

/// A survey without what may be of an abandoned history.
pub struct Present {
    pub heard: Heard,
    /// Their logs are not as `heard` says, and must not be fetched.
    pub passed_over: BTreeSet<PeerId>,
    /// Whether logs were cut that may also be the only copies with a commit.
    is_cut: bool,
    /// Whether the logs are so few that all may be of an abandoned history.
    pub is_unproven: bool,
}

fn logs(heard: &Heard) -> impl Iterator<Item = &Ledger> {
    heard.values().flat_map(|standing| &standing.ledger)
}

/// Whether nine of the voters of `best` have sound logs from before the restore, though it has committed since. That takes five old
/// disks, or a second restore with the same number that left this log out.
fn is_restored_again(incarnation: Incarnation, best: &Ledger, heard: &Heard) -> bool {
    let voters = heard.iter().filter(|&(&peer, _)| best.names(peer)).flat_map(|(_, it)| &it.ledger);
    let copies = voters.filter(|log| !log.damaged && !incarnation.has_term(log.last.leader_id.term));
    incarnation.has_term(best.committed.leader_id.term) && copies.count() >= FEWEST_VOTERS
}

/// The fifth best log, or the last if there are fewer.
fn end_of_the_copies(heard: &Heard) -> Option<Ledger> {
    let mut logs = Vec::from_iter(logs(heard));
    logs.sort_by_key(|log| Reverse(log.last));
    logs.into_iter().take(LOSSES + 1).next_back().cloned()
}

impl Present {
    /// `served` are the peers that have seen the restored catalog work. They matter only if no log was written since the restore.
    fn of(incarnation: Incarnation, mut heard: Heard, served: &BTreeSet<PeerId>) -> Present {
        let is_restored = |log: &Ledger| incarnation.has_term(log.last.leader_id.term);
        let restored = best(&heard).map(|(_, log, _)| log.clone()).filter(is_restored);
        let restored = restored.filter(|best| !is_restored_again(incarnation, best, &heard));
        let (end, mut passed_over) = (end_of_the_copies(&heard), BTreeSet::new());
        for (&peer, standing) in &mut heard {
            let Some(log) = &mut standing.ledger else { continue };
            *log = match (&restored, &end) {
                // It shows only that its voter has a disk, and is behind.
                (Some(best), _) if !is_restored(log) => {
                    Ledger { reached: best.reached, mark: None, ..log.clone() }
                }
                (None, Some(end)) if log.last > end.last && !served.contains(&peer) => {
                    Ledger { vote: log.vote, damaged: log.damaged, ..end.clone() }
                }
                _ => continue,
            };
            passed_over.insert(peer);
        }
        let is_cut = restored.is_none() && !passed_over.is_empty();
        let is_unproven = restored.is_none() && served.is_empty() && logs(&heard).count() <= LOSSES;
        Present { heard, passed_over, is_cut, is_unproven }
    }

    /// See [`surely_best`].
    pub(super) fn surely_best(&self) -> Result<(PeerId, &Ledger, Vote), Doubt> {
        let best = surely_best(&self.heard)?;
        if self.is_unproven {
            return Err(Doubt::TooFewCopies);
        }
        for voters in best.1.voters.iter().filter(|_| self.is_cut) {
            let answers = Vec::from_iter(voters.iter().filter_map(|voter| self.heard.get(voter)));
            let empty = answers.iter().filter(|it| it.ledger.as_ref().is_none_or(|log| log.damaged)).count();
            let silent = voters.len() - answers.len();
            if quorum(voters.len()) <= silent + empty + LOSSES {
                return Err(Doubt::TooManyLost { silent, empty });
            }
        }
        Ok(best)
    }
}

/// Whether only logs from before the restore have `roster`, and under five of its voters can. One with under nine voters may be
/// that of a `recover` which is under way.
///
/// No log has it if it came from a peer without a vote. Then none may have been written since the restore, and so many of its
/// voters must answer that one would have it though four disks are bad.
pub(super) fn is_not_of_the_copies(incarnation: Incarnation, roster: &Roster, heard: &Heard) -> bool {
    let answers = Vec::from_iter(roster.voters.iter().filter_map(|voter| heard.get(voter)));
    let holders = answers.iter().flat_map(|it| &it.ledger).filter(|log| log.last.index >= roster.index);
    let are_restored = Vec::from_iter(holders.map(|log| incarnation.has_term(log.last.leader_id.term)));
    let silent = roster.voters.len() - answers.len();
    let is_only_hearsay = silent + LOSSES < quorum(roster.voters.len())
        && !logs(heard).any(|log| incarnation.has_term(log.last.leader_id.term));
    roster.voters.len() >= FEWEST_VOTERS
        && (!are_restored.is_empty() || is_only_hearsay)
        && !are_restored.contains(&true)
        && are_restored.len() + silent <= LOSSES
}

/// The facts that one of the peers that have `served` has told, or else five peers.
pub fn believed<T: Ord>(
    told: impl IntoIterator<Item = (PeerId, T)>,
    served: &BTreeSet<PeerId>,
) -> BTreeSet<T> {
    let mut tellers = BTreeMap::<T, BTreeSet<PeerId>>::new();
    told.into_iter().for_each(|(peer, fact)| _ = tellers.entry(fact).or_default().insert(peer));
    tellers.retain(|_, peers| peers.len() > LOSSES || !peers.is_disjoint(served));
    tellers.into_keys().collect()
}

impl<S: StateMachine> Seat<S> {
    /// It changes nothing in a cluster that has never been restored.
    pub async fn present(&self, heard: Heard) -> Present {
        let incarnation = self.link.net.incarnation();
        let has_restored_log = logs(&heard).any(|log| incarnation.has_term(log.last.leader_id.term));
        let unsure = heard.iter().filter(|(_, it)| !has_restored_log && it.ledger.is_some());
        let served = self.served(Vec::from_iter(unsure.map(|(&peer, _)| peer))).await;
        Present::of(incarnation, heard, &served)
    }

    /// Those of `peers` that have seen the catalog work since the last restore, which are all if there has been none.
    pub async fn served(&self, peers: Vec<PeerId>) -> BTreeSet<PeerId> {
        let net = &self.link.net;
        if net.incarnation() == Incarnation::FIRST {
            return peers.into_iter().collect();
        }
        let ask = |peer| async move {
            let reply = self.link.within(timing::ANSWER, net.call(peer, IsBeingRestored)).await;
            (reply == Ok(Ok(false))).then_some(peer)
        };
        join_all(peers.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// For a log that ended in `end`, and has a commit that the voters lack. It would raise the alarm at each start.
    pub(super) async fn give_up_log_from_before_the_restore(&self, end: EntryId) {
        if !self.link.net.incarnation().has_term(end.leader.term)
            && !self.is_member()
            && let Ok(Some(own)) = self.own_image().await
            && own.end() == end
        {
            self.give_up_log(&own).await;
        }
    }
}

#[cfg(test)]
mod tests;
