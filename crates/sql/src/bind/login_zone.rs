//! Refuses to read an instant's date or time of day in UTC, if the zone that the client gave at login would read another.
//!
//! That zone is not honoured: columns hold UTC, and PostgreSQL would take them for local times beside `now()`. Nor is the login
//! refused, since JDBC gives its machine's zone unasked. A view keeps the meaning that it has had.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::{Expr, cast, lit};
use expr::ValueType;

use super::nodes::Nodes;
use crate::syntax::lacks_zone;
use crate::typing::{TIMESTAMP, built_in};
use crate::{LOGIN_ZONE, SqlError};

/// The fields that are the same in every zone.
const UNIVERSAL: [&str; 4] = ["epoch", "second", "millisecond", "microsecond"];

impl Nodes<'_> {
    /// Like [`Typer::node`](crate::typing::Typer::node).
    pub(super) fn typed_for_login_zone(&self, node: Expr) -> Result<Expr> {
        let zone = self.binder.session.settings.get(LOGIN_ZONE).filter(|zone| !zone.is_empty());
        let Some(zone) = zone.filter(|_| self.binder.nesting.is_outside()) else {
            return self.typer.node(node);
        };
        if !matches!(
            node,
            Expr::Cast(_) | Expr::ScalarFunction(_) | Expr::Case(_) | Expr::AggregateFunction(_)
        ) {
            return self.typed_unless_changed(node, zone)?.ok_or_else(|| refusal(zone));
        }
        let mut gives_an_instant = names_an_instant(&node);
        node.apply_children(|operand| {
            gives_an_instant |= self.is_instant(operand) && !finds_a_midnight(&node);
            Ok(TreeNodeRecursion::Continue)
        })?;
        let local = self.by_local_clocks(&node, zone)?;
        let typed = self.typed_unless_changed(node, zone)?.ok_or_else(|| refusal(zone))?;
        if gives_an_instant && self.type_of(&typed)? == ValueType::timestamptz() {
            self.instants.borrow_mut().insert(self.binder.budget.copy(&typed)?);
        }
        if local.map(|local| self.typer.node(local)).transpose()?.is_none_or(|local| local == typed) {
            return Ok(typed);
        }
        Err(refusal(zone))
    }

    /// Any other `TIMESTAMPTZ` was made from a local time, and reads as that again in whichever zone it was made.
    pub(super) fn is_instant(&self, value: &Expr) -> bool {
        self.type_of(value).is_ok_and(|ty| ty == ValueType::timestamptz())
            && self.instants.borrow().contains(value)
    }

    /// If the node reads an instant by UTC's clocks, the same by the zone's.
    fn by_local_clocks(&self, node: &Expr, zone: &str) -> Result<Option<Expr>> {
        let local = |instant| self.typer.node(built_in("local_time").call(vec![argument_for(zone), instant]));
        let is_instant = |value| self.is_instant(value);
        let call = match node {
            Expr::Cast(it) if is_instant(&it.expr) && is_local(it.field.data_type()) => {
                return Ok(Some(cast(local((*it.expr).clone())?, it.field.data_type().clone())));
            }
            Expr::ScalarFunction(call) => call,
            _ => return Ok(None),
        };
        let place = match (call.name(), &call.args[..]) {
            ("current_date", []) => {
                return Ok(Some(cast(local(self.typer.now()?)?, DataType::Date32)));
            }
            ("date" | "to_char", [time, ..]) if is_instant(time) => 0,
            ("date_part" | "extract", [field, time]) if is_instant(time) && !is_among(field, &UNIVERSAL) => 1,
            ("date_trunc", [unit, time]) if is_instant(time) && finds_a_midnight(node) => {
                let midnight = self.typer.node(call.func.call(vec![unit.clone(), local(time.clone())?]))?;
                return Ok(Some(cast(midnight, ValueType::timestamptz())));
            }
            _ => return Ok(None),
        };
        let mut call = call.clone();
        call.args[place] = local(call.args[place].clone())?;
        Ok(Some(Expr::ScalarFunction(call)))
    }
}

fn refusal(zone: &str) -> DataFusionError {
    SqlError::Unsupported(format!(
        "this would give UTC's date or time, but the client logged in with the time zone {zone}; \
         name the zone that you mean, as in now() AT TIME ZONE 'UTC', or first SET TIME ZONE 'UTC'"
    ))
    .into()
}

pub(super) fn is_local(ty: &DataType) -> bool {
    matches!(*ty, DataType::Date32 | DataType::Time64(_) | TIMESTAMP)
}

pub(super) fn text_of(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

pub(super) fn is_among(unit: &Expr, units: &[&str]) -> bool {
    text_of(unit).is_some_and(|unit| units.contains(&unit.to_ascii_lowercase().trim_end_matches('s')))
}

pub(super) fn finds_a_midnight(node: &Expr) -> bool {
    let Expr::ScalarFunction(call) = node else { return false };
    matches!((call.name(), &call.args[..]), ("date_trunc", [unit, _])
        if !is_among(unit, &UNIVERSAL) && !is_among(unit, &["minute", "hour"]))
}

/// Whether the node, if it gives a `TIMESTAMPTZ`, gives the same in every zone.
fn names_an_instant(node: &Expr) -> bool {
    match node {
        Expr::Cast(cast) => text_of(&cast.expr).is_some_and(|text| text.contains(':') && !lacks_zone(text)),
        Expr::ScalarFunction(call) => {
            matches!(
                (call.name(), call.args.len()),
                ("now" | "timezone", _) | ("to_timestamp", 1) | ("date_trunc", 3)
            )
        }
        _ => false,
    }
}

/// JDBC gives a zone without a name as POSIX does, where `GMT-02:00` is east of Greenwich.
pub(super) fn argument_for(zone: &str) -> Expr {
    let minutes_west = || {
        let offset = zone.strip_prefix("GMT").or(zone.strip_prefix("UTC"))?;
        let (hours, minutes) = offset.split_once(':').unwrap_or((offset, "0"));
        let minutes = i64::from(minutes.parse::<u8>().ok()?);
        Some(
            i64::from(hours.parse::<i8>().ok()?) * 60
                + if hours.starts_with('-') { -minutes } else { minutes },
        )
    };
    minutes_west().map_or(lit(zone), |west| lit(ScalarValue::new_interval_mdn(0, 0, -west * 60_000_000_000)))
}
