//! From a query's syntax to a typed plan, by PostgreSQL's rules for what each name means.
//!
//! DataFusion binds only scalar expressions, and resolves none of the user's names. Its binder of whole queries tells
//! columns apart by how they print, and so confuses some that differ. Here each name is resolved once, to a column
//! that is like no other (see [`crate::algebra`]), and each operator is typed before anything is built on it.

mod expr;
mod frame;
mod from;
pub(crate) mod gapfill;
mod group;
mod nodes;
mod parameters;
mod scope;
mod select;
mod series;
mod sets;
mod spellings;
mod stored;
mod subtotals;
mod views;
mod wanted;
mod window;

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Distinct, Expr, FetchType, Limit, LogicalPlan, SkipType, cast};
use datafusion::sql::sqlparser::ast::{self, LimitClause, SetExpr};

use crate::algebra::{self, Names, shown_name};
use crate::context::Context;
use crate::functions::named;
use crate::syntax::folded;
use crate::typing::{
    Budget, NUMERIC, StatementZone, Typer, read_literal, reading, selected, trimmed, type_operator,
};
use crate::{Session, SqlError};
pub(crate) use parameters::Unbound;
use scope::{Cte, Scope};
use stored::Filling;
pub(crate) use views::Nesting;

pub(crate) struct Binder<'a> {
    pub context: Context<'a>,
    /// In microseconds since 1970.
    pub now: Option<i64>,
    pub zone: &'a StatementZone,
    pub budget: &'a Budget,
    pub names: &'a Names,
    /// Present if the statement is only to be described.
    pub unbound: Option<&'a Unbound>,
    pub session: &'a Session,
    /// Among its parameters that have no type.
    pub times_with_offsets: BTreeSet<String>,
    pub nesting: Nesting,
}

fn wrong<T>(why: impl Into<String>) -> Result<T> {
    Err(SqlError::BadSql(why.into()).into())
}

fn unsupported<T>(what: impl std::fmt::Display) -> Result<T> {
    Err(SqlError::unsupported(what).into())
}

