//! Correlated subqueries under an aggregate. One that only filters, sorts and picks from the rows of a look-up table
//! becomes a join with the first row that matches.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Expr, ExprSchemable, FetchType, JoinType, LogicalPlan, SkipType, Sort, SortExpr, lit, when,
};

use super::joins::take_tests;
use super::{Cutter, Rows, correlated, reads_rows};
use crate::algebra::{self, conjunction, outer_columns};
use crate::functions::only_value;
use crate::gather::subquery;
use crate::join::JoinKind;
use crate::typing::check_depth;

/// `SELECT columns FROM table WHERE tests ORDER BY order [LIMIT 1]`, where `table` is not correlated.
struct Select {
    table: LogicalPlan,
    tests: Vec<Expr>,
    order: Vec<SortExpr>,
    columns: Vec<Expr>,
    is_limited: bool,
}

/// What a subquery gives for each row.
struct First {
    /// They mean nothing unless `any`.
    columns: Vec<Expr>,
    any: Expr,
    several: Expr,
}

impl Cutter<'_> {
    /// Restates expressions over `rows` without the subqueries that read them. For each it joins a table to `rows`.
    pub(super) fn unnest(&self, exprs: Vec<Expr>, rows: &mut Rows) -> Result<Vec<Expr>> {
        // One subquery may have been copied, and need be joined only once.
        let mut done: Vec<(Expr, Expr)> = Vec::new();
        let mut replace = |node: Expr| {
            let read = subquery(&node).map(|inner| outer_columns(&inner.subquery)).unwrap_or_default();
            if read.is_empty() || !read.iter().all(|column| rows.output.has_column(column)) {
                return Ok(Transformed::no(node));
            }
            if !done.iter().any(|(known, _)| *known == node) {
                done.push((node.clone(), self.joined(&node, rows)?));
            }
            let (_, value) = done.iter().find(|(known, _)| *known == node).expect("it has been added");
            self.budget.copy(value).map(Transformed::yes)
        };
        exprs.into_iter().map(|expr| Ok(expr.transform_up(&mut replace)?.data)).collect()
    }

    fn joined(&self, node: &Expr, rows: &mut Rows) -> Result<Expr> {
        match node {
            Expr::Exists(test) => {
                let First { any, .. } = rows.join_first(self.select(&test.subquery.subquery)?)?;
                Ok(if test.negated { !any } else { any })
            }
            Expr::ScalarSubquery(inner) => {
                let First { mut columns, any, several } = rows.join_first(self.select(&inner.subquery)?)?;
                let value = columns.remove(0);
                let ty = value.get_type(&rows.output)?;
                let is_theirs = value.try_as_col().is_some_and(|column| rows.joined_has(column));
                let value = if is_theirs { value } else { when(any, value).end()? };
                Ok(only_value(value, &ty, when(several, lit(2i64)).otherwise(lit(1i64))?))
            }
            _ => Err(correlated()),
        }
    }

    /// `JOIN LATERAL (... LIMIT 1) ON on`.
    pub(super) fn lateral(
        &self,
        rows: &mut Rows,
        kind: JoinType,
        other: &LogicalPlan,
        on: Vec<Expr>,
    ) -> Result<()> {
        let (select, left) = (self.select(other)?, rows.output.clone());
        if !select.is_limited {
            return Err(correlated());
        }
        let First { mut columns, any, .. } = rows.join_first(select)?;
        let on = on.iter().map(|test| self.written_out(test, other.schema(), &columns));
        let matches =
            conjunction([Ok(any)].into_iter().chain(on).collect::<Result<Vec<_>>>()?).expect("there is one");
        if kind == JoinType::Inner {
            rows.filter.push(matches);
        } else {
            columns = columns
                .into_iter()
                .map(|value| when(self.budget.copy(&matches)?, value).end())
                .collect::<Result<_>>()?;
        }
        rows.columns = Some(left.columns().into_iter().map(Expr::Column).chain(columns).collect());
        rows.output = Arc::new(left.join(other.schema())?);
        Ok(())
    }

    fn select(&self, plan: &LogicalPlan) -> Result<Select> {
        if outer_columns(plan).is_empty() && !reads_rows(plan) {
            let (table, columns) = (plan.clone(), algebra::columns(plan));
            return Ok(Select { table, tests: Vec::new(), order: Vec::new(), columns, is_limited: false });
        }
        let [input] = plan.inputs()[..] else { return Err(correlated()) };
        let mut select = self.select(input)?;
        let restate =
            |expr: &Expr| self.written_out(&expr.clone().unalias(), input.schema(), &select.columns);
        match plan {
            LogicalPlan::Projection(node) => {
                select.columns = node.expr.iter().map(restate).collect::<Result<_>>()?
            }
            _ if select.is_limited => return Err(correlated()),
            LogicalPlan::Filter(filter) => {
                select.tests.extend(split_conjunction_owned(restate(&filter.predicate)?))
            }
            LogicalPlan::Sort(sort) => {
                let key = |key: &SortExpr| Ok(key.with_expr(restate(&key.expr)?));
                select.order = sort.expr.iter().map(key).collect::<Result<_>>()?;
            }
            LogicalPlan::Limit(limit)
                if matches!(
                    (limit.get_skip_type()?, limit.get_fetch_type()?),
                    (SkipType::Literal(0), FetchType::Literal(Some(1)))
                ) =>
            {
                select.is_limited = true;
            }
            _ => return Err(correlated()),
        }
        Ok(select)
    }

    /// With `columns` in the places of the schema's.
    fn written_out(&self, expr: &Expr, schema: &DFSchema, columns: &[Expr]) -> Result<Expr> {
        let written = expr.clone().transform_up(|node| {
            match node.try_as_col().and_then(|name| schema.maybe_index_of_column(name)) {
                Some(place) => self.budget.copy(&columns[place]).map(Transformed::yes),
                None => Ok(Transformed::no(node)),
            }
        })?;
        check_depth(&written.data).map(|()| written.data)
    }
}

