//! The type that each place in a statement calls for, if a parameter without one stands there. The rules are PostgreSQL's.
//!
//! An operator first tries the type of its other operand. A function takes the overload that its other arguments name, and
//! otherwise the one of the preferred type, which among times is the instant. Where PostgreSQL finds a call ambiguous, as
//! `date_trunc('day', $1)`, the preferred type is taken too: a string in quotes is read in the same way.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use expr::{ValueType, argument_type};

use super::nodes::Nodes;
use super::parameters::{is_parameter, operands_of};
use crate::typing::{Kind, TIMESTAMP, is_address, is_number};

/// It stands for a `NUMERIC`, which takes its digits from its value.
pub(super) const NUMERIC: DataType = DataType::Decimal128(2, 1);

impl Nodes<'_> {
    /// For each of its operands in turn. Where it is `None`, a parameter is text, unless another use says otherwise.
    pub(super) fn wanted_by(&self, node: &Expr) -> Result<Vec<Option<DataType>>> {
        let operands = &operands_of(node)?[..];
        let all = |ty: Option<DataType>| vec![ty; operands.len()];
        let second = |ty| vec![None, Some(ty)];
        Ok(match node {
            Expr::Cast(cast) => all(Some(cast.field.data_type().clone())),
            Expr::Not(_) => all(Some(DataType::Boolean)),
            Expr::Negative(_) => all(Some(DataType::Float64)),
            Expr::Like(_) | Expr::BinaryExpr(BinaryExpr { op: Operator::StringConcat, .. }) => {
                all(Some(DataType::Utf8))
            }
            Expr::BinaryExpr(BinaryExpr { op: Operator::Modulo, .. }) => {
                all(self.type_among(operands)?.map(|ty| if ty == DataType::Float64 { NUMERIC } else { ty }))
            }
            Expr::BinaryExpr(both) if both.op.negate().is_none() => all(self.type_among(operands)?),
            Expr::BinaryExpr(_) | Expr::InList(_) => all(type_beside(operands, self.typer.schema, true)?),
            Expr::Case(case) => {
                let (tests, values): (Vec<_>, Vec<_>) =
                    case.when_then_expr.iter().map(|(a, b)| (&**a, &**b)).unzip();
                let test = match case.expr.as_deref() {
                    Some(subject) => self.type_among(&[&[subject], &tests[..]].concat())?,
                    None => Some(DataType::Boolean),
                };
                let values: Vec<_> = values.into_iter().chain(case.else_expr.as_deref()).collect();
                let value = self.type_among(&values)?;
                let arms = tests.iter().flat_map(|_| [test.clone(), value.clone()]);
                case.expr.iter().map(|_| test.clone()).chain(arms).chain([value.clone()]).collect()
            }
            Expr::ScalarFunction(call) => match call.name() {
                "numeric" | "trim_scale" => all(Some(NUMERIC)),
                "power" | "log" if self.type_among(operands)? == Some(NUMERIC) => all(Some(NUMERIC)),
                "coalesce" | "nvl" | "nullif" | "greatest" | "least" => all(self.type_among(operands)?),
                "+" | "-" | "*" | "/" => {
                    all(self.type_among(operands)?.and_then(|ty| beside(call.name(), ty)))
                }
                "&&" => all(Some(ValueType::Inet.arrow())),
                // A network is an address, and so is what it holds, unless that is text.
                "<<" | "<<=" => {
                    vec![self.type_among(operands)?.filter(is_address), Some(ValueType::Inet.arrow())]
                }
                "width_bucket"
                    if operands.len() == 4 && self.type_among(&operands[..3])? == Some(NUMERIC) =>
                {
                    vec![Some(NUMERIC), Some(NUMERIC), Some(NUMERIC), Some(DataType::Int32)]
                }
                name if name.starts_with(char::is_alphabetic) => {
                    let known = operands.iter().filter(|operand| !is_parameter(operand));
                    let time = time_among(&known.map(|it| self.type_of(it)).collect::<Result<Vec<_>>>()?);
                    // These take more than text where they take that.
                    let takes_text = !matches!(name, "concat" | "concat_ws" | "time_bucket")
                        && expr::functions::names().any(|known| known == name);
                    let argument = |place| match argument_type(name, place, operands.len()) {
                        Some(ValueType::Timestamp) => Some(time.clone()),
                        Some(other) => Some(other.arrow()),
                        None => takes_text.then_some(DataType::Utf8),
                    };
                    (0..operands.len()).map(argument).collect()
                }
                _ => all(None),
            },
            // The fraction of a quantile.
            Expr::AggregateFunction(call) if call.func.name().contains("ntile") => {
                all(Some(DataType::Float64))
            }
            Expr::AggregateFunction(call) if call.func.name() == "approx_top_k" => second(DataType::Int32),
            Expr::WindowFunction(call) => match call.fun.name() {
                "ntile" => vec![Some(DataType::Int32)],
                "lag" | "lead" | "nth_value" => {
                    vec![None, Some(DataType::Int32), self.type_among(&operands[..1])?]
                }
                _ => all(None),
            },
            _ => all(None),
        })
    }

    /// The type for a parameter that is computed with these, or chosen among them.
    fn type_among(&self, values: &[&Expr]) -> Result<Option<DataType>> {
        type_beside(values, self.typer.schema, false)
    }
}

