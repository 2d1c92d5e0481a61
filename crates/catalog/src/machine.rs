//! The catalog's records as the state machine of a replicated log.

use std::ops::{Deref, Range};
use std::time::Duration;

use consensus::StateMachine;
use format::{Undecodable, v22};
use layout::Snapshot;
use layout::log::ClusterId;
use net::PeerId;
use records::{History, Part, Proposal, Receipt, State};
use serde::{Deserialize, Serialize};

/// Some 15 s of all cells' commits at Larchmont's rate.
const HISTORY: usize = 1 << 15;

pub(crate) type Seat = consensus::Seat<Replicated>;
pub(crate) type Voter = consensus::Voter<Replicated>;

/// Joins two crates that know nothing of each other. It is stored just as the state is.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Replicated(pub State);

impl Deref for Replicated {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl StateMachine for Replicated {
    type Proposal = Proposal;
    type Receipt = Receipt;
    type History = History;
    type Part = Part;

    fn apply(&mut self, at: Snapshot, proposals: Vec<Proposal>) -> Vec<Receipt> {
        self.0.apply(at, proposals)
    }

    fn set_members(&mut self, members: Vec<PeerId>) {
        self.0.seated = members;
    }

    fn new_history(&self) -> History {
        History::after(self.snapshot)
    }

    fn take_changes(&mut self, history: Option<&mut History>) {
        let changes = self.0.take_changes();
        if let Some(history) = history {
            changes.into_iter().for_each(|change| history.push(self.snapshot, change, HISTORY));
        }
    }

    fn split(self) -> (Replicated, impl Iterator<Item = Part> + Send) {
        let (core, parts) = self.0.split();
        (Replicated(core), parts)
    }

    fn join(&mut self, part: Part, like: Option<&Replicated>) {
        self.0.put_back(part, like.map(|like| &like.0));
    }

    fn cluster(&self) -> ClusterId {
        self.cluster
    }

    fn given_up(&self) -> &[Range<Snapshot>] {
        &self.common.lost
    }

    fn rewrite_period(&self) -> Duration {
        Duration::from_millis(self.settings.rewrite_ms)
    }

    fn from_22(state: v22::State) -> Result<Replicated, Undecodable> {
        State::from_22(state).map(Replicated)
    }

    fn proposal_from_22(proposal: v22::Proposal) -> Result<Proposal, Undecodable> {
        Proposal::from_22(proposal)
    }
}

#[cfg(test)]
mod tests {
    use format::shape;

    use super::*;

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        type Checkpoint = consensus::Checkpoint<Replicated>;
        shape::check(Checkpoint::FILE);
        shape::check(Checkpoint::PART);
        shape::check(Checkpoint::PROPOSALS);
        shape::check_upgrade::<v22::Checkpoint, _>(v22::VERSION, Checkpoint::FILE);
        shape::check_upgrade::<Vec<v22::Proposal>, _>(v22::VERSION, Checkpoint::PROPOSALS);
    }
}
