//! Writes a statement's time zone into its plan.
//!
//! The zone counts just where PostgreSQL's does: where a date, a local time or a string becomes an instant, where an instant
//! is read by the clocks, and where days or months are added to one. Each such place gets a call that names the zone, so
//! nothing after the binder knows of a session. One difference is meant: a [table's `TIMESTAMP`](Kind::Utc) holds UTC.
//!
//! In UTC all those calls would change nothing, and none is written.

use std::cell::Cell;
use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Cast, Expr, LogicalPlan, Operator, Subquery, TryCast, lit, try_cast, when};
use expr::{Interval, TimeZone, ValueType, lacks_zone};
use layout::Type;

use super::union::quoted;
use super::{Kind, TIMESTAMP, Typer, built_in, is_instant, reading};
use crate::functions::ROW;
use crate::{SqlError, algebra};

/// The time zone of a statement, or of a view in it.
pub(crate) struct StatementZone {
    /// A login may name a zone that is not known. Only a statement that needs its rules is refused.
    zone: Result<TimeZone, String>,
    was_read: Cell<bool>,
}

impl StatementZone {
    pub fn new(name: &str) -> Self {
        Self { zone: name.parse().map_err(|_| name.to_owned()), was_read: Cell::new(false) }
    }

    pub fn is_utc(&self) -> bool {
        self.zone.as_ref().is_ok_and(TimeZone::is_utc)
    }

    /// Its name, if what has been bound would mean something else in UTC.
    pub fn if_read(&self) -> Option<&str> {
        self.zone.as_ref().ok().filter(|_| self.was_read.get()).map(TimeZone::shown)
    }

    fn read(&self) -> Result<&TimeZone> {
        self.was_read.set(true);
        self.zone.as_ref().map_err(|name| {
            SqlError::Unsupported(format!(
                "this needs the time zone '{name:.60}' that the client logged in with, which is not known; \
                 first SET TIME ZONE to a name such as 'Europe/Oslo'"
            ))
            .into()
        })
    }

    pub(super) fn argument(&self) -> Result<Expr> {
        Ok(lit(self.read()?.argument()))
    }

    /// The zone, unless adding this interval to an instant gives the same as in UTC.
    pub fn for_adding(&self, span: &Expr) -> Result<Option<&TimeZone>> {
        let constant = match span.as_literal() {
            Some(ScalarValue::IntervalMonthDayNano(span)) => {
                Some(span.map(Interval::from).unwrap_or_default())
            }
            Some(ScalarValue::Utf8(Some(text))) => text.parse().ok(),
            _ => None,
        };
        (!self.is_utc() && constant.is_none_or(has_days)).then(|| self.read()).transpose()
    }
}

fn has_days(span: Interval) -> bool {
    span.months != 0 || span.days != 0
}

