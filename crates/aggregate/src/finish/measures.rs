//! Which measures each aggregate function needs.

use expr::{Expr, Literal, Node, Op, ValueType};

use crate::{Aggregate, Error, Function, Kind, Measure, Pick, Result};

const RANKED: &[Kind] = &[Kind::Ranks, Kind::Count, Kind::Min, Kind::Max];

/// In the order in which the function reads them.
pub(super) fn measures_of(Aggregate { function, argument, filter }: &Aggregate) -> Result<Vec<Measure>> {
    use Function as F;
    let nearest_double;
    let mut argument = argument.as_ref();
    let pair = argument.and_then(Expr::as_pair).ok_or(Error::Mismatch);
    let kinds: &[Kind] = match *function {
        F::Count => &[Kind::Count],
        F::Sum | F::Avg => &[Kind::Sum],
        F::VarPop | F::VarSamp | F::StddevPop | F::StddevSamp => &[Kind::Sum, Kind::Squares],
        F::Min => &[Kind::Min],
        F::Max => &[Kind::Max],
        F::QuantileDisc(_) if argument.is_none_or(|argument| argument.ty.fits_word()) => RANKED,
        F::QuantileDisc(_)
            if let Some(wide) = argument
                && let Some(narrow) = wide.ty.narrowed() =>
        {
            return Ok(of_wide_quantile(wide, narrow, filter));
        }
        F::QuantileDisc(_) if let Some(numeric) = argument.filter(|it| it.ty == ValueType::Numeric) => {
            nearest_double =
                Expr::apply(ValueType::Double, Op::Cast { or_null: false }, vec![numeric.clone()]);
            argument = Some(&nearest_double);
            RANKED
        }
        F::QuantileDisc(_) | F::Mode { .. } => &[Kind::Frequencies],
        F::CountDistinct | F::BitAnd | F::BitOr => &[Kind::Distinct],
        F::ApproxQuantile(_) => &[Kind::LogBuckets],
        F::ApproxCountDistinct => &[Kind::HyperLogLog],
        F::ApproxTopK(_) => &[Kind::Frequent],
        F::PercentileCont(_) => {
            argument = argument.map(before_rounding);
            RANKED
        }
        F::StringAgg { .. } => {
            argument = Some(pair?.0);
            &[Kind::Frequencies]
        }
        F::Regression(_) => return Ok(of_regression(pair?, filter)),
        F::Pick(pick) => return Ok(vec![of_pick(pick, pair?, filter)]),
    };
    // Without its widening cast an integer is a plain column, whose sum can take the coded route.
    let narrow = argument.filter(|each| each.ty.is_integer()).map(Expr::unwidened);
    let argument = narrow.filter(|each| each.ty.is_integer()).or(argument);
    let measure = |&kind: &Kind| {
        let is_constant = kind == Kind::Count && argument.is_some_and(|each| each.as_number().is_some());
        Measure { kind, argument: argument.filter(|_| !is_constant).cloned(), filter: filter.clone() }
    };
    Ok(kinds.iter().map(measure).collect())
}

/// An integer or a decimal that is cast to a double has the same order, and its ranks are found in fewer rounds.
fn before_rounding(number: &Expr) -> &Expr {
    match (&number.node, number.operands()) {
        (Node::Apply(Op::Cast { .. }, _), [exact]) if exact.ty.scale().is_some() && exact.ty.fits_word() => {
            exact
        }
        _ => number,
    }
}

fn is_null(value: &Expr) -> Expr {
    Expr::apply(ValueType::Boolean, Op::IsNull, vec![value.clone()])
}

/// The values that fit a word are ranked where they lie. Only the others are listed.
fn of_wide_quantile(wide: &Expr, narrow: ValueType, filter: &Option<Expr>) -> Vec<Measure> {
    let small = Expr::apply(narrow, Op::Cast { or_null: true }, vec![wide.clone()]);
    let null = Expr::literal(wide.ty, Literal::Null);
    let large = Expr::apply(wide.ty, Op::Case, vec![is_null(&small), wide.clone(), null]);
    let all = RANKED.iter().map(|&kind| (kind, small.clone())).chain([(Kind::Frequencies, large)]);
    all.map(|(kind, argument)| Measure { kind, argument: Some(argument), filter: filter.clone() }).collect()
}

/// The sums of x, y, xx, yy and xy, which all add up, so that a rollup can keep them.
fn of_regression((y, x): (&Expr, &Expr), filter: &Option<Expr>) -> Vec<Measure> {
    let beside = |value: &Expr, other| {
        let null = Expr::literal(value.ty, Literal::Null);
        Expr::apply(value.ty, Op::Case, vec![is_null(other), null, value.clone()])
    };
    let (product, x, y) = (y.clone().pair(x.clone()), beside(x, y), beside(y, x));
    let sums =
        [(Kind::Sum, &x), (Kind::Sum, &y), (Kind::Squares, &x), (Kind::Squares, &y), (Kind::Sum, &product)];
    sums.map(|(kind, argument)| Measure { kind, argument: Some(argument.clone()), filter: filter.clone() })
        .into()
}

fn of_pick(pick: Pick, (value, order): (&Expr, &Expr), filter: &Option<Expr>) -> Measure {
    let needed =
        [(value, pick.needs_value), (order, pick.needs_order)].into_iter().filter(|(_, needed)| *needed);
    let present = needed.map(|(each, _)| Expr::apply(ValueType::Boolean, Op::Not, vec![is_null(each)]));
    let tests: Vec<_> = filter.iter().cloned().chain(present).collect();
    Measure {
        kind: if pick.greatest { Kind::Max } else { Kind::Min },
        argument: Some(value.clone().pair(order.clone())),
        filter: (!tests.is_empty()).then(|| Expr::apply(ValueType::Boolean, Op::And, tests)),
    }
}
