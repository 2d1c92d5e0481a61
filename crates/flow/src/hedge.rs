//! Which peers one round of a query does without.
//!
//! Doing without a holder means rebuilding its columns from ten others, so it pays only if that ends sooner than the
//! holder would. There are three cases:
//!
//! - **It is broken:** it does not answer, or its disk is far slower than the others'. Its work must still be done, so
//!   this takes no budget. The costlier the rebuild, the longer the wait to be sure of silence.
//! - **The work is small.** Once all but a few have answered, those few get only as long as rebuilding would take, and
//!   for a trifle no time at all. If they answer after all, they are taken back.
//! - **It is only busy,** but the round has waited for it alone as long as rebuilding would take.
//!   These hedges come out of a budget, or they would feed an overload.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::{Estimate, STRAGGLERS, Usual};

/// Rebuilding takes about this many times as long as the holder would have, as several stand-ins share it.
const REBUILDING: u32 = 3;
/// Hedges may add one part in so many to a round's work. Its first is always allowed.
const BUDGET: u32 = 10;
/// A round is small if no peer has more work in it.
const SMALL: Duration = Duration::from_millis(5);
/// Work of no more than this is done twice rather than waited for at all.
const TRIFLE: Duration = Duration::from_millis(1);
/// The longest that silence is borne for the sake of a costly rebuild.
const MOST_GRACE: Duration = Duration::from_millis(100);
/// The last few of many are one in so many.
const FEW: usize = 16;

pub struct Hedge<P> {
    began: Instant,
    /// What each member of the round's groups would do if none were out.
    work: BTreeMap<P, Duration>,
    most: Duration,
    budget: Duration,
    hedged: BTreeSet<P>,
    /// Since when only a few calls have been left.
    tail: Option<Instant>,
    /// When all but a few had been heard from.
    quorum: Option<Instant>,
}

/// The calls of a round.
pub struct Progress<'a, P> {
    pub made: usize,
    /// For each that has not ended, the peers that it relies on.
    pub open: &'a [&'a [P]],
    /// Whether a client waits. If not, nothing is done twice only to save time.
    pub is_awaited: bool,
}

impl<P: Ord + Copy> Hedge<P> {
    pub fn new(work: BTreeMap<P, Duration>, began: Instant) -> Self {
        let most = work.values().copied().max().unwrap_or_default();
        let budget = work.values().sum::<Duration>() / BUDGET;
        Self { began, work, most, budget, hedged: BTreeSet::new(), tail: None, quorum: None }
    }

    /// The most work that any peer has.
    pub fn most_work(&self) -> Duration {
        self.most
    }

    pub fn is_small(&self) -> bool {
        self.most <= SMALL
    }

    /// Whether it is done without only for being busy.
    pub fn is_hedged(&self, peer: P) -> bool {
        self.hedged.contains(&peer)
    }

    /// The peers to do without now. The members must have been pinged when the round began.
    pub fn judge(
        &mut self,
        now: Instant,
        usual: &Usual,
        progress: &Progress<P>,
        estimate: impl Fn(P) -> Estimate,
    ) -> BTreeSet<P> {
        let awaited: BTreeSet<P> = progress.open.iter().copied().flatten().copied().collect();
        let everyone = self.work.keys().chain(&awaited);
        let peers: BTreeMap<P, Estimate> = everyone.map(|&peer| (peer, estimate(peer))).collect();
        let those = |test: &dyn Fn(&Estimate) -> bool| -> BTreeSet<P> {
            peers.iter().filter(|(_, estimate)| test(estimate)).map(|(&peer, _)| peer).collect()
        };

        let borne = usual.timeout + (self.most / 2).min(MOST_GRACE);
        let mut out = those(&|peer| peer.lag > borne || peer.has_slow_disk(usual));
        let unheard = those(&|peer| peer.heard.is_none_or(|heard| heard < self.began));
        if progress.is_awaited && self.is_small() && unheard.len() <= few(peers.len()) {
            // Not since the round began: the last of many pings leave long after the first.
            let waited = now - *self.quorum.get_or_insert(now);
            if waited >= self.most.saturating_sub(TRIFLE) * REBUILDING {
                out.extend(unheard);
            }
        }
        if progress.is_awaited && self.is_overdue(now, usual, progress) {
            // A call may be waiting for any of its peers. The one with the longest queue is the likeliest.
            let blame = |call: &&[P]| call.iter().copied().rev().max_by_key(|peer| peers[peer].load.long);
            let unexplained = progress.open.iter().filter(|call| !call.iter().any(|peer| out.contains(peer)));
            for peer in unexplained.filter_map(blame) {
                self.afford(peer);
            }
        }
        out.extend(&self.hedged);
        out
    }

