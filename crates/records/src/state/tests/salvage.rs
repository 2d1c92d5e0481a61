//! Putting given-up rows into the trash, and giving an end up for the second time.

use layout::log::{EntryId, Leader};

use super::*;
use crate::{Cuts, Find, Finds, Found, Purged, Remainder};

impl Script {
    fn recover(&mut self) {
        let kept = EntryId {
            leader: Leader { term: 1, peer: 0 },
            index: self.state.snapshot.0,
            process: Default::default(),
        };
        self.state.recover(kept, 1 << 30);
        self.followed = self.state.view(CellId(0));
    }

    fn salvage(&self, rows: Found) -> Command {
        Command::Salvage(Box::new(Finds {
            cell: CellId(0),
            seen: self.state.snapshot,
            tables: vec![self.followed.stored_table(self.table).unwrap().clone()],
            finds: vec![Find { table: 0, members: self.home().members, past: Vec::new(), rows }],
            remainder: Remainder::default(),
        }))
    }

    /// Under version 3, just after a recovery that has kept 40 of this stripe's 100 rows.
    fn with_a_cut_stripe() -> (Script, Stripe) {
        let mut script = Script::small(14);
        script.state.common.gate.floor = format::V3;
        script.append(script.home().id, 100, None);
        script.append(script.home().id, 40, None);
        let kept = script.state.clone();
        script.append(script.home().id, 60, None);
        let whole = Stripe::clone(&script.stripe());
        script.state = kept;
        script.recover();
        (script, whole)
    }

    fn find_nothing(&mut self, remainder: Remainder) {
        let (cell, seen) = (CellId(0), self.state.snapshot);
        self.run(Command::Salvage(Box::new(Finds { cell, seen, tables: vec![], finds: vec![], remainder })));
    }

    fn find_tail(&mut self, whole: &Stripe) {
        self.run(self.salvage(Found::Tail {
            name: whole.name(),
            summary: whole.summary,
            entries: Vec::new(),
        }));
    }

    fn purge_now(&mut self, what: Purged) {
        assert_eq!(self.run(Command::Purge { what, seen: self.state.snapshot }), Outcome::Done);
    }

    fn rows_in_trash(&self) -> Vec<u64> {
        let rows = |table| self.followed.stripes(table).map(|stripe| stripe.summary.rows).sum();
        self.followed.trash().map(|trashed| rows(trashed.table.id)).collect()
    }
}

fn appends(rows: &[u64]) -> Found {
    Found::Appends(
        rows.iter().map(|&rows| (AppendId(rows), Summary { rows, ..Summary::default() })).collect(),
    )
}

#[test]
fn of_two_searches_at_once_one_counts_and_late_finds_never_join_a_restored_table() {
    let mut script = Script::small(14);
    script.recover();
    let [first, rival] = [(); 2].map(|()| script.salvage(appends(&[60, 70, 5])));
    assert_eq!([script.run(first), script.run(rival)], [Outcome::Done, Outcome::Refused(Refusal::Outdated)]);
    script.run(script.salvage(appends(&[1])));
    assert_eq!((script.rows_in_trash(), script.followed.all_stripes().len()), (vec![136], 3));

    let table = script.stripe().table;
    script.run(Command::Undrop { table, name: "lost".into() });
    script.run(script.salvage(appends(&[2])));
    assert_eq!((script.rows_in_trash(), script.followed.stripes(table).count()), (vec![2], 3));
    assert_eq!(script.followed.stripes(script.table).count(), 0);
}

#[test]
fn uncertain_rows_get_an_entry_of_their_own_from_version_4() {
    let mut script = Script::small(14);
    script.recover();
    let uncertain = |rows| Found::Uncertain(vec![(AppendId(rows), Summary { rows, ..Summary::default() })]);
    script.state.common.gate.floor = format::V3;
    assert_eq!(script.run(script.salvage(uncertain(9))), Outcome::Refused(Refusal::Outdated));
    script.state.common.gate.floor = format::V4;
    for rows in [appends(&[60]), uncertain(5), appends(&[10]), uncertain(2)] {
        assert_eq!(script.run(script.salvage(rows)), Outcome::Done);
    }
    assert_eq!(script.rows_in_trash(), [70, 7]);
    assert!(script.followed.trash().map(|it| it.cause).eq([crate::Cause::GivenUp, crate::Cause::Uncertain]));
}

#[test]
fn at_version_4_the_second_of_two_copies_in_one_entry_is_told_of_no_pieces() {
    let mut script = Script::at_version(format::V4);
    let copies = [(); 2].map(|()| script.proposal(script.commit(script.home().id, 5, Some(1))));
    let told = script.write(copies.into());
    let first = Outcome::Committed { snapshot: script.state.snapshot, rows: 5, behind: None };
    assert_eq!(told, [Some(first), Some(Outcome::CommittedAlongside { rows: 5, behind: None })]);
    assert_eq!((script.append(script.home().id, 5, Some(1)), script.rows()), (first, 5));
}

