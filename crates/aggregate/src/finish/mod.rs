//! How the values of each aggregate function are made from the states of its measures.

mod contenders;
mod distinct;
mod heaviest;
mod kept;
mod measures;
mod numerics;
mod page;
mod selection;

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Float64Array, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use expr::words::{double, flip};
use expr::{Expr, ValueType};

pub(crate) use self::contenders::Contenders;
pub(crate) use self::kept::join;
pub use self::kept::{Kept, merge_sorted};
use self::measures::measures_of;
pub(crate) use self::page::{Page, Pieces};
use crate::kernel::group::Column;
use crate::rounds::{Ranking, Search, refine};
use crate::state::{Dyadic, Ordered, State, Tally, frequent, hyperloglog, log_buckets};
use crate::{
    Aggregate, Bound, BoundKind, Error, Fraction, Function, Measure, PairSums, Partial, Percentile, Result,
    Sort, Statistic,
};

/// One aggregate, and where its measures are in the job.
#[derive(Clone)]
pub(crate) struct Recipe {
    function: Function,
    argument: ValueType,
    /// The other argument, if there are two.
    second: Option<Expr>,
    ty: ValueType,
    pub measures: Vec<usize>,
}

impl Recipe {
    /// Adds to `all` the measures that are not there yet.
    pub fn new(aggregate: &Aggregate, all: &mut Vec<Measure>) -> Result<Self> {
        let needed = measures_of(aggregate)?;
        let (first, second) = match aggregate.argument.as_ref().and_then(Expr::as_pair) {
            Some((first, second)) => (Some(first), Some(second)),
            None if matches!(aggregate.function, Function::PercentileCont(_)) => {
                (needed[0].argument.as_ref(), None)
            }
            None => (aggregate.argument.as_ref(), None),
        };
        let place = |measure: &Measure| {
            all.iter().position(|known| known == measure).unwrap_or_else(|| {
                all.push(measure.clone());
                all.len() - 1
            })
        };
        Ok(Self {
            function: aggregate.function,
            argument: first.map_or(ValueType::BigInt, |first| first.ty),
            second: second.cloned(),
            ty: aggregate.ty()?,
            measures: needed.iter().map(place).collect(),
        })
    }

    /// How tasks can rank their groups in this order, if they can.
    pub fn ranking(&self, &Sort { descending, nulls_first, .. }: &Sort) -> Option<Ranking> {
        let adds = match (self.function, descending) {
            (Function::Count | Function::Sum, _) => true,
            (Function::Max, true) | (Function::Min, false) if self.ty.fits_word() => false,
            _ => return None,
        };
        Some(Ranking { measure: self.measures[0], adds, descending, nulls_first })
    }

    /// The bound of its values. The error of an absolute one is to be raised to the greatest of [`Self::errors`].
    pub fn bound(&self) -> Option<Bound> {
        let (kind, error, confidence) = match self.function {
            Function::ApproxQuantile(_) => (BoundKind::Relative, log_buckets::ERROR, 1.0),
            Function::ApproxCountDistinct => {
                (BoundKind::Relative, hyperloglog::ERROR, hyperloglog::CONFIDENCE)
            }
            Function::ApproxTopK(_) => (BoundKind::Absolute, 0.0, frequent::CONFIDENCE),
            _ => return None,
        };
        Some(Bound { kind, error, confidence })
    }

    /// Each group's own error, if the bound is absolute.
    pub fn errors(&self, partial: &Partial) -> Option<Result<ArrayRef>> {
        let Function::ApproxTopK(k) = self.function else { return None };
        Some(match &partial.states[self.measures[0]] {
            State::Frequent(sketch) => Ok(Arc::new(Float64Array::from(sketch.errors(k)))),
            _ => Err(Error::Mismatch),
        })
    }

    /// Whether it needs more rounds, where a page has only the light states.
    fn asks_again(&self) -> bool {
        use Function as F;
        matches!(
            self.function,
            F::CountDistinct
                | F::QuantileDisc(_)
                | F::PercentileCont(_)
                | F::Mode { .. }
                | F::BitAnd
                | F::BitOr
                | F::StringAgg { .. }
                | F::ApproxTopK(_)
        )
    }

