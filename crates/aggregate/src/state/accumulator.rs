//! Folds batches of rows into one measure's states: the inner loops of every scan.
//!
//! NULLs are squeezed out first, so that each loop is dense and has one job.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use expr::words::{Words, double, flip, sortable, span};
use expr::{Expr, Numerics, Source, ValueType};
use layout::{Table, Values};

use super::exact::Exact;
use super::hopefuls::Hopefuls;
use super::hyperloglog::{FEW_SKETCHES, HyperLogLog};
use super::running::add_counts;
use super::total::Total;
use super::{Cell, Extreme, Frequent, NumericSum, Ordered, Running, State, States, Tallier, log_buckets};
use crate::kernel::batch::Program;
use crate::kernel::group::Hasher;
use crate::kernel::words::{indices, mix, wides};
use crate::{Batch, Error, Input, Kind, Measure, Result};

pub struct Accumulator {
    kind: Kind,
    argument: Option<Program>,
    /// Of a pair.
    second: Option<Program>,
    total_weight: u64,
    groups: usize,
    /// Of the strings among the extremes.
    extreme_bytes: usize,
    hopefuls: Hopefuls,
    state: State,
    /// Builds the state, if that is a tally or is made from one.
    tallier: Tallier,
}

/// The rows that count, and their groups.
struct Rows<'a, T: Clone> {
    values: Cow<'a, [T]>,
    /// `None` if there is only one group.
    groups: Option<Cow<'a, [u32]>>,
}

impl<'a, T: Copy + Default> Rows<'a, T> {
    fn new(values: &'a [T], nulls: Option<&NullBuffer>, groups: Option<&'a [u32]>) -> Self {
        Self { values: squeeze(values, nulls), groups: groups.map(|groups| squeeze(groups, nulls)) }
    }

    #[inline]
    fn fold<C>(&self, cells: &mut [C], mut add: impl FnMut(&mut C, T)) {
        match &self.groups {
            None => self.values.iter().for_each(|&value| add(&mut cells[0], value)),
            Some(groups) => {
                groups
                    .iter()
                    .zip(&*self.values)
                    .for_each(|(&group, &value)| add(&mut cells[group as usize], value));
            }
        }
    }

    fn groups(&self) -> Vec<i64> {
        let widen = |groups: &[u32]| groups.iter().map(|&group| group.into()).collect();
        self.groups.as_deref().map_or_else(|| vec![0; self.values.len()], widen)
    }

    fn add_exactly(&self, sums: &mut [Exact], add: impl Fn(&mut Exact, T)) {
        self.fold(sums, |sum, value| {
            sum.count += 1;
            add(sum, value);
        });
    }
}

impl Rows<'_, i64> {
    /// The values as integers, if they are so small that a batch's products add up in 128 bits, and there are few `groups`.
    fn as_wholes(&self, are_doubles: bool, groups: usize) -> Option<Cow<'_, [i64]>> {
        (4 * groups <= self.values.len() && self.values.len() < 1 << 24).then_some(())?;
        if !are_doubles {
            let is_small = self.values.iter().fold(0, |bits, value| bits | (value ^ value >> 63)) >> 51 == 0;
            return is_small.then_some(Cow::Borrowed(&self.values));
        }
        // Adding this rounds a small double, and leaves the integer in the low bits.
        const ROUNDER: f64 = (3u64 << 51) as f64;
        let is_whole = |&word: &i64| {
            let value = double(flip(word));
            (value.abs() < ROUNDER / 3.0) & (value + ROUNDER - ROUNDER == value)
        };
        let whole = |&word: &i64| (double(flip(word)) + ROUNDER).to_bits() as i64 - ROUNDER.to_bits() as i64;
        let are_whole = |words: &[i64]| words.iter().fold(true, |all, word| all & is_whole(word));
        self.values.chunks(64).all(are_whole).then(|| self.values.iter().map(whole).collect())
    }

    /// Adds a term for each row, with one change of each sum.
    fn add_in_bulk(&self, sums: &mut [Exact], terms: impl Iterator<Item = i128>) {
        let mut totals = vec![(0i128, 0u64); sums.len()];
        match &self.groups {
            None => totals[0] = (terms.sum(), self.values.len() as u64),
            Some(groups) => groups.iter().zip(terms).for_each(|(&group, term)| {
                let (total, count) = &mut totals[group as usize];
                (*total, *count) = (*total + term, *count + 1);
            }),
        }
        for (sum, (total, count)) in sums.iter_mut().zip(totals) {
            sum.count += count;
            sum.add_wide(total, 0);
        }
    }
}

