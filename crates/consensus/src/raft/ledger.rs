//! A summary of a log, by which peers compare theirs.

use std::collections::BTreeSet;

use layout::log::EntryId;
use net::PeerId;
use openraft::type_config::alias::MembershipOf;
use serde::{Deserialize, Serialize};

use super::ids::log_id;
use super::{LogId, Types, Vote, Voter};
use crate::{GAP, StateMachine};

/// How far a peer's log goes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ledger {
    pub vote: Vote,
    pub last: LogId,
    /// The last entry that it knows to be committed.
    pub committed: LogId,
    /// The same as a rule, but never beyond its log. It shows which history that is of.
    pub reached: EntryId,
    /// Another committed entry, which its log may lack. An acknowledgement waits for marks, and not for Raft's own notice.
    pub mark: Option<LogId>,
    /// The voters by the log's last membership, committed or not: two sets during a change.
    pub voters: Vec<BTreeSet<PeerId>>,
    /// Whether it once went further. It may still be the best, but it counts as a lost disk.
    pub damaged: bool,
}

impl Ledger {
    pub(crate) fn new(
        vote: Vote,
        last: LogId,
        committed: LogId,
        reached: EntryId,
        membership: &MembershipOf<Types>,
    ) -> Ledger {
        let voters =
            membership.get_joint_config().iter().map(|set| set.iter().copied().map(PeerId).collect());
        Ledger { vote, last, committed, reached, mark: None, voters: voters.collect(), damaged: false }
    }

    /// Whether it is from before a recovery that `other` has had. Each of the other's voters once had that too.
    pub(crate) fn predates(&self, other: &Ledger) -> bool {
        self.last.index / GAP < other.last.index / GAP
    }

    pub(crate) fn names(&self, voter: PeerId) -> bool {
        self.voters.iter().any(|voters| voters.contains(&voter))
    }
}

impl<S: StateMachine> Voter<S> {
    pub(crate) fn ledger(&self) -> Ledger {
        let (vote, last) = self.log.position();
        let ledger = Ledger::new(
            vote,
            last,
            self.log.committed(),
            self.log.reached_from(self.replica.progress().0),
            self.log.last_membership().as_ref().unwrap_or(self.replica.checkpoint().membership.membership()),
        );
        Ledger { mark: self.told.lock().map(log_id), ..ledger }
    }
}
