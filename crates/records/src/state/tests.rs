use std::collections::{BTreeMap, BTreeSet};

use layout::{AppendId, Digest, Slot, Summary, Type};
use proptest::prelude::*;

use super::*;
use crate::command::Verdict;
use crate::{Commit, Group, Stripe, Target, seats};

mod balance;
mod batches;
mod budget;
mod churn;
mod domains;
mod forks;
mod gate;
mod late;
mod log;
mod order;
mod passed_over;
mod producers;
mod retention;
mod salvage;
mod texts;
mod trash;
mod undated;
mod volumes;
mod zones;

/// A state machine, and the view of cell 0 as a peer would have it from the changes alone.
struct Script {
    state: State,
    followed: View,
    table: TableId,
    ids: u64,
    /// Every entry so far.
    log: Vec<Vec<Proposal>>,
}

impl View {
    fn wants_move(&self, stripe: &Stripe, without: &[PeerId]) -> bool {
        self.relocate(stripe, without).is_some()
    }
}

impl Script {
    fn new(peers: u32, domains: u32, settings: Settings) -> Script {
        Script::in_zones(peers, domains, settings, |_| None)
    }

    fn in_zones(peers: u32, domains: u32, settings: Settings, zone: impl Fn(u32) -> Option<u32>) -> Script {
        let state = State::new(ClusterId(1), settings);
        let mut script =
            Script { state, followed: View::default(), table: TableId(0), ids: 0, log: Vec::new() };
        script.join_zones(0..peers, |peer| peer * domains / peers, zone);
        let columns = ["a", "b"].map(|name| (name.to_owned(), Type::Int, true));
        let schema = Box::new(Schema::new(columns.to_vec(), None, Vec::new()).unwrap());
        let Outcome::Table(table) = script.run(Command::CreateTable { name: "t".into(), schema }) else {
            panic!()
        };
        Script { table, ..script }
    }

    fn small(peers: u32) -> Script {
        Script::new(peers, peers, Settings { stripe_rows: 100, ..Settings::default() }).spread()
    }

    /// Seats all the peers that make up whole homes, as a cell does once it holds much. Of cell 0.
    fn spread(mut self) -> Script {
        while (self.followed.homes().count() + 1) * 14 <= self.followed.peers_of(CellId(0)).count() {
            self.run_for_group(self.followed.new_home().unwrap());
        }
        self
    }

    fn join(&mut self, peers: std::ops::Range<u32>, domain: impl Fn(u32) -> u32) {
        self.join_zones(peers, domain, |_| None);
    }

    fn join_zones(
        &mut self,
        peers: std::ops::Range<u32>,
        domain: impl Fn(u32) -> u32,
        zone: impl Fn(u32) -> Option<u32>,
    ) {
        for peer in peers {
            self.run(Command::Join {
                peer: PeerId(peer),
                address: String::new(),
                domain: domain(peer).to_string(),
                cell: None,
                program: None,
                zone: zone(peer).map(|zone| zone.to_string().parse().unwrap()),
            });
        }
        self.write(self.state.welcome());
    }

    /// As a writer does: it takes a group that fits, or else has one formed.
    fn detour(&mut self, group: GroupId, without: &[PeerId], held: &[(PeerId, Slot)]) -> Option<GroupId> {
        let view = self.followed.clone();
        let home = view.group(view.group(group)?.home())?;
        match view.writable(without, held).min_by_key(|group| group.home() != home.id) {
            Some(group) => Some(group.id),
            None => Some(self.run_for_group(view.detour(home, without, held)?)),
        }
    }

    fn regroup(&mut self, without: &[PeerId]) {
        while let Some(command) = self.followed.regroup(without, &self.state.settings) {
            self.run_for_group(command);
        }
    }

