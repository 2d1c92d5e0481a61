//! The finished groups that the root keeps, of all those that pass through it.
//!
//! A group is complete in its page, so one that fails the `HAVING`, or is behind `limit` others, can be dropped at once.
//!
//! Groups come in an order that depends on which peers answered first. So their keys decide among those that tie, and
//! they leave sorted. All that is computed from them is then the same at each asking of a snapshot.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::{
    FilterBuilder, LexicographicalComparator, SortColumn, SortOptions, concat, lexsort_to_indices, take,
    take_arrays,
};
use arrow::datatypes::DataType;
use expr::{checkpoint, compact, comparable};
use itertools::Itertools;

use crate::{Error, Result, Sort, Top, Wanted};

/// Formulas may make long strings, so they are computed for only so many groups before the worst are dropped.
const AT_ONCE: usize = 2048;

const MERGED_AT_ONCE: usize = 1 << 16;

/// How many rows, and their columns.
type Rows = (usize, Vec<ArrayRef>);

#[derive(Default)]
pub struct Kept {
    wanted: Wanted,
    /// How many of the columns are keys.
    keys: usize,
    /// How many of the last columns are only carried along, and have no number in `wanted`.
    carried: usize,
    /// With the formulas' columns just before those.
    parts: Vec<Rows>,
}

impl Kept {
    pub fn new(wanted: Wanted, keys: usize, carried: usize) -> Self {
        Self { wanted, keys, carried, parts: Vec::new() }
    }

    /// Whether [`Kept::add`] evaluates expressions.
    pub fn evaluates(&self) -> bool {
        self.wanted.having.is_some() || !self.wanted.formulas.is_empty()
    }

    pub fn add(&mut self, page: Rows) -> Result<()> {
        let (rows, columns) = self.passing(page)?;
        if self.wanted.formulas.is_empty() {
            return self.push((rows, columns));
        }
        // Even an empty page tells the columns' types.
        for first in (0..rows.max(1)).step_by(AT_ONCE) {
            let len = AT_ONCE.min(rows - first);
            let some = UInt32Array::from_iter_values(first as u32..(first + len) as u32);
            let mut some = take_arrays(&columns, &some, None)?;
            let carried = some.split_off(some.len() - self.carried);
            let formulas = self.wanted.formulas.iter().map(|formula| formula.evaluate(&some, len));
            let formulas = formulas.collect::<Result<_>>()?;
            self.push((len, [some, formulas, carried].concat()))?;
        }
        Ok(())
    }

    pub fn rows(&self) -> usize {
        self.parts.iter().map(|(rows, _)| rows).sum()
    }

    pub fn bytes(&self) -> usize {
        self.parts.iter().flat_map(|(_, columns)| columns).map(Array::get_buffer_memory_size).sum()
    }

    /// How many bytes it will keep at least for each further group that passes.
    pub(crate) fn least_growth(&self) -> usize {
        let columns =
            self.parts.first().filter(|_| self.wanted.top.is_none()).into_iter().flat_map(|part| &part.1);
        let width =
            |ty: &DataType| ty.primitive_width().unwrap_or(if ty.is_string() { size_of::<i32>() } else { 0 });
        columns.map(|column| width(column.data_type())).sum()
    }

    /// The keys, the aggregates and the carried columns, in the wanted order and then in that of the keys.
    pub fn finish(mut self) -> Result<Rows> {
        self.prune()?;
        let (rows, mut columns) = join(self.parts)?;
        let order = self.wanted.top.as_ref().map_or(&[][..], |top| &top.order);
        let sorted = match self.keys > 0 && rows > 0 {
            true => Some(lexsort_to_indices(&sort_columns(&columns, order, self.keys)?, None)?),
            false => None,
        };
        let end = columns.len().saturating_sub(self.carried);
        columns.drain(end.saturating_sub(self.wanted.formulas.len())..end);
        if let Some(sorted) = sorted {
            // One at a time, so that only one is here twice.
            for column in &mut columns {
                *column = take(column, &sorted, None)?;
            }
        }
        Ok((rows, columns))
    }

    fn passing(&self, (rows, columns): Rows) -> Result<Rows> {
        let Some(having) = &self.wanted.having else { return Ok((rows, columns)) };
        let passed = having.evaluate(&columns, rows)?;
        let passed = FilterBuilder::new(passed.as_boolean_opt().ok_or(Error::Mismatch)?).optimize().build();
        Ok((passed.count(), columns.iter().map(|column| passed.filter(column)).collect::<Result<_, _>>()?))
    }