impl Binder<'_> {
    pub fn statement(&self, query: ast::Query, filling: Filling) -> Result<LogicalPlan> {
        self.for_columns(self.query_into(query, &Scope::default(), filling)?, filling)
    }

    fn query(&self, query: ast::Query, outer: &Scope) -> Result<LogicalPlan> {
        self.query_into(query, outer, &[])
    }

    fn query_into(&self, mut query: ast::Query, outer: &Scope, filling: Filling) -> Result<LogicalPlan> {
        self.settle_parameters(&mut query.body, filling);
        let mut scope = outer.inner(Vec::new());
        for cte in query.with.into_iter().flat_map(|with| with.cte_tables) {
            let plan = without_ties(self.query(*cte.query, &scope)?)?;
            let columns = from::renamed(shown_names(&plan), &cte.alias)?;
            scope.define(folded(&cte.alias.name), Cte::new(plan, columns))?;
        }
        let order = match query.order_by.map(|order| order.kind) {
            Some(ast::OrderByKind::Expressions(keys)) => keys,
            Some(ast::OrderByKind::All(_)) => return unsupported("ORDER BY ALL"),
            None => Vec::new(),
        };
        let plan = match *query.body {
            SetExpr::Select(select) => self.select(*select, order, &scope)?,
            // Parentheses hide nothing from the order.
            SetExpr::Query(mut inner) if inner.order_by.is_none() && !order.is_empty() => {
                let kind = ast::OrderByKind::Expressions(order);
                inner.order_by = Some(ast::OrderBy { kind, interpolate: None });
                self.query_into(*inner, &scope, filling)?
            }
            body => self.order_all(self.body(body, &scope, filling)?, order, &scope)?,
        };
        match query.limit_clause {
            Some(limit) => self.limit(plan, limit, &scope),
            None => Ok(plan),
        }
    }

    fn body(&self, body: SetExpr, scope: &Scope, filling: Filling) -> Result<LogicalPlan> {
        match body {
            SetExpr::Select(select) => self.select(*select, Vec::new(), scope),
            SetExpr::Query(query) => self.query_into(*query, scope, filling),
            SetExpr::Values(values) => self.values(values, scope, filling),
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                self.set_operation(self.sides(*left, *right, scope)?, op, set_quantifier)
            }
            other => unsupported(other),
        }
    }

    fn limit(&self, input: LogicalPlan, clause: LimitClause, scope: &Scope) -> Result<LogicalPlan> {
        let (fetch, skip) = match clause {
            LimitClause::LimitOffset { limit, offset, limit_by } if limit_by.is_empty() => {
                (limit, offset.map(|offset| offset.value))
            }
            _ => return unsupported("this form of LIMIT"),
        };
        let whole = |count: Expr| Box::new(cast(count.unalias(), DataType::Int64));
        let rows = |count| self.expr_as(count, scope, Some(&DataType::Int64)).map(whole);
        let count = |count: Option<_>| count.map(rows).transpose();
        let limit = Limit { skip: count(skip)?, fetch: count(fetch)?, input: Arc::new(input) };
        let plan = self.typed(LogicalPlan::Limit(limit))?;
        if let LogicalPlan::Limit(limit) = &plan
            && let (SkipType::Literal(_), FetchType::Literal(_)) =
                (limit.get_skip_type()?, limit.get_fetch_type()?)
        {
            return Ok(plan);
        }
        unsupported("a LIMIT or OFFSET that is not a constant")
    }

    fn typed(&self, operator: LogicalPlan) -> Result<LogicalPlan> {
        type_operator(operator, self.budget)
    }

    fn typer<'a>(&'a self, schema: &'a DFSchema) -> Typer<'a> {
        Typer { schema, now: self.now, zone: self.zone, budget: self.budget }
    }

    /// Of numerics that are equal, one stays, with its scale.
    fn distinct(&self, input: LogicalPlan) -> Result<LogicalPlan> {
        if input.schema().fields().iter().all(|field| *field.data_type() != NUMERIC) {
            return self.typed(LogicalPlan::Distinct(Distinct::All(Arc::new(input))));
        }
        let (mut keys, mut calls, mut kept) = (Vec::new(), Vec::new(), Vec::new());
        for (column, field) in algebra::columns(&input).into_iter().zip(input.schema().fields()) {
            let (list, computed) = match *field.data_type() {
                NUMERIC => {
                    keys.push(self.names.define("", trimmed(column.clone())).0);
                    (&mut calls, named("min").call(vec![column]))
                }
                _ => (&mut keys, column),
            };
            let (computed, column) = self.names.define("", computed);
            list.push(computed);
            kept.push((shown_name(field.name()).into(), reading(column, field)));
        }
        self.project(self.typed(algebra::aggregate(input, keys, calls)?)?, kept)
    }

    fn filter(&self, input: LogicalPlan, mut test: Expr) -> Result<LogicalPlan> {
        read_literal(&mut test, &DataType::Boolean)?;
        self.typed(algebra::filter(input, vec![test.unalias()])?)
    }

    /// A projection that gives every column a fresh name.
    fn project(&self, input: LogicalPlan, outputs: Vec<(String, Expr)>) -> Result<LogicalPlan> {
        let exprs =
            outputs.into_iter().map(|(name, expr)| selected(expr, self.names.fresh(&name), input.schema()));
        let exprs = exprs.collect::<Result<_>>()?;
        self.typed(algebra::project(input, exprs)?)
    }

    /// The first `width` columns.
    fn narrow(&self, input: LogicalPlan, width: usize) -> Result<LogicalPlan> {
        if input.schema().fields().len() == width {
            return Ok(input);
        }
        let kept = outputs(&input).into_iter().take(width).collect();
        self.project(input, kept)
    }
}

/// Has a sort tell all rows apart that differ. Each reading of a CTE may ask for another number of its first rows, and they
/// must agree on which those are.
fn without_ties(plan: LogicalPlan) -> Result<LogicalPlan> {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => {
            Ok(plan.map_children(|input| without_ties(input).map(Transformed::yes))?.data)
        }
        LogicalPlan::Sort(mut sort) if algebra::outer_columns(&sort.input).is_empty() => {
            let mut others = algebra::columns(&sort.input);
            others.retain(|column| sort.expr.iter().all(|key| key.expr != *column));
            sort.expr.extend(others.into_iter().map(|column| column.sort(true, false)));
            Ok(LogicalPlan::Sort(sort))
        }
        other => Ok(other),
    }
}

fn shown_names(plan: &LogicalPlan) -> Vec<String> {
    plan.schema().fields().iter().map(|field| shown_name(field.name()).into()).collect()
}

/// Each column of a query, with the name that the user knows it by.
fn outputs(plan: &LogicalPlan) -> Vec<(String, Expr)> {
    let columns = algebra::columns(plan).into_iter().zip(plan.schema().fields());
    shown_names(plan).into_iter().zip(columns.map(|(column, field)| reading(column, field))).collect()
}
