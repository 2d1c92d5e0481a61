//! How long rounds have lately taken at each of the relays that a feeder chooses among. It does no I/O.
//!
//! A query waits for its slowest cell, and a round takes two or three times as long at a relay on a slow or busy machine.
//! See journal/version-4-at-scale.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use net::PeerId;
use tokio::time::Instant;

/// Most rounds are short, so the median of this many is not a heavy query's.
const ROUNDS: usize = 15;
const FEWEST_ROUNDS: usize = 5;
/// A relay that has been passed over for this long is tried again.
const MEMORY: Duration = Duration::from_secs(60);

/// When each relay's last rounds ended, and how long they took.
#[derive(Default)]
pub(super) struct Paces(BTreeMap<PeerId, VecDeque<(Instant, Duration)>>);

impl Paces {
    pub fn note(&mut self, relay: PeerId, took: Duration, now: Instant) {
        self.0.retain(|_, rounds| rounds.back().is_some_and(|&(ended, _)| now - ended < MEMORY));
        let rounds = self.0.entry(relay).or_default();
        rounds.push_back((now, took));
        rounds.drain(..rounds.len().saturating_sub(ROUNDS));
    }

    /// Of `relays`, each with the rounds that it has now, the first that would end one more the soonest.
    /// One that has had too few lately counts as the quickest.
    pub fn soonest(&self, relays: &[(PeerId, usize)], now: Instant) -> Option<PeerId> {
        let paces = Vec::from_iter(relays.iter().map(|&(relay, _)| self.of(relay, now)));
        let quickest = paces.iter().flatten().min().copied().unwrap_or_default();
        let end = |pace: Option<Duration>, rounds: usize| pace.unwrap_or(quickest) * (rounds as u32 + 1);
        let soonest =
            relays.iter().zip(paces).min_by_key(|&(&(_, rounds), pace)| (end(pace, rounds), rounds));
        soonest.map(|(&(relay, _), _)| relay)
    }

    fn of(&self, relay: PeerId, now: Instant) -> Option<Duration> {
        let recent = self.0.get(&relay)?.iter().filter(|&&(ended, _)| now - ended < MEMORY);
        let mut times = Vec::from_iter(recent.map(|&(_, took)| took));
        times.sort_unstable();
        (times.len() >= FEWEST_ROUNDS).then(|| times[times.len() / 2])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FEEDER: PeerId = PeerId(1);
    const DEPUTY: PeerId = PeerId(2);

    fn after(feeder_ms: &[u64], deputy_ms: &[u64], now: Instant) -> Paces {
        let mut paces = Paces::default();
        for (relay, times) in [(FEEDER, feeder_ms), (DEPUTY, deputy_ms)] {
            times.iter().for_each(|&ms| paces.note(relay, Duration::from_millis(ms), now));
        }
        paces
    }

    #[test]
    fn an_untried_deputy_gets_only_rounds_that_overlap() {
        let now = Instant::now();
        for paces in [Paces::default(), after(&[300; 9], &[1; 4], now)] {
            assert_eq!(paces.soonest(&[(FEEDER, 0), (DEPUTY, 0)], now), Some(FEEDER));
            assert_eq!(paces.soonest(&[(FEEDER, 1), (DEPUTY, 0)], now), Some(DEPUTY));
        }
    }

    #[test]
    fn a_slow_relay_is_passed_over_until_the_others_are_busy_or_a_minute_has_gone() {
        let now = Instant::now();
        let paces = after(&[250; 9], &[100; 9], now);
        assert_eq!(paces.soonest(&[(FEEDER, 0), (DEPUTY, 1)], now), Some(DEPUTY));
        assert_eq!(paces.soonest(&[(FEEDER, 0), (DEPUTY, 2)], now), Some(FEEDER));
        assert_eq!(paces.soonest(&[(FEEDER, 0), (DEPUTY, 0)], now + MEMORY), Some(FEEDER));
    }

    #[test]
    fn heavy_queries_do_not_make_a_relay_slow() {
        let now = Instant::now();
        let paces = after(&[50, 3000, 50, 3000, 50], &[80; 9], now);
        assert_eq!(paces.soonest(&[(FEEDER, 0), (DEPUTY, 0)], now), Some(FEEDER));
    }
}
