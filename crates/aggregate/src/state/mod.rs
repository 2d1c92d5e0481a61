//! One measure's state for each group.
//!
//! Every state merges exactly: however the rows are cut into tasks, and in whatever order those are
//! merged, the answer is the same to the last bit. The candidates of `frequent` depend on the cut,
//! but not what is made of them.

mod accumulator;
mod bins;
mod exact;
pub(crate) mod frequent;
mod grouping;
mod hopefuls;
pub(crate) mod hyperloglog;
mod linear;
pub(crate) mod log_buckets;
mod numeric_sum;
mod ordered;
mod partial;
mod ranks;
mod regression;
mod running;
mod tally;
mod total;

use arrow::array::ArrayRef;
use expr::{Numeric, ValueType, conform};
use serde::{Deserialize, Serialize};

pub use self::accumulator::{Accumulator, Present};
pub(crate) use self::exact::Dyadic;
use self::exact::Exact;
use self::frequent::Frequent;
pub use self::grouping::Grouping;
use self::hyperloglog::HyperLogLog;
pub use self::linear::Counter;
use self::numeric_sum::NumericSum;
pub(crate) use self::ordered::Ordered;
pub use self::partial::Partial;
pub(crate) use self::ranks::Ranks;
pub use self::regression::{PairSums, Statistic};
use self::running::Running;
pub(crate) use self::tally::{Tallier, Tally};
pub(crate) use self::total::Total;
use crate::kernel::words::{named_words, reorder};
use crate::{Error, Kind, Measure, Result};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct States(pub(crate) State);

impl States {
    /// The same states. Those that list values no longer do so in the order of their rows.
    pub fn without_row_order(self) -> Self {
        Self(match self.0 {
            State::Ranks(ranks) => State::Ranks(ranks.sorted()),
            State::Tally(tally) => State::Tally(tally.sorted()),
            other => other,
        })
    }

    /// Those of some of `len` groups, in another order. Only for a kind that [`Kind::is_light`].
    pub fn take(&self, groups: &[u32], len: usize) -> Self {
        Self(self.0.take(groups, len))
    }

    pub fn counts(counts: Vec<u64>) -> Self {
        Self(State::Counts(counts))
    }

    /// For a measure that [`Measure::is_integer_sum`].
    pub fn sums(totals: Vec<i128>, counts: Vec<u64>) -> Self {
        assert_eq!(totals.len(), counts.len());
        Self(State::Totals(
            totals.into_iter().zip(counts).map(|(sum, count)| Total::new(sum, count)).collect(),
        ))
    }

    /// For [`Kind::Distinct`] or [`Kind::Frequencies`]. Beside each value are its group, and how many rows there have it.
    pub fn of_values(
        measure: &Measure,
        values: &ArrayRef,
        rows: impl Iterator<Item = (u32, u64)>,
    ) -> Result<Self> {
        let (ty, mut tallier) = (measure.argument.as_ref().ok_or(Error::Mismatch)?.ty, Tallier::default());
        let named = named_words(&conform(values, ty)?, ty, &mut tallier.interner)?;
        let present = rows
            .enumerate()
            .filter_map(|(row, (group, count))| Some((i64::from(group), named.get(row)?, count)));
        let (groups, words, counts): (Vec<_>, Vec<_>, Vec<_>) = present.collect();
        match measure.kind {
            Kind::Distinct => tallier.add_members(&groups, &words, !ty.fits_word()),
            Kind::Frequencies => tallier.add_weighted(&groups, &words, &counts),
            _ => return Err(Error::Mismatch),
        }
        Ok(Self(State::Tally(tallier.finish())))
    }

