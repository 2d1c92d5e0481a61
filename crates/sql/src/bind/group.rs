//! `GROUP BY`, the aggregates, and `HAVING`.
//!
//! `ROLLUP`, `CUBE` and `GROUPING SETS` become what the standard defines them as: a union of plain aggregations. Where it
//! is exact, the coarser ones add up the groups of the finest, so that the table is read once.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit, when};
use datafusion::sql::sqlparser::ast::{self, GroupByExpr};
use itertools::Itertools;

use super::expr::refuse_calls;
use super::gapfill::Gapfill;
use super::parameters::Use;
use super::scope::{Scope, find};
use super::select::{bare, numbered};
use super::spellings::Spellings;
use super::subtotals::Subtotals;
use super::{Binder, unsupported, wrong};
use crate::Mistake;
use crate::SqlError;
use crate::above::is_scalar_operation;
use crate::algebra::{self, Names};
use crate::cut::reads_rows;
use crate::error::to_datafusion;
use crate::functions::{count_rows, named};
use crate::syntax::folded;
use crate::typing::{Kind, NUMERIC, check_width, trimmed};

const MAX_SETS: usize = 64;

/// The keys of one grouping, as places among all the keys.
type Set = BTreeSet<usize>;

/// Expressions that an aggregation computes, each once, and the names of their columns.
#[derive(Default)]
struct Computed(Vec<(Expr, String)>);

impl Computed {
    fn find(&self, expr: &Expr) -> Option<usize> {
        self.0.iter().position(|(known, _)| known == expr)
    }

    fn add(&mut self, expr: Expr, names: &Names) -> Result<usize> {
        check_width(self.0.len())?;
        let draws_anew = matches!(expr, Expr::AggregateFunction(_)) && expr.is_volatile();
        Ok(self.find(&expr).filter(|_| !draws_anew).unwrap_or_else(|| {
            self.0.push((expr, names.fresh("")));
            self.0.len() - 1
        }))
    }

    fn column(&self, place: usize) -> Column {
        Column::new_unqualified(&self.0[place].1)
    }
}

struct Grouping<'a> {
    keys: Computed,
    calls: Computed,
    spellings: Spellings,
    input: DFSchemaRef,
    scope: &'a Scope<'a>,
    names: &'a Names,
}

