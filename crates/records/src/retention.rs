//! Which of a table's rows have expired.
//!
//! Rows expire in two steps. First the table's *horizon* moves: from that snapshot on, no query sees a row with an
//! earlier time. So an answer depends only on its snapshot, and not on how rows fell into stripes or rollups. Later the
//! *floor* follows, and whatever lies wholly under it is deleted. Between the two the rows are in the trash.
//!
//! A longer period takes the horizon back, from a new snapshot on. The floor never goes back, and the horizon never goes
//! under it. Stripes and rollups lose only what is under the floor, so all the rows of the times that come back are there.
//!
//! A row that arrives behind the horizon goes straight to the trash, and holds the floor back until it has had its time there.
//!
//! Rows with no time never expire. No clock is read here: the proposer has decided, and the log holds what it decided.

use std::ops::Range;
use std::time::Duration;

use layout::{HOUR, MINUTE, Snapshot, TableId};
use serde::{Deserialize, Serialize};

use crate::view::Common;
use crate::{Clock, Stripe, View};

/// Microseconds, ends included.
type Span = (i64, i64);

/// More than a horizon has steps in a period of up to four years. Past it the oldest snapshots are all refused.
const MOST_OUTLIVED: usize = 1500;
/// Every peer is sent all of them at each step. Snapshots that are older are treated as if their rows were deleted.
const MOST_HORIZONS: usize = 256;
/// Past so many, neighbours are joined, and the older rows then wait for the younger.
const MOST_IN_TRASH: usize = 64;

/// A horizon moves by whole days, hours, minutes or seconds. So it seldom cuts a zone, or a rollup's bucket.
const STEPS: [i64; 4] = [24 * HOUR, HOUR, MINUTE, MINUTE / 60];
/// It takes the longest of those steps that fits so many times into the period.
const LEAST_STEPS: i64 = 24;
/// The start of the year 1. No row has an earlier time, and an error can name it.
const FIRST_TIME: i64 = -719_162 * 24 * HOUR;

fn micros(period: Duration) -> i64 {
    i64::try_from(period.as_micros()).unwrap_or(i64::MAX)
}

fn step(period: Duration) -> i64 {
    STEPS.into_iter().find(|step| step * LEAST_STEPS <= micros(period)).unwrap_or(STEPS[3])
}

/// The horizon that a table should have by `time`.
pub fn due_horizon(period: Duration, time: i64) -> i64 {
    time.saturating_sub(micros(period)).div_euclid(step(period)).saturating_mul(step(period))
}

/// The period, marked as one whose request may have been given up. Its rows expire, but only an administrator purges them.
/// The released shape of [`Retention`] has no room for that mark but a nanosecond, which no statement can give and no horizon shows.
pub fn unconfirmed(period: Duration) -> Duration {
    Duration::new(period.as_secs(), 1)
}

/// Rows that went into the trash together: those from the end of the ones before them, or from the floor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expired {
    pub until: i64,
    /// The snapshot at which they expired.
    pub at: Snapshot,
    /// At least this much time has passed since.
    pub age: Duration,
    /// Whether they expired through a shorter period, a jump of the clocks or a late arrival, and not because time passed.
    pub is_sudden: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retention {
    /// How long rows are kept. With `None` none expire.
    pub period: Option<Duration>,
    /// The period is in doubt until it is set again or expiry is resumed, since a recovery may have given up a longer one.
    pub is_held: bool,
    /// Rows before this time may have been deleted.
    pub floor: i64,
    /// Each with the snapshot from which it holds, oldest first. The oldest are forgotten once they are under the floor.
    pub(crate) horizons: Vec<(Snapshot, i64)>,
    /// The period from which the latest horizon was worked out.
    pub expired_by: Duration,
    /// No row that a horizon has passed has an earlier time than this.
    pub(crate) earliest: i64,
    /// The snapshots that saw a row which has expired since, oldest first.
    pub(crate) outlived: Vec<Range<Snapshot>>,
    /// The rows between the floor and the horizon, oldest first.
    #[serde(default)]
    pub trash: Vec<Expired>,
    /// The furthest of the horizons that were forgotten because there were too many.
    #[serde(default)]
    pub(crate) forgotten: Option<i64>,
    /// When the period was last made shorter or a row last arrived that was due to expire, unless rows have expired since.
    #[serde(default)]
    pub(crate) shortened: Option<Snapshot>,
    /// When the horizon last went back.
    #[serde(default)]
    pub(crate) restored: Snapshot,
    /// The rows from the horizon up to this time have come back, none of them before this snapshot.
    #[serde(default)]
    pub(crate) returned: Option<(i64, Snapshot)>,
    /// The time, if it has been taken anew since the horizon last moved forward.
    #[serde(default)]
    pub(crate) as_of: Option<i64>,
}