    /// Gives the stripe's home a successor if it has any of `without`, and then moves the stripe. Returns where it will
    /// end up.
    fn relocate(&mut self, id: StripeId, without: &[PeerId]) -> GroupId {
        let view = &self.followed;
        let home = view.group(view.home_of(&view.stripe(id).unwrap())).unwrap();
        if let Some(command) = view.succeed(home, without).filter(|_| !home.fits(without, &[])) {
            self.run_for_group(command);
        }
        let stripe = self.followed.stripe(id).unwrap().clone();
        match self.followed.relocate(&stripe, without) {
            Some(command) => self.run_for_group(command),
            None => stripe.moving_to.unwrap_or(stripe.group),
        }
    }

    fn run_for_group(&mut self, command: Command) -> GroupId {
        match self.run(command.clone()) {
            Outcome::Group(group) => group,
            other => panic!("{command:?} gave {other:?}"),
        }
    }

    fn deliver(&mut self, proposal: Proposal) -> Verdict {
        self.write(vec![proposal])[0]
    }

    fn write(&mut self, entry: Vec<Proposal>) -> Vec<Verdict> {
        self.log.push(entry.clone());
        let receipts = self.state.apply(Snapshot(self.state.snapshot.0 + 1), entry);
        let changes = self.state.take_changes();
        changes
            .iter()
            .filter(|change| change.concerns(CellId(0)))
            .for_each(|change| self.followed.apply(change));
        self.followed.snapshot = self.state.snapshot;
        receipts.into_iter().map(|(_, verdict)| verdict).collect()
    }

    fn proposal(&mut self, command: Command) -> Proposal {
        self.ids += 1;
        Proposal::new(self.ids, self.state.snapshot, command)
    }

    fn run(&mut self, command: Command) -> Outcome {
        let proposal = self.proposal(command);
        self.deliver(proposal).unwrap()
    }

    fn commit(&self, group: GroupId, rows: u64, sequence: Option<u64>) -> Command {
        let summary = Summary { rows, weight: rows.div_ceil(10), time: None, untimed: true, hourly: true };
        let (append, born, producer) =
            (AppendId(self.ids), self.state.snapshot, sequence.map(|n| ("p".into(), n)));
        Command::Commit(Commit {
            table: self.table,
            group,
            append,
            born,
            summary,
            lookup_bytes: 0,
            outlasts: false,
            times: Vec::new(),
            no_rows_in: 0..0,
            producer,
            author: crate::Author::Root,
            digest: 0,
            request: Some(Default::default()),
        })
    }

    fn append(&mut self, group: GroupId, rows: u64, sequence: Option<u64>) -> Outcome {
        self.run(self.commit(group, rows, sequence))
    }

    fn home(&self) -> Group {
        self.followed.groups().find(|group| group.parent.is_none()).unwrap().clone()
    }

    fn stripe(&self) -> Stripe {
        self.followed.all_stripes().last().unwrap().clone()
    }

    fn rows(&self) -> u64 {
        self.followed.all_stripes().map(|stripe| stripe.summary.rows).sum()
    }

    fn report(&mut self, stripe: StripeId, group: GroupId, slots: std::ops::Range<usize>) {
        let members = self.followed.group(group).unwrap().members;
        for &peer in &members[slots] {
            let moves = self.followed.stripe(stripe).unwrap().moves;
            self.run(Command::Holds { stripe, group, peer, moves });
        }
    }
}

#[test]
fn a_fleet_is_dealt_into_even_cells_and_groups_across_machines() {
    let mut script = Script::new(1400, 40, Settings::default());
    script.join(1400..1700, |peer| 100 + peer % 20);
    assert_eq!(script.followed.cells().len(), 12);
    for cell in script.followed.cells().collect::<Vec<_>>() {
        assert_eq!(script.state.view(cell).groups().len(), 1, "an empty cell needs one home");
        for _ in 1..10 {
            script.run_for_group(script.state.view(cell).new_home().unwrap());
        }
        let view = script.state.view(cell);
        assert!((140..=143).contains(&view.peers_of(cell).count()));
        assert!(!view.groups().any(|group| view.shares_domain(group)));
        assert_eq!(view.homes_of_peers().len(), 140, "a peer is in two homes while another is in none");
    }
}

