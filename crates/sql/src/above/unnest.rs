//! Turns subqueries and lateral joins into plain joins.
//!
//! A subquery in an expression is summed up in at most one row for each outer row, which a left join puts beside that
//! row. The expression then reads columns, so its NULL rules are those of any other, wherever it stands.
//!
//! If the expression may skip the subquery, that is run only for the rows that [reach](super::reach) it, and in a stage
//! of its own. If it fails all the same, the error is raised by the first row that uses its value.
//!
//! Plans are rewritten from the top. So the operator at hand is never itself correlated.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{SetComparison, SetQuantifier};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator, Sort, binary_expr, cast, lit, when,
};

use super::checked::is_scalar_operation;
use super::decorrelate::{Domain, Keyed, is_sorted, same_keys};
use super::joins::is_inner_join;
use super::keys::Zeros;
use super::reach::{Reach, has_subquery, replace_subqueries};
use super::stage::{Reading, Stage};
use crate::SqlError;
use crate::algebra::{self, Names, columns, columns_read, outer_columns};
use crate::error::to_datafusion;
use crate::functions::{any_value, count_rows, gives_rows, in_rows, named, only_value};
use crate::gather::subquery;
use crate::typing::Budget;
use crate::typing::NUMERIC;

/// The plan's stages, in the order in which they must run. The last gives its rows.
pub(super) fn unnest(plan: LogicalPlan, names: &Names, budget: &Budget) -> Result<Vec<LogicalPlan>> {
    let mut unnester =
        Unnester { names, budget, stages: Vec::new(), zeros: Zeros::of(std::slice::from_ref(&plan)) };
    unnester.store(plan)?;
    Ok(unnester.stages)
}

struct Unnester<'a> {
    names: &'a Names,
    budget: &'a Budget,
    stages: Vec<LogicalPlan>,
    zeros: Zeros,
}

/// A subquery's rows for all outer rows. Those for one of them have its `outer` columns as their keys.
struct Inner {
    rows: Keyed,
    outer: Vec<Expr>,
    /// How what is made of them is read, if the subquery may be skipped.
    guarded: Option<Reading>,
}

fn distinct(plan: LogicalPlan, keys: Vec<Expr>) -> Result<LogicalPlan> {
    algebra::aggregate(plan, keys, Vec::new())
}

fn in_order(plan: LogicalPlan, number: Option<Expr>) -> LogicalPlan {
    let Some(number) = number else { return plan };
    LogicalPlan::Sort(Sort { expr: vec![number.sort(true, false)], input: Arc::new(plan), fetch: None })
}

