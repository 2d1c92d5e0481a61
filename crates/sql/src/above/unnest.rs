//! Turns subqueries and lateral joins into plain joins.
//!
//! A subquery in an expression is summed up in at most one row for each outer row, which a left join puts beside that
//! row. The expression then reads columns, so its NULL rules are those of any other, wherever it stands.
//!
//! Plans are rewritten from the top. So the operator at hand is never itself correlated.

use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{SetComparison, SetQuantifier};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator, binary_expr, lit, when,
};

use super::decorrelate::{Domain, Keyed, same_keys};
use super::joins::is_inner_join;
use super::stage::Stage;
use crate::SqlError;
use crate::algebra::{self, Names, columns, columns_read, outer_columns};
use crate::functions::{any_value, count_rows, named, only_value};
use crate::gather::subquery;

/// The plan's stages, in the order in which they must run. The last gives its rows.
pub(super) fn unnest(plan: LogicalPlan, names: &Names) -> Result<Vec<LogicalPlan>> {
    let mut unnester = Unnester { names, stages: Vec::new() };
    unnester.store(plan)?;
    Ok(unnester.stages)
}

struct Unnester<'a> {
    names: &'a Names,
    stages: Vec<LogicalPlan>,
}

/// A subquery's rows for all outer rows. Those for one of them have its `outer` columns as their keys.
struct Inner {
    rows: Keyed,
    outer: Vec<Expr>,
}

fn has_subquery(expr: &Expr) -> bool {
    expr.exists(|node| Ok(subquery(node).is_some())).unwrap_or_default()
}

fn distinct(plan: LogicalPlan, keys: Vec<Expr>) -> Result<LogicalPlan> {
    algebra::aggregate(plan, keys, Vec::new())
}

