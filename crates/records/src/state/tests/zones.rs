//! A zone is one outage: how many of a group's members it gets, and what that costs.

use super::balance::{Week, rough};
use super::*;
use crate::panel::Panel;

fn settings() -> Settings {
    Settings { stripe_rows: 100, ..Settings::default() }
}

/// Every cell has so many homes.
pub(super) fn fleet(peers: u32, machines: u32, homes: usize, zone: impl Fn(u32) -> Option<u32>) -> Vec<View> {
    let mut script = Script::in_zones(peers, machines, Settings::default(), zone);
    let cells = Vec::from_iter(script.followed.cells());
    for &cell in &cells {
        (1..homes).for_each(|_| _ = script.run_for_group(script.state.view(cell).new_home().unwrap()));
    }
    cells.into_iter().map(|cell| script.state.view(cell)).collect()
}

fn most_in_a_zone(view: &View) -> usize {
    view.groups().flat_map(|group| view.by_zone(group.members).into_values()).max().unwrap()
}

/// How many peers are in no home, in one, and so on.
fn homes_of_peers(cells: &[View]) -> [usize; 7] {
    let mut counts = [0; 7];
    for view in cells {
        let homes = view.homes_of_peers();
        view.peers_of(view.cell()).for_each(|peer| counts[*homes.get(&peer.id).unwrap_or(&0) as usize] += 1);
    }
    counts
}

fn set_zones(script: &mut Script, zone: impl Fn(u32) -> u32) {
    let zones =
        script.followed.peers().map(|peer| (zone(peer.id.0).to_string().parse().unwrap(), vec![peer.id]));
    assert_eq!(script.run(Command::SetZones(zones.collect())), Outcome::Done);
}

#[test]
fn in_a_fleet_of_twelve_zones_none_has_three_of_a_group_or_two_feeders_of_a_cell() {
    let cells = fleet(9000, 9000, 40, |peer| Some(peer / 750));
    let homes = homes_of_peers(&cells);
    println!("peers by their number of homes: {homes:?}");
    for view in &cells {
        assert_eq!((most_in_a_zone(view), view.by_zone(view.feeders(view.cell())).len()), (2, 3));
    }
    assert!(homes[4] > 8800, "{homes:?}");
    let arbiters = cells[0].by_zone(Panel::wanted(&cells[0].common).0.iter().map(|arbiter| arbiter.id));
    assert!(arbiters.len() == 12 && arbiters.values().all(|count| (10..=11).contains(count)));
}

#[test]
fn with_no_zones_named_no_twelfth_of_a_fleet_in_a_row_has_five_of_a_group() {
    for (peers, machines) in [(9000, 9000), (9000, 1000), (1260, 140)] {
        let (cells, mut groups) = (fleet(peers, machines, 40, |_| None), [0; 8]);
        for Group { members, .. } in cells.iter().flat_map(View::groups) {
            let from =
                |first: &PeerId| members.iter().filter(|it| it.0.wrapping_sub(first.0) < peers / 12).count();
            groups[members.iter().map(from).max().unwrap().min(7)] += 1;
        }
        let homes = homes_of_peers(&cells);
        println!(
            "{machines} machines: groups by their most in a twelfth {groups:?}, peers by homes {homes:?}"
        );
        assert_eq!((&groups[5..], &homes[5..]), (&[0; 3][..], &[0; 2][..]));
    }
}

#[test]
fn zones_of_unequal_sizes_leave_the_shares_even() {
    let unequal = |peer: u32| {
        [30, 50, 66, 80, 92, 102, 112, 120, 127, 133, 137].partition_point(|&end| end <= peer) as u32
    };
    let layouts: [(&dyn Fn(u32) -> u32, usize); 3] =
        [(&|peer| peer * 12 / 140, 2), (&unequal, 4), (&|peer| peer / 35, 4)];
    for (zone, most) in layouts {
        let week = Week::load_into(
            Script::in_zones(140, 140, settings(), |peer| Some(zone(peer))),
            2_000,
            rough(140),
        );
        week.assert_even("after the load");
        assert!(most_in_a_zone(&week.churn.script.followed) <= most);
    }
}

#[test]
fn a_cell_that_is_given_zones_spreads_over_them_and_copies_little() {
    for stripes in [800, 2_000] {
        let mut week = Week::load_into(Script::new(140, 140, settings()), stripes, |_, _| false);
        // They have nothing to do with the addresses.
        set_zones(&mut week.churn.script, |peer| peer % 12);
        let (most, copies) = (most_in_a_zone(&week.churn.script.followed), week.churn.copies);
        week.rest();
        let share =
            (week.churn.copies - copies) * 100 / (week.churn.script.followed.all_stripes().len() * 14);
        println!("{stripes} stripes: up to {most} in a zone at first, and {share}% copied");
        week.assert_even("with zones");
        assert!(most > 2 && most_in_a_zone(&week.churn.script.followed) == 2 && share < 50);
    }
}

#[test]
fn a_zone_that_stays_out_is_repaired_into_the_others_without_crowding_them() {
    let mut week =
        Week::load_into(Script::in_zones(140, 140, settings(), |peer| Some(peer / 12)), 1_200, |_, _| false);
    week.kill(0..12);
    let view = &week.churn.script.followed;
    assert!(view.groups().all(|group| view.is_whole(group)) && most_in_a_zone(view) == 2);
}

#[test]
fn zones_that_cannot_be_spared_move_nothing_and_are_named() {
    let mut week = Week::load_into(Script::new(140, 140, settings()), 400, |_, _| false);
    let copies = week.churn.copies;
    for (zone, oversized) in [((|peer| peer % 3) as fn(u32) -> u32, 3), (|peer| peer.saturating_sub(129), 1)]
    {
        set_zones(&mut week.churn.script, zone);
        week.rest();
        assert_eq!(week.churn.script.followed.oversized_zones(CellId(0)).count(), oversized);
        assert_eq!(week.churn.copies, copies);
    }
}

#[test]
fn a_detour_takes_no_stand_in_from_the_zone_of_a_silent_member() {
    let view = fleet(140, 140, 10, |peer| Some(peer / 10)).remove(0);
    for home in view.homes() {
        for (place, silent) in home.members.into_iter().enumerate() {
            let Some(Command::FormGroup { members, .. }) = view.detour(home, &[silent], &[]) else {
                panic!()
            };
            assert_ne!(view.zone(members[place]), view.zone(silent));
        }
    }
}

#[test]
fn a_new_site_joins_the_cells_that_exist_until_they_would_double() {
    for (newcomers, cells) in [(280, 3), (560, 7)] {
        let mut script = Script::in_zones(420, 420, settings(), |peer| Some(peer / 35));
        script.join_zones(420..420 + newcomers, |peer| peer, |_| Some(99));
        assert_eq!(script.followed.cells().len(), cells);
    }
}

#[test]
fn a_peer_that_restarts_keeps_the_zone_that_the_operator_gave_it_and_is_stopping_no_more() {
    let (mut script, peer) = (Script::in_zones(14, 14, settings(), |_| Some(1)), PeerId(0));
    set_zones(&mut script, |_| 2);
    script.run(Command::SetStopping { peer });
    assert!(!script.followed.is_eligible(peer));
    script.join_zones(0..1, |peer| peer, |_| Some(1));
    assert!(script.followed.is_eligible(peer));
    assert_eq!(script.followed.zone(peer).unwrap().to_string(), "2");
}
