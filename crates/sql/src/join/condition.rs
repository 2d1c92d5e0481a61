//! Sorts the conjuncts of a join's condition into those that an index of the right side can decide, and the rest.

use expr::{Comparison, Expr, Inside, Node, Op, Result, Search, Subnet, ValueType, check_expressions};

use super::{only_if, test};

pub(super) struct Condition {
    /// Something of the left side, and what of the right it must equal.
    pub keys: Vec<(Expr, Expr)>,
    /// Something more of the left side, and where it must lie.
    pub within: Option<(Expr, Span)>,
    /// In the order written.
    pub rest: Vec<Expr>,
    /// Whether `within` only follows from the first of those that is [`inside`].
    pub is_implied: bool,
}

/// Of the right side.
pub(super) enum Span {
    Between(End, End),
    Subnet(Expr),
}

pub(super) struct End {
    pub value: Expr,
    pub is_included: bool,
}

impl Condition {
    /// The left side has the first `width` columns.
    pub fn new(on: &[Expr], width: usize) -> Result<Self> {
        let mut rest = Vec::new();
        on.iter().for_each(|test| conjuncts(test, &mut rest));
        let guards = guards(&rest, width);
        let mut keys = Vec::new();
        rest.retain(|test| match comparison(test, width) {
            Some((left, Comparison::Equal, right)) => {
                keys.push((left.clone(), right.clone()));
                false
            }
            _ => true,
        });
        let subnet = take_subnet(&mut rest, width);
        let implied = if subnet.is_none() { implied_subnet(&rest, width) } else { None };
        let is_implied = implied.is_some();
        let within = subnet.or(implied).or_else(|| take_between(&mut rest, width));
        let mut condition = Self { keys, within, rest, is_implied };
        condition.guard(&guards)?;
        Ok(condition)
    }

    /// What the index needs is computed before any test is made. So what can fail is made NULL in the rows that the
    /// tests of its own side refuse, which match nothing in any case.
    fn guard(&mut self, guards: &[Vec<Expr>; 2]) -> Result<()> {
        let (mut lefts, mut rights): (Vec<_>, Vec<_>) =
            self.keys.iter_mut().map(|(left, right)| (left, right)).unzip();
        if let Some((left, span)) = &mut self.within {
            lefts.push(left);
            match span {
                Span::Between(low, high) => rights.extend([&mut low.value, &mut high.value]),
                Span::Subnet(subnet) => rights.push(subnet),
            }
        }
        let mut bytes = 0;
        for (values, tests) in [lefts, rights].into_iter().zip(guards).filter(|(_, tests)| !tests.is_empty())
        {
            let passes = test(Op::And, tests.clone());
            for value in values.into_iter().filter(|value| value.can_fail()) {
                bytes += passes.bytes();
                check_expressions(bytes)?;
                *value = only_if(passes.clone(), value.clone());
            }
        }
        Ok(())
    }

    pub fn search(&self) -> Search {
        match self.within {
            None => Search::Equal,
            Some((_, Span::Between(..))) => Search::Range,
            Some((_, Span::Subnet(_))) => Search::Subnet,
        }
    }

    /// What is looked up in the index.
    pub fn sought(&self) -> Vec<Expr> {
        self.keys
            .iter()
            .map(|(left, _)| left)
            .chain(self.within.iter().map(|(left, _)| left))
            .cloned()
            .collect()
    }
}

fn conjuncts(test: &Expr, found: &mut Vec<Expr>) {
    match &test.node {
        Node::Apply(Op::And, parts) => parts.iter().for_each(|part| conjuncts(part, found)),
        _ => found.push(test.clone()),
    }
}

/// The tests that read only the left side, and only the right. One that can fail is left out if a test of both guards it.
fn guards(tests: &[Expr], width: usize) -> [Vec<Expr>; 2] {
    let (mut sides, mut is_guarded) = ([Vec::new(), Vec::new()], false);
    for test in tests {
        let columns = test.columns();
        match [columns.first(), columns.last()].map(|end| end.map(|column| usize::from(column.0) >= width)) {
            [Some(false), Some(true)] => is_guarded = true,
            [Some(is_right), _] if !(is_guarded && test.can_fail()) => {
                sides[usize::from(is_right)].push(test.clone())
            }
            _ => {}
        }
    }
    sides
}

/// Whether the first reads only the left side, and the second only the right.
fn are_across(first: &Expr, second: &Expr, width: usize) -> bool {
    first.columns().last().is_some_and(|column| usize::from(column.0) < width)
        && second.columns().first().is_some_and(|column| usize::from(column.0) >= width)
}

/// How the test compares something of the left side with something of the right, if it does.
fn comparison(test: &Expr, width: usize) -> Option<(&Expr, Comparison, &Expr)> {
    let (&Node::Apply(Op::Compare(how), _), [a, b]) = (&test.node, test.operands()) else { return None };
    [(a, how, b), (b, how.flipped(), a)]
        .into_iter()
        .find(|(left, _, right)| left.ty.physical() == right.ty.physical() && are_across(left, right, width))
}

fn take_subnet(tests: &mut Vec<Expr>, width: usize) -> Option<(Expr, Span)> {
    let is_subnet = |test: &Expr| {
        matches!((&test.node, test.operands()), (Node::Apply(Op::Call(name), _), [address, subnet])
            if name == Subnet::FUNCTION && are_across(address, subnet, width))
    };
    let test = tests.remove(tests.iter().position(is_subnet)?);
    Some((test.operands()[0].clone(), Span::Subnet(test.operands()[1].clone())))
}

/// The parts of a test that something of the left side is inside a network of the right.
pub(super) fn inside(test: &Expr, width: usize) -> Option<(&Expr, Inside, &Expr)> {
    let (Node::Apply(Op::Call(name), _), [inner, outer]) = (&test.node, test.operands()) else { return None };
    Some((inner, Inside::of_operator(name).filter(|_| are_across(inner, outer, width))?, outer))
}

/// A network can lie inside another only if its address does. The test stays, to compare their lengths.
fn implied_subnet(tests: &[Expr], width: usize) -> Option<(Expr, Span)> {
    tests.iter().find_map(|test| {
        let (inner, _, outer) = inside(test, width)?;
        let address = Expr::apply(ValueType::Inet, Op::Cast { or_null: true }, vec![inner.clone()]);
        let host = Expr::apply(ValueType::Varchar, Op::Call("host".into()), vec![address]);
        Some((host, Span::Subnet(outer.clone().cast(ValueType::Varchar))))
    })
}

fn take_between(tests: &mut Vec<Expr>, width: usize) -> Option<(Expr, Span)> {
    let ends = |included, excluded| {
        tests.iter().enumerate().filter_map(move |(place, test)| {
            let (left, how, right) = comparison(test, width)?;
            let end = End { value: right.clone(), is_included: how == included };
            (how == included || how == excluded).then_some((place, left, end))
        })
    };
    let (places, within) =
        ends(Comparison::AtLeast, Comparison::Greater).find_map(|(first, subject, low)| {
            let (second, _, high) =
                ends(Comparison::AtMost, Comparison::Less).find(|(_, left, _)| *left == subject)?;
            Some(([first.max(second), first.min(second)], (subject.clone(), Span::Between(low, high))))
        })?;
    places.into_iter().for_each(|place| drop(tests.remove(place)));
    Some(within)
}
