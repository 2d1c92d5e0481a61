//! Telling a peer that is late from one that is prompt, when both show signs of life.
//!
//! On a slow link bytes keep coming, so the peer is never silent, but each ping takes long to come back. With a slow disk
//! pings are prompt too, so a pong says how long reads have kept its sender waiting. Either counts only against the other
//! peers: when many are slow the cause is load, and there is nobody better to ask. A peer that is starved of CPU makes that
//! comparison itself, in [`crate::hunger`].

use std::time::Duration;

use tokio::time::Instant;

use crate::frame::CallId;

/// A peer that is awaited is pinged this often, whatever else it sends.
const PROBE_EVERY: Duration = Duration::from_millis(40);
/// One slow pong may only mean that either end was frozen.
const STRIKES: u32 = 2;

/// Beyond these a peer is late.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub round_trip: Duration,
    pub read_waits: Duration,
}

/// What a pong says of its sender.
#[derive(Clone, Copy, Default)]
pub(crate) struct Plight {
    pub read_waits: Duration,
    /// See [`crate::hunger`].
    pub is_starved: bool,
}

#[derive(Default)]
pub(crate) struct Lag {
    /// The ping that is being timed. Those sent meanwhile repeat its number.
    probe: Option<Instant>,
    number: CallId,
    answered: Option<Instant>,
    round_trip: Duration,
    slow_in_a_row: u32,
    plight: Plight,
}

impl Lag {
    /// The number for a ping that is sent now.
    pub(crate) fn ping(&mut self) -> CallId {
        self.probe.get_or_insert_with(Instant::now);
        self.number
    }

    /// The round trip, unless the pong repeats an earlier one.
    pub(crate) fn pong(&mut self, number: CallId, plight: Plight, limits: Limits) -> Option<Duration> {
        let took = self.probe.take_if(|_| number == self.number)?.elapsed();
        self.slow_in_a_row = if took > limits.round_trip { (self.slow_in_a_row + 1).min(STRIKES) } else { 0 };
        (self.number, self.answered) = (CallId(number.0.wrapping_add(1)), Some(Instant::now()));
        (self.round_trip, self.plight) = (took, plight);
        Some(took)
    }

    /// How long a peer that is known to be late may be quiet, before it is taken for silent.
    pub(crate) fn allowance(&self) -> Duration {
        if self.slow_in_a_row == STRIKES { self.round_trip * 2 } else { Duration::ZERO }
    }

    /// How long until a ping should be timed, if they are at least `gap` apart.
    pub(crate) fn until_probe(&self, gap: Duration) -> Duration {
        let every = PROBE_EVERY.max(gap);
        match (self.probe, self.answered) {
            (Some(_), _) => every,
            (None, answered) => answered.map_or(Duration::ZERO, |then| every.saturating_sub(then.elapsed())),
        }
    }

    /// Whether more pings may show it to be late.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.slow_in_a_row > 0
    }

    pub(crate) fn is_late(&self, limits: Limits) -> bool {
        let overdue = self.probe.map_or(0.0, |sent| sent.elapsed().div_duration_f32(limits.round_trip));
        let is_fresh = self.answered.is_some_and(|answered| answered.elapsed() < limits.round_trip * 4);
        self.slow_in_a_row.saturating_add(overdue as u32) >= STRIKES
            || is_fresh && (self.plight.read_waits > limits.read_waits || self.plight.is_starved)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const LIMIT: Duration = Duration::from_millis(80);
    const LIMITS: Limits = Limits { round_trip: LIMIT, read_waits: LIMIT };

    /// Says whether the peer is late afterwards.
    async fn exchange(lag: &mut Lag, round_trip_ms: u64, read_waits_ms: u64) -> bool {
        let numbers = [lag.ping(), lag.ping()];
        advance(Duration::from_millis(round_trip_ms)).await;
        let plight = Plight { read_waits: Duration::from_millis(read_waits_ms), is_starved: false };
        let pongs = numbers.map(|number| lag.pong(number, plight, LIMITS));
        assert_eq!(pongs, [Some(Duration::from_millis(round_trip_ms)), None]);
        lag.is_late(LIMITS)
    }

    #[tokio::test(start_paused = true)]
    async fn a_freeze_is_forgiven_but_a_slow_link_or_disk_is_late_until_it_is_prompt() {
        let lag = &mut Lag::default();
        assert!(!exchange(lag, 5000, 0).await && !exchange(lag, 1, 0).await);
        assert!(!exchange(lag, 100, 0).await && exchange(lag, 100, 0).await && !exchange(lag, 1, 0).await);
        assert!(exchange(lag, 1, 500).await && !exchange(lag, 1, 10).await);
        let ping = lag.ping();
        lag.pong(ping, Plight { is_starved: true, ..Plight::default() }, LIMITS);
        assert!(lag.is_late(LIMITS) && !exchange(lag, 1, 0).await);
        lag.ping();
        advance(LIMIT * STRIKES).await;
        assert!(lag.is_late(LIMITS));
    }
}
