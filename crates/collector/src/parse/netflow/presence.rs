//! Notices when a stream may have gone to another listener. [`crate::totals::elsewhere`] says what follows from that.

use std::num::NonZero;
use std::sync::Arc;

use crate::totals::elsewhere::{AWAY_SECONDS, Resumed, Return};

/// A listener that misses more than this part of a stream may be taking turns with another.
const MOST_MISSED_PARTS: u32 = 8;

#[derive(Clone, Default)]
pub struct Presence {
    pub returned: Option<Arc<Return>>,
    /// The one that showed it, or else an empty one.
    gap: Gap,
    trial: Option<Trial>,
    /// See [`crate::totals::elsewhere::Position::missed_until`].
    pub missed_until: u32,
    /// The second since which records have been missed, and none heard.
    without_records_since: Option<NonZero<u32>>,
}

#[derive(Clone, Copy)]
struct Trial {
    since: Mark,
    missed: u32,
}

#[derive(Clone, Copy, Default)]
struct Gap {
    first: u32,
    len: u32,
    unfilled: u32,
}

/// A message's time and sequence number.
#[derive(Clone, Copy)]
pub struct Mark {
    pub second: u32,
    pub number: u32,
}

impl Presence {
    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    pub fn note_return(&mut self, at: Mark, resumed: Option<Resumed>) {
        let former = self.returned.as_ref().and_then(|former| former.standing());
        let former = former.map(|(second, has_trial)| (second, has_trial && self.is_on_trial()));
        let returned = Some(Arc::new(Return { second: at.second, former, resumed, ..Return::default() }));
        *self = Self { returned, gap: Gap::default(), trial: Some(Trial { since: at, missed: 0 }), ..*self };
    }

    /// The seconds from the message `before` until `now`. Templates alone end no silence in which records were missed,
    /// since another listener may have heard every record.
    pub fn silence(&mut self, before: u32, now: u32, has_gap: bool, takes: Option<u32>) -> u32 {
        let since = self.without_records_since.map(NonZero::get).or(has_gap.then_some(before));
        self.without_records_since = since.filter(|_| takes == Some(0)).and_then(NonZero::new);
        now.saturating_sub(since.unwrap_or(before))
    }

    /// The message with the latest number has come, after so many seconds of `silence`. A `gap` is a first number and a length.
    pub fn note_latest(&mut self, at: Mark, silence: u32, gap: Option<(u32, u32)>, is_shared: bool) {
        if let Some((trial, (_, missed))) =
            self.trial.as_mut().zip(gap).filter(|_| !is_shared && silence <= AWAY_SECONDS)
        {
            trial.missed = trial.missed.saturating_add(missed);
            // The other listener may have heard the exporter again, and would then bridge the next gap too.
            if silence > 1 || trial.missed > at.number.wrapping_sub(trial.since.number) / MOST_MISSED_PARTS {
                *trial = Trial { since: at, missed: 0 };
            }
        }
        if gap.is_some() && !is_shared {
            self.missed_until = at.second;
        }
        self.trial.take_if(|trial| at.second.abs_diff(trial.since.second) > AWAY_SECONDS);
        // Another listener that has heard number 0 or 1 is not on trial.
        if let Some((first, len)) =
            gap.filter(|&(first, _)| silence > AWAY_SECONDS || first <= 1 && !is_shared)
        {
            let trial = self.trial;
            self.note_return(at, None);
            self.gap = Gap { first, len, unfilled: len };
            // One that has heard only number 0 yields to this one, which needs nothing but baselines.
            if (first, len) == (0, 1) {
                self.trial = trial;
            }
        }
    }

    /// A message that `takes` so many numbers has come after a later one.
    pub fn note_late(&mut self, number: u32, takes: Option<u32>) {
        let gap = &mut self.gap;
        if number.wrapping_sub(gap.first) < gap.len {
            gap.unfilled = gap.unfilled.saturating_sub(takes.unwrap_or(0));
            self.returned.iter().filter(|_| gap.unfilled == 0).for_each(|it| it.disprove());
        }
    }
}
