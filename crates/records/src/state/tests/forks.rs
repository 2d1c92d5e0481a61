//! Histories that part at a blackout.

use std::time::Duration;

use layout::log::{EntryId, Leader, TermEnds};

use super::*;
use crate::{Finds, Purged, Remainder};

impl Script {
    fn under_version_4() -> Script {
        let mut script = Script::small(14);
        script.state.common.gate.floor = format::V4;
        script
    }

    fn black_out(&mut self, chance: u64) {
        self.run(Command::Leap { after: self.state.snapshot, since_1970: Duration::ZERO, chance });
    }

    fn new_stripe(&mut self) -> StripeId {
        self.append(self.home().id, 100, None);
        self.followed.all_stripes().map(|stripe| stripe.id).max().unwrap()
    }

    fn go_back_to(&mut self, state: &State) {
        (self.state, self.followed) = (state.clone(), state.view(CellId(0)));
    }

    fn end_search(&mut self) {
        let (cell, seen, remainder) = (CellId(0), self.state.snapshot, Remainder::default());
        self.run(Command::Salvage(Box::new(Finds { cell, seen, tables: vec![], finds: vec![], remainder })));
        self.run(Command::ResumeExpiry);
        self.run(Command::Purge { what: Purged::Unsalvaged, seen: self.state.snapshot });
        assert_eq!(self.followed.phase(), ::recovery::Phase::Normal);
    }
}

#[test]
fn no_stripe_gets_the_id_of_a_forgotten_one() {
    let mut script = Script::under_version_4();
    let purged = script.new_stripe();
    let kept = script.state.clone();
    let forgotten = script.new_stripe();
    script.black_out(500);
    let after_a_forgotten_leap = script.new_stripe();

    script.go_back_to(&kept);
    script.black_out(7);
    script.run(Command::Reserve { cell: CellId(0), stripes: vec![after_a_forgotten_leap] });
    assert!(script.new_stripe() > after_a_forgotten_leap);
    assert!(script.followed.gaps().any(|gap| gap.contains(&forgotten)));

    script.run(Command::DropTable { table: script.table, cascade: true, to_trash: false });
    script.run(Command::Reserve { cell: CellId(0), stripes: vec![purged] });
    script.run(Command::NoteForgotten);
    let sought = [purged, forgotten, after_a_forgotten_leap].map(|id| script.followed.salvages_after(id));
    assert_eq!(sought, [None, Some(0), Some(0)]);
}

#[test]
fn under_version_3_ids_do_not_leap() {
    let mut script = Script::small(14);
    script.state.common.gate.floor = format::V3;
    let before = script.new_stripe();
    script.black_out(0);
    assert_eq!((script.new_stripe().0, script.followed.gaps().count()), (before.0 + 1, 0));
}

#[test]
fn a_recovery_seeks_the_stripes_from_after_a_leap_that_it_gave_up() {
    let mut script = Script::under_version_4();
    script.black_out(3);
    let (listed, kept) = (script.new_stripe(), script.state.clone());
    let given_up = [1, u64::MAX].map(|chance| {
        script.black_out(chance);
        script.new_stripe()
    });
    script.go_back_to(&kept);
    script.state.recover(entry(1, kept.snapshot.0), 1 << 30);
    script.followed = script.state.view(CellId(0));
    assert_eq!(given_up.map(|id| script.followed.salvages_after(id)), [Some(0); 2]);
    assert_eq!(script.followed.salvages_after(StripeId(listed.0 + 1)), Some(0));
    assert!(script.new_stripe() > given_up[1]);
}

#[test]
fn the_end_of_a_search_leaves_only_the_gaps_of_later_blackouts() {
    let mut script = Script::under_version_4();
    script.black_out(0);
    script.run(Command::NoteForgotten);
    (1..3).for_each(|chance| script.black_out(chance));
    let gaps = Vec::from_iter(script.followed.gaps());
    script.end_search();
    assert_eq!((gaps.len(), Vec::from_iter(script.followed.gaps())), (3, gaps[1..].to_vec()));
}

fn entry(term: u64, index: u64) -> EntryId {
    EntryId { leader: Leader { term, peer: 0 }, index, process: Default::default() }
}

#[test]
fn a_commit_is_forgotten_if_a_later_blackout_took_its_place() {
    // The first leader wrote up to 10 and the second up to 20. The third came after a blackout, and leapt at 23.
    let mut view = View { snapshot: Snapshot(30), ..View::default() };
    view.common.lost.leap(Snapshot(23), 1000);
    let mut ends = TermEnds::default();
    for (last, next) in
        [(entry(0, 0), entry(1, 1)), (entry(1, 10), entry(2, 11)), (entry(2, 20), entry(3, 21))]
    {
        ends.advance(last, next);
    }
    let view = view.reached_by(entry(3, 30), ends);
    let is_forgotten = |heard, at| view.has_forgotten_commit(heard, Snapshot(at));
    assert_eq!([9, 15, 20].map(|at| is_forgotten(entry(1, 9), at)), [false; 3]);
    assert_eq!([21, 23, 25, 31].map(|at| is_forgotten(entry(2, 20), at)), [true; 4]);
    assert!(is_forgotten(entry(2, 21), 21));
    assert_eq!([5, 24, 30].map(|at| is_forgotten(entry(3, 23), at)), [false; 3]);
}
