//! One pass over a query's syntax: bounds its depth, refuses clauses that DataFusion would silently ignore,
//! and respells the few things that it would read differently from PostgreSQL.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
    LimitClause, Query, Select, SetExpr, TableFactor, Value, VisitMut, VisitorMut,
};

use super::{folded, names};
use crate::SqlError;

/// Every later walk of an expression recurses, on this peer and on those that evaluate it.
const MAX_DEPTH: usize = 64;
const MAX_RELATIONS: usize = 128;

pub(super) fn tidy(query: &mut Query) -> Result<(), SqlError> {
    query.visit(&mut Tidy::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Tidy {
    depth: usize,
    relations: usize,
}

fn refuse_if(present: bool, what: &str) -> ControlFlow<SqlError> {
    if present { ControlFlow::Break(SqlError::unsupported(what)) } else { ControlFlow::Continue(()) }
}

impl VisitorMut for Tidy {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<SqlError> {
        refuse_if(query.with.as_ref().is_some_and(|with| with.recursive), "WITH RECURSIVE")?;
        refuse_if(!query.locks.is_empty() || query.for_clause.is_some(), "a FOR clause")?;
        refuse_if(query.settings.is_some(), "SETTINGS")?;
        if let Some(fetch) = query.fetch.take() {
            refuse_if(fetch.with_ties || fetch.percent, "FETCH with TIES or PERCENT")?;
            let offset = match query.limit_clause.take() {
                Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset,
                other => refuse_if(other.is_some(), "FETCH beside LIMIT").map_continue(|()| None)?,
            };
            let limit = Some(fetch.quantity.unwrap_or_else(|| number("1")));
            query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
        }
        ControlFlow::Continue(())
    }

    // Names come last, because finding them walks expressions whose depth must have been checked.
    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<SqlError> {
        if let (SetExpr::Select(select), Some(order)) = (&mut *query.body, &mut query.order_by) {
            names::settle_order(select, order);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<SqlError> {
        refuse_if(select.into.is_some(), "SELECT INTO")?;
        refuse_if(select.projection.is_empty(), "a SELECT of no columns")?;
        names::name_columns(select);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<SqlError> {
        self.relations += 1;
        if self.relations > MAX_RELATIONS {
            return ControlFlow::Break(SqlError::too_complex());
        }
        match factor {
            TableFactor::Table { name, args: Some(_), .. } => {
                refuse_if(true, &format!("the table function {name}"))
            }
            TableFactor::Table { sample, .. } | TableFactor::Derived { sample, .. } => {
                refuse_if(sample.is_some(), "TABLESAMPLE")
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return ControlFlow::Break(SqlError::too_complex());
        }
        balance(expr);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        self.depth -= 1;
        respell(expr);
        ControlFlow::Continue(())
    }
}

fn number(digits: &str) -> Expr {
    Expr::value(Value::Number(digits.into(), false))
}

/// Turns a long chain of ANDs or ORs, as tools generate them, into a shallow tree.
fn balance(expr: &mut Expr) {
    const LONG: usize = 16;
    let Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } = expr else { return };
    let op = op.clone();
    let links = std::iter::successors(Some(&*expr), |link| match link {
        Expr::BinaryOp { left, op: next, .. } if *next == op => Some(&**left),
        _ => None,
    });
    // A balanced tree's left edge is short too, so its parts are not taken apart again and again.
    if links.count() <= LONG {
        return;
    }
    let mut terms = Vec::new();
    let mut rest = std::mem::replace(expr, number("0"));
    loop {
        match rest {
            Expr::BinaryOp { left, op: next, right } if next == op => {
                terms.push(*right);
                rest = *left;
            }
            first => break terms.push(first),
        }
    }
    terms.reverse();
    *expr = join(terms, &op);
}

fn join(mut terms: Vec<Expr>, op: &BinaryOperator) -> Expr {
    if terms.len() == 1 {
        return terms.remove(0);
    }
    let right = Box::new(join(terms.split_off(terms.len() / 2), op));
    Expr::BinaryOp { left: Box::new(join(terms, op)), op: op.clone(), right }
}

fn respell(expr: &mut Expr) {
    match expr {
        // A literal that no decimal can hold is a DOUBLE.
        Expr::Value(value) => {
            let Value::Number(digits, _) = &value.value else { return };
            let (mantissa, exponent) = digits.split_once(['e', 'E']).unwrap_or((digits, "0"));
            if !exponent.parse::<i8>().is_ok_and(|e| mantissa.len() + usize::from(e.unsigned_abs()) <= 38) {
                *expr = Expr::Cast {
                    kind: CastKind::Cast,
                    expr: Box::new(Expr::value(Value::SingleQuotedString(digits.clone()))),
                    data_type: DataType::DoublePrecision,
                    array: false,
                    format: None,
                };
            }
        }
        Expr::Function(call) => {
            let name = call.name.0.last().and_then(|part| part.as_ident()).map(folded);
            let FunctionArguments::List(list) = &mut call.args else { return };
            match (name.as_deref(), &mut list.args[..], &call.within_group[..]) {
                (Some("count"), [FunctionArg::Unnamed(star @ FunctionArgExpr::Wildcard)], []) => {
                    *star = FunctionArgExpr::Expr(number("1"));
                }
                (Some("percentile_disc"), [_], [order]) if order.options.asc != Some(false) => {
                    let value = call.within_group.remove(0).expr;
                    list.args.insert(0, FunctionArg::Unnamed(FunctionArgExpr::Expr(value)));
                    call.name = Ident::new("quantile_disc").into();
                }
                _ => {}
            }
        }
        _ => {}
    }
}