#[test]
fn long_strings_close_a_stripe_before_its_lanes_outgrow_a_message() {
    let (mut script, third) = (Script::small(14), crate::stripes::limits::USUAL.weight / 3);
    for weight in [third, third, third, third, 9 * third, 1] {
        let Command::Commit(mut commit) = script.commit(script.home().id, 1, None) else { panic!() };
        commit.summary.weight = weight;
        script.run(Command::Commit(commit));
    }
    let stripes: Vec<_> =
        script.followed.all_stripes().map(|stripe| (stripe.appends, stripe.closed)).collect();
    assert_eq!(stripes, [(3, true), (1, true), (1, true), (1, false)]);
}

#[test]
fn the_definitions_of_rollups_do_not_fill_every_peer() {
    let mut script = Script::small(14);
    let (table, definition) = (script.table, vec![0; 1 << 20]);
    let create = |number: u32| Command::CreateRollup {
        is_default: false,
        table,
        name: number.to_string(),
        definition: definition.clone(),
    };
    assert_eq!((0..20).filter(|&number| script.run(create(number)) == Outcome::Done).count(), 16);
}

#[test]
fn no_cell_is_too_small_for_a_group() {
    for peers in 14..70 {
        let mut script = Script::new(peers, peers, Settings { cell_size: 14, ..Settings::default() });
        script.join(peers..peers + 15, |peer| peer);
        assert!(
            script.followed.cells().all(|cell| script.state.view(cell).homes().count() == 1),
            "{peers} peers"
        );
    }
}

#[test]
fn a_producer_gets_its_first_reply_again() {
    let mut script = Script::small(28);
    let group = script.home().id;
    let first = script.append(group, 5, Some(7));
    assert_eq!(script.append(GroupId(999), 5, Some(7)), first);
    assert_eq!(script.append(group, 6, Some(7)), Outcome::Refused(Refusal::StaleSequence { latest: 7 }));
    assert_eq!(script.append(group, 5, Some(6)), Outcome::Refused(Refusal::StaleSequence { latest: 7 }));
    assert_eq!(script.append(GroupId(999), 1, Some(9)), Outcome::Refused(Refusal::GroupClosed));
    assert!(matches!(script.append(group, 1, Some(9)), Outcome::Committed { rows: 1, .. }));
    assert_eq!(script.rows(), 6);
}

#[test]
fn a_commit_sent_again_after_its_producer_has_gone_on_is_not_called_stale() {
    let mut script = Script::small(28);
    let group = script.home().id;
    let commit = script.proposal(script.commit(group, 5, Some(7)));
    let (first, again) = (script.deliver(commit.clone()), Proposal { again: true, ..commit });
    assert_eq!(script.deliver(again.clone()), first);
    script.append(group, 1, Some(8));
    assert_eq!((script.deliver(again.clone()), script.rows()), (first, 6));

    // A sealed stripe no longer lists its appends.
    let stripe = script.stripe().id;
    script.run(Command::CloseStripe { stripe });
    script.report(stripe, group, 0..14);
    assert_eq!((script.deliver(again), script.rows()), (None, 6));

    // One that was stale from its birth has never committed, however often it was sent.
    let stale = Proposal { again: true, ..script.proposal(script.commit(group, 5, Some(7))) };
    assert_eq!(script.deliver(stale), Some(Outcome::Refused(Refusal::StaleSequence { latest: 8 })));
}

#[test]
fn a_stale_commit_sent_twice_by_a_writer_whose_view_lags_is_called_stale() {
    let mut script = Script::small(28);
    let group = script.home().id;
    script.append(group, 100, Some(7));
    script.report(script.stripe().id, group, 0..14);
    let born_early = script.proposal(script.commit(group, 100, Some(7)));
    for latest in [8, 9] {
        script.append(group, 1, Some(latest));
        let verdict = script.deliver(Proposal { again: true, ..born_early.clone() });
        assert_eq!(verdict, Some(Outcome::Refused(Refusal::StaleSequence { latest })));
    }
    assert_eq!(script.rows(), 102);
}

