//! Finds the equalities by which joins can hash, and orders inner joins so that each has one where it can.
//!
//! No other test moves, so a guard stays in front of what it guards.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, Join, JoinConstraint, JoinType, LogicalPlan, Operator};

use crate::algebra::{self, Names, conjunction};

pub(super) fn plan_joins(plan: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    if is_inner_join(&plan) {
        return inner_joins(plan, names);
    }
    match plan.map_children(|input| plan_joins(input, names).map(Transformed::yes))?.data {
        LogicalPlan::Join(join) => outer_join(join, names),
        other => Ok(other),
    }
}

/// Or a filter of one.
pub(crate) fn is_inner_join(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Filter(filter) => is_inner_join(&filter.input),
        _ => matches!(plan, LogicalPlan::Join(join) if join.join_type == JoinType::Inner),
    }
}

/// Takes a tree of inner joins and filters apart. The tests stay in the order in which they would have run.
pub(crate) fn flatten(plan: LogicalPlan, inputs: &mut Vec<LogicalPlan>, tests: &mut Vec<Expr>) {
    match plan {
        LogicalPlan::Filter(filter) if is_inner_join(&filter.input) => {
            flatten(Arc::unwrap_or_clone(filter.input), inputs, tests);
            tests.extend(split_conjunction_owned(filter.predicate));
        }
        LogicalPlan::Join(join) if join.join_type == JoinType::Inner => {
            flatten(Arc::unwrap_or_clone(join.left), inputs, tests);
            flatten(Arc::unwrap_or_clone(join.right), inputs, tests);
            tests.extend(join.filter.into_iter().flat_map(split_conjunction_owned));
        }
        other => inputs.push(other),
    }
}

#[inline(never)]
fn inner_joins(plan: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    let (columns, mut inputs, mut tests) = (algebra::columns(&plan), Vec::new(), Vec::new());
    flatten(plan, &mut inputs, &mut tests);
    let mut inputs = inputs.into_iter().map(|input| plan_joins(input, names)).collect::<Result<Vec<_>>>()?;
    let mut joined = inputs.remove(0);
    while !inputs.is_empty() {
        let has_key = |input: &LogicalPlan| tests.iter().any(|test| key(test, &joined, input).is_some());
        let next = inputs.remove(inputs.iter().position(has_key).unwrap_or(0));
        let keys = take_keys(&mut tests, &joined, &next);
        // A test runs as soon as it and all before it can, so that few rows reach the next join.
        let ready = tests.iter().take_while(|test| reads_only(test, &[&joined, &next])).count();
        // It runs above the join, not in it: a join that gives no rows never yields to a timeout.
        let pairs = hash_join([joined, next], JoinType::Inner, keys, Vec::new(), names)?;
        joined = algebra::filter(pairs, tests.drain(..ready).collect())?;
    }
    algebra::project(algebra::filter(joined, tests)?, columns)
}

#[inline(never)]
fn outer_join(join: Join, names: &Names) -> Result<LogicalPlan> {
    let mut tests = join.filter.map_or_else(Vec::new, split_conjunction_owned);
    let keys = take_keys(&mut tests, &join.left, &join.right);
    let sides = [join.left, join.right].map(Arc::unwrap_or_clone);
    let joined = hash_join(sides, join.join_type, keys, tests, names)?;
    algebra::project(joined, join.schema.columns().into_iter().map(Expr::Column).collect())
}

type Keys = (Vec<(Expr, Expr)>, NullEquality);

/// Each key becomes a column first, since DataFusion would name it by how it prints. With no keys it joins by nested loops.
fn hash_join(
    [left, right]: [LogicalPlan; 2],
    kind: JoinType,
    (keys, nulls): Keys,
    tests: Vec<Expr>,
    names: &Names,
) -> Result<LogicalPlan> {
    let compute = |side, keys: Vec<Expr>| -> Result<(Arc<LogicalPlan>, Vec<Expr>)> {
        let (computed, columns): (Vec<_>, _) = keys.into_iter().map(|key| names.define("", key)).unzip();
        Ok((Arc::new(if computed.is_empty() { side } else { algebra::extend(side, computed)? }), columns))
    };
    let (ours, theirs) = keys.into_iter().unzip();
    let ((left, ours), (right, theirs)) = (compute(left, ours)?, compute(right, theirs)?);
    let on = ours.into_iter().zip(theirs).collect();
    Join::try_new(left, right, on, conjunction(tests), kind, JoinConstraint::On, nulls, false)
        .map(LogicalPlan::Join)
}

/// All keys of one join treat NULL alike. So it takes the tests with `=`, or else those with `IS NOT DISTINCT FROM`.
fn take_keys(tests: &mut Vec<Expr>, left: &LogicalPlan, right: &LogicalPlan) -> Keys {
    let (op, nulls) = match tests.iter().any(|test| matches!(key(test, left, right), Some((Operator::Eq, _))))
    {
        true => (Operator::Eq, NullEquality::NullEqualsNothing),
        false => (Operator::IsNotDistinctFrom, NullEquality::NullEqualsNull),
    };
    let mut on = Vec::new();
    tests.retain(|test| match key(test, left, right) {
        Some((found, (ours, theirs))) if found == op => {
            on.push((ours.clone(), theirs.clone()));
            false
        }
        _ => true,
    });
    (on, nulls)
}

/// If the test equates something of the left with something of the right: how, and the two.
fn key<'a>(
    test: &'a Expr,
    left: &LogicalPlan,
    right: &LogicalPlan,
) -> Option<(Operator, (&'a Expr, &'a Expr))> {
    let Expr::BinaryExpr(test) = test else { return None };
    if !matches!(test.op, Operator::Eq | Operator::IsNotDistinctFrom) {
        return None;
    }
    let is_of = |expr: &Expr, side| expr.any_column_refs() && reads_only(expr, &[side]);
    [(&*test.left, &*test.right), (&*test.right, &*test.left)]
        .into_iter()
        .find(|(ours, theirs)| is_of(ours, left) && is_of(theirs, right))
        .map(|pair| (test.op, pair))
}

fn reads_only(expr: &Expr, inputs: &[&LogicalPlan]) -> bool {
    let is_there = |column: &&_| inputs.iter().any(|input| input.schema().has_column(column));
    !expr.is_volatile() && expr.column_refs().iter().all(is_there)
}
