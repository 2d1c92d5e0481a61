//! Changes a plan's operators for a run on one [range](crate::ranges) of groups, or on what such runs gave.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, internal_err};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ChildrenPropertiesMode, ExecutionPlan, ReplaceChildrenOptions};

type Operator = Arc<dyn ExecutionPlan>;

/// What a plan is to give. For the last three, it must end in an aggregate.
#[derive(Clone)]
pub(crate) enum Yield {
    Rows,
    /// Likewise, but what it makes of rows that tie does not depend on their order, nor on which others there are.
    RowsOfRange,
    /// The keys and the states of the aggregate.
    States,
    /// These states, merged.
    StatesOf(Vec<RecordBatch>),
    /// The rows that these states make.
    RowsOf(Vec<RecordBatch>),
}

impl Yield {
    /// What the stages before the last are to give.
    pub(super) fn of_earlier_stages(&self) -> Self {
        if matches!(self, Self::Rows) { Self::Rows } else { Self::RowsOfRange }
    }

    /// While each aggregate is still in two halves, of which the first gives states and the second takes them.
    pub(super) fn before_rules(&self, plan: Operator) -> Result<Operator> {
        if matches!(self, Self::Rows | Self::RowsOfRange) {
            return Ok(plan);
        }
        let over = |input| {
            let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute);
            plan.clone().replace_children(vec![input], options)
        };
        let Some(second) = plan.downcast_ref::<AggregateExec>() else {
            let [input] = plan.children()[..] else { return internal_err!("the plan ends in no aggregate") };
            let input = self.before_rules(input.clone())?;
            return if matches!(self, Self::RowsOf(_)) { over(input) } else { Ok(input) };
        };
        let (Self::StatesOf(states) | Self::RowsOf(states)) = self else { return Ok(second.input().clone()) };
        let schema = second.input().schema();
        let states =
            states.iter().map(|batch| RecordBatch::try_new(schema.clone(), batch.columns().to_vec()));
        let states: Operator =
            MemorySourceConfig::try_new_exec(&[states.collect::<Result<_, _>>()?], schema, None)?;
        if matches!(self, Self::RowsOf(_)) {
            return over(states);
        }
        let (keys, calls, filters) = (second.group_expr().clone(), second.aggr_expr(), second.filter_expr());
        let mode = AggregateMode::PartialReduce;
        Ok(Arc::new(AggregateExec::try_new(
            mode,
            keys,
            calls.into(),
            filters.into(),
            states,
            second.input_schema(),
        )?))
    }

    /// Once all sorts are in place, has each sort by all its other columns too.
    pub(super) fn after_rules(&self, plan: Operator) -> Result<Operator> {
        if matches!(self, Self::Rows) {
            return Ok(plan);
        }
        let settled = plan.transform_up(|operator| {
            let Some(sort) = operator.downcast_ref::<SortExec>() else {
                return Ok(Transformed::no(operator));
            };
            let (mut order, schema) = (sort.expr().clone(), sort.input().schema());
            let columns =
                schema.fields().iter().enumerate().filter(|(_, field)| !field.data_type().is_null());
            order.extend(columns.map(|(place, field)| {
                PhysicalSortExpr::new_default(Arc::new(Column::new(field.name(), place))).nulls_last()
            }));
            let sort = SortExec::new(order, sort.input().clone()).with_fetch(sort.fetch());
            Ok(Transformed::yes(Arc::new(sort) as Operator))
        })?;
        Ok(settled.data)
    }
}