#[test]
fn a_commit_delivered_again_is_never_added_twice_nor_called_refused() {
    let mut script = Script::small(28);
    let group = script.home().id;
    let (commit, late) = (script.commit(group, 5, None), script.commit(group, 5, None));
    let commit = script.proposal(commit);
    let first = script.deliver(commit.clone());
    script.run(Command::RaiseFloor { group, floor: script.state.snapshot });
    assert_eq!(script.deliver(commit.clone()), first);
    assert_eq!(script.run(late), Outcome::Refused(Refusal::GroupClosed));
    for _ in 0..recent::CAPACITY {
        script.append(group, 0, None);
    }
    assert_eq!(script.deliver(commit), None);
    assert_eq!(script.rows(), 5);
}

#[test]
fn a_second_delivery_is_told_the_snapshot_of_the_first() {
    let mut script = Script::small(28);
    let drop = script.proposal(Command::DropTable { table: script.table, cascade: false, to_trash: false });
    let outcome = script.deliver(drop.clone());
    let first = script.state.snapshot;
    assert_eq!(script.state.apply(Snapshot(first.0 + 1), vec![drop]), [(first, outcome)]);
}

#[test]
fn a_stripe_is_named_exactly_at_every_snapshot_until_it_is_sealed() {
    let mut script = Script::small(28);
    let (group, before) = (script.home().id, script.state.snapshot);
    for _ in 0..2 {
        let commits = (0..2).map(|_| script.proposal(script.commit(group, 25, None))).collect();
        script.state.apply(Snapshot(script.state.snapshot.0 + 2), commits);
    }
    script.write(Vec::new());
    let stripe = script.stripe();
    let two = stripe.entries(0).unwrap().take(2).fold(Digest::EMPTY, Digest::then);
    let name_at =
        |offset| stripe.name_at(Snapshot(before.0 + offset)).map(|name| (name.appends, name.digest));
    assert_eq!([1, 2, 3, 4].map(name_at), [None, Some((2, two)), Some((2, two)), Some((4, stripe.digest))]);

    assert!(stripe.closed);
    script.report(stripe.id, group, 0..13);
    assert!(!script.stripe().is_sealed());
    script.report(stripe.id, group, 12..14);
    assert_eq!(script.stripe().name_at(Snapshot(before.0 + 2)), Some(stripe.name()));
}

#[test]
fn a_detour_is_reused_then_folded_back_and_dropped() {
    let mut script = Script::small(15);
    let (home, groups) = (script.home(), script.followed.groups().len());
    let everywhere = |peer: &&PeerId| script.followed.groups().all(|group| group.members.contains(peer));
    let slow = *home.members.iter().find(everywhere).unwrap();
    let ask = script.followed.detour(&home, &[slow], &Vec::from_iter(seats(&home.members))).unwrap();
    let detour = script.run_for_group(ask.clone());
    assert_eq!(script.run(ask), Outcome::Refused(Refusal::Outdated), "two writers made two detours");
    assert_eq!(script.detour(home.id, &[slow], &[]), Some(detour));
    let members = script.followed.group(detour).unwrap().members;
    assert!(home.members.iter().zip(members).all(|(&old, new)| (old == new) != (old == slow)));

    script.append(detour, 5, None);
    script.run(Command::CloseGroup { group: detour });
    let stripe = script.stripe();
    assert!(stripe.closed && script.followed.wants_move(&stripe, &[]));
    assert_eq!(script.relocate(stripe.id, &[]), home.id);
    script.report(stripe.id, home.id, 0..13);
    assert_eq!(script.stripe().group, detour);
    script.report(stripe.id, home.id, 13..14);
    assert_eq!((script.stripe().group, script.followed.groups().len()), (home.id, groups));
}

