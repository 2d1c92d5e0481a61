//! How long to wait: for a peer, before asking another, and before asking again.
//!
//! A wait for another peer is a fixed least time that grows with what is [`Usual`]. One that did not grow would end early
//! just when every peer is slow, and the work that it throws away or repeats would keep them so. Only a documented promise,
//! such as a statement's timeout, is a fixed time.

use std::time::Duration;

use crate::{CROWDED, Usual};

/// Longer than a busy machine keeps a peer waiting, as a rule. After it, a costly way round the peer is worth trying.
pub const STALL: Duration = Duration::from_millis(250);
/// For each peer's part of a status, so that a slow one does not hide what the others have said.
pub const ANSWER_FOR_STATUS: Duration = Duration::from_secs(1);
/// For a peer or a quorum to answer. Then the question is put again, or to others, even if they answer pings.
pub const ANSWER: Duration = Duration::from_secs(2);
/// The same, where one particular disk must sync first.
pub const SYNCED_ANSWER: Duration = Duration::from_secs(3);
/// For a change of the voters or the arbiters. It is long enough for two elections.
pub const DECISION: Duration = Duration::from_secs(5);

/// Limits grow in step with the timeout, from this one on.
const STRETCHED_FROM: Duration = Duration::from_millis(250);
/// A peer that is silent for so many timeouts is frozen, and not just unlucky.
const SURE_TIMEOUTS: u32 = 4;
/// The longest time between the pings of a peer that is awaited.
const MOST_GAP: Duration = Duration::from_secs(1);

impl Usual {
    /// A limit on some work, after which it is given up.
    pub fn stretched(&self, limit: Duration) -> Duration {
        limit.mul_f32(self.timeout.div_duration_f32(STRETCHED_FROM).max(1.0)).max(limit)
    }

    /// How long to wait for one peer before asking another too, where asking is cheap.
    pub fn hedge_after(&self, least: Duration) -> Duration {
        least.max(self.timeout / 2)
    }

    /// How long a peer must stay silent before something costly is done about it.
    pub fn sure_after(&self, least: Duration) -> Duration {
        least.max(self.timeout * SURE_TIMEOUTS)
    }

    /// How long to pause after a refusal. On crowded cores, asking again sooner takes the time that the peer needs to get ready.
    pub fn before_asking_again(&self, least: Duration) -> Duration {
        if self.lag < CROWDED { least } else { least.max(self.timeout) }
    }

    /// How often to ping a peer that has been awaited for so long. The longer that is, the less a moment matters.
    pub fn ping_gap(&self, waited: Duration) -> Duration {
        self.hedge_after((waited / 2).min(MOST_GAP))
    }
}

/// Pauses that grow, so that thousands who wait do not swamp the few that they wait for.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    next: Duration,
    longest: Duration,
    /// In thirds.
    growth: u32,
}

impl Backoff {
    pub fn doubling(first: Duration, longest: Duration) -> Backoff {
        Backoff { next: first, longest, growth: 6 }
    }

    /// From 33 ms on, by a third each time. It is for what is cheap to ask, and should be noticed soon after it has ended,
    /// such as an election.
    pub fn up_to(longest: Duration) -> Backoff {
        Backoff { next: Duration::from_millis(100) / 3, longest, growth: 4 }
    }

    pub fn next_pause(&mut self) -> Duration {
        let pause = self.next.min(self.longest);
        self.next = pause * self.growth / 3;
        pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn pauses_grow_to_their_limit() {
        let pauses = |mut backoff: Backoff| [(); 5].map(|()| backoff.next_pause().as_millis());
        assert_eq!(pauses(Backoff::doubling(ms(10), ms(100))), [10, 20, 40, 80, 100]);
        assert_eq!(pauses(Backoff::up_to(ms(70))), [33, 44, 59, 70, 70]);
    }

    #[test]
    fn a_refusal_is_followed_by_a_long_pause_only_on_crowded_cores() {
        let pause = |lag| Usual { timeout: ms(800), lag, ..Usual::default() }.before_asking_again(ms(2));
        assert_eq!([Duration::ZERO, ms(200)].map(pause), [ms(2), ms(800)]);
    }

    #[test]
    fn waits_grow_only_once_peers_are_slow() {
        let waits = |timeout| {
            let usual = Usual { timeout: ms(timeout), ..Usual::default() };
            [usual.stretched(ms(1_000)), usual.hedge_after(ms(100)), usual.sure_after(ms(250))]
        };
        assert_eq!(waits(20), [ms(1_000), ms(100), ms(250)]);
        assert_eq!(waits(1_000), [ms(4_000), ms(500), ms(4_000)]);
    }
}
