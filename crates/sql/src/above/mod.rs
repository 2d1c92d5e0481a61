//! Everything above the aggregates, run by DataFusion on one partition, in bounded memory, with no disk.

mod arrange;
mod calls;
mod checked;
mod decorrelate;
mod joins;
mod keys;
mod stage;
mod unnest;

use std::collections::BTreeMap;
use std::sync::Arc;

use aggregate::{Finished, Scatter};
use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::{CastOptions, cast_with_options, take_record_batch};
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::Session;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults, TaskContext};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{LogicalPlan, UserDefinedLogicalNode};
use datafusion::physical_optimizer::{self as physical, PhysicalOptimizerRule};
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};
use datafusion::prelude::SessionConfig;
use futures::TryStreamExt;

use crate::SqlError;
use crate::algebra::Names;
use crate::context::Operators;
use crate::gather::Leaf;
use crate::typing::Label;
pub(crate) use checked::is_scalar_operation;
use stage::Stage;

const MAX_ROWS: usize = 1_000_000;
/// For the sorts, joins and groups of all the queries of which this peer is the root; and for each answer.
const MEMORY_BYTES: usize = 128 << 20;
const BATCH_ROWS: u32 = 8192;

pub(crate) struct Above {
    pub state: SessionState,
    task: Arc<TaskContext>,
    physical_rules: Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>>,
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
            .with_scalar_functions([aggregate::functions(), &[Arc::new(Label::new().into())]].concat())
            .with_aggregate_functions(crate::functions::aggregate_functions())
            .with_window_functions(SessionStateDefaults::default_window_functions())
            .with_physical_optimizer_rules(Vec::new())
            .build();
        // Only the rules without which a plan could not run.
        let physical_rules: Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> =
            vec![Arc::new(physical::join_selection::JoinSelection::new()), Arc::new(arrange::Arrange)];
        Self { task: state.task_ctx(), state, physical_rules }
    }

    /// Turns a plan whose tables have been cut out into stages that [`Self::execute`] can run.
    pub fn prepare(&self, plan: LogicalPlan) -> Result<Vec<LogicalPlan>> {
        let names = Names::after_binding();
        let settle = |stage| calls::settle_calls(joins::plan_joins(stage, &names)?, &names);
        let stages = match is_pipeline(&plan) {
            true => vec![plan],
            false => unnest::unnest(plan, &names)?.into_iter().map(settle).collect::<Result<_>>()?,
        };
        stages.into_iter().map(|stage| Ok(stage.transform_up(checked::check_operator)?.data)).collect()
    }

    /// The rows of the last stage.
    pub async fn execute(
        &self,
        stages: &[LogicalPlan],
        gathered: BTreeMap<usize, Finished>,
        scatter: &dyn Scatter,
    ) -> Result<Vec<RecordBatch>, SqlError> {
        // A copy in batches, and another for a sort or a join.
        let columns = gathered.values().flat_map(|finished| &finished.columns);
        scatter.make_room(2 * columns.map(|column| column.get_buffer_memory_size()).sum::<usize>())?;
        let (mut leaves, mut bytes) = (Leaves { gathered, stages: Vec::new() }, 0);
        for stage in stages {
            let rows = self.execute_stage(stage, leaves.clone(), &mut bytes, scatter).await?;
            leaves.stages.push(rows);
        }
        Ok(leaves.stages.pop().unwrap_or_default())
    }

    /// `bytes` counts what all stages so far have given.
    async fn execute_stage(
        &self,
        plan: &LogicalPlan,
        leaves: Leaves,
        bytes: &mut usize,
        scatter: &dyn Scatter,
    ) -> Result<Vec<RecordBatch>, SqlError> {
        let planner = DefaultPhysicalPlanner::with_extension_planners(vec![Arc::new(leaves)]);
        let mut operators = planner.create_physical_plan(plan, &self.state).await?;
        if !is_pipeline(plan) {
            for rule in &self.physical_rules {
                operators = rule.optimize(operators, self.state.config_options())?;
            }
            operators = yield_after_joins(operators)?;
        }
        let mut stream = execute_stream(operators, self.task.clone())?;
        let (mut batches, mut rows) = (Vec::new(), 0);
        while let Some(batch) = stream.try_next().await? {
            rows += batch.num_rows();
            for column in batch.columns() {
                *bytes += column.to_data().get_slice_memory_size()?;
            }
            if rows > MAX_ROWS || *bytes > MEMORY_BYTES {
                return Err(SqlError::TooLarge(
                    "the answer has more than a million rows or 128 MiB; add a LIMIT".into(),
                ));
            }
            scatter.make_room(*bytes / 4)?;
            batches.push(batch);
        }
        Ok(batches)
    }
}

/// A join can produce rows for minutes without reading any. It must yield, or no timeout could stop it.
fn yield_after_joins(operators: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    // Each takes one of a task's 128 turns on the way down. With none left at the leaves, nothing would ever run.
    const MAX_JOINS: usize = 100;
    let mut joins = 0;
    let yielding = operators.transform_up(|operator| {
        if operator.children().len() < 2 {
            return Ok(Transformed::no(operator));
        }
        joins += 1;
        Ok(Transformed::yes(Arc::new(CooperativeExec::new(operator))))
    })?;
    if joins > MAX_JOINS { Err(SqlError::too_complex().into()) } else { Ok(yielding.data) }
}

/// Whether the plan is one straight line of operators that run as they are written, as most are.
fn is_pipeline(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{EmptyRelation, Extension, Filter, Limit, Projection, Sort};
    let walk = plan.apply_with_subqueries(|node| match node {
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
    gathered: BTreeMap<usize, Finished>,
    stages: Vec<Vec<RecordBatch>>,
}

#[async_trait]
impl ExtensionPlanner for Leaves {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        _: &[Arc<dyn ExecutionPlan>],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let schema = node.schema().inner();
        let batches = if let Some(Leaf(gather)) = node.as_any().downcast_ref() {
            let Finished { rows, ref columns, .. } = self.gathered[&gather.number];
            split(batch(schema, columns, rows)?)?
        } else if let Some(stage) = node.as_any().downcast_ref::<Stage>() {
            let batches = self.stages[stage.number].iter();
            batches.map(|rows| batch(schema, rows.columns(), rows.num_rows())).collect::<Result<_>>()?
        } else {
            return Ok(None);
        };
        Ok(Some(MemorySourceConfig::try_new_exec(&[batches], schema.clone(), None)?))
    }
}

fn batch(schema: &SchemaRef, columns: &[ArrayRef], rows: usize) -> Result<RecordBatch> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let columns = columns
        .iter()
        .zip(schema.fields())
        .map(|(array, field)| keys::canonical(cast_with_options(array, field.data_type(), &strict)?));
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)?)
}

/// Copies, not slices: DataFusion charges an operator for the whole of every buffer that a slice points into.
fn split(all: RecordBatch) -> Result<Vec<RecordBatch>> {
    if all.num_rows() <= BATCH_ROWS as usize {
        return Ok(vec![all]);
    }
    let rows = all.num_rows() as u32;
    let part =
        |start| take_record_batch(&all, &UInt32Array::from_iter_values(start..rows.min(start + BATCH_ROWS)));
    Ok((0..rows).step_by(BATCH_ROWS as usize).map(part).collect::<Result<_, _>>()?)
}
