//! One pass over a query's syntax: bounds its size, has its [clauses] checked, and applies `respell`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, LimitClause, Query, Select, TableFactor, VisitMut, VisitorMut};

use super::respell::{flatten, number, respell};
use super::{clauses, folded};
use crate::SqlError;
use crate::typing::MAX_CASE_DEPTH;

/// Every later walk of an expression recurses, on this peer and on those that evaluate it.
const MAX_DEPTH: usize = 64;
/// Tables and subqueries in `FROM` clauses, where a CTE counts in full each time that it is read.
const MAX_RELATIONS: usize = 64;

pub(super) fn tidy(query: &mut Query) -> Result<(), SqlError> {
    query.visit(&mut Tidy::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Tidy {
    depth: usize,
    case_depth: usize,
    /// The queries that enclose the place being visited.
    queries: Vec<Enclosing>,
    /// How many relations each CTE so far stands for. Of two with one name, the larger.
    ctes: BTreeMap<String, usize>,
}

struct Enclosing {
    /// Its CTEs that are still to be visited. They come before anything else in it.
    ctes: VecDeque<String>,
    relations: usize,
}

fn flow(checked: Result<(), SqlError>) -> ControlFlow<SqlError> {
    checked.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

fn at_most(count: usize, limit: usize) -> ControlFlow<SqlError> {
    if count > limit { ControlFlow::Break(SqlError::too_complex()) } else { ControlFlow::Continue(()) }
}

impl Tidy {
    fn read(&mut self, relations: usize) -> ControlFlow<SqlError> {
        let Some(query) = self.queries.last_mut() else { return ControlFlow::Continue(()) };
        query.relations += relations;
        at_most(query.relations, MAX_RELATIONS)
    }
}

impl VisitorMut for Tidy {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<SqlError> {
        flow(clauses::of_query(query))?;
        if let Some(fetch) = query.fetch.take() {
            let offset = match query.limit_clause.take() {
                Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset,
                Some(_) => return ControlFlow::Break(SqlError::unsupported("FETCH beside LIMIT")),
                None => None,
            };
            let limit = Some(fetch.quantity.unwrap_or_else(|| number("1")));
            query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
        }
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables).map(|cte| folded(&cte.alias.name));
        self.queries.push(Enclosing { ctes: ctes.collect(), relations: 0 });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<SqlError> {
        let relations = self.queries.pop().map_or(0, |query| query.relations);
        match self.queries.last_mut().and_then(|outer| outer.ctes.pop_front()) {
            Some(name) => {
                let known = self.ctes.entry(name).or_default();
                *known = relations.max(*known);
                ControlFlow::Continue(())
            }
            None => self.read(relations),
        }
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<SqlError> {
        flow(clauses::of_select(select))
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<SqlError> {
        let mut relations = 1;
        flow(clauses::of_factor(factor))?;
        if let TableFactor::Table { name, .. } = factor {
            let name = name.0.last().and_then(|part| part.as_ident()).map(folded);
            relations += name.and_then(|name| self.ctes.get(&name)).unwrap_or(&0);
        }
        self.read(relations)
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        flow(clauses::of_expr(expr))?;
        flatten(expr);
        self.depth += usize::from(!matches!(expr, Expr::Nested(_)));
        self.case_depth += usize::from(matches!(expr, Expr::Case { .. }));
        at_most(self.depth, MAX_DEPTH)?;
        at_most(self.case_depth, MAX_CASE_DEPTH)
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        self.depth -= usize::from(!matches!(expr, Expr::Nested(_)));
        self.case_depth -= usize::from(matches!(expr, Expr::Case { .. }));
        if let Err(refusal) = super::scalars::respell(expr) {
            return ControlFlow::Break(refusal);
        }
        respell(expr);
        ControlFlow::Continue(())
    }
}
