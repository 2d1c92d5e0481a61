//! The model of folding: two catalogs get the same commands, and only one folds. They must give the same outcomes, and
//! tell every member the same about what to keep, whatever moves, expires, is dropped, or is lost with the end of the log.

use std::time::Duration;

use layout::log::{EntryId, Leader};
use layout::{MINUTE, StripeName};

use super::*;
use crate::{Build, BuildId, Cuts, Find, Finds, Found, Purged, Remainder, RollupId, Run};

const CELL: CellId = CellId(0);
const PERIOD: Duration = Duration::from_secs(3600);

struct Twins {
    /// Its `followed` view has had only the changes.
    folding: Script,
    plain: State,
    /// The names under which members may have sealed each stripe, in any history.
    sealed: BTreeMap<StripeId, BTreeSet<StripeName>>,
    /// Where a recovery may go back to.
    kept: Option<(State, State)>,
    /// The stripes that each build has really rolled up.
    rolled: BTreeMap<BuildId, BTreeSet<StripeId>>,
    recoveries: u32,
}

fn recover(state: &mut State, recoveries: u32) {
    let kept =
        EntryId { leader: Leader { term: 1, peer: 0 }, index: state.snapshot.0, process: Default::default() };
    // As the real gap does, it leads past every history so far.
    state.recover(kept, (u64::from(recoveries) << 24) - state.snapshot.0);
}

impl Twins {
    fn new() -> Twins {
        let mut folding = Script::small(30);
        let table = folding.table;
        folding.run(Command::SetRetention { table, period: Some(PERIOD), restores: true });
        let (name, definition) = ("r".into(), Vec::new());
        folding.run(Command::CreateRollup { table, name, definition, is_default: false });
        let (plain, (sealed, rolled)) = (folding.state.clone(), Default::default());
        Twins { folding, plain, sealed, kept: None, rolled, recoveries: 0 }
    }

    fn run(&mut self, command: Command) -> Outcome {
        let proposal = self.folding.proposal(command.clone());
        let outcome = self.folding.deliver(proposal.clone());
        let snapshot = self.folding.state.snapshot;
        if let Command::Fold { .. } = command {
            self.plain.apply(snapshot, Vec::new());
            self.plain.stripe_serials = self.folding.state.stripe_serials.clone();
        } else {
            assert_eq!(self.plain.apply(snapshot, vec![proposal])[0].1, outcome, "{command:?}");
            self.plain.take_changes();
        }
        outcome.unwrap()
    }

    fn append(&mut self, rows: u64, minute: i64, length: i64, group: GroupId) {
        let Command::Commit(mut commit) = self.folding.commit(group, rows, None) else { panic!() };
        if length % 5 != 0 {
            let time = ((minute - length) * MINUTE, (minute + 1) * MINUTE - 1);
            (commit.summary.time, commit.summary.untimed) = (Some(time), length % 7 == 0);
            commit.times.push(time.0..time.1 + 1);
        }
        commit.no_rows_in = i64::MIN..i64::MAX;
        self.run(Command::Commit(commit));
    }

    fn report(&mut self, stripe: &Stripe) {
        let group = stripe.moving_to.unwrap_or(stripe.group);
        for peer in self.folding.followed.group(group).unwrap().members {
            self.run(Command::Holds { stripe: stripe.id, group, peer, moves: stripe.moves });
        }
    }

    fn seal_and_fold(&mut self, loose: usize) {
        let view = self.folding.followed.clone();
        view.unsealed_stripes().filter(|stripe| stripe.closed).for_each(|stripe| self.report(stripe));
        self.folding.followed.fold(loose).into_iter().for_each(|command| _ = self.run(command));
    }

    fn roll_up(&mut self, lot: usize) {
        let view = self.folding.followed.clone();
        let Some(rollup) = view.rollups().next() else { return };
        let chain = view.chain(rollup.id);
        // Some stripes are out of reach.
        let new = view.unrolled(rollup).map(|stripe| stripe.id).filter(|id| (id.0 as usize ^ lot) & 3 != 0);
        let (merged, id) = (chain.len() - lot % (chain.len().min(3) + 1), BuildId(self.folding.ids));
        let mut stripes = BTreeSet::from_iter(new);
        let mut runs = Vec::from_iter(stripes.iter().copied().map(Run::from));
        for part in &chain[merged..] {
            stripes.extend(&self.rolled[&part.id]);
            runs.extend(&part.runs);
        }
        let (builder, summary, last, sheets) = (PeerId(0), Summary::default(), Snapshot(0), Vec::new());
        let build =
            Build { id, builder, runs, stripes: stripes.len(), summary, last, sheets, trimmed: false };
        self.rolled.insert(id, stripes);
        let change =
            view.rechain(view.keeper(rollup.id).unwrap().id, rollup.id, merged..chain.len(), Some(build));
        assert_eq!(self.run(Command::Rechain(change)), Outcome::Done);
    }

