//! How the keys of grouping sets, and the select list beside them, were written.
//!
//! `k * (2 * 3)` and `k * 6` are bound alike. PostgreSQL takes them for two keys, of which one may be NULL in a total and
//! the other not. So their numbers and operators are noted before they are folded away.

use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, GroupByExpr};
use itertools::Itertools;

use super::Binder;
use super::scope::Scope;

/// It holds nothing in a query without grouping sets.
pub(super) struct Spellings(Option<Vec<(Expr, Vec<String>)>>);

impl Spellings {
    pub fn for_keys(by: &GroupByExpr) -> Self {
        use ast::Expr::{Cube, GroupingSets, Rollup};
        let has_sets = matches!(by, GroupByExpr::Expressions(items, _)
            if items.iter().any(|item| matches!(item, GroupingSets(_) | Rollup(_) | Cube(_))));
        Self(has_sets.then(Vec::new))
    }

    pub fn bind(&mut self, binder: &Binder, written: ast::Expr, scope: &Scope) -> Result<Expr> {
        let Some(known) = &mut self.0 else { return binder.expr(written, scope) };
        let mut parts = Vec::new();
        let _ = ast::visit_expressions(&written, |part| {
            match part {
                ast::Expr::BinaryOp { op, .. } => parts.push(op.to_string()),
                ast::Expr::Value(it) if let ast::Value::Number(digits, _) = &it.value => {
                    parts.push(digits.to_string())
                }
                _ => {}
            }
            ControlFlow::<()>::Continue(())
        });
        let bound = binder.expr(written, scope)?;
        known.push((binder.budget.copy(&bound)?.unalias(), parts));
        Ok(bound)
    }

    pub fn differ_for(&self, key: &Expr) -> bool {
        !self.0.iter().flatten().filter(|(bound, _)| bound == key).map(|(_, parts)| parts).all_equal()
    }
}
