//! The batches of a rollout, checked against the groups by themselves.

use super::zones::fleet;
use super::*;
use crate::Batches;

/// Checks what holds for any plan. The voters are evenly spaced.
fn plan(cells: &[View], out: &BTreeSet<PeerId>) -> Batches {
    let (view, groups) = (&cells[0], Vec::from_iter(cells.iter().flat_map(View::group_outlines)));
    let peers = BTreeSet::from_iter(view.peers().map(|peer| peer.id));
    let voters = Vec::from_iter((0..13).map(|voter| PeerId(voter * peers.len() as u32 / 13)));
    let plan = view.restart_batches(&peers, &groups, &voters, out);
    let mut dealt = [plan.batches.concat(), plan.held_back.clone()].concat();
    dealt.sort_unstable();
    assert!(dealt.iter().eq(&peers));
    for batch in &plan.batches {
        for members in groups.iter().map(|group| &group.members[..]).chain([&voters[..]]) {
            let restarts = |peer: &&PeerId| batch.binary_search(peer).is_ok();
            let gone = members.iter().filter(|peer| restarts(peer) || out.contains(peer)).count();
            assert!(gone <= 2 || !members.iter().any(|peer| restarts(&peer)));
        }
    }
    let sizes = Vec::from_iter(plan.batches.iter().map(Vec::len));
    println!(
        "{} peers, {} groups: {sizes:?}, {} held back, split: {}",
        peers.len(),
        groups.len(),
        plan.held_back.len(),
        plan.splits_machines
    );
    assert!(sizes.len() <= 20);
    plan
}

#[test]
fn any_cluster_restarts_in_twenty_batches_that_leave_each_cell_a_whole_home() {
    let small = (14..=70).chain([100, 140, 209]).map(|peers| (peers, peers as usize / 14));
    for (peers, homes) in small.chain([(140, 1), (140, 40), (1000, 2), (1000, 10), (9000, 40)]) {
        let cells = fleet(peers, peers, homes, |_| None);
        let Batches { batches, held_back, splits_machines } = plan(&cells, &BTreeSet::new());
        assert!(held_back.is_empty() && !splits_machines);
        for view in cells.iter().filter(|_| homes > 1) {
            assert!(
                batches.iter().all(|batch| view.homes().any(|home| home.fits(batch, &[]))),
                "{peers} peers"
            );
        }
    }
}

#[test]
fn the_peers_of_a_machine_restart_together_where_that_leaves_room() {
    for (peers, machines, homes, is_split) in
        [(28, 14, 2, false), (140, 20, 10, false), (9000, 1000, 5, false), (28, 4, 2, true)]
    {
        let plan = plan(&fleet(peers, machines, homes, |_| None), &BTreeSet::new());
        assert_eq!((plan.held_back.len(), plan.splits_machines), (0, is_split));
    }
}

#[test]
fn peers_that_are_out_use_up_the_room_of_their_groups() {
    let cells = fleet(9000, 9000, 40, |_| None);
    let out = BTreeSet::from_iter((1..9000).step_by(199).map(PeerId));
    let is_short = |group: &&Group| group.members.iter().filter(|peer| out.contains(peer)).count() >= 2;
    let short = cells.iter().flat_map(View::groups).filter(is_short).flat_map(|group| group.members);
    assert_eq!(BTreeSet::from_iter(plan(&cells, &out).held_back), BTreeSet::from_iter(short));
}

#[test]
fn a_feeder_that_stops_makes_way_unless_all_stop() {
    let mut script = Script::small(140);
    let before = script.followed.feeders(CellId(0));
    script.run(Command::SetStopping { peer: before[0] });
    let after = script.followed.feeders(CellId(0));
    assert!(after.len() == 3 && after[..2] == before[1..] && after[2] != before[0]);
    (0..140).for_each(|id| _ = script.run(Command::SetStopping { peer: PeerId(id) }));
    assert_eq!(script.followed.feeders(CellId(0)), before);
}
