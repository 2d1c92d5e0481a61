//! Simplifies a `SELECT` that can have no row, because it reads a system table that is always empty.
//!
//! Clients ask about indexes, defaults and policies with arrays, JSON and functions that do not exist here. With no
//! row, none of that would ever be evaluated, so it is dropped, and only the names of the columns remain.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, JoinOperator, ObjectName, OrderBy, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableFactor, TableWithJoins, Value, Visit, Visitor,
};

use super::functions::{name_of, null};
use crate::syntax::folded;

/// For each query that is being rewritten, innermost last: its CTEs, and whether those that are done are empty.
#[derive(Default)]
pub(crate) struct Ctes(Vec<Vec<(String, Option<bool>)>>);

impl Ctes {
    pub fn enter(&mut self, query: &Query) {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.0.push(ctes.map(|cte| (folded(&cte.alias.name), None)).collect());
    }

    /// A query's CTEs are visited before anything else in it.
    pub fn leave(&mut self, query: &Query) {
        self.0.pop();
        if let Some((_, next)) = self.0.last_mut().into_iter().flatten().find(|(_, done)| done.is_none()) {
            // One that the client wrote without rows keeps the types of its columns, and so must what reads it.
            let is_null =
                |item: &SelectItem| matches!(item, SelectItem::ExprWithAlias { expr, .. } if *expr == null());
            *next = Some(
                is_empty(query) && query.body.as_select().is_some_and(|it| it.projection.iter().all(is_null)),
            );
        }
    }

    /// Whether a CTE of this name can be read here.
    pub fn has(&self, name: &str) -> bool {
        self.0.iter().flatten().any(|(known, done)| known == name && done.is_some())
    }

    fn is_empty(&self, name: &str) -> bool {
        let named = self.0.iter().rev().flatten().filter(|(known, _)| known == name);
        named.filter_map(|(_, is_empty)| *is_empty).next().unwrap_or(false)
    }
}

fn never() -> Expr {
    Expr::value(Value::Boolean(false))
}

/// Whether it is of the form `SELECT ... WHERE false`, which [`simplify`] leaves.
pub(super) fn is_empty(query: &Query) -> bool {
    matches!(&*query.body, SetExpr::Select(select)
        if select.from.is_empty() && select.selection == Some(never()) && !always_has_a_row(select))
}

/// Whether it is `SELECT array_agg(...)` of no rows, which is NULL.
pub(super) fn is_array_of_nothing(query: &Query, ctes: &Ctes) -> bool {
    query.with.is_none()
        && query.body.as_select().is_some_and(|select| {
            select.from.iter().any(|item| joins_nothing(item, ctes))
                && matches!(&select.projection[..], [SelectItem::ExprWithAlias { expr, .. }]
                    if name_of(expr).is_some_and(|name| name == "array_agg"))
        })
}

/// Its subqueries have been simplified.
pub(super) fn simplify(select: &mut Select, ctes: &Ctes) {
    if !select.from.iter().any(|item| joins_nothing(item, ctes)) || always_has_a_row(select) {
        return;
    }
    let columns = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => {
            Some(vec![SelectItem::ExprWithAlias { expr: null(), alias: alias.clone() }])
        }
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
            columns_of_nothing(select, name)
        }
        _ => None,
    };
    let Some(columns) = select.projection.iter().map(columns).collect::<Option<Vec<_>>>() else { return };
    select.projection = columns.concat();
    (select.from, select.selection, select.distinct) = (Vec::new(), Some(never()), None);
    (select.group_by, select.having) = (GroupByExpr::Expressions(Vec::new(), Vec::new()), None);
}

/// What `name.*` stands for, if that is an empty table. Its columns are constants.
fn columns_of_nothing(select: &Select, name: &ObjectName) -> Option<Vec<SelectItem>> {
    let [name] = &name.0[..] else { return None };
    let name = folded(name.as_ident()?);
    let mut factors = select
        .from
        .iter()
        .flat_map(|item| item.joins.iter().map(|join| &join.relation).chain([&item.relation]));
    factors.find_map(|factor| match factor {
        TableFactor::Derived { lateral: false, subquery, alias: Some(alias), .. }
            if folded(&alias.name) == name
                && alias.columns.is_empty()
                && subquery.with.is_none()
                && is_empty(subquery) =>
        {
            Some(subquery.body.as_select()?.projection.clone())
        }
        _ => None,
    })
}

fn joins_nothing(item: &TableWithJoins, ctes: &Ctes) -> bool {
    let is_nothing = |factor: &TableFactor| match factor {
        TableFactor::Derived { subquery, .. } => is_empty(subquery),
        TableFactor::NestedJoin { table_with_joins, .. } => joins_nothing(table_with_joins, ctes),
        TableFactor::Table { name, args: None, .. } if let [name] = &name.0[..] => {
            name.as_ident().is_some_and(|name| ctes.is_empty(&folded(name)))
        }
        _ => false,
    };
    item.joins.iter().fold(is_nothing(&item.relation), |left, join| match join.join_operator {
        JoinOperator::Join(_) | JoinOperator::Inner(_) | JoinOperator::CrossJoin(_) => {
            left || is_nothing(&join.relation)
        }
        JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => left,
        _ => false,
    })
}

/// An aggregate without keys has a row even if its input has none.
fn always_has_a_row(select: &Select) -> bool {
    let is_key =
        |key: &Expr| matches!(key, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_));
    let has_keys = matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.iter().any(is_key));
    !has_keys
        && (select.having.is_some() || select.projection.visit(&mut FindAggregate::default()).is_break())
}

/// Whether only an aggregate in it, or in its order, makes one row of all its input.
pub(super) fn is_one_group(select: &Select, order: Option<&OrderBy>) -> bool {
    let mut find = FindAggregate { skips_windows: true, ..FindAggregate::default() };
    !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if !keys.is_empty())
        && (select.projection.visit(&mut find).is_break()
            || select.having.visit(&mut find).is_break()
            || order.is_some_and(|order| order.visit(&mut find).is_break()))
}

#[derive(Default)]
struct FindAggregate {
    subqueries: usize,
    skips_windows: bool,
}

impl Visitor for FindAggregate {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if self.skips_windows && matches!(expr, Expr::Function(call) if call.over.is_some()) {
            return ControlFlow::Continue(());
        }
        let known = crate::Planner::shared().above.state.aggregate_functions();
        let is_aggregate = |name: String| name.ends_with("_agg") || known.contains_key(&name);
        match self.subqueries == 0 && name_of(expr).is_some_and(is_aggregate) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}
