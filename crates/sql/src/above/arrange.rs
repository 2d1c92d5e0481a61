//! Gives each operator its input in one partition, and sorted as it requires.
//!
//! DataFusion's rule for this reasons about which columns are equal or constant, to save sorts. On plans with windows
//! and unions that reasoning contradicts itself. So an operator that cares about order is told nothing of its input,
//! and gets a sort of its own.

use std::fmt;
use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{EquivalenceProperties, LexOrdering, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties,
    Partitioning, PlanProperties, ReplaceChildrenOptions,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::gaps::GapsExec;
use super::window;

type Operator = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub(super) struct Arrange;

impl PhysicalOptimizerRule for Arrange {
    fn optimize(&self, plan: Operator, _: &ConfigOptions) -> Result<Operator> {
        Ok(plan.transform_up(|operator| arrange(operator).map(Transformed::yes))?.data)
    }

    fn name(&self) -> &str {
        "arrange"
    }

    fn schema_check(&self) -> bool {
        false
    }
}

fn arrange(mut operator: Operator) -> Result<Operator> {
    let is_window = operator.name().ends_with("WindowAggExec");
    // One that needs an order of its own gets its sort.
    if let Some(aggregate) = operator.downcast_ref::<AggregateExec>()
        && has_filled_gaps(aggregate.input())
        && aggregate.aggr_expr().iter().all(|call| call.order_bys().is_empty())
    {
        return Ok(operator);
    }
    if is_window || operator.is::<SortExec>() || operator.is::<AggregateExec>() || operator.is::<GapsExec>() {
        let recompute = || ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute);
        let input = Plain::over(operator.children()[0].clone());
        operator = operator.replace_children(vec![input.clone()], recompute())?;
        if let Some(order) = operator.required_input_ordering().remove(0) {
            let mut order = LexOrdering::from(order.into_single());
            if !is_window || window::heeds_ties(&operator) {
                // Rows come in another order by ranges, and a sort keeps none among those that tie.
                let schema = input.schema();
                let columns = schema.fields().iter().enumerate().filter(|(_, it)| !it.data_type().is_null());
                let columns = columns.map(|(place, field)| Arc::new(Column::new(field.name(), place)) as _);
                order.extend(columns.map(PhysicalSortExpr::new_default));
            }
            let sorted = Arc::new(SortExec::new(order, input));
            operator = operator.replace_children(vec![sorted], recompute())?;
        }
    }
    Ok(if operator.output_partitioning().partition_count() == 1 { operator } else { Plain::over(operator) })
}

/// The one order that an aggregate is told of. It comes from no reasoning, and saves holding all the filled rows at once.
fn has_filled_gaps(rows: &Operator) -> bool {
    rows.is::<GapsExec>()
        || (rows.is::<ProjectionExec>() || rows.is::<FilterExec>()) && has_filled_gaps(rows.children()[0])
}

/// Likewise for the inputs of a union, but before its operator is made. Finding the orders that they have in common
/// takes time and memory that double with each sorted column.
pub(super) fn hide_orders(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Union(union) = &mut plan else { return Ok(Transformed::no(plan)) };
    for input in &mut union.inputs {
        *input = Arc::new(LogicalPlan::Extension(Extension { node: Arc::new(Hidden(input.clone())) }));
    }
    Ok(Transformed::yes(plan))
}

/// It becomes a [`Plain`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Hash)]
pub(super) struct Hidden(Arc<LogicalPlan>);

impl UserDefinedLogicalNodeCore for Hidden {
    fn name(&self) -> &str {
        "Hidden"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.0]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.0.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Hidden")
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Self(Arc::new(inputs.swap_remove(0))))
    }
}

/// Its input's partitions, one after the other, with nothing known of their rows.
#[derive(Debug)]
pub(super) struct Plain {
    input: Operator,
    properties: Arc<PlanProperties>,
}

impl Plain {
    pub fn over(input: Operator) -> Operator {
        let (unknown, one) =
            (EquivalenceProperties::new(input.schema()), Partitioning::UnknownPartitioning(1));
        let properties =
            Arc::new(PlanProperties::new(unknown, one, input.pipeline_behavior(), input.boundedness()));
        Arc::new(Self { input, properties })
    }
}

impl DisplayAs for Plain {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Plain {
    fn name(&self) -> &str {
        "Plain"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Operator>) -> Result<Operator> {
        Ok(Self::over(children.remove(0)))
    }

    fn execute(&self, _: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let input = self.input.clone();
        let partitions = stream::iter(0..input.output_partitioning().partition_count());
        let batches = partitions.map(move |partition| input.execute(partition, task.clone())).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