impl Unnester<'_> {
    fn store(&mut self, plan: LogicalPlan) -> Result<Stage> {
        let plan = plan.transform_down(|node| self.operator(node).map(Transformed::yes))?.data;
        let stage = Stage::new(self.stages.len(), plan.schema());
        self.stages.push(plan);
        stage
    }

    fn operator(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        expr::checkpoint(0).map_err(to_datafusion)?;
        let kept = columns(&plan);
        let rewritten = match plan {
            LogicalPlan::Distinct(Distinct::All(input)) => {
                return distinct(Arc::unwrap_or_clone(input), kept);
            }
            LogicalPlan::Join(join) if !outer_columns(&join.right).is_empty() => self.lateral(join)?,
            _ if !plan.expressions().iter().any(has_subquery) => return Ok(plan),
            LogicalPlan::Join(join) => self.join(join)?,
            LogicalPlan::Filter(filter) => {
                let (input, number) = self.numbered(Arc::unwrap_or_clone(filter.input))?;
                in_order(self.filter(input, filter.predicate)?, number)
            }
            _ => {
                let (mut input, number) = self.numbered(plan.inputs()[0].clone())?;
                let exprs = plan.expressions().into_iter().map(|expr| self.expr(expr, None, &mut input));
                let exprs = exprs.collect::<Result<_>>()?;
                plan.with_new_exprs(exprs, vec![in_order(input, number)])?
            }
        };
        algebra::project(rewritten, kept)
    }

    /// Joins shuffle their rows. So sorted ones are numbered, to be put [`in_order`] again.
    fn numbered(&self, plan: LogicalPlan) -> Result<(LogicalPlan, Option<Expr>)> {
        if !is_sorted(&plan) {
            return Ok((plan, None));
        }
        let (call, number) = self.names.define("", algebra::row_number(Vec::new(), Vec::new()));
        Ok((algebra::window(plan, vec![call])?, Some(number)))
    }

    /// A subquery sees only the rows that pass the tests before it.
    fn filter(&mut self, mut input: LogicalPlan, test: Expr) -> Result<LogicalPlan> {
        let mut tests = split_conjunction_owned(test);
        let plain = tests.iter().take_while(|test| !has_subquery(test)).count();
        let mut rest = tests.split_off(plain);
        if is_inner_join(&input) {
            // These may be the join's keys, without which it would pair every row with every other.
            tests.extend(rest.extract_if(.., |test| is_plain_equality(test)));
        }
        // All rows that are left reach the next test, but there may be none.
        let mut reach = (!tests.is_empty()).then(|| lit(true));
        input = algebra::filter(input, tests)?;
        let mut rest = rest.into_iter().peekable();
        while let Some(test) = rest.next() {
            let test = self.expr(test, reach.replace(lit(true)), &mut input)?;
            input = algebra::filter(input, vec![test])?;
            // Plain tests share one operator, however many they are. A NULL must still keep a row from the next.
            let plain = std::iter::from_fn(|| rest.next_if(|test| !has_subquery(test)));
            input = algebra::filter(input, plain.map(Expr::is_true).collect())?;
        }
        Ok(input)
    }

    fn lateral(&mut self, join: Join) -> Result<LogicalPlan> {
        let mut left = Arc::unwrap_or_clone(join.left);
        let Inner { rows, outer, .. } = self.inner(&join.right, None, &mut left)?;
        let tests = same_keys(&outer, &rows.keys).into_iter().chain(join.filter).collect();
        algebra::join(left, join.join_type, rows.plan, tests)
    }

    /// A subquery in `ON` is joined to the side whose columns it reads.
    fn join(&mut self, join: Join) -> Result<LogicalPlan> {
        let mut sides = [join.left, join.right].map(Arc::unwrap_or_clone);
        let test = join.filter.expect("the subquery is in it");
        if join.join_type == JoinType::Inner {
            let [left, right] = sides;
            return self.filter(algebra::join(left, JoinType::Inner, right, Vec::new())?, test);
        }
        let test = replace_subqueries(test, None, self.budget, &mut |node, reach| {
            let read = columns_read(&node);
            let side =
                sides.iter_mut().find(|side| read.iter().all(|column| side.schema().has_column(column)));
            let side =
                side.ok_or_else(|| SqlError::unsupported("a subquery on both sides of an outer join"))?;
            self.subquery(node, reach, side)
        })?;
        let [left, right] = sides;
        algebra::join(left, join.join_type, right, vec![test])
    }

    /// Restates an expression without its subqueries, and adds to `outer` the columns that it then needs.
    fn expr(&mut self, expr: Expr, reach: Reach, outer: &mut LogicalPlan) -> Result<Expr> {
        replace_subqueries(expr, reach, self.budget, &mut |node, reach| self.subquery(node, reach, outer))
    }

    fn subquery(&mut self, node: Expr, reach: Reach, outer: &mut LogicalPlan) -> Result<Expr> {
        self.budget.spend_on_columns(outer.schema())?;
        let plan = subquery(&node).expect("the node is one").subquery.clone();
        let is_known = |test: &Expr| {
            !test.is_volatile() && test.column_refs().iter().all(|column| outer.schema().has_column(column))
        };
        let known = reach.clone().filter(is_known);
        let reading = if known.is_some() { Reading::RowsOrNone } else { Reading::RowsOrUnsupported };
        let inner = Inner { guarded: reach.map(|_| reading), ..self.inner(&plan, known.clone(), outer)? };
        let value = columns(&plan).remove(0);
        let negate_if = |negated, test: Expr| if negated { !test } else { test };
        let (result, ty) = match node {
            Expr::Exists(test) => {
                let [rows] = self.summarise(inner, [count_rows()], outer)?;
                (negate_if(test.negated, is_positive(rows)), DataType::Boolean)
            }
            Expr::InSubquery(test) => {
                let sought = self.once(*test.expr, known, outer)?;
                (
                    negate_if(test.negated, self.is_in(sought, inner, value, gives_rows(&plan), outer)?),
                    DataType::Boolean,
                )
            }
            Expr::SetComparison(mut test) => {
                if test.expr.is_volatile() {
                    *test.expr = self.once(*test.expr, known, outer)?;
                }
                (self.compare(test, inner, value, outer)?, DataType::Boolean)
            }
            _ => {
                let ty = value.get_type(plan.schema())?;
                let [any, rows] =
                    self.summarise(inner, [any_value(&ty).call(vec![value]), count_rows()], outer)?;
                (only_value(any, &ty, rows), ty)
            }
        };
        if reading != Reading::RowsOrNone {
            return Ok(result);
        }
        // The summary was stored last.
        let outcome = Stage::outcome(self.stages.len() - 1, self.names)?.read();
        let checked = only_value(result, &ty, columns(&outcome).remove(0));
        *outer = algebra::join(take(outer), JoinType::Left, outcome, Vec::new())?;
        Ok(checked)
    }

    /// Makes a value a column of `outer`, computed only for the rows that reach it.
    fn once(&self, value: Expr, reach: Reach, outer: &mut LogicalPlan) -> Result<Expr> {
        let value = match reach {
            Some(reach) if is_scalar_operation(&value) => when(reach, value).end()?,
            _ => value,
        };
        let (computed, column) = self.names.define("", value);
        *outer = algebra::extend(take(outer), vec![computed])?;
        Ok(column)
    }

    /// The outer columns become keys, as which -0 would be 0, and 1.0 would be 1.00. So doubles and numerics are handed
    /// to the subquery as their text.
    fn with_numbers_as_text(&self, plan: &LogicalPlan, outer: &mut LogicalPlan) -> Result<LogicalPlan> {
        let mut numbers = BTreeMap::new();
        for column in outer_columns(plan) {
            let value = Expr::Column(column.clone());
            if let Ok(ty) = value.get_type(outer.schema())
                && (ty == NUMERIC || ty == DataType::Float64 && self.zeros == Zeros::Two)
                && let Expr::Column(text) = self.once(cast(value, DataType::Utf8), None, outer)?
            {
                let field = Arc::new(Field::new(&text.name, DataType::Utf8, true));
                numbers.insert(column, cast(Expr::OuterReferenceColumn(field, text), ty));
            }
        }
        if numbers.is_empty() {
            return Ok(plan.clone());
        }
        let replace = |part| match part {
            Expr::OuterReferenceColumn(_, column) if numbers.contains_key(&column) => {
                Ok(Transformed::yes(numbers[&column].clone()))
            }
            other => Ok(Transformed::no(other)),
        };
        let in_operator = |node: LogicalPlan| node.map_expressions(|expr| expr.transform_up(replace));
        Ok(plan.clone().transform_up_with_subqueries(in_operator)?.data)
    }

    fn inner(&mut self, plan: &LogicalPlan, reach: Reach, outer: &mut LogicalPlan) -> Result<Inner> {
        let plan = &self.with_numbers_as_text(plan, outer)?;
        let mut read: Vec<Expr> = outer_columns(plan).into_iter().map(Expr::Column).collect();
        let rows = if read.is_empty() {
            Keyed::new(plan.clone(), Vec::new())
        } else {
            // Outer rows with the same values must not share one draw.
            if algebra::is_volatile(plan) {
                let (call, number) = self.names.define("", algebra::row_number(Vec::new(), Vec::new()));
                *outer = algebra::window(take(outer), vec![call])?;
                read.push(self.once(cast(number, DataType::Int64), None, outer)?);
            }
            *outer = self.store(take(outer))?.read();
            let reaching = algebra::filter(outer.clone(), Vec::from_iter(reach))?;
            let values = self.store(distinct(reaching, read.clone())?)?;
            Domain { values, names: self.names }.push_into(plan)?
        };
        Ok(Inner { rows, outer: read, guarded: None })
    }

    /// Puts beside each outer row these aggregates of its inner rows. If it has none, they may all be NULL.
    fn summarise<const N: usize>(
        &mut self,
        inner: Inner,
        calls: [Expr; N],
        outer: &mut LogicalPlan,
    ) -> Result<[Expr; N]> {
        let defined = calls.map(|call| self.names.define("", call));
        let calls = defined.iter().map(|(call, _)| call.clone()).collect();
        let tests = same_keys(&inner.outer, &inner.rows.keys);
        let mut summary = algebra::aggregate(inner.rows.plan, inner.rows.keys, calls)?;
        if let Some(reading) = inner.guarded {
            summary = self.store(summary)?.read_as(reading).read();
        }
        *outer = algebra::join(take(outer), JoinType::Left, summary, tests)?;
        Ok(defined.map(|(_, column)| column))
    }

    fn is_in(
        &mut self,
        sought: Expr,
        inner: Inner,
        value: Expr,
        of_rows: bool,
        outer: &mut LogicalPlan,
    ) -> Result<Expr> {
        let keys = inner.rows.keys;
        let values = self.store(distinct(inner.rows.plan, [keys.clone(), vec![value.clone()]].concat())?)?;
        let reading = inner.guarded.unwrap_or(Reading::Rows);
        let keyed = [inner.outer.clone(), vec![sought.clone()]].concat();
        let is_open = of_rows.then(|| self.may_equal_row(&keyed, &values, reading, outer)).transpose()?;
        let found = has_match(&keyed, values.renamed(self.names)?.read_as(reading).read(), outer)?;

        let inner = Inner { rows: Keyed::new(values.read(), keys), ..inner };
        let [rows, known] = self.summarise(inner, [count_rows(), named("count").call(vec![value])], outer)?;
        let Some(is_open) = is_open else { return any(found, sought, rows, known) };
        when(found.and(!may_be_equal(&sought, &sought)), lit(true))
            .when(is_open, lit(ScalarValue::Boolean(None)))
            .otherwise(lit(false))
    }

    /// Whether one of the `values` differs from the row that is sought only where either has a NULL. No hash finds such a
    /// pair, so the rows with a NULL, on either side, are compared with all those of the other.
    ///
    /// On both sides the row comes last, after the keys of a correlated subquery.
    fn may_equal_row(
        &mut self,
        sought: &[Expr],
        values: &Stage,
        reading: Reading,
        outer: &mut LogicalPlan,
    ) -> Result<Expr> {
        let last = sought.len() - 1;
        *outer = self.store(take(outer))?.read();
        let all_sought = self.store(distinct(outer.clone(), sought.to_vec())?)?;
        let pairs = |side_with_null: usize| {
            let mut sides =
                [all_sought.renamed(self.names)?.read(), values.renamed(self.names)?.read_as(reading).read()];
            let both = sides.each_ref().map(columns);
            let has_null = may_be_equal(&both[side_with_null][last], &both[side_with_null][last]);
            sides[side_with_null] = algebra::filter(take(&mut sides[side_with_null]), vec![has_null])?;
            let ([ours, theirs], [left, right]) = (both, sides);
            let tests =
                [same_keys(&ours[..last], &theirs[..last]), vec![may_be_equal(&ours[last], &theirs[last])]];
            algebra::project(algebra::join(left, JoinType::Inner, right, tests.concat())?, ours)
        };
        let open = algebra::union_all(vec![pairs(0)?, pairs(1)?])?;
        has_match(sought, distinct(open.clone(), columns(&open))?, outer)
    }

    /// A comparison other than `=` holds with some value if it does with the least or the greatest. And `x < ALL` is
    /// `NOT (x >= ANY)`. The binder has made `= ANY` and `<> ALL` an `IN`.
    fn compare(
        &mut self,
        test: SetComparison,
        inner: Inner,
        value: Expr,
        outer: &mut LogicalPlan,
    ) -> Result<Expr> {
        let is_all = test.quantifier == SetQuantifier::All;
        let op = if is_all { test.op.negate().expect("it is a comparison") } else { test.op };
        let ty = value.get_type(inner.rows.plan.schema())?;
        let of_values = |name| named(name).call(vec![value.clone()]);
        let (found, rows, known) = if ty == DataType::Null {
            let [rows] = self.summarise(inner, [count_rows()], outer)?;
            (lit(false), rows, lit(0i64))
        } else {
            let calls = [count_rows(), of_values("count"), of_values("min"), of_values("max")];
            let [rows, known, least, greatest] = self.summarise(inner, calls, outer)?;
            let holds = |extreme| self.budget.copy(&test.expr).map(|value| binary_expr(value, op, extreme));
            (holds(least)?.or(holds(greatest)?), rows, known)
        };
        let any = any(found, *test.expr, rows, known)?;
        Ok(if is_all { !any } else { any })
    }
}

