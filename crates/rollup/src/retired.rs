//! Keys and measures that definitions of version 1 computed otherwise, so that their sheets must serve no query.
//!
//! Quotients of decimals were doubles, with functions of their own that are now gone, and become plain arithmetic on
//! doubles. A bucket of a day or more whose start comes twice in its zone began at the later reading.
//!
//! Each such call is put inside a `CASE` with no `WHEN`, which no SQL is bound to. The rollup keeps its shape and the
//! columns that it reads, so it is still built, and its other keys and measures serve as before.

use expr::{Arithmetic, Expr, Node, Op, ValueType};

use crate::Definition;

pub(crate) fn retire_all(mut definition: Definition) -> Definition {
    let measured = definition.measures.iter_mut().flat_map(|it| it.argument.iter_mut().chain(&mut it.filter));
    definition.keys.iter_mut().chain(measured).for_each(retire);
    definition
}

impl Definition {
    pub fn has_retired_parts(&self) -> bool {
        let measured = self.measures.iter().flat_map(|it| it.argument.iter().chain(&it.filter));
        self.keys.iter().chain(measured).any(is_retired)
    }
}

fn retired(expr: Expr) -> Expr {
    Expr::apply(expr.ty, Op::Case, vec![expr])
}

fn is_retired(expr: &Expr) -> bool {
    matches!((&expr.node, expr.operands()), (Node::Apply(Op::Case, _), [_]))
        || expr.operands().iter().any(is_retired)
}

fn retire(expr: &mut Expr) {
    let may_start_twice = expr.is_long_bucket_that_may_start_twice();
    let Node::Apply(op, operands) = &mut expr.node else { return };
    operands.iter_mut().for_each(retire);
    // A decimal was rounded before any cast to an integer. The cast does that itself, so these sheets still serve.
    if let (Op::Cast { or_null: false }, [rounded]) = (&*op, &mut operands[..])
        && let (Node::Apply(Op::Call(name), _), [decimal, places]) = (&rounded.node, rounded.operands())
        && (&**name, places.as_number()) == ("round", Some(0))
        && expr.ty.is_integer()
        && matches!(decimal.ty, ValueType::Decimal { .. })
    {
        *rounded = decimal.clone();
    }
    let Op::Call(name) = op else { return };
    let apply = |ty, op| Expr::apply(ty, op, operands.clone());
    let arithmetic = |how| apply(ValueType::Double, Op::Arithmetic(how));
    let plain = match (&**name, expr.ty) {
        ("numeric_add", _) => arithmetic(Arithmetic::Add),
        ("numeric_sub", _) => arithmetic(Arithmetic::Subtract),
        ("numeric_mul", _) => arithmetic(Arithmetic::Multiply),
        ("numeric_div", _) => arithmetic(Arithmetic::Divide),
        ("numeric_mod", _) => arithmetic(Arithmetic::Remainder),
        ("numeric_width_bucket", ty) => apply(ty, Op::Call("width_bucket".into())),
        ("/" | "numeric", ValueType::Double) => {
            apply(ValueType::Numeric, Op::Call(name.clone())).cast(ValueType::Double)
        }
        (_, ty) if may_start_twice => apply(ty, Op::Call(name.clone())),
        _ => return,
    };
    *expr = retired(plain);
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Float64Array, Int64Array};
    use expr::Literal;
    use layout::ColumnId;

    use super::*;

    fn column(ty: ValueType) -> Expr {
        Expr { ty, node: Node::Column(ColumnId(0)) }
    }

    #[test]
    fn a_cast_of_a_decimal_becomes_what_its_sql_is_bound_to() {
        let price = column(ValueType::Decimal { precision: 8, scale: 2 });
        let zero = Expr::literal(ValueType::BigInt, Literal::Number(0));
        let mut former =
            expr::functions::bind("round", vec![price.clone(), zero]).unwrap().cast(ValueType::Int);
        retire(&mut former);
        assert_eq!(former, price.cast(ValueType::Int));
    }

    #[test]
    fn only_buckets_that_may_start_twice_are_retired_and_they_keep_their_values() {
        let times = [Arc::new(Int64Array::from(vec![1_792_888_200_000_000])) as ArrayRef];
        let times = times.map(|it| arrow::compute::cast(&it, &ValueType::Timestamp.arrow()).unwrap());
        for (zone, hours, expected) in [
            ("Atlantic/Azores", 24, true),
            ("America/Havana", 24, true),
            ("Atlantic/Azores", 1, false),
            ("America/New_York", 24, false),
            ("America/New_York", 25, true),
            ("Europe/London", 7 * 24, false),
        ] {
            let width = Literal::Interval { months: 0, days: 0, nanos: hours * 3_600_000_000_000 };
            let operands = vec![
                Expr::literal(ValueType::Interval, width),
                column(ValueType::Timestamp),
                Expr::literal(ValueType::Varchar, Literal::Text(zone.into())),
            ];
            let key = expr::functions::bind("time_bucket", operands).unwrap();
            let former = Definition { width: layout::HOUR, keys: vec![key.clone()], measures: Vec::new() };
            let former: format::rollup1::Definition = format::carry(former).unwrap();
            let opened = Definition::from_bytes(&format::encode_after(vec![1], &former)).unwrap();
            assert_eq!(
                [opened.has_retired_parts(), opened.keys[0] != key],
                [expected; 2],
                "{zone}, {hours} h"
            );
            assert_eq!(&opened.keys[0].evaluate(&times, 1).unwrap(), &key.evaluate(&times, 1).unwrap());
        }
    }

    #[test]
    fn the_former_functions_still_have_values() {
        let doubles = |value: f64| Arc::new(Float64Array::from(vec![value])) as ArrayRef;
        for (name, arguments, value) in [
            ("numeric_add", 2, 3.0),
            ("numeric_sub", 2, 0.0),
            ("numeric_mul", 2, 2.25),
            ("numeric_div", 2, 1.0),
            ("numeric_mod", 2, 0.0),
            ("numeric", 1, 1.5),
        ] {
            let mut former = Expr::apply(
                ValueType::Double,
                Op::Call(name.into()),
                vec![column(ValueType::Double); arguments],
            );
            retire(&mut former);
            assert_eq!(&former.evaluate(&[doubles(1.5)], 1).unwrap(), &doubles(value));
        }
    }
}
