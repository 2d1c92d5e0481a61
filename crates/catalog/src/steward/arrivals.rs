//! When the peers that wait for a cell are placed. No I/O.
//!
//! Each voter adds up the time in which the catalog has had a leader, since no peer can join in any other. So a stutter or an
//! election costs only its own time, and the wait does not begin anew.

use std::time::Duration;

use records::WIDTH;

/// Newcomers are placed once no more have come for this long, or after the longest wait.
const JOINS_QUIET: Duration = Duration::from_secs(1);
const JOINS_LONGEST: Duration = Duration::from_secs(20);
/// The first cells are formed without the peers still expected once none has come for this long.
const EXPECTED_LONGEST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Arrivals {
    waiting: usize,
    /// For how long any have waited, and for how long that many.
    waited: Duration,
    quiet: Duration,
}

impl Arrivals {
    /// So many are `waiting`, after this voter has `watched` for so much longer.
    pub fn observe(&mut self, waiting: usize, watched: Duration) {
        self.waited = if self.waiting == 0 { Duration::ZERO } else { self.waited + watched };
        self.quiet = if self.waiting == waiting { self.quiet + watched } else { Duration::ZERO };
        self.waiting = waiting;
    }

    /// In a cluster that has `placed` so many, and was founded for so many as are `expected`.
    pub fn are_due(&self, placed: usize, expected: usize) -> bool {
        let Arrivals { waiting, waited, quiet } = *self;
        match placed {
            _ if waiting == 0 => false,
            0 => waiting >= expected || (waiting >= WIDTH && quiet >= EXPECTED_LONGEST),
            _ => quiet >= JOINS_QUIET || waited >= JOINS_LONGEST,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds they are due, if `waiting` says how many there are at each.
    fn due_after(placed: usize, waiting: impl Fn(usize) -> usize) -> Option<usize> {
        let mut arrivals = Arrivals::default();
        (0..1000).find(|&second| {
            arrivals.observe(waiting(second), Duration::from_secs(1));
            arrivals.are_due(placed, 100)
        })
    }

    #[test]
    fn a_founding_waits_for_all_or_for_a_minute_after_the_last() {
        assert_eq!(due_after(0, |second| second * 10), Some(10));
        assert_eq!(due_after(0, |second| second.min(30)), Some(90));
        assert_eq!(due_after(0, |_| WIDTH - 1), None);
    }

    #[test]
    fn later_newcomers_wait_for_a_lull_but_not_for_long() {
        assert_eq!(due_after(100, |second| second.min(3)), Some(4));
        assert_eq!(due_after(100, |second| second.saturating_sub(49)), Some(70));
        assert_eq!(due_after(100, |_| 0), None);
    }
}
