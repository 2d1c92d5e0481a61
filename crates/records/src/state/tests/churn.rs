//! A cell's long life: peers stall, leave for longer than the grace, and return or are replaced, while appends go on.

use std::collections::VecDeque;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::*;

const STALLS_AN_OUTAGE: usize = 10;
const OUT_AT_ONCE: usize = 2;

pub(super) struct Churn {
    pub script: Script,
    seed: u64,
    draws: u64,
    /// How many fragments have been copied or rebuilt.
    pub copies: usize,
    out: VecDeque<PeerId>,
    /// Those that will never return.
    dead: Vec<PeerId>,
    /// The slot that each peer has ever had of each stripe.
    slots: BTreeMap<(StripeId, PeerId), layout::Slot>,
}

impl Churn {
    fn new(peers: u32, seed: u64) -> Churn {
        Churn::of(Script::small(peers), seed)
    }

    pub fn of(script: Script, seed: u64) -> Churn {
        let (out, dead, slots) = Default::default();
        Churn { script, seed, draws: 0, copies: 0, out, dead, slots }
    }

    pub fn draw<T: Copy>(&mut self, from: &[T]) -> T {
        self.draws += 1;
        from[xxh3_64_with_seed(&self.draws.to_le_bytes(), self.seed) as usize % from.len()]
    }

    fn leaving(&self) -> Vec<PeerId> {
        self.script.followed.peers().filter(|peer| !peer.up).map(|peer| peer.id).collect()
    }

    pub fn homes(&self) -> Vec<GroupId> {
        self.script.followed.groups().filter(|group| group.parent.is_none()).map(|group| group.id).collect()
    }

    /// An append meets one or two slow members, and goes round them.
    fn stall(&mut self) {
        let group = self.draw(&self.homes());
        let members = self.script.followed.group(group).unwrap().members;
        let mut without = self.leaving();
        for _ in 0..self.draw(&[1, 1, 1, 2]) {
            without.push(self.draw(&members));
        }
        if let Some(detour) = self.script.detour(group, &without, &Vec::from_iter(seats(&members))) {
            self.script.append(detour, 10, None);
        }
    }

    /// Does what the detector would, and carries out the moves.
    pub fn settle(&mut self) {
        let without = self.leaving();
        self.script.regroup(&without);
        for step in self.script.followed.rebalance(&without, &self.script.state.settings) {
            self.script.run_for_group(step);
        }
        let view = self.script.followed.clone();
        for detour in view.groups().filter(|group| group.open && group.parent.is_some()) {
            self.script.run(Command::CloseGroup { group: detour.id });
        }
        let view = self.script.followed.clone();
        for stripe in view.all_stripes() {
            let moved =
                self.script.followed.relocate(&stripe, &without).map(|ask| self.script.run_for_group(ask));
            let Some(target) = moved.or(stripe.moving_to).filter(|&it| it != stripe.group) else { continue };
            let from = view.group(stripe.group).unwrap().members;
            let to = self.script.followed.group(target).unwrap().members;
            for (peer, slot) in seats(&from).chain(seats(&to)) {
                assert_eq!(*self.slots.entry((stripe.id, peer)).or_insert(slot), slot, "a second slot");
            }
            self.copies += from.iter().zip(&to).filter(|(old, new)| old != new).count();
            for slot in (0..14).filter(|&slot| view.is_up(to[slot])) {
                self.script.report(stripe.id, target, slot..slot + 1);
            }
        }
        for peer in self.dead.clone() {
            self.script.run(Command::Remove { peer, silent: Vec::new() });
        }
    }

    /// One more peer goes. Returns the percentage of stripes that are then stranded.
    fn outage(&mut self) -> usize {
        let up: Vec<_> = self.script.followed.peers().filter(|peer| peer.up).map(|peer| peer.id).collect();
        let peer = self.draw(&up);
        self.script.run(Command::SetUp { peer, up: false });
        self.out.push_back(peer);
        self.stall();
        self.settle();
        (1..STALLS_AN_OUTAGE).for_each(|_| self.stall());
        let home = self.draw(&self.homes());
        self.script.append(home, 100, None);
        let (view, leaving) = (&self.script.followed, self.leaving());
        100 * view.all_stripes().filter(|stripe| view.is_stranded(stripe, &leaving)).count()
            / view.all_stripes().len()
    }

    /// The peer that has been out for longest returns, or a new one joins in its stead.
    fn recover(&mut self, returns: bool) {
        let Some(peer) = self.out.pop_front() else { return };
        if returns {
            self.script.run(Command::SetUp { peer, up: true });
        } else {
            self.dead.push(peer);
            let new = 1000 + self.dead.len() as u32;
            self.script.join(new..new + 1, |peer| peer);
        }
        self.settle();
    }

    /// Returns the groups that are not homes once it is at rest, and the mean percentage of stranded stripes meanwhile.
    pub fn live(&mut self, outages: usize, fatal_in_ten: usize) -> (usize, usize) {
        let mut stranded = 0;
        for outage in 0..outages {
            stranded += self.outage();
            if self.out.len() == OUT_AT_ONCE {
                self.recover(outage % 10 >= fatal_in_ten);
            }
        }
        while !self.out.is_empty() {
            self.recover(true);
        }
        (self.script.followed.groups().len() - self.homes().len(), stranded / outages)
    }
}

/// 200 outages and 2,000 stalls, in which a cell may keep as many groups again as it has homes.
fn assert_bounded(peers: u32, fatal_in_ten: usize, most_stranded: usize) {
    let mut churn = Churn::new(peers, 1);
    for rest in 1..=4 {
        let (extra, stranded) = churn.live(50, fatal_in_ten);
        assert!(extra <= churn.homes().len(), "{peers} peers have {extra} extra groups at rest {rest}");
        assert!(stranded <= most_stranded, "{peers} peers had {stranded}% stranded before rest {rest}");
    }
}

#[test]
fn groups_stay_few_in_two_groups_worth_of_peers_that_all_return() {
    assert_bounded(28, 0, 15);
}

#[test]
fn groups_stay_few_and_stripes_move_in_larger_cells_whose_peers_also_die() {
    assert_bounded(42, 1, 0);
    assert_bounded(140, 1, 0);
}

#[test]
fn those_who_come_back_or_join_take_slots_until_the_load_is_even() {
    // Among 28, a peer or two may have had other slots in both homes, and can then take none.
    for (peers, fatal_in_ten, most_idle) in [(28, 0, 2), (42, 3, 0), (140, 3, 0)] {
        let mut churn = Churn::new(peers, 1);
        churn.live(20, fatal_in_ten);
        (0..20).for_each(|_| churn.settle());
        let (view, loads) = (&churn.script.followed, churn.script.followed.homes_of_peers());
        let idle = view.peers().filter(|peer| peer.up && !loads.contains_key(&peer.id)).count();
        assert!(idle <= most_idle, "{idle} of {peers} peers are in no home");
    }
}

#[test]
fn relief_does_not_spend_the_last_spares() {
    let mut churn = Churn::new(15, 1);
    churn.live(1, 10);
    churn.script.join(2000..2001, |peer| peer);
    (0..5).for_each(|_| churn.settle());
    assert!(!churn.script.followed.homes_of_peers().contains_key(&PeerId(2000)));
}

#[test]
fn a_cell_that_runs_out_of_spares_strands_stripes_and_gives_no_second_slot() {
    let (_, stranded) = Churn::new(20, 1).live(50, 1);
    assert!(stranded > 0, "the spares never ran out");
}