impl Binder<'_> {
    /// Aggregates the rows, if the query does, and restates `outputs` in terms of the result.
    pub(super) fn group(
        &self,
        input: LogicalPlan,
        (by, spellings, gapfill): (GroupByExpr, Spellings, Option<Gapfill>),
        having: Option<ast::Expr>,
        outputs: &mut [&mut Expr],
        scope: &Scope,
        uses_in_order_by: Vec<Use>,
    ) -> Result<LogicalPlan> {
        let items = match by {
            GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            other => return unsupported(other),
        };
        let aggregates = |expr: &&mut Expr| {
            expr.exists(|node| Ok(matches!(node, Expr::AggregateFunction(_)))).unwrap_or_default()
        };
        if items.is_empty() && having.is_none() && gapfill.is_none() && !outputs.iter().any(aggregates) {
            self.put_back_uses(uses_in_order_by);
            return Ok(input);
        }
        let (keys, calls) = Default::default();
        let mut grouping =
            Grouping { keys, calls, spellings, input: input.schema().clone(), scope, names: self.names };
        let has_plus = ast::visit_expressions(&items, |part| match part {
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Plus, .. } => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        });
        let has_subquery = ast::visit_expressions(&items, |part| match part {
            ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        });
        let before = self.count_uses();
        let sets = self.sets(items, &mut grouping)?;
        let in_keys = self.take_uses(before);
        // Its copy in the select list is bound apart, and so would not be NULL in a total.
        if sets.len() > 1 && has_subquery.is_break() {
            return unsupported("a subquery that is written out in a key of grouping sets");
        }
        // PostgreSQL takes `x` and a cast of it to its own type for one key, and `x` and `+x` for two.
        if sets.len() > 1 && (has_plus.is_break() || grouping.has_key_and_its_cast()) {
            return unsupported(
                "a key of grouping sets that has a plus sign, or is another cast to its own type,",
            );
        }
        for (place, (key, _)) in grouping.keys.0.iter().enumerate() {
            if sets.len() > 1 && grouping.spellings.differ_for(key) {
                return unsupported("a key of grouping sets that is written in two ways");
            }
            // Only the column that GROUP BY names is NULL in a total, but by now the two look the same.
            let is_repeated =
                || outputs.iter().filter(|output| Expr::clone(output).unalias() == *key).count() > 1;
            if is_constant(key) && sets.iter().any(|set| !set.contains(&place)) && is_repeated() {
                return unsupported("a constant that is selected twice, and is a key of some grouping sets,");
            }
        }
        for output in outputs {
            // No scale shows in a `DOUBLE`.
            let needs_scale = !(matches!(output, Expr::Alias(_))
                && self.nesting.is_outside()
                && scope.is_outermost()
                && Kind::of(output, &grouping.input)? == Some(Kind::Quotient));
            let output = if let Expr::Alias(marked) = output { &mut *marked.expr } else { &mut **output };
            *output = grouping.restate(take(output), needs_scale)?;
        }
        let having = having.map(|test| self.expr_as(test, scope, Some(&DataType::Boolean))).transpose()?;
        self.put_back_uses([uses_in_order_by, in_keys].concat());
        let restate = |test| if is_constant(&test) { Ok(test) } else { grouping.restate(test, true) };
        let having = having.map(restate).transpose()?;
        let plan = match &sets[..] {
            [set] if !grouping.calls.0.iter().any(|(call, _)| grouping_arguments(call).is_some()) => {
                self.aggregate(input, set, &grouping)?
            }
            _ if gapfill.is_some() => return unsupported("time_bucket_gapfill with grouping sets"),
            sets => self.aggregate_each(&input, sets, &grouping)?,
        };
        // TimescaleDB would fill in the buckets that HAVING drops, where a reader may expect HAVING to drop the filled ones.
        match (having, gapfill) {
            (Some(_), Some(_)) => {
                unsupported("HAVING beside time_bucket_gapfill, unlike a filter in an outer query,")
            }
            (Some(test), None) => self.filter(plan, test),
            (None, Some(gapfill)) => {
                self.fill_gaps(plan, &Vec::from_iter(grouping.keys.0.iter().map(|(key, _)| key)), gapfill)
            }
            (None, None) => Ok(plan),
        }
    }

    /// Every way to take one set from each item of the `GROUP BY`.
    fn sets(&self, items: Vec<ast::Expr>, grouping: &mut Grouping) -> Result<Vec<Set>> {
        items.into_iter().try_fold(vec![Set::new()], |sets, item| {
            let choices = self.choices(item, grouping)?;
            at_most_sets(sets.iter().cartesian_product(&choices).map(|(set, choice)| set | choice))
        })
    }

    fn choices(&self, item: ast::Expr, grouping: &mut Grouping) -> Result<Vec<Set>> {
        let mut bind = |lists: Vec<Vec<ast::Expr>>| -> Result<Vec<Set>> {
            lists
                .into_iter()
                .map(|list| list.into_iter().map(|key| self.key(key, grouping)).collect())
                .collect()
        };
        let merge = |sets: Vec<&Set>| sets.into_iter().flatten().copied().collect();
        match item {
            ast::Expr::GroupingSets(lists) => bind(lists),
            ast::Expr::Rollup(lists) => {
                let parts = bind(lists)?;
                at_most_sets((0..=parts.len()).rev().map(|length| merge(parts[..length].iter().collect())))
            }
            ast::Expr::Cube(lists) => at_most_sets(bind(lists)?.iter().powerset().map(merge)),
            ast::Expr::Tuple(list) => bind(vec![list]),
            key => bind(vec![vec![key]]),
        }
    }

    /// In `GROUP BY` a bare name means an input if there is one, and else an output.
    fn key(&self, written: ast::Expr, grouping: &mut Grouping) -> Result<usize> {
        let scope = grouping.scope;
        let output = match bare(&written) {
            ast::Expr::Identifier(name) if find(&scope.attributes, None, &folded(name))?.is_none() => {
                scope.alias(&folded(name))?
            }
            other => numbered(other, scope)?,
        };
        let key = output
            .map_or_else(|| grouping.spellings.bind(self, written, scope), |expr| self.budget.copy(expr))?;
        refuse_calls(&key, "GROUP BY")?;
        grouping.keys.add(key.unalias(), self.names)
    }

    fn aggregate(&self, input: LogicalPlan, set: &Set, grouping: &Grouping) -> Result<LogicalPlan> {
        let named = |(expr, name): &(Expr, String)| Ok(self.budget.copy(expr)?.alias(name));
        let key = |(key, name): &(Expr, String)| {
            let key = self.budget.copy(key)?;
            Ok(if key.get_type(&grouping.input)? == NUMERIC { trimmed(key) } else { key }.alias(name))
        };
        let keys = set.iter().map(|&place| key(&grouping.keys.0[place])).collect::<Result<Vec<_>>>()?;
        let calls = grouping.calls.0.iter().filter(|(call, _)| grouping_arguments(call).is_none());
        let mut calls = calls.map(named).collect::<Result<Vec<_>>>()?;
        if keys.is_empty() && calls.is_empty() {
            // There is still one group, and an operator must compute something to give its row.
            calls.push(count_rows().alias(self.names.fresh("")));
        }
        self.typed(algebra::aggregate(input, keys, calls)?)
    }

    fn aggregate_each(&self, input: &LogicalPlan, sets: &[Set], grouping: &Grouping) -> Result<LogicalPlan> {
        let mut computed = grouping.keys.0.iter().chain(&grouping.calls.0).map(|(expr, _)| expr);
        if sets.len() > 1 && (algebra::is_volatile(input) || computed.any(algebra::has_volatile)) {
            return unsupported("random() under ROLLUP, CUBE or GROUPING SETS");
        }
        let finest = sets.iter().find(|set| set.len() == grouping.keys.0.len() && reads_rows(input));
        let finest = finest.map(|set| self.aggregate(input.clone(), set, grouping)).transpose()?;
        let subtotals = finest.and_then(Subtotals::of);
        let one = |set: &Set| {
            let columns = grouping.all_columns(set)?;
            if let Some(subtotals) = subtotals.as_ref().filter(|_| set.len() < grouping.keys.0.len()) {
                let keys = set.iter().map(|&place| grouping.keys.column(place).into()).collect();
                return self.subtotal(subtotals, keys, columns);
            }
            let groups = self.aggregate(self.budget.copy_plan(input)?, set, grouping)?;
            self.typed(algebra::project(groups, columns)?)
        };
        match sets.iter().map(one).collect::<Result<Vec<_>>>()? {
            mut only if only.len() == 1 => Ok(only.remove(0)),
            several => self.typed(algebra::union_all(several)?),
        }
    }
}

