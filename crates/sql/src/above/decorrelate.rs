//! Runs a correlated subquery for all outer rows at once.
//!
//! The *domain* is the distinct values of the outer columns that the subquery reads. Each operator is rewritten to
//! carry those values as keys, and to keep rows with different keys apart. So the rows with one key are exactly what
//! the subquery gives for those values, whatever it does with them. The method is Neumann and Kemper's, from
//! "Unnesting Arbitrary Queries".

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, FetchType, Join, JoinType, Limit, LogicalPlan, Operator,
    SkipType, Sort, SortExpr, Window, binary_expr, cast, lit, when,
};

use super::Series;
use super::stage::Stage;
use crate::SqlError;
use crate::algebra::{self, Names, columns, outer_columns};

/// A plan that has its own columns, and a key for each of the domain's.
pub(super) struct Keyed {
    pub plan: LogicalPlan,
    pub keys: Vec<Expr>,
    /// The order of each key's rows, if they have been sorted. It reads further columns, which are carried along for it.
    pub order: Vec<SortExpr>,
}

impl Keyed {
    pub fn new(plan: LogicalPlan, keys: Vec<Expr>) -> Self {
        Self { plan, keys, order: Vec::new() }
    }
}

pub(super) struct Domain<'a> {
    /// Its columns are named as the outer ones are.
    pub values: Stage,
    pub names: &'a Names,
}

/// Tests that two rows have the same keys. NULL is a value like any other.
pub(super) fn same_keys(left: &[Expr], right: &[Expr]) -> Vec<Expr> {
    let same =
        |(left, right): (&Expr, &Expr)| binary_expr(left.clone(), Operator::IsNotDistinctFrom, right.clone());
    left.iter().zip(right).map(same).collect()
}

fn either(first: Expr, second: Expr) -> Result<Expr> {
    when(first.clone().is_not_null(), first).otherwise(second)
}

/// Whether the plan's rows come in the order of an `ORDER BY`.
pub(crate) fn is_sorted(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Limit(_) => {
            is_sorted(plan.inputs()[0])
        }
        _ => matches!(plan, LogicalPlan::Sort(_)),
    }
}

/// Whether the call has no order of its own, and would not tell rows apart that are given one.
fn takes_any_order(call: &Expr) -> bool {
    matches!(call.clone().unalias(), Expr::WindowFunction(call) if call.params.order_by.is_empty()
        && !matches!(call.fun.name(), "rank" | "dense_rank" | "percent_rank" | "cume_dist"))
}

