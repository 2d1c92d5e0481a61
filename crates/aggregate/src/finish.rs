//! Which measures each aggregate function needs, and how its values are made from their states.

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Float64Array, Int64Array, StringArray, UInt32Array};
use arrow::row::{RowConverter, SortField};
use arrow::util::display::{ArrayFormatter, FormatOptions};

use crate::expr::comparable;
use crate::group::Column;
use crate::rounds::{Groups, Locator, Pager, Ranking, Search, refine};
use crate::state::{Dyadic, State, Tally, frequent, hyperloglog, log_buckets};
use crate::{
    Aggregate, Bound, BoundKind, Error, Fraction, Function, Job, Kind, Measure, Partial, Result, Scatter,
    Sort, ValueType,
};

/// The most that the root holds of the distinct values of a quantile that fits no word.
const FREQUENCY_BYTES: usize = 32 << 20;

/// One aggregate, and where its measures are in the job.
pub(crate) struct Recipe {
    function: Function,
    argument: ValueType,
    ty: ValueType,
    pub measures: Vec<usize>,
}

/// Some complete groups, and the means to ask more about them.
#[derive(Clone, Copy)]
pub(crate) struct Page<'a> {
    pub scatter: &'a dyn Scatter,
    pub job: &'a Job,
    pub partial: &'a Partial,
    pub groups: &'a Groups,
}

