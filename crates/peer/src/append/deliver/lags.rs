//! Which members are far slower than the others to sync a writer's pieces. No I/O.
//!
//! A slow disk answers pings at once, so only the answers show it. An append needs all 14, so one such member sets the
//! wait of every append that goes to its group.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use layout::PARITY;
use net::PeerId;
use tokio::time::Instant;

/// A quicker member is waited for, however quick the others are.
pub(super) const HARMLESS: Duration = Duration::from_millis(100);
/// A member lags if it takes so many times as long as the others.
pub(super) const SLOWER: u32 = 4;
/// A piece waits for a core at its member's I/O thread, at the disk's, and on its way back, and some wait twice as long.
const TURNS: u32 = 6;
/// A member that is passed by cannot show that it is well again, so after this long it is given another try.
const MEMORY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Lags(BTreeMap<PeerId, Calls>);

#[derive(Default)]
struct Calls {
    /// When each was made, the oldest first.
    unanswered: Vec<Instant>,
    /// What the last two took. One slow call is no trend.
    took: [Duration; 2],
    answered: Option<Instant>,
}

impl Calls {
    fn lately(&self, now: Instant) -> Option<Duration> {
        self.answered.filter(|&when| now - when < MEMORY).map(|_| self.took[0].min(self.took[1]))
    }

    fn lag(&self, now: Instant) -> Duration {
        self.unanswered.first().map(|&sent| now - sent).max(self.lately(now)).unwrap_or_default()
    }
}

impl Lags {
    pub fn called(&mut self, member: PeerId, now: Instant) {
        self.0.entry(member).or_default().unanswered.push(now);
    }

    /// The call that was made at `sent` has been answered, or given up.
    pub fn ended(&mut self, member: PeerId, sent: Instant, now: Instant) {
        let Some(calls) = self.0.get_mut(&member) else { return };
        if let Some(place) = calls.unanswered.iter().position(|&other| other == sent) {
            calls.unanswered.remove(place);
        }
        (calls.took, calls.answered) = ([now - sent, calls.took[0]], Some(now));
    }

    pub fn keep_only(&mut self, is_known: impl Fn(PeerId) -> bool) {
        self.0.retain(|&member, _| is_known(member));
    }

    /// Those of at most [`PARITY`] machines. When more are slow the cause is load, and going round them would add to it. Nor does one lag
    /// that may just be waiting for a core, as the cell's peers do for up to `crowding`.
    /// A member without a `machine` counts as one.
    pub fn laggards<M: Ord>(
        &self,
        now: Instant,
        crowding: Duration,
        machine: impl Fn(PeerId) -> Option<M>,
    ) -> Vec<PeerId> {
        let lags = self.0.iter().map(|(&member, calls)| (calls.lag(now), member));
        let mut lags: Vec<_> = lags.filter(|&(lag, _)| lag > HARMLESS / SLOWER).collect();
        lags.sort_unstable_by(|a, b| b.cmp(a));
        let mut machines = BTreeSet::new();
        let is_another =
            |&&(lag, member): &&_| lag <= HARMLESS || machine(member).is_none_or(|it| machines.insert(it));
        let limit = lags.iter().filter(is_another).nth(PARITY).map_or(HARMLESS, |&(usual, _)| usual * SLOWER)
            + crowding * TURNS;
        lags.into_iter().take_while(|&(lag, _)| lag > limit).map(|(_, member)| member).collect()
    }

    /// Whether most of the `members` take far longer than this peer, which is one of them. Its own pieces wait for a disk and
    /// for cores as theirs do, but cross no link. Only answered calls count, since a pause of this process ages all the others.
    pub fn is_own_link_slow(&self, me: PeerId, members: &[PeerId], now: Instant, crowding: Duration) -> bool {
        let lately = |member| self.0.get(&member)?.lately(now);
        let Some(own) = lately(me) else { return false };
        let limit = HARMLESS.max(own * SLOWER) + crowding * TURNS / 2;
        members.iter().filter(|&&member| lately(member) > Some(limit)).count() > members.len() / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Calls 14 members at `start`, of which the first `slow` take 200 ms and the rest `usual` ms.
    fn round(lags: &mut Lags, start: Instant, slow: u32, usual: u64) -> Instant {
        for member in 0..14 {
            let took = Duration::from_millis(if member < slow { 200 } else { usual });
            lags.called(PeerId(member), start);
            lags.ended(PeerId(member), start, start + took);
        }
        start + Duration::from_millis(200)
    }

    #[test]
    fn a_member_lags_while_it_owes_a_receipt_and_for_a_while_after_two_slow_ones() {
        let mut lags = Lags::default();
        let now = round(&mut lags, Instant::now(), 1, 5);
        assert_eq!(lags.laggards(now, Duration::ZERO, Some), []);
        let now = round(&mut lags, now, 1, 5);
        assert_eq!(lags.laggards(now, Duration::ZERO, Some), [PeerId(0)]);
        lags.called(PeerId(7), now + MEMORY);
        assert_eq!(lags.laggards(now + MEMORY + HARMLESS, Duration::ZERO, Some), []);
        assert_eq!(lags.laggards(now + MEMORY + HARMLESS * 2, Duration::ZERO, Some), [PeerId(7)]);
    }

    #[test]
    fn on_crowded_cores_it_takes_longer_to_lag() {
        let mut lags = Lags::default();
        let now = round(&mut lags, Instant::now(), 1, 5);
        let now = round(&mut lags, now, 1, 5);
        assert_eq!([10, 20].map(|ms| lags.laggards(now, Duration::from_millis(ms), Some).len()), [1, 0]);
    }

    #[test]
    fn all_peers_of_four_machines_can_lag() {
        for (slow, expected) in [(8, 8), (9, 0)] {
            let mut lags = Lags::default();
            let now = round(&mut lags, Instant::now(), slow, 5);
            let now = round(&mut lags, now, slow, 5);
            assert_eq!(lags.laggards(now, Duration::ZERO, |peer| Some(peer.0 / 2)).len(), expected);
        }
    }

    #[test]
    fn the_own_link_is_slow_if_most_members_are_twice_and_neither_disks_nor_cores_explain_it() {
        let is_slow = |rounds, slow, own, crowding| {
            let mut lags = Lags::default();
            let now = (0..rounds).fold(Instant::now(), |now, _| round(&mut lags, now, slow, own));
            let members = Vec::from_iter((0..14).map(PeerId));
            lags.is_own_link_slow(PeerId(13), &members, now, Duration::from_millis(crowding))
        };
        assert!(is_slow(2, 13, 5, 0) && is_slow(2, 8, 5, 30));
        assert!(!is_slow(1, 13, 5, 0) && !is_slow(2, 7, 5, 0));
        assert!(!is_slow(2, 13, 60, 0) && !is_slow(2, 13, 5, 40));
    }

    #[test]
    fn nobody_lags_when_many_are_slow() {
        for (slow, usual, expected) in [(4, 5, 4), (5, 5, 0), (1, 60, 0)] {
            let mut lags = Lags::default();
            let now = round(&mut lags, Instant::now(), slow, usual);
            let now = round(&mut lags, now, slow, usual);
            assert_eq!(lags.laggards(now, Duration::ZERO, Some).len(), expected);
        }
    }
}