fn is_constant(expr: &Expr) -> bool {
    let varies = |node: &Expr| Ok(!is_scalar_operation(node) && !matches!(node, Expr::Literal(..)));
    !expr.is_volatile() && !expr.exists(varies).unwrap_or(true)
}

fn at_most_sets(sets: impl Iterator<Item = Set>) -> Result<Vec<Set>> {
    let sets: Vec<_> = sets.take(MAX_SETS + 1).collect();
    if sets.len() > MAX_SETS { Err(SqlError::too_complex().into()) } else { Ok(sets) }
}

fn grouping_arguments(call: &Expr) -> Option<&[Expr]> {
    match call {
        Expr::AggregateFunction(call) if call.func.name() == "grouping" => Some(&call.params.args),
        _ => None,
    }
}

impl Grouping<'_> {
    fn has_key_and_its_cast(&self) -> bool {
        self.keys.0.iter().any(|(key, _)| {
            matches!(key, Expr::Cast(cast) if self.keys.find(&cast.expr).is_some()
                && cast.expr.get_type(&self.input).is_ok_and(|ty| ty == *cast.field.data_type() || ty.is_integer() && *cast.field.data_type() == DataType::Int64))
        })
    }

    /// Numerics are grouped without their scales. So where the scale may show, one of the group's values is kept too.
    fn key_value(&mut self, place: usize, needs_scale: bool) -> Result<Expr> {
        let (key, column) = (&self.keys.0[place].0, Expr::from(self.keys.column(place)));
        if !needs_scale || key.get_type(&self.input)? != NUMERIC || key.is_volatile() {
            return Ok(column);
        }
        let least = self.calls.add(named("min").call(vec![key.clone()]), self.names)?;
        when(column.is_not_null(), self.calls.column(least).into()).end()
    }

    /// An expression over the input's rows, as one over the keys and the aggregates, to which it adds its own.
    fn restate(&mut self, expr: Expr, needs_scale: bool) -> Result<Expr> {
        if let Some(key) = self.keys.find(&expr) {
            return self.key_value(key, needs_scale);
        }
        let plain_keys: BTreeMap<_, _> = (self.keys.0.iter().enumerate())
            .filter_map(|(place, (key, _))| Some((key.try_as_col()?.clone(), self.keys.column(place))))
            .collect();
        let restated = expr.transform_down(|node| {
            expr::checkpoint(0).map_err(to_datafusion)?;
            let column = match (self.keys.find(&node), &node) {
                // A constant that is also a key stays a constant, as some functions require.
                (Some(_), _) if is_constant(&node) => return Ok(Transformed::no(node)),
                (Some(key), _) => self.key_value(key, true)?,
                (None, Expr::AggregateFunction(_)) => {
                    node.apply_children(|part| {
                        refuse_calls(part, "an aggregate").map(|()| TreeNodeRecursion::Continue)
                    })?;
                    let place = self.calls.add(node, self.names)?;
                    self.calls.column(place).into()
                }
                _ => return algebra::redirect_subquery(node, &plain_keys).map(Transformed::yes),
            };
            Ok(Transformed::new(column, true, TreeNodeRecursion::Jump))
        })?;
        let read = algebra::columns_read(&restated.data);
        let is_loose = |column: &Column| read.contains(column) && self.input.has_column(column);
        match self.scope.attributes.iter().find(|attribute| is_loose(&attribute.column)) {
            Some(loose) => Mistake::Grouping
                .error(format!("the column {} must be in GROUP BY, or in an aggregate", loose.name)),
            None => Ok(restated.data),
        }
    }

    /// What the aggregation by one set gives to the union: NULL for each key that it lacks.
    fn all_columns(&self, set: &Set) -> Result<Vec<Expr>> {
        let keys = self.keys.0.iter().enumerate().map(|(place, (_, name))| match set.contains(&place) {
            true => Ok(self.keys.column(place).into()),
            false => Ok(lit(ScalarValue::Null).alias(name)),
        });
        let calls =
            self.calls.0.iter().enumerate().map(|(place, (call, name))| match grouping_arguments(call) {
                Some(keys) => Ok(lit(self.missing(keys, set)?).alias(name)),
                None => Ok(self.calls.column(place).into()),
            });
        keys.chain(calls).collect()
    }

    /// `grouping(a, b, ...)`: a bit for each key that the set lacks.
    fn missing(&self, keys: &[Expr], set: &Set) -> Result<i32> {
        keys.iter().try_fold(0, |bits, key| match self.keys.find(key) {
            Some(place) if keys.len() < 32 => Ok(bits << 1 | i32::from(!set.contains(&place))),
            _ => wrong("grouping takes up to 31 of the keys in GROUP BY"),
        })
    }
}
