//! What peers are asked to compute: which rows, in which groups, measured how.

use expr::{Comparison, DAY, Expr, Node, Op, ValueType};
use layout::{ColumnId, TableId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Job {
    pub table: TableId,
    /// At most one for each column.
    pub ranges: Vec<Between>,
    /// The conjuncts that are not ranges, in the order written.
    pub filters: Vec<Expr>,
    pub keys: Vec<Expr>,
    pub measures: Vec<Measure>,
}

/// A test of an integer-like column's words, ends included. NULL fails it, and `lo` may exceed `hi`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Between {
    pub column: ColumnId,
    pub lo: i64,
    pub hi: i64,
}

/// One mergeable state for each group. Rows whose argument is NULL do not count.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Measure {
    pub kind: Kind,
    /// Only a count of rows has none.
    pub argument: Option<Expr>,
    pub filter: Option<Expr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    Count,
    /// The exact sum, and how many values went into it. Of an [`Op::Pair`] of doubles, it sums the products.
    Sum,
    /// The exact sum of the squares.
    Squares,
    /// Of an [`Op::Pair`], the one whose second is least. NULL counts there, as the greatest.
    Min,
    Max,
    /// How many values fall in each of DDSketch's logarithmic buckets.
    LogBuckets,
    HyperLogLog,
    /// Each distinct value, and how often it occurs. Or of an [`Op::Pair`] of a value and its weight, what it weighs in all.
    Frequencies,
    /// The values themselves. They stay with their task, which answers with histograms of them.
    Ranks,
    /// A sketch of the heaviest values. The argument may be an [`Op::Pair`] of a value and its weight.
    Frequent,
    /// The set of distinct values.
    Distinct,
}

impl Job {
    /// Sorts the conjuncts of a `WHERE` into ranges and filters.
    pub fn new(table: TableId, conjuncts: &[Expr], keys: Vec<Expr>, measures: Vec<Measure>) -> Self {
        let mut job = Self { table, ranges: Vec::new(), filters: Vec::new(), keys, measures };
        conjuncts.iter().for_each(|conjunct| job.require(conjunct));
        job
    }

    /// One that needs the same stripes as any job with this `WHERE`, and computes nothing.
    pub fn of_rows(table: TableId, conjuncts: &[Expr]) -> Self {
        Self { filters: Vec::new(), ..Self::new(table, conjuncts, Vec::new(), Vec::new()) }
    }

    /// The keys, the filters, and the measures' arguments and filters.
    pub fn expressions(&self) -> impl Iterator<Item = &Expr> {
        let measured =
            self.measures.iter().flat_map(|measure| measure.argument.iter().chain(&measure.filter));
        self.keys.iter().chain(&self.filters).chain(measured)
    }

    fn require(&mut self, test: &Expr) {
        let range = match (&test.node, test.operands()) {
            (Node::Apply(Op::And, _), conjuncts) => {
                return conjuncts.iter().for_each(|each| self.require(each));
            }
            (Node::Apply(Op::In, _), [subject, list @ ..]) => {
                // The list's ends let zones be skipped; the list itself must still be tested.
                let each: Option<Vec<_>> =
                    list.iter().map(|item| Between::of(subject, Comparison::Equal, item)).collect();
                let hull = |a: Between, b: Between| Between { lo: a.lo.min(b.lo), hi: a.hi.max(b.hi), ..a };
                each.into_iter().flatten().reduce(hull).into_iter().for_each(|range| self.narrow(range));
                None
            }
            _ => Between::of_test(test),
        };
        match range {
            Some(range) => self.narrow(range),
            None => self.filters.push(test.clone()),
        }
    }

    /// Requires `range` too.
    pub fn narrow(&mut self, range: Between) {
        match self.ranges.iter_mut().find(|known| known.column == range.column) {
            Some(known) => (known.lo, known.hi) = (known.lo.max(range.lo), known.hi.min(range.hi)),
            None => self.ranges.push(range),
        }
    }
}

impl Between {
    /// If the test is true just where a column is within a range.
    pub fn of_test(test: &Expr) -> Option<Self> {
        match (&test.node, test.operands()) {
            (&Node::Column(column), _) => Some(Between { column, lo: 1, hi: 1 }),
            (&Node::Apply(Op::Compare(how), _), [left, right]) => {
                Between::of(left, how, right).or_else(|| Between::of(right, how.flipped(), left))
            }
            _ => None,
        }
    }

    fn of(subject: &Expr, how: Comparison, constant: &Expr) -> Option<Self> {
        let number = constant.as_number().filter(|_| subject.ty == constant.ty)?;
        // The subject is `origin + unit * step`, and each step stands for `width` words of the source.
        let scale = |ty: ValueType| u32::from(ty.scale().unwrap_or(0));
        let (source, unit, width, origin) = match (&subject.node, subject.operands()) {
            (&Node::Apply(Op::Floor { width, origin }, _), [time]) if width > 0 => {
                (time, width.into(), width.into(), origin.into())
            }
            (Node::Apply(Op::Cast { .. }, _), [time])
                if (time.ty, subject.ty) == (ValueType::Timestamp, ValueType::Date) =>
            {
                (time, 1, DAY.into(), 0)
            }
            _ => (subject.unwidened(), 10i128.pow(scale(subject.ty) - scale(subject.unwidened().ty)), 1, 0),
        };
        let column = source.as_column().filter(|_| source.ty.is_integer_like())?;
        let number = number - origin;
        let floor = number.div_euclid(unit);
        let ceiling = floor + i128::from(number % unit != 0);
        let (lo, hi) = match how {
            Comparison::Equal | Comparison::NotDistinct => (ceiling, floor),
            Comparison::Less => (i128::MIN, ceiling - 1),
            Comparison::AtMost => (i128::MIN, floor),
            Comparison::Greater => (floor + 1, i128::MAX),
            Comparison::AtLeast => (ceiling, i128::MAX),
            Comparison::NotEqual | Comparison::Distinct => return None,
        };
        let start = |step: i128| step.saturating_mul(width).saturating_add(origin);
        let (lo, hi) = (start(lo), start(hi).saturating_add(width - 1));
        Some(match (lo.max(i64::MIN.into()).try_into(), hi.min(i64::MAX.into()).try_into()) {
            (Ok(lo), Ok(hi)) => Self { column, lo, hi },
            _ => Self { column, lo: 1, hi: 0 },
        })
    }
}
