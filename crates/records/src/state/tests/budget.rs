//! However much is to be moved, the fleet keeps to one budget.

use super::*;
use crate::Sealed;
use crate::placement::{BEGUN_IN_A_ROUND, MOST_MOVING};

const CELL: CellId = CellId(0);

/// Cells of 42 peers in zones of four. Each of cell 0's three homes has so many folded stripes.
fn fleet(cells: u32, stripes: usize, floor: format::Version) -> Script {
    let settings = Settings { cell_size: 42, ..Settings::default() };
    let mut script =
        Script::in_zones(42 * cells, 42 * cells, settings, |peer| Some(peer / (4 * cells))).spread();
    script.state.common.gate = format::Gate::at(floor);
    script.add_to_each_home(script.table, stripes);
    script
}

impl Script {
    fn add_to_each_home(&mut self, table: TableId, stripes: usize) {
        let homes = self.homes();
        let sealed = |home: &Group| Sealed {
            table,
            group: home.id,
            moves: 0,
            past: Vec::new(),
            summary: Summary { rows: 100, weight: 10, time: None, untimed: true, hourly: true },
            digest: Digest::EMPTY,
        };
        self.state.add_folded(CELL, homes.iter().cycle().take(homes.len() * stripes).map(sealed).collect());
        self.followed = self.state.view(CELL);
    }

    /// Marks them down, and gives their homes successors.
    fn lose(&mut self, peers: &[PeerId]) {
        peers.iter().for_each(|&peer| _ = self.run(Command::SetUp { peer, up: false }));
        self.regroup(peers);
    }

    fn begin_moves(&mut self, lost: &[PeerId]) {
        let commands = [self.followed.next_moves(lost), self.followed.fold(16)].concat();
        commands.into_iter().for_each(|command| _ = self.run(command));
    }

    /// Ends the moves out of all groups but the `stuck` one.
    fn end_moves(&mut self, stuck: Option<GroupId>) {
        let view = self.followed.clone();
        for peer in view.peers_of(CELL).filter(|peer| peer.up) {
            let is_member =
                |it: &&Stripe| view.group(it.moving_to.unwrap()).unwrap().members.contains(&peer.id);
            let stripes = view.moving_stripes().filter(is_member).filter(|it| Some(it.group) != stuck);
            let reports = view.report_arrivals(peer.id, &Vec::from_iter(stripes.map(|stripe| stripe.id)));
            reports.into_iter().for_each(|report| assert_eq!(self.run(report), Outcome::Done));
        }
    }

    fn stripes_in(&self, group: GroupId) -> usize {
        self.followed.cohorts_in(group).map(|cohort| cohort.tally.stripes).sum()
    }

    fn homes(&self) -> Vec<Group> {
        self.followed.homes().cloned().collect()
    }
}

#[test]
fn stuck_moves_stay_within_the_cells_share_and_hold_up_no_other_group() {
    for floor in [format::V4, format::V5] {
        let mut script = fleet(64, 600, floor);
        let homes = script.homes();
        let lost = [homes[0].members[0], homes[1].members[1]];
        script.lose(&lost[..1]);
        for _ in 0..40 {
            let before = script.followed.moving_stripes().len();
            script.begin_moves(&lost[..1]);
            assert!(script.followed.moving_stripes().len() <= before + BEGUN_IN_A_ROUND / 64);
        }
        let stuck = script.followed.moving_stripes().len();
        assert!((256..=512).contains(&stuck), "{stuck}");

        script.lose(&lost);
        for _ in 0..20 {
            script.begin_moves(&lost);
            script.end_moves(Some(homes[0].id));
            assert!(script.followed.holdings.stripes.len() <= stuck + 64);
        }
        assert_eq!((script.stripes_in(homes[1].id), script.followed.moving_stripes().len()), (0, stuck));
        for _ in 0..20 {
            script.end_moves(None);
            script.begin_moves(&lost);
        }
        assert_eq!((script.stripes_in(homes[0].id), script.followed.all_stripes().len()), (0, 1800));
        assert_eq!(format::encode(&script.followed.holdings), format::encode(&script.state.holdings[&CELL]));
    }
}

