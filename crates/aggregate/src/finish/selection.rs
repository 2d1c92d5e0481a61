//! Finds the value of some rank in each group, among values that have no words to make histograms of.
//!
//! All distinct values pass through the root, which keeps only the first few megabytes, as *pivots*. The others are counted in
//! the gaps between those. If a rank lies in a gap, the values pass once more, and only that gap's are looked at. They come in
//! the order of their hashes, so pivots are a fair sample, and two passes do for a hundred million. Any order gives the same answer.

use arrow::array::ArrayRef;
use expr::ValueType;

use super::distinct::check_held;
use super::{Page, Recipe};
use crate::kernel::group::{Column, Heap};
use crate::state::{Ordered, Tally};
use crate::{Error, Result};

/// What one pass may keep.
const PIVOT_BYTES: usize = 24 << 20;
/// A group keeps only so many once others must be placed among them, so that they stay in the cache.
const MOST_SEARCHED: usize = 1024;

/// Names a value in [`Selection::heap`], as [`Ordered`] writes it.
type Name = i64;
/// No heap has it.
const NONE: Name = 0;

impl Recipe {
    /// The value of some `rank` in each group, given the group and how many values it has.
    pub(super) async fn select(
        &self,
        page: Page<'_>,
        rank: impl Fn(usize, u64) -> Option<u64>,
    ) -> Result<ArrayRef> {
        let mut selection = Selection::new(self.ty, page.partial.len(), PIVOT_BYTES);
        selection = self.fold_tallies(page, selection, Selection::add).await?;
        selection.aim(rank);
        loop {
            let bytes = selection.bytes + size_of_val(&selection.searches[..]);
            let narrow = move || selection.narrow().map(|()| selection);
            selection = page.compute(bytes, narrow).await?;
            if selection.is_done() {
                return page.compute(selection.heap.bytes(), move || selection.finish()).await;
            }
            selection = self.fold_tallies(page, selection, Selection::add).await?;
        }
    }
}

/// What is known of one group's answer.
#[derive(Clone, Copy)]
struct Search {
    /// It is strictly between these, or else it is both.
    bounds: [Name; 2],
    /// Its rank among the values between them, from 1. `None` once it is known.
    rank: Option<u64>,
    /// How many of those this pass has seen.
    seen: u64,
}

#[derive(Clone, Copy)]
struct Pivot {
    group: u32,
    value: Name,
    count: u64,
    /// How many values lie between it and the group's pivot before it.
    below: u64,
}

struct Selection {
    ty: ValueType,
    heap: Heap,
    searches: Vec<Search>,
    pivots: Vec<Pivot>,
    most_bytes: usize,
    /// What the pivots take.
    bytes: usize,
    /// They are in order, and no more are taken.
    is_closed: bool,
}

impl Selection {
    fn new(ty: ValueType, groups: usize, most_bytes: usize) -> Self {
        let searches = vec![Search { bounds: [NONE; 2], rank: Some(0), seen: 0 }; groups];
        Self {
            ty,
            heap: Heap::default(),
            searches,
            pivots: Vec::new(),
            most_bytes,
            bytes: 0,
            is_closed: false,
        }
    }

    fn add(&mut self, tally: Tally) -> Result<()> {
        let (written, numbers) = Ordered::of_distinct(&tally.values, self.ty)?;
        let mut names = vec![NONE; written.len()];
        for ((&group, number), count) in tally.groups.iter().zip(numbers).zip(tally.counts) {
            let value = written.get(!i64::from(number)).ok_or(Error::Mismatch)?;
            let search = self.searches.get_mut(group as usize).ok_or(Error::Mismatch)?;
            let [after, before] = search.bounds.map(|name| self.heap.get(name));
            if search.rank.is_none()
                || after.is_some_and(|it| value <= it)
                || before.is_some_and(|it| value >= it)
            {
                continue;
            }
            search.seen += count;
            if self.is_closed {
                self.place(group as u32, value, count);
                continue;
            }
            let name = &mut names[number as usize];
            if *name == NONE {
                *name = self.heap.push(value);
                self.bytes += value.len() + size_of::<u64>();
            }
            self.pivots.push(Pivot { group: group as u32, value: *name, count, below: 0 });
            self.bytes += size_of::<Pivot>();
            if self.bytes >= self.most_bytes {
                self.sort();
                self.thin();
            }
        }
        Ok(())
    }

    fn sort(&mut self) {
        if !std::mem::replace(&mut self.is_closed, true) {
            let key = |pivot: &Pivot| (pivot.group, self.heap.get(pivot.value));
            self.pivots.sort_unstable_by(|a, b| key(a).cmp(&key(b)));
            // A bound is strict, so it must have the count of all that equal it.
            self.pivots.dedup_by(|next, first| {
                let are_equal = key(next) == key(first);
                first.count += if are_equal { next.count } else { 0 };
                are_equal
            });
        }
    }

