//! From DataFusion's logical expressions, already coerced, to ours. Runs only at the root.

use std::cell::Cell;

use arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{self as logical, ExprSchemable, Operator};
use expr::{
    Arithmetic, Comparison, Error, Expr, Inside, Literal, MAX_DEPTH, Node, Op, Result, ValueType,
    check_expressions, checkpoint, functions, is_utc,
};
use layout::ColumnId;

use crate::error::from_datafusion;

/// The calls that the planner writes for operations that SQL has no function for.
const PLANNERS_OWN: [(&str, Op); 4] = [
    ("only_value", Op::Only),
    ("(row)", Op::Row { or_null: false }),
    ("(row or null)", Op::Row { or_null: true }),
    ("(in rows)", Op::InRows),
];

/// `column` says which of the table's columns a name stands for.
pub fn from_logical(
    expr: &logical::Expr,
    schema: &DFSchema,
    column: &dyn Fn(&Column) -> Option<ColumnId>,
) -> Result<Expr> {
    Converter { schema, column, depth: 0, bytes: &Cell::new(0) }.convert(expr)
}

pub(crate) fn from_scalar(value: &ScalarValue) -> Result<Expr> {
    Expr::constant(&value.to_array().map_err(from_datafusion)?, 0)
}

/// A string that is cast to `inet` only to be sought in a network is tested as it is.
fn as_written_address(address: &Expr) -> &Expr {
    match (&address.node, address.operands()) {
        (Node::Apply(Op::Cast { or_null: false }, _), [text])
            if (text.ty, address.ty) == (ValueType::Varchar, ValueType::Inet) =>
        {
            text
        }
        _ => address,
    }
}

/// `floor(extract(epoch FROM t) / 300)`, as Grafana writes a bucket, reads only the start of `t`'s five minutes. Saying so
/// lets rollups and zones stand in for the rows. `quotient` is the operand of `floor`.
fn floor_the_time_of(quotient: &mut Expr) {
    let Node::Apply(Op::Call(name), operands) = &mut quotient.node else { return };
    let ("/", [seconds, divisor]) = (&**name, &mut operands[..]) else { return };
    let micros = |(digits, scale): (i128, u8)| digits.checked_mul(10i128.pow(6u8.checked_sub(scale)?.into()));
    let width =
        divisor.as_number().zip(divisor.ty.scale()).and_then(micros).and_then(|it| i64::try_from(it).ok());
    if let Some(width) = width.filter(|width| (1..=1000 * expr::DAY).contains(width))
        && let Node::Apply(Op::Call(name), operands) = &mut seconds.node
        && let ("extract", [field, time]) = (&**name, &mut operands[..])
        && field.as_text().is_some_and(|field| field.eq_ignore_ascii_case("epoch"))
        && time.ty == ValueType::Timestamp
        && time.as_column().is_some()
    {
        *time = Expr::apply(time.ty, Op::Floor { width, origin: 0 }, vec![time.clone()]);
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
        let ty = || ValueType::from_arrow(&self.type_of(expr)?);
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
            L::Literal(value, _) => from_scalar(value)?,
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
            L::Cast(cast) => match (&*cast.expr, ty()?) {
                // A cast to a decimal does all that one to `NUMERIC` would have.
                (L::ScalarFunction(call), ty @ ValueType::Decimal { .. }) if call.name() == "numeric" => {
                    self.convert(&call.args[0])?.cast(ty)
                }
                (operand, ty) => self.convert(operand)?.cast(ty),
            },
            L::TryCast(cast) => self.convert(&cast.expr)?.converted(ty()?, true),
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

    fn type_of(self, expr: &logical::Expr) -> Result<DataType> {
        expr.get_type(self.schema).map_err(from_datafusion)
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
        let ty = ValueType::from_arrow(&self.type_of(expr)?)?;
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
        let operand = |each: &logical::Expr| match self.type_of(each)?.is_null() {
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
            operands[0] = as_written_address(&operands[0]).clone();
        }
        if let ("floor", [quotient]) = (call.name(), &mut operands[..]) {
            floor_the_time_of(quotient);
        }
        let bound = functions::bind(call.name(), operands)?;
        // Ranges and rollups know the day of a time as a cast.
        if let ("date", [time]) = (call.name(), bound.operands()) {
            return Ok(time.clone().cast(ValueType::Date));
        }
        if let ("timezone" | "local_time", [zone, time]) = (call.name(), bound.operands())
            && zone.as_text().is_some_and(is_utc)
        {
            return Ok(time.clone());
        }
        Ok(functions::as_floor(call.name(), &bound).unwrap_or(bound).folded().cast(ty))
    }
}
