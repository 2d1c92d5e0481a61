//! Everything above the aggregates, run by DataFusion on one partition, in bounded memory, with no disk.

mod arrange;
mod calls;
mod checked;
mod decorrelate;
mod execute;
mod gaps;
mod guard;
mod joins;
mod keys;
mod pool;
mod reach;
mod series;
mod shape;
mod stable;
mod stage;
mod ties;
mod unnest;
mod window;
mod yields;

use std::collections::BTreeMap;
use std::sync::Arc;

use aggregate::{Finished, Scatter};
use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::Session;
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{LogicalPlan, UserDefinedLogicalNode};
use datafusion::physical_optimizer::{self as physical, PhysicalOptimizerRule};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_planner::{ExtensionPlanner, PhysicalPlanner};
use datafusion::prelude::SessionConfig;

use crate::SqlError;
use crate::algebra::Names;
use crate::context::Operators;
use crate::gather::Leaf;
use crate::typing::Budget;
pub(crate) use checked::is_scalar_operation;
pub(crate) use decorrelate::is_sorted;
pub(crate) use execute::compute;
pub(crate) use gaps::{Buckets, Gaps};
pub(crate) use guard::used_bytes;
pub(crate) use joins::{flatten as flatten_inner_joins, is_inner_join};
use keys::Zeros;
pub(crate) use series::Series;
use stage::Stage;
pub(crate) use stage::{FAILED, defer, true_cause};
pub(crate) use yields::Yield;

/// The result of each gather by its number, or an error that matters only if the result is wanted.
pub(crate) type Gathered = BTreeMap<usize, Result<Finished, SqlError>>;

/// For the sorts, joins and groups of all the queries of which this peer is the root; and for each answer.
const MEMORY_BYTES: usize = 128 << 20;

pub(crate) const ANSWER_ROWS: usize = 1_000_000;
/// For what is computed on the way to an answer: all that a look-up table can hold.
pub(crate) const INNER_ROWS: usize = 16 << 20;

pub(crate) struct Above {
    pub state: SessionState,
    physical_rules: Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>>,
    /// The turn of one of the plans that have been refused memory because of others.
    second_try: tokio::sync::Mutex<()>,
}

impl Above {
    pub fn new() -> Self {
        let mut config =
            SessionConfig::new().with_target_partitions(1).with_create_default_catalog_and_schema(false);
        let options = config.options_mut();
        options.sql_parser.parse_float_as_decimal = true;
        options.sql_parser.map_string_types_to_utf8view = false;
        options.optimizer.enable_dynamic_filter_pushdown = false;
        options.execution.planning_concurrency = 1;
        // The first half of an aggregate would give a state for each row, once it has seen many groups.
        options.execution.skip_partial_aggregation_probe_rows_threshold = usize::MAX;
        // It compares nullability too, which our opaque expressions do not track.
        options.execution.skip_physical_aggregate_schema_check = true;
        let runtime = RuntimeEnvBuilder::new()
            .with_memory_limit(MEMORY_BYTES, 1.0)
            .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled))
            .build_arc()
            .expect("a runtime with no disk has nothing that can fail");
        let state = SessionStateBuilder::new()
            .with_session_id(String::new())
            .with_config(config)
            .with_runtime_env(runtime)
            .with_expr_planners(
                [vec![Arc::new(Operators) as _], SessionStateDefaults::default_expr_planners()].concat(),
            )
            .with_scalar_functions(
                [crate::functions::scalar_functions(), &crate::functions::row_functions()].concat(),
            )
            .with_aggregate_functions(crate::functions::aggregate_functions())
            .with_window_functions(SessionStateDefaults::default_window_functions())
            .with_physical_optimizer_rules(Vec::new())
            .build();
        // Only the rules without which a plan could not run, or not within its memory: an aggregate in two halves would
        // copy all its groups from the first to the second when memory runs out, where one in one piece gives up.
        let physical_rules: Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> = vec![
            Arc::new(physical::join_selection::JoinSelection::new()),
            Arc::new(physical::combine_partial_final_agg::CombinePartialFinalAggregate::new()),
            Arc::new(arrange::Arrange),
        ];
        Self { state, physical_rules, second_try: Default::default() }
    }

    /// Turns a plan whose tables have been cut out into stages that [`Self::execute`] can run.
    pub fn prepare(&self, plan: LogicalPlan) -> Result<Vec<LogicalPlan>> {
        let (names, budget) = (Names::after_binding(), Budget::for_rewriting());
        let settle = |stage| calls::settle_calls(joins::plan_joins(stage, &names)?, &names);
        let stages = match is_pipeline(&plan) {
            true => vec![plan],
            false => unnest::unnest(plan, &names, &budget)?.into_iter().map(settle).collect::<Result<_>>()?,
        };
        let zeros = Zeros::of(&stages);
        let stages = stages.into_iter().map(|stage| stable::keep_ties_in_order(stage, &names, zeros));
        let stages = stages.collect::<Result<Vec<_>>>()?;
        shape::check(&stages)?;
        let finish =
            |operator| checked::check_operator(operator, zeros)?.transform_data(arrange::hide_orders);
        stages.into_iter().map(|stage| Ok(stage.transform_up(finish)?.data)).collect()
    }

    /// The rows of the last stage, or `what` else is asked of it. There may be `most_rows`.
    pub async fn execute(
        &'static self,
        what: Yield,
        stages: &[LogicalPlan],
        gathered: Gathered,
        most_rows: usize,
        scatter: &dyn Scatter,
    ) -> Result<Vec<RecordBatch>, SqlError> {
        let mut leaves = Leaves { gathered, stages: Vec::new(), zeros: Zeros::of(stages) };
        let mut room = MEMORY_BYTES;
        for (number, stage) in stages.iter().enumerate() {
            let (rows, what) = match number + 1 == stages.len() {
                true => (most_rows, what.clone()),
                false => (INNER_ROWS, what.of_earlier_stages()),
            };
            let (inputs, asked) = (Arc::new(leaves.clone()), execute::Room { what, rows, bytes: room });
            let rows = defer(self.run(stage, inputs, asked, scatter).await)?;
            room -= rows.iter().flatten().map(used_bytes).sum::<Result<usize>>()?;
            leaves.stages.push(rows);
        }
        let last = leaves.stages.pop().expect("a plan has a stage");
        last.map_err(|error| true_cause(error, leaves.stages.iter().filter_map(|rows| rows.as_ref().err())))
    }
}