fn squeeze<'a, T: Copy + Default>(values: &'a [T], nulls: Option<&NullBuffer>) -> Cow<'a, [T]> {
    let Some(nulls) = nulls else { return Cow::Borrowed(values) };
    let valid = pack::places(&Vec::from_iter(nulls.inner().bit_chunks().iter_padded()));
    valid.iter().map(|&row| values[row as usize]).collect()
}

/// The rows of one batch in which a column is not NULL. Several measures of that column in a row share them.
#[derive(Default)]
pub struct Present(Option<(Batch, Option<Vec<u32>>)>);

impl Present {
    /// What to update `accumulator` with, in place of `batch` and `numbers`.
    pub fn rows_for<'a>(
        &'a mut self,
        accumulator: &Accumulator,
        batch: &'a Batch,
        numbers: Option<&'a [u32]>,
    ) -> (&'a Batch, Option<&'a [u32]>) {
        let column = accumulator.argument.as_ref().filter(|_| accumulator.second.is_none());
        let Some(id) = column.and_then(Program::as_column) else { return (batch, numbers) };
        let Ok(Input::Values(Values::Words { values, nulls: Some(nulls) })) = batch.input(id) else {
            return (batch, numbers);
        };
        self.0.take_if(|(known, _)| known.input(id).is_err());
        let (batch, numbers) = self.0.get_or_insert_with(|| {
            let values = squeeze(values, Some(nulls)).into_owned();
            let (rows, input) = (values.len(), Input::Values(Values::Words { values, nulls: None }));
            let numbers = numbers.map(|numbers| squeeze(numbers, Some(nulls)).into_owned());
            (Batch { rows, columns: vec![(id, input)] }, numbers)
        });
        (batch, numbers.as_deref())
    }
}

impl Accumulator {
    /// The measure's filter is the caller's business.
    pub fn new(measure: &Measure, table: &Arc<Table>) -> Result<Self> {
        let (argument, second) = match measure.argument.as_ref().and_then(Expr::as_pair) {
            Some((first, second)) => (Some(first), Some(second)),
            None => (measure.argument.as_ref(), None),
        };
        let compile = |expr: Option<&Expr>| expr.map(|expr| Program::new(expr, table)).transpose();
        Ok(Self {
            kind: measure.kind,
            argument: compile(argument)?,
            second: compile(second)?,
            total_weight: 0,
            groups: 0,
            extreme_bytes: 0,
            hopefuls: Hopefuls::default(),
            state: if measure.is_integer_sum() {
                State::Running(Running::default())
            } else {
                State::new(measure, 0)
            },
            tallier: Tallier::default(),
        })
    }

    /// `numbers` are the rows' groups, all below `groups`. Without them every row is in group 0.
    pub fn update(&mut self, batch: &Batch, numbers: Option<&[u32]>, groups: usize) -> Result<()> {
        if numbers.is_some_and(|numbers| numbers.len() != batch.rows) {
            return Err(Error::Mismatch);
        }
        if batch.rows == 0 {
            return Ok(());
        }
        self.groups = groups;
        self.state.resize(groups);
        let numbers = numbers.filter(|_| groups > 1);
        let Some(argument) = &mut self.argument else {
            return count(&mut self.state, batch.rows, None, numbers);
        };
        let ty = argument.ty();
        let words = match (self.kind, &mut self.state) {
            (_, State::Extremes(_)) => return self.offer(batch, numbers),
            (kind, State::Numerics(sums)) => {
                let values = argument.for_reading(batch)?.decode()?;
                return add_numerics(sums, &values, numbers, kind == Kind::Squares);
            }
            (Kind::Sum | Kind::Squares | Kind::LogBuckets, _) if !ty.fits_word() => {
                let wides = wides(&argument.evaluate(batch)?.decode()?)?;
                return self.add_wides(&Rows::new(wides.values(), wides.nulls(), numbers));
            }
            (Kind::Frequencies | Kind::Frequent | Kind::Distinct, _) => {
                argument.words(batch, &mut self.tallier.interner)?
            }
            _ => argument.words(batch, &mut Hasher)?,
        };
        let Words { values, nulls } = &words;
        if self.kind == Kind::Count {
            return count(&mut self.state, batch.rows, nulls.as_ref(), numbers);
        }
        if let Some(second) = &mut self.second {
            let (seconds, types) = (second.words(batch, &mut Hasher)?, [ty, second.ty()]);
            let nulls = NullBuffer::union(nulls.as_ref(), seconds.nulls.as_ref());
            let (rows, seconds) =
                (Rows::new(values, nulls.as_ref(), numbers), squeeze(&seconds.values, nulls.as_ref()));
            return match (self.kind, &mut self.state, types) {
                (Kind::Frequent | Kind::Frequencies, _, [_, weight]) if weight.is_integer() => {
                    self.add_weighted(&rows, &seconds)
                }
                (Kind::Sum, State::Exact(sums), [ValueType::Double, ValueType::Double]) => {
                    add_products(sums, rows, &seconds);
                    Ok(())
                }
                _ => Err(Error::Mismatch),
            };
        }
        self.add_words(&Rows::new(values, nulls.as_ref(), numbers), ty)
    }

