//! Which peers one round of a query does without.
//!
//! Doing without a holder means rebuilding its columns from ten others, so it pays only if that ends sooner than the
//! holder would. There are two cases:
//!
//! - **It is broken:** it has not answered the round's first ping though nearly all the others have, a later ping has
//!   timed out, its link, disk or short work is far slower than theirs, or it is refilling its disk. Its work must still be done, so this takes no budget. The costlier
//!   the rebuild, the longer the wait to be sure, and for a trifle there is none. If it answers after all, it is taken back,
//!   but only once: each change of mind throws away the work that is under way. Every such wait grows with the cell's lag.
//! - **It is only busy,** but the last few calls have waited for it far longer than all the others took. That is a last
//!   resort, for a peer that is starved or stuck. It comes out of a budget, or it would feed an overload. Every
//!   rule that did it sooner has lost: see journal/prompt-but-late.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use crate::estimate::LEAST_SLOW;
use crate::{Estimate, STRAGGLERS, Usual};

/// Rebuilding takes about this many times as long as the holder would have, as several stand-ins share it.
const REBUILDING: u32 = 3;
/// The last calls are overdue after so many times as long as the others took, and as rebuilding would.
const OVERDUE: u32 = 2;
/// Hedges may add one part in so many to a round's work. Its first is always allowed.
const BUDGET: u32 = 10;
/// A round is small if no peer has more work in it.
const SMALL: Duration = Duration::from_millis(20);
/// How many peers a rebuild asks.
const GROUP: u32 = 14;
/// Work of no more than this is done twice rather than waited for at all.
const TRIFLE: Duration = Duration::from_millis(1);
/// Silence is borne for so many times the work, which is what a first rebuild of it costs.
const GRACE: u32 = 10;
/// The longest that silence is borne for the sake of a costly rebuild.
const MOST_GRACE: Duration = Duration::from_millis(100);
/// On crowded cores some peers are last in every round, by up to so many usual lags.
const LAGS: u32 = 3;
/// The last few of many are one in so many.
const FEW: usize = 16;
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

pub struct Hedge<P> {
    began: Instant,
    /// What each member of the round's groups would do if none were out.
    work: BTreeMap<P, Duration>,
    most: Duration,
    budget: Duration,
    broken: BTreeSet<P>,
    /// Those that have been taken back.
    returned: BTreeSet<P>,
    /// The last few of them to break again, which stay out. More would leave a long round no stand-ins.
    relapsed: VecDeque<P>,
    hedged: BTreeSet<P>,
    /// Since when only the last calls have been left.
    tail: Option<Instant>,
}

/// The calls of a round.
pub struct Progress<'a, P> {
    pub made: usize,
    /// For each that has not ended, the peers that it relies on. The one that was called is first.
    pub open: &'a [&'a [P]],
    /// Whether a client waits. If not, nothing is done twice only to save time.
    pub is_awaited: bool,
}