    /// About how many distinct values the first group has.
    pub fn estimate(&self) -> Result<u64> {
        let State::Sketches(sketches) = &self.0 else { return Err(Error::Mismatch) };
        Ok(sketches.first().map_or(0, HyperLogLog::estimate))
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum State {
    Counts(#[serde(with = "crate::wire")] Vec<u64>),
    Totals(#[serde(with = "crate::wire")] Vec<Total>),
    Exact(Vec<Exact>),
    /// For a maximum, of the words' complements.
    Least(#[serde(with = "crate::wire")] Vec<Option<i64>>),
    Extremes(Vec<Extreme>),
    Sketches(Vec<HyperLogLog>),
    Tally(Tally),
    Ranks(Ranks),
    Frequent(Box<Frequent>),
    /// Left out of a reply.
    Withheld,
    /// Totals as a task keeps them. Whatever is taken or merged from them is plain totals.
    Running(Running),
    Numerics(Vec<NumericSum>),
}

/// The state of one group. The default is that of no rows.
trait Cell: Clone + Default {
    fn merge(&mut self, other: Self) -> Result<()>;

    fn extra_bytes(&self) -> usize {
        0
    }
}

impl Cell for u64 {
    fn merge(&mut self, other: Self) -> Result<()> {
        *self = match self.checked_add(other) {
            Some(sum) => sum,
            None => return Err(Error::Overflow),
        };
        Ok(())
    }
}

impl Cell for Option<i64> {
    fn merge(&mut self, other: Self) -> Result<()> {
        *self = self.iter().copied().chain(other).min();
        Ok(())
    }
}

/// The least or greatest of some values that fit no word, as bytes that compare like them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Extreme {
    greatest: bool,
    pub bytes: Option<Box<[u8]>>,
}

impl Extreme {
    fn offer(&mut self, bytes: &[u8], greatest: bool) {
        if self.bytes.as_deref().is_none_or(|best| if greatest { bytes > best } else { bytes < best }) {
            *self = Self { greatest, bytes: Some(bytes.into()) };
        }
    }
}

impl Cell for Extreme {
    fn merge(&mut self, other: Self) -> Result<()> {
        other.bytes.iter().for_each(|bytes| self.offer(bytes, other.greatest));
        Ok(())
    }

    fn extra_bytes(&self) -> usize {
        self.bytes.as_ref().map_or(0, |bytes| bytes.len())
    }
}

/// Runs `$each` on the cells of a state that has one for each group, with `$wrap` as its variant.
macro_rules! with_cells {
    ($state:expr, |$cells:pat_param, $wrap:pat_param| $each:expr, $($other:pat => $otherwise:expr),+ $(,)?) => {
        match $state {
            State::Counts($cells) => { let $wrap = State::Counts; $each }
            State::Totals($cells) => { let $wrap = State::Totals; $each }
            State::Exact($cells) => { let $wrap = State::Exact; $each }
            State::Numerics($cells) => { let $wrap = State::Numerics; $each }
            State::Least($cells) => { let $wrap = State::Least; $each }
            State::Extremes($cells) => { let $wrap = State::Extremes; $each }
            State::Sketches($cells) => { let $wrap = State::Sketches; $each }
            $($other => $otherwise),+
        }
    };
}

impl State {
    /// For `groups` groups with no rows.
    pub fn new(measure: &Measure, groups: usize) -> Self {
        let fits_word =
            measure.argument.as_ref().is_none_or(|it| it.ty.fits_word() && it.as_pair().is_none());
        let is_numeric = measure.argument.as_ref().is_some_and(|it| it.ty == ValueType::Numeric);
        let mut state = match measure.kind {
            Kind::Count => Self::Counts(Vec::new()),
            Kind::Sum if measure.is_integer_sum() => Self::Totals(Vec::new()),
            Kind::Sum | Kind::Squares if is_numeric => Self::Numerics(Vec::new()),
            Kind::Sum | Kind::Squares => Self::Exact(Vec::new()),
            Kind::Min | Kind::Max if fits_word => Self::Least(Vec::new()),
            Kind::Min | Kind::Max => Self::Extremes(Vec::new()),
            Kind::HyperLogLog => Self::Sketches(Vec::new()),
            Kind::LogBuckets | Kind::Frequencies | Kind::Distinct => Self::Tally(Tally::default()),
            Kind::Frequent => Self::Frequent(Box::new(Frequent::new(&Tally::default(), groups))),
            Kind::Ranks => Self::Ranks(Ranks::default()),
        };
        state.resize(groups);
        state
    }

    fn resize(&mut self, groups: usize) {
        with_cells!(
            self,
            |cells, _| cells.resize_with(groups, Default::default),
            Self::Running(sums) => sums.resize(groups),
            _ => (),
        );
    }

    fn shrink_to_fit(&mut self) {
        with_cells!(self, |cells, _| cells.shrink_to_fit(), Self::Running(sums) => sums.shrink_to_fit(), _ => ());
    }

    /// Leaves the form that only tasks use.
    pub fn settle(&mut self) {
        if let Self::Running(sums) = self {
            *self = Self::Totals(sums.totals().collect());
        }
    }

    pub fn fits(&self, groups: usize) -> bool {
        with_cells!(
            self,
            |cells, _| cells.len() == groups,
            Self::Running(sums) => sums.len() == groups,
            Self::Frequent(sketch) => sketch.slacks.len() == groups,
            _ => true,
        )
    }

    pub fn bytes(&self) -> usize {
        with_cells!(
            self,
            |cells, _| size_of_val(&cells[..]) + cells.iter().map(Cell::extra_bytes).sum::<usize>(),
            Self::Running(sums) => sums.bytes(),
            Self::Tally(tally) => tally.bytes(),
            Self::Ranks(ranks) => ranks.bytes(),
            Self::Frequent(sketch) => sketch.bytes(),
            Self::Withheld => 0,
        )
    }

    /// Keeps these of `len` groups. Ranks never leave their task.
    pub fn take(&self, groups: &[u32], len: usize) -> Self {
        fn pick<T: Clone>(cells: &[T], groups: &[u32]) -> Vec<T> {
            groups.iter().map(|&group| cells[group as usize].clone()).collect()
        }
        with_cells!(
            self,
            |cells, wrap| wrap(pick(cells, groups)),
            Self::Running(sums) => Self::Totals(groups.iter().map(|&group| sums.total(group as usize)).collect()),
            Self::Tally(tally) => Self::Tally(tally.take(groups, len)),
            Self::Frequent(sketch) => Self::Frequent(Box::new(sketch.take(groups))),
            Self::Ranks(_) | Self::Withheld => Self::Withheld,
        )
    }

    /// Whether it has one cell for each group, or nothing.
    pub fn is_by_group(&self) -> bool {
        !matches!(self, Self::Tally(_) | Self::Ranks(_) | Self::Frequent(_))
    }

    /// See [`reorder`]. Only for a state that [`Self::is_by_group`].
    pub fn reorder(&mut self, order: &[u32]) {
        with_cells!(
            self,
            |cells, _| reorder(cells, order),
            Self::Running(sums) => sums.reorder(order),
            other => assert!(other.is_by_group()),
        );
    }

    /// Merges states into `len` groups. Each comes with the new numbers of its own.
    pub fn merge(mut parts: Vec<(Self, &[u32])>, len: usize) -> Result<Self> {
        parts.iter_mut().for_each(|(part, _)| part.settle());
        macro_rules! all {
            ($variant:path) => {
                parts
                    .into_iter()
                    .map(
                        |(part, numbers)| {
                            if let $variant(part) = part { Ok((part, numbers)) } else { Err(Error::Mismatch) }
                        },
                    )
                    .collect::<Result<Vec<_>>>()?
            };
        }
        Ok(match parts.first().ok_or(Error::Mismatch)?.0 {
            Self::Counts(_) => Self::Counts(merge_cells(all!(Self::Counts), len)?),
            Self::Totals(_) | Self::Running(_) => Self::Totals(merge_cells(all!(Self::Totals), len)?),
            Self::Exact(_) => Self::Exact(merge_cells(all!(Self::Exact), len)?),
            Self::Numerics(_) => Self::Numerics(merge_cells(all!(Self::Numerics), len)?),
            Self::Least(_) => Self::Least(merge_cells(all!(Self::Least), len)?),
            Self::Extremes(_) => Self::Extremes(merge_cells(all!(Self::Extremes), len)?),
            Self::Sketches(_) => Self::Sketches(merge_cells(all!(Self::Sketches), len)?),
            Self::Tally(_) => Self::Tally(Tally::merge(all!(Self::Tally))?),
            Self::Ranks(_) => Self::Ranks(Ranks::merge(all!(Self::Ranks))?),
            Self::Frequent(_) => {
                let parts = all!(Self::Frequent).into_iter().map(|(part, numbers)| (*part, numbers));
                Self::Frequent(Box::new(Frequent::merge(parts.collect(), len)?))
            }
            Self::Withheld => Self::Withheld,
        })
    }

    /// Like [`Self::sum`], of exact numbers. Integers and decimals have this `scale`.
    pub fn numeric_sum(&self, group: usize, scale: u32) -> Result<(Numeric, u64)> {
        match self {
            Self::Totals(totals) => Ok((Numeric::new(totals[group].sum(), scale), totals[group].count)),
            Self::Numerics(sums) => Ok((sums[group].value()?, sums[group].count())),
            _ => self
                .sum(group)
                .and_then(|(sum, count)| Ok((Numeric::of_large(sum.in_units(0), scale)?, count))),
        }
    }

    /// A group's sum, and how many values went into it.
    pub fn sum(&self, group: usize) -> Result<(Dyadic, u64)> {
        match self {
            Self::Totals(totals) => Ok((totals[group].sum().into(), totals[group].count)),
            Self::Exact(sums) => Ok((sums[group].value(), sums[group].count)),
            _ => Err(Error::Mismatch),
        }
    }
}

impl Measure {
    /// The least that its state takes for each group.
    pub fn group_bytes(&self) -> usize {
        State::new(self, 1).bytes()
    }

    /// Whether it sums integers or decimals that each fit a word.
    pub fn is_integer_sum(&self) -> bool {
        let is_narrow = |ty: ValueType| ty.scale().is_some() && ty.fits_word();
        self.kind == Kind::Sum && self.argument.as_ref().is_some_and(|argument| is_narrow(argument.ty))
    }
}

fn merge_cells<T: Cell>(parts: Vec<(Vec<T>, &[u32])>, len: usize) -> Result<Vec<T>> {
    let mut merged = vec![T::default(); len];
    for (cells, numbers) in parts {
        if cells.len() != numbers.len() {
            return Err(Error::Mismatch);
        }
        cells.into_iter().zip(numbers).try_for_each(|(cell, &number)| merged[number as usize].merge(cell))?;
    }
    Ok(merged)
}

/// For each of `len` groups, its place among those chosen.
pub(crate) fn places(chosen: &[u32], len: usize) -> Vec<Option<u32>> {
    let mut places = vec![None; len];
    (0..).zip(chosen).for_each(|(place, &group)| places[group as usize] = Some(place));
    places
}
