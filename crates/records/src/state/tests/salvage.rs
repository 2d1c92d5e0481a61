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
            tables: vec![self.state.common.tables[&self.table].clone()],
            finds: vec![Find { table: 0, members: self.home().members, past: Vec::new(), rows }],
            remainder: Remainder::default(),
        }))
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

    for (has_more, silent_peers, waits) in [(true, 0, true), (false, 5, true), (false, 0, false)] {
        let remainder = Remainder { has_more, silent_peers, ..Remainder::default() };
        let (cell, seen) = (CellId(0), script.state.snapshot);
        script.run(Command::Salvage(Box::new(Finds {
            cell,
            seen,
            tables: vec![],
            finds: vec![],
            remainder,
        })));
        assert_eq!(needs(&script), (waits, false));
    }

    script.run(script.salvage(Found::Tail {
        name: whole.name(),
        summary: whole.summary,
        entries: Vec::new(),
    }));
    assert_eq!(needs(&script), (false, true));
    script.run(Command::Purge { what: Purged::Unsalvaged, seen: script.state.snapshot });
    assert_eq!(needs(&script), (false, false));
}
