//! Runs a plan of DataFusion's on the compute pool, in batches as long as its rows' width allows.
//!
//! Its inputs are in memory and it changes nothing, so it can be run again from the start.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use aggregate::Scatter;
use arrow::array::RecordBatch;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};
use futures::channel::oneshot;
use futures::{FutureExt, TryStreamExt};
use host::Priority;
use tokio::time::{sleep, timeout};

use super::guard::{Limits, oversized, used_bytes};
use super::pool::QueryPool;
use super::{ANSWER_ROWS, Above, MEMORY_BYTES, Yield, is_pipeline, shape};
use crate::SqlError;
use crate::typing::text_bytes;

/// Tried in turn.
const BATCH_ROWS: [usize; 5] = [8192, 1024, 128, 16, 1];

/// Many long answers may grow at once, so each asks for this much room after every batch. One that has grown very large
/// asks no more: it may fill the peer by itself, and would then be refused however idle that was.
const STEP_BYTES: usize = 8 << 20;

/// A plan that waits keeps its inputs.
const WAIT_FOR_TURN: Duration = Duration::from_secs(10);
/// For the plans that are still at their first try.
const WAIT_FOR_OTHERS: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(10);

/// The room that work needs before its next turn.
type Wanted = Arc<AtomicUsize>;

/// Plans the operators that read what has been computed already.
pub(super) type Inputs = Arc<dyn ExtensionPlanner + Send + Sync>;

/// What a plan is to give, and how much it may.
#[derive(Clone)]
pub(super) struct Room {
    pub what: Yield,
    pub rows: usize,
    pub bytes: usize,
}

impl Above {
    /// Plans that grow side by side run out of memory at the same moment, and all give theirs back. So they try again
    /// one at a time. Every wait ends, in [`SqlError::Aborted`] at the worst.
    pub(super) async fn run(
        &'static self,
        plan: &LogicalPlan,
        inputs: Inputs,
        room: Room,
        scatter: &dyn Scatter,
    ) -> Result<Vec<RecordBatch>, SqlError> {
        let outcome = self.run_once(plan, inputs.clone(), room.clone(), scatter).await?;
        if outcome.as_ref().err() != Some(&SqlError::Aborted) {
            return outcome;
        }
        let _turn = timeout(WAIT_FOR_TURN, self.second_try.lock()).await.map_err(|_| SqlError::Aborted)?;
        let others_end = async {
            while self.state.runtime_env().memory_pool.reserved() > STEP_BYTES {
                sleep(POLL).await;
            }
        };
        _ = timeout(WAIT_FOR_OTHERS, others_end).await;
        self.run_once(plan, inputs, room, scatter).await?
    }

    /// The outer error is the scatter's, which has given up.
    async fn run_once(
        &'static self,
        plan: &LogicalPlan,
        inputs: Inputs,
        room: Room,
        scatter: &dyn Scatter,
    ) -> Result<Result<Vec<RecordBatch>, SqlError>, SqlError> {
        for batch_rows in BATCH_ROWS {
            let wanted = Wanted::default();
            let attempt =
                self.attempt(plan.clone(), inputs.clone(), room.clone(), batch_rows, wanted.clone());
            match in_turns(scatter, attempt, &wanted).await? {
                Err(error) if error == oversized() => {}
                settled => return Ok(settled),
            }
        }
        Ok(Err(oversized()))
    }

    async fn attempt(
        &self,
        plan: LogicalPlan,
        inputs: Inputs,
        room: Room,
        batch_rows: usize,
        wanted: Wanted,
    ) -> Result<Vec<RecordBatch>, SqlError> {
        let limits = Limits::new(batch_rows, constant_bytes(&plan)?);
        let for_operators = host::reserve(shape::bytes(&plan))?;
        let planner = DefaultPhysicalPlanner::with_extension_planners(vec![inputs]);
        let mut operators = planner.create_physical_plan(&plan, &self.state).await?;
        if !is_pipeline(&plan) {
            operators = room.what.before_rules(operators)?;
            for rule in &self.physical_rules {
                operators = rule.optimize(operators, self.state.config_options())?;
            }
            operators = room.what.after_rules(operators)?;
        }
        let pool = QueryPool::within(self.state.runtime_env().memory_pool.clone());
        let blame =
            |error| if pool.are_others_to_blame() { SqlError::Aborted } else { SqlError::from(error) };
        let mut stream =
            limits.guard(operators)?.execute(0, self.task(batch_rows, pool.clone())).map_err(blame)?;
        drop(for_operators);
        let (mut batches, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while let Some(batch) = stream.try_next().await.map_err(blame)? {
            (rows, bytes) = (rows + batch.num_rows(), bytes + used_bytes(&batch)?);
            if rows > room.rows || bytes > room.bytes {
                return Err(SqlError::TooLarge(match room.rows {
                    ANSWER_ROWS => "the answer has more than a million rows or 128 MiB; add a LIMIT".into(),
                    most => format!(
                        "a subquery or a joined table has more than {most} rows or 128 MiB; narrow it"
                    ),
                }));
            }
            batches.push(batch);
            if bytes >= STEP_BYTES / 2 && bytes + pool.reserved() <= MEMORY_BYTES / 2 {
                wanted.store(STEP_BYTES, Relaxed);
                futures::pending!();
            }
        }
        Ok(batches)
    }

    /// It needs no functions, since the operators have theirs.
    fn task(&self, batch_rows: usize, pool: Arc<QueryPool>) -> Arc<TaskContext> {
        let config = self.state.config().clone().with_batch_size(batch_rows);
        let runtime =
            Arc::new(RuntimeEnv { memory_pool: pool, ..RuntimeEnv::clone(self.state.runtime_env()) });
        let (scalar, higher_order, aggregate, window) = Default::default();
        Arc::new(TaskContext::new(
            None,
            String::new(),
            config,
            scalar,
            higher_order,
            aggregate,
            window,
            runtime,
        ))
    }
}

/// Those inside a [checked](super::checked) expression are not seen, and are its own concern.
fn constant_bytes(plan: &LogicalPlan) -> Result<usize, SqlError> {
    let mut bytes = 0;
    plan.apply_with_subqueries(|operator| {
        operator.apply_expressions(|expr| {
            expr.apply(|node| {
                bytes += text_bytes(node);
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(bytes)
}

/// Does `work` on the compute pool, where it holds up no ping, and where checkpoints can stop it.
pub(crate) async fn compute<T: Send + 'static>(
    scatter: &dyn Scatter,
    priority: Priority,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (done, outcome) = oneshot::channel();
    scatter.compute(priority, Box::new(move || drop(done.send(work())))).await;
    outcome.await.expect("the work has been done")
}

/// The future waits for nothing, so it is pending only to let others have a turn. Most need just one.
async fn in_turns<T: Send + 'static>(
    scatter: &dyn Scatter,
    work: impl Future<Output = T> + Send + 'static,
    wanted: &AtomicUsize,
) -> Result<T, SqlError> {
    let (mut work, mut priority) = (work.boxed(), Priority::Urgent);
    loop {
        let turn = move || match work.poll_unpin(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(value) => Ok(value),
            Poll::Pending => Err(work),
        };
        match compute(scatter, priority, turn).await {
            Ok(value) => return Ok(value),
            Err(unfinished) => (work, priority) = (unfinished, Priority::Normal),
        }
        scatter.make_room(wanted.swap(0, Relaxed))?;
        // A scatter may compute on the caller's thread. DataFusion then goes on only once the task has yielded.
        tokio::task::yield_now().await;
    }
}
