//! Where PostgreSQL's typing of one operation differs from DataFusion's.

use std::mem::{replace, take};
use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion, TreeNodeRewriter};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{ScalarFunction, WindowFunction};
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, ExprSchemable, LogicalPlan, Operator, Subquery, WindowFrameBound,
    WindowFrameUnits, binary_expr, lit,
};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use expr::ValueType;

use super::fold::{fold, is_local_time};
use super::numbers::{has_fraction, is_number, kind_of, need_numeric, rounded_cast, type_by_kind};
use super::union::cast_columns;
use super::{
    Budget, HUGEINT, Kind, NUMERIC, StatementZone, TIMESTAMP, built_in, cast_to, decimal, is_address,
    is_instant, marked, reading, trimmed,
};
use crate::functions::{ROW, row, row_fields};
use crate::{SqlError, algebra};

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

/// DataFusion can add a frame's distance only to a key of one scale. A numeric that does not fit this one is refused.
pub(crate) const RANGE_KEY: DataType = DataType::Decimal256(76, 48);

pub(crate) struct Typer<'a> {
    pub schema: &'a DFSchema,
    pub now: Option<i64>,
    pub zone: &'a StatementZone,
    pub budget: &'a Budget,
}

/// The type in which values of these types meet, where DataFusion would choose another. It would bring a
/// DOUBLE to a decimal, which rounds, and a string or a date to a timestamp in nanoseconds.
pub(super) fn common_type(types: &[DataType]) -> Option<DataType> {
    let all = |test: fn(&DataType) -> bool| types.iter().all(|ty| ty.is_null() || test(ty));
    if types.contains(&DataType::Float64) && all(|ty| is_number(ty) || ty.is_string()) {
        Some(DataType::Float64)
    } else if need_numeric(types) && all(|ty| is_number(ty) || ty.is_string()) {
        Some(NUMERIC)
    } else if (types.contains(&TIMESTAMP) || types.iter().any(is_instant))
        && all(|ty| is_instant(ty) || matches!(*ty, TIMESTAMP | DataType::Date32 | DataType::Utf8))
    {
        Some(if types.iter().any(is_instant) { ValueType::timestamptz() } else { TIMESTAMP })
    } else if types.iter().any(is_address) && all(|ty| is_address(ty) || ty.is_string()) {
        let are_networks = all(|ty| *ty == ValueType::Cidr.arrow());
        Some(if are_networks { ValueType::Cidr } else { ValueType::Inet }.arrow())
    } else {
        let spelled = |ty: &&DataType| matches!(**ty, INTERVAL | DataType::Boolean | DataType::Time64(_));
        let wanted = types.iter().find(spelled)?;
        types.iter().all(|ty| ty == wanted || ty.is_null() || ty.is_string()).then(|| wanted.clone())
    }
}

/// Gives a literal in quotes the type of what it meets. A decimal keeps all the digits written.
pub(crate) fn read_literal(expr: &mut Expr, beside: &DataType) -> Result<()> {
    let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = expr else { return Ok(()) };
    let ty = match beside {
        // As without the quotes.
        &HUGEINT if text.trim().parse::<i64>().is_ok() => DataType::Int64,
        DataType::Decimal128(..) => {
            let (mantissa, exponent) = text.trim().split_once(['e', 'E']).unwrap_or((text.trim(), "0"));
            let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
            let exponent = exponent.parse::<i32>().map_or(0, i64::from);
            let scale = (fraction.len() as i64 - exponent).max(0);
            match scale + (whole.trim_start_matches(['+', '-']).len() as i64 + exponent).max(0) {
                39.. => NUMERIC,
                _ if scale == 0 && *beside == HUGEINT => HUGEINT,
                digits => decimal(
                    (digits + i64::from(whole.starts_with(['+', '-']))).clamp(1, 38) as u8,
                    scale as i8,
                ),
            }
        }
        _ if beside.is_integer() => beside.clone(),
        _ if is_address(beside) => ValueType::Inet.arrow(),
        &NUMERIC | DataType::Float64 | DataType::Boolean | DataType::Interval(_) | DataType::Time64(_) => {
            beside.clone()
        }
        _ => return Ok(()),
    };
    *expr = fold(datafusion::logical_expr::cast(take(expr), ty))?;
    Ok(())
}