    fn thin(&mut self) {
        let runs = self.pivots.chunk_by(|a, b| a.group == b.group);
        let runs = runs.flat_map(|of_group| of_group.chunks(of_group.len().div_ceil(MOST_SEARCHED)));
        let last_of = |run: &[Pivot]| {
            let (last, others) = run.split_last()?;
            Some(Pivot { below: others.iter().map(|it| it.count).sum(), ..*last })
        };
        self.pivots = runs.filter_map(last_of).collect();
    }

    /// Values above a group's last pivot are in no gap's count.
    fn place(&mut self, group: u32, value: &[u8], count: u64) {
        let key = |pivot: &Pivot| (pivot.group, self.heap.get(pivot.value));
        let place = self.pivots.partition_point(|pivot| key(pivot) < (group, Some(value)));
        match self.pivots.get_mut(place).filter(|pivot| pivot.group == group) {
            Some(pivot) if key(pivot).1 == Some(value) => pivot.count += count,
            Some(pivot) => pivot.below += count,
            None => {}
        }
    }

    /// After the first pass.
    fn aim(&mut self, rank: impl Fn(usize, u64) -> Option<u64>) {
        for (group, search) in self.searches.iter_mut().enumerate() {
            search.rank = rank(group, search.seen);
        }
    }

    /// After each pass.
    fn narrow(&mut self) -> Result<()> {
        if self.searches.iter().any(|it| it.rank.is_some_and(|rank| !(1..=it.seen).contains(&rank))) {
            return Err(Error::Mismatch);
        }
        self.sort();
        for of_group in std::mem::take(&mut self.pivots).chunk_by(|a, b| a.group == b.group) {
            self.searches[of_group[0].group as usize].narrow(of_group);
        }
        let words = Vec::from_iter(self.searches.iter().flat_map(|search| search.bounds));
        let all = Vec::from_iter(0..words.len() as u32);
        let bounds = Column { words, nulls: Vec::new(), heap: std::mem::take(&mut self.heap) }.take(&all);
        for (search, &bounds) in self.searches.iter_mut().zip(bounds.words.as_chunks().0) {
            *search = Search { bounds, seen: 0, ..*search };
        }
        (self.heap, self.bytes, self.is_closed) = (bounds.heap, 0, false);
        // Each value is written twice.
        check_held(self.heap.bytes() / 2)
    }

    fn is_done(&self) -> bool {
        self.searches.iter().all(|search| search.rank.is_none())
    }

    fn finish(self) -> Result<ArrayRef> {
        let found = || self.searches.iter().map(|search| self.heap.get(search.bounds[0]));
        check_held(found().flatten().map(<[u8]>::len).sum::<usize>() / 2)?;
        Ordered::read(found(), self.ty)
    }
}

impl Search {
    fn narrow(&mut self, pivots: &[Pivot]) {
        for &Pivot { value, count, below, .. } in pivots {
            match self.rank {
                None => return,
                Some(rank) if rank <= below => {
                    self.bounds[1] = value;
                    return;
                }
                Some(rank) if rank <= below + count => (self.bounds, self.rank) = ([value; 2], None),
                Some(rank) => (self.bounds[0], self.rank) = (value, Some(rank - below - count)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;

    use super::*;

    /// Three groups, of which the last has no values, in pages of 700. Values recur, so pivots can be equal.
    #[test]
    fn every_rank_is_found_however_few_pivots_are_kept() {
        let entry =
            |at: u64| ((at % 5 / 4) as usize, format!("value number {}", at * 7919 % 2003), 1 + at % 3);
        let entries = Vec::from_iter((0..4000).map(entry));
        let page = |entries: &[(usize, String, u64)]| {
            let mut tally = Tally::default();
            for (group, text, count) in entries {
                let name = tally.values.heap.push(text.as_bytes());
                tally.push(*group as u32, name, *count);
            }
            tally
        };
        let sorted = [0, 1, 2].map(|group| {
            let of_group = entries.iter().filter(|it| it.0 == group);
            let mut all = Vec::from_iter(of_group.flat_map(|it| vec![it.1.as_str(); it.2 as usize]));
            all.sort_unstable();
            all
        });
        for (most_bytes, percent) in
            [1, 2000, 150_000, 1 << 30].into_iter().flat_map(|it| [0, 1, 50, 99, 100].map(|q| (it, q)))
        {
            let rank = |_, count: u64| (count > 0).then(|| (count * percent / 100).max(1));
            let mut selection = Selection::new(ValueType::Varchar, 3, most_bytes);
            for pass in 0.. {
                entries.chunks(700).for_each(|some| selection.add(page(some)).unwrap());
                if pass == 0 {
                    selection.aim(rank);
                }
                selection.narrow().unwrap();
                if selection.is_done() {
                    break;
                }
            }
            let expected = sorted.iter().map(|all| rank(0, all.len() as u64).map(|it| all[it as usize - 1]));
            assert!(
                selection.finish().unwrap().as_string::<i32>().iter().eq(expected),
                "{most_bytes} {percent}"
            );
        }
    }
}
