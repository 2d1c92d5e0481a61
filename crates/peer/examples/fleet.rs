//! Gives real voters the catalog of a fleet, and its commits. `tools/fleet_voters.py` runs it: see `journal/voter-memory.md`.
//!
//!     fleet fill STRIPES OPEN_APPENDS VOTER_FILE...    adds 64 cells to the checkpoints of stopped voters
//!     fleet commit RATE PEER_FILE                      takes a stopped peer's place, and commits so many appends a second
//!
//! The new cells' peers are down and have no address, so nothing is stored, sealed or asked there. The cluster must have two
//! tables, and no rows.

#![allow(clippy::disallowed_methods, reason = "this is outside the peers")]

#[path = "../../catalog/examples/year/fill.rs"]
mod fill;
#[allow(dead_code)]
#[path = "../../catalog/src/machine.rs"]
mod machine;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use catalog::Catalog;
use consensus::{Image, StateMachine};
use host::Host;
use layout::{AppendId, Digest, GroupId, HOUR, MINUTE, Snapshot, Summary, TableId};
use net::{Net, PeerId};
use records::{AppendRequest, Author, CellId, Command, Commit, Outcome, Proposal, State};
use store::{OwnedDisk, Owner};

use self::machine::Replicated;

const CELLS: std::ops::Range<u32> = 100..164;
const PEERS_IN_A_CELL: u32 = 141;
const HOMES: usize = 40;
const HOMES_IN_USE: usize = 3;
/// In each cell, so many sealed stripes have not been folded yet.
const LOOSE: usize = 300;
const NOW: i64 = 500_000 * HOUR;

#[derive(serde::Deserialize)]
struct PeerFile {
    dir: PathBuf,
    peer: shardcount_peer::Config,
}

fn open(file: &str) -> (Host, shardcount_peer::Config) {
    let PeerFile { dir, peer } =
        serde_json::from_slice(&std::fs::read(file).expect("a file")).expect("a peer's");
    let host = Host::real(dir);
    let disk = OwnedDisk::claim(host.disk().clone(), Owner { cluster: peer.cluster, peer: peer.id.0 });
    (host.with_disk(Arc::new(disk.expect("its directory can be read"))), peer)
}

/// The append of this number, as a switch would send it to one of its cell's homes.
fn append(number: u64, tables: &[TableId], homes: &[GroupId], born: Snapshot) -> Commit {
    let random = |salt| Digest(salt).mix(number).0;
    // In turn, since a real switch sends no append before its last is acknowledged.
    let switch = number % (CELLS.len() as u64 * u64::from(PEERS_IN_A_CELL));
    let home = switch as usize % CELLS.len() * HOMES_IN_USE + random(1) as usize % HOMES_IN_USE;
    let table = random(2) as usize % 2;
    let rows = if table == 0 { 30 + random(3) % 70 } else { 1 + random(3) % 5 };
    let minute = |ago: u64| NOW + (number as i64 / 216_000 - ago as i64) * MINUTE;
    let late = minute(if random(4).is_multiple_of(20) { 2 + random(5) % 1000 } else { 1 });
    let mut times = vec![late..late + MINUTE, minute(0)..minute(0) + MINUTE];
    times.dedup_by(|next, first| (first.end == next.start).then(|| first.end = next.end).is_some());
    let time = Some((late, minute(0) + MINUTE - 1));
    Commit {
        table: tables[table],
        group: homes[home],
        append: AppendId(random(6)),
        born,
        summary: Summary { rows, weight: rows.div_ceil(10), time, untimed: false, hourly: true },
        lookup_bytes: 0,
        outlasts: false,
        times,
        no_rows_in: 0..0,
        producer: Some((format!("switch-{switch}"), number)),
        author: Author::Root,
        digest: random(7),
        request: Some(AppendRequest {
            body: Some(random(8)),
            sent_after: Some(born),
            ..AppendRequest::default()
        }),
    }
}

