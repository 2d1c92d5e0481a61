//! Puts the calls of aggregates and window functions into the forms that DataFusion runs rightly.

use std::mem::take;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, LogicalPlan, Window, when};
use itertools::Itertools;

use super::is_scalar_operation;
use crate::algebra::{self, Names};
use crate::top::is_positive;
use crate::{Mistake, SqlError};

pub(super) fn settle_calls(plan: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    let settled = plan.transform_up(|operator| {
        let guarded = operator.map_expressions(|expr| {
            expr.transform_up(|node| guard_argument(break_ties(without_repeated_keys(node))))
        })?;
        match guarded.data {
            LogicalPlan::Window(window) => compute_keys(window, names).map(Transformed::yes),
            other => Ok(Transformed::yes(other)),
        }
    })?;
    Ok(settled.data)
}

/// A key that comes again decides nothing. DataFusion would drop its direction but not its column, and so misread the rest.
fn without_repeated_keys(mut node: Expr) -> Expr {
    if let Expr::AggregateFunction(call) = &mut node {
        let keys = take(&mut call.params.order_by).into_iter();
        call.params.order_by = keys.unique_by(|key| key.expr.clone().unalias_nested().data).collect();
    }
    node
}

/// Of the rows that tie in `first(x ORDER BY y)`, the peers take the least `x`, and with `DESC` the greatest.
fn break_ties(mut node: Expr) -> Expr {
    if let Expr::AggregateFunction(call) = &mut node
        && matches!(call.func.name(), "first_value" | "last_value")
        && let ([value], Some(last)) = (&call.params.args[..], call.params.order_by.last())
        && value.as_literal().is_none()
        && call.params.order_by.iter().all(|key| key.expr != *value)
    {
        call.params.order_by.push(value.clone().sort(last.asc, !last.asc));
    }
    node
}

/// DataFusion computes the argument for all rows, and so would fail on one that `FILTER` leaves out.
fn guard_argument(mut node: Expr) -> Result<Transformed<Expr>> {
    let (arguments, filter): (Vec<_>, _) = match &mut node {
        Expr::AggregateFunction(call) => {
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            (call.params.args.iter_mut().chain(order).collect(), &call.params.filter)
        }
        Expr::WindowFunction(call) if has_varying_count(call) => {
            return Err(SqlError::unsupported(format!(
                "{} by other than a constant integer",
                call.fun.name()
            ))
            .into());
        }
        // DataFusion would count from the end.
        Expr::WindowFunction(call)
            if call.fun.name() == "nth_value" && !is_positive(&call.params.args[1]) =>
        {
            return Mistake::BadValue.error("nth_value counts from 1");
        }
        Expr::WindowFunction(call) => (call.params.args.iter_mut().collect(), &call.params.filter),
        _ => return Ok(Transformed::no(node)),
    };
    if let Some(test) = filter.as_deref().filter(|test| !test.is_volatile()) {
        for argument in arguments.into_iter().filter(|argument| is_scalar_operation(argument)) {
            *argument = when(test.clone(), take(argument)).end()?;
        }
    }
    Ok(Transformed::yes(node))
}

fn has_varying_count(call: &WindowFunction) -> bool {
    let count = match call.fun.name() {
        "ntile" => call.params.args.first(),
        "lag" | "lead" | "nth_value" => call.params.args.get(1),
        _ => None,
    };
    count.is_some_and(|count| {
        count.as_literal().is_none_or(|count| !count.data_type().is_integer() || count.is_null())
    })
}

/// Makes each key of a window a column of its own. DataFusion loses count of keys that are constant or repeated.
fn compute_keys(window: Window, names: &Names) -> Result<LogicalPlan> {
    let kept = window.schema.columns().into_iter().map(Expr::Column).collect();
    let mut keys: Vec<(Expr, Expr)> = Vec::new();
    let mut restate = |mut node| {
        if let Expr::WindowFunction(call) = &mut node {
            let order = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            // All calls of one operator have the same keys.
            for (place, key) in call.params.partition_by.iter_mut().chain(order).enumerate() {
                if place == keys.len() {
                    keys.push(names.define("", take(key)));
                }
                *key = keys[place].1.clone();
            }
        }
        Ok(Transformed::yes(node))
    };
    let calls = window.window_expr.into_iter().map(|call| Ok(call.transform_up(&mut restate)?.data));
    let calls = calls.collect::<Result<_>>()?;
    let input =
        algebra::extend(Arc::unwrap_or_clone(window.input), keys.into_iter().map(|(key, _)| key).collect())?;
    algebra::project(algebra::window(input, calls)?, kept)
}
