//! Whether this peer is starved of CPU, when its fellows are not.
//!
//! Pings and pongs carry their senders' [`host::Host::stretch`]. Each peer compares itself, and gives the verdict in its
//! pongs: one that keeps others waiting is pinged by them all, while a lead hears from too few to compare.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::health::STRAGGLERS;
use crate::{Net, PeerId};

const MEMORY: Duration = Duration::from_secs(10);
const ENOUGH_TO_COMPARE: usize = 8;
/// A peer is starved from so many times its fellows' stretch, and until it is below the second.
const STARVED_FACTOR: f32 = 3.0;
const FED_FACTOR: f32 = 2.0;
/// A relay hears hundreds of pongs at a time.
const JUDGE_EVERY: Duration = Duration::from_millis(100);

/// In tenths, and zero if it is not known. It saturates, so nobody is starved among fellows that nearly are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stretch(pub u8);

impl Stretch {
    fn of(stretch: Option<f32>) -> Stretch {
        Stretch(stretch.map_or(0, |stretch| (stretch * 10.0) as u8))
    }
}

#[derive(Default)]
pub(crate) struct Hunger {
    fellows: BTreeMap<PeerId, (Stretch, Instant)>,
    is_starved: bool,
    judged: Option<Instant>,
}

impl Hunger {
    pub(crate) fn hear(&mut self, peer: PeerId, theirs: Stretch, now: Instant) {
        if theirs != Stretch::default() {
            self.fellows.insert(peer, (theirs, now));
        }
    }

    fn judge(&mut self, own: Stretch, now: Instant) -> bool {
        if self.judged.is_none_or(|then| now - then >= JUDGE_EVERY) {
            self.fellows.retain(|_, (_, when)| now - *when < MEMORY);
            let factor = if self.is_starved { FED_FACTOR } else { STARVED_FACTOR };
            let is_alike = |(theirs, _): &&(Stretch, _)| f32::from(theirs.0) * factor >= f32::from(own.0);
            let (heard, alike) = (self.fellows.len(), self.fellows.values().filter(is_alike).count());
            self.is_starved = heard >= ENOUGH_TO_COMPARE && alike <= STRAGGLERS.max(heard / 5);
            self.judged = Some(now);
        }
        self.is_starved
    }
}

impl Net {
    pub(crate) fn own_stretch(&self) -> Stretch {
        Stretch::of(self.0.host.stretch())
    }

    /// Never in a large cluster, where dozens of one machine would be passed over at once, and packets are what is scarce.
    pub(crate) fn is_starved(&self) -> bool {
        let is_starved = !self.is_large() && self.0.hunger.lock().judge(self.own_stretch(), Instant::now());
        if is_starved {
            self.0.host.probe_stretch();
        }
        is_starved
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_starved_only_far_above_enough_fellows_and_not_among_a_crowd() {
        let (mut hunger, mut now) = (Hunger::default(), Instant::now());
        let mut judge = |fellows: std::ops::Range<u32>, theirs, own| {
            now += JUDGE_EVERY;
            fellows.for_each(|peer| hunger.hear(PeerId(peer), Stretch::of(theirs), now));
            hunger.judge(Stretch::of(own), now)
        };
        assert!(!judge(0..7, Some(1.0), Some(10.0)) && !judge(7..27, None, Some(10.0)));
        let verdicts = [2.5, 4.0, 2.5, 1.5].map(|own| judge(0..27, Some(1.0), Some(own)));
        assert_eq!(verdicts, [false, true, true, false]);
        assert!(judge(0..4, Some(10.0), Some(10.0)) && !judge(0..0, None, None));
        assert!(!judge(0..6, Some(10.0), Some(10.0)) && !judge(0..27, Some(9.0), Some(1000.0)));
    }
}
