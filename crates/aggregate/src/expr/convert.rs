//! From DataFusion's logical expressions, already coerced, to ours. Runs only at the root.

use std::cell::Cell;

use arrow::array::AsArray;
use arrow::datatypes::{Decimal128Type, IntervalMonthDayNanoType};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{self as logical, ExprSchemable, Operator};
use layout::ColumnId;

use super::zone::Zone;
use super::{Arithmetic, Comparison, Expr, Inside, Literal, Node, Op, ValueType, cast, functions};
use crate::expr::{check_expressions, checkpoint};
use crate::words::Words;
use crate::{Error, Result};

/// Evaluation and serialisation recurse, on threads with ordinary stacks.
pub(super) const MAX_DEPTH: usize = 128;
/// The calls that the planner writes for operations that SQL has no function for.
const PLANNERS_OWN: [(&str, Op); 4] = [
    ("only_value", Op::Only),
    ("(row)", Op::Row { or_null: false }),
    ("(row or null)", Op::Row { or_null: true }),
    ("(in rows)", Op::InRows),
];

impl Expr {
    pub fn from_logical(
        expr: &logical::Expr,
        schema: &DFSchema,
        column: &dyn Fn(&Column) -> Option<ColumnId>,
    ) -> Result<Self> {
        Converter { schema, column, depth: 0, bytes: &Cell::new(0) }.convert(expr)
    }

    pub fn from_scalar(value: &ScalarValue) -> Result<Self> {
        let ty = ValueType::from_arrow(&value.data_type())?;
        if value.is_null() {
            return Ok(Self::literal(ty, Literal::Null));
        }
        let array = cast::conform(&value.to_array()?, ty)?;
        let literal = match ty {
            _ if ty.is_text() => Literal::Text(array.as_string::<i32>().value(0).to_owned()),
            ValueType::Decimal { .. } => Literal::Number(array.as_primitive::<Decimal128Type>().value(0)),
            ValueType::Interval => {
                let span = array.as_primitive::<IntervalMonthDayNanoType>().value(0);
                Literal::Interval { months: span.months, days: span.days, nanos: span.nanoseconds }
            }
            _ => Literal::Number(Words::of_array(&array)?.values[0].into()),
        };
        Ok(Self::literal(ty, literal))
    }

    /// A constant that fails is left as it is, since no row may ever reach it. So is one that would take more
    /// room than its operands, or a short statement could fill the memory.
    pub(super) fn folded(self) -> Self {
        let is_literal = |each: &Self| matches!(each.node, Node::Literal(_));
        if !matches!(&self.node, Node::Apply(_, operands) if operands.iter().all(is_literal)) {
            return self;
        }
        let fold = || Self::from_scalar(&ScalarValue::try_from_array(&self.evaluate(&[], 1)?, 0)?);
        fold().ok().filter(|value| value.bytes() <= self.bytes()).unwrap_or(self)
    }

    /// A string that is cast to `inet` only to be sought in a network is tested as it is.
    fn as_written_address(&self) -> &Self {
        match (&self.node, self.operands()) {
            (Node::Apply(Op::Cast { or_null: false }, _), [text])
                if (text.ty, self.ty) == (ValueType::Varchar, ValueType::Inet) =>
            {
                text
            }
            _ => self,
        }
    }

    fn negated_if(self, negated: bool) -> Self {
        if negated { test(Op::Not, vec![self]) } else { self }
    }
}

fn test(op: Op, operands: Vec<Expr>) -> Expr {
    Expr::apply(ValueType::Boolean, op, operands)
}

#[derive(Clone, Copy)]
struct Converter<'a> {
    schema: &'a DFSchema,
    column: &'a dyn Fn(&Column) -> Option<ColumnId>,
    depth: usize,
    /// Of all that has been made. `BETWEEN` and `CASE x` repeat an operand, so nesting them multiplies it.
    bytes: &'a Cell<usize>,
}

