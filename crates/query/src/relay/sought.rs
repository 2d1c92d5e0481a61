//! The stripes that a round must account for.
//!
//! A year of a cell is 400,000 stripes, and each takes some hundreds of bytes while tasks name it. So they are taken from the
//! view a *wave* at a time, and the relay's memory does not grow with a query's span.

use std::borrow::Cow;
use std::collections::BTreeMap;

use catalog::View;
use layout::{GroupId, Snapshot, TableId};

use super::Wanted;
use crate::plan::Span;
use crate::protocol::Round;

/// Nearly a month of a real cell. Waiting for the last task of so many costs little.
const WAVE: usize = 16_384;

pub(super) type Stripes<'a, T> = Box<dyn Iterator<Item = T> + Send + 'a>;

pub(crate) struct Sought<'a> {
    view: &'a View,
    table: TableId,
    snapshot: Snapshot,
    pub wave: usize,
    window: Option<Span>,
    only_untimed: bool,
    /// All of them, if they are no more than a wave.
    few: Option<Vec<Wanted>>,
    /// Their groups, each with the snapshot that its members need.
    pub groups: BTreeMap<GroupId, Snapshot>,
}

impl<'a> Sought<'a> {
    pub fn new(view: &'a View, round: &Round, window: Option<Span>, only_untimed: bool) -> Self {
        let (table, snapshot) = (round.job.table, round.snapshot);
        let wave = round.origin.options.wave.map_or(WAVE, |wave| wave.get().into());
        let sought =
            Sought { view, table, snapshot, wave, window, only_untimed, few: None, groups: BTreeMap::new() };
        let (mut few, mut groups) = (Some(Vec::new()), BTreeMap::new());
        for stripe in sought.look_up() {
            let needed = groups.entry(stripe.group).or_insert(stripe.since);
            *needed = stripe.since.max(*needed);
            few.take_if(|few| few.len() == wave);
            if let Some(few) = &mut few {
                few.push(stripe);
            }
        }
        Sought { few, groups, ..sought }
    }

    /// By id.
    pub fn iter(&self) -> Stripes<'_, Cow<'_, Wanted>> {
        match &self.few {
            Some(few) => Box::new(few.iter().map(Cow::Borrowed)),
            None => Box::new(self.look_up().map(Cow::Owned)),
        }
    }

    /// There is at least one.
    pub fn waves(&self) -> Stripes<'_, Cow<'_, [Wanted]>> {
        match &self.few {
            Some(few) => Box::new([Cow::Borrowed(&few[..])].into_iter()),
            None => Box::new(in_waves(self.look_up(), self.wave).map(Cow::Owned)),
        }
    }

    fn look_up(&self) -> impl Iterator<Item = Wanted> + Send {
        let within = self.view.stripes_within(self.table, self.window);
        let sought = within.filter(|stripe| stripe.summary.untimed || !self.only_untimed);
        sought.filter_map(|stripe| Wanted::at(&stripe, self.snapshot))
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
