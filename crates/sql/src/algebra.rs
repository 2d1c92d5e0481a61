//! Builds and inspects relational operators.
//!
//! All of it rests on one rule: whoever makes a column gives it a name that no other column of the statement has.
//! So a name never needs a context, and operators can be moved and joined without capturing each other's columns.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, Result};
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionDefinition};
use datafusion::logical_expr::{
    Aggregate, Expr, Filter, Join, JoinConstraint, JoinType, LogicalPlan, Projection, SortExpr, Union,
    Window, WindowFrame,
};

use crate::gather::subquery;

/// Makes names such as `total#7`.
#[derive(Debug)]
pub(crate) struct Names {
    mark: char,
    made: Cell<usize>,
}

impl Names {
    pub fn for_binding() -> Self {
        Self { mark: '#', made: Cell::new(0) }
    }

    /// None of these can be one of the binder's.
    pub fn after_binding() -> Self {
        Self { mark: '$', made: Cell::new(0) }
    }

    pub fn fresh(&self, shown: &str) -> String {
        self.made.set(self.made.get() + 1);
        format!("{shown}{}{}", self.mark, self.made.get())
    }

    /// The expression under a fresh name, and the column that an operator will make of it.
    pub fn define(&self, shown: &str, expr: Expr) -> (Expr, Expr) {
        let name = self.fresh(shown);
        (expr.alias(&name), Expr::Column(Column::new_unqualified(name)))
    }
}

/// A column's name as the user knows it.
pub(crate) fn shown_name(name: &str) -> &str {
    name.rsplit_once('#').map_or(name, |(shown, _)| shown)
}

pub(crate) fn columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

pub(crate) fn project(input: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(exprs, Arc::new(input)).map(LogicalPlan::Projection)
}

/// The input's columns, and then these.
pub(crate) fn extend(input: LogicalPlan, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    let all = [columns(&input), exprs].concat();
    project(input, all)
}

/// The tests in their order, in a balanced tree. DataFusion's is as deep as they are many, and every walk of it recurses.
pub(crate) fn conjunction(mut tests: Vec<Expr>) -> Option<Expr> {
    if tests.len() <= 1 {
        return tests.pop();
    }
    let later = tests.split_off(tests.len().div_ceil(2));
    Some(conjunction(tests)?.and(conjunction(later)?))
}

/// Keeps the rows that pass all of the tests, of which there may be none.
pub(crate) fn filter(input: LogicalPlan, tests: Vec<Expr>) -> Result<LogicalPlan> {
    match conjunction(tests) {
        Some(test) => Filter::try_new(test, Arc::new(input)).map(LogicalPlan::Filter),
        None => Ok(input),
    }
}

pub(crate) fn aggregate(input: LogicalPlan, keys: Vec<Expr>, calls: Vec<Expr>) -> Result<LogicalPlan> {
    Aggregate::try_new(Arc::new(input), keys, calls).map(LogicalPlan::Aggregate)
}

/// The calls must all have one partition and one order.
pub(crate) fn window(input: LogicalPlan, calls: Vec<Expr>) -> Result<LogicalPlan> {
    Window::try_new(calls, Arc::new(input)).map(LogicalPlan::Window)
}

pub(crate) fn join(
    left: LogicalPlan,
    kind: JoinType,
    right: LogicalPlan,
    tests: Vec<Expr>,
) -> Result<LogicalPlan> {
    let (left, right, nulls) = (Arc::new(left), Arc::new(right), NullEquality::NullEqualsNothing);
    Join::try_new(left, right, Vec::new(), conjunction(tests), kind, JoinConstraint::On, nulls, false)
        .map(LogicalPlan::Join)
}

/// Columns are matched by position, and named as in the first input.
pub(crate) fn union_all(inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    Union::try_new_with_loose_types(inputs.into_iter().map(Arc::new).collect()).map(LogicalPlan::Union)
}

