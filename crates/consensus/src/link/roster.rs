//! Who the voters are, as every peer knows it and keeps it on disk.
//!
//! A roster is a committed membership, so the one with the higher index is always the newer. It rides on
//! every call that a [`Link`] makes. A peer goes back to an older one only if the cluster has lost the newer (see `seat::outlived`).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use format::{Kind, files, v22};
use host::Disk;
use layout::log::ClusterId;
use net::PeerId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use super::Link;
use crate::VOTERS;

/// Every peer writes this file as it starts, so its version keeps earlier programs out of a directory that was upgraded.
const FILE: Kind<Roster> = Kind { name: "roster", version: 23, upgrade: v22::carried::<v22::Roster, _> };
/// Carries a lost roster across the restart that it causes.
const SHUNNED: Kind<Roster> = Kind::first("shunned", 23);
/// Time for all peers to give up a lost roster. It ends, so that a wrong verdict only makes news late.
const SHUNNED_FOR: Duration = Duration::from_secs(60);
/// How far a recovery leaps ahead. More entries, terms and ids than a lost end of the log can have had: two months of the busiest log.
pub const GAP: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub cluster: ClusterId,
    /// Where in the log this membership was made.
    pub index: u64,
    pub voters: Vec<PeerId>,
    /// The addresses of the voters, and of the learners who are about to become voters.
    pub members: BTreeMap<PeerId, String>,
    /// The members before a recovery, until the new catalog has all its voters. Should it be lost, the next needs their logs.
    pub former: BTreeMap<PeerId, String>,
}

impl Roster {
    /// Whether it is the first of a recovery, which begins a new span of indexes. No log need have that yet.
    pub(crate) fn is_claim(&self) -> bool {
        self.index.is_multiple_of(GAP)
    }

    /// Whether a peer whose log ends there may hold it back at its start. A claim without its log may be under way.
    pub(crate) fn may_be_doubted(&self, log_end: Option<u64>) -> bool {
        !self.is_claim() || log_end >= Some(self.index)
    }

    /// Has the next process shun it.
    pub(crate) fn note_shunned(&self, disk: &dyn Disk) -> io::Result<()> {
        files::replace(disk, SHUNNED, [self]).map(drop)
    }

    pub(super) fn take_shunned(disk: &dyn Disk) -> Option<Roster> {
        files::read(disk, SHUNNED).ok()?.pop().filter(|_| files::remove(disk, SHUNNED.name).is_ok())
    }

    pub(crate) fn is_same(&self, other: &Roster) -> bool {
        (self.index, &self.voters, &self.members) == (other.index, &other.voters, &other.members)
    }

    pub(super) fn load(disk: &dyn Disk) -> io::Result<Option<Roster>> {
        Ok(files::read(disk, FILE)?.pop())
    }
}

#[derive(Default)]
pub(crate) struct Unchecked {
    /// The index of the roster that the disk had, until it may be told.
    pub roster: watch::Sender<Option<u64>>,
    /// The last peer that called with an older roster than this peer's.
    pub caller: watch::Sender<Option<PeerId>>,
}

impl Link {
    pub fn rosters(&self) -> watch::Receiver<Option<Arc<Roster>>> {
        self.roster.subscribe()
    }

    pub fn roster(&self) -> Option<Arc<Roster>> {
        self.roster.borrow().clone()
    }

    /// Whether `roster` has this process's address. Of two with one id, only one can be the member that it means.
    pub fn is_at_home_in(&self, roster: &Roster) -> bool {
        roster.members.get(&self.me()).is_some_and(|address| address == self.net.address())
    }

    pub async fn known_roster(&self) -> Arc<Roster> {
        let mut roster = self.roster.subscribe();
        let known = roster.wait_for(Option::is_some).await.ok().and_then(|known| known.clone());
        known.expect("the link owns the sender")
    }

    /// Takes `roster` if it is news.
    pub fn hear(&self, roster: Arc<Roster>) {
        self.hear_if(roster, |_| true);
    }