impl<P: Ord + Copy> Hedge<P> {
    pub fn new(work: BTreeMap<P, Duration>, began: Instant) -> Self {
        let most = work.values().copied().max().unwrap_or_default();
        let budget = work.values().sum::<Duration>() / BUDGET;
        Self {
            began,
            work,
            most,
            budget,
            broken: BTreeSet::new(),
            returned: BTreeSet::new(),
            relapsed: VecDeque::new(),
            hedged: BTreeSet::new(),
            tail: None,
        }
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
        self.hedged.contains(&peer) && !self.broken.contains(&peer)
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
        let everyone = self.work.keys().chain(awaited.iter().filter(|peer| !self.work.contains_key(peer)));
        let peers: BTreeMap<P, Estimate> = everyone.map(|&peer| (peer, estimate(peer))).collect();

        let round_trip = round_trip_of_most(&peers).filter(|_| progress.is_awaited);
        // Rebuilding small work costs about one more round trip, so it is no use waiting longer than that. It is
        // one within a group, whereas most of the relay's is its own time for so many more peers.
        let in_a_group = round_trip.unwrap_or_default() * GROUP / GROUP.max(peers.len() as u32);
        let most_grace = if self.is_small() { self.most.max(in_a_group) } else { MOST_GRACE };
        let grace =
            (self.most.saturating_sub(TRIFLE) * GRACE).min(most_grace).min(MOST_GRACE) + usual.lag * LAGS;
        let is_absent = |peer: &Estimate| {
            let is_unheard = !peer.silence.is_zero() && peer.heard.is_none_or(|heard| heard < self.began);
            is_unheard
                && round_trip
                    .is_some_and(|round_trip| peer.silence >= round_trip + grace + peer.allowance(usual))
        };
        let is_broken = |&(peer, estimate): &(&P, &Estimate)| {
            let borne = match self.broken.contains(peer) {
                // It must do better to come back, or a slow link would go in and out.
                true => round_trip.unwrap_or_default().max(LEAST_SLOW + usual.lag).min(usual.timeout),
                false => usual.timeout + (self.most / 2).min(MOST_GRACE),
            };
            is_absent(estimate)
                || estimate.lag > borne + estimate.allowance(usual)
                || estimate.is_unfit(usual)
        };
        let broken = peers.iter().filter(is_broken).map(|(&peer, _)| peer).collect();
        self.note_broken(broken);
        let is_tail = progress.open.len() <= few(progress.made).min(progress.made / 2);
        self.tail = self.tail.or(Some(now)).filter(|_| is_tail && progress.is_awaited);
        if let Some(peer) = self.busiest(now, usual, progress.open, &peers) {
            self.afford(peer);
        }
        &self.broken | &self.hedged
    }

    fn note_broken(&mut self, broken: BTreeSet<P>) {
        for &peer in broken.intersection(&self.returned) {
            self.relapsed.retain(|&other| other != peer);
            self.relapsed.push_front(peer);
        }
        self.relapsed.truncate(few(self.work.len()));
        self.returned.extend(self.broken.difference(&broken));
        self.broken = broken;
        self.broken.extend(&self.relapsed);
    }

    /// The peer that the last calls are waiting for, once they are overdue. A call may be waiting for any of its peers.
    /// The likeliest has a long queue, or else is one that the other calls wait for too.
    fn busiest(
        &self,
        now: Instant,
        usual: &Usual,
        open: &[&[P]],
        peers: &BTreeMap<P, Estimate>,
    ) -> Option<P> {
        let tail = self.tail?;
        let borne = (tail - self.began).max(self.most * REBUILDING).max(SMALL + usual.lag * LAGS) * OVERDUE;
        if now - tail <= borne {
            return None;
        }
        let is_out = |peer| self.broken.contains(peer) || self.hedged.contains(peer);
        let unexplained: Vec<_> = open.iter().filter(|call| !call.iter().any(is_out)).collect();
        let queue =
            |peer: &P| Some(peers[peer].load.long.max(peers[peer].load.short)).filter(|&it| it >= SMALL);
        let calls = |peer: &P| unexplained.iter().filter(|call| call.contains(peer)).count();
        let suspects = unexplained.iter().flat_map(|call| call.iter().rev());
        suspects.max_by_key(|peer| (queue(peer), calls(peer))).copied()
    }

    fn afford(&mut self, peer: P) {
        // One that had no work is a stand-in now.
        let work = self.work.get(&peer).copied().filter(|work| !work.is_zero()).unwrap_or(self.most);
        if self.hedged.is_empty() || work * REBUILDING <= self.budget {
            self.hedged.insert(peer);
            self.budget = self.budget.saturating_sub(work * REBUILDING);
        }
    }
}