    async fn finish(&self, page: Page<'_>) -> Result<ArrayRef> {
        if page.partial.is_empty() {
            return Ok(arrow::array::new_empty_array(&self.ty.arrow()));
        }
        let (len, state) = (page.partial.len(), &page.partial.states[self.measures[0]]);
        match (self.function, state) {
            (Function::CountDistinct, _) => self.count_distinct(page).await,
            (Function::QuantileDisc(q), _) if self.ty.fits_word() => {
                self.values(self.ranked(page, |_, count| q.rank(count)).await?)
            }
            (Function::QuantileDisc(q), _) if self.ty.narrowed().is_some() => {
                self.wide_quantile(page, q).await
            }
            (Function::QuantileDisc(q), _) if self.ty == ValueType::Numeric => {
                self.numeric_quantile(page, q).await
            }
            (Function::QuantileDisc(q), _) => self.select(page, |_, count| q.rank(count)).await,
            (Function::PercentileCont(percentile), _) => self.percentile(page, percentile).await,
            (Function::Mode { descending }, _) => self.mode(page, descending).await,
            (Function::BitAnd, _) => self.fold_bits(page, |a, b| a & b).await,
            (Function::BitOr, _) => self.fold_bits(page, |a, b| a | b).await,
            (Function::StringAgg { descending }, _) => self.join_strings(page, descending).await,
            (Function::Regression(statistic), _) => self.regression(page.partial, statistic),
            (Function::Pick(_), State::Extremes(extremes)) => {
                Ordered::read(extremes.iter().map(|extreme| extreme.bytes.as_deref()), self.ty)
            }
            (Function::ApproxQuantile(q), State::Tally(tally)) => {
                Ok(self.approximate_quantile(tally, len, q))
            }
            (Function::ApproxTopK(k), State::Frequent(sketch)) => {
                self.heaviest(page, sketch, k as usize).await
            }
            (_, State::Counts(counts)) => Ok(integers(counts.iter().copied())),
            (_, State::Sketches(sketches)) => Ok(integers(sketches.iter().map(|sketch| sketch.estimate()))),
            (function, State::Least(least)) => {
                let complement = -i64::from(function == Function::Max);
                self.values(least.iter().map(|word| word.map(|word| word ^ complement)))
            }
            (_, State::Extremes(extremes)) => {
                let mut column = Column::default();
                for extreme in extremes {
                    let name = extreme.bytes.as_ref().map(|bytes| column.heap.push(bytes));
                    column.push(name);
                }
                column.to_arrow(self.ty)
            }
            _ if self.ty == ValueType::Numeric => self.numeric_moments(page.partial),
            (Function::Sum, _) if self.ty != ValueType::Double => self.decimal_sums(state, len),
            _ => Ok(Arc::new(
                (0..len).map(|group| self.moment(page.partial, group)).collect::<Result<Float64Array>>()?,
            )),
        }
    }

    fn values(&self, words: impl IntoIterator<Item = Option<i64>>) -> Result<ArrayRef> {
        let mut column = Column::default();
        words.into_iter().for_each(|word| column.push(word));
        column.to_arrow(self.ty)
    }

    fn scale(&self) -> u32 {
        self.argument.scale().unwrap_or(0).into()
    }

    /// What the argument's unscaled values must be divided by.
    fn unit(&self) -> f64 {
        10f64.powi(self.argument.scale().unwrap_or(0).into())
    }

    fn decimal_sums(&self, state: &State, len: usize) -> Result<ArrayRef> {
        let (least, most) = self.ty.limits().ok_or(Error::Mismatch)?;
        if let State::Totals(totals) = state {
            let sums = Vec::from_iter(totals.iter().map(|total| total.sum()));
            if !sums.iter().all(|sum| (least..=most).contains(sum)) {
                return Err(Error::TooManyDigits);
            }
            let present = NullBuffer::from(BooleanBuffer::collect_bool(len, |group| totals[group].count > 0));
            let sums = Decimal128Array::new(sums.into(), Some(present).filter(|it| it.null_count() > 0));
            return Ok(Arc::new(sums.with_data_type(self.ty.arrow())));
        }
        let of_group = |group: usize| {
            let (sum, count) = state.sum(group)?;
            let sum =
                sum.to_integer().filter(|sum| (least..=most).contains(sum)).ok_or(Error::TooManyDigits)?;
            Ok((count > 0).then_some(sum))
        };
        Ok(Arc::new(
            (0..len).map(of_group).collect::<Result<Decimal128Array>>()?.with_data_type(self.ty.arrow()),
        ))
    }

    /// A sum, a mean or a measure of spread of doubles.
    fn moment(&self, partial: &Partial, group: usize) -> Result<Option<f64>> {
        use Function as F;
        let state = &partial.states[self.measures[0]];
        let (sum, count) = state.sum(group)?;
        let lost = u64::from(matches!(self.function, F::VarSamp | F::StddevSamp));
        let value = match self.function {
            _ if count <= lost => return Ok(None),
            F::Sum => sum.divided(1.0, false),
            F::Avg => sum.divided(count as f64, false),
            function => {
                let (squares, _) = partial.states[self.measures[1]].sum(group)?;
                let divisor = count as f64 * (count - lost) as f64;
                Dyadic::spread(count, &sum, &squares)
                    .divided(divisor, matches!(function, F::StddevPop | F::StddevSamp))
            }
        };
        value.map(Some)
    }

