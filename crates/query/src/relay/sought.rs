//! The stripes that a round must account for.
//!
//! A year of a cell is 400,000 stripes, and each takes some hundreds of bytes while tasks name it. So they are taken from the
//! view a *wave* at a time, and the relay keeps only a byte or two of each.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use catalog::{Run, View};
use layout::{GroupId, Snapshot, TableId, hull};
use rebuild::Encoded;

use super::Wanted;
use super::prepare::Unprepared;
use super::times::{RuledOut, TimeFilters};
use crate::plan::{Span, overlaps};
use crate::protocol::{Round, StripeList};

/// Nearly a month of a real cell. Waiting for the last task of so many costs little.
const WAVE: usize = 16_384;
/// So many are passed over at once, if a rollup answers for them all.
const STRETCH: usize = 128;
/// So many bytes of filters are tried in well under a millisecond.
const BYTES_AT_ONCE: usize = 256 << 10;

pub(super) type Stripes<'a, T> = Box<dyn Iterator<Item = T> + Send + 'a>;

pub(crate) struct Sought {
    view: Arc<View>,
    table: TableId,
    snapshot: Snapshot,
    pub wave: usize,
    window: Option<Span>,
    pub(super) ruled_out: Arc<RuledOut>,
    /// One in every `stride` of them, which is all if they are no more than a wave.
    sample: Vec<Wanted>,
    stride: usize,
    stretches: Vec<Stretch>,
    /// The ids of all, by group.
    pub lists: Vec<Encoded<StripeList>>,
    pub has_narrow_names: bool,
}

/// Some that follow each other by id.
pub(crate) struct Stretch {
    pub run: Run,
    /// Holds the times of those that have any.
    pub time: Option<Span>,
}

impl Sought {
    /// It gives up after trying `most_trials` bytes of `filters` in all.
    pub(super) fn new(
        view: &Arc<View>,
        round: &Round,
        window: Option<Span>,
        filters: &TimeFilters,
        most_trials: usize,
    ) -> Result<Self, Unprepared> {
        let (table, snapshot) = (round.job.table, round.snapshot);
        let wave = round.origin.options.wave.map_or(WAVE, |wave| wave.get().into());
        let (mut sample, mut stride, mut stretches) = (Vec::new(), 1, Vec::<Stretch>::new());
        let (mut lists, mut has_narrow_names) = (Lists::default(), false);
        let (mut ruled_out, mut place, bytes) = (RuledOut::by(filters), 0, filters.bytes());
        let between_checkpoints = (BYTES_AT_ONCE / bytes.max(1)).clamp(1, STRETCH);
        for (tried, stripe) in view.stripes_within(table, window).enumerate() {
            if tried % between_checkpoints == 0 {
                host::checkpoint(0)?;
                host::give_way();
                if tried.saturating_mul(bytes) > most_trials {
                    return Err(Unprepared::TooManyTrials);
                }
            }
            let Some(stripe) = Wanted::at(&stripe, snapshot) else { continue };
            ruled_out.try_on(&stripe, filters);
            if ruled_out.has_all_of(&stripe) {
                continue;
            }
            if place % STRETCH.min(wave) == 0 {
                stretches.push(Stretch { run: stripe.name.id.into(), time: None });
            }
            let stretch = stretches.last_mut().expect("one has begun");
            (stretch.run.last, stretch.time) = (stripe.name.id, hull(stretch.time, stripe.summary.time));
            lists.add(&stripe);
            has_narrow_names |= stripe.name.is_narrow();
            if place == wave * stride {
                (sample, stride) = (sample.into_iter().step_by(2).collect(), stride * 2);
            }
            if place & (stride - 1) == 0 {
                sample.push(stripe);
            }
            place += 1;
        }
        let lists = lists.finish();
        Ok(Sought {
            view: view.clone(),
            table,
            snapshot,
            wave,
            window,
            ruled_out: Arc::new(ruled_out),
            sample,
            stride,
            stretches,
            lists,
            has_narrow_names,
        })
    }

    /// The sum of `amount` over all of them, or a guess at it if they are many.
    pub fn about(&self, amount: impl Fn(&Wanted) -> u64) -> u64 {
        self.sample.iter().map(amount).sum::<u64>() * self.stride as u64
    }

    /// By id. Those of a stretch that `is_needless` may be left out.
    pub fn iter<'s>(
        &'s self,
        is_needless: impl Fn(&Stretch) -> bool + Send + 's,
    ) -> Stripes<'s, Cow<'s, Wanted>> {
        if self.stride == 1 {
            let stretches = self.stretches.iter().zip(self.sample.chunks(STRETCH.min(self.wave)));
            let needed = stretches.filter(move |(stretch, _)| !is_needless(stretch));
            return Box::new(needed.flat_map(|(_, stripes)| stripes).map(Cow::Borrowed));
        }
        let needed = self.stretches.iter().filter(move |stretch| !is_needless(stretch));
        let stripes = needed.flat_map(|stretch| self.view.stripes_among(self.table, stretch.run.ids()));
        let within = stripes.filter(|stripe| {
            self.window.is_none_or(|window| stripe.summary.time.is_some_and(|time| overlaps(window, time)))
        });
        let seen = within.filter_map(|stripe| Wanted::at(&stripe, self.snapshot));
        Box::new(seen.filter(|stripe| !self.ruled_out.has_all_of(stripe)).map(Cow::Owned))
    }

    /// There is at least one.
    pub fn waves(&self) -> Stripes<'_, Vec<Wanted>> {
        Box::new(in_waves(self.iter(|_| false).map(Cow::into_owned), self.wave))
    }
}

/// Stripes' ids by group.
#[derive(Default)]
pub(super) struct Lists(BTreeMap<GroupId, StripeList>);

impl Lists {
    pub fn add(&mut self, &Wanted { group, name, since, .. }: &Wanted) {
        self.0.entry(group).or_insert_with(|| StripeList::of(group)).push(name.id, since);
    }

    pub fn finish(self) -> Vec<Encoded<StripeList>> {
        self.0.into_values().map(Encoded::new).collect()
    }
}

/// There is at least one wave, though it may be empty.
pub(super) fn in_waves<T>(items: impl Iterator<Item = T>, size: usize) -> impl Iterator<Item = Vec<T>> {
    let (mut items, mut is_first) = (items.fuse(), true);
    std::iter::from_fn(move || {
        let wave = Vec::from_iter(items.by_ref().take(size));
        (std::mem::take(&mut is_first) || !wave.is_empty()).then_some(wave)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waves_have_every_item_once() {
        for (items, waves) in [(0, 1), (1, 1), (WAVE, 1), (WAVE + 1, 2), (3 * WAVE, 3)] {
            let cut = Vec::from_iter(in_waves(0..items, WAVE));
            assert_eq!(cut.len(), waves);
            assert!(cut.into_iter().flatten().eq(0..items));
        }
    }
}
