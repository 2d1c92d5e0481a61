//! From the peers' timings to who has been slow for so long that its fragments should go to others. No I/O.
//!
//! Moving a peer's fragments is dear, uses up spare peers, and is not undone. So slow means far slower than most of the
//! cell, for minutes, and the mark is given only while the cell can well do without the peer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Command, Condition, View};
use layout::{PARITY, WIDTH};
use net::PeerId;

use super::probes::Timings;

/// Against the time that three quarters of the cell keep within.
const SLOWER: u32 = 8;
/// Below these nobody is slow, however quick the others are.
const HARMLESS: Timings = Timings { disk: Duration::from_millis(100), link: Duration::from_millis(50) };
/// In a cell, at a time.
const MOST_MARKED: usize = 2;

pub(super) struct Stragglers {
    slow_rounds: u32,
    /// Up one for each round in which the peer is slow, and down one for each in which it is not. It is marked at the
    /// top and cleared at the bottom.
    debts: BTreeMap<PeerId, u32>,
}

impl Stragglers {
    /// `marked` are those that an earlier detector found slow.
    pub fn new(slow_rounds: u32, marked: impl Iterator<Item = PeerId>) -> Stragglers {
        let slow_rounds = slow_rounds.max(1);
        Stragglers { slow_rounds, debts: marked.map(|peer| (peer, slow_rounds)).collect() }
    }

    /// Takes the timings of those who answered a heartbeat.
    pub fn record(&mut self, answers: &[(PeerId, Timings)]) {
        let limit = |of: fn(&Timings) -> Duration| {
            let mut times: Vec<_> = answers.iter().map(|(_, timings)| of(timings)).collect();
            times.sort();
            let usual = times.get(times.len() * 3 / 4).copied().unwrap_or_default();
            usual.saturating_mul(SLOWER).max(of(&HARMLESS))
        };
        let (disk, link) = (limit(|timings| timings.disk), limit(|timings| timings.link));
        for (peer, timings) in answers {
            let (debt, slow) =
                (self.debts.entry(*peer).or_default(), timings.disk > disk || timings.link > link);
            *debt = if slow { self.slow_rounds.min(*debt + 1) } else { debt.saturating_sub(1) };
        }
        self.debts.retain(|_, debt| *debt > 0);
    }

    /// Returns the marks to set and to clear, and adds the slow to `leaving`. Those who are there already come first.
    pub fn judge(&self, view: &View, leaving: &mut Vec<PeerId>) -> Vec<Command> {
        let marked: Vec<_> = marked(view).collect();
        let sound = view.peers_of(view.cell()).filter(|peer| peer.is_eligible()).map(|peer| peer.id);
        let with = |slow: &[PeerId]| Vec::from_iter(BTreeSet::from_iter(leaving.iter().chain(slow).copied()));
        // One that has died must not keep another waiting.
        let alive: Vec<_> = marked.iter().copied().filter(|&peer| view.is_up(peer)).collect();
        let slow = self.choose(&alive, sound, |slow| can_spare(view, &with(slow)));
        *leaving = with(&slow);
        let cleared = marked.iter().filter(|peer| !slow.contains(peer));
        let changes = cleared.chain(slow.iter().filter(|peer| !marked.contains(peer)));
        let command = |&peer| {
            let slow = slow.contains(&peer);
            tracing::warn!(%peer, slow, "a peer of the cell has been found slow, or is no longer counted so");
            Command::SetSlow { peer, slow }
        };
        changes.map(command).collect()
    }

    fn choose(
        &self,
        marked: &[PeerId],
        sound: impl Iterator<Item = PeerId>,
        can_spare: impl Fn(&[PeerId]) -> bool,
    ) -> Vec<PeerId> {
        let still = marked.iter().copied().filter(|peer| self.debts.contains_key(peer));
        let mut slow = Vec::new();
        for peer in still.chain(sound.filter(|peer| self.debts.get(peer) == Some(&self.slow_rounds))) {
            slow.push(peer);
            if slow.len() > MOST_MARKED || !can_spare(&slow) {
                slow.pop();
            }
        }
        slow
    }
}