/// `function(arguments) OVER (PARTITION BY ... ORDER BY ...)`, on the whole partition.
pub(crate) fn over(
    function: impl Into<WindowFunctionDefinition>,
    arguments: Vec<Expr>,
    partition: Vec<Expr>,
    order: Vec<SortExpr>,
) -> Expr {
    let mut call = WindowFunction::new(function, arguments);
    call.params.window_frame = WindowFrame::new(None);
    (call.params.partition_by, call.params.order_by) = (partition, order);
    call.into()
}

pub(crate) fn row_number(partition: Vec<Expr>, order: Vec<SortExpr>) -> Expr {
    let mut call = over(row_number_udwf(), Vec::new(), partition, order);
    if let Expr::WindowFunction(call) = &mut call {
        call.params.window_frame = WindowFrame::new(Some(true));
    }
    call
}

/// The columns of enclosing queries that a plan refers to. A plan that has any is *correlated*.
pub(crate) fn outer_columns(plan: &LogicalPlan) -> BTreeSet<Column> {
    let (mut used, mut made) = (BTreeSet::new(), BTreeSet::new());
    let _ = plan.apply_with_subqueries(|node| {
        made.extend(node.schema().columns());
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                if let Expr::OuterReferenceColumn(_, column) = part {
                    used.insert(column.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    });
    &used - &made
}

/// Whether two copies of the plan may give different rows, as with `random()`.
pub(crate) fn is_volatile(plan: &LogicalPlan) -> bool {
    let stop_at = |expr: &Expr| {
        Ok(if expr.is_volatile() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    matches!(plan.apply_with_subqueries(|node| node.apply_expressions(stop_at)), Ok(TreeNodeRecursion::Stop))
}

/// The same for an expression, with its subqueries.
pub(crate) fn has_volatile(expr: &Expr) -> bool {
    let in_subquery = |node: &Expr| Ok(subquery(node).is_some_and(|inner| is_volatile(&inner.subquery)));
    expr.is_volatile() || expr.exists(in_subquery).unwrap_or_default()
}

/// The columns that an expression reads, itself or in its subqueries.
pub(crate) fn columns_read(expr: &Expr) -> BTreeSet<Column> {
    let mut read: BTreeSet<_> = expr.column_refs().into_iter().cloned().collect();
    let _ = expr.apply(|part| {
        read.extend(subquery(part).into_iter().flat_map(|inner| outer_columns(&inner.subquery)));
        Ok(TreeNodeRecursion::Continue)
    });
    read
}

/// Makes a plan's references to outer columns refer to others.
pub(crate) fn redirect(plan: LogicalPlan, to: &BTreeMap<Column, Column>) -> Result<LogicalPlan> {
    let redirect = |part| match part {
        Expr::OuterReferenceColumn(field, from) if to.contains_key(&from) => {
            Ok(Transformed::yes(Expr::OuterReferenceColumn(field, to[&from].clone())))
        }
        other => Ok(Transformed::no(other)),
    };
    Ok(plan
        .transform_up_with_subqueries(|node| node.map_expressions(|expr| expr.transform_up(redirect)))?
        .data)
}

/// The same, in the subquery that this node of an expression is, if it is one.
pub(crate) fn redirect_subquery(mut expr: Expr, to: &BTreeMap<Column, Column>) -> Result<Expr> {
    let inner = match &mut expr {
        Expr::ScalarSubquery(inner) => inner,
        Expr::InSubquery(test) => &mut test.subquery,
        Expr::Exists(test) => &mut test.subquery,
        Expr::SetComparison(test) => &mut test.subquery,
        _ => return Ok(expr),
    };
    inner.subquery = Arc::new(redirect((*inner.subquery).clone(), to)?);
    Ok(expr)
}

/// An order that leaves only equal rows tied.
pub(crate) fn by_all_columns(plan: &LogicalPlan) -> Vec<SortExpr> {
    let typed = plan.schema().iter().filter(|(_, field)| !field.data_type().is_null());
    typed.map(|column| Expr::Column(column.into()).sort(true, false)).collect()
}
