//! The time zone that a client gave at login. The login is never refused for it, since JDBC gives its machine's zone unasked.
//!
//! Columns hold UTC, and PostgreSQL would take them for local times beside `now()`. So they stay in UTC, and what would
//! shift a window over them is refused unless it is the same as in UTC: a constant instant's date or time of day, and any instant as a
//! `TIMESTAMP`. Elsewhere the zone is honoured. A view keeps the meaning that it has had.

mod honour;
mod instants;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast, lit};
use expr::{ValueType, without_offset};
use layout::HOUR;

use super::Binder;
use crate::algebra::has_volatile;
use crate::syntax::lacks_zone;
use crate::typing::{TIMESTAMP, Typer, built_in};
use crate::{LOGIN_ZONE, SqlError};
pub(crate) use instants::Instants;

/// The fields that are the same in every zone.
const UNIVERSAL: [&str; 4] = ["epoch", "second", "millisecond", "microsecond"];

pub(super) struct Zoned<'a> {
    zone: &'a str,
    typer: Typer<'a>,
    instants: &'a Instants,
}

impl Binder<'_> {
    fn login_zone(&self) -> Option<&str> {
        self.session.settings.get(LOGIN_ZONE).map(String::as_str).filter(|zone| !zone.is_empty())
    }

    pub(super) fn zoned<'a>(&'a self, schema: &'a DFSchema) -> Option<Zoned<'a>> {
        let zone = self.login_zone().filter(|_| self.nesting.is_outside())?;
        Some(Zoned { zone, typer: self.typer(schema), instants: &self.instants })
    }

    /// Like [`Typer::node`].
    pub(super) fn typed_for_login_zone(&self, node: Expr, schema: &DFSchema) -> Result<Expr> {
        if self.login_zone().is_none() || matches!(&node, Expr::BinaryExpr(it) if it.op.is_logic_operator()) {
            return self.typer(schema).node(node);
        }
        let is_instant = self.instants.follows_from(&node, schema);
        let typed = match self.zoned(schema) {
            Some(zoned) => zoned.node(node)?,
            None => self.typer(schema).node(node)?,
        };
        Ok(self.instants.noting(typed, is_instant))
    }

    /// For each operator that makes columns.
    pub(super) fn noting_instants(&self, operator: LogicalPlan) -> LogicalPlan {
        if self.login_zone().is_some() {
            self.instants.note_operator(&operator);
        }
        operator
    }
}

impl Zoned<'_> {
    fn node(&self, node: Expr) -> Result<Expr> {
        let node = self.convert_operands(node)?;
        // Each copy of `random()` would have another value.
        if self.instants.is_among_operands(&node, self.typer.schema)
            && !has_volatile(&node)
            && self.is_known()?
            && let Some(moved) = self.moved(&node)?
        {
            return Ok(moved);
        }
        let local = self.by_local_clocks(&node)?;
        let typed = self.typer.node(node)?;
        match local.map(|local| self.typer.node(local)).transpose()? {
            Some(local) if !is_constant(&local) && self.type_of(&local)? != TIMESTAMP => Ok(local),
            Some(local) if local != typed => Err(self.refusal()),
            _ => Ok(typed),
        }
    }

    fn refusal(&self) -> DataFusionError {
        SqlError::Unsupported(format!(
            "this would give UTC's date or time, but the client logged in with the time zone {}; \
             name the zone that you mean, as in now() AT TIME ZONE 'UTC', or first SET TIME ZONE 'UTC'",
            self.zone
        ))
        .into()
    }

    /// A client's machine may know more zones than this program.
    fn is_known(&self) -> Result<bool> {
        Ok(self.local(lit(ScalarValue::TimestampMicrosecond(Some(0), None)))?.as_literal().is_some())
    }

    fn has_utcs_hours(&self) -> bool {
        expr::aligned_since(self.zone, HOUR).is_some_and(|since| since <= 0)
    }

    fn is_instant(&self, value: &Expr) -> bool {
        self.instants.has(value, self.typer.schema)
    }

    fn type_of(&self, value: &Expr) -> Result<DataType> {
        value.get_type(self.typer.schema)
    }

    fn copy(&self, value: &Expr) -> Result<Expr> {
        if has_volatile(value) { Err(self.refusal()) } else { self.typer.budget.copy(value) }
    }

    fn call(&self, name: &str, arguments: impl Into<Vec<Expr>>) -> Result<Expr> {
        self.typer.node(built_in(name).call(arguments.into()))
    }

    fn local(&self, instant: Expr) -> Result<Expr> {
        self.call("local_time", [argument_for(self.zone), instant])
    }

    pub(super) fn instant(&self, local: Expr) -> Result<Expr> {
        self.call("timezone", [argument_for(self.zone), local]).map(|it| self.instants.noting(it, true))
    }

    /// If the node reads an instant by UTC's clocks, the same by the zone's.
    fn by_local_clocks(&self, node: &Expr) -> Result<Option<Expr>> {
        let local = |instant| self.local(instant);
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
            ("age", [later, earlier]) if is_instant(later) && is_instant(earlier) => {
                return Ok(Some(call.func.call(vec![local(later.clone())?, local(earlier.clone())?])));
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

fn is_constant(value: &Expr) -> bool {
    if let Expr::Alias(marked) = value { is_constant(&marked.expr) } else { value.as_literal().is_some() }
}

fn is_local(ty: &DataType) -> bool {
    matches!(*ty, DataType::Date32 | DataType::Time64(_) | TIMESTAMP)
}

fn text_of(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

fn is_among(unit: &Expr, units: &[&str]) -> bool {
    text_of(unit).is_some_and(|unit| units.contains(&unit.to_ascii_lowercase().trim_end_matches('s')))
}

fn finds_a_midnight(node: &Expr) -> bool {
    let Expr::ScalarFunction(call) = node else { return false };
    matches!((call.name(), &call.args[..]), ("date_trunc", [unit, _])
        if !is_among(unit, &UNIVERSAL) && !is_among(unit, &["minute", "hour"]))
}

fn has_offset(time: &str) -> bool {
    time.contains(':') && !lacks_zone(time) || without_offset(time).is_some()
}

/// JDBC gives a zone without a name as POSIX does, where `GMT-02:00` is east of Greenwich.
fn argument_for(zone: &str) -> Expr {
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
