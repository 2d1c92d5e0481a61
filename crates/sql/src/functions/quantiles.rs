//! The quantiles of all of an aggregate's groups in one list, so that a row costs a copy and a few comparisons.

use std::sync::Arc;

use aggregate::Function;
use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Float64Array, ListArray, UInt32Array, make_comparator,
    new_empty_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, and, cast, concat, filter, is_not_null, take};
use arrow::datatypes::{DataType, Field, Float64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use expr::holds;

pub(super) struct Quantiles {
    function: Function,
    ty: DataType,
    /// The values that count, and each one's group.
    runs: Vec<ArrayRef>,
    groups: Vec<u32>,
    len: usize,
    bytes: usize,
}

/// The values of some groups.
struct Emitted {
    values: ArrayRef,
    /// Places in `values`, by group.
    order: Vec<u32>,
    counts: Vec<usize>,
}

impl Quantiles {
    pub fn serves(function: Function) -> bool {
        matches!(
            function,
            Function::QuantileDisc(_) | Function::ApproxQuantile(_) | Function::PercentileCont(_)
        )
    }

    pub fn new(function: Function, ty: DataType) -> Self {
        Self { function, ty, runs: Vec::new(), groups: Vec::new(), len: 0, bytes: 0 }
    }

    fn add(
        &mut self,
        values: &ArrayRef,
        counts: &BooleanArray,
        group_of: impl Fn(usize) -> usize,
    ) -> Result<()> {
        let run = cast(&filter(values, counts)?, &self.ty)?;
        self.bytes += run.to_data().get_slice_memory_size()?;
        self.runs.push(run);
        self.groups.extend(holds(counts).set_indices().map(|row| group_of(row) as u32));
        Ok(())
    }

    fn emit(&mut self, which: EmitTo) -> Result<Emitted> {
        let len = if let EmitTo::First(len) = which { len } else { self.len };
        let rest = Self { len: self.len - len, ..Self::new(self.function, self.ty.clone()) };
        let Self { runs, groups, .. } = std::mem::replace(self, rest);
        let values = match runs.is_empty() {
            true => new_empty_array(&self.ty),
            false => concat(&Vec::from_iter(runs.iter().map(Arc::as_ref)))?,
        };
        drop(runs);
        if self.len > 0 {
            let stays = groups.iter().map(|&group| Some(group as usize >= len)).collect();
            self.add(&values, &stays, |row| groups[row] as usize - len)?;
        }
        let leaving = || (0..).zip(&groups).filter(|&(_, &group)| (group as usize) < len);
        let mut counts = vec![0; len];
        leaving().for_each(|(_, &group)| counts[group as usize] += 1);
        let mut next =
            Vec::from_iter(counts.iter().scan(0, |end, count| Some(std::mem::replace(end, *end + count))));
        let mut order = vec![0; counts.iter().sum()];
        for (place, &group) in leaving() {
            order[next[group as usize]] = place;
            next[group as usize] += 1;
        }
        Ok(Emitted { values, order, counts })
    }
}

impl Emitted {
    /// Each group's value of the `rank`, from 1, that goes with its count.
    fn ranked(&mut self, rank: impl Fn(u64) -> Option<u64>) -> Result<ArrayRef> {
        let compare = make_comparator(&self.values, &self.values, SortOptions::default())?;
        let mut rest = &mut self.order[..];
        let pick = |&count: &usize| {
            let (places, rank) = (rest.split_off_mut(..count)?, rank(count as u64)? as usize);
            Some(*places.select_nth_unstable_by(rank - 1, |&a, &b| compare(a as usize, b as usize)).1)
        };
        Ok(take(&self.values, &self.counts.iter().map(pick).collect::<UInt32Array>(), None)?)
    }
}

impl GroupsAccumulator for Quantiles {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        only: Option<&BooleanArray>,
        len: usize,
    ) -> Result<()> {
        let present = is_not_null(&values[0])?;
        self.len = len;
        self.add(&values[0], &only.map(|only| and(&present, only)).unwrap_or(Ok(present))?, |row| groups[row])
    }

    fn evaluate(&mut self, which: EmitTo) -> Result<ArrayRef> {
        let mut emitted = self.emit(which)?;
        let percentile = match self.function {
            Function::QuantileDisc(q) | Function::ApproxQuantile(q) => {
                return emitted.ranked(|count| q.rank(count));
            }
            Function::PercentileCont(percentile) => percentile,
            _ => unreachable!("it serves no other"),
        };
        let mut neighbour = |which: usize| emitted.ranked(|count| Some(percentile.neighbours(count)?[which]));
        let neighbours = [neighbour(0)?, neighbour(1)?];
        let between = |(group, &count): (usize, &usize)| {
            let value = |values: &ArrayRef| values.as_primitive::<Float64Type>().value(group);
            (count > 0).then(|| percentile.interpolate(count as u64, neighbours.each_ref().map(value)))
        };
        Ok(Arc::new(emitted.counts.iter().enumerate().map(between).collect::<Float64Array>()))
    }

    fn state(&mut self, which: EmitTo) -> Result<Vec<ArrayRef>> {
        let Emitted { values, order, counts } = self.emit(which)?;
        let (item, values) =
            (Field::new_list_field(self.ty.clone(), true), take(&values, &UInt32Array::from(order), None)?);
        Ok(vec![Arc::new(ListArray::try_new(item.into(), OffsetBuffer::from_lengths(counts), values, None)?)])
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], len: usize) -> Result<()> {
        let lists = states[0].as_list::<i32>();
        let repeated = lists
            .offsets()
            .lengths()
            .zip(groups)
            .flat_map(|(count, &group)| std::iter::repeat_n(group, count));
        let groups = Vec::from_iter(repeated);
        self.update_batch(
            &[lists.values().slice(lists.offsets()[0] as usize, groups.len())],
            &groups,
            None,
            len,
        )
    }

    fn convert_to_state(&self, values: &[ArrayRef], only: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut each, rows) = (Self::new(self.function, self.ty.clone()), values[0].len());
        each.update_batch(values, &Vec::from_iter(0..rows), only, rows)?;
        each.state(EmitTo::All)
    }

    fn size(&self) -> usize {
        self.bytes + size_of::<u32>() * self.groups.capacity() + 2 * size_of::<usize>() * self.len
    }
}