/// At the state's own snapshot, which must stay that of its log.
fn run(state: &mut State, command: Command) -> Outcome {
    static PROPOSALS: AtomicU64 = AtomicU64::new(1);
    let proposal = Proposal::new(PROPOSALS.fetch_add(1, Relaxed), state.snapshot, command);
    let outcome = state.apply(state.snapshot, vec![proposal])[0].1.expect("it is new");
    assert!(!matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    state.take_changes();
    outcome
}

fn add_cell(state: &mut State, cell: CellId, stripes: usize) {
    let peers = || (0..PEERS_IN_A_CELL).map(|number| PeerId(cell.0 * PEERS_IN_A_CELL + number));
    for peer in peers() {
        let (address, domain) = (format!("nowhere {peer}"), format!("switch-{peer}"));
        run(
            state,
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
    run(state, Command::Admit(peers().map(|peer| (peer, cell)).collect()));
    for _ in 0..HOMES {
        run(state, state.view(cell).new_home().expect("a cell has 14 peers"));
    }
    fill::fill(state, cell, stripes.saturating_sub(LOOSE), NOW);
    let view = state.view(cell);
    let tables = Vec::from_iter(view.tables().map(|table| table.id));
    for (number, home) in (0..LOOSE.min(stripes) as u64).zip(Vec::from_iter(view.homes()).into_iter().cycle())
    {
        let commit = append(number, &tables, &[home.id; 1 << 8], state.snapshot);
        let summary = Summary { rows: state.settings.stripe_rows, weight: 25_000, ..commit.summary };
        run(state, Command::Commit(Commit { summary, producer: None, ..commit }));
        let stripe = state.view(cell).unsealed_stripes().next().expect("it is full").id;
        for peer in home.members {
            run(state, Command::Holds { stripe, group: home.id, peer, moves: 0 });
        }
    }
    peers().for_each(|peer| _ = run(state, Command::SetUp { peer, up: false }));
}

fn fill(stripes: usize, open_appends: u64, files: &[String]) {
    let hosts = Vec::from_iter(files.iter().map(|file| open(file).0));
    let load = |host: &Host| Image::<Replicated>::load(&**host.disk(), None).expect("it can be read");
    let Image { mut checkpoint, entries, .. } =
        hosts.iter().filter_map(load).max_by_key(Image::last).expect("some voter has a log");
    entries.into_iter().for_each(|entry| drop(checkpoint.apply(entry).expect("it decodes")));
    checkpoint.state.take_changes(None);

    let state = &mut checkpoint.state.0;
    CELLS.for_each(|cell| add_cell(state, CellId(cell), stripes / CELLS.len()));
    let in_use =
        |cell| Vec::from_iter(state.view(CellId(cell)).homes().take(HOMES_IN_USE).map(|home| home.id));
    let (homes, tables) =
        (Vec::from_iter(CELLS.flat_map(in_use)), Vec::from_iter(state.common.tables.keys().copied()));
    for number in 0..open_appends {
        run(state, Command::Commit(append(number, &tables, &homes, state.snapshot)));
    }
    hosts.iter().for_each(|host| checkpoint.save(&**host.disk()).expect("it can be written"));
}

/// Prints how many have been committed and how many have failed, each second.
async fn commit(rate: u64, file: &str) {
    static OUTCOMES: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
    const TICKS: u64 = 100;
    let (
        host,
        shardcount_peer::Config {
            id, listen, advertise, credentials, domain, seeds, founding, settings, ..
        },
    ) = open(file);
    let net =
        Net::start(net::Config { id, listen, advertise, credentials }, host.clone()).await.expect("its port");
    // The voters hang up on a program below the cluster's floor.
    net.run_as(shardcount_peer::PROGRAM, None);
    let config = catalog::Config {
        domain,
        cell: None,
        zone: None,
        seeds,
        founding,
        settings: settings.catalog,
        last_term_of_copy: None,
        vote_turn: Duration::ZERO,
    };
    let catalog = Catalog::start(config, host, net).await.expect("its files");
    catalog.placed().await;
    let mut homes = Vec::new();
    for cell in CELLS.map(CellId) {
        let view = catalog.cell_view(cell, catalog.view().snapshot()).await.expect("a voter answers");
        homes.extend(view.homes().take(HOMES_IN_USE).map(|home| home.id));
    }
    let tables = Vec::from_iter(catalog.view().tables().map(|table| table.id));
    // After those that `fill` has made.
    let (mut ticks, first) = (tokio::time::interval(Duration::from_secs(1) / TICKS as u32), 10_000_000);
    for tick in 0.. {
        if tick % TICKS == 0 {
            println!("{} {}", OUTCOMES[0].load(Relaxed), OUTCOMES[1].load(Relaxed));
        }
        ticks.tick().await;
        for number in tick * rate / TICKS..(tick + 1) * rate / TICKS {
            let commit = append(first + number, &tables, &homes, catalog.view().snapshot());
            let catalog = catalog.clone();
            tokio::spawn(async move {
                let outcome = catalog.propose(Command::Commit(commit)).await;
                let has_failed = !matches!(outcome, Ok((_, Outcome::Committed { .. })));
                let earlier = OUTCOMES[usize::from(has_failed)].fetch_add(1, Relaxed);
                if has_failed && (earlier + 1).is_power_of_two() {
                    eprintln!("failure {}, of commit {number}: {outcome:?}", earlier + 1);
                }
            });
        }
    }
}

fn main() {
    let number = |text: &String| text.parse::<u64>().expect("a number");
    match &Vec::from_iter(std::env::args())[1..] {
        [verb, stripes, open, files @ ..] if verb == "fill" => {
            fill(number(stripes) as usize, number(open), files)
        }
        [verb, rate, file] if verb == "commit" => {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.expect("a runtime").block_on(commit(number(rate), file));
        }
        _ => panic!("see the top of examples/fleet.rs"),
    }
}