impl Converter<'_> {
    fn convert(mut self, expr: &logical::Expr) -> Result<Expr> {
        use logical::Expr as L;
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return Err(Error::Unsupported(format!("an expression nested more than {MAX_DEPTH} deep")));
        }
        let ty = || ValueType::from_arrow(&expr.get_type(self.schema)?);
        let is = |operand: &L, truth: bool| {
            let truth = Expr::literal(ValueType::Boolean, Literal::Number(truth.into()));
            Ok::<_, Error>(test(Op::Compare(Comparison::NotDistinct), vec![self.convert(operand)?, truth]))
        };
        let converted = match expr {
            L::Alias(alias) => self.convert(&alias.expr)?,
            L::Column(name) => {
                let id = (self.column)(name).ok_or_else(|| Error::Invalid(format!("no column {name}")))?;
                Expr { ty: ty()?, node: Node::Column(id) }
            }
            L::Literal(value, _) => Expr::from_scalar(value)?,
            L::BinaryExpr(binary) => self.binary(expr, binary)?,
            L::Like(like) if matches!(like.escape_char, None | Some('\\')) => {
                let op = Op::Like { ignore_case: like.case_insensitive };
                test(op, self.alike([&*like.expr, &like.pattern])?).negated_if(like.negated)
            }
            L::Not(operand) => self.convert(operand)?.negated_if(true),
            L::IsNull(operand) | L::IsUnknown(operand) => test(Op::IsNull, vec![self.convert(operand)?]),
            L::IsNotNull(operand) | L::IsNotUnknown(operand) => {
                test(Op::IsNull, vec![self.convert(operand)?]).negated_if(true)
            }
            L::IsTrue(operand) => is(operand, true)?,
            L::IsFalse(operand) => is(operand, false)?,
            L::IsNotTrue(operand) => is(operand, true)?.negated_if(true),
            L::IsNotFalse(operand) => is(operand, false)?.negated_if(true),
            L::Negative(operand) => Expr::apply(ty()?, Op::Negate, vec![self.convert(operand)?]),
            L::Between(range) => {
                let low = test(Op::Compare(Comparison::AtLeast), self.alike([&*range.expr, &range.low])?);
                let high = test(Op::Compare(Comparison::AtMost), self.alike([&*range.expr, &range.high])?);
                test(Op::And, vec![low, high]).negated_if(range.negated)
            }
            L::Case(case) => self.case(case, ty()?)?,
            L::Cast(cast) => self.convert(&cast.expr)?.cast(ty()?),
            L::TryCast(cast) => {
                Expr::apply(ty()?, Op::Cast { or_null: true }, vec![self.convert(&cast.expr)?])
            }
            L::InList(list) => test(Op::In, self.alike([&*list.expr].into_iter().chain(&list.list))?)
                .negated_if(list.negated),
            L::ScalarFunction(call) => self.call(call, ty()?)?,
            other => return Err(Error::Unsupported(format!("the expression {other}"))),
        };
        self.bytes.set(self.bytes.get() + converted.own_bytes());
        check_expressions(self.bytes.get())?;
        checkpoint(converted.own_bytes())?;
        Ok(converted.folded())
    }

    /// Operands that must share a type, which an untyped NULL takes from the others.
    fn alike<'e>(self, operands: impl IntoIterator<Item = &'e logical::Expr>) -> Result<Vec<Expr>> {
        let operands = operands.into_iter().map(|each| self.convert(each)).collect::<Result<Vec<_>>>()?;
        let ty = operands.iter().find(|each| !each.is_untyped_null()).unwrap_or(&operands[0]).ty;
        Ok(operands
            .into_iter()
            .map(|each| if each.is_untyped_null() { each.cast(ty) } else { each })
            .collect())
    }

    fn binary(self, expr: &logical::Expr, binary: &logical::BinaryExpr) -> Result<Expr> {
        use Operator as O;
        let op = match binary.op {
            O::And => return self.chain(expr, O::And, Op::And),
            O::Or => return self.chain(expr, O::Or, Op::Or),
            O::Eq => Op::Compare(Comparison::Equal),
            O::NotEq => Op::Compare(Comparison::NotEqual),
            O::Lt => Op::Compare(Comparison::Less),
            O::LtEq => Op::Compare(Comparison::AtMost),
            O::Gt => Op::Compare(Comparison::Greater),
            O::GtEq => Op::Compare(Comparison::AtLeast),
            O::IsDistinctFrom => Op::Compare(Comparison::Distinct),
            O::IsNotDistinctFrom => Op::Compare(Comparison::NotDistinct),
            O::Plus => Op::Arithmetic(Arithmetic::Add),
            O::Minus => Op::Arithmetic(Arithmetic::Subtract),
            O::Multiply => Op::Arithmetic(Arithmetic::Multiply),
            O::Divide => Op::Arithmetic(Arithmetic::Divide),
            O::Modulo => Op::Arithmetic(Arithmetic::Remainder),
            O::BitwiseAnd => Op::Arithmetic(Arithmetic::BitAnd),
            O::BitwiseOr => Op::Arithmetic(Arithmetic::BitOr),
            O::BitwiseXor => Op::Arithmetic(Arithmetic::BitXor),
            O::BitwiseShiftLeft => Op::Arithmetic(Arithmetic::ShiftLeft),
            O::BitwiseShiftRight => Op::Arithmetic(Arithmetic::ShiftRight),
            O::StringConcat => Op::Concat,
            O::LikeMatch | O::NotLikeMatch => Op::Like { ignore_case: false },
            O::ILikeMatch | O::NotILikeMatch => Op::Like { ignore_case: true },
            O::RegexMatch | O::RegexNotMatch => Op::Call("~".into()),
            O::RegexIMatch | O::RegexNotIMatch => Op::Call("~*".into()),
            other => return Err(Error::Unsupported(format!("the operator {other}"))),
        };
        let negated =
            matches!(binary.op, O::NotLikeMatch | O::NotILikeMatch | O::RegexNotMatch | O::RegexNotIMatch);
        let ty = ValueType::from_arrow(&expr.get_type(self.schema)?)?;
        let is_time = |each: &Expr| each.ty.arrow().is_temporal();
        let operands = self.alike([&*binary.left, &binary.right])?;
        let applied = match op {
            Op::Call(name) => functions::bind(&name, operands)?,
            Op::Arithmetic(_) if operands.iter().any(is_time) => {
                functions::bind(&binary.op.to_string(), operands)?.cast(ty)
            }
            _ => Expr::apply(ty, op, operands),
        };
        Ok(applied.negated_if(negated))
    }

    /// Flattens `a OR b OR c`, which tools generate hundreds long.
    fn chain(self, expr: &logical::Expr, operator: Operator, op: Op) -> Result<Expr> {
        let (mut pending, mut operands) = (vec![expr], Vec::new());
        while let Some(next) = pending.pop() {
            match next {
                logical::Expr::BinaryExpr(both) if both.op == operator => {
                    pending.extend([&*both.right, &*both.left]);
                }
                other => operands.push(self.convert(other)?),
            }
        }
        Ok(test(op, operands))
    }

    fn case(self, case: &logical::Case, ty: ValueType) -> Result<Expr> {
        let mut operands = Vec::new();
        for (when, then) in &case.when_then_expr {
            operands.push(match &case.expr {
                Some(subject) => test(Op::Compare(Comparison::Equal), self.alike([&**subject, when])?),
                None => self.convert(when)?,
            });
            operands.push(self.convert(then)?.cast(ty));
        }
        operands.push(match &case.else_expr {
            Some(otherwise) => self.convert(otherwise)?.cast(ty),
            None => Expr::literal(ty, Literal::Null),
        });
        Ok(Expr::apply(ty, Op::Case, operands))
    }

    fn call(self, call: &logical::expr::ScalarFunction, ty: ValueType) -> Result<Expr> {
        let operand = |each: &logical::Expr| match each.get_type(self.schema)?.is_null() {
            true => Ok(Expr::literal(ValueType::Boolean, Literal::Null)),
            false => self.convert(each),
        };
        let mut operands = call.args.iter().map(operand).collect::<Result<Vec<_>>>()?;
        // A task may be computed twice, and must come out the same.
        if call.name() == "random" {
            return Err(Error::Unsupported("the volatile function random".into()));
        }
        if let Some((_, op)) = PLANNERS_OWN.into_iter().find(|(name, _)| *name == call.name()) {
            return Ok(Expr::apply(ty, op, operands));
        }
        if Inside::of_operator(call.name()).is_some() {
            operands[0] = operands[0].as_written_address().clone();
        }
        let bound = functions::bind(call.name(), operands)?;
        // Ranges and rollups know the day of a time as a cast.
        if let ("date", [time]) = (call.name(), bound.operands()) {
            return Ok(time.clone().cast(ValueType::Date));
        }
        if let ("timezone" | "local_time", [zone, time]) = (call.name(), bound.operands())
            && zone.as_text().is_some_and(|zone| zone.parse().is_ok_and(|zone: Zone| zone.is_utc()))
        {
            return Ok(time.clone());
        }
        Ok(floor(call.name(), &bound).unwrap_or(bound).folded().cast(ty))
    }
}

/// `date_trunc`, `date_bin` and `time_bucket` by a fixed length of time, which is plain arithmetic.
fn floor(name: &str, call: &Expr) -> Option<Expr> {
    let (time, (width, origin)) = match (name, call.operands()) {
        ("date_trunc", [unit, time]) => (time, functions::fixed_width(unit.as_text()?.parse().ok()?)?),
        ("date_bin" | "time_bucket", [stride, time, origin @ ..]) => {
            let width = functions::stride_micros(stride.as_interval()?).ok()?;
            let origin = match origin {
                [] if name == "date_bin" => 0,
                [] => functions::BUCKET_ORIGIN,
                [shift] if let Some(shift) = shift.as_interval().filter(|shift| shift.months == 0) => {
                    shift.after(functions::BUCKET_ORIGIN).ok()?
                }
                _ => origin[0].as_number()?.try_into().ok()?,
            };
            (time, (width, origin))
        }
        _ => return None,
    };
    let floor = Op::Floor { width, origin: origin.rem_euclid(width) };
    (time.ty == ValueType::Timestamp).then(|| Expr::apply(time.ty, floor, vec![time.clone()]))
}
