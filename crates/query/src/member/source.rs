//! Some columns of one slice, as the batches that expressions read.

use std::cell::OnceCell;
use std::sync::Arc;

use aggregate::{Batch, Between, Input, Predicate, Sieve};
use expr::{Expr, Node, Op};
use layout::{ColumnId, Directory, HOUR, MINUTE, Table, Type};
use pack::Selection;
use rebuild::{Opened, SliceData};

use super::hours;
use super::pace::Pace;
use crate::error::Failure;
use crate::memory::UNWEIGHED_VALUES;

/// A whole stripe's vectors would push the table of groups out of the cache.
const BATCH_ROWS: usize = 4096;
/// A test that is worked out for each value gets more rows, and more still if it has many labels to try each time.
const TESTED_ROWS: usize = 16_384;
const ROWS_TO_A_LABEL: usize = 256;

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
        let is_long = rows.count() >= BATCH_ROWS;
        let of_heap = || {
            is_long
                .then(|| test.of_heap.get_or_init(|| Predicate::sieve_of_heap(test.expr, &self.table)))?
                .as_ref()
        };
        if let Some(Sieve { column, tags }) = test.sieve.as_ref().or_else(of_heap) {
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
        if let Some((time, trial)) = test.by_hour.as_ref().filter(|_| is_long) {
            let before = rows.count();
            passed = hours::settle(trial, *time, &*self.data.directory(stripe)?, rows);
            self.pace.go_on(stripe, before - rows.count())?;
        }
        let columns = self.open(stripe, rows, &test.columns)?;
        rows.narrow_in_parts(test.rows_at_once, |part| {
            Ok::<_, Failure>(test.predicate.test(&self.batch(stripe, part, &columns)?)?)
        })?;
        passed.iter().for_each(|passed| rows.or(passed));
        Ok(())
    }

    pub fn compile<'e>(&self, test: &'e Expr) -> Result<Compiled<'e>, Failure> {
        let predicate = Predicate::new(test, &self.table)?;
        let (columns, schema) = (predicate.columns().to_vec(), &self.table.schema);
        let may_lack_a_number =
            |&id: &ColumnId| schema.column(id).nullable && schema.column(id).ty.is_integer_like();
        let present = tested_for_a_value(test).filter(may_lack_a_number);
        let range =
            Between::of_test(test).or(present.map(|column| Between { column, lo: i64::MIN, hi: i64::MAX }));
        let range = range.filter(|range| self.columns.contains(&range.column));
        // A test of one column, or of strings, may be worked out once for each value in what it is shown.
        let is_by_row = columns.len() > 1 && columns.iter().all(|&id| schema.column(id).ty != Type::Varchar);
        let labels = columns.iter().map(|&id| self.table.labels.of(id).len()).max().unwrap_or(0);
        let rows_at_once = if is_by_row { BATCH_ROWS } else { TESTED_ROWS.max(labels * ROWS_TO_A_LABEL) };
        let by_hour = schema.time().filter(|&time| columns == [time] && test.time_grain(time) == Some(HOUR));
        let by_hour =
            by_hour.map(|time| Predicate::new(test, &self.table).map(|it| (time, it))).transpose()?;
        Ok(Compiled {
            expr: test,
            range,
            sieve: predicate.sieve(),
            of_heap: OnceCell::new(),
            by_hour,
            columns,
            rows_at_once,
            predicate,
        })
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
            None => Ok((*id, hours_of(&*self.data.directory(stripe)?, rows))),
        };
        Ok(Batch { rows: rows.count(), columns: columns.iter().map(input).collect::<Result<_, Failure>>()? })
    }
}

/// A test, ready for any stripe.
pub(crate) struct Compiled<'e> {
    expr: &'e Expr,
    predicate: Predicate,
    /// If that is all of it. Only a `FILTER` or an `IS NOT NULL` is ever so, since a job has its ranges apart.
    range: Option<Between>,
    sieve: Option<Sieve>,
    /// For a test with no other sieve. It takes a trial, which only a long scan repays.
    of_heap: OnceCell<Option<Sieve>>,
    /// The time column, if the test reads only the hour of that, and a predicate for hours that no row may have.
    by_hour: Option<(ColumnId, Predicate)>,
    columns: Vec<ColumnId>,
    rows_at_once: usize,
}

/// The column, if the test is that it is not NULL.
fn tested_for_a_value(test: &Expr) -> Option<ColumnId> {
    let (Node::Apply(Op::Not, _), [is_null]) = (&test.node, test.operands()) else { return None };
    let (Node::Apply(Op::IsNull, _), [value]) = (&is_null.node, is_null.operands()) else { return None };
    value.as_column()
}

/// The time column as the directory knows it: the hour of each selected row's zone.
fn hours_of(directory: &Directory, rows: &Selection) -> Input {
    let (values, ends) = directory.runs_by_start(rows, HOUR / MINUTE);
    Input::Runs { values, ends }
}
