//! What an operator means, which its operands' types decide: on times and addresses it is a function.

use std::mem::take;

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, binary_expr};

use super::rules::{Typer, read_literal};
use super::{HUGEINT, Kind, built_in, is_address};

impl Typer<'_> {
    /// It comes before parameters get their types, which depend on it.
    pub fn resolve_operator(&self, node: Expr) -> Result<Expr> {
        use Operator::{BitwiseShiftLeft, BitwiseShiftRight, Divide, Minus, Multiply, Plus, StringConcat};
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = node else { return Ok(node) };
        let (mut left, mut right) = (*left, *right);
        if op.is_logic_operator() || op == StringConcat {
            return Ok(binary_expr(left, op, right));
        }
        let types = [self.type_of(&left)?, self.type_of(&right)?];
        let are_addresses = types.iter().any(is_address) || types.iter().all(DataType::is_string);
        Ok(match op {
            BitwiseShiftLeft if are_addresses => built_in("<<").call(vec![left, right]),
            BitwiseShiftRight if are_addresses => built_in("<<").call(vec![right, left]),
            Plus | Minus | Multiply | Divide if types.iter().any(|ty| ty.is_temporal() || is_address(ty)) => {
                built_in(&op.to_string()).call(vec![left, right])
            }
            _ => {
                self.read_beside(&mut left, &right, &types[1])?;
                self.read_beside(&mut right, &left, &types[0])?;
                binary_expr(left, op, right)
            }
        })
    }

    /// Gives a literal in quotes the type and the kind of the other operand.
    fn read_beside(&self, quoted: &mut Expr, other: &Expr, ty: &DataType) -> Result<()> {
        let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = quoted else { return Ok(()) };
        let (kind, is_whole) = (Kind::of(other, self.schema)?, text.trim().parse::<i64>().is_ok());
        let ty = match kind {
            Some(Kind::Double) if !is_whole => &DataType::Float64,
            Some(kind) if kind.is_numeric() && ty.is_integer() => &HUGEINT,
            _ => ty,
        };
        read_literal(quoted, ty)?;
        *quoted = self.with_kind(take(quoted), kind.filter(|&kind| kind != Kind::Seconds))?;
        Ok(())
    }
}