    /// With `again`, a second recovery finds only a checkpoint from the lost end, and cuts that back.
    fn lose_end(&mut self, again: bool) {
        let Some((mut folding, mut plain)) = self.kept.take() else { return };
        let cut = folding.snapshot;
        self.recoveries += 1;
        [&mut folding, &mut plain].into_iter().for_each(|state| recover(state, self.recoveries));
        if again {
            let cuts: Cuts = folding.view(CELL).cuts();
            self.note_sealed(&plain.view(CELL));
            (folding, plain) = (self.folding.state.clone(), self.plain.clone());
            self.recoveries += 1;
            for state in [&mut folding, &mut plain] {
                state.cut_back(cut, &cuts);
                recover(state, self.recoveries);
            }
        }
        (self.folding.followed, self.folding.state, self.plain) = (folding.view(CELL), folding, plain);
    }

    fn salvage(&mut self, lot: usize) {
        let view = self.folding.followed.clone();
        let lost = self.sealed.values().flatten().filter(|name| view.salvages_after(name.id) == Some(0));
        let (Some(&name), Some(table)) = (lost.cycle().nth(lot % 4), view.stored_table(self.folding.table))
        else {
            return;
        };
        let rows =
            Found::Stripe { name, summary: Summary { rows: 1, ..Summary::default() }, entries: Vec::new() };
        let finds = vec![Find { table: 0, members: self.folding.home().members, past: Vec::new(), rows }];
        let (seen, tables, remainder) = (view.snapshot(), vec![table.clone()], Remainder::default());
        self.run(Command::Salvage(Box::new(Finds { cell: CELL, seen, tables, finds, remainder })));
    }

    fn note_sealed(&mut self, plain: &View) {
        for stripe in plain.all_stripes().filter(|stripe| stripe.closed) {
            self.sealed.entry(stripe.id).or_default().insert(stripe.name());
        }
    }

    fn step(&mut self, kind: u8, lot: usize, minute: i64) {
        let (view, table) = (self.folding.followed.clone(), self.folding.table);
        let (seen, peer) = (view.snapshot(), PeerId(lot as u32 % 30));
        let stripe = view.all_stripes().nth(lot % view.all_stripes().len().max(1));
        let group = view.homes().nth(lot % view.homes().count()).unwrap().id;
        let horizon = view.retention(table).map_or(i64::MIN, |it| it.horizon());
        match (kind, stripe) {
            (0..=9, _) => self.append([40, 100, 333][lot % 3], minute, (lot % 97) as i64, group),
            (10..=15, _) => self.seal_and_fold(lot % 3 * (lot % 2)),
            (16 | 17, Some(stripe)) => {
                let member = view.group(stripe.group).unwrap().members[lot % 14];
                view.relocate(&stripe, &[member]).into_iter().for_each(|command| _ = self.run(command));
            }
            (18, Some(stripe)) => _ = self.run(stripe.move_to(Target::Existing(group))),
            (19 | 20, _) => view.moving_stripes().for_each(|stripe| self.report(stripe)),
            (21, Some(stripe)) => _ = self.run(Command::HasHeld { stripe: stripe.id, peer, slot: Slot(3) }),
            (22, _) => {
                view.regroup(&[peer], &self.plain.settings).into_iter().for_each(|it| _ = self.run(it))
            }
            (23, _) => {
                let horizon = (minute - (lot % 60) as i64) * MINUTE;
                self.run(Command::Expire { table, period: PERIOD, horizon, seen: Some(seen) });
            }
            (24, _) => {
                // A proposer may name any.
                let stripes = view.all_stripes().map(|it| it.id).filter(|id| (id.0 as usize ^ lot) & 7 != 0);
                self.run(Command::DeleteExpired {
                    table,
                    floor: horizon,
                    stripes: stripes.collect(),
                    seen: Some(seen),
                });
            }
            (25, _) if view.trashed(table).is_some() => {
                _ = self.run(Command::Undrop { table, name: "t".into() })
            }
            (25, _) if lot.is_multiple_of(3) => {
                _ = self.run(Command::DropTable { table, cascade: false, to_trash: true })
            }
            (26, _) if lot.is_multiple_of(4) => _ = self.run(Command::Purge { what: Purged::All, seen }),
            (26, _) => _ = self.run(Command::ResumeExpiry),
            (27 | 28, _) => self.roll_up(lot),
            (29, _) if self.kept.is_none() => {
                self.kept = Some((self.folding.state.clone(), self.plain.clone()))
            }
            (29, _) => self.lose_end(lot.is_multiple_of(2)),
            (30, _) => self.salvage(lot),
            // Nor is a fold any proposer's to get right.
            (31, _) => {
                let stripes = view.all_stripes().map(|stripe| stripe.id).collect();
                self.run(Command::Fold { table, stripes, in_a_volume: lot as u32 % 100 });
            }
            _ => {}
        }
    }

