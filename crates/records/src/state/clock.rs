//! Counting the time that passes, and holding expiry while the time is in doubt. See [`crate::Clock`].

use layout::Snapshot;

use super::{Decision, State};
use crate::change::CommonChange;
use crate::{Clock, Outcome, Refusal, Tick, Trashed};

/// A small lead is believed at one part in so many of the time that passes, which is 86 seconds a day. The leads of
/// short blackouts would otherwise add up to a hold.
const BELIEVED_PARTS: u32 = 1000;

impl State {
    pub(super) fn tick(&mut self, Tick { after, cell, passed, time, jump, most_lead }: Tick) -> Decision {
        let before = self.common.clock;
        if after != before.ticked {
            return Err(Refusal::Outdated);
        }
        let believed = if before.has_jumped { 0 } else { (passed / BELIEVED_PARTS).as_micros() as i64 };
        let lead = (before.lead - before.lead.clamp(-believed, believed)).saturating_add(jump);
        let has_jumped = lead.unsigned_abs() > most_lead;
        let is_new_hold = has_jumped && (!before.has_jumped || jump.unsigned_abs() > most_lead);
        let held_at = if is_new_hold { self.snapshot } else { before.held_at };
        let clock = Clock { ticked: self.snapshot, keeper: cell, time, lead, has_jumped, held_at, ..before };
        self.change_common(CommonChange::Clock(clock));
        self.change_common(CommonChange::TrashAged { since: after, passed });

        // Version 22 may have left a horizon that wrong clocks had set, so the first reading counts as a jump back.
        let jump = if before.time.is_none() && time.is_some() { -1 } else { jump };
        for (table, mut retention) in self.common.retentions.clone() {
            retention.follow(&clock, jump, self.snapshot);
            self.put_retention(table, retention)?;
        }
        for (_, trashed) in self.common.trash.clone().into_iter().filter(|_| jump != 0) {
            let Some(mut retention) = trashed.retention.clone() else { continue };
            retention.follow(&clock, jump, self.snapshot);
            self.put_in_trash(Trashed { retention: Some(retention), ..trashed });
        }
        Ok(Outcome::Done)
    }

    /// It confirms only what had happened when it was `asked` for.
    pub(super) fn resume_expiry(&mut self, asked: Snapshot) -> Decision {
        let clock = self.common.clock;
        if asked < clock.held_at {
            return Err(Refusal::Overtaken);
        }
        if self.common.phase().is_alarmed() {
            self.note_settled_loss();
        }
        self.change_common(CommonChange::Clock(Clock {
            lead: 0,
            has_jumped: false,
            is_recovered: false,
            ..clock
        }));
        for (table, retention) in self.common.retentions.clone() {
            self.put_retention(table, crate::Retention { is_held: false, ..retention })?;
        }
        for (_, mut trashed) in self.common.trash.clone() {
            if self.common.gate.floor >= format::V3
                && trashed.retention.as_mut().is_some_and(|retention| std::mem::take(&mut retention.is_held))
            {
                self.put_in_trash(trashed);
            }
        }
        Ok(Outcome::Done)
    }

    /// See [`crate::Hold::Recover`].
    pub(super) fn hold_after_loss(&mut self) {
        let clock = Clock { is_recovered: true, held_at: self.snapshot, ..self.common.clock };
        self.change_common(CommonChange::Clock(clock));
        // Any period may have been longer, so a row behind a horizon is refused, and not taken for expired.
        for (table, mut retention) in self.common.retentions.clone() {
            retention.is_held = retention.period.is_some();
            self.change_common(CommonChange::Retention(table, Box::new(retention)));
        }
        for (_, mut trashed) in self.common.trash.clone() {
            let Some(retention) = trashed.retention.as_mut().filter(|it| it.period.is_some()) else {
                continue;
            };
            retention.is_held = true;
            self.put_in_trash(trashed);
        }
    }
}
