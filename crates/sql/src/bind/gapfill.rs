//! TimescaleDB's `time_bucket_gapfill`: a `time_bucket` as a key, and after the aggregation a row for each bucket that has none.

use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, LogicalPlan, Operator, cast, lit};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, OrderByExpr, SelectItem,
    VisitMut, VisitorMut,
};
use expr::ValueType;
use itertools::Itertools;

use super::scope::Scope;
use super::{Binder, unsupported, wrong};
use crate::above::{Buckets, Gaps};
use crate::algebra;
use crate::syntax::{default_name, folded};
use crate::typing::{NUMERIC, fold_all};

pub(crate) const NAME: &str = "time_bucket_gapfill";

/// A call as it was written, and the `time_bucket` that has taken its place.
pub(super) struct Written {
    arguments: Vec<ast::Expr>,
    bucket: ast::Expr,
}

pub(super) struct Gapfill {
    key: Expr,
    /// `None` if the statement is only described, and so may lack its bounds.
    buckets: Option<Buckets>,
}

/// Writes `time_bucket` for each call in the select list, the keys and the order.
pub(super) fn take_calls(select: &mut ast::Select, order: &mut Vec<OrderByExpr>) -> Result<Option<Written>> {
    let mut calls = Calls::default();
    for item in &mut select.projection {
        let name = if let SelectItem::UnnamedExpr(expr) = item { default_name(expr) } else { String::new() };
        _ = item.visit(&mut calls);
        if let (NAME, SelectItem::UnnamedExpr(expr)) = (&*name, &*item) {
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::new(NAME) };
        }
    }
    _ = (select.group_by.visit(&mut calls), order.visit(&mut calls));
    match calls.found.iter().map(|call| call.arguments.iter().join(",")).all_equal() {
        true => Ok(calls.found.pop()),
        false => unsupported(format!("more than one {NAME} in a SELECT")),
    }
}

#[derive(Default)]
struct Calls {
    subqueries: usize,
    found: Vec<Written>,
}

impl VisitorMut for Calls {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        let plain = |argument: &FunctionArg| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value.clone()),
            _ => None,
        };
        if let ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. }) = expr
            && self.subqueries == 0
            && matches!(&name.0[..], [only] if only.as_ident().is_some_and(|it| folded(it) == NAME))
            && let Some(arguments) = list.args.iter().map(plain).collect()
        {
            *name = Ident::new("time_bucket").into();
            list.args.truncate(2);
            self.found.push(Written { arguments, bucket: expr.clone() });
        }
        ControlFlow::Continue(())
    }
}

