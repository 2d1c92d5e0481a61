//! What goes by the zone that the client gave at login: all that gives an instant, or shows one with its offset.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, Operator, binary_expr, cast, lit};
use expr::ValueType;

use super::{Zoned, has_offset, is_among, text_of};
use crate::typing::TIMESTAMP;

impl Zoned<'_> {
    /// Makes instants of the node's constant local times, and text of its instants, where PostgreSQL would.
    pub(super) fn convert_operands(&self, node: Expr) -> Result<Expr> {
        let name = if let Expr::ScalarFunction(call) = &node { call.name() } else { "" };
        let takes_text = match &node {
            Expr::Cast(cast) => cast.field.data_type().is_string(),
            Expr::BinaryExpr(BinaryExpr { op, .. }) => *op == Operator::StringConcat,
            _ => matches!(name, "concat" | "concat_ws"),
        };
        let meets_one = self.instants.is_among_operands(&node, self.typer.schema);
        let converts = if takes_text { meets_one } else { self.takes_instants(&node, meets_one)? };
        if !converts || !self.is_known()? {
            return Ok(node);
        }
        let convert = |operand| match self.is_instant(&operand) {
            true if takes_text => self.as_text(operand),
            false if !takes_text => self.as_instant(operand),
            _ => Ok(operand),
        };
        Ok(node.map_children(|operand| convert(operand).map(Transformed::yes))?.data)
    }

    fn takes_instants(&self, node: &Expr, meets_one: bool) -> Result<bool> {
        let Expr::ScalarFunction(call) = node else {
            return Ok(meets_one && matches!(node, Expr::BinaryExpr(_) | Expr::InList(_) | Expr::Case(_)));
        };
        Ok(match (call.name(), &call.args[..]) {
            ("date_part" | "extract", [field, time]) => {
                is_among(field, &["epoch"]) && self.type_of(time)? == ValueType::timestamptz()
            }
            ("timezone", [_, time]) => self.type_of(time)? != TIMESTAMP,
            ("date_trunc", arguments) => arguments.len() == 3,
            ("nullif", [first, _]) => self.is_instant(first),
            ("to_char" | "date", _) => false,
            _ => meets_one,
        })
    }

    /// Whatever is not a constant local time stays as it is.
    fn as_instant(&self, value: Expr) -> Result<Expr> {
        let is_local = match value.as_literal() {
            Some(ScalarValue::Date32(Some(_)) | ScalarValue::TimestampMicrosecond(Some(_), _)) => {
                !self.is_instant(&value)
            }
            _ => text_of(&value).is_some_and(|text| !has_offset(text)),
        };
        match is_local.then(|| self.typer.node(cast(value.clone(), TIMESTAMP))) {
            Some(Ok(local)) => self.instant(local),
            _ => Ok(value),
        }
    }

    fn as_text(&self, instant: Expr) -> Result<Expr> {
        let join = |a, b| self.typer.node(binary_expr(a, Operator::StringConcat, b));
        let replace = |text, old: &str, new: &str| self.call("regexp_replace", [text, lit(old), lit(new)]);
        let local = self.local(self.copy(&instant)?)?;
        let east = self.call("-", [self.copy(&local)?, self.typer.node(cast(instant, TIMESTAMP))?])?;
        let offset = replace(replace(join(lit("+"), east)?, "[+]-", "-")?, "(:00)+$", "")?;
        replace(join(local, offset)?, " BC(.*)", r"\1 BC")
    }

    /// If the node moves an instant by the calendar, or to the start of its hour, that by the zone's clocks.
    pub(super) fn moved(&self, node: &Expr) -> Result<Option<Expr>> {
        let Expr::ScalarFunction(call) = node else { return Ok(None) };
        match (call.name(), &call.args[..]) {
            (sign @ ("+" | "-"), [time, span]) | (sign @ "+", [span, time]) if self.is_instant(time) => {
                if self.type_of(&self.typer.node(self.copy(node)?)?)? != ValueType::timestamptz() {
                    return Ok(None);
                }
                let span = self.typer.node(cast(span.clone(), ValueType::Interval.arrow()))?;
                self.shifted(time.clone(), sign, span).map(Some)
            }
            ("date_trunc", [unit, time])
                if self.is_instant(time) && is_among(unit, &["hour"]) && !self.has_utcs_hours() =>
            {
                let local = self.local(self.copy(time)?)?;
                let hour = self.call("date_trunc", [unit.clone(), self.copy(&local)?])?;
                self.call("-", [time.clone(), self.call("-", [local, hour])?]).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Brings the stop of a `generate_series` to the sort of its start. If that is an instant and the step has days or months, both
    /// become local times, and the result says that the series must be turned back into instants.
    pub(in crate::bind) fn convert_series(&self, arguments: &mut [Expr]) -> Result<bool> {
        let ([start, stop, step], true) = (arguments, self.is_known()?) else { return Ok(false) };
        if !self.is_instant(start) {
            if self.is_instant(stop)
                && start.as_literal().is_some()
                && !text_of(start).is_some_and(has_offset)
            {
                *stop = self.typer.node(cast(self.local(stop.clone())?, ValueType::timestamptz()))?;
            }
            return Ok(false);
        }
        *stop = self.as_instant(stop.clone())?;
        match self.typer.node(cast(step.clone(), ValueType::Interval.arrow()))?.as_literal() {
            Some(ScalarValue::IntervalMonthDayNano(Some(it))) if (it.months, it.days) != (0, 0) => {
                if it.nanoseconds != 0 {
                    return Err(self.refusal());
                }
                let last = self.typer.node(cast(stop.clone(), ValueType::timestamptz()))?;
                (*start, *stop) = (self.local(start.clone())?, self.local(last)?);
                Ok(true)
            }
            Some(_) => Ok(false),
            None => Err(self.refusal()),
        }
    }

    /// Months come first, then days, and then the time that passes. A step of none must not go by the clocks, which repeat an hour.
    fn shifted(&self, mut time: Expr, sign: &str, mut span: Expr) -> Result<Expr> {
        for unit in ["month", "day"] {
            let none = ScalarValue::new_interval_mdn(0, 0, 0);
            let step = self.call("date_trunc", [lit(unit), self.copy(&span)?])?;
            span = self.call("-", [span, self.copy(&step)?])?;
            if step.as_literal() == Some(&none) {
                continue;
            }
            let moved =
                self.instant(self.call(sign, [self.local(self.copy(&time)?)?, self.copy(&step)?])?)?;
            time = match step.as_literal() {
                Some(_) => moved,
                None => self.typer.node(Expr::Case(Case::new(
                    None,
                    vec![(self.typer.node(step.eq(lit(none)))?.into(), time.into())],
                    Some(moved.into()),
                )))?,
            };
        }
        self.call(sign, [time, span])
    }
}