/// A constant is a decimal with the digits written.
fn read_as_numeric(text: &mut Expr) -> Result<()> {
    match text.as_literal().and_then(ScalarValue::try_as_str) {
        // A parameter is NULL until it is bound, and must be described as the decimal that it will be.
        Some(None) => *text = lit(ScalarValue::Decimal128(None, 2, 1)),
        Some(Some(_)) => read_literal(text, &decimal(38, 0))?,
        None => *text = datafusion::logical_expr::cast(take(text), NUMERIC),
    }
    Ok(())
}

/// The type that literals in quotes take among values of these types: the widest that is not a string.
pub(super) fn leading_type(types: &[DataType]) -> Option<&DataType> {
    let known = types.iter().filter(|ty| !ty.is_string() && !ty.is_null());
    known.max_by_key(|ty| {
        (**ty == DataType::Float64 || **ty == ValueType::Inet.arrow(), **ty == NUMERIC, ty.primitive_width())
    })
}

/// For one of the values that make up a column. Among networks it is one too, though it would be compared with them as an address.
pub(super) fn read_in_column(value: &mut Expr, beside: &DataType) -> Result<()> {
    if *beside == ValueType::Cidr.arrow() && matches!(value, Expr::Literal(ScalarValue::Utf8(_), _)) {
        *value = fold(datafusion::logical_expr::cast(take(value), beside.clone()))?;
    }
    read_beside_column(value, beside)
}

/// Like [`read_literal`], beside a column's values. Those are never compared with a date as timestamps.
fn read_beside_column(value: &mut Expr, beside: &DataType) -> Result<()> {
    if beside.is_temporal() && matches!(value, Expr::Literal(ScalarValue::Utf8(_), _)) {
        *value = fold(datafusion::logical_expr::cast(take(value), beside.clone()))?;
    }
    read_literal(value, beside)
}

