//! Names a query's columns as PostgreSQL does: `count`, not `count(Int64(1))`.

use datafusion::sql::sqlparser::ast::{self, Expr, SelectItem, SetExpr};

use super::folded;

const NAMELESS: &str = "?column?";

pub(crate) fn default_name(expr: &Expr) -> String {
    let name = match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(path) => path.last(),
        // These stand for casts.
        Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
            if matches!(&*name.to_string(), "float4" | "numeric" | "varchar")
                && let [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(cast)), ..] = &list.args[..] =>
        {
            return default_name(cast);
        }
        Expr::Function(call) => call.name.0.last().and_then(|part| part.as_ident()),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => return default_name(expr),
        Expr::Subquery(query) if let SetExpr::Select(select) = &*query.body => {
            match select.projection.first() {
                Some(SelectItem::UnnamedExpr(only)) => return default_name(only),
                Some(SelectItem::ExprWithAlias { alias, .. }) => Some(alias),
                _ => None,
            }
        }
        Expr::Case { else_result, .. } => {
            let inherited = else_result.as_deref().map(default_name).filter(|name| name != NAMELESS);
            return inherited.unwrap_or_else(|| "case".into());
        }
        Expr::Extract { .. } => return "extract".into(),
        Expr::Substring { .. } => return "substring".into(),
        Expr::Exists { .. } => return "exists".into(),
        Expr::Floor { .. } => return "floor".into(),
        Expr::Ceil { .. } => return "ceil".into(),
        _ => None,
    };
    name.map_or_else(|| NAMELESS.into(), folded)
}