    /// For extremes that are kept as bytes.
    fn offer(&mut self, batch: &Batch, numbers: Option<&[u32]>) -> Result<()> {
        let (Some(argument), State::Extremes(extremes)) = (&self.argument, &mut self.state) else {
            return Err(Error::Mismatch);
        };
        let greatest = self.kind == Kind::Max;
        let column = argument.as_column().filter(|_| argument.ty() == ValueType::Varchar);
        let hopefuls = match (&mut self.second, column) {
            // Any row's value may be the one that fails.
            (Some(order), _)
                if order.ty().fits_word() && !argument.can_fail() && argument.ty() != ValueType::Interval =>
            {
                Some(self.hopefuls.by_order(
                    &order.words(batch, &mut Hasher)?,
                    numbers,
                    self.groups,
                    greatest,
                ))
            }
            (None, Some(id)) => Some(self.hopefuls.among_texts(batch.values(id)?, numbers)?),
            _ => None,
        };
        let (mut batch, mut numbers) = (Cow::Borrowed(batch), numbers.map(Cow::Borrowed));
        if let Some(rows) = hopefuls {
            let read = [argument].into_iter().chain(&self.second).flat_map(Program::read).copied();
            batch = Cow::Owned(batch.take(read, &rows)?);
            numbers = numbers.map(|numbers| rows.iter().map(|&row| numbers[row]).collect());
        }
        let (values, numbers) = (argument.evaluate(&batch)?, numbers.as_deref());
        let Some(order) = &self.second else {
            return offer(extremes, &mut self.extreme_bytes, values, numbers, greatest);
        };
        let mut ordered = Ordered::new(&order.evaluate(&batch)?.decode()?, &values.decode()?)?;
        for row in 0..batch.rows {
            let extreme = &mut extremes[numbers.map_or(0, |groups| groups[row] as usize)];
            offer_text(extreme, &mut self.extreme_bytes, ordered.write(row), greatest);
        }
        Ok(())
    }