#[test]
fn of_two_copies_in_one_entry_only_the_first_is_told_that_its_pieces_count() {
    let mut script = Script::small(14);
    script.state.common.gate.floor = format::V5;
    let copies = [(); 2].map(|()| script.proposal(script.commit(script.home().id, 5, Some(1))));
    let &crate::Commit { group, append, .. } = copies[0].command.as_commit().unwrap();
    let (told, snapshot) = (script.write(copies.into()), script.state.snapshot);
    let again =
        Outcome::CommittedBefore { snapshot, rows: 5, behind: None, by: crate::Pieces { group, append } };
    assert_eq!(told, [Some(Outcome::Committed { snapshot, rows: 5, behind: None }), Some(again)]);

    let (mut stored, parts) = script.state.clone().split();
    for part in parts {
        stored.put_back(postcard::from_bytes(&postcard::to_stdvec(&part).unwrap()).unwrap(), None);
    }
    script.state = stored;
    assert_eq!((script.append(script.home().id, 5, Some(1)), script.rows()), (again, 5));
}

#[test]
fn a_stripe_that_was_salvaged_and_purged_is_not_salvaged_again() {
    let mut script = Script::small(14);
    let kept = script.state.clone();
    script.append(script.home().id, 100, None);
    let lost = script.stripe();
    let found = || Found::Stripe { name: lost.name(), summary: lost.summary, entries: Vec::new() };
    script.state = kept;
    script.recover();
    assert_eq!(script.followed.salvages_after(lost.id), Some(0));
    script.run(script.salvage(found()));
    script.run(Command::Purge { what: Purged::Table(script.stripe().table), seen: script.state.snapshot });
    assert_eq!(script.followed.salvages_after(lost.id), None, "its members may delete it");
    assert_eq!(script.run(script.salvage(found())), Outcome::Refused(Refusal::Outdated));
}

#[test]
fn a_checkpoint_from_a_lost_end_is_cut_back_to_the_stripes_that_were_kept() {
    for members_that_sealed in [13, 14] {
        let mut script = Script::small(14);
        let home = script.home().id;
        script.append(home, 40, Some(1));
        let (kept, prefix) = (script.state.clone(), script.stripe().name());
        script.append(home, 60, Some(2));
        script.report(prefix.id, home, 0..members_that_sealed);
        script.append(home, 5, Some(3));
        let (later, lost_end) = (script.stripe().id, std::mem::replace(&mut script.state, kept.clone()));
        script.recover();
        let cuts: Cuts = script.followed.cuts();

        script.state = lost_end;
        script.state.cut_back(kept.snapshot, &cuts);
        script.recover();
        assert!(script.followed.all_stripes().map(|stripe| stripe.name()).eq([prefix]));
        assert_eq!([prefix.id, later].map(|id| script.followed.salvages_after(id)), [Some(1), Some(0)]);
        let retry = script.append(home, 5, Some(3));
        assert_eq!(retry, Outcome::Committed { snapshot: script.state.snapshot, rows: 5, behind: None });
    }
}

#[test]
fn a_cut_stripe_is_needed_until_all_have_been_searched_and_its_files_while_they_are_copied() {
    let mut script = Script::small(14);
    let home = script.home().id;
    script.append(home, 40, None);
    let kept = script.state.clone();
    script.append(home, 60, None);
    let whole = script.stripe();
    script.state = kept;
    let needs =
        |script: &Script| (script.followed.awaits_search(whole.id), script.followed.is_copied(whole.id));
    script.recover();
    assert_eq!(needs(&script), (true, false));

    for (has_more, silent_peers, unreadable_rows, waits) in [
        (true, 0, 0, true),
        (false, 5, 60, true),
        (false, 10, 0, true),
        (false, 9, 0, false),
        (false, 0, 0, false),
    ] {
        script.find_nothing(Remainder { has_more, silent_peers, unreadable_rows, ..Remainder::default() });
        assert_eq!(needs(&script), (waits, false));
    }

    script.find_tail(&whole);
    assert_eq!(needs(&script), (false, true));
    script.run(Command::Purge { what: Purged::Unsalvaged, seen: script.state.snapshot });
    assert_eq!(needs(&script), (false, false));
}