    /// Takes `roster` if it is news and the one that it would replace passes the test, in one step.
    pub fn hear_if(&self, mut roster: Arc<Roster>, may_replace: impl Fn(&Roster) -> bool) {
        self.roster.send_if_modified(|known| {
            if known.as_ref().is_some_and(|known| {
                known.cluster != roster.cluster || known.index >= roster.index || !may_replace(known)
            }) || self.shunned().is_some_and(|lost| lost.is_same(&roster))
            {
                return false;
            }
            roster.members.iter().for_each(|(&peer, address)| self.net.learn(peer, address));
            if let Some(known) =
                known.as_ref().filter(|_| roster.former.is_empty() && roster.voters.len() < VOTERS)
            {
                Arc::make_mut(&mut roster).former = known.former.clone();
            }
            roster.former.iter().for_each(|(&peer, address)| self.net.suggest(peer, address.clone()));
            *known = Some(roster);
            true
        });
    }

    /// Takes `living` in place of `lost`, if that is still the known roster, and says whether it was.
    pub(crate) fn go_back(&self, lost: &Arc<Roster>, living: Arc<Roster>) -> bool {
        self.roster.send_if_modified(|known| {
            if known.as_ref() != Some(lost) {
                return false;
            }
            living.members.iter().for_each(|(&peer, address)| self.net.learn(peer, address));
            *self.shunned.lock() = Some((lost.clone(), Instant::now()));
            *known = Some(living);
            true
        })
    }

    /// The roster that this peer has lately gone back from.
    pub(crate) fn shunned(&self) -> Option<Arc<Roster>> {
        self.shunned.lock().clone().filter(|(_, since)| since.elapsed() < SHUNNED_FOR).map(|(lost, _)| lost)
    }

    /// Whether this peer has lately gone back to before the recovery at this index.
    pub fn shuns_recovery(&self, at: u64) -> bool {
        self.shunned().is_some() && self.roster().is_none_or(|known| known.index < at)
    }

    /// Returns once a caller whose roster has this index may be told of this peer's (see `seat::outlived`).
    pub(crate) async fn hold_back_news(&self, from: PeerId, theirs: u64) {
        let Unchecked { roster, caller } = &self.unchecked;
        if let Some(known) = self.roster().filter(|known| known.index > theirs) {
            caller.send_replace(Some(from));
            let _ = roster.subscribe().wait_for(|&saved| saved != Some(known.index)).await;
        }
    }

    /// The roster on disk is what tells a wiped founder, and voters with old disks, that they are behind.
    pub(crate) async fn keep_roster(self: Arc<Self>) {
        let mut roster = self.roster.subscribe();
        loop {
            roster.mark_unchanged();
            if let Err(error) = self.save_roster().await {
                tracing::warn!(%error, "cannot save the list of voters");
            }
            let _ = roster.changed().await;
        }
    }

    pub(crate) async fn mend_roster(&self) -> io::Result<()> {
        let saved = self.saved_roster.clone().lock_owned().await;
        let Some(roster) = self.roster().filter(|it| Some(it.index) == *saved) else { return Ok(()) };
        let disk = self.host.disk().clone();
        self.host.blocking(move || files::mend(&*disk, FILE, &roster).inspect(|()| drop(saved))).await
    }

    /// Returns once the disk has the roster that is known now, or a later one.
    pub async fn save_roster(&self) -> io::Result<()> {
        let mut saved = self.saved_roster.clone().lock_owned().await;
        let Some(latest) = self.roster().filter(|it| Some(it.index) != *saved) else { return Ok(()) };
        let disk = self.host.disk().clone();
        // The lock goes with the work, which runs to its end even if the caller hangs up.
        let save = move || files::replace(&*disk, FILE, [&*latest]).map(|_| *saved = Some(latest.index));
        self.host.blocking(save).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_claim_of_a_recovery_is_doubted_only_with_its_log() {
        let doubted = |index| {
            let (voters, members, former) = Default::default();
            let roster = Roster { cluster: ClusterId(1), index, voters, members, former };
            [None, Some(7), Some(index - 1), Some(index), Some(index + 1)]
                .map(|end| roster.may_be_doubted(end))
        };
        for claim in [GAP, 2 * GAP] {
            assert_eq!(doubted(claim), [false, false, false, true, true]);
            assert_eq!(doubted(claim - 1), [true; 5]);
            assert_eq!(doubted(claim + 1), [true; 5]);
        }
    }

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(FILE);
        format::shape::check(SHUNNED);
        format::shape::check_upgrade::<v22::Roster, _>(v22::VERSION, FILE);
    }
}