    fn check(&mut self, earlier: &View, window: (i64, i64)) {
        let (view, plain) = (self.folding.followed.clone(), self.plain.view(CELL));
        self.note_sealed(&plain);
        assert_eq!(format::encode(&view.holdings), format::encode(&self.folding.state.view(CELL).holdings));
        assert_eq!(view.holdings.groups, plain.holdings.groups);
        assert_eq!(view.all_stripes().len(), plain.all_stripes().len());
        let changed = view.stripes_changed_since(earlier);
        for id in self.sealed.keys().copied().chain(plain.open_stripes().map(|stripe| stripe.id)) {
            // A folded stripe does not say whether it has grown since a cut. If it has not, the search for more finds nothing.
            let all_it_has = plain.stripe(id).map(|stripe| stripe.appends);
            let searched =
                plain.salvages_after(id).or(all_it_has.filter(|_| view.salvages_after(id).is_some()));
            assert_eq!(view.salvages_after(id), searched);
            let placed =
                |view: &View| view.stripe(id).map(|it| (it.group, it.moving_to, it.moves, it.past.clone()));
            assert_eq!(placed(&view), placed(&plain));
            assert!(placed(&view) == placed(earlier) || changed.contains(&id));
            let Some((ours, exact)) = view.stripe(id).zip(plain.stripe(id)) else { continue };
            assert!(ours.name().is_all_of(&exact.name()));
            assert!(!ours.name().is_short() || self.sealed[&id].len() == 1, "its name is needed");
            assert!(ours.first <= exact.first && exact.last <= ours.last);
            let (a, b) = (ours.summary, exact.summary);
            assert_eq!(
                (a.untimed, a.hourly, a.time.map(|it| it.1)),
                (b.untimed, b.hourly, b.time.map(|it| it.1))
            );
            assert!(a.time <= b.time && a.weight >= b.weight && a.rows.abs_diff(b.rows) <= b.rows / 32);
        }
        crate::stripes::tests::check(&view, self.folding.table, window, earlier.snapshot());
        view.rollups().for_each(|rollup| self.check_chain(&view, rollup.id));
    }

