//! A recovery that has under nine voters so far. They outrank every earlier log, and need nobody else to elect a leader. So a survey
//! of them cannot show that a restore has undone it.
//!
//! But its claim was on the disks of nine arbiters or more before it had a log, and spread from there. A peer therefore neither
//! resumes such a log, nor tells of such a roster from its disk (see `outlived`), until five others show that they know of it.
//! To wait loses nothing, since so few voters have committed nothing for a client.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::log::LOSSES;
use net::PeerId;

use super::{Owner, Seat};
use crate::{FEWEST_VOTERS, GAP, Image, Roster, StateMachine};

pub(super) struct Unfinished {
    /// Any place in its log.
    index: u64,
    voters: BTreeSet<PeerId>,
}

impl Unfinished {
    fn new(index: u64, voters: BTreeSet<PeerId>) -> Option<Unfinished> {
        (index >= GAP && voters.len() < FEWEST_VOTERS).then_some(Unfinished { index, voters })
    }

    pub fn of_roster(roster: &Roster) -> Option<Unfinished> {
        Unfinished::new(roster.index, roster.voters.iter().copied().collect())
    }

    pub fn of_log<S: StateMachine>(image: &Image<S>) -> Option<Unfinished> {
        image.ledger().voters.into_iter().find_map(|voters| Unfinished::new(image.last().index, voters))
    }

    /// A recovery of the restored cluster gets the same indexes, so those alone do not tell.
    fn is_known_by(&self, roster: &Roster) -> bool {
        roster.index / GAP == self.index / GAP && roster.voters.iter().any(|it| self.voters.contains(it))
    }
}

impl<S: StateMachine> Seat<S> {
    /// Whether five other peers know of `recovery`. `state` is that of its log, if one is at hand.
    pub(super) async fn is_remembered(
        &self,
        owner: &impl Owner<S>,
        recovery: &Unfinished,
        state: Option<&S>,
    ) -> bool {
        let roster = self.link.known_roster().await;
        let mut peers = owner.told_of_recoveries(state);
        peers.extend(roster.members.keys().chain(roster.former.keys()));
        peers.remove(&self.link.me());
        let knows = |peer| async move {
            self.survey([peer]).await.remove(&peer)?.roster.filter(|theirs| recovery.is_known_by(theirs))
        };
        let replies = FuturesUnordered::from_iter(peers.into_iter().map(knows));
        replies.filter_map(std::future::ready).take(LOSSES + 1).count().await > LOSSES
    }
}

#[cfg(test)]
mod tests {
    use layout::log::ClusterId;

    use super::*;

    fn roster(index: u64, voters: impl IntoIterator<Item = u32>) -> Roster {
        let (voters, (members, former)) = (voters.into_iter().map(PeerId).collect(), Default::default());
        Roster { cluster: ClusterId(1), index, voters, members, former }
    }

    #[test]
    fn a_recovery_is_unfinished_until_it_can_commit_for_a_client() {
        let rosters =
            [roster(7, 0..1), roster(2 * GAP, 0..1), roster(2 * GAP + 30, 0..8), roster(2 * GAP + 34, 0..9)];
        assert_eq!(rosters.map(|it| Unfinished::of_roster(&it).is_some()), [false, true, true, false]);
    }

    #[test]
    fn no_roster_from_before_it_or_of_another_recovery_speaks_for_it() {
        let recovery = Unfinished::of_roster(&roster(2 * GAP + 5, [2, 3])).unwrap();
        for own in [roster(2 * GAP, [2]), roster(2 * GAP + 9, [2, 3, 4])] {
            assert!(recovery.is_known_by(&own));
        }
        for other in [roster(7, 0..13), roster(2 * GAP, [4]), roster(4 * GAP, [2])] {
            assert!(!recovery.is_known_by(&other));
        }
    }
}
