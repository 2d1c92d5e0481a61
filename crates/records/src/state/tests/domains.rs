//! A machine is one loss: who may put two fragments in one failure domain, and for how long.

use super::churn::Churn;
use super::*;

fn machines(peers: u32, domains: u32) -> Script {
    Script::new(peers, domains, Settings { stripe_rows: 100, ..Settings::default() }).spread()
}

/// Of two peers to a machine.
fn machine_of(peer: PeerId) -> [PeerId; 2] {
    [peer, PeerId(peer.0 ^ 1)]
}

fn set_up(script: &mut Script, peers: [PeerId; 2], up: bool) {
    peers.into_iter().for_each(|peer| _ = script.run(Command::SetUp { peer, up }));
}

fn crowded_stripes(view: &View) -> usize {
    view.all_stripes().filter(|stripe| view.shares_domain(view.group(stripe.group).unwrap())).count()
}

#[test]
fn a_detour_is_crowded_only_if_the_catalog_has_too_few_domains_up() {
    let mut script = machines(28, 14);
    let home = script.home();
    let machine = machine_of(home.members[0]);
    let shares_domain = |script: &mut Script, without: &[PeerId]| {
        let detour = script.detour(home.id, without, &Vec::from_iter(seats(&home.members)))?;
        Some(script.followed.shares_domain(script.followed.group(detour).unwrap()))
    };
    assert_eq!(shares_domain(&mut script, &machine), None);
    assert_eq!(shares_domain(&mut script, &machine[..1]), Some(false));
    set_up(&mut script, machine, false);
    assert_eq!(shares_domain(&mut script, &[]), Some(true));
}

#[test]
fn each_feeder_has_a_machine_to_itself_and_a_death_changes_only_its_own_cell() {
    let mut script = machines(1400, 40);
    let feeders = |view: &View| Vec::from_iter(view.cells().flat_map(|cell| view.feeders(cell)));
    let before = feeders(&script.followed);
    let domains = BTreeSet::from_iter(before.iter().map(|&peer| &script.followed.peer(peer).unwrap().domain));
    assert_eq!((before.len(), domains.len()), (30, 30));
    script.run(Command::SetUp { peer: before[0], up: false });
    let after = feeders(&script.followed);
    assert_eq!((&after[..2], &after[3..]), (&before[1..3], &before[3..]));
}

#[test]
fn no_number_of_late_peers_crowds_a_stripe() {
    let mut churn = Churn::of(machines(30, 20), 1);
    let peers: Vec<_> = (0..30).map(PeerId).collect();
    let mut detours = 0;
    for round in 0..300 {
        let without: Vec<_> = (0..round % 16).map(|_| churn.draw(&peers)).collect();
        let group = churn.draw(&churn.homes());
        let script = &mut churn.script;
        let held = Vec::from_iter(seats(&script.followed.group(group).unwrap().members));
        if let Some(detour) = script.detour(group, &without, &held) {
            script.append(detour, 10, None);
            detours += 1;
        }
        let stripe = script.stripe().id;
        let target = script.relocate(stripe, &without);
        script.report(stripe, target, 0..14);
        assert!(!script.followed.groups().any(|group| script.followed.shares_domain(group)), "round {round}");
        churn.settle();
    }
    assert!(detours > 150, "only {detours} appends found a group");
}

#[test]
fn stripes_crowded_by_an_outage_spread_out_when_the_machine_returns() {
    for seed in 0..20 {
        let mut churn = Churn::of(machines(28, 14), seed);
        let machine = machine_of(churn.draw(&churn.script.home().members));
        let append = |churn: &mut Churn| {
            churn.homes().into_iter().for_each(|home| _ = churn.script.append(home, 100, None));
        };
        append(&mut churn);
        set_up(&mut churn.script, machine, false);
        churn.settle();
        append(&mut churn);
        assert_eq!(crowded_stripes(&churn.script.followed), 4, "they were repaired, and appends went on");
        set_up(&mut churn.script, machine, true);
        (0..3).for_each(|_| churn.settle());
        let view = &churn.script.followed;
        assert_eq!(crowded_stripes(view), 0, "seed {seed}");
        assert!(!view.all_stripes().any(|stripe| view.wants_move(&stripe, &[])));
    }
}

#[test]
fn a_crowded_group_is_thinned_out_when_a_new_machine_joins() {
    // With 26 the one home has 14 of them, and with 39 there are two homes.
    for (peers, homes) in [(26, 1), (39, 2)] {
        let mut churn = Churn::of(machines(peers, 13), 1);
        churn.homes().into_iter().for_each(|home| _ = churn.script.append(home, 100, None));
        assert_eq!(crowded_stripes(&churn.script.followed), homes);
        churn.script.join(100..102, |_| 100);
        (0..3).for_each(|_| churn.settle());
        assert_eq!(crowded_stripes(&churn.script.followed), 0);
    }
}
