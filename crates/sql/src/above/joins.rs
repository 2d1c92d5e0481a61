//! Finds the equalities by which joins can hash, and orders inner joins so that each has one where it can.
//!
//! No other test moves, so a guard stays in front of what it guards. A key that can fail takes its guards with it.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, Join, JoinConstraint, JoinType, LogicalPlan, Operator, when};
use layout::ColumnId;

use crate::algebra::{self, Names, conjunction};
use crate::convert::from_logical;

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

struct Keys {
    pairs: Vec<(Expr, Expr)>,
    nulls: NullEquality,
    /// For each side, the tests that a row must pass to have a match, and that can be made before the join.
    guards: [Vec<Expr>; 2],
}

/// Each key becomes a column first, since DataFusion would name it by how it prints. With no keys it joins by nested loops.
fn hash_join(
    [left, right]: [LogicalPlan; 2],
    kind: JoinType,
    Keys { pairs, nulls, guards: [our_guards, their_guards] }: Keys,
    tests: Vec<Expr>,
    names: &Names,
) -> Result<LogicalPlan> {
    let compute =
        |mut side: LogicalPlan, mut keys: Vec<Expr>, guards| -> Result<(Arc<LogicalPlan>, Vec<Expr>)> {
            let risky: Vec<_> = keys.iter_mut().filter(|key| can_fail(key, &side)).collect();
            if let (Some(test), false) = (conjunction(guards), risky.is_empty()) {
                let (test, passes) = names.define("", test);
                side = algebra::extend(side, vec![test])?;
                for key in risky {
                    *key = when(passes.clone(), std::mem::take(key)).end()?;
                }
            }
            let (computed, columns): (Vec<_>, _) = keys.into_iter().map(|key| names.define("", key)).unzip();
            Ok((Arc::new(if computed.is_empty() { side } else { algebra::extend(side, computed)? }), columns))
        };
    let (ours, theirs) = pairs.into_iter().unzip();
    let ((left, ours), (right, theirs)) =
        (compute(left, ours, our_guards)?, compute(right, theirs, their_guards)?);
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
    let (mut pairs, guards) = (Vec::new(), guards(tests, [left, right]));
    tests.retain(|test| match key(test, left, right) {
        Some((found, (ours, theirs))) if found == op => {
            pairs.push((ours.clone(), theirs.clone()));
            false
        }
        _ => true,
    });
    Keys { pairs, nulls, guards }
}

/// The tests that read only the one side, and only the other. One that can fail is left out if another test guards it.
fn guards(tests: &[Expr], sides: [&LogicalPlan; 2]) -> [Vec<Expr>; 2] {
    let (mut found, mut is_guarded) = ([Vec::new(), Vec::new()], false);
    for test in tests {
        match sides.iter().position(|side| reads_only(test, &[side])) {
            Some(side) if !(is_guarded && can_fail(test, sides[side])) => found[side].push(test.clone()),
            Some(_) => {}
            None => is_guarded = true,
        }
    }
    found
}

fn can_fail(expr: &Expr, input: &LogicalPlan) -> bool {
    from_logical(expr, input.schema(), &|_| Some(ColumnId(0))).map_or(true, |expr| expr.can_fail())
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