/// Joins distinct `rows` to the outer rows that have the same values in `sought`. Gives the test of whether
/// one was found whose last value is not NULL.
fn has_match(sought: &[Expr], rows: LogicalPlan, outer: &mut LogicalPlan) -> Result<Expr> {
    let theirs = columns(&rows);
    *outer = algebra::join(take(outer), JoinType::Left, rows, same_keys(sought, &theirs))?;
    Ok(theirs[sought.len() - 1].clone().is_not_null())
}

/// Whether NULLs leave open if two row values are equal.
fn may_be_equal(row: &Expr, other: &Expr) -> Expr {
    in_rows(row.clone(), other.clone()).is_null()
}

fn is_plain_equality(test: &Expr) -> bool {
    let Expr::BinaryExpr(both) = test else { return false };
    both.op == Operator::Eq
        && both.left.any_column_refs()
        && both.right.any_column_refs()
        && !has_subquery(test)
}

fn is_positive(count: Expr) -> Expr {
    count.gt(lit(0i64)).is_true()
}

/// Whether a comparison holds with any of `rows` values, of which `known` are not NULL. Short of being `found`, it is
/// unknown if a NULL took part.
fn any(found: Expr, sought: Expr, rows: Expr, known: Expr) -> Result<Expr> {
    let met_null = is_positive(rows.clone()).and(sought.is_null().or(known.lt(rows)));
    when(found, lit(true)).when(met_null, lit(ScalarValue::Boolean(None))).otherwise(lit(false))
}
