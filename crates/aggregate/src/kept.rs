//! The finished groups that the root keeps, of all those that pass through it.
//!
//! A group is complete in its page, so one that fails the `HAVING`, or is behind `limit` others, can be dropped at once.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::{FilterBuilder, SortOptions, concat, take_arrays};
use arrow::row::{RowConverter, SortField};

use crate::expr::comparable;
use crate::{Error, Result, Top, Wanted};

/// Formulas may make long strings, so they are computed for only so many groups before the worst are dropped.
const AT_ONCE: usize = 2048;

/// How many rows, and their columns.
type Rows = (usize, Vec<ArrayRef>);

#[derive(Default)]
pub(crate) struct Kept {
    wanted: Wanted,
    /// With the formulas' columns last.
    parts: Vec<Rows>,
}

impl Kept {
    pub fn new(wanted: Wanted) -> Self {
        Self { wanted, parts: Vec::new() }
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
            let some = take_arrays(&columns, &some, None)?;
            let formulas = self.wanted.formulas.iter().map(|formula| formula.evaluate(&some, len));
            let formulas = formulas.collect::<Result<_>>()?;
            self.push((len, [some, formulas].concat()))?;
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.parts.iter().flat_map(|(_, columns)| columns).map(Array::get_buffer_memory_size).sum()
    }

    /// The keys and the aggregates.
    pub fn finish(mut self) -> Result<Rows> {
        self.prune()?;
        let (rows, mut columns) = join(self.parts)?;
        columns.truncate(columns.len().saturating_sub(self.wanted.formulas.len()));
        Ok((rows, columns))
    }

    fn passing(&self, (rows, columns): Rows) -> Result<Rows> {
        let Some(having) = &self.wanted.having else { return Ok((rows, columns)) };
        let passed = having.evaluate(&columns, rows)?;
        let passed = FilterBuilder::new(passed.as_boolean_opt().ok_or(Error::Mismatch)?).optimize().build();
        Ok((passed.count(), columns.iter().map(|column| passed.filter(column)).collect::<Result<_, _>>()?))
    }

    /// Pruning reads all that is kept, so it waits until there is an eighth more than the last time.
    fn push(&mut self, part: Rows) -> Result<()> {
        self.parts.push(part);
        let added: usize = self.parts[1..].iter().map(|(rows, _)| rows).sum();
        if added == 0 || added >= self.parts[0].0 / 8 { self.prune() } else { Ok(()) }
    }

    fn prune(&mut self) -> Result<()> {
        if let Some(top) = &self.wanted.top {
            self.parts = vec![top.keep(join(std::mem::take(&mut self.parts))?)?];
        }
        Ok(())
    }
}

fn join(mut pages: Vec<Rows>) -> Result<Rows> {
    let mut columns = Vec::new();
    while pages.first().is_some_and(|(_, columns)| !columns.is_empty()) {
        let parts: Vec<ArrayRef> = pages.iter_mut().map(|(_, columns)| columns.remove(0)).collect();
        columns.push(concat(&parts.iter().map(|part| &**part).collect::<Vec<_>>())?);
    }
    Ok((pages.iter().map(|(rows, _)| rows).sum(), columns))
}

impl Top {
    fn keep(&self, (rows, columns): Rows) -> Result<Rows> {
        if rows <= self.limit || (self.order.is_empty() && self.with_ties) {
            return Ok((rows, columns));
        }
        let mut kept: Vec<u32> = (0..rows as u32).collect();
        let mut len = self.limit;
        if self.limit > 0 && !self.order.is_empty() {
            let (mut fields, mut keys) = (Vec::new(), Vec::new());
            for sort in &self.order {
                let key = comparable(columns.get(sort.column).ok_or(Error::Mismatch)?)?;
                let options = SortOptions { descending: sort.descending, nulls_first: sort.nulls_first };
                fields.push(SortField::new_with_options(key.data_type().clone(), options));
                keys.push(key);
            }
            let keys = RowConverter::new(fields)?.convert_columns(&keys)?;
            let last = *kept.select_nth_unstable_by_key(self.limit - 1, |&row| keys.row(row as usize)).1;
            if self.with_ties {
                kept.retain(|&row| keys.row(row as usize) <= keys.row(last as usize));
                len = kept.len();
            }
        }
        kept.truncate(len);
        Ok((len, take_arrays(&columns, &UInt32Array::from(kept), None)?))
    }
}
