//! An exporter may turn to another listener for a while. No part of a running total may then be counted by both.
//!
//! A gap in its numbers looks the same whether those datagrams were lost or went elsewhere. So listeners share out the time
//! without talking. One that has had the exporter *bridges* a gap of up to [`AWAY_SECONDS`], and counts all that was added in
//! it. One that hears the exporter *return* after a longer gap, or for the first time, is therefore on *trial* for that long:
//! it counts only flows that have ended, whose totals nobody will see again, and of which it has missed no report.

use std::sync::OnceLock;

use super::{LONGEST_MICROS_BETWEEN, Report, Running, Totals};
use crate::parse::sequence;

/// By the exporter's clock, as are all times here.
pub const AWAY_SECONDS: u32 = 30;

/// The reports share this while they are queued, since the missing datagrams may only be late.
#[derive(Debug, Default, PartialEq)]
pub struct Return {
    pub second: u32,
    /// What holds if it is disproved: the second of the return before, and whether its trial was still going on.
    pub former: Option<(u32, bool)>,
    /// Set if it is only the first message since the listener's restart. The saved totals know the one before.
    pub resumed: Option<Resumed>,
    pub disproved: OnceLock<()>,
}

#[derive(Debug, PartialEq)]
pub struct Resumed {
    pub position: Position,
    /// Whether the saved templates show that no message is missing.
    pub follows_on: bool,
}

/// A message's place among its exporter's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Position {
    /// A hash that names the count of its number.
    pub stream: u64,
    pub number: u32,
    /// How many numbers it takes, if that is known.
    pub takes: Option<u32>,
    pub is_on_trial: bool,
    /// The second of the latest message that followed a gap, or 0.
    pub missed_until: u32,
}

impl Return {
    pub fn disprove(&self) {
        self.disproved.get_or_init(|| ());
    }

    /// The second of the latest true return, and whether a trial may be owed to it.
    pub fn standing(&self) -> Option<(u32, bool)> {
        if self.disproved.get().is_some() { self.former } else { Some((self.second, true)) }
    }
}

impl Running {
    /// A short flow that is not known is taken to have only this report, as nearly all have.
    fn may_have_missed_a_report(&self, last: Option<Report>) -> bool {
        let missed_until = self.position.missed_until;
        let micros = |seconds: u32| Some(i128::from(seconds) * 1_000_000);
        match last {
            Some(last) => last.sent < missed_until,
            None => {
                self.duration >= micros(AWAY_SECONDS)
                    && self.age > micros(self.report.sent.saturating_sub(missed_until))
            }
        }
    }

    /// Whether an earlier report of a flow that is not known may still be on its way.
    pub(super) fn may_have_overtaken(&self) -> bool {
        self.report.sent.abs_diff(self.position.missed_until) <= AWAY_SECONDS
            && self.may_have_missed_a_report(None)
    }

    /// It is so during a trial, and for the first report since a return of a flow that began before.
    pub(super) fn may_be_counted_elsewhere(&self, last: Option<Report>) -> bool {
        self.returned.as_ref().and_then(|it| it.standing()).is_some_and(|(returned, has_trial)| {
            let back_for = i128::from(self.report.sent.abs_diff(returned)) * 1_000_000;
            has_trial
                && self.position.is_on_trial
                && (self.report.goes_on != Some(false) || self.may_have_missed_a_report(last))
                || last.is_none_or(|last| last.sent < returned)
                    && back_for < self.age.unwrap_or(LONGEST_MICROS_BETWEEN.into())
        })
    }
}

impl Totals {
    /// A stream's position is remembered in the form of a report, so that it is saved with the totals that it belongs to.
    pub(super) fn follow_exporter(&mut self, running: &Running) {
        let Position { stream, number, takes, is_on_trial, .. } = running.position;
        let saved = self.get(stream);
        if let Some(returned) = &running.returned
            && let Some(Resumed { position, follows_on }) = &returned.resumed
            && self.resumed.insert(stream)
        {
            let is_bridged = |Report { totals: [latest, taken], sent, goes_on, .. }| {
                let step = position.number.wrapping_sub(latest as u32);
                match returned.second.saturating_sub(sent) > AWAY_SECONDS {
                    true => *follows_on || sequence::follows_on(step, taken.try_into().ok(), position.takes),
                    false => goes_on == Some(true),
                }
            };
            if saved.is_none_or(is_bridged) {
                returned.disprove();
            }
        }
        let has_trial = running.returned.as_ref().and_then(|it| it.standing()).is_some_and(|(_, has)| has);
        let position = Report {
            totals: [number.into(), takes.map_or(u64::MAX, u64::from)],
            end: None,
            sent: running.report.sent,
            goes_on: Some(!(is_on_trial && has_trial)),
            variant: [0; 3],
        };
        if saved != Some(position) {
            self.note(stream, position);
        }
    }
}
