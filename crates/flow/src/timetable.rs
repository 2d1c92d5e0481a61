//! When a batch may leave, if items come often enough for waiting to pay.
//!
//! Departures are at the multiples of a period on the wall clock, and so at the same moments on all peers. A member then
//! gets all its writers' pieces together and syncs them once, and their commits share an entry. Nothing is agreed between
//! peers, and a wrong clock loses only that sharing.

use std::time::{Duration, Instant};

/// A batch of so many items shows that waiting pays. One client that waits for each answer never makes one.
const WORTH_WAITING: usize = 3;
/// For so many periods after such a batch.
const PERIODS_BUSY: u32 = 10;

#[derive(Clone, Copy, Debug)]
pub struct Timetable {
    period: Duration,
    /// A moment, and what the wall clock showed then.
    origin: (Instant, Duration),
    busy_until: Instant,
}

impl Timetable {
    /// With a `period` of zero nothing ever waits.
    pub fn new(period: Duration, now: Instant, wall_clock: Duration) -> Timetable {
        Timetable { period, origin: (now, wall_clock), busy_until: now }
    }

    /// When an item that comes at `now` should leave.
    pub fn departure(&self, now: Instant) -> Instant {
        if now < self.busy_until { self.next(now) } else { now }
    }

    /// Notes that a batch has left.
    pub fn left(&mut self, items: usize, now: Instant) {
        if items >= WORTH_WAITING {
            self.busy_until = now + self.period * PERIODS_BUSY;
        }
    }

    pub(crate) fn next(&self, now: Instant) -> Instant {
        let wall_clock = self.origin.1 + (now - self.origin.0);
        let past = wall_clock.as_nanos().checked_rem(self.period.as_nanos()).unwrap_or(0);
        now + (self.period - Duration::from_nanos(past as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{epoch, ms};

    #[test]
    fn peers_that_started_at_different_times_depart_together_and_only_while_busy() {
        let epoch = epoch();
        for started in [0, 7, 93] {
            let mut timetable = Timetable::new(ms(40), epoch + ms(started), ms(4000 + started));
            timetable.left(2, epoch + ms(100));
            assert_eq!(timetable.departure(epoch + ms(105)), epoch + ms(105));
            timetable.left(3, epoch + ms(110));
            assert_eq!(timetable.departure(epoch + ms(125)), epoch + ms(160));
            assert_eq!(timetable.departure(epoch + ms(515)), epoch + ms(515));
        }
    }
}