    fn approximate_quantile(&self, tally: &Tally, len: usize, q: Fraction) -> ArrayRef {
        let estimate = |entry: u32| match (self.argument, tally.values.words[entry as usize]) {
            (ValueType::Double, bucket) => log_buckets::double_estimate(bucket),
            (_, bucket) => log_buckets::integer_estimate(bucket) / self.unit(),
        };
        Arc::new(
            quantile_entries(tally, len, q, &tally.values.words)
                .map(|entry| entry.map(estimate))
                .collect::<Float64Array>(),
        )
    }

    fn regression(&self, partial: &Partial, statistic: Statistic) -> Result<ArrayRef> {
        let of_group = |group| {
            let [x, y, xx, yy, xy] =
                [0, 1, 2, 3, 4].map(|place| partial.states[self.measures[place]].sum(group));
            let (x, count) = x?;
            PairSums::new(count, [x, y?.0], [xx?.0, yy?.0, xy?.0]).value(statistic)
        };
        let values = (0..partial.len()).map(of_group).collect::<Result<Float64Array>>()?;
        Ok(arrow::compute::cast(&values, &self.ty.arrow())?)
    }

    /// The value of some `rank` in each group, given the group and how many values it has.
    async fn ranked(
        &self,
        page: Page<'_>,
        rank: impl Fn(usize, u64) -> Option<u64>,
    ) -> Result<Vec<Option<i64>>> {
        let states = [1, 2, 3].map(|i| &page.partial.states[self.measures[i]]);
        let [State::Counts(counts), State::Least(least), State::Least(greatest)] = states else {
            return Err(Error::Mismatch);
        };
        let Some(scatter) = page.scatter else {
            let State::Ranks(ranks) = &page.partial.states[self.measures[0]] else {
                return Err(Error::Mismatch);
            };
            let (mut values, mut end) = (Vec::from_iter(ranks.pairs()), 0);
            values.sort_unstable();
            let pick = |(group, &count): (usize, &u64)| {
                end += count;
                let place = rank(group, count).map(|rank| (end - count + rank - 1) as usize);
                place.map(|place| Ok(values.get(place).ok_or(Error::Mismatch)?.1)).transpose()
            };
            return counts.iter().enumerate().map(pick).collect();
        };
        let search = |group: usize| {
            let count = counts[group];
            Some(Search { rank: rank(group, count)?, count, lo: least[group]?, hi: !greatest[group]? })
        };
        let mut searches = Vec::from_iter((0..counts.len()).map(search));
        let sketch = page.job.measures[self.measures[0]].sketch_of_ranks();
        if let Some(place) = page.job.measures.iter().position(|it| Some(it) == sketch.as_ref()) {
            Search::narrow_all(&mut searches, page.partial.tally(place)?)?;
        }
        refine(scatter, page.job, self.measures[0], &page.partial.keys, searches).await
    }

    async fn percentile(&self, page: Page<'_>, percentile: Percentile) -> Result<ArrayRef> {
        let State::Counts(counts) = &page.partial.states[self.measures[1]] else {
            return Err(Error::Mismatch);
        };
        let first = self.ranked(page, |_, count| percentile.neighbours(count).map(|[first, _]| first));
        let other = |_, count| percentile.neighbours(count).filter(|[a, b]| a != b).map(|[_, second]| second);
        let (first, second) = futures::try_join!(first, self.ranked(page, other))?;
        let number = |word: i64| match self.argument {
            ValueType::Double => double(flip(word)),
            _ => word as f64 / self.unit(),
        };
        let between = |((&count, first), second): ((&u64, Option<i64>), Option<i64>)| {
            Some(percentile.interpolate(count, [first?, second.or(first)?].map(number)))
        };
        Ok(Arc::new(counts.iter().zip(first).zip(second).map(between).collect::<Float64Array>()))
    }
}

fn quantile_entries<K: Ord + Copy>(
    tally: &Tally,
    len: usize,
    q: Fraction,
    order: &[K],
) -> impl Iterator<Item = Option<u32>> + use<K> {
    let ranks: Vec<_> = tally.totals(len).into_iter().map(|count| q.rank(count)).collect();
    tally.seek(&ranks, order).into_iter().map(|found| found.map(|(entry, _)| entry))
}

fn integers(counts: impl IntoIterator<Item = u64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(counts.into_iter().map(|count| count as i64)))
}