/// Whether the plan is one straight line of operators that run as they are written, as most are.
fn is_pipeline(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{EmptyRelation, Extension, Filter, Limit, Projection, Sort};
    let walk = plan.apply_with_subqueries(|node| match node {
        _ if Gaps::of(node).is_some() => Ok(TreeNodeRecursion::Stop),
        Extension(_) | EmptyRelation(_) | Filter(_) | Limit(_) | Projection(_) | Sort(_) => {
            Ok(TreeNodeRecursion::Continue)
        }
        _ => Ok(TreeNodeRecursion::Stop),
    });
    matches!(walk, Ok(TreeNodeRecursion::Continue))
}

/// Puts the result of each gather, and of each earlier stage, where its leaf is.
#[derive(Clone)]
struct Leaves {
    gathered: Gathered,
    stages: Vec<Result<Vec<RecordBatch>, SqlError>>,
    zeros: Zeros,
}

#[async_trait]
impl ExtensionPlanner for Leaves {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Arc<dyn ExecutionPlan>],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let schema = node.schema().inner();
        let batches = if let Some(Leaf(gather)) = node.as_any().downcast_ref() {
            let finished = self.gathered[&gather.number].as_ref().map_err(SqlError::clone)?;
            let zeros = if gather.has_stored_doubles { self.zeros } else { Zeros::One };
            vec![batch(schema, &finished.columns, finished.rows, zeros)?]
        } else if let Some(stage) = node.as_any().downcast_ref::<Stage>() {
            let batches = stage.rows(&self.stages[stage.number])?.into_iter();
            batches
                .map(|rows| batch(schema, rows.columns(), rows.num_rows(), self.zeros))
                .collect::<Result<_>>()?
        } else if let Some(Series { zone, .. }) = node.as_any().downcast_ref() {
            let zone = zone.as_deref().map(str::parse).transpose().map_err(SqlError::from)?;
            return Ok(Some(series::SeriesExec::over(inputs[0].clone(), zone)));
        } else if let Some(gaps) = node.as_any().downcast_ref::<Gaps>() {
            return Ok(Some(gaps.operator(inputs[0].clone())));
        } else if node.as_any().is::<arrange::Hidden>() {
            return Ok(Some(arrange::Plain::over(inputs[0].clone())));
        } else {
            return Ok(None);
        };
        Ok(Some(MemorySourceConfig::try_new_exec(&[batches], schema.clone(), None)?))
    }
}

fn batch(schema: &SchemaRef, columns: &[ArrayRef], rows: usize, zeros: Zeros) -> Result<RecordBatch> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let columns = columns.iter().zip(schema.fields()).map(|(array, field)| match field.data_type() {
        // The peers have held it as a boolean.
        ty if ty.is_null() => Ok(new_null_array(ty, rows)),
        ty => zeros.apply(cast_with_options(array, ty, &strict)?),
    });
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)?)
}
