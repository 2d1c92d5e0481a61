//! Whether a request is tried again, and how soon. No I/O, and the time is an argument.
//!
//! Retries add work just when a cluster has too much, and can keep it overloaded after the cause has gone. So those
//! that cost the cluster anything are paid from a budget. Without one, a request makes one attempt a second. Passing
//! over a dead peer, or the first silent one, is free: nobody else is doing that work.

use std::time::Duration;

use flow::Backoff;
use parking_lot::Mutex;

use crate::Failure;

/// This many requests earn one retry.
const REQUESTS_A_RETRY: u32 = 10;
/// What a new client starts with, and the most that it can save up.
pub(crate) const RESERVE: u32 = 100;
/// The `Retry-After` that peers send.
pub(crate) const UNPAID_PAUSE: Duration = Duration::from_secs(1);
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// Silence is common if over this share of about so many requests have met it.
const MANY_SILENCES: f32 = 0.25;
const LAST_FEW: f32 = 20.0;
/// So many peers that take no connection are passed over at once, whatever the policy.
const MOST_DEAD_PEERS: usize = 16;

/// When a client turns to another peer, and when it gives up.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// How long a peer may show no sign of life.
    pub silence: Duration,
    /// For how long after the start a failure is answered with another attempt.
    pub retry_for: Duration,
    /// How long a request may take in all.
    pub limit: Duration,
    pub overload: Overload,
    /// How many peers may go away while they run one statement, before it is taken for the cause and sent to no other.
    pub most_losses: usize,
}

/// What a request does when it is told `overloaded`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overload {
    /// It is tried again, as after any other passing failure.
    Retry,
    /// It is tried at one other peer if the budget allows, and then the refusal stands.
    GiveUp,
}

impl Policy {
    /// For people and for loaders, who would rather wait a moment than have work done twice.
    pub const RELAXED: Policy = Policy {
        silence: Duration::from_secs(2),
        retry_for: Duration::from_secs(120),
        limit: Duration::from_secs(300),
        overload: Overload::Retry,
        most_losses: 2,
    };

    /// The benchmark's clients and producers. Its queries are harmless, and it kills peers itself.
    pub const EAGER: Policy =
        Policy { silence: Duration::from_millis(50), most_losses: usize::MAX, ..Policy::RELAXED };
}

/// Shared by all of a client's requests. It counts in requests, of which a retry costs several.
pub(crate) struct Budget {
    balance: Mutex<u32>,
    /// The share of the last few requests that have met a silence.
    silences: Mutex<f32>,
}

impl Budget {
    const FULL: u32 = RESERVE * REQUESTS_A_RETRY;

    pub fn full() -> Budget {
        Budget { balance: Mutex::new(Self::FULL), silences: Mutex::default() }
    }

    fn earn(&self) {
        *self.silences.lock() *= 1.0 - 1.0 / LAST_FEW;
        let mut balance = self.balance.lock();
        *balance = (*balance + 1).min(Self::FULL);
    }

    fn pay(&self) -> bool {
        let mut balance = self.balance.lock();
        balance.checked_sub(REQUESTS_A_RETRY).map(|rest| *balance = rest).is_some()
    }
}

/// One request's history, as far as it decides the next attempt.
pub(crate) struct Retries<'a> {
    policy: Policy,
    budget: &'a Budget,
    /// The first retry is at once.
    backoff: Option<Backoff>,
    /// How many more peers that take no connection may be passed over at once.
    free_passes: usize,
    met_silence: bool,
    met_overload: bool,
}

impl Retries<'_> {
    pub fn new(policy: Policy, budget: &Budget, peers: usize) -> Retries<'_> {
        budget.earn();
        let (backoff, free_passes) = (None, MOST_DEAD_PEERS.min(peers - 1));
        Retries { policy, budget, backoff, free_passes, met_silence: false, met_overload: false }
    }

    /// The pause before the next attempt of a request of this age, if there is to be one.
    pub fn after_failure(&mut self, failure: &Failure, age: Duration) -> Option<Duration> {
        if matches!(failure, Failure::Unreachable { connected: false, .. }) && self.free_passes > 0 {
            self.free_passes -= 1;
            return Some(Duration::ZERO);
        }
        if age >= self.policy.retry_for {
            return None;
        }
        let pause = self.backoff.as_mut().map_or(Duration::ZERO, Backoff::next_pause);
        self.backoff.get_or_insert(Backoff::doubling(SHORTEST_PAUSE, LONGEST_PAUSE));
        if failure.is_overload() && self.policy.overload == Overload::GiveUp {
            let is_first = !std::mem::replace(&mut self.met_overload, true);
            return (is_first && self.budget.pay()).then_some(pause);
        }
        let is_free = matches!(failure, Failure::Unreachable { .. });
        Some(if is_free || self.budget.pay() { pause } else { UNPAID_PAUSE })
    }

    /// The pause before an attempt beside those whose peers are silent.
    pub fn after_silence(&mut self) -> Duration {
        let is_first = !std::mem::replace(&mut self.met_silence, true);
        *self.budget.silences.lock() += if is_first { 1.0 / LAST_FEW } else { 0.0 };
        if is_first || self.budget.pay() { Duration::ZERO } else { UNPAID_PAUSE }
    }

    /// For how long a second attempt is withdrawn if the first peer shows life. When many requests meet a silence its cause is
    /// load, the second peer is no better, and the cluster would do everything twice.
    pub fn withdrawn_within(&self) -> Duration {
        self.policy.silence * if *self.budget.silences.lock() > MANY_SILENCES { 20 } else { 2 }
    }

    /// If trying another peer has not helped, the likely cause is a slow machine or network, which haste only makes worse.
    pub fn longest_silence(&self, age: Duration) -> Duration {
        if self.met_silence { self.policy.silence.max(age * 4) } else { self.policy.silence }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_are_withdrawn_for_longer_while_silence_is_common() {
        let budget = Budget::full();
        let requests = |count, is_silent| {
            let request = |_| {
                let mut retries = Retries::new(Policy::EAGER, &budget, 14);
                _ = bool::then(is_silent, || retries.after_silence());
                retries.withdrawn_within().as_millis()
            };
            (0..count).map(request).max()
        };
        assert_eq!([requests(4, true), requests(4, true)], [Some(100), Some(1_000)]);
        requests(20, false);
        assert_eq!(requests(1, true), Some(100));
    }

    #[test]
    fn without_a_budget_refusals_are_retried_slowly_but_dead_and_silent_peers_are_passed_over() {
        let empty = Budget { balance: Mutex::new(0), ..Budget::full() };
        let mut retries = Retries::new(Policy::EAGER, &empty, 14);
        let broken = Failure::Unreachable { address: String::new(), cause: String::new(), connected: true };
        assert_eq!(retries.after_failure(&broken, Duration::ZERO), Some(Duration::ZERO));
        assert_eq!(retries.after_failure(&Failure::refused(503, b""), Duration::ZERO), Some(UNPAID_PAUSE));
        assert_eq!([retries.after_silence(), retries.after_silence()], [Duration::ZERO, UNPAID_PAUSE]);
    }
}
