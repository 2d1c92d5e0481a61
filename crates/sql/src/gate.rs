//! What peers of version 3 would not understand, and so waits until the cluster has been upgraded.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use expr::functions::came_with_version_4;
use format::{V4, Version};
use layout::{Schema, SqlView, Type};

use crate::syntax::split_zone;
use crate::{Alteration, SqlError, Statement};

fn too_soon(what: &str, meanwhile: &str) -> SqlError {
    SqlError::Unsupported(format!("{what} needs version 4; finish the cluster's upgrade, or {meanwhile}"))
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
            true => Err(too_soon("this use of a time zone", "SET TIME ZONE 'UTC'").into()),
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
            return Err(too_soon("a view that goes by a time zone", "SET TIME ZONE 'UTC'"));
        }
        Statement::CreateTable { schema, .. } => has_instants(schema),
        Statement::Store(store) => has_instants(store.target.schema()),
        Statement::AlterTable { change: Alteration::AddColumn { column, .. }, .. } => {
            column.ty == Type::TimestampTz
        }
        _ => false,
    };
    if stores_instants { Err(too_soon("a TIMESTAMPTZ column", "use TIMESTAMP")) } else { Ok(()) }
}

/// Version 3 knows a view's column of instants as a `TIMESTAMP`.
pub(crate) fn name_types(view: &mut SqlView, floor: Version) {
    for (_, ty) in view.columns.iter_mut().filter(|(_, ty)| floor < V4 && ty == "TIMESTAMPTZ") {
        *ty = Type::Timestamp.to_string();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::UNIX_EPOCH;

    use format::{Gate, V3};
    use layout::{Labels, Table, TableId};

    use super::*;
    use crate::{Planner, Session, Tables};

    struct Cluster(Gate);

    impl Tables for Cluster {
        fn table(&self, name: &str) -> Option<Arc<Table>> {
            let columns = [("ts", Type::Timestamp), ("text", Type::Varchar), ("n", Type::Int)];
            let schema =
                Schema::new(columns.map(|(name, ty)| (name.into(), ty, true)).into(), None, Vec::new());
            let table = Table {
                id: TableId(1),
                name: "t".into(),
                schema: schema.unwrap(),
                labels: Labels::default(),
            };
            (name == "t").then(|| Arc::new(table))
        }

        fn gate(&self) -> Gate {
            self.0
        }
    }

    #[test]
    fn only_what_version_3_lacks_waits_for_the_gate() {
        let gates = [Gate::at(V3), Gate { active: V4, floor: V3 }, Gate::at(V4)];
        for (zone, text, first_gate) in [
            (
                "Europe/Oslo",
                "SELECT ts::TIMESTAMPTZ::DATE FROM t WHERE ts > now() - INTERVAL '1 day' GROUP BY 1",
                0,
            ),
            ("5.5", "SELECT current_date, now()::TEXT", 0),
            ("Europe/Oslo", "CREATE VIEW v AS SELECT max(ts) < now() AS is_past FROM t", 0),
            ("5.5", "SELECT max(ts::TIMESTAMPTZ::DATE) FROM t", 1),
            ("Europe/Oslo", "SELECT max(text::TIMESTAMPTZ) FROM t", 1),
            ("Europe/Oslo", "CREATE ROLLUP r AS SELECT text::TIMESTAMPTZ, count(*) FROM t GROUP BY 1", 2),
            ("Europe/Oslo", "CREATE VIEW v AS SELECT current_date", 2),
            ("UTC", "CREATE TABLE u (at TIMESTAMPTZ, n INT)", 2),
            ("UTC", "CREATE TABLE u AS SELECT now(), 1 AS n", 2),
            ("UTC", "ALTER TABLE t ADD COLUMN at TIMESTAMPTZ", 2),
        ] {
            let session = Session::in_zone(&zone.parse().unwrap());
            let plan = |gate| Planner::shared().plan_in(&session, text, &Cluster(gate), Some(UNIX_EPOCH));
            assert_eq!(
                gates.map(|gate| plan(gate).is_ok()),
                [0, 1, 2].map(|gate| gate >= first_gate),
                "{text}"
            );
        }
    }
}