#[test]
fn the_one_spare_peer_replaces_one_of_two_lost_members() {
    for (sealed, lost_late) in [(14, false), (12, false), (14, true)] {
        let mut script = Script::small(15);
        let home = script.home();
        script.append(home.id, 100, None);
        let id = script.stripe().id;
        script.report(id, home.id, 0..sealed);
        let lost = vec![home.members[12], home.members[13]];
        let fall = |script: &mut Script| {
            lost.iter().for_each(|&peer| _ = script.run(Command::SetUp { peer, up: false }));
        };
        if !lost_late {
            fall(&mut script);
        }
        assert!(script.followed.wants_move(&script.stripe(), &lost));
        let side = script.relocate(id, &lost);
        let members = script.followed.group(side).unwrap().members;
        assert_eq!(Vec::from_iter((0..14).filter(|&slot| members[slot] != home.members[slot])), [12]);
        assert!(!script.followed.wants_move(&script.stripe(), &lost));

        script.report(id, side, 1..13);
        assert_eq!(script.stripe().group, home.id, "it did not wait for a member that is up");
        script.report(id, side, 0..1);
        if lost_late {
            assert_eq!(script.stripe().group, home.id);
            fall(&mut script);
            assert!(script.followed.wants_move(&script.stripe(), &lost));
            script.relocate(id, &lost);
        }
        let stripe = script.stripe();
        assert_eq!((stripe.group, stripe.is_sealed()), (side, sealed == 14));
        assert!(script.followed.is_stranded(&stripe, &lost) && !script.followed.wants_move(&stripe, &lost));
        script.report(id, side, 13..14);
        assert!(script.stripe().is_sealed());
    }
}

#[test]
fn a_former_holder_gets_another_slot_only_for_a_lost_member_and_once_it_has_erased_its_own() {
    let mut script = Script::small(15);
    (script.state.common.gate.floor, script.followed.common.gate.floor) = (format::V3, format::V3);
    let home = script.home();
    script.append(home.id, 100, None);
    let (id, former, lost) = (script.stripe().id, home.members[13], [home.members[0]]);
    let next = script.relocate(id, &[former]);
    script.report(id, next, 0..14);
    assert_eq!(script.followed.last_resort(&script.stripe(), &lost, |_| true), None, "it is only leaving");
    script.run(Command::SetUp { peer: lost[0], up: false });
    assert_eq!(script.followed.last_resort(&script.stripe(), &lost, |_| false), None);
    assert_eq!(script.followed.last_resort(&script.stripe(), &lost, |_| true), Some(former));

    let (vacate, moves) = (|peer, moves| Command::Vacate { stripe: id, peer, moves }, script.stripe().moves);
    assert_eq!(script.run(vacate(former, moves - 1)), Outcome::Refused(Refusal::Outdated));
    assert_eq!(script.run(vacate(home.members[1], moves)), Outcome::Refused(Refusal::Outdated));
    assert!(script.followed.is_stranded(&script.stripe(), &lost));
    assert_eq!(script.run(vacate(former, moves)), Outcome::Done);
    let last = script.relocate(id, &lost);
    assert_eq!(script.followed.group(last).unwrap().members[0], former);
}