impl Default for Retention {
    fn default() -> Retention {
        Retention {
            period: None,
            is_held: false,
            floor: i64::MIN,
            horizons: Vec::new(),
            expired_by: Duration::ZERO,
            earliest: i64::MAX,
            outlived: Vec::new(),
            trash: Vec::new(),
            forgotten: None,
            shortened: None,
            restored: Snapshot(0),
            returned: None,
            as_of: None,
        }
    }
}

impl Retention {
    /// The period after which rows expire now.
    pub fn in_force(&self) -> Option<Duration> {
        self.period.filter(|_| !self.is_held)
    }

    /// See [`unconfirmed`].
    pub fn is_unconfirmed(&self) -> bool {
        self.period.is_some_and(|period| period == unconfirmed(period))
    }

    /// The latest, or `i64::MIN` if nothing has expired.
    pub fn horizon(&self) -> i64 {
        self.horizons.last().map_or(self.floor, |&(_, time)| time)
    }

    pub fn has_trash(&self) -> bool {
        self.floor < self.horizon()
    }

    /// The time from which the horizon was worked out.
    pub(crate) fn reckoned_at(&self) -> i64 {
        self.as_of.unwrap_or_else(|| self.horizon().saturating_add(micros(self.expired_by)))
    }

    /// The times that the present period may keep, but that were purged under a shorter one or under clocks that were ahead.
    /// A row among them must be refused: it would be acknowledged and then deleted before its time.
    pub fn closed_times(&self) -> Range<i64> {
        let from =
            self.in_force().map_or(i64::MIN, |period| self.reckoned_at().saturating_sub(micros(period)));
        from.min(self.horizon())..self.horizon()
    }

    /// The times in which no row may be added, if those before `purged` are gone or about to go.
    pub fn refused_times(&self, purged: i64) -> Range<i64> {
        i64::MIN..if self.closed_times().is_empty() { purged } else { self.horizon() }
    }

    /// The end of the times that have been in the trash for a whole `period`. Only rows that came late hold the floor under it.
    pub fn overdue_until(&self, period: Duration) -> i64 {
        self.trash.iter().rfind(|rows| rows.age >= period).map_or(self.floor, |rows| rows.until)
    }

    /// `floor` must not be past the horizon.
    pub(crate) fn raise_floor(&mut self, floor: i64) {
        self.floor = self.floor.max(floor);
        // One in the middle stays, or its snapshots would get the horizon before it.
        let under = self.horizons.iter().take_while(|&&(_, horizon)| horizon < self.floor).count();
        self.horizons.drain(..under);
        self.trash.retain(|rows| rows.until > self.floor);
    }

    /// No snapshot from this one on has seen a row before the time that this gives.
    pub(crate) fn least_horizon_since(&self, snapshot: Snapshot) -> i64 {
        let first = self.horizons.iter().rposition(|&(since, _)| since <= snapshot);
        first
            .and_then(|first| self.horizons[first..].iter().map(|&(_, time)| time).min())
            .unwrap_or(self.floor)
    }

    /// No row before the time that this gives has gone into the trash after the snapshot.
    pub(crate) fn in_trash_since(&self, snapshot: Snapshot) -> i64 {
        match self.trash.iter().position(|rows| rows.at > snapshot) {
            Some(0) => self.floor,
            Some(later) => self.trash[later - 1].until,
            None => self.horizon(),
        }
    }

    /// The earliest time of a row that has just expired because time passed. The horizon then takes one step at a time,
    /// or a few of a second each.
    fn earliest_usual(&self) -> i64 {
        self.horizon().saturating_sub(step(self.expired_by) + MINUTE)
    }

    /// Takes the earliest time and snapshot of the rows that the horizon has just `passed`.
    pub(crate) fn put_in_trash(&mut self, passed: Option<(i64, Snapshot)>, now: Snapshot) {
        let usual = self.earliest_usual();
        let is_sudden = passed.is_some_and(|(time, first)| {
            self.shortened.take().is_some_and(|shortened| first <= shortened) || time < usual
        });
        self.trash.push(Expired { until: self.horizon(), at: now, age: Duration::ZERO, is_sudden });
        self.join_if_too_many();
        let excess = self.horizons.len().saturating_sub(MOST_HORIZONS);
        self.forgotten = self.horizons.drain(..excess).map(|(_, time)| time).chain(self.forgotten).max();
    }