impl Recipe {
    /// Adds to `all` the measures that are not there yet.
    pub fn new(aggregate: &Aggregate, all: &mut Vec<Measure>) -> Result<Self> {
        use Function as F;
        let Aggregate { function, argument, filter } = aggregate;
        let ty = argument.as_ref().map_or(ValueType::BigInt, |argument| argument.ty);
        let kinds: &[Kind] = match function {
            F::Count => &[Kind::Count],
            F::Sum | F::Avg => &[Kind::Sum],
            F::VarPop | F::VarSamp | F::StddevPop | F::StddevSamp => &[Kind::Sum, Kind::Squares],
            F::Min => &[Kind::Min],
            F::Max => &[Kind::Max],
            F::QuantileDisc(_) if ty.fits_word() => &[Kind::Ranks, Kind::Count, Kind::Min, Kind::Max],
            F::QuantileDisc(_) => &[Kind::Frequencies],
            F::CountDistinct => &[Kind::Distinct],
            F::ApproxQuantile(_) => &[Kind::LogBuckets],
            F::ApproxCountDistinct => &[Kind::HyperLogLog],
            F::ApproxTopK(_) => &[Kind::Frequent],
        };
        // Without its widening cast an integer is a plain column, whose sum can take the coded route.
        let argument = argument.as_ref().map(|each| if ty.is_integer() { each.unwidened() } else { each });
        let argument = argument.filter(|each| each.ty.is_integer()).or(aggregate.argument.as_ref());
        let place = |&kind: &Kind| {
            let is_constant = kind == Kind::Count && argument.is_some_and(|each| each.as_number().is_some());
            let measure = Measure {
                kind,
                argument: argument.filter(|_| !is_constant).cloned(),
                filter: filter.clone(),
            };
            all.iter().position(|known| *known == measure).unwrap_or_else(|| {
                all.push(measure);
                all.len() - 1
            })
        };
        Ok(Self {
            function: *function,
            argument: ty,
            ty: aggregate.ty()?,
            measures: kinds.iter().map(place).collect(),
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

    /// The bound of its values in this page.
    pub fn bound(&self, partial: &Partial) -> Option<Bound> {
        let (kind, error, confidence) = match (self.function, &partial.states[self.measures[0]]) {
            (Function::ApproxQuantile(_), _) => (BoundKind::Relative, log_buckets::ERROR, 1.0),
            (Function::ApproxCountDistinct, _) => {
                (BoundKind::Relative, hyperloglog::ERROR, hyperloglog::CONFIDENCE)
            }
            (Function::ApproxTopK(k), State::Frequent(sketch)) => {
                (BoundKind::Absolute, sketch.top(k as usize).1, frequent::CONFIDENCE)
            }
            _ => return None,
        };
        Some(Bound { kind, error, confidence })
    }

    pub async fn finish(&self, page: Page<'_>) -> Result<ArrayRef> {
        if page.partial.is_empty() {
            return Ok(arrow::array::new_empty_array(&self.ty.arrow()));
        }
        let (len, state) = (page.partial.len(), &page.partial.states[self.measures[0]]);
        match (self.function, state) {
            (Function::CountDistinct, _) => self.count_distinct(page).await,
            (Function::QuantileDisc(q), _) if self.ty.fits_word() => self.quantile_of_words(page, q).await,
            (Function::QuantileDisc(q), _) => self.quantile_of_frequencies(page, q).await,
            (Function::ApproxQuantile(q), State::Tally(tally)) => {
                Ok(self.approximate_quantile(tally, len, q))
            }
            (Function::ApproxTopK(k), State::Frequent(sketch)) => self.heaviest(sketch, k),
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

    /// What the argument's unscaled values must be divided by.
    fn unit(&self) -> f64 {
        10f64.powi(self.argument.scale().unwrap_or(0).into())
    }

    fn decimal_sums(&self, state: &State, len: usize) -> Result<ArrayRef> {
        let (least, most) = self.ty.limits().ok_or(Error::Mismatch)?;
        let of_group = |group: usize| {
            let (sum, count) = match state {
                State::Totals(totals) => (Some(totals[group].sum()), totals[group].count),
                _ => state.sum(group).map(|(sum, count)| (sum.to_integer(), count))?,
            };
            let sum = sum.filter(|sum| (least..=most).contains(sum)).ok_or(Error::TooManyDigits)?;
            Ok((count > 0).then_some(sum))
        };
        Ok(Arc::new(
            (0..len).map(of_group).collect::<Result<Decimal128Array>>()?.with_data_type(self.ty.arrow()),
        ))
    }

    /// A sum of doubles, a mean, or a measure of spread.
    fn moment(&self, partial: &Partial, group: usize) -> Result<Option<f64>> {
        use Function as F;
        let state = &partial.states[self.measures[0]];
        if let (F::Avg, State::Totals(totals)) = (self.function, state) {
            let total = totals[group];
            return Ok((total.count > 0).then(|| total.to_double() / (total.count as f64 * self.unit())));
        }
        let (sum, count) = state.sum(group)?;
        let lost = u64::from(matches!(self.function, F::VarSamp | F::StddevSamp));
        let value = match self.function {
            _ if count <= lost => return Ok(None),
            F::Sum => sum.divided(1.0, false),
            F::Avg => sum.divided(count as f64 * self.unit(), false),
            function => {
                let (squares, _) = partial.states[self.measures[1]].sum(group)?;
                let divisor = count as f64 * (count - lost) as f64 * self.unit().powi(2);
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

    fn heaviest(&self, sketch: &frequent::Frequent, k: u32) -> Result<ArrayRef> {
        let values = sketch.candidates.values.to_arrow(self.argument)?;
        let options = FormatOptions::new().with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.fZ"));
        let formatter = ArrayFormatter::try_new(&values, &options)?;
        let item = |&(weight, entry): &(u64, u32)| {
            let text = formatter.value(entry as usize).to_string();
            let is_bare = self.argument.is_integer() || self.argument == ValueType::Boolean;
            format!(
                r#"{{"value": {}, "weight": {weight}}}"#,
                if is_bare { text } else { serde_json::Value::from(text).to_string() }
            )
        };
        let list = |ranked: &frequent::Ranked| {
            format!("[{}]", ranked.iter().map(item).collect::<Vec<_>>().join(", "))
        };
        Ok(Arc::new(StringArray::from_iter_values(sketch.top(k as usize).0.iter().map(list))))
    }

    async fn count_distinct(&self, page: Page<'_>) -> Result<ArrayRef> {
        let (mut counts, mut locator) = (vec![0; page.partial.len()], Locator::new(&page.partial.keys)?);
        let mut pager = Pager::new(page.scatter, page.job, page.groups, Some(self.measures[0]));
        while let Some((values, _)) = pager.next().await? {
            let Tally { groups, counts: blocks, .. } = locator.tally(values)?;
            groups
                .iter()
                .zip(blocks)
                .for_each(|(&group, bits)| counts[group as usize] += u64::from(bits.count_ones()));
        }
        Ok(integers(counts))
    }

    async fn quantile_of_words(&self, page: Page<'_>, q: Fraction) -> Result<ArrayRef> {
        let states = [1, 2, 3].map(|i| &page.partial.states[self.measures[i]]);
        let [State::Counts(counts), State::Least(least), State::Least(greatest)] = states else {
            return Err(Error::Mismatch);
        };
        let search = |group: usize| {
            let count = counts[group];
            Some(Search { rank: q.rank(count)?, count, lo: least[group]?, hi: !greatest[group]? })
        };
        let searches = (0..counts.len()).map(search).collect();
        self.values(refine(page.scatter, page.job, self.measures[0], &page.partial.keys, searches).await?)
    }

    /// Strings and wide decimals have no words to make histograms of, so each distinct one comes here.
    async fn quantile_of_frequencies(&self, page: Page<'_>, q: Fraction) -> Result<ArrayRef> {
        let (mut tallies, mut locator) = (Vec::new(), Locator::new(&page.partial.keys)?);
        let mut pager = Pager::new(page.scatter, page.job, page.groups, Some(self.measures[0]));
        while let Some((values, _)) = pager.next().await? {
            tallies.push(locator.tally(values)?);
            if tallies.iter().map(Tally::bytes).sum::<usize>() > FREQUENCY_BYTES {
                return Err(Error::TooLarge);
            }
        }
        let same: Vec<u32> = (0..page.partial.len() as u32).collect();
        let tally = Tally::merge(tallies.into_iter().map(|tally| (tally, &same[..])))?;
        let values = tally.values.to_arrow(self.ty)?;
        let sortable = comparable(&values)?;
        let rows = RowConverter::new(vec![SortField::new(sortable.data_type().clone())])?
            .convert_columns(&[sortable])?;
        let entries: UInt32Array =
            quantile_entries(&tally, same.len(), q, &rows.iter().collect::<Vec<_>>()).collect();
        Ok(arrow::compute::take(&values, &entries, None)?)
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
