//! The catalog's memory and times with 13 months of a fleet: 9,000 peers and 4.9 million stripes. See `journal/volumes.md`.
//!
//! `cargo run --release --workspace --example year -- [STRIPES [CELLS]]`

#![allow(clippy::disallowed_methods, reason = "this is outside the peers")]

mod fill;
mod outage;

use std::hint::black_box;
use std::time::Instant;

use layout::log::ClusterId;
use layout::{HOUR, Schema, Snapshot, StripeId, Type};
use net::PeerId;
use records::{CellId, Command, Outcome, Proposal, Settings, State, Target, View};

const PEERS_IN_A_CELL: u32 = 141;
const HOMES: usize = 40;
const NOW: i64 = 500_000 * HOUR;
const MIB: f64 = (1 << 20) as f64;

fn run(state: &mut State, command: Command) -> Outcome {
    let (born, now) = (state.snapshot, Snapshot(state.snapshot.0 + 1));
    let receipts = state.apply(now, vec![Proposal::new(now.0, born, command)]);
    state.take_changes();
    receipts[0].1.expect("it is new")
}

fn fleet(cells: u32) -> State {
    let mut state = State::new(ClusterId(1), Settings::default());
    let peers = || (0..cells * PEERS_IN_A_CELL).map(PeerId);
    for peer in peers() {
        let (address, domain) =
            (format!("10.1.{}.{}:7400", peer.0 / 250, peer.0 % 250), format!("switch-{peer}"));
        run(
            &mut state,
            Command::Join {
                peer,
                address,
                domain,
                cell: None,
                zone: None,
                program: Some(Default::default()),
            },
        );
    }
    run(&mut state, Command::Admit(peers().map(|peer| (peer, CellId(peer.0 % cells))).collect()));
    for cell in (0..cells).flat_map(|cell| [CellId(cell); HOMES]) {
        let home = state.view(cell).new_home().expect("a cell has 14 peers");
        run(&mut state, home);
    }
    for (name, rollups) in [("traffic", 3), ("errors", 2)] {
        let columns = ["a", "b"].map(|name| (name.to_owned(), Type::Int, true));
        let schema = Box::new(Schema::new(columns.to_vec(), None, Vec::new()).expect("it is a schema"));
        let Outcome::Table(table) = run(&mut state, Command::CreateTable { name: name.into(), schema })
        else {
            panic!("the table was refused")
        };
        for name in (0..rollups).map(|number| format!("{name}_{number}")) {
            run(
                &mut state,
                Command::CreateRollup { table, name, definition: vec![0; 500], is_default: false },
            );
        }
    }
    state
}

/// As the kernel counts it, in MiB.
fn private_memory() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib = status.split("RssAnon:").nth(1).and_then(|rest| rest.split_whitespace().next()?.parse().ok());
    kib.unwrap_or(f64::NAN) / 1024.0
}

/// The least of a few runs.
fn time<T>(what: &str, mut work: impl FnMut() -> T) {
    let once = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    };
    println!("{what}: {:.1?}", (0..5).map(once).min().expect("it ran"));
}

fn times(state: &State) {
    let view = &state.view(CellId(0));
    let (table, rollup) =
        (view.tables().next().expect("a table").id, view.rollups().next().expect("a rollup"));
    let ids: Vec<StripeId> = view.all_stripes().map(|stripe| stripe.id).step_by(37).take(1000).collect();
    time("finding 1,000 stripes by id", || ids.iter().filter_map(|&id| view.stripe(id)).count());
    for days in [1, 7, 365] {
        let stripes = || view.stripes_within(table, Some((NOW - days * 24 * HOUR, NOW))).count();
        time(&format!("listing the {} stripes of the last {days} days", stripes()), stripes);
    }
    time("finding that none has expired", || view.stripes_before(table, 0).count());
    time("finding that none waits for a rollup", || view.unrolled(rollup).count());
    time(&format!("the loads of its {} cohorts", view.cohorts().count()), || view.loads(&state.settings));

    let stripe = view.stripe(ids[ids.len() / 2]).expect("it was just listed");
    let to = view.homes().find(|home| home.id != stripe.group && home.fits(&[], &view.holders(&stripe)));
    let start = stripe.move_to(Target::Existing(to.expect("some home fits").id));
    time("starting to move a folded stripe", || run(&mut state.clone(), start.clone()));
    time("DROP TABLE ... PURGE, in all cells", || {
        run(&mut state.clone(), Command::DropTable { table, cascade: false, to_trash: false })
    });
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|number| number.parse().expect("a number"));
    let (stripes, cells) =
        (arguments.next().unwrap_or(64 * 396 * fill::STRIPES_A_DAY), arguments.next().unwrap_or(64usize));
    let mut state = fleet(cells as u32);
    let empty = private_memory();
    (0..cells as u32).for_each(|cell| fill::fill(&mut state, CellId(cell), stripes / cells, NOW));
    let full = private_memory();
    println!("{stripes} stripes on {} peers", state.common.peers.len());
    let each = (full - empty) * MIB / stripes as f64;
    println!(
        "a voter's state: {full:.1} MiB, of which {empty:.1} without stripes, so {each:.2} bytes a stripe"
    );
    println!("by its own count: {:.1} MiB", state.bytes() as f64 / MIB);

    // Many copies, so that memory which was freed before makes no difference.
    const COPIES: usize = 40;
    let sent = format::encode(&state.view(CellId(0)));
    let views: Vec<View> = (0..COPIES).map(|_| format::decode(&sent).expect("it was just encoded")).collect();
    let held = (private_memory() - full) / views.len() as f64;
    println!("a peer's view: {held:.1} MiB, and {:.1} on the wire", sent.len() as f64 / MIB);
    drop(views);

    let stored = format::encode(&state);
    println!("a checkpoint: {:.1} MiB", stored.len() as f64 / MIB);
    time("decoding it", || format::decode::<State>(&stored).is_ok());
    times(&state);
    for (lost, floor) in [1, 12].into_iter().flat_map(|lost| [(lost, format::V4), (lost, format::V5)]) {
        outage::repair(state.clone(), lost, floor);
    }
}