    fn check_chain(&self, view: &View, id: RollupId) {
        let rollup = &view.common.rollups[&id];
        let mut waiting = BTreeSet::from_iter(view.unrolled(rollup).map(|stripe| stripe.id));
        for build in view.chain(id) {
            let listed = build.runs.iter().flat_map(|run| view.stripes_among(rollup.table, run.ids()));
            // One that has been deleted may be salvaged into another table, after a second recovery.
            let is_left = |&id: &StripeId| view.stripe(id).is_some_and(|it| it.table == rollup.table);
            let left = self.rolled[&build.id].iter().copied().filter(is_left);
            assert!(listed.map(|stripe| stripe.id).eq(left.clone()));
            assert_eq!(view.stripes_left(rollup.table, build), left.clone().count());
            left.into_iter().for_each(|id| assert!(waiting.insert(id), "a stripe would be counted twice"));
        }
        let horizon = view.retention(rollup.table).unwrap().horizon();
        let mut wanted = view.stripes(rollup.table).filter(|it| it.closed && !it.lies_before(horizon));
        assert!(wanted.all(|stripe| waiting.contains(&stripe.id)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    #[test]
    fn a_catalog_that_folds_decides_as_one_that_does_not(
        steps in prop::collection::vec((0..32u8, 0..1usize << 20), 160),
    ) {
        let mut twins = Twins::new();
        for (minute, (kind, lot)) in (1000..).zip(steps) {
            let earlier = twins.folding.followed.clone();
            twins.step(kind, lot, minute);
            let from = (minute - (lot % 150) as i64) * MINUTE;
            twins.check(&earlier, (from, from + (lot % 20) as i64 * MINUTE));
        }
    }
}

fn fill(twins: &mut Twins, stripes: i64) {
    for minute in 0..stripes {
        twins.append(333, 1000 + minute, 1, twins.folding.home().id);
    }
    twins.seal_and_fold(0);
}

#[test]
fn a_table_keeps_its_exact_count_of_rows_and_a_build_lists_it_in_one_run() {
    let mut twins = Twins::new();
    fill(&mut twins, 200);
    let (view, table) = (twins.folding.followed.clone(), twins.folding.table);
    assert_eq!(view.folded_stripes(), 200);
    assert_eq!(twins.folding.rows() as i64 + view.uncounted_rows(table), 200 * 333);
    while twins.folding.followed.pending_rollups() > 0 {
        twins.roll_up(1 + 4 * twins.folding.ids as usize % 7);
    }
    while twins.folding.followed.chain(view.rollups().next().unwrap().id).len() > 1 {
        twins.roll_up(2);
    }
    let chain = twins.folding.followed.chain(view.rollups().next().unwrap().id);
    assert_eq!((chain[0].runs.len(), chain[0].stripes), (1, 200));

    twins.run(Command::DropTable { table, cascade: false, to_trash: false });
    assert_eq!(
        (twins.folding.followed.all_stripes().len(), twins.folding.followed.holdings.folded.bytes()),
        (0, 0)
    );
}

#[test]
fn what_a_recovery_under_catalog_22_may_have_cut_is_never_folded() {
    let mut twins = Twins::new();
    twins.append(333, 1000, 1, twins.folding.home().id);
    [&mut twins.folding.state, &mut twins.plain].into_iter().for_each(|state| state.skip(1 << 20));
    twins.folding.followed = twins.folding.state.view(CELL);
    fill(&mut twins, 2);
    assert_eq!((twins.folding.followed.all_stripes().len(), twins.folding.followed.folded_stripes()), (3, 2));
}

#[test]
fn no_other_version_passes_for_a_stripe_that_was_folded_under_version_3() {
    let passing = |floor| {
        let mut twins = Twins::new();
        twins.folding.state.common.gate.floor = floor;
        twins.folding.followed = twins.folding.state.view(CELL);
        fill(&mut twins, 1);
        let exact = twins.plain.view(CELL).stripes(twins.folding.table).next().unwrap().name();
        let short = twins.folding.followed.stripe(exact.id).unwrap().name();
        assert!(short.is_short() && short.is_all_of(&exact));
        let other = |lot| layout::StripeName { digest: exact.digest.mix(lot), ..exact };
        (0..100_000).filter(|&lot| short.is_all_of(&other(lot))).count()
    };
    assert_eq!(passing(format::V3), 0);
    assert!(passing(format::Version(2)) > 0, "an earlier fold has the effect that it had");
}

#[test]
fn a_name_of_one_byte_is_widened_once_and_only_by_one_that_it_is_part_of() {
    let mut twins = Twins::new();
    twins.folding.state.common.gate.floor = format::Version(2);
    twins.folding.followed = twins.folding.state.view(CELL);
    fill(&mut twins, 1);
    let exact = twins.plain.view(CELL).stripes(twins.folding.table).next().unwrap().name();
    let (state, before) = (&mut twins.folding.state, twins.folding.followed.clone());
    assert!(before.narrow_names(None).0.contains(&exact.by_one_byte()));
    let mut widen = |flipped: u64| {
        let name = layout::StripeName { digest: layout::Digest(exact.digest.0 ^ flipped), ..exact };
        state.widen(vec![name.short()]).unwrap();
        state.view(CELL).stripe(exact.id).unwrap().name()
    };
    assert_eq!([1, 0, 256].map(&mut widen), [exact.by_one_byte(), exact.short(), exact.short()]);
    assert_eq!(state.view(CELL).stripes_changed_since(&before), [exact.id], "so members look again");
}

#[test]
#[expect(clippy::disallowed_methods, reason = "it compares two costs")]
fn finding_a_folded_stripe_takes_no_longer_among_thousands_of_tables() {
    const STRIPES: u64 = 6000;
    let least_time = |tables: u64| {
        let mut script = Script::small(14);
        let group = script.followed.groups().next().unwrap().id;
        let sealed = |number: u64| crate::Sealed {
            table: TableId(number % tables),
            group,
            moves: 0,
            past: Vec::new(),
            summary: Summary::default(),
            digest: layout::Digest(number),
        };
        script.state.add_folded(CELL, (0..STRIPES).map(sealed).collect());
        let view = script.state.view(CELL);
        let ids = Vec::from_iter(view.all_stripes().map(|stripe| stripe.id).step_by(300));
        let time = |_| {
            let began = std::time::Instant::now();
            assert!(ids.iter().all(|&id| view.stripe(id).is_some_and(|stripe| stripe.id == id)));
            began.elapsed()
        };
        // Some of so many short trials keep their core, however crowded the machine is.
        (0..200).map(time).min().unwrap()
    };
    let (few, many) = (least_time(2), least_time(2000));
    assert!(many < few * 10, "{few:?} with two tables, and {many:?} with 2,000");
}