    fn add_words(&mut self, rows: &Rows<i64>, ty: ValueType) -> Result<()> {
        let are_doubles = ty == ValueType::Double;
        let as_double = |word: i64| double(flip(word));
        match (self.kind, &mut self.state) {
            (_, State::Running(sums)) => match &rows.groups {
                None => sums.add_total(0, Total::of(&rows.values)),
                Some(groups) if sums.add(groups, &rows.values) => {}
                Some(_) => {
                    self.state.settle();
                    return self.add_words(rows, ty);
                }
            },
            (_, State::Totals(totals)) => rows.fold(totals, Total::add),
            (kind, State::Exact(sums)) if let Some(wholes) = rows.as_wholes(are_doubles, sums.len()) => {
                match kind {
                    Kind::Sum => rows.add_in_bulk(sums, wholes.iter().map(|&whole| whole.into())),
                    _ => rows
                        .add_in_bulk(sums, wholes.iter().map(|&whole| i128::from(whole) * i128::from(whole))),
                }
            }
            (Kind::Sum, State::Exact(sums)) => {
                rows.add_exactly(sums, |sum, word| sum.add_double(as_double(word)))
            }
            (_, State::Exact(sums)) if are_doubles => {
                rows.add_exactly(sums, |sum, word| sum.add_double_square(as_double(word)));
            }
            (_, State::Exact(sums)) => {
                rows.add_exactly(sums, |sum, word| sum.add_wide(i128::from(word).pow(2), 0))
            }
            (kind, State::Least(least)) if rows.groups.is_none() => {
                least[0]
                    .merge(span(&rows.values).map(|(lo, hi)| if kind == Kind::Max { !hi } else { lo }))?;
            }
            (kind, State::Least(least)) => {
                let complement = -i64::from(kind == Kind::Max);
                rows.fold(least, |least, word| {
                    *least = Some(least.unwrap_or(i64::MAX).min(word ^ complement))
                });
            }
            (_, State::Sketches(sketches)) if sketches.len() <= FEW_SKETCHES => {
                let groups = rows.groups.clone().unwrap_or_else(|| vec![0; rows.values.len()].into());
                HyperLogLog::add_to_few(sketches, &groups, &rows.values)
            }
            (_, State::Sketches(sketches)) => {
                rows.fold(sketches, |sketch, word| sketch.add(mix(word as u64)))
            }
            (_, State::Ranks(ranks)) => ranks.add(&rows.groups(), &rows.values),
            (Kind::Frequencies | Kind::Frequent, _) => self.tallier.add(&rows.groups(), &rows.values),
            (Kind::Distinct, _) => self.tallier.add_members(&rows.groups(), &rows.values, !ty.fits_word()),
            (Kind::LogBuckets, _) if are_doubles => {
                self.add_buckets(rows, |word| log_buckets::of_double(as_double(word)))
            }
            (Kind::LogBuckets, _) => self.add_buckets(rows, |word| log_buckets::of_integer(word as f64)),
            _ => return Err(Error::Mismatch),
        }
        Ok(())
    }

    fn add_weighted(&mut self, rows: &Rows<i64>, weights: &[i64]) -> Result<()> {
        if span(weights).is_some_and(|(least, _)| least < 0) {
            return Err(Error::Invalid("approx_top_k cannot take a negative weight".into()));
        }
        let total = Total::of(weights).sum() + i128::from(self.total_weight);
        self.total_weight = total.try_into().map_err(|_| Error::Overflow)?;
        self.tallier.add_weighted(
            &rows.groups(),
            &rows.values,
            &weights.iter().map(|&weight| weight as u64).collect::<Vec<_>>(),
        );
        Ok(())
    }

    fn add_wides(&mut self, rows: &Rows<i128>) -> Result<()> {
        match (self.kind, &mut self.state) {
            (Kind::Sum, State::Exact(sums)) => rows.add_exactly(sums, |sum, wide| sum.add_wide(wide, 0)),
            (Kind::Squares, State::Exact(sums)) => rows.add_exactly(sums, Exact::add_wide_square),
            (Kind::LogBuckets, _) => self.add_buckets(rows, |wide| log_buckets::of_integer(wide as f64)),
            _ => return Err(Error::Mismatch),
        }
        Ok(())
    }

    fn add_buckets<T: Copy + Default>(&mut self, rows: &Rows<T>, bucket: impl Fn(T) -> i64) {
        self.tallier.add(&rows.groups(), &rows.values.iter().map(|&value| bucket(value)).collect::<Vec<_>>());
    }

    /// The groups that have had a value, in order, if it counts them.
    pub(super) fn occupied(&self) -> Option<Vec<u32>> {
        match &self.state {
            State::Counts(counts) => Some(indices(counts, |count| count > 0)),
            State::Running(sums) => Some(sums.occupied()),
            State::Totals(totals) => Some(indices(totals, |total| total.count > 0)),
            _ => None,
        }
    }

    /// Keeps these of `len` groups, which are in order, and numbers them anew. Its states must be small.
    pub(super) fn keep(&mut self, groups: &[u32], len: usize) {
        self.state.resize(len);
        match &mut self.state {
            State::Running(sums) => sums.keep(groups),
            state => *state = state.take(groups, len),
        }
        self.groups = groups.len();
    }

    /// With the sketch that [`Self::finish`] will make, since nothing can refuse that.
    pub fn bytes(&self) -> usize {
        let to_come = match self.kind {
            Kind::Frequent => Frequent::most_bytes(self.tallier.distinct(), self.groups),
            _ => 0,
        };
        self.state.bytes() + self.tallier.bytes() + self.hopefuls.bytes() + to_come
    }

