//! What a relay works out before it calls anybody: the parts of a round, their steps, and their stripes.
//!
//! That grows with the job, with the table's stripes, and with both multiplied. So only a small round is prepared on the I/O
//! thread, in haste. Any other is prepared on the pool, where it ends with its query.

use std::sync::Arc;

use catalog::View;
use host::Priority;
use layout::Table;

use super::Sought;
use super::times::TimeFilters;
use crate::Node;
use crate::error::{Failure, unable};
use crate::plan::{Bounds, Needs, Steps, fits};
use crate::protocol::Round;
use crate::rollups::Candidate;

/// A job with more bytes of expressions might hold the I/O thread for long between two checkpoints.
const SMALL_JOB: usize = 64 << 10;
/// Trying more bytes of filters than this, over all stripes together, is no short work. It queues with the query's scans.
const FEW_TRIALS: usize = 256 << 20;

/// What a job needs, whichever stripes it reads.
pub(super) struct Plan {
    pub bounds: Bounds,
    pub rollups: Vec<Candidate>,
    pub steps: [Vec<Steps>; 2],
}

pub(super) struct Part {
    pub round: Round,
    pub plan: Plan,
    pub sought: Sought,
}

/// Why a round was not prepared.
pub(super) enum Unprepared {
    TooManyTrials,
    Failed(Failure),
}

impl From<host::Stop> for Unprepared {
    fn from(_: host::Stop) -> Self {
        Self::Failed(Failure::Unable)
    }
}

impl Plan {
    pub fn of(round: &Round, view: &View, table: &Table) -> Plan {
        let steps = |hourly| Steps::of_parts(&round.job, Needs { schema: &table.schema, hourly });
        Plan {
            bounds: round.bounds(table),
            rollups: Candidate::all(view, table, round),
            steps: [false, true].map(steps),
        }
    }
}

impl Round {
    pub(super) async fn prepare(
        &self,
        node: &Node,
        view: &Arc<View>,
        table: &Arc<Table>,
    ) -> Result<Vec<Part>, Failure> {
        let work = |most_trials| {
            let (round, view, table) = (self.clone(), view.clone(), table.clone());
            move || round.parts(&view, &table, most_trials)
        };
        let mut parts = match self.job.expressions().map(|it| it.bytes()).sum::<usize>() <= SMALL_JOB {
            true => node.host.compute_small(work(FEW_TRIALS)).await,
            false => node.host.compute(Priority::Urgent, work(FEW_TRIALS)).await,
        };
        if matches!(parts, Err(Unprepared::TooManyTrials)) {
            parts = node.host.compute(Priority::Scan(self.origin.claim), work(usize::MAX)).await;
        }
        parts.map_err(|why| if let Unprepared::Failed(failure) = why { failure } else { Failure::Unable })
    }

    fn parts(&self, view: &Arc<View>, table: &Table, most_trials: usize) -> Result<Vec<Part>, Unprepared> {
        if view.has_lost(self.altered) || !fits(table, self.job.expressions(), &self.job.ranges) {
            return Err(Unprepared::Failed(unable("a job does not fit its table")));
        }
        let part = |round: Round| {
            let round = round.by_buckets(view, table);
            let plan = Plan::of(&round, view, table);
            // Those two cut their work short if it is to stop.
            host::checkpoint(0)?;
            let filters = TimeFilters::of(&round.job, table.schema.time());
            let sought = Sought::new(view, &round, plan.bounds.time, &filters, most_trials)?;
            Ok(Part { round, plan, sought })
        };
        self.retained(view, table).map_err(Unprepared::Failed)?.into_iter().map(part).collect()
    }
}