impl Unnester<'_> {
    fn store(&mut self, plan: LogicalPlan) -> Result<Stage> {
        let plan = plan.transform_down(|node| self.operator(node).map(Transformed::yes))?.data;
        let stage = Stage::new(self.stages.len(), plan.schema());
        self.stages.push(plan);
        stage
    }

    fn operator(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let kept = columns(&plan);
        let rewritten = match plan {
            LogicalPlan::Distinct(Distinct::All(input)) => {
                return distinct(Arc::unwrap_or_clone(input), kept);
            }
            LogicalPlan::Join(join) if !outer_columns(&join.right).is_empty() => self.lateral(join)?,
            _ if !plan.expressions().iter().any(has_subquery) => return Ok(plan),
            LogicalPlan::Join(join) => self.join(join)?,
            LogicalPlan::Filter(filter) => {
                self.filter(Arc::unwrap_or_clone(filter.input), filter.predicate)?
            }
            _ => {
                let mut input = plan.inputs()[0].clone();
                let exprs = plan.expressions().into_iter().map(|expr| self.expr(expr, &mut input));
                plan.with_new_exprs(exprs.collect::<Result<_>>()?, vec![input])?
            }
        };
        algebra::project(rewritten, kept)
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
        input = algebra::filter(input, tests)?;
        for test in rest {
            let test = self.expr(test, &mut input)?;
            input = algebra::filter(input, vec![test])?;
        }
        Ok(input)
    }

    fn lateral(&mut self, join: Join) -> Result<LogicalPlan> {
        let mut left = Arc::unwrap_or_clone(join.left);
        let Inner { rows, outer } = self.inner(&join.right, &mut left)?;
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
        let test = test.transform_up(|node| {
            if subquery(&node).is_none() {
                return Ok(Transformed::no(node));
            }
            let read = columns_read(&node);
            let side =
                sides.iter_mut().find(|side| read.iter().all(|column| side.schema().has_column(column)));
            let side =
                side.ok_or_else(|| SqlError::unsupported("a subquery on both sides of an outer join"))?;
            self.subquery(node, side).map(Transformed::yes)
        })?;
        let [left, right] = sides;
        algebra::join(left, join.join_type, right, vec![test.data])
    }

    /// Restates an expression without its subqueries, and adds to `outer` the columns that it then needs.
    fn expr(&mut self, expr: Expr, outer: &mut LogicalPlan) -> Result<Expr> {
        Ok(expr.transform_up(|node| self.subquery(node, outer).map(Transformed::yes))?.data)
    }

    fn subquery(&mut self, node: Expr, outer: &mut LogicalPlan) -> Result<Expr> {
        let Some(plan) = subquery(&node).map(|inner| inner.subquery.clone()) else { return Ok(node) };
        let (inner, value) = (self.inner(&plan, outer)?, columns(&plan).remove(0));
        let negate_if = |negated, test: Expr| if negated { !test } else { test };
        Ok(match node {
            Expr::Exists(test) => {
                let [rows] = self.summarise(inner, [count_rows()], outer)?;
                negate_if(test.negated, is_positive(rows))
            }
            Expr::InSubquery(test) => negate_if(test.negated, self.is_in(*test.expr, inner, value, outer)?),
            Expr::SetComparison(test) => self.compare(test, inner, value, outer)?,
            _ => {
                let ty = value.get_type(plan.schema())?;
                let [any, rows] =
                    self.summarise(inner, [any_value(&ty).call(vec![value]), count_rows()], outer)?;
                only_value(any, &ty, rows)
            }
        })
    }

    fn inner(&mut self, plan: &LogicalPlan, outer: &mut LogicalPlan) -> Result<Inner> {
        let read: Vec<Expr> = outer_columns(plan).into_iter().map(Expr::Column).collect();
        if read.is_empty() {
            return Ok(Inner { rows: Keyed { plan: plan.clone(), keys: Vec::new() }, outer: read });
        }
        *outer = self.store(take(outer))?.read();
        let values = self.store(distinct(outer.clone(), read.clone())?)?;
        Ok(Inner { rows: Domain { values, names: self.names }.push_into(plan)?, outer: read })
    }

    /// Puts beside each outer row these aggregates of its inner rows. If it has none, they may all be NULL.
    fn summarise<const N: usize>(
        &self,
        inner: Inner,
        calls: [Expr; N],
        outer: &mut LogicalPlan,
    ) -> Result<[Expr; N]> {
        let defined = calls.map(|call| self.names.define("", call));
        let calls = defined.iter().map(|(call, _)| call.clone()).collect();
        let tests = same_keys(&inner.outer, &inner.rows.keys);
        let summary = algebra::aggregate(inner.rows.plan, inner.rows.keys, calls)?;
        *outer = algebra::join(take(outer), JoinType::Left, summary, tests)?;
        Ok(defined.map(|(_, column)| column))
    }

    fn is_in(&mut self, sought: Expr, inner: Inner, value: Expr, outer: &mut LogicalPlan) -> Result<Expr> {
        let (computed, sought) = self.names.define("", sought);
        *outer = algebra::extend(take(outer), vec![computed])?;
        let keys = inner.rows.keys;
        let values = self.store(distinct(inner.rows.plan, [keys.clone(), vec![value.clone()]].concat())?)?;
        let matches = values.renamed(self.names)?.read();
        let found = columns(&matches).remove(keys.len()).is_not_null();
        let tests = same_keys(&[inner.outer.clone(), vec![sought.clone()]].concat(), &columns(&matches));
        *outer = algebra::join(take(outer), JoinType::Left, matches, tests)?;

        let inner = Inner { rows: Keyed { plan: values.read(), keys }, outer: inner.outer };
        let [rows, known] = self.summarise(inner, [count_rows(), named("count").call(vec![value])], outer)?;
        any(found, sought, rows, known)
    }

    /// A comparison other than `=` holds with some value if it does with the least or the greatest. And `x < ALL` is
    /// `NOT (x >= ANY)`. The binder has made `= ANY` and `<> ALL` an `IN`.
    fn compare(
        &self,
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
            let holds = |extreme| binary_expr((*test.expr).clone(), op, extreme);
            (holds(least).or(holds(greatest)), rows, known)
        };
        let any = any(found, *test.expr, rows, known)?;
        Ok(if is_all { !any } else { any })
    }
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