#[test]
fn one_tables_lost_stripes_hold_up_no_later_stripes_of_another() {
    let mut script = fleet(64, 600, format::V5);
    let last_lost = script.followed.all_stripes().map(|stripe| stripe.id).max().unwrap();
    let columns = ["a", "b"].map(|name| (name.to_owned(), Type::Int, true));
    let schema = Box::new(Schema::new(columns.to_vec(), None, Vec::new()).unwrap());
    let Outcome::Table(other) = script.run(Command::CreateTable { name: "other".into(), schema }) else {
        panic!()
    };
    script.add_to_each_home(other, 100);
    script.run(Command::SetUp { peer: PeerId(1), up: false });
    script.run(Command::SetUp { peer: PeerId(1), up: true });
    script.add_to_each_home(script.table, 100);
    let home = script.homes().swap_remove(0);
    script.lose(&home.members[..1]);
    for _ in 0..40 {
        script.begin_moves(&home.members[..1]);
        let view = script.followed.clone();
        let sound = Vec::from_iter(view.moving_stripes().map(|it| it.id).filter(|&id| id > last_lost));
        for peer in view.peers_of(CELL).filter(|peer| peer.up) {
            view.report_arrivals(peer.id, &sound).into_iter().for_each(|report| _ = script.run(report));
        }
    }
    assert!(script.followed.moving_stripes().len() > 256);
    assert_eq!(script.stripes_in(home.id), 600);
}

#[test]
fn the_newest_stripes_of_the_group_with_the_fewest_fragments_go_first_in_one_command() {
    let mut script = fleet(64, 100, format::V5);
    let homes = script.homes();
    let lost = [homes[0].members[0], homes[2].members[1], homes[2].members[2]];
    script.lose(&lost);
    let endangered = script.followed.all_stripes().filter(|it| it.group == homes[2].id);
    let newest = Vec::from_iter(endangered.skip(100 - 32).map(|stripe| stripe.id));
    assert_eq!(script.followed.next_moves(&lost).len(), 1);
    script.begin_moves(&lost);
    assert_eq!(Vec::from_iter(script.followed.moving_stripes().map(|stripe| stripe.id)), newest);
}

#[test]
fn the_voters_begin_no_move_beyond_the_fleets_limit_whatever_is_proposed() {
    let mut script = fleet(1, MOST_MOVING / 3 + 1000, format::V5);
    let (homes, view) = (script.homes(), script.followed.clone());
    for (home, next) in homes.iter().zip(homes.iter().cycle().skip(1)) {
        let stripes =
            Vec::from_iter(view.all_stripes().filter(|it| it.group == home.id).map(|it| (it.id, 0)));
        for stripes in stripes.chunks(BEGUN_IN_A_ROUND) {
            script.run(Command::MoveMany { stripes: stripes.to_vec(), to: Target::Existing(next.id) });
        }
    }
    assert_eq!(
        [script.followed.moving_stripes().len(), script.followed.holdings.stripes.len()],
        [MOST_MOVING; 2]
    );

    let Stripe { id, moves, group, .. } = *script.followed.moving_stripes().next().unwrap();
    let call_off = |moves| Command::MoveMany { stripes: vec![(id, moves)], to: Target::Existing(group) };
    assert_eq!(script.run(call_off(moves - 1)), Outcome::Refused(Refusal::Outdated));
    assert_eq!(script.run(call_off(moves)), Outcome::Done);
    assert_eq!(script.followed.moving_stripes().len(), MOST_MOVING - 1);
}

#[test]
fn a_zone_is_out_once_most_of_it_is_down_but_shelters_no_member_of_a_group_with_four_down() {
    let mut script = fleet(1, 1, format::V5);
    let mut down = |peers: &[PeerId]| {
        peers.iter().for_each(|&peer| _ = script.run(Command::SetUp { peer, up: false }));
        (script.followed.away_with_their_zones(), script.homes())
    };
    assert!(down(&[0, 1].map(PeerId)).0.is_empty());
    let (away, homes) = down(&[2, 3].map(PeerId));
    assert_eq!(away, [0, 1, 2, 3].map(PeerId).into());

    let home = homes.iter().find(|home| home.members.contains(&PeerId(0))).unwrap();
    let (inside, outside): (Vec<PeerId>, Vec<PeerId>) = home.members.iter().partition(|it| away.contains(it));
    let (last, others) = outside[..4 - inside.len()].split_last().unwrap();
    assert_eq!(down(others).0, away);
    assert_eq!(down(&[*last]).0, &away - &inside.into_iter().collect());
}
