//! Which log a declared restore goes on from.
//!
//! Up to four directories may have had the command without a copy, and one that was not emptied is bit for bit a copy from a later
//! moment. Only the others can tell. What was committed before the backup was on nine voters, so with four copies missing it is in
//! five logs. What came after the copies is in four at most. So the fifth best log has all of the one, and nothing of the other.

use std::collections::BTreeSet;

use futures::future::join_all;
use layout::log::LOSSES;
use net::{Incarnation, PeerId, Request, timing};
use serde::{Deserialize, Serialize};

use super::Seat;
use super::survey::{Doubt, Heard};
use crate::{Ledger, StateMachine, quorum};

/// Only restored peers ask, and those all have version 4.
#[derive(Serialize, Deserialize)]
pub(super) struct IsBeingRestored;

impl Request for IsBeingRestored {
    type Reply = bool;
    const NAME: &'static str = "catalog.is_being_restored";
}

/// A survey as the copies alone would have answered it.
pub(super) struct Copied {
    pub heard: Heard,
    /// Their logs go further than `heard` says, and must not be fetched.
    pub later: BTreeSet<PeerId>,
}

fn cut_at_the_fifth_best(mut heard: Heard) -> Result<Copied, Doubt> {
    let mut logs = Vec::from_iter(heard.values().flat_map(|standing| &standing.ledger));
    logs.sort_by_key(|log| std::cmp::Reverse(log.last));
    let Some(fifth) = logs.get(LOSSES).filter(|it| it.last < logs[0].last).map(|&it| it.clone()) else {
        return Ok(Copied { heard, later: BTreeSet::new() });
    };
    for voters in &fifth.voters {
        let answers = Vec::from_iter(voters.iter().filter_map(|voter| heard.get(voter)));
        let empty = answers.iter().filter(|it| it.ledger.as_ref().is_none_or(|log| log.damaged)).count();
        let silent = voters.len() - answers.len();
        if quorum(voters.len()) <= silent + empty + LOSSES {
            return Err(Doubt::TooManyLost { silent, empty });
        }
    }
    let mut later = BTreeSet::new();
    for (&peer, standing) in &mut heard {
        if let Some(log) = standing.ledger.as_mut().filter(|log| log.last > fifth.last) {
            *log = Ledger { vote: log.vote, damaged: log.damaged, ..fifth.clone() };
            later.insert(peer);
        }
    }
    Ok(Copied { heard, later })
}

impl<S: StateMachine> Seat<S> {
    /// It changes nothing once the restored catalog has worked.
    pub(super) async fn as_copied(&self, heard: Heard) -> Result<Copied, Doubt> {
        if self.link.net.is_being_restored() || self.are_others_being_restored(&heard).await {
            cut_at_the_fifth_best(heard)
        } else {
            Ok(Copied { heard, later: BTreeSet::new() })
        }
    }

    /// So a peer learns that it was left out of a second restore with the number of the first.
    async fn are_others_being_restored(&self, heard: &Heard) -> bool {
        let ask = |peer| async move {
            self.link.within(timing::ANSWER, self.link.net.call(peer, IsBeingRestored)).await == Ok(Ok(true))
        };
        self.link.net.incarnation() != Incarnation::FIRST
            && join_all(heard.keys().copied().map(ask)).await.into_iter().filter(|&it| it).count() > LOSSES
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::LeaderId;
    use crate::raft::ids::entry_id;
    use crate::raft::votes::abstention;
    use crate::seat::survey::Standing;
    use crate::{LogId, VOTERS, surely_best};

    /// Where the log to go on from ends. A voter with 0 has no log, and the unlisted are silent.
    fn chosen(ends: &[u64]) -> Result<u64, Doubt> {
        let standing = |end| {
            let last = LogId::new(LeaderId { term: 1, node_id: 0 }, end);
            let ledger = (end > 0).then(|| Ledger {
                vote: abstention(1, PeerId(0)),
                last,
                committed: last,
                reached: entry_id(last, Default::default()),
                mark: None,
                voters: vec![(0..VOTERS as u32).map(PeerId).collect()],
                damaged: false,
            });
            Standing { domain: String::new(), roster: None, ledger, leads: false, alarm: None, moved: vec![] }
        };
        let heard = (0..).map(PeerId).zip(ends.iter().copied().map(standing)).collect();
        Ok(surely_best(&cut_at_the_fifth_best(heard)?.heard)?.1.last.index)
    }

    #[test]
    fn it_keeps_what_nine_had_and_nothing_that_only_four_have() {
        assert_eq!(chosen(&[9, 9, 9, 9, 5, 5, 5, 5, 5, 4, 4, 4, 4]), Ok(5));
        assert_eq!(chosen(&[0, 0, 0, 0, 6, 5, 5, 5, 5, 4, 4, 4, 4]), Ok(5));
        assert_eq!(chosen(&[0, 9, 5, 5, 5, 5, 5, 4, 4, 4, 4]), Ok(5));
    }

    #[test]
    fn it_waits_if_a_commit_may_be_in_under_five_of_the_logs() {
        assert_eq!(
            chosen(&[0, 0, 0, 0, 5, 5, 5, 5, 4, 4, 4, 4]),
            Err(Doubt::TooManyLost { silent: 1, empty: 4 })
        );
        assert_eq!(chosen(&[0, 0, 0, 0, 5, 5, 5, 5, 5, 4, 4, 4]), Ok(5));
    }
}