/// What all but a few peers took to answer this round's pings, once they have. That includes the time that the relay
/// itself needs to send and read so many, which older round trips say little about.
fn round_trip_of_most<P>(peers: &BTreeMap<P, Estimate>) -> Option<Duration> {
    let mut answered: Vec<_> =
        peers.values().filter(|peer| peer.silence.is_zero()).map(|peer| peer.lag).collect();
    let slowest = few(peers.len())
        .checked_sub(peers.len() - answered.len())
        .filter(|&slowest| slowest < answered.len())?;
    Some(*answered.select_nth_unstable_by(slowest, |a, b| b.cmp(a)).1)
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
        lag: Duration,
    }

    impl Round {
        fn of(peers: u32, work: u64) -> Round {
            let began = epoch();
            let hedge = Hedge::new((0..peers).map(|peer| (peer, ms(work))).collect(), began);
            Round { hedge, began, lag: Duration::ZERO }
        }

        /// Who is out after so many ms, while these calls have not ended.
        fn judge(&mut self, after: u64, open: &[&[u32]], estimate: impl Fn(u32) -> Estimate) -> Vec<u32> {
            let progress = Progress { made: self.hedge.work.len(), open, is_awaited: true };
            let usual = Usual { timeout: ms(300), lag: self.lag, ..Usual::default() };
            self.hedge.judge(self.began + ms(after), &usual, &progress, estimate).into_iter().collect()
        }

        /// The calls to the first `open` peers have not ended. The first `odd` peers are as `estimate` says, and the
        /// others answered in 10 ms.
        fn out(&mut self, after: u64, open: u32, odd: u32, estimate: Estimate) -> Vec<u32> {
            let calls: Vec<[u32; 1]> = (0..open).map(|peer| [peer]).collect();
            let open: Vec<&[u32]> = calls.iter().map(|call| &call[..]).collect();
            self.judge(after, &open, |peer| if peer < odd { estimate } else { answered(10) })
        }
    }

    fn silent(lag: u64) -> Estimate {
        Estimate { silence: ms(lag), lag: ms(lag), ..Estimate::default() }
    }

    fn answered(lag: u64) -> Estimate {
        Estimate { round_trip: ms(lag), lag: ms(lag), ..Estimate::default() }
    }

    #[test]
    fn a_trifle_does_without_the_last_four_in_no_time_and_takes_them_back() {
        let mut round = Round::of(14, 1);
        assert_eq!(round.out(10, 14, 5, silent(10)), NONE);
        assert_eq!(round.out(10, 14, 4, silent(10)), [0, 1, 2, 3]);
        assert_eq!(round.out(10, 14, 1, silent(10)), [0]);
    }

    #[test]
    fn the_last_few_get_their_time_after_the_others_have_answered() {
        let mut round = Round::of(140, 4);
        assert_eq!(round.out(13, 140, 8, silent(13)), NONE);
        assert_eq!(round.out(14, 140, 2, silent(14)), [0, 1]);
        let mut round = Round::of(14, 4);
        assert_eq!(round.out(19, 14, 4, silent(19)), NONE);
        assert_eq!(round.out(20, 14, 2, silent(20)), [0, 1]);
    }

    #[test]
    fn on_crowded_cores_even_a_trifle_waits_for_the_last() {
        let mut round = Round { lag: ms(50), ..Round::of(14, 1) };
        assert_eq!(round.out(150, 14, 4, silent(150)), NONE);
        assert_eq!(round.out(160, 14, 4, silent(160)), [0, 1, 2, 3]);
    }

    #[test]
    fn more_than_a_few_are_given_the_usual_timeout() {
        let mut round = Round::of(14, 1);
        assert_eq!(round.out(290, 14, 5, silent(290)), NONE);
        assert_eq!(round.out(310, 14, 5, silent(310)), [0, 1, 2, 3, 4]);
    }

    #[test]
    fn a_peer_that_has_answered_in_this_round_is_given_the_usual_timeout() {
        let mut round = Round::of(14, 1);
        let heard = Some(round.began);
        assert_eq!(round.out(300, 14, 1, Estimate { heard, ..silent(290) }), NONE);
        assert_eq!(round.out(320, 14, 1, Estimate { heard, ..silent(310) }), [0]);
    }

    #[test]
    fn large_work_waits_to_be_sure_of_silence_but_needs_no_budget() {
        let mut round = Round::of(14, 100);
        assert_eq!(round.out(100, 14, 4, silent(100)), NONE);
        assert_eq!(round.out(110, 14, 4, silent(110)), [0, 1, 2, 3]);
    }

    #[test]
    fn the_last_four_to_stall_a_second_time_stay_out() {
        let (mut round, all) = (Round::of(14, 100), [&[0][..]; 14]);
        let mut stall = |after, stalled: &[u32]| {
            round.judge(after, &all, |peer| if stalled.contains(&peer) { silent(900) } else { answered(10) })
        };
        assert_eq!(stall(1_000, &[0, 1, 2, 3, 4]), [0, 1, 2, 3, 4]);
        assert_eq!(stall(2_000, &[]), NONE);
        assert_eq!(stall(3_000, &[0, 9]), [0, 9]);
        assert_eq!(stall(4_000, &[]), [0]);
        assert_eq!(stall(5_000, &[1, 2, 3, 4]), [1, 2, 3, 4]);
        assert_eq!(stall(6_000, &[]), [1, 2, 3, 4]);
    }

    #[test]
    fn a_slow_link_stays_out_while_the_others_slow_down_too() {
        let (mut round, all) = (Round::of(14, 100), [&[0][..]; 14]);
        let slow = |others| move |peer| answered(if peer == 0 { 200 } else { others });
        assert_eq!(round.out(150, 14, 1, silent(150)), [0]);
        assert_eq!(round.judge(200, &all, slow(150)), [0]);
        assert_eq!(round.judge(210, &all, |_| answered(10)), NONE);
    }

    #[test]
    fn busy_peers_are_waited_for_and_the_last_few_are_hedged_within_the_budget() {
        let mut round = Round::of(140, 100);
        let busy = Estimate { load: Load { long: ms(5_000), ..Load::default() }, ..answered(10) };
        assert_eq!(round.out(1_000, 40, 40, busy), NONE);
        assert_eq!(round.out(2_000, 8, 40, busy), NONE);
        assert_eq!(round.out(5_900, 8, 40, busy), NONE);
        // One more at each look, the longest queue first.
        let open: [&[u32]; 8] = [&[0], &[1], &[2], &[3], &[4], &[5], &[6], &[7]];
        let queued = |peer| match peer {
            5 | 2 | 6 | 0 => {
                Estimate { load: Load { long: ms(9_000 + u64::from(peer)), ..busy.load }, ..busy }
            }
            _ => busy,
        };
        let out = [6_100, 6_101, 6_102, 6_103, 6_104, 60_000].map(|after| round.judge(after, &open, queued));
        let four = vec![0, 2, 5, 6];
        assert_eq!(out, [vec![6], vec![5, 6], vec![2, 5, 6], four.clone(), four.clone(), four]);
    }

    #[test]
    fn the_peer_that_all_the_last_calls_share_is_the_one_hedged() {
        let (mut round, open) = (Round::of(140, 100), [&[1, 9][..], &[2, 3, 9], &[9, 1, 2]]);
        let out = [1_000, 2_900, 3_100, 9_000].map(|after| round.judge(after, &open, |_| answered(10)));
        assert_eq!(out, [vec![], vec![], vec![9], vec![9]]);
    }

    #[test]
    fn a_refilling_or_distant_peer_is_done_without_at_once_however_long_the_timeout() {
        let refilling = Estimate { load: Load { is_refilling: true, ..Load::default() }, ..answered(10) };
        for unfit in [refilling, Estimate { distance: ms(200), ..answered(200) }] {
            assert_eq!(Round::of(14, 100).out(0, 14, 1, unfit), [0]);
        }
        assert_eq!(Round::of(14, 100).out(0, 14, 1, answered(200)), NONE);
    }

    #[test]
    fn slow_disks_are_done_without_at_once() {
        let mut round = Round::of(14, 100);
        let slow = Estimate { load: Load { disk: ms(900), ..Load::default() }, ..answered(10) };
        assert_eq!(round.out(0, 14, 3, slow), [0, 1, 2]);
    }
}
