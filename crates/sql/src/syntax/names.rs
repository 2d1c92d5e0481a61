//! Names a query's columns as PostgreSQL does: `count`, not `count(Int64(1))`.
//!
//! DataFusion needs the names in a select list to differ, and PostgreSQL does not. So a name that would clash
//! carries a suffix, which is cut off again before anyone sees it.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, OrderBy, OrderByKind, Select,
    SelectItem, Value, visit_expressions,
};

use super::folded;
use crate::typing::LABEL;

const SUFFIX: char = '\u{200b}';

/// A column's name without the suffix that kept it apart from another.
pub(crate) fn shown_name(name: &str) -> &str {
    name.split(SUFFIX).next().unwrap_or(name)
}

fn suffixed(name: &str, position: usize) -> Ident {
    Ident::with_quote('"', format!("{name}{SUFFIX}{position}"))
}

pub(super) fn name_columns(select: &mut Select) {
    let mut taken: BTreeSet<String> = BTreeSet::new();
    let mut chosen: BTreeSet<String> = BTreeSet::new();
    for item in &select.projection {
        match item {
            SelectItem::ExprWithAlias { alias: name, .. }
            | SelectItem::UnnamedExpr(Expr::Identifier(name)) => {
                chosen.insert(folded(name));
            }
            _ => {}
        }
    }
    for (position, item) in select.projection.iter_mut().enumerate() {
        match item {
            SelectItem::ExprWithAlias { alias, .. } if !taken.insert(folded(alias)) => {
                *alias = suffixed(&folded(alias), position);
            }
            SelectItem::UnnamedExpr(expr) => {
                let name = default_name(expr);
                let is_column = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
                // A name that the user wrote wins over one that we make up.
                let free = (is_column || !chosen.contains(&name)) && taken.insert(name.clone());
                if !(is_column && free) {
                    let alias = if free { Ident::with_quote('"', name) } else { suffixed(&name, position) };
                    let expr = std::mem::replace(expr, Expr::value(Value::Null));
                    *item = SelectItem::ExprWithAlias { expr, alias };
                }
            }
            _ => {}
        }
    }
}

/// In `ORDER BY` a bare name means an output column, but a name inside an expression means an input column.
/// DataFusion takes both for outputs, and so misreads `SELECT sum(n) AS n ... ORDER BY sum(n)`.
pub(super) fn settle_order(select: &mut Select, order: &mut OrderBy) {
    let OrderByKind::Expressions(keys) = &mut order.kind else { return };
    let mut inner_names = BTreeSet::new();
    for key in keys.iter().filter(|key| !matches!(key.expr, Expr::Identifier(_))) {
        inner_names.append(&mut mentioned(&key.expr));
    }
    for (position, item) in select.projection.iter_mut().enumerate() {
        let SelectItem::ExprWithAlias { expr, alias } = item else { continue };
        let name = folded(alias);
        // An alias that its own expression mentions is surely the name of an input column too.
        if inner_names.contains(&name) && mentioned(expr).contains(&name) {
            *alias = suffixed(&name, position);
            for key in keys.iter_mut() {
                if matches!(&key.expr, Expr::Identifier(bare) if folded(bare) == name) {
                    key.expr = Expr::Identifier(alias.clone());
                }
            }
        }
    }
}

fn mentioned(expr: &Expr) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    let _ = visit_expressions(expr, |part| {
        if let Expr::Identifier(name) = part {
            names.insert(folded(name));
        }
        ControlFlow::<()>::Continue(())
    });
    names
}

fn default_name(expr: &Expr) -> String {
    let name = match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(path) => path.last(),
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if name.to_string() == LABEL =>
        {
            return match list.args.first() {
                Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(cast))) => default_name(cast),
                _ => LABEL.into(),
            };
        }
        Expr::Function(call) => call.name.0.last().and_then(|part| part.as_ident()),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => return default_name(expr),
        Expr::Case { .. } => return "case".into(),
        Expr::Extract { .. } => return "extract".into(),
        Expr::Substring { .. } => return "substring".into(),
        Expr::Exists { .. } => return "exists".into(),
        Expr::Floor { .. } => return "floor".into(),
        Expr::Ceil { .. } => return "ceil".into(),
        _ => None,
    };
    name.map_or_else(|| "?column?".into(), folded)
}
