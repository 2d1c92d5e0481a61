//! Where PostgreSQL's typing of one operation differs from DataFusion's.

use std::mem::take;
use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRewriter};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    Between, BinaryExpr, Case, Expr, ExprSchemable, LogicalPlan, Operator, Subquery, WindowFrameUnits,
    binary_expr, lit,
};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use expr::ValueType;

use super::case::drop_hint;
use super::fold::{fold, is_local_time};
use super::union::cast_columns;
use super::{Budget, HUGEINT, TIMESTAMP, built_in, decimal, is_address};
use crate::functions::{ROW, row, row_fields};
use crate::{SqlError, algebra};

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

pub(super) struct Typer<'a> {
    pub schema: &'a DFSchema,
    pub now: i64,
    pub budget: &'a Budget,
}

fn is_integer(ty: &DataType) -> bool {
    ty.is_integer() || *ty == HUGEINT
}

fn has_zone(ty: &DataType) -> bool {
    matches!(ty, DataType::Timestamp(_, Some(_)))
}

/// The type in which values of these types meet, where DataFusion would choose another. It would bring a
/// DOUBLE to a decimal, which rounds, and a string or a date to a timestamp in nanoseconds.
pub(super) fn common_type(types: &[DataType]) -> Option<DataType> {
    let all = |test: fn(&DataType) -> bool| types.iter().all(|ty| ty.is_null() || test(ty));
    if types.contains(&DataType::Float64) && all(|ty| ty.is_numeric() || ty.is_string()) {
        Some(DataType::Float64)
    } else if (types.contains(&TIMESTAMP) || types.iter().any(has_zone))
        && all(|ty| has_zone(ty) || matches!(*ty, TIMESTAMP | DataType::Date32 | DataType::Utf8))
    {
        Some(if types.iter().any(has_zone) { ValueType::timestamptz() } else { TIMESTAMP })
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
        // As without the quotes. A wider literal counts as `numeric`, and would be divided as one.
        &HUGEINT if text.trim().parse::<i64>().is_ok() => DataType::Int64,
        DataType::Decimal128(..) => {
            let (mantissa, exponent) = text.trim().split_once(['e', 'E']).unwrap_or((text.trim(), "0"));
            let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
            let exponent = exponent.parse::<i8>().map_or(0, i64::from);
            let scale = (fraction.len() as i64 - exponent).clamp(0, 38);
            match scale {
                0 if *beside == HUGEINT => HUGEINT,
                _ => {
                    decimal((scale + (whole.len() as i64 + exponent).max(0)).clamp(1, 38) as u8, scale as i8)
                }
            }
        }
        _ if beside.is_integer() => beside.clone(),
        _ if is_address(beside) => ValueType::Inet.arrow(),
        DataType::Float64 | DataType::Boolean | DataType::Interval(_) | DataType::Time64(_) => beside.clone(),
        _ => return Ok(()),
    };
    *expr = fold(datafusion::logical_expr::cast(take(expr), ty))?;
    Ok(())
}

/// A decimal's scale must be known before its rows are, and a `DOUBLE` would drop digits. So only a constant can be read.
fn read_as_numeric(text: &mut Expr) -> Result<()> {
    let is_number = |digits: &str| digits.trim().parse::<f64>().is_ok_and(f64::is_finite);
    let has_room = |(mantissa, exponent): (&str, &str)| {
        exponent.parse::<i8>().is_ok_and(|exponent| mantissa.len() as i64 - i64::from(exponent) <= 38)
    };
    match text.as_literal().and_then(ScalarValue::try_as_str) {
        // A parameter is NULL until it is bound, and must be described as the decimal that it will be.
        Some(None) => {
            *text = lit(ScalarValue::Decimal128(None, 2, 1));
            return Ok(());
        }
        // NaN, or no number at all.
        Some(Some(other)) if !is_number(other) => return Ok(()),
        Some(Some(digits)) if digits.trim().split_once(['e', 'E']).is_none_or(has_room) => {
            return read_literal(text, &decimal(38, 0));
        }
        _ => {}
    }
    let advice = "text cannot be cast to NUMERIC without a precision and a scale; write NUMERIC(38, 6), say, or DOUBLE";
    Err(SqlError::Unsupported(advice.into()).into())
}

