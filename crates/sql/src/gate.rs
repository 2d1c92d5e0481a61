//! What peers of earlier versions would not understand, and so waits until the cluster has been upgraded.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use expr::functions::came_with_version_4;
use format::{V4, V5, Version};
use layout::{Schema, SqlView, Type};

use crate::syntax::{came_with_version_5, split_zone};
use crate::{Alteration, SqlError, Statement};

fn too_soon(what: &str, needed: Version, meanwhile: &str) -> SqlError {
    SqlError::Unsupported(format!(
        "{what} needs version {needed}; finish the cluster's upgrade, or {meanwhile}"
    ))
}

/// A query may use at once what only its root must know, but any peer may have to read a view's text.
pub(crate) fn check_view(query: &str, floor: Version) -> Result<(), SqlError> {
    match (floor < V5).then(|| came_with_version_5(query)).transpose()?.flatten() {
        Some(what) => Err(too_soon(&format!("a view with {what}"), V5, "write it in the query")),
        None => Ok(()),
    }
}

/// `version` is the active one for a plan that is only run, and the floor for one that is stored.
pub(crate) fn check_functions(plan: &LogicalPlan, version: Version) -> Result<(), SqlError> {
    if version >= V4 {
        return Ok(());
    }
    let is_new = |node: &Expr| {
        let Expr::ScalarFunction(call) = node else { return Ok(false) };
        Ok(came_with_version_4(call.name(), call.args.iter().filter_map(|it| it.as_literal()?.try_as_str()?)))
    };
    plan.apply_with_subqueries(|operator| {
        operator.apply_expressions(|expr| match expr.exists(is_new)? {
            true => Err(too_soon("this use of a time zone", V4, "SET TIME ZONE 'UTC'").into()),
            false => Ok(TreeNodeRecursion::Continue),
        })
    })?;
    Ok(())
}

pub(crate) fn check_definition(statement: &Statement, floor: Version) -> Result<(), SqlError> {
    let has_instants = |schema: &Schema| schema.columns().iter().any(|it| it.ty == Type::TimestampTz);
    let stores_instants = match statement {
        _ if floor >= V4 => false,
        Statement::CreateView { view, .. } if split_zone(&view.query).0.is_some() => {
            return Err(too_soon("a view that goes by a time zone", V4, "SET TIME ZONE 'UTC'"));
        }
        Statement::CreateTable { schema, .. } => has_instants(schema),
        Statement::Store(store) => has_instants(store.target.schema()),
        Statement::AlterTable { change: Alteration::AddColumn { column, .. }, .. } => {
            column.ty == Type::TimestampTz
        }
        _ => false,
    };
    if stores_instants { Err(too_soon("a TIMESTAMPTZ column", V4, "use TIMESTAMP")) } else { Ok(()) }
}

/// Version 3 knows a view's column of instants as a `TIMESTAMP`.
pub(crate) fn name_types(view: &mut SqlView, floor: Version) {
    for (_, ty) in view.columns.iter_mut().filter(|(_, ty)| floor < V4 && ty == "TIMESTAMPTZ") {
        *ty = Type::Timestamp.to_string();
    }
}
