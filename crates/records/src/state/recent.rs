//! The outcomes of the latest commits and DDL, so that one delivered twice takes effect once.
//!
//! The memory is bounded, and knows its own limit: a proposal born before something that has been forgotten
//! is neither applied nor refused, since it may be that very thing.

use imbl::{OrdMap, Vector};
use layout::Snapshot;
use serde::{Deserialize, Serialize};

use crate::Outcome;
use crate::command::Receipt;

/// A minute of Larchmont's commits if none named a producer, and 6 s at ten times that.
pub(super) const CAPACITY: usize = 1 << 17;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Recent {
    outcomes: OrdMap<u64, (Snapshot, Outcome)>,
    order: Vector<u64>,
    /// The snapshot of the newest thing forgotten.
    horizon: Snapshot,
}

impl Recent {
    /// What its first delivery was told. `None` if the proposal is certainly new.
    pub fn recall(&self, id: u64, born: Snapshot) -> Option<Receipt> {
        match self.outcomes.get(&id) {
            Some(&(snapshot, outcome)) => Some((snapshot, Some(outcome))),
            None => (born < self.horizon).then_some((self.horizon, None)),
        }
    }

    pub fn remember(&mut self, id: u64, snapshot: Snapshot, outcome: Outcome) {
        self.outcomes.insert(id, (snapshot, outcome));
        self.order.push_back(id);
        if self.order.len() > CAPACITY
            && let Some(oldest) = self.order.pop_front()
            && let Some((snapshot, _)) = self.outcomes.remove(&oldest)
        {
            self.forget_up_to(snapshot);
        }
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn forget_up_to(&mut self, snapshot: Snapshot) {
        self.horizon = self.horizon.max(snapshot);
    }
}