/// The cell's peers that the catalog has as slow.
pub(super) fn marked(view: &View) -> impl Iterator<Item = PeerId> {
    view.peers_of(view.cell()).filter(|peer| peer.condition == Condition::Slow).map(|peer| peer.id)
}

/// Whether every stripe can do without these peers, and appends could then span as many failure domains, and outlast
/// four deaths.
fn can_spare(view: &View, without: &[PeerId]) -> bool {
    let able = || {
        view.peers_of(view.cell())
            .filter(|peer| peer.up && !peer.draining && peer.condition != Condition::Full)
    };
    let others = || able().filter(|peer| !without.contains(&peer.id));
    let [domains, left] =
        [BTreeSet::from_iter(able().map(|peer| &peer.domain)), others().map(|peer| &peer.domain).collect()];
    others().count() >= WIDTH + PARITY
        && left.len() >= domains.len().min(WIDTH)
        && !view.cohorts().any(catalog::by_placement(|stripe| view.is_stranded(stripe, without)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: Timings = Timings { disk: Duration::from_millis(2), link: Duration::from_millis(1) };
    const SLOW_DISK: Timings = Timings { disk: Duration::from_millis(200), ..QUICK };
    const SLOW_LINK: Timings = Timings { link: Duration::from_millis(200), ..QUICK };

    struct Cell(Stragglers, Vec<PeerId>);

    impl Cell {
        fn new() -> Cell {
            Cell(Stragglers::new(300, std::iter::empty()), Vec::new())
        }

        /// Plays rounds in which the first `count` of 28 peers have these timings. Returns how many are then marked.
        fn play(&mut self, rounds: u32, count: u32, timings: Timings) -> usize {
            let Cell(stragglers, marked) = self;
            let answers: Vec<_> =
                (0..28).map(|id| (PeerId(id), if id < count { timings } else { QUICK })).collect();
            for _ in 0..rounds {
                stragglers.record(&answers);
                *marked =
                    stragglers
                        .choose(marked, (0..28).map(PeerId).filter(|it| !marked.contains(it)), |_| true);
            }
            marked.len()
        }
    }

    #[test]
    fn a_spell_is_forgiven_but_a_peer_that_stays_slow_is_marked_until_it_has_long_been_well() {
        for slow in [SLOW_DISK, SLOW_LINK] {
            let mut cell = Cell::new();
            assert!((0..50).all(|_| cell.play(45, 1, slow) + cell.play(60, 0, QUICK) == 0));
            assert_eq!([cell.play(299, 1, slow), cell.play(1, 1, slow)], [0, 1]);
            assert_eq!([cell.play(299, 0, QUICK), cell.play(1, 0, QUICK)], [1, 0]);
        }
    }

    #[test]
    fn two_at_most_are_marked_and_none_for_a_slowness_that_is_common_or_slight() {
        assert_eq!(Cell::new().play(1000, 5, SLOW_LINK), 2);
        assert_eq!(Cell::new().play(1000, 28, SLOW_LINK), 0);
        assert_eq!(Cell::new().play(1000, 8, SLOW_DISK), 0);
        assert_eq!(Cell::new().play(1000, 1, Timings { link: HARMLESS.link, ..QUICK }), 0);
    }

    #[test]
    fn a_new_detector_keeps_the_marks_that_the_cell_can_afford() {
        let marked = [PeerId(3), PeerId(7)];
        let stragglers = Stragglers::new(300, marked.into_iter());
        assert_eq!(stragglers.choose(&marked, std::iter::empty(), |_| true), marked);
        assert_eq!(
            stragglers.choose(&marked, std::iter::empty(), |slow| !slow.contains(&PeerId(3))),
            [PeerId(7)]
        );
    }
}
