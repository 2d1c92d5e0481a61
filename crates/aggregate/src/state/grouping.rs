//! A task's keys and the measures that are taken beside them.
//!
//! Where the numbers go nowhere else, a lone key that is a small integer is its own number. A row then touches one cell
//! of each measure, and no index. Which keys occurred is read afterwards from a measure that counts every row, and the
//! groups are packed together. That also happens early, at the first key that does not fit: see journal/near-the-floor.md.

use std::sync::Arc;

use expr::Expr;
use layout::{ColumnId, Table, Values};

use super::{Accumulator, State, States};
use crate::kernel::group::Column;
use crate::{Batch, Grouper, Input, Keys, Kind, Measure, Result};

/// Of all measures together. A sum's take 8 MiB.
const MOST_CELLS: usize = 1 << 20;
/// So many cells may be cleared and read for each row, before an index is cheaper.
const CELLS_PER_ROW: usize = 4;

pub struct Grouping {
    grouper: Grouper,
    own: Option<OwnNumbers>,
    /// To be updated with each batch, under the numbers that it was given.
    pub accumulators: Vec<Accumulator>,
}

struct OwnNumbers {
    column: ColumnId,
    /// Above every key so far, and never above `most`.
    len: usize,
    most: usize,
    /// The place of a measure that counts every row.
    witness: usize,
}

impl Grouping {
    /// `grouper` has numbered nothing yet.
    pub fn new(grouper: Grouper, measures: &[Measure], table: &Arc<Table>) -> Result<Self> {
        let accumulators = measures.iter().map(|measure| Accumulator::new(measure, table));
        Ok(Self { grouper, own: None, accumulators: accumulators.collect::<Result<_>>()? })
    }

    /// For about so many `rows`, whose numbers are used only to update the accumulators, batch by batch.
    pub fn by_itself(self, keys: &[Expr], measures: &[Measure], table: &Table, rows: usize) -> Self {
        Self { own: OwnNumbers::new(keys, measures, table, rows), ..self }
    }

    /// Appends each row's group number, which is below [`Self::groups`].
    pub fn number(&mut self, batch: &Batch, numbers: &mut Vec<u32>) -> Result<()> {
        if let Some(own) = &mut self.own
            && own.number(batch, numbers)?
        {
            return Ok(());
        }
        if let Some(words) = self.pack_groups() {
            self.grouper.begin_with(&words);
        }
        self.grouper.number(batch, numbers)
    }

    pub fn groups(&self) -> usize {
        self.own.as_ref().map_or(self.grouper.len(), |own| own.len)
    }

    pub fn grouper(&self) -> &Grouper {
        &self.grouper
    }

    pub fn bytes(&self) -> usize {
        self.grouper.bytes() + self.accumulators.iter().map(Accumulator::bytes).sum::<usize>()
    }

    pub fn finish(mut self) -> Result<(Keys, Vec<States>)> {
        let keys = match self.pack_groups() {
            Some(words) => Keys::new(words.len(), vec![Column { words, ..Column::default() }]),
            None => self.grouper.finish()?,
        };
        let states = self.accumulators.into_iter().map(|each| each.finish(keys.len())).collect();
        Ok((keys, states))
    }

    /// Ends the use of own numbers, if they are in use, and returns the keys that occurred.
    fn pack_groups(&mut self) -> Option<Vec<i64>> {
        let own = self.own.take()?;
        let groups = self.accumulators[own.witness].occupied().expect("a witness counts");
        self.accumulators.iter_mut().for_each(|accumulator| accumulator.keep(&groups, own.len));
        Some(groups.into_iter().map(i64::from).collect())
    }
}

impl OwnNumbers {
    fn new(keys: &[Expr], measures: &[Measure], table: &Table, rows: usize) -> Option<Self> {
        let [key] = keys else { return None };
        let is_never_null = |argument: &Expr| {
            let column = argument.unwidened().as_column();
            column.and_then(|id| table.schema.columns().get(usize::from(id.0))).is_some_and(|it| !it.nullable)
        };
        let counts_every_row = |measure: &Measure| {
            (measure.kind == Kind::Count || measure.is_integer_sum())
                && measure.filter.is_none()
                && measure.argument.as_ref().is_none_or(is_never_null)
        };
        let is_small = |measure: &Measure| {
            matches!(State::new(measure, 0), State::Counts(_) | State::Totals(_) | State::Least(_))
        };
        let witness = measures.iter().position(counts_every_row)?;
        let column = key.as_column().filter(|_| key.ty.is_integer() && measures.iter().all(is_small))?;
        let most = rows.saturating_mul(CELLS_PER_ROW).min(MOST_CELLS) / measures.len();
        Some(Self { column, len: 0, most, witness })
    }

    /// Says whether every key could be its own number. If not, nothing is appended.
    fn number(&mut self, batch: &Batch, numbers: &mut Vec<u32>) -> Result<bool> {
        let Input::Values(Values::Words { values, nulls: None }) = batch.input(self.column)? else {
            return Ok(false);
        };
        let start = numbers.len();
        numbers.extend(values.iter().map(|&value| value as u32));
        let len =
            numbers[start..].iter().copied().reduce(u32::max).map_or(0, |greatest| greatest as usize + 1);
        let fits = len <= self.most && values.iter().fold(0, |bits, value| bits | value) >> 32 == 0;
        match fits {
            true => self.len = self.len.max(len),
            false => numbers.truncate(start),
        }
        Ok(fits)
    }
}
