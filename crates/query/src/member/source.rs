//! Some columns of one slice, as the batches that expressions read.

use std::sync::Arc;

use aggregate::{Batch, Between, Input, Predicate, Sieve};
use expr::Expr;
use layout::{ColumnId, Directory, HOUR, MINUTE, Table, Type};
use pack::Selection;
use rebuild::{Opened, SliceData};

use super::pace::Pace;
use crate::error::Failure;
use crate::memory::UNWEIGHED_VALUES;

/// A whole stripe's vectors would push the table of groups out of the cache.
const BATCH_ROWS: usize = 4096;

pub(crate) struct Source {
    pub table: Arc<Table>,
    /// Any other column that is asked for is the time, for which the directory stands in.
    pub columns: Vec<ColumnId>,
    pub data: SliceData,
    pub pace: Pace,
}

/// `None` where the directory stands in.
type Columns<'a> = Vec<(ColumnId, Option<Opened<'a>>)>;

/// Each column that `expressions` read, once.
pub(crate) fn read_by<'e>(expressions: impl IntoIterator<Item = &'e Expr>) -> Vec<ColumnId> {
    let mut columns: Vec<ColumnId> = expressions.into_iter().flat_map(Expr::columns).collect();
    columns.sort_unstable();
    columns.dedup();
    columns
}

impl Source {
    /// Shows `visit` the `wanted` columns of some rows of a stripe, in order, a few thousand at a time. It
    /// computes all `keys` of a batch at once, so if those are many it gets fewer rows.
    pub fn batches(
        &self,
        stripe: usize,
        rows: &Selection,
        wanted: &[ColumnId],
        keys: usize,
        mut visit: impl FnMut(&Batch) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let columns = self.open(stripe, rows, wanted)?;
        rows.parts(BATCH_ROWS.min(UNWEIGHED_VALUES.div_ceil(keys.max(1))))
            .try_for_each(|part| visit(&self.batch(stripe, &part, &columns)?))
    }

    /// Deselects the rows of a stripe that fail a test. Its sieve judges those that it can while they are packed.
    pub fn retain(&self, stripe: usize, test: &Compiled, rows: &mut Selection) -> Result<(), Failure> {
        if let Some(Between { column, lo, hi }) = test.range {
            self.pace.go_on(stripe, rows.count())?;
            return Ok(self.data.retain_between(stripe, column, lo, hi, rows)?);
        }
        let mut passed = None;
        if let Some(Sieve { column, tags }) = &test.sieve {
            let before = rows.count();
            if let Some(on_heap) = self.data.retain_tags(stripe, *column, tags, rows)? {
                self.pace.go_on(stripe, before - on_heap.count())?;
                if on_heap.is_empty() {
                    return Ok(());
                }
                rows.and_not(&on_heap);
                passed = Some(std::mem::replace(rows, on_heap));
            }
        }
        let columns = self.open(stripe, rows, &test.columns)?;
        rows.narrow_in_parts(test.rows_at_once, |part| {
            Ok::<_, Failure>(test.predicate.test(&self.batch(stripe, part, &columns)?)?)
        })?;
        passed.iter().for_each(|passed| rows.or(passed));
        Ok(())
    }

    pub fn compile(&self, test: &Expr) -> Result<Compiled, Failure> {
        let predicate = Predicate::new(test, &self.table)?;
        let range = Between::of_test(test).filter(|range| self.columns.contains(&range.column));
        let (columns, schema) = (read_by([test]), &self.table.schema);
        // A test of one column, or of strings, may be worked out once for each value in what it is shown.
        let is_by_row = columns.len() > 1 && columns.iter().all(|&id| schema.column(id).ty != Type::Varchar);
        let rows_at_once = if is_by_row { BATCH_ROWS } else { pack::MAX_LEN };
        Ok(Compiled { range, sieve: predicate.sieve(), columns, rows_at_once, predicate })
    }

    fn open(&self, stripe: usize, rows: &Selection, wanted: &[ColumnId]) -> Result<Columns<'_>, Failure> {
        self.pace.go_on(stripe, rows.count())?;
        let open =
            |&id| Ok((id, self.columns.contains(&id).then(|| self.data.open(stripe, id, rows)).transpose()?));
        wanted.iter().map(open).collect()
    }

    fn batch(&self, stripe: usize, rows: &Selection, columns: &Columns) -> Result<Batch, Failure> {
        let input = |(id, opened): &(ColumnId, Option<Opened>)| match opened {
            Some(opened) => Ok((*id, Input::Values(opened.values(rows)?))),
            None => Ok((*id, hours(&*self.data.directory(stripe)?, rows))),
        };
        Ok(Batch { rows: rows.count(), columns: columns.iter().map(input).collect::<Result<_, Failure>>()? })
    }
}

/// A test, ready for any stripe.
pub(crate) struct Compiled {
    predicate: Predicate,
    /// If that is all of it. Only a `FILTER` is ever so, since a job has its ranges apart.
    range: Option<Between>,
    sieve: Option<Sieve>,
    columns: Vec<ColumnId>,
    rows_at_once: usize,
}

/// The time column as the directory knows it: the hour of each selected row's zone.
fn hours(directory: &Directory, rows: &Selection) -> Input {
    let (values, ends) = directory.runs_by_start(rows, HOUR / MINUTE);
    Input::Runs { values, ends }
}
