//! In definitions of version 1, quotients of decimals were doubles, with functions of their own that are now gone.
//!
//! The sheets of such a key or measure hold rounded values, so they must serve no query. Each such call becomes plain
//! arithmetic on doubles inside a `CASE` with no `WHEN`, which no SQL is bound to. The rollup keeps its shape and the
//! columns that it reads, so it is still built, and its other keys and measures serve as before.

use expr::{Arithmetic, Expr, Node, Op, ValueType};

use crate::Definition;

pub(crate) fn retire_all(mut definition: Definition) -> Definition {
    let measured = definition.measures.iter_mut().flat_map(|it| it.argument.iter_mut().chain(&mut it.filter));
    definition.keys.iter_mut().chain(measured).for_each(retire);
    definition
}

fn retire(expr: &mut Expr) {
    let Node::Apply(op, operands) = &mut expr.node else { return };
    operands.iter_mut().for_each(retire);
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
        _ => return,
    };
    *expr = Expr::apply(plain.ty, Op::Case, vec![plain]);
}