/// The type that literals in quotes take among values of these types: the widest that is not a string.
pub(super) fn leading_type(types: &[DataType]) -> Option<&DataType> {
    let known = types.iter().filter(|ty| !ty.is_string() && !ty.is_null());
    known
        .max_by_key(|ty| (**ty == DataType::Float64 || **ty == ValueType::Inet.arrow(), ty.primitive_width()))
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
    /// Types one node, whose operands have been typed.
    pub fn node(&self, expr: Expr) -> Result<Expr> {
        match expr {
            Expr::Literal(value, None) => Ok(lit(literal(value)?)),
            Expr::Column(_) => self.standardise(expr),
            Expr::Between(between) => self.between(between),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => self.binary(*left, op, *right),
            Expr::Case(case) => self.case(case),
            Expr::ScalarFunction(call) => self.call(call),
            Expr::InList(test) if test.list.is_empty() => Ok(lit(test.negated)),
            Expr::InList(mut test) => {
                self.unify([&mut *test.expr].into_iter().chain(&mut test.list).collect())?;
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
                if cast.field.data_type().is_temporal() && self.type_of(&cast.expr)?.is_numeric() =>
            {
                Err(SqlError::BadSql("a number cannot be cast to a time; use to_timestamp".into()).into())
            }
            Expr::Cast(cast) if cast.field.data_type().is_string() => self.as_text(*cast.expr),
            // DataFusion has no `RANGE` of these. It has no distances by now, and so takes the rows that `GROUPS` does.
            Expr::WindowFunction(mut call) if call.params.window_frame.units == WindowFrameUnits::Range => {
                let key = call.params.order_by.first().map(|key| self.type_of(&key.expr)).transpose()?;
                if key.is_some_and(|ty| matches!(ty, INTERVAL | DataType::Time64(_)) || is_address(&ty)) {
                    call.params.window_frame.units = WindowFrameUnits::Groups;
                }
                self.coerce(Expr::WindowFunction(call))
            }
            Expr::Placeholder(parameter) => {
                Err(SqlError::BadSql(format!("{} has no value", parameter.id)).into())
            }
            Expr::ScalarSubquery(_) | Expr::Exists(_) => Ok(expr),
            other => self.coerce(other),
        }
    }

    fn type_of(&self, expr: &Expr) -> Result<DataType> {
        expr.get_type(self.schema)
    }

    fn cast(&self, expr: Expr, ty: &DataType) -> Result<Expr> {
        fold(expr.cast_to(ty, self.schema)?)
    }

    /// The peers know no timestamp with a zone, so its offset is added here. That comes before the era.
    fn as_text(&self, value: Expr) -> Result<Expr> {
        if !has_zone(&self.type_of(&value)?) {
            return self.cast(value, &DataType::Utf8);
        }
        let marked = self.binary(self.cast(value, &TIMESTAMP)?, Operator::StringConcat, lit("+00"))?;
        self.coerce(built_in("replace").call(vec![marked, lit(" BC+00"), lit("+00 BC")]))
    }

    fn unify(&self, mut operands: Vec<&mut Expr>) -> Result<()> {
        let types = operands.iter().map(|operand| self.type_of(operand)).collect::<Result<Vec<_>>>()?;
        // Only a literal in quotes may stand for a number.
        let is_text =
            |(operand, ty): (&&mut Expr, &DataType)| ty.is_string() && operand.as_literal().is_none();
        if types.iter().any(DataType::is_numeric) && operands.iter().zip(&types).any(is_text) {
            return Err(
                SqlError::BadSql("a VARCHAR cannot be used as a number; cast one of them".into()).into()
            );
        }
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
    fn unify_results(&self, mut results: Vec<&mut Expr>) -> Result<()> {
        let types = results.iter().map(|result| self.type_of(result)).collect::<Result<Vec<_>>>()?;
        if let Some(network) = leading_type(&types).filter(|ty| **ty == ValueType::Cidr.arrow()) {
            results.iter_mut().try_for_each(|result| read_in_column(result, network))?;
        }
        self.unify(results)
    }

    fn unify_with_rows(&self, value: &mut Expr, rows: &mut Subquery) -> Result<()> {
        let found = rows.subquery.schema().field(0).data_type().clone();
        read_beside_column(value, &found)?;
        if let Some(ty) = common_type(&[self.type_of(value)?, found]) {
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
            read_beside_column(field, &found)?;
            let types = [self.type_of(field)?, found];
            if let Some(ty) = common_type(&types) {
                (*field, *column) = (self.cast(take(field), &ty)?, take(column).cast_to(&ty, schema)?);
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
    fn coerce(&self, expr: Expr) -> Result<Expr> {
        let coerced = TypeCoercionRewriter::new(self.schema).f_up(expr)?.data;
        fold(coerced.map_children(|operand| fold(operand).map(Transformed::yes))?.data)
    }

    /// Keeps out the types that only DataFusion has, such as the unsigned result of `rank()`.
    fn standardise(&self, expr: Expr) -> Result<Expr> {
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

    fn between(&self, Between { expr, negated, low, high }: Between) -> Result<Expr> {
        let low = self.binary(self.budget.copy(&expr)?, Operator::GtEq, *low)?;
        let within = self.binary(low, Operator::And, self.binary(*expr, Operator::LtEq, *high)?)?;
        if negated { fold(!within) } else { Ok(within) }
    }

    fn case(&self, mut case: Case) -> Result<Expr> {
        drop_hint(&mut case);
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
        self.unify_results(results.map(|result| &mut **result).collect())?;
        self.coerce(Expr::Case(case))
    }

    fn binary(&self, mut left: Expr, op: Operator, mut right: Expr) -> Result<Expr> {
        use Operator::*;
        match op {
            Plus | Minus | Multiply | Divide | Modulo => return self.arithmetic(left, op, right),
            StringConcat => (left, right) = (self.as_text(left)?, self.as_text(right)?),
            BitwiseShiftLeft | BitwiseShiftRight if self.type_of(&left)?.is_integer() => {
                right = self.cast(right, &self.type_of(&left)?)?
            }
            And | Or => {}
            _ => self.unify(vec![&mut left, &mut right])?,
        }
        self.coerce(binary_expr(left, op, right))
    }

    /// Arithmetic that is `numeric` in PostgreSQL. If it is on doubles here, they are taken for the decimals that they stand for.
    pub fn numeric_arithmetic(&self, mut left: Expr, op: Operator, mut right: Expr) -> Result<Expr> {
        if common_type(&[self.type_of(&left)?, self.type_of(&right)?]) != Some(DataType::Float64) {
            return self.arithmetic(left, op, right);
        }
        let name = match op {
            Operator::Plus => "numeric_add",
            Operator::Minus => "numeric_sub",
            Operator::Multiply => "numeric_mul",
            Operator::Divide => "numeric_div",
            _ => "numeric_mod",
        };
        self.unify(vec![&mut left, &mut right])?;
        self.coerce(built_in(name).call(vec![left, right]))
    }

    /// Likewise for `width_bucket`.
    pub fn numeric_bucket(&self, mut call: ScalarFunction) -> Result<Expr> {
        if call.args.iter().any(|argument| matches!(self.type_of(argument), Ok(DataType::Float64))) {
            call.func = built_in("numeric_width_bucket").clone().into();
        }
        self.call(call)
    }

    fn arithmetic(&self, mut left: Expr, op: Operator, mut right: Expr) -> Result<Expr> {
        let types = [self.type_of(&left)?, self.type_of(&right)?];
        let integers = types.iter().all(|ty| is_integer(ty) || ty.is_null());
        if op == Operator::Divide && integers && types.contains(&HUGEINT) {
            return self.coerce(built_in("div").call(vec![left, right]));
        }
        if op == Operator::Divide && !integers && !types.contains(&DataType::Float64) {
            // A decimal quotient would have a fixed, and often too small, number of digits.
            return self.coerce(built_in("/").call(vec![left, right]));
        }
        self.unify(vec![&mut left, &mut right])?;
        let result = self.coerce(binary_expr(left, op, right))?;
        match self.type_of(&result)? {
            DataType::Decimal128(_, 0) if integers => self.cast(result, &HUGEINT),
            HUGEINT => self.cast(result, &decimal(38, 0)),
            _ => self.standardise(result),
        }
    }

    /// A function would read a string by itself, and count its offset.
    fn read_local_times(&self, call: &mut ScalarFunction) -> Result<()> {
        if !call.args.iter().any(is_local_time) {
            return Ok(());
        }
        let types = call.args.iter().map(|argument| self.type_of(argument)).collect::<Result<Vec<_>>>()?;
        let (name, is_local) = (call.func.name(), types.contains(&TIMESTAMP) && !types.iter().any(has_zone));
        for (place, argument) in call.args.iter_mut().enumerate() {
            let is_time = matches!(name, "-" | "nullif" | "time_bucket")
                || expr::argument_type(name, place, types.len()) == Some(ValueType::Timestamp);
            if is_local && is_time && is_local_time(argument) {
                *argument = self.cast(take(argument), &TIMESTAMP)?;
            }
        }
        Ok(())
    }

    fn call(&self, mut call: ScalarFunction) -> Result<Expr> {
        let now = || lit(ScalarValue::TimestampMicrosecond(Some(self.now), None));
        let function = call.func.clone();
        self.read_local_times(&mut call)?;
        match (function.name(), &mut call.args[..]) {
            ("now", []) => return self.cast(now(), &ValueType::timestamptz()),
            // `AT TIME ZONE` takes the zone off a time that has one, or that would be given one to fit.
            ("timezone", [_, time]) if self.type_of(time)? != TIMESTAMP => {
                call.func = built_in("local_time").clone().into()
            }
            // It is not folded, since `IN` may yet cast its fields.
            (ROW, _) => return Ok(Expr::ScalarFunction(call)),
            ("current_date", []) => return self.cast(now(), &DataType::Date32),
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
                self.unify_results(all.iter_mut().collect())?
            }
            ("numeric", [text]) if self.type_of(text)?.is_string() => read_as_numeric(text)?,
            // As a DOUBLE, a bound in quotes would move the edges of a decimal's buckets.
            ("width_bucket", [numbers @ .., _]) => {
                let types = numbers.iter().map(|number| self.type_of(number)).collect::<Result<Vec<_>>>()?;
                if let Some(decimal @ DataType::Decimal128(..)) = leading_type(&types) {
                    numbers.iter_mut().try_for_each(|number| read_literal(number, decimal))?;
                }
            }
            ("concat" | "concat_ws", all) => {
                for part in all {
                    if has_zone(&self.type_of(part)?) {
                        *part = self.as_text(take(part))?;
                    }
                }
            }
            // A double that is cast to NUMERIC has no scale until it is rounded.
            (
                "round",
                [Expr::ScalarFunction(inner), Expr::Literal(ScalarValue::Int64(Some(places @ 0..=18)), _)],
            ) if inner.name() == "numeric" => {
                return self.cast(take(&mut inner.args[0]), &decimal(38, *places as i8));
            }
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