/// The table with names that only this `join` has, also in the expressions that read it.
fn renamed<'a>(
    table: LogicalPlan,
    join: usize,
    readers: impl Iterator<Item = &'a mut Expr>,
) -> Result<LogicalPlan> {
    let old = table.schema().columns();
    let new = (0..old.len()).map(|place| Column::new_unqualified(format!("{place}@{join}")));
    let to: BTreeMap<_, _> = old.iter().cloned().zip(new).collect();
    let rename = |node| match node {
        Expr::Column(column) => Ok(Transformed::yes(to.get(&column).cloned().unwrap_or(column).into())),
        other => algebra::redirect_subquery(other, &to).map(Transformed::yes),
    };
    for reader in readers {
        *reader = take(reader).transform_up(rename)?.data;
    }
    algebra::project(
        table,
        old.iter().map(|column| Expr::from(column.clone()).alias(&to[column].name)).collect(),
    )
}

impl Rows {
    fn join_first(
        &mut self,
        Select { mut table, tests, order, columns, is_limited }: Select,
    ) -> Result<First> {
        if order.iter().any(|key| key.expr.contains_outer()) {
            return Err(correlated());
        }
        let (mut tests, mut columns) = (self.adopt(tests)?, self.adopt(columns)?);
        // Before the sort, since a test with a subquery in it becomes a join, which keeps no order.
        let theirs = take_tests(&mut tests, &[table.schema()]);
        table = algebra::filter(table, theirs)?;
        if table.schema().fields().is_empty() {
            // It has no `FROM`, and its rows are counted by their columns.
            table = algebra::project(table, vec![lit(true).alias(format!("row@{}", self.joins.len()))])?;
        }
        if !order.is_empty() {
            table = LogicalPlan::Sort(Sort { expr: order, input: Arc::new(table), fetch: None });
        }
        // `BETWEEN` copies a subquery, so another copy may have been joined already.
        if table.schema().columns().iter().any(|column| self.output.has_column(column)) {
            table = renamed(table, self.joins.len(), tests.iter_mut().chain(&mut columns))?;
        }
        self.join(JoinKind::First, table, tests)?;
        let mut flags = self.output.columns().into_iter().rev().map(Expr::Column);
        let (several, any) = flags.next().zip(flags.next()).expect("the join has added them");
        Ok(First { columns, any, several: if is_limited { lit(false) } else { several } })
    }

    /// Makes a subquery's references to these rows plain columns.
    fn adopt(&self, exprs: Vec<Expr>) -> Result<Vec<Expr>> {
        let adopt = |node| match node {
            Expr::OuterReferenceColumn(_, column) if self.output.has_column(&column) => {
                Ok(Transformed::yes(Expr::Column(column)))
            }
            other => Ok(Transformed::no(other)),
        };
        exprs.into_iter().map(|expr| Ok(expr.transform_up(adopt)?.data)).collect()
    }

    fn joined_has(&self, column: &Column) -> bool {
        self.joins.last().is_some_and(|join| join.other.schema().has_column(column))
    }
}
