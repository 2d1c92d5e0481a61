//! What a log needs to know of the state that it replicates.

use std::fmt::Debug;
use std::ops::Range;
use std::time::Duration;

use format::{Undecodable, v22};
use layout::Snapshot;
use layout::log::ClusterId;
use net::PeerId;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The same calls must give the same state on every voter. A clone must be cheap, since it is made while nothing can be applied.
pub trait StateMachine: Clone + Debug + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Proposal: Serialize + DeserializeOwned + Send + Sync;
    type Receipt: Serialize + DeserializeOwned + Send;
    /// What a voter keeps of the latest changes, for peers that follow it. It is neither stored nor copied to other voters.
    type History: Send;
    type Part: Serialize + DeserializeOwned + Send + 'static;

    /// Called for every entry, in order. Raft's own entries have no proposals. Returns a receipt for each proposal.
    fn apply(&mut self, at: Snapshot, proposals: Vec<Self::Proposal>) -> Vec<Self::Receipt>;

    /// The voters and learners, from the next entry that is applied on.
    fn set_members(&mut self, members: Vec<PeerId>);

    /// One that begins at this state.
    fn new_history(&self) -> Self::History;

    /// Moves the changes since the last call into `history`, or drops them.
    fn take_changes(&mut self, history: Option<&mut Self::History>);

    /// A small core and the rest in parts, each of which is stored or sent before the next is made.
    fn split(self) -> (Self, impl Iterator<Item = Self::Part> + Send);

    /// Gives a core its next part. If another state is in memory, this one should share what it has `like` that.
    fn join(&mut self, part: Self::Part, like: Option<&Self>);

    fn cluster(&self) -> ClusterId;

    /// The snapshots that each recovery passed over, oldest first.
    fn given_up(&self) -> &[Range<Snapshot>];

    /// How often a voter writes its files anew, so that rot in them does not last.
    fn rewrite_period(&self) -> Duration;

    /// The state in a checkpoint of version 22.
    fn from_22(state: v22::State) -> Result<Self, Undecodable>;

    /// A proposal in a log of version 22. It must do to a converted state exactly what it did to the old one.
    fn proposal_from_22(proposal: v22::Proposal) -> Result<Self::Proposal, Undecodable>;
}

/// Joins its proposals end to end.
#[cfg(test)]
#[derive(Clone, Debug, Default, Serialize, serde::Deserialize)]
pub(crate) struct Tape {
    pub snapshot: Snapshot,
    pub text: String,
}

#[cfg(test)]
impl StateMachine for Tape {
    type Proposal = String;
    type Receipt = ();
    type History = ();
    type Part = String;

    fn apply(&mut self, at: Snapshot, proposals: Vec<String>) -> Vec<()> {
        self.snapshot = at;
        proposals.iter().map(|proposal| self.text.push_str(proposal)).collect()
    }

    fn set_members(&mut self, _: Vec<PeerId>) {}

    fn new_history(&self) {}

    fn take_changes(&mut self, _: Option<&mut ()>) {}

    fn split(mut self) -> (Tape, impl Iterator<Item = String> + Send) {
        let text = std::mem::take(&mut self.text);
        let parts = text.as_bytes().chunks(1 << 20).map(|part| String::from_utf8_lossy(part).into_owned());
        (self, Vec::from_iter(parts).into_iter())
    }

    fn join(&mut self, part: String, _: Option<&Tape>) {
        self.text.push_str(&part);
    }

    fn cluster(&self) -> ClusterId {
        ClusterId(0)
    }

    fn given_up(&self) -> &[Range<Snapshot>] {
        &[]
    }

    fn rewrite_period(&self) -> Duration {
        Duration::MAX
    }

    fn from_22(_: v22::State) -> Result<Tape, Undecodable> {
        Err(Undecodable::Version(v22::VERSION))
    }

    fn proposal_from_22(_: v22::Proposal) -> Result<String, Undecodable> {
        Err(Undecodable::Version(v22::VERSION))
    }
}