#[test]
fn no_purge_takes_a_stripe_that_has_yet_to_be_searched() {
    for to_trash in [false, true] {
        let (mut script, whole) = Script::with_a_cut_stripe();
        let table = script.table;
        script.find_nothing(Remainder { silent_peers: 5, unreadable_rows: 60, ..Remainder::default() });
        script.run(Command::DropTable { table, cascade: false, to_trash });
        script.purge_now(Purged::All);
        assert!(script.followed.all_stripes().map(|stripe| stripe.id).eq([whole.id]));
        assert!(script.followed.awaits_search(whole.id) && script.followed.trash().next().is_none());
        let undrop = Command::Undrop { table, name: "t".into() };
        assert_eq!(script.run(undrop), Outcome::Refused(Refusal::UnknownTable));

        script.find_tail(&whole);
        assert_eq!(script.rows_in_trash(), [100]);
        assert!(script.followed.stored_table(table).is_none() && script.followed.stripe(whole.id).is_none());
    }
}

#[test]
fn no_rebalancing_waits_for_the_move_of_a_purged_stripe() {
    let mut script = Script::small(14);
    script.state.common.gate.floor = format::V3;
    let (home, table) = (script.home().id, script.table);
    script.append(home, 40, None);
    let purged = script.stripe().id;
    script.recover();
    script.find_nothing(Remainder { unreadable_rows: 60, ..Remainder::default() });
    script.run(Command::DropTable { table, cascade: false, to_trash: false });
    script.join(14..15, |peer| peer);
    let next = script.relocate(purged, &[PeerId(0)]);
    assert_eq!(script.followed.stripe(purged).unwrap().moving_to, Some(next));

    let columns = ["a", "b"].map(|name| (name.to_owned(), Type::Int, true));
    let schema = Box::new(Schema::new(columns.to_vec(), None, Vec::new()).unwrap());
    let Outcome::Table(table) = script.run(Command::CreateTable { name: "u".into(), schema }) else {
        panic!()
    };
    script.table = table;
    for _ in 0..200 {
        script.append(next, 100, None);
    }
    for stripe in Vec::from_iter(script.followed.stripes(table).map(|stripe| stripe.id)) {
        script.report(stripe, next, 0..14);
    }
    script.join(15..40, |peer| peer);
    script.regroup(&[]);
    assert!(!script.followed.rebalance(&[], &script.state.settings).is_empty());
}

#[test]
fn from_version_5_a_purge_of_everything_spares_a_search_that_was_open_at_its_date() {
    for (floor, spared) in [(format::V4, vec![]), (format::V5, vec![60])] {
        let mut script = Script::small(14);
        script.recover();
        script.state.common.gate.floor = floor;
        script.run(script.salvage(appends(&[60])));
        script.find_nothing(Remainder { silent_peers: 1, ..Remainder::default() });
        let late = Command::Purge { what: Purged::All, seen: script.state.snapshot };
        script.run(late.clone());
        assert_eq!(script.rows_in_trash(), spared);

        script.find_nothing(Remainder { unreadable_rows: 5, ..Remainder::default() });
        script.run(late.clone());
        assert_eq!(script.followed.salvage().is_some(), floor == format::V5);
        script.purge_now(Purged::Unsalvaged);
        script.run(late);
        assert_eq!(script.rows_in_trash(), spared);
        script.purge_now(Purged::All);
        assert!(!script.followed.has_trash());
    }
}

#[test]
fn a_purge_that_was_sent_during_the_alarm_spares_its_rows_after_it_too() {
    let mut script = Script::small(14);
    script.state.common.gate.floor = format::V5;
    script.run(Command::NoteForgotten);
    script.run(script.salvage(appends(&[60])));
    let late = Command::Purge { what: Purged::All, seen: script.state.snapshot };
    for command in [late.clone(), Command::ResumeExpiry, late] {
        assert_eq!((script.run(command), script.rows_in_trash()), (Outcome::Done, vec![60]));
    }
    script.purge_now(Purged::All);
    assert!(!script.followed.has_trash());
}

#[test]
fn a_tail_lasts_as_long_as_its_copy() {
    let (mut script, whole) = Script::with_a_cut_stripe();
    script.find_tail(&whole);
    let table = script.stripe().table;
    script.run(Command::Undrop { table, name: "lost".into() });
    script.purge_now(Purged::All);
    assert!(script.followed.salvage().is_none() && script.followed.is_copied(whole.id));
    script.run(Command::DropTable { table, cascade: false, to_trash: false });
    assert!(!script.followed.is_copied(whole.id));
}

#[test]
fn rows_that_are_found_late_get_a_whole_period_in_the_trash() {
    let (mut script, whole) = Script::with_a_cut_stripe();
    script.run(script.salvage(appends(&[1])));
    let passed = std::time::Duration::from_hours(23);
    for _ in 0..2 {
        let after = script.followed.clock().ticked;
        script.run(Command::Tick(crate::Tick {
            after,
            cell: CellId(0),
            passed,
            time: None,
            jump: 0,
            most_lead: 0,
        }));
    }
    assert!(script.followed.trash().map(|it| it.age).eq([passed]));
    script.find_tail(&whole);
    assert!(script.followed.trash().all(|it| it.age.is_zero()));
}
