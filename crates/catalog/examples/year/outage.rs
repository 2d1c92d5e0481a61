//! What it costs a voter when one cell loses peers for good. See `journal/budget-of-moves.md`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use layout::{Snapshot, StripeId};
use net::PeerId;
use records::{CellId, Command, Proposal, State, View, seats};

use crate::MIB;

const CELL: CellId = CellId(0);
/// The fragments that a newcomer takes in one round of the failure detector.
const TAKEN_IN_A_ROUND: usize = 2;
const LOOSE_STRIPES: usize = 256;

#[derive(Default)]
struct Costs {
    commands: usize,
    applying: Duration,
}

impl Costs {
    fn apply(&mut self, state: &mut State, commands: Vec<Command>) {
        self.commands += commands.len();
        let (born, began) = (state.snapshot, Instant::now());
        state
            .apply(Snapshot(born.0 + 1), commands.into_iter().map(|it| Proposal::new(0, born, it)).collect());
        state.take_changes();
        self.applying += began.elapsed();
    }
}

fn reports(view: &View) -> Vec<Command> {
    let (mut taken, mut arrived) =
        (BTreeMap::<PeerId, usize>::new(), BTreeMap::<PeerId, Vec<StripeId>>::new());
    for stripe in view.moving_stripes() {
        let members = |group: Option<_>| &group.and_then(|it| view.group(it)).expect("it is moving").members;
        for (peer, _) in seats(members(stripe.moving_to)).filter(|it| !stripe.arrived.contains(it.1)) {
            let (is_new, taken) =
                (!members(Some(stripe.group)).contains(&peer), taken.entry(peer).or_default());
            if view.is_up(peer) && (!is_new || *taken < TAKEN_IN_A_ROUND) {
                *taken += usize::from(is_new);
                arrived.entry(peer).or_default().push(stripe.id);
            }
        }
    }
    arrived.into_iter().flat_map(|(peer, stripes)| view.report_arrivals(peer, &stripes)).collect()
}

/// Under a `floor` of version 4 each stripe has commands of its own.
pub fn repair(mut state: State, lost: usize, floor: format::Version) {
    state.common.gate = format::Gate::at(floor);
    let lost = Vec::from_iter(state.view(CELL).peers_of(CELL).map(|peer| peer.id).step_by(11).take(lost));
    let mut costs = Costs::default();
    costs.apply(&mut state, lost.iter().map(|&peer| Command::SetUp { peer, up: false }).collect());
    while let Some(command) = state.view(CELL).regroup(&lost, &state.settings) {
        costs.apply(&mut state, vec![command]);
    }
    let (before, mut most_bytes, mut most_moving) = (state.bytes(), 0, 0);
    let (mut rounds, mut moves, mut planning) = (0, 0, Duration::ZERO);
    loop {
        let (view, began) = (state.view(CELL), Instant::now());
        let commands = [view.next_moves(&lost), view.fold(LOOSE_STRIPES)].concat();
        planning += began.elapsed();
        costs.apply(&mut state, commands);
        let moving = state.view(CELL).moving_stripes().len();
        if moving == 0 {
            break;
        }
        (most_bytes, most_moving) = (most_bytes.max(state.bytes()), most_moving.max(moving));
        let reports = reports(&state.view(CELL));
        costs.apply(&mut state, reports);
        (rounds, moves) = (rounds + 1, moves + moving - state.view(CELL).moving_stripes().len());
    }
    println!(
        "{} lost in a cell, {floor:?}: {moves} moves in {rounds} rounds and {} commands, at most {most_moving} at once and {:.2} MiB more; \
         {:.0?} of a voter for each move, and {:.1?} of the detector for each round",
        lost.len(),
        costs.commands,
        most_bytes.saturating_sub(before) as f64 / MIB,
        costs.applying / moves.max(1) as u32,
        planning / rounds.max(1),
    );
}