impl Domain<'_> {
    pub fn push_into(&self, plan: &LogicalPlan) -> Result<Keyed> {
        match plan {
            _ if outer_columns(plan).is_empty() => self.beside(plan),
            LogicalPlan::Join(join) => self.join(join),
            LogicalPlan::Union(union) => self.union(&union.inputs),
            _ => self.unary(plan, self.push_into(plan.inputs()[0])?),
        }
    }

    fn read(&self) -> Result<Keyed> {
        let plan = self.values.renamed(self.names)?.read();
        Ok(Keyed { keys: columns(&plan), plan, order: Vec::new() })
    }

    /// A plan that is not correlated gives the same rows for every key. An equality above makes this a hash join.
    fn beside(&self, plan: &LogicalPlan) -> Result<Keyed> {
        let (Keyed { plan: values, keys, mut order }, mut plan) = (self.read()?, plan.clone());
        if is_sorted(&plan) {
            let (call, number) = self.names.define("", algebra::row_number(Vec::new(), Vec::new()));
            (plan, order) = (algebra::window(plan, vec![call])?, vec![number.sort(true, false)]);
        }
        Ok(Keyed { plan: algebra::join(values, JoinType::Inner, plan, Vec::new())?, keys, order })
    }

    fn outer_to(&self, keys: &[Expr]) -> BTreeMap<Column, Column> {
        self.values
            .schema
            .columns()
            .into_iter()
            .zip(keys.iter().filter_map(Expr::try_as_col).cloned())
            .collect()
    }

    /// Makes expressions read the keys in place of the outer columns.
    fn localise(&self, exprs: impl IntoIterator<Item = Expr>, keys: &[Expr]) -> Result<Vec<Expr>> {
        let to = self.outer_to(keys);
        let local = |node| match node {
            Expr::OuterReferenceColumn(_, outer) => Ok(Transformed::yes(to[&outer].clone().into())),
            other => algebra::redirect_subquery(other, &to).map(Transformed::yes),
        };
        exprs.into_iter().map(|expr| Ok(expr.transform_up(local)?.data)).collect()
    }

    // Apart from `push_into`, so that its large frame is not on the stack once for each operator.
    #[inline(never)]
    fn unary(&self, operator: &LogicalPlan, Keyed { plan: input, keys, mut order }: Keyed) -> Result<Keyed> {
        let local = || self.localise(operator.expressions(), &keys);
        let plan = match operator {
            LogicalPlan::Projection(_) => {
                let carried = order.iter().map(|key| key.expr.clone()).collect();
                algebra::project(input, [local()?, keys.clone(), carried].concat())?
            }
            LogicalPlan::Filter(_) => algebra::filter(input, local()?)?,
            LogicalPlan::Distinct(Distinct::All(_)) => {
                order.clear();
                let shown = algebra::project(input, [columns(operator), keys.clone()].concat())?;
                LogicalPlan::Distinct(Distinct::All(Arc::new(shown)))
            }
            LogicalPlan::Aggregate(aggregate) if order.is_empty() => {
                return self.aggregate(aggregate, input, keys);
            }
            // `string_agg` takes its rows as they come.
            LogicalPlan::Aggregate(aggregate) => {
                let sorted = LogicalPlan::Sort(Sort { expr: order, input: Arc::new(input), fetch: None });
                return self.aggregate(aggregate, sorted, keys);
            }
            LogicalPlan::Window(window) => self.window(window, input, &keys, &order)?,
            LogicalPlan::Limit(limit) => self.limit(limit, input, &keys, &order)?,
            // Joins would lose the order, so the rows are sorted only where something reads them in it.
            LogicalPlan::Sort(sort) => {
                let (computed, carried): (_, Vec<_>) =
                    local()?.into_iter().map(|key| self.names.define("", key)).unzip();
                order = sort.expr.iter().zip(carried).map(|(key, column)| key.with_expr(column)).collect();
                algebra::extend(input, computed)?
            }
            _ if let Some(series) = Series::of(operator) => Series::over(input, series.zone.clone()),
            _ => return Err(SqlError::unsupported("this correlated subquery").into()),
        };
        Ok(Keyed { plan, keys, order })
    }

    fn aggregate(&self, aggregate: &Aggregate, input: LogicalPlan, keys: Vec<Expr>) -> Result<Keyed> {
        let groups = [self.localise(aggregate.group_expr.clone(), &keys)?, keys.clone()].concat();
        let plan = algebra::aggregate(input, groups, self.localise(aggregate.aggr_expr.clone(), &keys)?)?;
        if !aggregate.group_expr.is_empty() {
            return Ok(Keyed::new(plan, keys));
        }
        // With no GROUP BY there is a row even for a key that no row has, and its counts are 0.
        let all = self.read()?;
        let joined = algebra::join(all.plan, JoinType::Left, plan, same_keys(&all.keys, &keys))?;
        let mut results = all.keys.clone();
        for (call, column) in aggregate.aggr_expr.iter().zip(aggregate.schema.columns()) {
            let Expr::AggregateFunction(call) = call.clone().unalias() else {
                unreachable!("the binder made it")
            };
            let result = Expr::Column(column.clone());
            let of_nothing = call.func.default_value(&result.get_type(&aggregate.schema)?)?;
            results.push(either(result, lit(of_nothing))?.alias(column.name));
        }
        Ok(Keyed::new(algebra::project(joined, results)?, all.keys))
    }

    fn window(
        &self,
        window: &Window,
        input: LogicalPlan,
        keys: &[Expr],
        order: &[SortExpr],
    ) -> Result<LogicalPlan> {
        let order = if window.window_expr.iter().all(takes_any_order) { order } else { &[] };
        let by_key = |mut node| {
            if let Expr::WindowFunction(call) = &mut node {
                call.params.partition_by.extend_from_slice(keys);
                call.params.order_by.extend_from_slice(order);
            }
            Ok(Transformed::yes(node))
        };
        let calls = self.localise(window.window_expr.clone(), keys)?.into_iter();
        algebra::window(input, calls.map(|call| Ok(call.transform_up(by_key)?.data)).collect::<Result<_>>()?)
    }

    /// Numbers each key's rows, and keeps those whose numbers are in range.
    fn limit(
        &self,
        limit: &Limit,
        input: LogicalPlan,
        keys: &[Expr],
        order: &[SortExpr],
    ) -> Result<LogicalPlan> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            unreachable!("the binder takes only constants")
        };
        let (call, number) = self.names.define("", algebra::row_number(keys.to_vec(), order.to_vec()));
        let bound = |rows: usize| lit(i64::try_from(rows).unwrap_or(i64::MAX));
        let number = cast(number, DataType::Int64);
        let mut tests = vec![number.clone().gt(bound(skip))];
        tests.extend(fetch.map(|fetch| number.lt_eq(bound(skip.saturating_add(fetch)))));
        let kept = columns(&input);
        algebra::project(algebra::filter(algebra::window(input, vec![call])?, tests)?, kept)
    }

    fn union(&self, inputs: &[Arc<LogicalPlan>]) -> Result<Keyed> {
        let keyed = |input: &Arc<LogicalPlan>| {
            let Keyed { plan, keys, .. } = self.push_into(input)?;
            algebra::project(plan, [columns(input), keys].concat())
        };
        let plan = algebra::union_all(inputs.iter().map(keyed).collect::<Result<_>>()?)?;
        let keys = columns(&plan).split_off(inputs[0].schema().fields().len());
        Ok(Keyed::new(plan, keys))
    }

    fn join(&self, join: &Join) -> Result<Keyed> {
        let tests = join.filter.clone().map_or_else(Vec::new, split_conjunction_owned);
        let left = self.push_into(&join.left)?;
        if matches!(join.join_type, JoinType::Inner | JoinType::Left) {
            // If the right side is correlated, it now is so with the left. That is a lateral join, whose turn will come.
            let right = algebra::redirect((*join.right).clone(), &self.outer_to(&left.keys))?;
            let plan = algebra::join(left.plan, join.join_type, right, self.localise(tests, &left.keys)?)?;
            return Ok(Keyed::new(plan, left.keys));
        }
        let right = self.push_into(&join.right)?;
        let tests = [same_keys(&left.keys, &right.keys), self.localise(tests, &left.keys)?].concat();
        let merged = |(left, right)| Ok(self.names.define("", either(left, right)?));
        let (merged, keys) = left.keys.into_iter().zip(right.keys).map(merged).collect::<Result<_>>()?;
        let plan = algebra::extend(algebra::join(left.plan, join.join_type, right.plan, tests)?, merged)?;
        Ok(Keyed::new(plan, keys))
    }
}
