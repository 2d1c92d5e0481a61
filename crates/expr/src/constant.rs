//! Makes literals of values, and of expressions that read no column.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{Decimal128Type, IntervalMonthDayNanoType};

use crate::words::Words;
use crate::{Expr, Literal, Node, Result, ValueType, conform};

impl Expr {
    /// The value in one row of `array`, as a literal.
    pub fn constant(array: &ArrayRef, row: u32) -> Result<Self> {
        let ty = ValueType::from_arrow(array.data_type())?;
        let value = take(array, &UInt32Array::from(vec![row]), None)?;
        if value.logical_null_count() > 0 {
            return Ok(Self::literal(ty, Literal::Null));
        }
        let array = conform(&value, ty)?;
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
    pub fn folded(self) -> Self {
        let is_literal = |each: &Self| matches!(each.node, Node::Literal(_));
        if !matches!(&self.node, Node::Apply(_, operands) if operands.iter().all(is_literal)) {
            return self;
        }
        let fold = || Self::constant(&self.evaluate(&[], 1)?, 0);
        fold().ok().filter(|value| value.bytes() <= self.bytes()).unwrap_or(self)
    }
}
