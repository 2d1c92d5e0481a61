//! The aggregates that are made from each group's distinct values. Those come to the root a page at a time, each once and
//! with its whole count.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, StringArray, UInt32Array};
use arrow::datatypes::Decimal128Type;
use arrow::row::{RowConverter, SortField};
use expr::{Expr, comparable};

use super::{Page, Recipe, integers, quantile_entries};
use crate::rounds::{Locator, Pager};
use crate::state::{Ordered, State, Tally};
use crate::{Error, Fraction, Result};

/// The most that the root holds of them.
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
        // The measure that lists values is a recipe's last.
        let measure = *self.measures.last().ok_or(Error::Mismatch)?;
        let Some(scatter) = page.scatter else { return visit(page.partial.tally(measure)?.clone()) };
        let mut locator = Locator::new(&page.partial.keys)?;
        let mut pager = Pager::new(scatter, page.job, page.groups, Some(measure));
        while let Some((values, _)) = pager.next().await? {
            visit(locator.tally(values)?)?;
        }
        Ok(())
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
        let mut best: Vec<Option<(u64, Vec<u8>)>> = vec![None; page.partial.len()];
        self.each_tally(page, |tally| {
            // Many groups may share one long string.
            check_held(tally.values.named_bytes())?;
            let values = tally.values.to_arrow(self.ty)?;
            let mut ordered = Ordered::new(&values, &values)?;
            for (entry, (group, count)) in tally.groups.into_iter().zip(tally.counts).enumerate() {
                let value = ordered.write(entry);
                let beats = |(most, other): &(u64, Vec<u8>)| {
                    count > *most || count == *most && (value > other.as_slice()) == descending
                };
                if best[group as usize].as_ref().is_none_or(beats) {
                    best[group as usize] = Some((count, value.to_vec()));
                }
            }
            check_held(best.iter().flatten().map(|(_, value)| value.len()).sum())
        })
        .await?;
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
        let large = self.whole_tally(page).await?;
        let values = large.values.to_arrow(self.ty)?;
        let digits = values.as_primitive::<Decimal128Type>().values();
        let mut negative = vec![0; small.len()];
        for entry in (0..digits.len()).filter(|&entry| digits[entry] < 0) {
            negative[large.groups[entry] as usize] += large.counts[entry];
        }
        let ranks = |(group, count): (usize, u64)| match q.rank(count + small[group]) {
            Some(rank) if rank <= negative[group] => (None, Some(rank)),
            Some(rank) if rank <= negative[group] + small[group] => (Some(rank - negative[group]), None),
            rank => (None, rank.map(|rank| rank - small[group])),
        };
        let (among_small, among_large): (Vec<_>, Vec<_>) =
            large.totals(small.len()).into_iter().enumerate().map(ranks).unzip();
        let words = self.ranked(page, |group, _| among_small[group]).await?;
        let found = words.into_iter().zip(large.seek(&among_large, digits));
        let found = found
            .map(|(word, entry)| word.map(i128::from).or(entry.map(|(entry, _)| digits[entry as usize])));
        Ok(Arc::new(found.collect::<Decimal128Array>().with_data_type(self.ty.arrow())))
    }

    /// Strings, intervals and decimals of many places have no words to make histograms of, so each distinct one comes here.
    pub(super) async fn quantile_of_frequencies(&self, page: Page<'_>, q: Fraction) -> Result<ArrayRef> {
        let tally = self.whole_tally(page).await?;
        // Many groups may share one long string, so each value is written out once.
        let (mut places, mut firsts) = (BTreeMap::new(), Vec::new());
        for (entry, &word) in (0..).zip(tally.values.words.iter()) {
            places.entry(word).or_insert_with(|| {
                firsts.push(entry);
                firsts.len() as u32 - 1
            });
        }
        let values = tally.values.take(&firsts).to_arrow(self.ty)?;
        let sortable = comparable(&values)?;
        let rows = RowConverter::new(vec![SortField::new(sortable.data_type().clone())])?
            .convert_columns(&[sortable])?;
        let order: Vec<_> = tally.values.words.iter().map(|word| rows.row(places[word] as usize)).collect();
        let entries: Vec<_> = quantile_entries(&tally, page.partial.len(), q, &order).collect();
        let chosen = Vec::from_iter(entries.iter().flatten().copied());
        check_held(tally.values.take(&chosen).named_bytes())?;
        let place = |entry: u32| places[&tally.values.words[entry as usize]];
        let chosen: UInt32Array = entries.into_iter().map(|entry| entry.map(place)).collect();
        Ok(arrow::compute::take(&values, &chosen, None)?)
    }
}