    /// Pruning reads all that is kept, so it waits until there is an eighth more than the last time.
    fn push(&mut self, (rows, columns): Rows) -> Result<()> {
        self.parts.push((rows, columns.iter().map(compact).collect()));
        let added: usize = self.parts[1..].iter().map(|(rows, _)| rows).sum();
        if added == 0 || added >= self.parts[0].0 / 8 { self.prune() } else { Ok(()) }
    }

    fn prune(&mut self) -> Result<()> {
        if let Some(top) = &self.wanted.top {
            self.parts = vec![top.keep(join(std::mem::take(&mut self.parts))?, self.keys)?];
        }
        Ok(())
    }
}

/// Rows that are in the order of their first `keys` columns within each part, in that order throughout. They are here twice at
/// most, while a sort of narrow rows takes several times their size.
pub fn merge_sorted(parts: Vec<Rows>, keys: usize) -> Result<Rows> {
    if parts.len() <= 1 {
        return join(parts);
    }
    let bytes = parts.iter().flat_map(|(_, columns)| columns).map(Array::get_buffer_memory_size).sum();
    let ends = parts.iter().scan(0, |end, (rows, _)| Some(std::mem::replace(end, *end + rows)..*end));
    let runs = Vec::from_iter(ends);
    checkpoint(bytes)?;
    let (_, columns) = join(parts)?;
    checkpoint(bytes)?;
    let order = LexicographicalComparator::try_new(&sort_columns(&columns, &[], keys)?)?;
    let places = runs.into_iter().kmerge_by(move |&a, &b| order.compare(a, b).is_lt());
    let mut merged = Vec::new();
    for some in &places.chunks(MERGED_AT_ONCE) {
        checkpoint(0)?;
        let some = UInt32Array::from_iter_values(some.map(|row| row as u32).collect_vec());
        merged.push((some.len(), take_arrays(&columns, &some, None)?));
    }
    drop(columns);
    join(merged)
}

pub(crate) fn join(mut pages: Vec<Rows>) -> Result<Rows> {
    let mut columns = Vec::new();
    while pages.first().is_some_and(|(_, columns)| !columns.is_empty()) {
        let parts: Vec<ArrayRef> = pages.iter_mut().map(|(_, columns)| columns.remove(0)).collect();
        columns.push(concat(&parts.iter().map(|part| &**part).collect::<Vec<_>>())?);
    }
    Ok((pages.iter().map(|(rows, _)| rows).sum(), columns))
}

/// What to compare groups by: the columns of `order`, and then the first `keys` columns.
fn sort_columns(columns: &[ArrayRef], order: &[Sort], keys: usize) -> Result<Vec<SortColumn>> {
    let by_key = (0..keys).map(|column| Sort { column, descending: false, nulls_first: false });
    let sort_column = |Sort { column, descending, nulls_first }| {
        let values = comparable(columns.get(column).ok_or(Error::Mismatch)?)?;
        Ok(SortColumn { values, options: Some(SortOptions { descending, nulls_first }) })
    };
    // Last, `-0` comes before `0`.
    let doubles = columns.iter().take(keys).filter(|column| column.data_type().is_floating());
    let by_bits = doubles.map(|column| Ok(SortColumn { values: column.clone(), options: None }));
    order.iter().copied().chain(by_key).map(sort_column).chain(by_bits).collect()
}

impl Top {
    fn keep(&self, (rows, columns): Rows, keys: usize) -> Result<Rows> {
        if rows <= self.limit || (self.order.is_empty() && self.with_ties) {
            return Ok((rows, columns));
        }
        let mut kept: Vec<u32> = (0..rows as u32).collect();
        let mut len = self.limit;
        if self.limit > 0 {
            let order = sort_columns(&columns, &self.order, if self.with_ties { 0 } else { keys })?;
            let order = LexicographicalComparator::try_new(&order)?;
            let compare = |a: &u32, b: &u32| order.compare(*a as usize, *b as usize);
            let last = *kept.select_nth_unstable_by(self.limit - 1, compare).1;
            if self.with_ties {
                kept.retain(|row| compare(row, &last).is_le());
                len = kept.len();
            }
        }
        kept.truncate(len);
        Ok((len, take_arrays(&columns, &UInt32Array::from(kept), None)?.iter().map(compact).collect()))
    }
}
