//! Fills a catalog with the sealed stripes of a fleet's past, and with the builds that have rolled them up.
//!
//! What they cost depends on how they differ, so none of this is tidy: most have a late row, the second table's are of any
//! size, homes take turns at random, and members are replaced, gone round and relieved.

use layout::{Digest, GroupId, MINUTE, Slot, StripeId, Summary, TableId};
use net::PeerId;
use records::{
    Build, BuildId, CellId, Command, Outcome, Proposal, Run, Sealed, SheetSize, State, View, seats,
};

/// In a cell: one of each table for every 15 minutes.
pub const STRIPES_A_DAY: usize = 192;
const DAY: i64 = 24 * 60;
/// One stripe in so many is of the second table.
const SMALL: u64 = 2;
/// Each home loses a member for good so often, in days. A cell has a detour every day.
const REPLACED_EVERY: usize = 90;
/// So many stripes in a hundred are moved to even out the load.
const SHIFTED: u64 = 3;
/// Of each rollup, in a year.
const BUILDS: usize = 100;

struct Dice(Digest);

impl Dice {
    fn below(&mut self, end: u64) -> u64 {
        self.0 = self.0.mix(1);
        self.0.0 % end
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.below(items.len() as u64) as usize]
    }
}

type Past = Vec<(PeerId, Slot)>;

/// Gives the cell so many stripes, which end at the time `now`. The state has its homes, its rollups and two tables, and
/// no stripes there yet.
pub fn fill(state: &mut State, cell: CellId, stripes: usize, now: i64) {
    let (view, mut dice) = (state.view(cell), Dice(Digest(cell.0.into())));
    let days = stripes.div_ceil(STRIPES_A_DAY);
    for day in 0..days {
        let count = STRIPES_A_DAY.min(stripes - day * STRIPES_A_DAY);
        let (ago, start) = (days - day, now / MINUTE - (days - day) as i64 * DAY);
        state.add_folded(cell, a_day(&view, &mut dice, count, ago, start));
    }
    roll_up(state, cell, (BUILDS * days).div_ceil(365));
}

fn a_day(view: &View, dice: &mut Dice, count: usize, days_ago: usize, start: i64) -> Vec<Sealed> {
    let tables: Vec<TableId> = view.tables().map(|table| table.id).collect();
    let homes: Vec<GroupId> = view.homes().map(|home| home.id).collect();
    let peers: Vec<PeerId> = view.peers_of(view.cell()).map(|peer| peer.id).collect();
    let members = |home| view.group(home).expect("it is a home").members;
    let replace = |home, dice: &mut Dice| {
        let slot = Slot(dice.below(14) as u8);
        [(dice.pick(&peers), slot), (members(home)[usize::from(slot.0)], slot)]
    };
    let (detoured, detour_at) = (dice.pick(&homes), dice.below(count as u64) as usize);
    let detour = replace(detoured, dice);
    let stripe = |place: usize| {
        let is_detoured = (detour_at..detour_at + 6).contains(&place);
        let home = if is_detoured { detoured } else { dice.pick(&homes) };
        let mut own = Dice(Digest(home.0));
        let mut past = Past::from_iter(detour.into_iter().filter(|_| is_detoured));
        let replacements = (days_ago + own.below(REPLACED_EVERY as u64) as usize) / REPLACED_EVERY;
        let from = members(own.pick(&homes));
        (0..replacements).for_each(|_| past.extend(replace(home, &mut own)));
        let mut moves = past.len() as u32 / 2;
        if dice.below(100) < SHIFTED {
            past.extend(seats(&from).chain(seats(&members(home))));
            moves += 1;
        }
        let is_small = dice.below(SMALL) == 0;
        let rows = if is_small { 10_000 + dice.below(150_000) } else { 1_000_000 + dice.below(1_000_000) };
        let end = start + (place * DAY as usize / STRIPES_A_DAY) as i64 + dice.below(5) as i64;
        let length = if dice.below(4) == 0 { 5 + dice.below(30) } else { dice.below(DAY as u64) };
        let time = Some(((end - length as i64) * MINUTE, (end + 1) * MINUTE - 1));
        let weight = rows / 10 + dice.below(rows / 25 + 1000);
        let summary = Summary { rows, weight, time, untimed: false, hourly: dice.below(2000) > 0 };
        Sealed { table: tables[usize::from(is_small)], group: home, moves, past, summary, digest: dice.0 }
    };
    (0..count).map(stripe).collect()
}

/// Each build leaves out a few of its last stripes, as if they had still been open.
fn roll_up(state: &mut State, cell: CellId, builds: usize) {
    for rollup in state.view(cell).rollups() {
        let mut ids: Vec<StripeId> = state.view(cell).stripes(rollup.table).map(|stripe| stripe.id).collect();
        let each = ids.len().div_ceil(builds.max(1)).max(8);
        for end in (each..ids.len().saturating_sub(4)).step_by(each) {
            ids.swap(end - 2, end + 1);
        }
        for (place, ids) in ids.chunks(each).enumerate() {
            let view = state.view(cell);
            let keeper = view.keeper(rollup.id).expect("the cell has a home");
            let mut summary = Summary::default();
            ids.iter().step_by(ids.len().div_ceil(8)).chain(ids.last()).for_each(|&id| {
                summary.merge(&view.stripe(id).expect("it was just listed").summary);
            });
            // Joining single ids would take a look-up for each.
            let (body, edges) = ids.split_at(ids.len().saturating_sub(3));
            let (front, middle) = body.split_at(body.len().min(3));
            let middle = middle.first().zip(middle.last()).map(|(&first, &last)| Run { first, last });
            let runs = front.iter().chain(edges).copied().map(Run::from).chain(middle).collect();
            let build = Build {
                id: BuildId(Digest(rollup.id.0).mix(ids[0].0).0),
                builder: keeper.members[0],
                runs,
                stripes: ids.len(),
                summary,
                last: view.snapshot(),
                sheets: vec![SheetSize { names: 0, lines: 250_000 }; 2],
                trimmed: false,
            };
            let change = Command::Rechain(view.rechain(keeper.id, rollup.id, place..place, Some(build)));
            let receipts = state.apply(view.snapshot(), vec![Proposal::new(0, view.snapshot(), change)]);
            assert_eq!(receipts[0].1, Some(Outcome::Done));
        }
    }
    state.take_changes();
}
