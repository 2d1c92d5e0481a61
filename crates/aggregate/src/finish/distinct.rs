//! The aggregates that are made from each group's distinct values. Those come to the root a page at a time, each once and
//! with its whole count.

use std::pin::pin;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, StringArray, new_null_array};
use arrow::datatypes::Decimal128Type;
use expr::Expr;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};

use super::{Page, Recipe, integers};
use crate::rounds::{Locator, Pager};
use crate::state::{Ordered, State, Tally};
use crate::{Error, Fraction, Result};

/// The most that the root holds of them. A page of several groups that passes it is finished in [pieces](super::Pieces).
const FREQUENCY_BYTES: usize = 32 << 20;

pub(super) fn check_held(bytes: usize) -> Result<()> {
    if bytes > FREQUENCY_BYTES { Err(Error::TooLarge) } else { Ok(()) }
}

impl Recipe {
    pub(super) async fn each_tally(
        &self,
        page: Page<'_>,
        mut visit: impl FnMut(Tally) -> Result<()>,
    ) -> Result<()> {
        let mut tallies = pin!(self.tallies(page)?);
        while let Some(tally) = tallies.try_next().await? {
            visit(tally)?;
        }
        Ok(())
    }

    /// Like [`Self::each_tally`], for work that belongs on the compute pool.
    pub(super) async fn fold_tallies<S: Send + 'static>(
        &self,
        page: Page<'_>,
        state: S,
        add: impl Fn(&mut S, Tally) -> Result<()> + Copy + Send + 'static,
    ) -> Result<S> {
        let add = |mut state, tally: Tally| {
            page.compute(tally.bytes(), move || add(&mut state, tally).map(|()| state))
        };
        self.tallies(page)?.try_fold(state, add).await
    }

    fn tallies<'a>(&self, page: Page<'a>) -> Result<impl Stream<Item = Result<Tally>> + use<'a>> {
        // The measure that lists values is a recipe's last.
        let measure = *self.measures.last().ok_or(Error::Mismatch)?;
        let Some(scatter) = page.scatter else {
            return Ok(stream::iter([page.partial.tally(measure).cloned()]).left_stream());
        };
        let next = |(mut locator, mut pager): (Locator, Pager<'a>)| async move {
            let Some((values, _)) = pager.next().await? else { return Ok(None) };
            Ok(Some((locator.tally(values)?, (locator, pager))))
        };
        let pager = Pager::new(scatter, page.job, page.groups, Some(measure));
        Ok(stream::try_unfold((Locator::new(&page.partial.keys)?, pager), next).right_stream())
    }

    async fn whole_tally(&self, page: Page<'_>) -> Result<Tally> {
        let mut tallies = Vec::new();
        self.each_tally(page, |tally| {
            tallies.push(tally);
            check_held(tallies.iter().map(Tally::bytes).sum())
        })
        .await?;
        let same: Vec<u32> = (0..page.partial.len() as u32).collect();
        Tally::merge(tallies.into_iter().map(|tally| (tally, &same[..])))
    }

    pub(super) async fn count_distinct(&self, page: Page<'_>) -> Result<ArrayRef> {
        let mut counts = vec![0; page.partial.len()];
        self.each_tally(page, |Tally { groups, counts: blocks, .. }| {
            for (group, bits) in groups.into_iter().zip(blocks) {
                counts[group as usize] += u64::from(bits.count_ones());
            }
            Ok(())
        })
        .await?;
        Ok(integers(counts))
    }

    pub(super) async fn fold_bits(&self, page: Page<'_>, join: fn(i64, i64) -> i64) -> Result<ArrayRef> {
        let mut folded = vec![None; page.partial.len()];
        self.each_tally(page, |tally| {
            for ((&group, block), bits) in tally.groups.iter().zip(tally.values.words).zip(tally.counts) {
                let members = (0..64).filter(|bit| bits >> bit & 1 == 1).map(|bit| block << 6 | bit);
                folded[group as usize] = members.chain(folded[group as usize]).reduce(join);
            }
            Ok(())
        })
        .await?;
        self.values(folded)
    }

    pub(super) async fn mode(&self, page: Page<'_>, descending: bool) -> Result<ArrayRef> {
        let ty = self.ty;
        let add = move |best: &mut Vec<Option<(u64, Vec<u8>)>>, tally: Tally| {
            let (written, numbers) = Ordered::of_distinct(&tally.values, ty)?;
            let mut held: usize = best.iter().flatten().map(|(_, value)| value.len()).sum();
            for ((group, number), count) in tally.groups.into_iter().zip(numbers).zip(tally.counts) {
                let (best, value) = (&mut best[group as usize], written.get(!i64::from(number)));
                let value = value.ok_or(Error::Mismatch)?;
                let beats = |(most, other): &(u64, Vec<u8>)| {
                    count > *most || count == *most && (value > other.as_slice()) == descending
                };
                if best.as_ref().is_none_or(beats) {
                    held += value.len();
                    held -= best.replace((count, value.to_vec())).map_or(0, |(_, beaten)| beaten.len());
                    check_held(held)?;
                }
            }
            Ok(())
        };
        let best = self.fold_tallies(page, vec![None; page.partial.len()], add).await?;
        Ordered::read(best.iter().map(|best| best.as_ref().map(|(_, value)| value.as_slice())), self.ty)
    }

    pub(super) async fn join_strings(&self, page: Page<'_>, descending: bool) -> Result<ArrayRef> {
        let tally = self.whole_tally(page).await?;
        let separator = self.second.as_ref().and_then(Expr::as_text).unwrap_or_default();
        check_held(tally.values.named_bytes() + tally.groups.len() * separator.len())?;
        let (values, mut lists) = (tally.values.to_arrow(self.ty)?, vec![Vec::new(); page.partial.len()]);
        for (&group, text) in tally.groups.iter().zip(values.as_string::<i32>()) {
            lists[group as usize].extend(text);
        }
        let join = |mut list: Vec<&str>| {
            list.sort_unstable_by(|a, b| if descending { b.cmp(a) } else { a.cmp(b) });
            (!list.is_empty()).then(|| list.join(separator))
        };
        Ok(Arc::new(lists.into_iter().map(join).collect::<StringArray>()))
    }

    /// Of decimals that may not fit a word. In order they are: the large negative ones, those that do fit, and the large positive.
    pub(super) async fn wide_quantile(&self, page: Page<'_>, q: Fraction) -> Result<ArrayRef> {
        let State::Counts(small) = &page.partial.states[self.measures[1]] else {
            return Err(Error::Mismatch);
        };
        let (mut negative, mut large) = (vec![0; small.len()], vec![0; small.len()]);
        self.each_tally(page, |tally| {
            let values = tally.values.to_arrow(self.ty)?;
            let digits = values.as_primitive::<Decimal128Type>().values();
            for ((group, count), &digits) in tally.groups.into_iter().zip(tally.counts).zip(digits) {
                large[group as usize] += count;
                negative[group as usize] += if digits < 0 { count } else { 0 };
            }
            Ok(())
        })
        .await?;
        let ranks = |(group, count): (usize, u64)| match q.rank(count + small[group]) {
            Some(rank) if rank <= negative[group] => (None, Some(rank)),
            Some(rank) if rank <= negative[group] + small[group] => (Some(rank - negative[group]), None),
            rank => (None, rank.map(|rank| rank - small[group])),
        };
        let (among_small, among_large): (Vec<_>, Vec<_>) = large.into_iter().enumerate().map(ranks).unzip();
        let words = self.ranked(page, |group, _| among_small[group]).await?;
        let large = match among_large.iter().any(Option::is_some) {
            true => self.select(page, |group, _| among_large[group]).await?,
            false => new_null_array(&self.ty.arrow(), small.len()),
        };
        let found = words.into_iter().zip(large.as_primitive::<Decimal128Type>());
        let found = found.map(|(word, large)| word.map(i128::from).or(large));
        Ok(Arc::new(found.collect::<Decimal128Array>().with_data_type(self.ty.arrow())))
    }
}