impl Binder<'_> {
    /// `filter` is the `WHERE`, which gives the range of time unless the call does.
    pub(super) fn gapfill(&self, written: Written, filter: Option<Expr>, scope: &Scope) -> Result<Gapfill> {
        let (width, time, filter) = match &written.arguments[..] {
            [width, time] => (width, time, filter),
            [width, time, start, finish] => {
                let binary = |left, op, right| ast::Expr::BinaryOp {
                    left: Box::new(left),
                    op,
                    right: Box::new(right),
                };
                let from = binary(time.clone(), BinaryOperator::GtEq, start.clone());
                let until = binary(time.clone(), BinaryOperator::Lt, finish.clone());
                (width, time, Some(self.test(binary(from, BinaryOperator::And, until), scope, NAME)?))
            }
            _ => {
                return unsupported(format!(
                    "{NAME} with other than a width, a time, and perhaps a start and a finish"
                ));
            }
        };
        let key = self.expr(written.bucket, scope)?.unalias();
        if self.unbound.is_some() {
            return Ok(Gapfill { key, buckets: None });
        }
        let time = self.expr(time.clone(), scope)?.unalias();
        let of_time = |column: &Column| scope.attributes.iter().find(|it| it.column == *column);
        let Some((column, ty @ DataType::Timestamp(..))) =
            time.try_as_col().and_then(of_time).map(|it| (&it.column, it.field.data_type()))
        else {
            return unsupported(format!("{NAME} of other than a column of timestamps"));
        };
        let Some((start, end)) = filter.and_then(|filter| range_of(column, &filter)) else {
            return wrong(format!(
                "{NAME} needs a start and a finish; write WHERE ts >= '...' AND ts < '...' with constants"
            ));
        };
        let start = fold_all(cast(lit(ScalarValue::TimestampMicrosecond(Some(start), None)), ty.clone()))?;
        let at_start =
            |node| Ok(if node == time { Transformed::yes(start.clone()) } else { Transformed::no(node) });
        let first = constant_time(&fold_all(key.clone().transform_up(at_start)?.data)?);
        let width = fold_all(cast(self.expr(width.clone(), scope)?.unalias(), ValueType::Interval.arrow()))?;
        match (first, width.as_literal()) {
            (Some(first), Some(&ScalarValue::IntervalMonthDayNano(Some(width)))) => {
                Ok(Gapfill { key, buckets: Some(Buckets { first, end, width }) })
            }
            _ => {
                wrong(format!("{NAME} needs a constant, positive width, of months or else of days and time"))
            }
        }
    }

    /// The first columns of `groups` are its `keys`.
    pub(super) fn fill_gaps(
        &self,
        groups: LogicalPlan,
        keys: &[&Expr],
        gapfill: Gapfill,
    ) -> Result<LogicalPlan> {
        let Some(place) = keys.iter().position(|key| **key == gapfill.key) else {
            return wrong(format!("{NAME} must be a key of GROUP BY, as it is"));
        };
        let mut types = groups.schema().fields()[..keys.len()].iter().map(|field| field.data_type());
        if types.any(|ty| *ty == NUMERIC || ty.is_null()) {
            return unsupported(format!("{NAME} beside a key that is a quotient or a bare NULL"));
        }
        let Some(buckets) = gapfill.buckets else { return Ok(groups) };
        let mut columns = algebra::columns(&groups);
        columns[place..keys.len()].rotate_left(1);
        Gaps::filled(self.typed(algebra::project(groups, columns)?)?, keys.len() - 1, buckets)
    }
}

fn constant_time(expr: &Expr) -> Option<i64> {
    if let ScalarValue::TimestampMicrosecond(time, _) = expr.as_literal()? { *time } else { None }
}

/// The first time that the filter's plain comparisons let the column have, and the first after all of those.
fn range_of(column: &Column, filter: &Expr) -> Option<(i64, i64)> {
    // A cast between the two kinds of timestamp keeps the value. One that reads a zone has become a call.
    let is_column = |expr: &Expr| match expr {
        Expr::Cast(cast) if matches!(cast.field.data_type(), DataType::Timestamp(..)) => {
            cast.expr.try_as_col() == Some(column)
        }
        _ => expr.try_as_col() == Some(column),
    };
    let comparisons = split_conjunction(filter).into_iter().flat_map(|test| match test {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_column(left) => vec![(Some(*op), right)],
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_column(right) => vec![(op.swap(), left)],
        Expr::Between(Between { expr, negated: false, low, high }) if is_column(expr) => {
            vec![(Some(Operator::GtEq), low), (Some(Operator::LtEq), high)]
        }
        _ => Vec::new(),
    });
    let (mut starts, mut ends) = (Vec::new(), Vec::new());
    for (op, edge) in comparisons {
        match op {
            Some(Operator::GtEq) => starts.push(constant_time(edge)?),
            Some(Operator::Gt) => starts.push(constant_time(edge)?.checked_add(1)?),
            Some(Operator::Lt) => ends.push(constant_time(edge)?),
            Some(Operator::LtEq) => ends.push(constant_time(edge)?.checked_add(1)?),
            _ => {}
        }
    }
    let (start, end) = starts.into_iter().max().zip(ends.into_iter().min())?;
    // No bucket meets an empty range.
    Some((start, if start < end { end } else { i64::MIN }))
}