    /// Whether the last few calls have taken as long again as all the others, and as long as rebuilding would.
    fn is_overdue(&mut self, now: Instant, usual: &Usual, progress: &Progress<P>) -> bool {
        let is_tail = progress.open.len() <= few(progress.made).min(progress.made / 2);
        self.tail = self.tail.or(Some(now)).filter(|_| is_tail);
        let borne = |tail: Instant| (tail - self.began).max(self.most * REBUILDING).max(usual.timeout);
        self.tail.is_some_and(|tail| now - tail > borne(tail))
    }

    fn afford(&mut self, peer: P) {
        // One that had no work is a stand-in now.
        let work = self.work.get(&peer).copied().filter(|work| !work.is_zero()).unwrap_or(self.most);
        if (self.hedged.is_empty() || work * REBUILDING <= self.budget) && self.hedged.insert(peer) {
            self.budget = self.budget.saturating_sub(work * REBUILDING);
        }
    }
}

fn few(of: usize) -> usize {
    STRAGGLERS.max(of / FEW)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Load, epoch, ms};

    const NONE: [u32; 0] = [];

    struct Round {
        hedge: Hedge<u32>,
        began: Instant,
    }

    impl Round {
        fn of(peers: u32, work: u64) -> Round {
            let began = epoch();
            Round { hedge: Hedge::new((0..peers).map(|peer| (peer, ms(work))).collect(), began), began }
        }

        /// Who is out after so many ms, while the calls to the first `open` peers have not ended. The first `odd` peers
        /// are as `estimate` says, and the others answered at once.
        fn out(&mut self, after: u64, open: u32, odd: u32, estimate: Estimate) -> Vec<u32> {
            let prompt = Estimate { heard: Some(self.began), ..Estimate::default() };
            let calls: Vec<[u32; 1]> = (0..open).map(|peer| [peer]).collect();
            let open: Vec<&[u32]> = calls.iter().map(|call| &call[..]).collect();
            let progress = Progress { made: self.hedge.work.len(), open: &open, is_awaited: true };
            let usual = Usual { timeout: ms(20), load: Load::default() };
            let estimate = |peer| if peer < odd { estimate } else { prompt };
            self.hedge.judge(self.began + ms(after), &usual, &progress, estimate).into_iter().collect()
        }
    }

    fn silent(lag: u64) -> Estimate {
        Estimate { lag: ms(lag), ..Estimate::default() }
    }

    #[test]
    fn small_work_does_without_the_last_four_in_no_time_and_takes_them_back() {
        let mut round = Round::of(14, 1);
        assert_eq!(round.out(0, 14, 5, silent(0)), NONE);
        assert_eq!(round.out(0, 14, 4, silent(0)), [0, 1, 2, 3]);
        assert_eq!(round.out(0, 14, 1, silent(0)), [0]);
    }

    #[test]
    fn the_last_few_get_their_time_after_the_others_have_answered() {
        let mut round = Round::of(140, 4);
        assert_eq!(round.out(15, 140, 8, silent(15)), NONE);
        assert_eq!(round.out(20, 140, 2, silent(20)), NONE);
        assert_eq!(round.out(24, 140, 1, silent(20)), [0]);
    }

    #[test]
    fn large_work_waits_to_be_sure_of_silence_but_needs_no_budget() {
        let mut round = Round::of(14, 100);
        assert_eq!(round.out(60, 14, 4, silent(60)), NONE);
        assert_eq!(round.out(80, 14, 4, silent(80)), [0, 1, 2, 3]);
    }

    #[test]
    fn busy_peers_are_waited_for_and_the_last_few_are_hedged_within_the_budget() {
        let mut round = Round::of(140, 100);
        let load = Load { long: ms(5_000), ..Load::default() };
        let busy = Estimate { load, heard: Some(round.began), ..Estimate::default() };
        assert_eq!(round.out(1_000, 40, 40, busy), NONE);
        assert_eq!(round.out(2_000, 8, 40, busy), NONE);
        assert_eq!(round.out(3_900, 8, 40, busy), NONE);
        assert_eq!(round.out(4_100, 8, 40, busy), [0, 1, 2, 3]);
        assert_eq!(round.out(60_000, 8, 40, busy), [0, 1, 2, 3]);
    }

    #[test]
    fn slow_disks_are_done_without_at_once() {
        let mut round = Round::of(14, 100);
        let load = Load { disk: ms(500), ..Load::default() };
        let slow = Estimate { load, heard: Some(round.began), ..Estimate::default() };
        assert_eq!(round.out(0, 14, 3, slow), [0, 1, 2]);
    }
}