fn text_of(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

fn is_among(unit: &Expr, units: &[&str]) -> bool {
    text_of(unit).is_some_and(|unit| units.contains(&unit.to_ascii_lowercase().trim_end_matches('s')))
}

impl Typer<'_> {
    /// Whether a node whose operands have these kinds takes its value from no `TIMESTAMP` that is known to be in UTC.
    pub(super) fn is_local_if_timestamp(&self, node: &Expr, operands: &[Option<Kind>]) -> Result<bool> {
        let is_utc = |kind: &Option<Kind>| *kind == Some(Kind::Utc);
        Ok(match node {
            Expr::Case(case) => {
                !operands[usize::from(case.expr.is_some())..].chunks(2).filter_map(<[_]>::last).any(is_utc)
            }
            // It may give its default.
            Expr::WindowFunction(call) if call.params.args.len() == 3 && is_utc(&operands[2]) => false,
            Expr::AggregateFunction(_) | Expr::WindowFunction(_) => {
                operands.first() == Some(&Some(Kind::Local))
            }
            Expr::ScalarFunction(call) if call.name() == "local_time" => true,
            // This may be a view, which is read in another zone than its own.
            Expr::Cast(Cast { expr: time, .. }) | Expr::TryCast(TryCast { expr: time, .. })
                if self.zone.is_utc() && self.gives_instant(time)? =>
            {
                false
            }
            Expr::Cast(_) | Expr::TryCast(_) | Expr::ScalarFunction(_) => !operands.iter().any(is_utc),
            _ => false,
        })
    }

    /// A node that means in UTC what this one means in the zone. Its operands have been typed, and still have their kinds.
    pub(super) fn in_zone(&self, mut node: Expr) -> Result<Expr> {
        if self.zone.is_utc() {
            return Ok(node);
        }
        match &mut node {
            Expr::TryCast(cast)
                if is_instant(cast.field.data_type()) && self.type_of(&cast.expr)?.is_string() =>
            {
                let is_time = self.coerce(try_cast(self.budget.copy(&cast.expr)?, TIMESTAMP))?;
                if is_time.as_literal().is_none_or(|time| !time.is_null()) {
                    return when(is_time.is_not_null(), self.instant(take(&mut cast.expr))?).end();
                }
            }
            Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
                **value = match field.data_type() {
                    ty if is_instant(ty) => self.instant(take(value))?,
                    ty if ty.is_temporal() => self.clock(take(value))?,
                    ty if ty.is_string() && self.gives_instant(value)? => self.as_text(take(value))?,
                    _ => take(value),
                }
            }
            Expr::BinaryExpr(both) if !both.op.is_logic_operator() && both.op != Operator::StringConcat => {
                self.meet(vec![&mut both.left, &mut both.right])?
            }
            Expr::InList(test) => self.meet([&mut *test.expr].into_iter().chain(&mut test.list).collect())?,
            Expr::InSubquery(test) => self.meet_rows(&mut test.expr, &mut test.subquery)?,
            Expr::SetComparison(test) => self.meet_rows(&mut test.expr, &mut test.subquery)?,
            Expr::Case(case) => {
                let (whens, thens): (Vec<_>, Vec<_>) =
                    case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
                if let Some(subject) = case.expr.as_deref_mut() {
                    self.meet([subject].into_iter().chain(whens).collect())?;
                }
                self.meet(thens.into_iter().chain(case.else_expr.as_deref_mut()).collect())?;
            }
            Expr::AggregateFunction(call) if call.func.name() == "string_agg" => {
                self.write_instants(&mut call.params.args)?
            }
            Expr::WindowFunction(call) if call.fun.name() == "string_agg" => {
                self.write_instants(&mut call.params.args)?
            }
            Expr::ScalarFunction(call) => return Ok(self.call_in_zone(call)?.unwrap_or(node)),
            _ => {}
        }
        Ok(node)
    }

    /// Changes the call's arguments, or gives what takes its place.
    fn call_in_zone(&self, call: &mut ScalarFunction) -> Result<Option<Expr>> {
        let function = call.func.clone();
        let is = |value: &Expr, test: fn(&DataType) -> bool| self.type_of(value).is_ok_and(|ty| test(&ty));
        let is_span = |ty: &DataType| matches!(ty, DataType::Interval(_));
        let is_date = |ty: &DataType| *ty == DataType::Date32;
        // PostgreSQL takes these for instants where a function has both kinds of timestamp.
        let is_open = |ty: &DataType| is_instant(ty) || *ty == DataType::Date32 || ty.is_string();
        let change = |value: &mut Expr, how: fn(&Self, Expr) -> Result<Expr>| {
            how(self, take(value)).map(|changed| *value = changed)
        };
        match (function.name(), &mut call.args[..]) {
            ("current_date", []) => {
                let now = self.clock(self.cast(self.now()?, &ValueType::timestamptz())?)?;
                return Ok(Some(datafusion::logical_expr::cast(now, DataType::Date32)));
            }
            ("+", [time, span]) | ("+", [span, time])
                if is(time, is_instant) && (is(span, is_span) || is(span, DataType::is_string)) =>
            {
                return self.added(time, span, false);
            }
            ("-", [time, span]) if is(time, is_instant) && is(span, is_span) => {
                return self.added(time, span, true);
            }
            ("nullif", [time, other])
                if is(time, |ty| matches!(*ty, DataType::Date32 | TIMESTAMP)) && is(other, is_instant) =>
            {
                let same = self.binary(self.instant(self.budget.copy(time)?)?, Operator::Eq, take(other))?;
                let null = lit(ScalarValue::try_from(self.type_of(time)?)?);
                return when(same, null).otherwise(take(time)).map(Some);
            }
            ("-" | "nullif" | "coalesce" | "nvl" | "greatest" | "least", all) => {
                self.meet(all.iter_mut().collect())?
            }
            ("age", both)
                if both.iter().any(|it| is(it, is_instant)) || both.iter().all(|it| is(it, is_open)) =>
            {
                both.iter_mut().try_for_each(|time| change(time, Self::clock_at))?
            }
            ("date", [time]) => change(time, Self::clock)?,
            ("to_char", [time, _]) if is(time, is_open) => change(time, Self::clock_at)?,
            ("date_part" | "extract", [_, time]) if is(time, DataType::is_string) => {
                change(time, Self::instant)?;
                return self.call_in_zone(call);
            }
            ("date_part" | "extract", [field, time])
                if is(time, is_instant) && !is_among(field, &["epoch"]) =>
            {
                let clock = self.clock(self.budget.copy(time)?)?;
                if field.as_literal().is_some() {
                    *time = clock;
                } else {
                    let name = self.coerce(built_in("lower").call(vec![self.budget.copy(field)?]))?;
                    *time =
                        when(name.eq(lit("epoch")), self.cast(take(time), &TIMESTAMP)?).otherwise(clock)?;
                }
            }
            ("date_trunc", [unit, time]) if is(time, is_open) => {
                change(time, Self::instant)?;
                if !is_among(unit, &["second", "millisecond", "microsecond"]) {
                    call.args.push(self.zone.argument()?);
                }
            }
            ("date_trunc" | "time_bucket", [_, time, zone]) if is(zone, DataType::is_string) => {
                change(time, Self::instant)?
            }
            // The buckets of an instant are UTC's, as in TimescaleDB. Those of a date start on a date.
            ("time_bucket", [_, day, others @ ..])
                if is(day, is_date) && others.iter().all(|it| is(it, is_date) || is(it, is_span)) =>
            {
                let start = self.cast(self.coerce(function.call(take(&mut call.args)))?, &TIMESTAMP)?;
                return Ok(Some(built_in("timezone").call(vec![self.zone.argument()?, start])));
            }
            ("date_bin" | "time_bucket", [_, times @ ..])
                if times.iter().any(|it| is(it, is_instant))
                    || !times.iter().any(|it| is(it, |ty| *ty == TIMESTAMP)) =>
            {
                times.iter_mut().try_for_each(|time| change(time, Self::instant))?
            }
            ("timezone", [_, time]) if is(time, is_open) => change(time, Self::instant)?,
            ("local_time", [_, time]) => change(time, Self::instant)?,
            ("to_timestamp", [_, _]) => {
                let local = self.cast(self.coerce(function.call(take(&mut call.args)))?, &TIMESTAMP)?;
                return Ok(Some(built_in("timezone").call(vec![self.zone.argument()?, local])));
            }
            _ => {}
        }
        Ok(None)
    }

    fn added(&self, instant: &mut Expr, span: &mut Expr, is_negated: bool) -> Result<Option<Expr>> {
        let Some(zone) = self.zone.for_adding(span)? else { return Ok(None) };
        let span = self.cast(take(span), &ValueType::Interval.arrow())?;
        let span = if is_negated { self.coerce(-span)? } else { span };
        Ok(Some(built_in("add_in_zone").call(vec![take(instant), span, lit(zone.argument())])))
    }

    pub(super) fn write_instants(&self, values: &mut [Expr]) -> Result<()> {
        for value in values {
            if self.gives_instant(value)? {
                *value = self.as_text(take(value))?;
            }
        }
        Ok(())
    }

    fn gives_instant(&self, value: &Expr) -> Result<bool> {
        Ok(is_instant(&self.type_of(value)?))
    }

    /// The instant that a date, a `TIMESTAMP` or a string stands for. Any other value stays as it is.
    pub fn instant(&self, value: Expr) -> Result<Expr> {
        if self.zone.is_utc() {
            return Ok(value);
        }
        let is_local = match (self.type_of(&value)?, value.as_literal()) {
            (DataType::Utf8, None) => {
                return self.coerce(built_in("instant_of_text").call(vec![value, self.zone.argument()?]));
            }
            (DataType::Utf8, Some(_)) => text_of(&value).is_some_and(lacks_zone),
            (DataType::Date32, _) => true,
            (TIMESTAMP, _) => Kind::of(&value, self.schema)? == Some(Kind::Local),
            _ => return Ok(value),
        };
        if !is_local {
            return self.cast(value.unalias(), &ValueType::timestamptz());
        }
        let local = self.cast(value.unalias(), &TIMESTAMP)?;
        self.coerce(built_in("timezone").call(vec![self.zone.argument()?, local]))
    }

    /// What the zone's clocks show at an instant. Any other value stays as it is.
    fn clock(&self, value: Expr) -> Result<Expr> {
        if !self.gives_instant(&value)? {
            return Ok(value);
        }
        self.coerce(built_in("local_time").call(vec![self.zone.argument()?, value]))
    }

    fn clock_at(&self, value: Expr) -> Result<Expr> {
        self.clock(self.instant(value)?)
    }

    /// If any of these values is an instant, the other times among them become instants too.
    pub fn meet(&self, values: Vec<&mut Expr>) -> Result<()> {
        if self.zone.is_utc() || !values.iter().any(|value| self.gives_instant(value).unwrap_or(false)) {
            return Ok(());
        }
        values.into_iter().try_for_each(|value| self.instant(take(value)).map(|instant| *value = instant))
    }

    /// The same for a value, or a row of them, and the subquery that it is compared with.
    fn meet_rows(&self, sought: &mut Expr, rows: &mut Subquery) -> Result<()> {
        let values = match sought {
            Expr::ScalarFunction(call) if call.name() == ROW => &mut call.args[..],
            _ => std::slice::from_mut(sought),
        };
        let mut are_instants = Vec::new();
        for (value, column) in values.iter_mut().zip(rows.subquery.schema().fields()) {
            if is_instant(column.data_type()) {
                *value = self.instant(take(value))?;
            }
            are_instants.push(self.gives_instant(value)?);
        }
        rows.subquery = Arc::new(self.with_instants(LogicalPlan::clone(&rows.subquery), &are_instants)?);
        Ok(())
    }

    /// The same for each column of the inputs of a union.
    pub fn meet_queries(&self, inputs: Vec<LogicalPlan>) -> Result<Vec<LogicalPlan>> {
        let has_instant = |place| inputs.iter().any(|it| is_instant(it.schema().field(place).data_type()));
        let are_instants = Vec::from_iter((0..inputs[0].schema().fields().len()).map(has_instant));
        inputs.into_iter().map(|input| self.with_instants(input, &are_instants)).collect()
    }

    fn with_instants(&self, plan: LogicalPlan, places: &[bool]) -> Result<LogicalPlan> {
        self.convert_columns(
            plan,
            |typer, place, value| if places[place] { typer.instant(value) } else { Ok(value) },
        )
    }

    /// The query with what `convert` makes of each column at its place. The columns keep their names.
    pub fn convert_columns(
        &self,
        plan: LogicalPlan,
        convert: impl Fn(&Typer, usize, Expr) -> Result<Expr>,
    ) -> Result<LogicalPlan> {
        if self.zone.is_utc() {
            return Ok(plan);
        }
        let (typer, mut columns) = (Typer { schema: plan.schema(), ..*self }, algebra::columns(&plan));
        for (place, (column, (table, field))) in columns.iter_mut().zip(plan.schema().iter()).enumerate() {
            let value = quoted(&plan, place).unwrap_or_else(|| reading(column.clone(), field));
            let converted = convert(&typer, place, value)?;
            if typer.type_of(&converted)? != *field.data_type() {
                *column = converted.alias_qualified(table.cloned(), field.name());
            }
        }
        if columns.iter().all(|column| column.try_as_col().is_some()) {
            return Ok(plan);
        }
        algebra::project(plan, columns)
    }

    /// A value that is to be stored in a column of this type.
    pub fn for_column(&self, value: Expr, ty: Type) -> Result<Expr> {
        match ty {
            Type::TimestampTz => self.instant(value),
            Type::Date if !self.zone.is_utc() => self.clock(value),
            _ => Ok(value),
        }
    }

    /// A key to which a `RANGE` frame can add these distances, without knowing of a zone.
    pub fn key_of_range(&self, key: Expr, distances: &[Interval]) -> Result<Expr> {
        if self.zone.is_utc() || !self.gives_instant(&key)? {
            return Ok(key);
        }
        if !distances.iter().copied().any(has_days) {
            return self.cast(key, &TIMESTAMP);
        }
        if distances.iter().any(|span| span.micros != 0) {
            return Err(SqlError::unsupported(
                "outside UTC, a RANGE over a TIMESTAMPTZ by both days and hours",
            )
            .into());
        }
        self.coerce(built_in("key_of_range").call(vec![key, self.zone.argument()?]))
    }
}