    /// For an append whose `earliest` row is between the floor and the horizon. The record of that time keeps its age, so
    /// that it still [closes](Self::overdue_until) when it is due. A new one, of one microsecond, goes in front of it.
    pub(crate) fn keep_late_rows(&mut self, earliest: i64, last_tick: Snapshot, now: Snapshot) {
        let place = self.trash.partition_point(|rows| rows.until <= earliest);
        // What has come since the last tick is exactly as old as these rows will be.
        if let Some(rows) =
            self.trash.iter_mut().take(place + 1).rfind(|rows| rows.at > last_tick && rows.is_sudden)
        {
            rows.at = now;
            return;
        }
        let start = |place: usize| place.checked_sub(1).map_or(self.floor, |before| self.trash[before].until);
        let is_thin = |&place: &usize| self.trash.get(place).is_some_and(|it| it.until == start(place) + 1);
        let earlier = (place.saturating_sub(1)..=place).find(is_thin);
        let replaced = earlier.map_or(place..place, |place| place..place + 1);
        let late =
            Expired { until: start(replaced.start) + 1, at: now, age: Duration::ZERO, is_sudden: true };
        self.trash.splice(replaced, [late]);
        self.join_if_too_many();
    }

    fn join_if_too_many(&mut self) {
        if self.trash.len() > MOST_IN_TRASH {
            // Never the oldest, so that it comes of age whatever follows it.
            let wait = |&place: &usize| {
                let [before, own, next] = [place - 1, place, place + 1].map(|place| self.trash[place].age);
                before.abs_diff(own) + own.abs_diff(next)
            };
            let place = (1..self.trash.len() - 1).min_by_key(wait).expect("there are many");
            let (joined, next) = (self.trash.remove(place), &mut self.trash[place]);
            (next.at, next.age) = (next.at.max(joined.at), next.age.min(joined.age));
            next.is_sudden |= joined.is_sudden;
        }
    }

    /// Takes the horizon back to where the period has it at `time`, or to the floor.
    pub(crate) fn restore(&mut self, time: i64, now: Snapshot) {
        let before = self.horizon();
        let horizon = self.period.map_or(i64::MIN, |period| due_horizon(period, time)).max(self.floor);
        if horizon >= before {
            return;
        }
        self.horizons.push((now, horizon));
        (self.restored, self.as_of) = (now, Some(time));
        self.returned =
            Some(self.returned.map_or((before, now), |(until, first)| (until.max(before), first)));
        self.trash.truncate(self.trash.partition_point(|rows| rows.until < horizon) + 1);
        self.trash.iter_mut().for_each(|rows| rows.until = rows.until.min(horizon));
        self.trash.retain(|rows| rows.until > self.floor);
    }

    /// The earliest time and snapshot of the rows that have come back, if the new `horizon` may pass any.
    pub(crate) fn expire_restored(&mut self, horizon: i64) -> Option<(i64, Snapshot)> {
        let (_, first) = self.returned?;
        self.returned.take_if(|&mut (until, _)| until <= horizon);
        Some((self.horizon().max(FIRST_TIME), first))
    }

    /// After each tick. If the clocks have gone back, they may have been ahead when rows expired.
    pub(crate) fn follow(&mut self, clock: &Clock, jump: i64, now: Snapshot) {
        // Rows that expired under version 22 have no age yet.
        if self.trash.last().map_or(self.floor, |rows| rows.until) < self.horizon() {
            let is_sudden = self.floor < self.earliest_usual();
            self.trash.push(Expired { until: self.horizon(), at: now, age: Duration::ZERO, is_sudden });
        }
        let Some((period, time)) = self.period.zip(clock.time) else { return };
        if jump < 0 && due_horizon(period, time) < self.horizon() {
            self.restore(time, now);
            self.as_of = Some(time);
        } else if jump > 0 && self.as_of.is_some() {
            self.as_of = self.as_of.max(clock.sure_time());
        }
    }

    /// Notes that rows which were appended at `first` have expired at `now`.
    pub(crate) fn outlive(&mut self, mut first: Snapshot, now: Snapshot) {
        while let Some(last) = self.outlived.pop_if(|last| first <= last.end) {
            first = first.min(last.start);
        }
        self.outlived.push(first..now);
        if self.outlived.len() > MOST_OUTLIVED {
            self.outlived[0].start = self.outlived.remove(0).start;
        }
    }

    /// Notes that the horizons so far may have passed rows of any time, which snapshots saw from `first` on.
    pub(crate) fn outlive_unknown(&mut self, first: Snapshot) {
        if let Some(&(moved, _)) = self.horizons.last().filter(|&&(moved, _)| first < moved) {
            self.earliest = FIRST_TIME;
            self.outlive(first, moved);
        }
    }