    /// See [`Grouper::bytes_to_come`](crate::Grouper::bytes_to_come).
    pub fn bytes_to_come(&self, rows: usize) -> usize {
        self.tallier.interner.bytes_to_come(rows)
    }

    /// The part of [`Self::bytes`] that is strings. It takes no time to tell.
    pub fn text_bytes(&self) -> usize {
        self.extreme_bytes + self.tallier.interner.heap.bytes()
    }

    pub fn finish(mut self, groups: usize) -> States {
        self.state.resize(groups);
        match &mut self.state {
            State::Tally(tally) => *tally = self.tallier.finish(),
            State::Frequent(sketch) => **sketch = Frequent::new(&self.tallier.finish(), groups),
            State::Exact(sums) => sums.iter_mut().for_each(Exact::carry),
            State::Numerics(sums) => sums.iter_mut().for_each(NumericSum::carry),
            _ => {}
        }
        self.state.shrink_to_fit();
        States(self.state)
    }
}

fn count(state: &mut State, rows: usize, nulls: Option<&NullBuffer>, groups: Option<&[u32]>) -> Result<()> {
    let State::Counts(counts) = state else { return Err(Error::Mismatch) };
    match groups {
        None => counts[0] += (rows - nulls.map_or(0, NullBuffer::null_count)) as u64,
        Some(groups) => add_counts(counts, &squeeze(groups, nulls)),
    }
    Ok(())
}

fn add_numerics(
    sums: &mut [NumericSum],
    values: &ArrayRef,
    groups: Option<&[u32]>,
    squares: bool,
) -> Result<()> {
    let numerics = Numerics::new(values)?;
    for row in 0..values.len() {
        let sum = &mut sums[groups.map_or(0, |groups| groups[row] as usize)];
        if let Some((digits, scale)) = numerics.parts(row).filter(|(digits, _)| *digits != i128::MIN) {
            sum.add_short(digits, scale, squares);
        } else if let Some(value) = numerics.get(row)? {
            sum.add(&if squares { value.times(&value)? } else { value });
        }
    }
    Ok(())
}

fn add_products(sums: &mut [Exact], firsts: Rows<i64>, seconds: &[i64]) {
    let others = Rows::new(seconds, None, None);
    if let (Some(a), Some(b)) = (firsts.as_wholes(true, sums.len()), others.as_wholes(true, sums.len())) {
        return firsts.add_in_bulk(sums, a.iter().zip(&*b).map(|(&a, &b)| i128::from(a) * i128::from(b)));
    }
    let pair = |(&a, &b): (&i64, &i64)| (double(flip(a)), double(flip(b)));
    let pairs = Rows { values: firsts.values.iter().zip(seconds).map(pair).collect(), groups: firsts.groups };
    pairs.add_exactly(sums, |sum, (a, b)| sum.add_product(a, b));
}

fn offer_text(extreme: &mut Extreme, all_bytes: &mut usize, text: &[u8], greatest: bool) {
    let others = *all_bytes - extreme.extra_bytes();
    extreme.offer(text, greatest);
    *all_bytes = others + extreme.extra_bytes();
}

fn offer(
    extremes: &mut [Extreme],
    text_bytes: &mut usize,
    source: Source,
    groups: Option<&[u32]>,
    greatest: bool,
) -> Result<()> {
    let (codes, values) = match source {
        Source::Plain(values) => ((0..values.len() as u32).collect(), values),
        Source::Coded { codes, dictionary } => (codes.values().clone(), dictionary),
    };
    let rows = Rows::new(&codes, None, groups);
    let is_valid = |code: u32| values.is_valid(code as usize);
    if let Some(texts) = values.as_string_opt::<i32>() {
        rows.fold(extremes, |extreme, code| {
            if is_valid(code) {
                offer_text(extreme, text_bytes, texts.value(code as usize).as_bytes(), greatest);
            }
        });
    } else {
        let wides = wides(&values)?;
        rows.fold(extremes, |extreme, code| {
            if is_valid(code) {
                extreme.offer(&sortable(wides.value(code as usize)), greatest);
            }
        });
    }
    Ok(())
}