/// A `TIMESTAMP` only beside another, and no instant. A date could become either.
pub(super) fn time_among(types: &[DataType]) -> DataType {
    let is_local = types.contains(&TIMESTAMP) && !types.contains(&ValueType::timestamptz());
    if is_local { TIMESTAMP } else { ValueType::timestamptz() }
}

/// For the start, the stop and the step of `generate_series`. Those that have no type yet are NULL.
pub(super) fn wanted_by_series(arguments: &[Expr]) -> Result<Vec<DataType>> {
    let schema = DFSchema::empty_ref();
    let types = arguments.iter().map(|it| it.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let widest = type_beside(&Vec::from_iter(arguments), schema, false)?;
    Ok(match widest.filter(|_| types.iter().any(is_number)) {
        Some(number) => vec![number; 3],
        None if arguments.len() < 3 => vec![DataType::Int64; 2],
        None => vec![time_among(&types), time_among(&types), ValueType::Interval.arrow()],
    })
}

/// For arithmetic with a time or an interval.
fn beside(operator: &str, other: DataType) -> Option<DataType> {
    match (operator, &other) {
        ("-", _) | ("+", DataType::Interval(_)) => Some(other),
        ("+", DataType::Timestamp(..)) => Some(ValueType::Interval.arrow()),
        ("*" | "/", DataType::Interval(_)) => Some(DataType::Float64),
        _ => None,
    }
}

/// The type in which these values meet, without the parameters among them.
pub(super) fn type_beside(
    values: &[&Expr],
    schema: &DFSchema,
    is_compared: bool,
) -> Result<Option<DataType>> {
    let mut known = Vec::new();
    for value in values.iter().rev().filter(|value| !is_parameter(value)) {
        let kind = Kind::of(value, schema)?.filter(Kind::is_number);
        known.push((kind, type_for_parameter(&value.get_type(schema)?, kind, is_compared)));
    }
    let rank = |(kind, ty): &(_, DataType)| {
        (*kind, !ty.is_string(), ty.primitive_width(), *ty == ValueType::timestamptz())
    };
    Ok(known.into_iter().filter(|(_, ty)| !ty.is_null()).max_by_key(rank).map(|(_, ty)| ty))
}

/// The type for a parameter beside a value of this type and kind. An `int` that is held as a `BIGINT` may be as large
/// as one, and so may what it is compared with.
pub(super) fn type_for_parameter(ty: &DataType, kind: Option<Kind>, is_compared: bool) -> DataType {
    match kind {
        Some(Kind::Int) if *ty == DataType::Int64 && !is_compared => DataType::Int32,
        None | Some(Kind::Int | Kind::Local | Kind::Utc) => ty.clone(),
        Some(Kind::BigInt) => DataType::Int64,
        Some(Kind::Double) => DataType::Float64,
        Some(_) => NUMERIC,
    }
}
