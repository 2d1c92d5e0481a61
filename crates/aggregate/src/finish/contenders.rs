//! Which groups' distinct values need be counted, if only groups that have many are wanted.
//!
//! A group has no more distinct values than rows, and a page tells its rows for next to nothing. So the values of a group
//! with too few rows never leave their tasks.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Int64Type;

use crate::kernel::words::indices;
use crate::state::State;
use crate::{Aggregation, Error, Function, Job, Kind, Measure, Partial, Result};

/// A top begins with so many groups for each that it wants, and so many more.
const FIRST_FOR_EACH: usize = 2;
const FIRST_BESIDES: usize = 8;
/// Each task is sent the list. More groups are asked for as a whole page.
const MOST_LISTED: usize = 1 << 14;

pub(crate) struct Contenders {
    /// The place of the count in the answer, and of the measure that counts the same rows.
    column: usize,
    rows: usize,
    /// A group with a lower count is not wanted.
    least: u64,
    /// How many are wanted, if it is a top; and the greatest counts so far.
    limit: Option<usize>,
    best: Vec<u64>,
}

impl Contenders {
    /// If the aggregation has any. Its `job` has their [measure](Self::measure).
    pub fn new(aggregation: &Aggregation, job: &Job) -> Option<Self> {
        let (contenders, measure) = Self::with_measure(aggregation)?;
        Some(Self { rows: job.measures.iter().position(|known| *known == measure)?, ..contenders })
    }

    /// What counts the rows whose distinct values are counted.
    pub fn measure(aggregation: &Aggregation) -> Option<Measure> {
        Self::with_measure(aggregation).map(|(_, measure)| measure)
    }

    fn with_measure(
        Aggregation { table, keys, aggregates, wanted, .. }: &Aggregation,
    ) -> Option<(Self, Measure)> {
        let count_at = |column: usize| {
            let aggregate = aggregates.get(column.checked_sub(keys.len())?)?;
            (aggregate.function == Function::CountDistinct && !keys.is_empty()).then_some(aggregate)
        };
        let (column, least, limit) = match (&wanted.having, &wanted.top) {
            (Some(having), _) => {
                let ranges = Job::of_rows(*table, std::slice::from_ref(having)).ranges.into_iter();
                let range =
                    ranges.filter(|it| it.lo > 1).find(|it| count_at(it.column.0.into()).is_some())?;
                (range.column.0.into(), range.lo as u64, None)
            }
            (None, Some(top)) if top.limit > 0 => {
                (top.order.first().filter(|sort| sort.descending)?.column, 0, Some(top.limit))
            }
            _ => return None,
        };
        let measure = Measure { kind: Kind::Count, argument: None, filter: count_at(column)?.filter.clone() };
        Some((Self { column, rows: 0, least, limit, best: Vec::new() }, measure))
    }

    /// The groups of a page to count first, to learn what a top takes. None if that is known, or there are few.
    pub fn likeliest(&self, page: &Partial) -> Result<Vec<u32>> {
        let (rows, unknown) = (self.rows_of(page)?, self.limit.filter(|&limit| self.best.len() < limit));
        let many = unknown.map(|limit| limit.saturating_mul(FIRST_FOR_EACH).saturating_add(FIRST_BESIDES));
        let Some(many) = many.filter(|&many| many < MOST_LISTED.min(rows.len() / 2)) else {
            return Ok(Vec::new());
        };
        let mut groups = Vec::from_iter(0..rows.len() as u32);
        groups.select_nth_unstable_by_key(many, |&group| !rows[group as usize]);
        groups.truncate(many);
        groups.sort_unstable();
        Ok(groups)
    }

    /// The groups of a page that may still be wanted, other than those `counted` already, which are in order.
    pub fn left(&self, page: &Partial, counted: &[u32]) -> Result<Vec<u32>> {
        let mut groups = indices(self.rows_of(page)?, |rows| rows >= self.least);
        groups.retain(|group| counted.binary_search(group).is_err());
        Ok(groups)
    }

    /// Whether so many groups of a page are better asked for by name.
    pub fn are_few(groups: usize, page: &Partial) -> bool {
        groups <= MOST_LISTED && groups < page.len()
    }

    /// Takes note of some finished groups.
    pub fn add(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let Some(limit) = self.limit else { return Ok(()) };
        let counts = columns[self.column].as_primitive_opt::<Int64Type>().ok_or(Error::Mismatch)?;
        self.best
            .extend(counts.values().iter().map(|&count| count as u64).filter(|&count| count >= self.least));
        if self.best.len() >= limit {
            self.least = *self.best.select_nth_unstable_by_key(limit - 1, |count| !count).1;
            self.best.truncate(limit);
        }
        Ok(())
    }

    fn rows_of<'p>(&self, page: &'p Partial) -> Result<&'p [u64]> {
        if let Some(State::Counts(rows)) = page.states.get(self.rows) {
            Ok(rows)
        } else {
            Err(Error::Mismatch)
        }
    }
}