    /// The time before which a query of `window` at `snapshot` must leave rows out, if there is one. The error is the
    /// span of the rows that it would have to see, and that may be gone.
    pub fn horizon_for(&self, snapshot: Snapshot, window: Option<Span>) -> Result<Option<i64>, Span> {
        let own = self.horizons.iter().rfind(|&&(since, _)| since <= snapshot).map(|&(_, horizon)| horizon);
        let floor = match own {
            Some(horizon) if horizon >= self.floor => return Ok((horizon > i64::MIN).then_some(horizon)),
            Some(_) => self.floor,
            None => self.floor.max(self.forgotten.unwrap_or(i64::MIN)),
        };
        let Some(last_gone) = floor.checked_sub(1) else { return Ok(None) };
        // The snapshot's own horizon was under the floor. The floor will do in its place if no row lay between them.
        let (from, to) = window.unwrap_or((i64::MIN, i64::MAX));
        let is_outlived = self.outlived.iter().any(|snapshots| snapshots.contains(&snapshot));
        match (from.max(self.earliest), to.min(last_gone)) {
            (from, to) if from <= to && is_outlived => Err((from, to)),
            _ => Ok(Some(floor)),
        }
    }
}

impl Stripe {
    /// Whether it may have rows in `from..until`.
    pub fn has_rows_between(&self, from: i64, until: i64) -> bool {
        self.summary.time.is_some_and(|(first, last)| from.max(first) < until && from <= last)
    }

    /// Whether all its rows have times before this one.
    pub fn lies_before(&self, time: i64) -> bool {
        !self.summary.untimed && self.summary.time.is_some_and(|(_, last)| last < time)
    }
}

impl Common {
    /// A row before this time arrives already expired. The table's horizon may be far behind it, since that moves only to pass rows.
    pub fn due_horizon(&self, table: TableId) -> Option<i64> {
        self.retentions.get(&table)?.in_force()?;
        self.due_but_for_a_hold(table).filter(|_| self.clock.hold().is_none())
    }

    /// A row before this time arrives already expired, or expires as soon as the hold ends.
    pub(crate) fn due_but_for_a_hold(&self, table: TableId) -> Option<i64> {
        let time = self.clock.sure_time().filter(|_| self.gate.floor >= format::V3)?;
        Some(due_horizon(self.retentions.get(&table)?.period?, time))
    }
}

impl View {
    /// `None` for a table that has never had one.
    pub fn retention(&self, table: TableId) -> Option<&Retention> {
        self.common.retentions.get(&table)
    }

    pub fn retentions(&self) -> impl Iterator<Item = (TableId, &Retention)> {
        self.common.retentions.iter().map(|(&table, retention)| (table, retention))
    }
}

/// How far a table's rows have been deleted, as a peer notes it for a recovery.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    pub time: i64,
    /// That of the latest horizon, which is not before the floor. So it errs only towards closing too many times.
    pub expired_by: Duration,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The horizon takes a step at each tick, and a sender keeps to the earliest time that is taken.
    #[test]
    fn late_rows_get_their_whole_period_and_hold_the_floor_back_by_about_as_much() {
        for period in [24, 500] {
            let (mut retention, mut sent) = (Retention::default(), Vec::new());
            let whole = Duration::from_secs(period);
            for tick in 1..10 * period {
                let [ticked, now] = [2 * tick, 2 * tick + 1].map(Snapshot);
                retention.horizons.push((now, 10 * tick as i64));
                retention.put_in_trash(None, now);
                sent.push(retention.overdue_until(whole).max(0) + 5);
                retention.keep_late_rows(sent[sent.len() - 1], ticked, now);

                let due = retention.trash.iter().take_while(|rows| rows.age >= whole).last();
                retention.raise_floor(due.map_or(i64::MIN, |rows| rows.until));
                assert!(sent.iter().rev().take(period as usize).all(|&time| time >= retention.floor));
                assert!(tick < 3 * period || retention.floor > 10 * (tick - 3 * period) as i64, "{tick}");
                retention.trash.iter_mut().for_each(|rows| rows.age += Duration::from_secs(1));
            }
        }
    }

    #[test]
    fn rows_are_kept_for_their_period_and_at_most_a_24th_longer() {
        let time = 1_800_000_123_456_789;
        for seconds in [24, 1439, 1440, 86_399, 86_400, 7 * 86_400, 24 * 86_400, 36_600 * 86_400] {
            let (period, kept) =
                (seconds * 1_000_000, time - due_horizon(Duration::from_secs(seconds as u64), time));
            assert!((period..=period + period / LEAST_STEPS).contains(&kept), "{seconds} s");
        }
    }
}
