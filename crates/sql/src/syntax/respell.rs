//! Rewrites the few expressions that DataFusion would refuse, or read differently from PostgreSQL.

use std::mem::replace;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArgumentList, FunctionArguments, Ident, Value,
};

use super::folded;
use crate::functions::{ROW, ROW_OR_NULL};

/// A balanced tree's left edge is shorter than this too, so its parts are not taken apart again and again.
const LONG_CHAIN: usize = 16;

pub(super) fn number(digits: &str) -> Expr {
    Expr::value(Value::Number(digits.into(), false))
}

pub(super) fn text(text: String) -> Expr {
    Expr::value(Value::SingleQuotedString(text))
}

pub(super) fn take(expr: &mut Expr) -> Expr {
    replace(expr, Expr::value(Value::Null))
}

/// Makes shallow what tools generate deep: chains of AND or OR, and of `ELSE CASE`.
pub(super) fn flatten(expr: &mut Expr) {
    match expr {
        Expr::BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
            let op = op.clone();
            balance(expr, &op);
        }
        Expr::Case { operand: None, conditions, else_result, .. } => {
            while let Some(Expr::Case { operand: None, conditions: more, else_result: last, .. }) =
                else_result.as_deref_mut()
            {
                conditions.append(more);
                *else_result = last.take();
            }
        }
        _ => {}
    }
}

fn balance(expr: &mut Expr, op: &BinaryOperator) {
    let links = std::iter::successors(Some(&*expr), |link| match link {
        Expr::BinaryOp { left, op: next, .. } if next == op => Some(&**left),
        _ => None,
    });
    if links.count() <= LONG_CHAIN {
        return;
    }
    let mut terms = Vec::new();
    let mut rest = take(expr);
    loop {
        match rest {
            Expr::BinaryOp { left, op: next, right } if next == *op => {
                terms.push(*right);
                rest = *left;
            }
            first => break terms.push(first),
        }
    }
    terms.reverse();
    *expr = join(terms, op);
}

pub(super) fn join(mut terms: Vec<Expr>, op: &BinaryOperator) -> Expr {
    if terms.len() == 1 {
        return terms.remove(0);
    }
    let right = Box::new(join(terms.split_off(terms.len() / 2), op));
    Expr::BinaryOp { left: Box::new(join(terms, op)), op: op.clone(), right }
}

pub(super) fn respell(expr: &mut Expr) {
    if let Expr::Function(function) = expr
        && let Some(respelled) = respell_call(function)
    {
        *expr = respelled;
    }
}

fn respell_call(call: &mut Function) -> Option<Expr> {
    use {FunctionArg::Unnamed, FunctionArgExpr as Argument};
    let name = folded(call.name.0.last()?.as_ident()?);
    let FunctionArguments::List(list) = &mut call.args else { return None };
    // A number is a constant here, which DataFusion would take for the place of a column.
    for clause in &mut list.clauses {
        let FunctionArgumentClause::OrderBy(keys) = clause else { continue };
        for key in keys.iter_mut().filter(|key| matches!(key.expr, Expr::Value(_))) {
            key.expr = Expr::Nested(Box::new(take(&mut key.expr)));
        }
    }
    match (&*name, &mut list.args[..], &call.within_group[..]) {
        ("count", [Unnamed(star @ Argument::Wildcard)], []) => *star = Argument::Expr(number("1")),
        ("percentile_cont", [_], [order]) | ("mode", [], [order]) => {
            let descending = Expr::value(Value::Boolean(order.options.asc == Some(false)));
            list.args.insert(0, Unnamed(Argument::Expr(call.within_group.remove(0).expr)));
            list.args.push(Unnamed(Argument::Expr(descending)));
        }
        ("percentile_disc", [_], [order]) if order.options.asc != Some(false) => {
            list.args.insert(0, Unnamed(Argument::Expr(call.within_group.remove(0).expr)));
        }
        ("percentile_disc", [_], [_]) => call.name = Ident::new("percentile_disc with DESC").into(),
        ("first" | "last", [_], []) if !list.clauses.is_empty() => {
            call.name = Ident::new(format!("{name}_value")).into()
        }
        ("count" | "approx_count_distinct", [Unnamed(Argument::Expr(Expr::Tuple(fields)))], []) => {
            list.args = vec![Unnamed(Argument::Expr(call_with(ROW, std::mem::take(fields))))];
        }
        // As in MySQL and Spark, this form leaves out the rows in which any is NULL.
        ("count", [_, _, ..], []) if list.duplicate_treatment == Some(DuplicateTreatment::Distinct) => {
            let row = call_of(ROW_OR_NULL, std::mem::take(&mut list.args));
            list.args = vec![Unnamed(Argument::Expr(row))];
        }
        ("row", fields @ [_, _, ..], []) => {
            let field = |argument: &mut _| {
                if let Unnamed(Argument::Expr(field)) = argument { Some(take(field)) } else { None }
            };
            return fields.iter_mut().map(field).collect::<Option<_>>().map(Expr::Tuple);
        }
        ("mod", [Unnamed(Argument::Expr(a)), Unnamed(Argument::Expr(b))], []) => {
            return Some(Expr::BinaryOp {
                left: Box::new(take(a)),
                op: BinaryOperator::Modulo,
                right: Box::new(take(b)),
            });
        }
        _ => {}
    }
    None
}

pub(super) fn call<const N: usize>(name: &str, arguments: [Expr; N]) -> Expr {
    call_with(name, arguments)
}

fn call_with(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    call_of(
        name,
        arguments.into_iter().map(|argument| FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))).collect(),
    )
}

fn call_of(name: &str, args: Vec<FunctionArg>) -> Expr {
    Expr::Function(Function {
        name: Ident::new(name).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: Vec::new(),
        }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}