impl Typer<'_> {
    /// Types an expression that the binder has written itself, of a query's columns and constants.
    pub fn all(&self, expr: Expr) -> Result<Expr> {
        let typed = |node| match &node {
            Expr::Column(column) => {
                let field = self.schema.qualified_field_from_column(column)?.1;
                Ok(reading(self.standardise(node)?, field))
            }
            _ => self.node(node),
        };
        Ok(expr.transform_up(|node| typed(node).map(Transformed::yes))?.data)
    }

    /// Types one node, whose operands have been typed.
    pub fn node(&self, node: Expr) -> Result<Expr> {
        self.budget.spend_on(&node)?;
        let mut kinds = Vec::new();
        let is_logic = matches!(&node, Expr::BinaryExpr(both) if both.op.is_logic_operator());
        node.apply_children(|operand| {
            kinds.push(if is_logic { None } else { Kind::of(operand, self.schema)? });
            Ok(TreeNodeRecursion::Continue)
        })?;
        let is_local = self.is_local_if_timestamp(&node, &kinds)?;
        kinds.iter_mut().for_each(|kind| *kind = kind.filter(Kind::is_number));
        let node = self.in_zone(node)?.map_children(|operand| Ok(Transformed::yes(operand.unalias())))?;
        let kind = match &node.data {
            // A double that is cast to `NUMERIC` is still one in an answer.
            Expr::ScalarFunction(call)
                if let ("numeric", [number]) = (call.name(), &call.args[..])
                    && self.type_of(number)? == DataType::Float64 =>
            {
                Some(Kind::Quotient)
            }
            Expr::ScalarFunction(call) if self.rounds_whole_numeric(call, &kinds)? => Some(Kind::Quotient),
            other => kind_of(other, &kinds),
        };
        match self.operation(node.data, &kinds, kind)? {
            time if is_local && kind.is_none() && self.type_of(&time)? == TIMESTAMP => {
                Ok(marked(time, &TIMESTAMP, Some(Kind::Local)))
            }
            other => self.with_kind(other, kind),
        }
    }

    /// The operands have these `kinds`, and the result that `kind`.
    fn operation(&self, expr: Expr, kinds: &[Option<Kind>], kind: Option<Kind>) -> Result<Expr> {
        match expr {
            Expr::Literal(value, None) => Ok(lit(literal(value)?)),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
                self.arithmetic(*left, op, *right, kinds)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => self.binary(*left, op, *right),
            Expr::Negative(ref number) if self.type_of(number)? == NUMERIC => fold(expr),
            Expr::Not(ref test)
                if let ty = self.type_of(test)?
                    && !matches!(ty, DataType::Boolean | DataType::Null) =>
            {
                Err(SqlError::BadSql("NOT needs a BOOLEAN".into()).into())
            }
            // DataFusion would take a numeric for a string, since it is held as one.
            Expr::Like(_) if kinds.iter().any(Option::is_some) => {
                Err(SqlError::BadSql("LIKE needs a VARCHAR; cast the number".into()).into())
            }
            Expr::Case(case) => self.case(case, kind),
            Expr::ScalarFunction(mut call) => {
                self.choose_overload(&mut call, kinds)?;
                self.call(call, kind)
            }
            Expr::AggregateFunction(mut call) => {
                self.numeric_arguments(call.func.name(), call.params.distinct, &mut call.params.args)?;
                self.standardise(self.coerce(Expr::AggregateFunction(call))?)
            }
            Expr::WindowFunction(call) => self.standardise(self.window_function(*call)?),
            Expr::InList(test) if test.list.is_empty() => Ok(lit(test.negated)),
            Expr::InList(mut test) => {
                self.unify_compared([&mut *test.expr].into_iter().chain(&mut test.list).collect())?;
                self.coerce(Expr::InList(test))
            }
            Expr::InSubquery(mut test) if let Some(fields) = row_fields(&test.expr).map(<[_]>::to_vec) => {
                *test.expr = self.unify_rows(fields, &mut test.subquery)?;
                Ok(Expr::InSubquery(test))
            }
            Expr::InSubquery(mut test) => {
                self.unify_with_rows(&mut test.expr, &mut test.subquery)?;
                self.coerce(Expr::InSubquery(test))
            }
            Expr::SetComparison(mut test) => {
                self.unify_with_rows(&mut test.expr, &mut test.subquery)?;
                self.coerce(Expr::SetComparison(test))
            }
            // DataFusion would read the number as a count of microseconds.
            Expr::Cast(cast)
                if cast.field.data_type().is_temporal() && is_number(&self.type_of(&cast.expr)?) =>
            {
                Err(SqlError::BadSql("a number cannot be cast to a time; use to_timestamp".into()).into())
            }
            Expr::Cast(cast) if cast.field.data_type().is_string() => self.as_text(*cast.expr),
            other => self.coerce(other),
        }
    }

    fn window_function(&self, mut call: WindowFunction) -> Result<Expr> {
        let window = &mut call.params;
        self.numeric_arguments(call.fun.name(), window.distinct, &mut window.args)?;
        let (frame, mut numeric_key) = (&mut window.window_frame, None);
        if let (WindowFrameUnits::Range, Some(key)) = (frame.units, window.order_by.first_mut()) {
            match self.type_of(&key.expr)? {
                // The distances get the type that the key will have when it runs.
                NUMERIC => numeric_key = Some(replace(&mut key.expr, lit(ScalarValue::try_from(RANGE_KEY)?))),
                // DataFusion has no `RANGE` of these. It has no distances by now, and so takes the rows that `GROUPS` does.
                ty if matches!(ty, INTERVAL | DataType::Time64(_)) || is_address(&ty) => {
                    frame.units = WindowFrameUnits::Groups
                }
                _ => {}
            }
            let is_distance =
                |bound: &WindowFrameBound| !bound.is_unbounded() && *bound != WindowFrameBound::CurrentRow;
            if numeric_key.is_some() && !is_distance(&frame.start_bound) && !is_distance(&frame.end_bound) {
                frame.units = WindowFrameUnits::Groups;
            }
        }
        let mut typed = self.coerce(call.into())?;
        if let (Expr::WindowFunction(call), Some(key)) = (&mut typed, numeric_key) {
            call.params.order_by[0].expr = key;
        }
        Ok(typed)
    }

    pub(super) fn type_of(&self, expr: &Expr) -> Result<DataType> {
        expr.get_type(self.schema)
    }

    pub(super) fn cast(&self, expr: Expr, ty: &DataType) -> Result<Expr> {
        fold(cast_to(expr, ty, self.schema)?)
    }

    /// The peers know no timestamp with a zone, so its offset is added here. That comes before the era.
    pub(super) fn as_text(&self, value: Expr) -> Result<Expr> {
        if !is_instant(&self.type_of(&value)?) {
            return self.cast(value, &DataType::Utf8);
        }
        if !self.zone.is_utc() {
            return self.coerce(built_in("text_of_instant").call(vec![value, self.zone.argument()?]));
        }
        let marked = self.binary(self.cast(value, &TIMESTAMP)?, Operator::StringConcat, lit("+00"))?;
        self.coerce(built_in("replace").call(vec![marked, lit(" BC+00"), lit("+00 BC")]))
    }

    /// Only a literal in quotes may stand for a number.
    pub(super) fn refuse_text(&self, operands: &[&mut Expr], types: &[DataType]) -> Result<()> {
        let is_text =
            |(operand, ty): (&&mut Expr, &DataType)| ty.is_string() && operand.as_literal().is_none();
        if types.iter().any(is_number) && operands.iter().zip(types).any(is_text) {
            return Err(
                SqlError::BadSql("a VARCHAR cannot be used as a number; cast one of them".into()).into()
            );
        }
        Ok(())
    }

    fn unify_compared(&self, operands: Vec<&mut Expr>) -> Result<()> {
        let types = operands.iter().map(|operand| self.type_of(operand)).collect::<Result<Vec<_>>>()?;
        if common_type(&types) != Some(NUMERIC) {
            return self.unify(operands);
        }
        self.refuse_text(&operands, &types)?;
        for operand in operands {
            read_literal(operand, &NUMERIC)?;
            *operand = fold(trimmed(take(operand)))?;
        }
        Ok(())
    }

    pub(super) fn unify(&self, mut operands: Vec<&mut Expr>) -> Result<()> {
        let types = operands.iter().map(|operand| self.type_of(operand)).collect::<Result<Vec<_>>>()?;
        self.refuse_text(&operands, &types)?;
        if let Some(ty) = common_type(&types) {
            for operand in operands {
                *operand = self.cast(take(operand), &ty)?;
            }
        } else if let Some(number) =
            types.iter().filter(|ty| ty.is_numeric()).max_by_key(|ty| ty.primitive_width())
        {
            operands.iter_mut().try_for_each(|operand| read_literal(operand, number))?;
        }
        Ok(())
    }

    /// For values of which one is chosen as the result.
    fn unify_results(&self, mut results: Vec<&mut Expr>, kind: Option<Kind>) -> Result<()> {
        let types = results.iter().map(|result| self.type_of(result)).collect::<Result<Vec<_>>>()?;
        if let Some(network) = leading_type(&types).filter(|ty| **ty == ValueType::Cidr.arrow()) {
            results.iter_mut().try_for_each(|result| read_in_column(result, network))?;
        }
        if let Some(ty) = type_by_kind(kind, &types) {
            self.refuse_text(&results, &types)?;
            return results
                .into_iter()
                .try_for_each(|result| self.cast(take(result), &ty).map(|cast| *result = cast));
        }
        self.unify(results)
    }

    fn unify_with_rows(&self, value: &mut Expr, rows: &mut Subquery) -> Result<()> {
        let found = rows.subquery.schema().field(0).data_type().clone();
        read_beside_column(value, &found)?;
        let common = common_type(&[self.type_of(value)?, found]);
        if common == Some(NUMERIC) {
            *value = fold(trimmed(take(value)))?;
            let column = rows.subquery.schema().columns().remove(0);
            let column = trimmed(column.clone().into()).alias(column.name);
            rows.subquery = Arc::new(algebra::project(LogicalPlan::clone(&rows.subquery), vec![column])?);
        } else if let Some(ty) = common {
            *value = self.cast(take(value), &ty)?;
            rows.subquery = cast_columns(rows.subquery.clone(), &[Some(ty)])?;
        }
        Ok(())
    }

    /// The row that is sought, in types that the subquery's have too. That is left with one column, of rows.
    fn unify_rows(&self, mut fields: Vec<Expr>, rows: &mut Subquery) -> Result<Expr> {
        let (schema, mut columns) = (rows.subquery.schema(), algebra::columns(&rows.subquery));
        for (field, column) in fields.iter_mut().zip(&mut columns) {
            let found = column.get_type(schema)?;
            *field = take(field).unalias();
            read_beside_column(field, &found)?;
            let types = [self.type_of(field)?, found];
            if let Some(ty) = common_type(&types) {
                (*field, *column) = (self.cast(take(field), &ty)?, cast_to(take(column), &ty, schema)?);
            } else if !(types[0] == types[1]
                || types.iter().all(DataType::is_numeric)
                || types.contains(&DataType::Null))
            {
                return Err(SqlError::BadSql("the two sides of IN must have matching types".into()).into());
            }
        }
        // The first column's name is free from here on, and like no other.
        let whole = row(columns).alias(schema.field(0).name());
        rows.subquery = Arc::new(algebra::project(LogicalPlan::clone(&rows.subquery), vec![whole])?);
        Ok(row(fields))
    }

    /// DataFusion's coercion, and then the folding of the casts that it added and of the node itself.
    pub(super) fn coerce(&self, expr: Expr) -> Result<Expr> {
        let coerced = TypeCoercionRewriter::new(self.schema).f_up(expr)?.data;
        fold(coerced.map_children(|operand| fold(operand).map(Transformed::yes))?.data)
    }

    /// Keeps out the types that only DataFusion has, such as the unsigned result of `rank()`.
    pub(super) fn standardise(&self, expr: Expr) -> Result<Expr> {
        let ty = match self.type_of(&expr)? {
            DataType::UInt32 | DataType::UInt64 => DataType::Int64,
            DataType::Float32 => DataType::Float64,
            DataType::Utf8View | DataType::LargeUtf8 => DataType::Utf8,
            DataType::Timestamp(_, None) => TIMESTAMP,
            DataType::Duration(_) => INTERVAL,
            _ => return Ok(expr),
        };
        self.cast(expr, &ty)
    }

    fn case(&self, mut case: Case, kind: Option<Kind>) -> Result<Expr> {
        if let Some(subject) = case.expr.as_deref_mut().filter(|subject| algebra::has_volatile(subject)) {
            // Each copy would have another value.
            let whens = case.when_then_expr.iter_mut().map(|(when, _)| &mut **when);
            self.unify([subject].into_iter().chain(whens).collect())?;
        } else if let Some(subject) = case.expr.take() {
            for (when, _) in &mut case.when_then_expr {
                **when = self.binary(self.budget.copy(&subject)?, Operator::Eq, take(when))?;
            }
        }
        let results = case.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut case.else_expr);
        self.unify_results(results.map(|result| &mut **result).collect(), kind)?;
        self.coerce(Expr::Case(case))
    }

    pub(super) fn binary(&self, mut left: Expr, op: Operator, mut right: Expr) -> Result<Expr> {
        use Operator::*;
        match op {
            StringConcat => (left, right) = (self.as_text(left)?, self.as_text(right)?),
            BitwiseShiftLeft | BitwiseShiftRight if self.type_of(&left)?.is_integer() => {
                right = self.cast(right, &self.type_of(&left)?)?
            }
            And | Or => {}
            _ => self.unify_compared(vec![&mut left, &mut right])?,
        }
        self.coerce(binary_expr(left, op, right))
    }

    /// A function would read a string by itself, and count its offset.
    fn read_local_times(&self, call: &mut ScalarFunction) -> Result<()> {
        if !call.args.iter().any(is_local_time) {
            return Ok(());
        }
        let types = call.args.iter().map(|argument| self.type_of(argument)).collect::<Result<Vec<_>>>()?;
        let (name, is_local) =
            (call.func.name(), types.contains(&TIMESTAMP) && !types.iter().any(is_instant));
        for (place, argument) in call.args.iter_mut().enumerate() {
            let is_time = matches!(name, "-" | "nullif" | "time_bucket")
                || expr::argument_type(name, place, types.len()) == Some(ValueType::Timestamp);
            if is_local && is_time && is_local_time(argument) {
                *argument = self.cast(take(argument), &TIMESTAMP)?;
            }
        }
        Ok(())
    }

    /// What UTC's clocks show.
    pub fn now(&self) -> Result<Expr> {
        Ok(lit(ScalarValue::TimestampMicrosecond(Some(self.now.ok_or(SqlError::TimeUnknown)?), None)))
    }

    fn call(&self, mut call: ScalarFunction, kind: Option<Kind>) -> Result<Expr> {
        let function = call.func.clone();
        self.read_local_times(&mut call)?;
        if let Some(ty) = rounded_cast(&call) {
            return self.cast(call.args.swap_remove(0), &ty);
        }
        match (function.name(), &mut call.args[..]) {
            ("now", []) => return self.cast(self.now()?, &ValueType::timestamptz()),
            // `AT TIME ZONE` takes the zone off a time that has one, or that would be given one to fit.
            ("timezone", [_, time]) if self.type_of(time)? != TIMESTAMP => {
                call.func = built_in("local_time").clone().into()
            }
            // It is not folded, since `IN` may yet cast its fields.
            (ROW, _) => return Ok(Expr::ScalarFunction(call)),
            ("current_date", []) => return self.cast(self.now()?, &DataType::Date32),
            // As in PostgreSQL, it is a cast of a string. A parameter has been made an instant by now.
            ("date", [text]) if self.type_of(text)?.is_string() => {
                return self.cast(take(text), &DataType::Date32);
            }
            // Where two spellings are alike they are bound alike, so that a key or a rollup of one serves the other.
            ("extract", [field, _]) if !has_fraction(field) => {
                call.func = built_in("date_part").clone().into()
            }
            ("round", [number]) if matches!(self.type_of(number)?, ty @ DataType::Decimal128(..) if ty != HUGEINT) => {
                call.args.push(lit(0i64))
            }
            // A date's epoch has no places.
            ("extract", [_, day]) if self.type_of(day)? == DataType::Date32 => {
                return self.cast(self.coerce(Expr::ScalarFunction(call))?, &decimal(18, 0));
            }
            // The result is of the first's type, so it gains neither an hour nor a zone.
            ("nullif", [time, _]) if matches!(self.type_of(time)?, DataType::Date32 | TIMESTAMP) => {}
            // Networks are compared as addresses, and the result is the first as it was compared.
            ("nullif", [network, other]) if self.type_of(network)? == ValueType::Cidr.arrow() => {
                *network = self.cast(take(network), &ValueType::Inet.arrow())?;
                self.unify(vec![network, other])?
            }
            ("nullif", both) => self.unify(both.iter_mut().collect())?,
            ("coalesce" | "greatest" | "least" | "nvl", all) => {
                self.unify_results(all.iter_mut().collect(), kind)?
            }
            ("numeric", [text]) if self.type_of(text)?.is_string() => read_as_numeric(text)?,
            // As a DOUBLE, a bound in quotes would move the edges of a decimal's buckets.
            ("width_bucket", [numbers @ .., _]) => {
                let types = numbers.iter().map(|number| self.type_of(number)).collect::<Result<Vec<_>>>()?;
                if let Some(decimal @ (DataType::Decimal128(..) | &NUMERIC)) = leading_type(&types) {
                    numbers.iter_mut().try_for_each(|number| read_literal(number, decimal))?;
                }
            }
            ("concat" | "concat_ws", all) => self.write_instants(all)?,
            _ => {}
        }
        self.standardise(self.coerce(Expr::ScalarFunction(call))?)
    }
}

fn literal(value: ScalarValue) -> Result<ScalarValue> {
    Ok(match value {
        ScalarValue::UInt64(number) => ScalarValue::Decimal128(number.map(i128::from), 38, 0),
        // `1e6` comes as 1 with a scale of -6.
        ScalarValue::Decimal128(_, precision, scale @ ..0) => {
            value.cast_to(&decimal(precision + scale.unsigned_abs(), 0))?
        }
        other => other,
    })
}
