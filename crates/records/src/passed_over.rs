//! The stripes that a rollup cannot hold, such as those with one sender's garbage. See `journal/passing-over.md`.
//!
//! The list only keeps builders from trying them again. No answer depends on it: a query reads every stripe that no build covers.
//!
//! A cell's records keep the shape that version 3 released, so the list is stored as a chain of one build without sheets,
//! under an id that no rollup has.

use std::sync::Arc;

use layout::{Digest, GroupId, Snapshot, StripeId, Summary};
use net::PeerId;

use crate::{Build, BuildId, Rechain, Rollup, RollupId, Run, View, runs};

impl RollupId {
    /// Ids are serial numbers, and never reach this bit.
    fn of_list(self) -> RollupId {
        RollupId(self.0 | 1 << 63)
    }
}

impl View {
    /// In order.
    pub(crate) fn passed_runs(&self, rollup: RollupId) -> &[Run] {
        self.chain(rollup.of_list()).first().map_or(&[], |list| &list.runs)
    }

    /// How many of this cell's stripes the rollup has passed over.
    pub fn passed_over(&self, rollup: &Rollup) -> usize {
        self.passed_runs(rollup.id).iter().map(|run| self.count_among(rollup.table, run.ids())).sum()
    }

    /// It differs each time that the rollup's chain changes at its end, or a stripe is passed over.
    pub fn progress_of(&self, rollup: RollupId) -> [Option<BuildId>; 2] {
        [rollup, rollup.of_list()].map(|id| self.chain(id).last().map(|build| build.id))
    }

    /// Adds a stripe that is not listed yet, and forgets those that are gone.
    pub(crate) fn list_as_passed(&self, rollup: &Rollup, stripe: StripeId) -> Rechain {
        let left =
            self.passed_runs(rollup.id).iter().filter(|run| self.count_among(rollup.table, run.ids()) > 0);
        let runs = self.join_runs(rollup.table, runs::sorted(left.chain([&Run::from(stripe)])), &[]);
        let list = Build {
            id: BuildId(stripe.0),
            builder: PeerId(0),
            runs,
            stripes: 0,
            summary: Summary::default(),
            last: Snapshot(0),
            sheets: Vec::new(),
            trimmed: false,
        };
        self.replace_list(rollup.id, Some(Arc::new(list)))
    }

    /// `None` if the rollup has passed over nothing in this cell.
    pub(crate) fn forget_passed(&self, rollup: RollupId) -> Option<Rechain> {
        (!self.passed_runs(rollup).is_empty()).then(|| self.replace_list(rollup, None))
    }

    fn replace_list(&self, rollup: RollupId, build: Option<Arc<Build>>) -> Rechain {
        let (rollup, group) = (rollup.of_list(), GroupId(self.cell.id(0)));
        let replace = 0..self.chain(rollup).len();
        Rechain { group, rollup, seen: self.snapshot, digest: Digest::EMPTY, replace, build }
    }
}
