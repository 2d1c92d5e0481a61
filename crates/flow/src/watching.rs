//! How often a round of a query looks at the peers that it waits for, and when it does without one.

use std::time::Duration;

use crate::{Estimate, Usual};

/// The longest that silence is borne for the sake of a costly rebuild.
const MOST_GRACE: Duration = Duration::from_millis(100);
/// A relay sends no more than one ping in this time, after its first to each peer.
const FOR_A_PING: Duration = Duration::from_millis(2);
/// The longer a round has run, the less a moment matters: it is watched in steps of one part in so many.
const STEPS: u32 = 16;
const LONGEST_STEP: Duration = Duration::from_millis(500);

/// When a round that has run for `age` should be judged again, if nothing happens.
pub fn look_again_after(age: Duration) -> Duration {
    (FOR_A_PING * 2 + age / STEPS).min(LONGEST_STEP)
}

/// How long after a peer's answer it is pinged again, while a round waits for so many `peers`. When all are slow to
/// answer, pinging often would only slow them more.
pub fn ping_gap(age: Duration, peers: usize, usual: &Usual) -> Duration {
    (FOR_A_PING * peers as u32).max(look_again_after(age)).max(usual.timeout / 2 + usual.lag * 2)
}

impl Estimate {
    /// For a round that reads no row before this day since 1970. A refilling peer may have all that it needs.
    pub fn for_rows_from(mut self, day: i64) -> Estimate {
        self.load.is_refilling &= self.load.whole_from_day.is_none_or(|whole| day < i64::from(whole));
        self
    }

    /// Whether a round should do without the peer, even if that takes a rebuild. The more `work` a peer has in the round,
    /// the longer the wait to be sure.
    pub fn is_out(&self, usual: &Usual, work: Duration) -> bool {
        self.lag > usual.timeout + (work / 2).min(MOST_GRACE) + self.allowance(usual) || self.is_unfit(usual)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Load, ms};

    fn is_out(estimate: Estimate, work: u64) -> bool {
        estimate.is_out(&Usual { timeout: ms(300), ..Usual::default() }, ms(work))
    }

    #[test]
    fn large_work_waits_longer_to_be_sure_of_silence() {
        let silent = |lag| Estimate { silence: ms(lag), lag: ms(lag), ..Estimate::default() };
        assert!(!is_out(silent(290), 1) && is_out(silent(310), 1));
        assert!(!is_out(silent(390), 5_000) && is_out(silent(410), 5_000));
    }

    #[test]
    fn an_unfit_peer_is_out_at_once_and_a_busy_one_never() {
        let with = |load| Estimate { load, ..Estimate::default() };
        assert!(is_out(with(Load { is_refilling: true, ..Load::default() }), 100));
        let refilling = |whole_from_day| with(Load { is_refilling: true, whole_from_day, ..Load::default() });
        assert_eq!([99, 100].map(|day| is_out(refilling(Some(100)).for_rows_from(day), 100)), [true, false]);
        assert!(is_out(refilling(None).for_rows_from(100), 100));
        assert!(is_out(with(Load { disk: ms(900), ..Load::default() }), 100));
        assert!(is_out(Estimate { distance: ms(200), lag: ms(200), ..Estimate::default() }, 100));
        assert!(!is_out(with(Load { long: ms(5_000), ..Load::default() }), 100));
    }
}
