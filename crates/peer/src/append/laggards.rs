//! Members that answer pings but fail to sync, or take far too long about it.
//!
//! Passing one by costs a detour, which is more work for everyone. So lagging is judged against how long appends
//! usually take, and only a few are avoided at a time: when many lag, the cause is load, and hedging would feed it.

use std::collections::BTreeMap;
use std::time::Duration;

use net::PeerId;
use tokio::time::Instant;

const LEAST_LAG: Duration = Duration::from_millis(400);
const LAG_FACTOR: u32 = 4;
const SHUN: Duration = Duration::from_secs(5);
const MOST_SHUNNED: usize = 4;

#[derive(Default)]
pub(super) struct Laggards {
    /// Until when each is avoided.
    shunned: BTreeMap<PeerId, Instant>,
    /// A moving average of the time for 14 syncs.
    usual: Duration,
}

impl Laggards {
    pub(super) fn note_attempt(&mut self, took: Duration) {
        self.usual = (self.usual * 7 + took) / 8;
    }

    pub(super) fn shun(&mut self, member: PeerId) {
        self.shunned.insert(member, Instant::now() + SHUN);
    }

    pub(super) fn is_shunned(&self, member: PeerId) -> bool {
        self.shunned.get(&member).is_some_and(|&until| Instant::now() < until)
    }

    /// Whether to go round the members still `awaited` in an attempt of this `age`. If so they are shunned.
    pub(super) fn judge(&mut self, awaited: &[PeerId], age: Duration, tenth_took: Duration) -> bool {
        self.shunned.retain(|_, until| Instant::now() < *until);
        let more = awaited.iter().filter(|member| !self.shunned.contains_key(member)).count();
        let lags = age > LEAST_LAG.max(tenth_took.max(self.usual) * LAG_FACTOR)
            && (more == 0 || self.shunned.len() + more <= MOST_SHUNNED);
        if lags {
            awaited.iter().for_each(|&member| self.shun(member));
        }
        lags
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_straggler_is_passed_by_but_a_crowd_or_a_usual_wait_is_not() {
        let (second, prompt) = (Duration::from_secs(1), Duration::from_millis(5));
        let mut laggards = Laggards::default();
        assert!(laggards.judge(&[1, 2, 3].map(PeerId), second, prompt) && laggards.is_shunned(PeerId(2)));
        assert!(!laggards.judge(&[4, 5].map(PeerId), second, prompt) && !laggards.is_shunned(PeerId(4)));
        (0..20).for_each(|_| laggards.note_attempt(second / 2));
        assert!(!laggards.judge(&[PeerId(1)], second, prompt));
    }
}