#[test]
fn a_move_waits_for_a_newcomer_that_is_down() {
    let mut script = Script::small(15);
    let home = script.home();
    script.append(home.id, 100, None);
    let stripe = script.stripe().id;
    let next = script.relocate(stripe, &[home.members[13]]);
    let peer = script.followed.group(next).unwrap().members[13];
    script.run(Command::SetUp { peer, up: false });
    script.report(stripe, next, 0..13);
    assert_eq!(script.stripe().group, home.id);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Peers fail, appends take detours, and moves start, end or are abandoned, in any order.
    #[test]
    fn churn_never_gives_a_second_slot_and_groups_stay_few(
        peers in 16u32..40,
        steps in prop::collection::vec((0..5, any::<u32>(), any::<usize>()), 300),
    ) {
        let mut script = Script::small(peers);
        let homes = script.followed.groups().len();
        let mut slots = BTreeMap::new();
        for (kind, peer, pick) in steps {
            let (view, without) = (script.followed.clone(), vec![PeerId(peer % peers)]);
            let group = view.groups().nth(pick % view.groups().len()).unwrap().id;
            match (kind, view.all_stripes().nth(pick % view.all_stripes().len().max(1)).as_deref()) {
                (0, _) => if let Some(group) = script.detour(group, &without, &[]) {
                    script.append(group, 60, None);
                    // A new stripe's rows may have been sent to the home first.
                    let (view, stripe) = (&script.followed, script.stripe());
                    if stripe.group == group && stripe.appends == 1 {
                        let used = view.group(group).unwrap();
                        let tried = seats(&view.group(used.home()).unwrap().members);
                        slots.extend(tried.filter(|(peer, _)| used.slot_of(*peer).is_none()).map(|(peer, slot)| ((stripe.id, peer), slot)));
                    }
                },
                (1, _) => _ = script.run(Command::CloseGroup { group }),
                (2, Some(stripe)) => _ = script.relocate(stripe.id, &without),
                (3, Some(stripe)) => _ = script.relocate(stripe.id, &[]),
                (_, Some(&Stripe { id, moving_to: Some(target), .. })) => script.report(id, target, 0..14),
                _ => {}
            }
            let view = &script.followed;
            for stripe in view.all_stripes() {
                for group in stripe.moving_to.into_iter().chain([stripe.group]) {
                    for (peer, slot) in seats(&view.group(group).unwrap().members) {
                        prop_assert_eq!(*slots.entry((stripe.id, peer)).or_insert(slot), slot);
                    }
                }
            }
            if let Some(stripe) = &view.all_stripes().nth(pick % view.all_stripes().len().max(1)) {
                for (lost, slot) in seats(&view.group(stripe.group).unwrap().members) {
                    let may_take = |peer| peer != lost && slots.get(&(stripe.id, peer)).is_none_or(|&held| held == slot);
                    prop_assert_eq!(view.is_stranded(stripe, &[lost]), !(0..peers).map(PeerId).any(may_take));
                }
                // With several lost, a slot goes to a peer that has had it, or else to one that has had none.
                let members = view.group(stripe.group).unwrap().members;
                let lost = &members[pick % 11..][..4];
                let others = || (0..peers).map(PeerId).filter(|peer| !members.contains(peer));
                let had = |slot| others().any(|peer| slots.get(&(stripe.id, peer)) == Some(&slot));
                let owned = seats(&members).filter(|&(peer, slot)| lost.contains(&peer) && had(slot)).count();
                let fresh = others().filter(|&peer| !slots.contains_key(&(stripe.id, peer))).count();
                prop_assert_eq!(view.best_target(stripe, lost).1.len(), lost.len().min(owned + fresh));
                prop_assert_eq!(view.is_stranded(stripe, lost), owned + fresh < lost.len());
            }
            crate::stripes::tests::check(view, script.table, (0, 0), Snapshot(pick as u64 % view.snapshot.0));
            let used = |id| view.all_stripes().any(|stripe| stripe.group == id || stripe.moving_to == Some(id));
            prop_assert!(view.groups().all(|group| group.open || used(group.id)));
            prop_assert!(view.groups().all(|group| group.members.iter().collect::<BTreeSet<_>>().len() == 14));
            prop_assert_eq!(view.groups().filter(|group| group.parent.is_none()).count(), homes);
        }
        let encode = format::encode;
        prop_assert_eq!(encode(&script.followed), encode(&script.state.view(CellId(0))));
        script.run(Command::DropTable { table: script.table, cascade: false, to_trash: false });
        prop_assert!(script.followed.all_stripes().len() == 0 && script.followed.groups().all(|group| group.open));
    }
}
