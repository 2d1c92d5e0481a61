//! A whole cluster of real peers in one thread, under faults, replayed exactly from a seed.
//!
//! `disk`, `wires` and `process` stand in for what `host` takes from a machine, and `world` steps them. `clients`
//! and `nemesis` act on the cluster as `run` directs, and `promises` judges the `history` that the clients saw.
//! Nothing here looks inside a peer. What that leaves unseen is in `journal/simulation.md`.

#![allow(clippy::disallowed_methods, reason = "this is outside the peers")]

mod allocator;
mod alter;
mod clients;
mod clocks;
mod deletions;
mod dice;
mod disk;
mod history;
mod log;
mod mirrors;
mod nemesis;
mod passed_over;
mod process;
mod promises;
mod restores;
mod run;
mod salvage;
mod table;
mod trash;
mod wires;
mod world;
mod writers;
mod year;
mod zones;

use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use clap::Parser;
use peer::Route;

use crate::history::History;
use crate::world::World;

/// Planning recurses, and here it has no thread of its own.
const STACK_BYTES: usize = 64 << 20;

/// Runs a simulated cluster under faults, and checks its promises. Prints a line for each seed.
#[derive(Parser)]
struct Args {
    seed: u64,
    /// Run this many seeds from that one on, on all cores.
    #[arg(long)]
    count: Option<u64>,
    #[command(flatten)]
    mode: Mode,
    // Off by default, since a year takes minutes. Turn it on after a change to what a peer keeps: it finds slow
    // growth, which a short run cannot. See journal/a-year.md.
    /// Instead, live through so many days of retention and churn, and print what the cluster holds on each, as CSV.
    #[arg(long, conflicts_with_all = ["count", "large", "alter", "trash"], value_parser = clap::value_parser!(u64).range(year::LEAST_DAYS..))]
    days: Option<u64>,
    /// Tell the story: `warn` has the faults, `info` the clients too, `info,openraft=off,shardcount=debug,simulate=debug` everything.
    #[arg(long, value_name = "FILTER", conflicts_with = "count")]
    log: Option<String>,
}

#[derive(Clone, Copy, clap::Args)]
struct Mode {
    // Off by default, so that seeds also try small clusters. Turn it on after a change to feeds or relays. Two of
    // its first 48 seeds found bugs. See journal/crowded-machines.md.
    /// Always two cells, and so feeders and relays.
    #[arg(long)]
    large: bool,
    // Off by default, so that seeds also try tables that keep all their rows. Turn it on after a change to
    // retention or to schemas. How much more it finds was not measured. See journal/retention.md.
    /// Add a column and let rows expire under load, while some clocks are years wrong.
    #[arg(long)]
    alter: bool,
    // Off by default, since its tables take time from the others. Turn it on after a change to dropping, expiry or
    // the clocks: only it catches the bugs that are planted there. See journal/trash.md.
    /// Drop tables and shorten retentions under load, and purge or take that back, while all clocks jump.
    #[arg(long, conflicts_with = "alter")]
    trash: bool,
    // Off by default, since its tables take time from the others. Turn it on after a change to drafts, stored answers, producers or
    // the post: only it catches the bugs that are planted there. See journal/simulation.md.
    /// Replace a look-up table, store answers and take a producer over, under load.
    #[arg(long, conflicts_with_all = ["alter", "trash", "give_up", "zones", "days"])]
    writers: bool,
    // Off by default, since it has no rows and no other faults. Turn it on after a change to the arbiters or to `recover`:
    // only it catches the bugs that are planted there. See journal/shares.md.
    /// Instead, have `recover` give up voters that are only cut off, and ask them.
    #[arg(long, conflicts_with_all = ["large", "alter", "trash", "days"])]
    give_up: bool,
    // Off by default, since its clusters are large and a seed takes over twice as long. Turn it on after a change to placement, to the
    // choice of voters or to failover: only it has five peers out and still demands every answer. See journal/zones.md.
    /// Instead, take zones out one at a time, and restart all peers in batches.
    #[arg(long, conflicts_with_all = ["large", "alter", "trash", "give_up", "days"])]
    zones: bool,
    // Off by default, since it has no load. Turn it on after a change to what deletes rows: only it catches the bugs that
    // are planted in those guards. See journal/freeing-rows.md.
    /// Instead, try to have rows deleted that a search, a copy or the trash still needs.
    #[arg(long, conflicts_with_all = ["large", "alter", "trash", "writers", "give_up", "zones", "days"])]
    deletions: bool,
    // Off by default, since it has no load. Turn it on after a change to restores or to the hello: only it catches the bugs that are
    // planted there. See journal/incarnations.md.
    /// Instead, go back to backups with `restore`, and leave some peers out. With `--give-up`, either history may have a `recover`.
    #[arg(long, conflicts_with_all = ["large", "alter", "trash", "writers", "zones", "deletions", "days"])]
    restores: bool,
    // Off by default, since it needs a large cluster, and leaves out the scripts that count on knowing the voters. Turn it on after a
    // change to the choice of voters, or to how they come and go. See journal/votes-in-turn.md.
    /// Hand a vote on every second or two, all through the faults.
    #[arg(long, conflicts_with_all = ["give_up", "zones", "deletions", "restores", "days"])]
    turns: bool,
}

impl Mode {
    fn flags(self) -> impl Iterator<Item = &'static str> {
        let Mode { large, alter, trash, writers, give_up, zones, deletions, restores, turns } = self;
        let flags = [
            (large, "--large"),
            (alter, "--alter"),
            (trash, "--trash"),
            (writers, "--writers"),
            (give_up, "--give-up"),
            (zones, "--zones"),
            (deletions, "--deletions"),
            (restores, "--restores"),
            (turns, "--turns"),
        ];
        flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag))
    }
}

fn main() -> ExitCode {
    let Args { seed, count, mode, days, log } = Args::parse();
    log.inspect(|filter| log::start(filter));
    let kept = match count {
        Some(count) => run_many(seed, count, mode),
        None => {
            fail_on_panic(seed);
            let run = move || days.map_or_else(|| run_one(seed, mode), |days| year::run(seed, days));
            let run = thread::Builder::new().stack_size(STACK_BYTES).spawn(run);
            run.is_ok_and(|run| run.join().is_ok_and(|kept| kept))
        }
    };
    if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Peers survive some panics. None should happen all the same.
fn fail_on_panic(seed: u64) {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        println!("seed {seed} broke no-panic: {}", panic.to_string().replace('\n', " "));
        report(panic);
        std::process::exit(1);
    }));
}

fn run_one(seed: u64, mode: Mode) -> bool {
    let world = if mode.zones {
        World::of_zones(seed)
    } else if mode.deletions {
        World::of_deletions(seed)
    } else if mode.restores {
        World::of_restores(seed)
    } else {
        World::new(seed, mode)
    };
    if mode.zones {
        world.run(world.play_with_zones())
    } else if mode.deletions {
        world.run(world.play_deletion(seed))
    } else if mode.restores {
        world.run(world.play_with_restores(mode.give_up))
    } else if mode.give_up {
        world.run(world.play_giving_up(seed))
    } else {
        world.run(world.play())
    }
    let history = world.history.take();
    let broken = promises::PROMISES.iter().filter_map(|(name, check)| Some((name, check(&history)?)));
    let kept = broken.inspect(|(name, how)| println!("seed {seed} broke {name}: {how}")).count() == 0;
    if kept {
        let (seconds, traffic) = (world.now() / 1000, world.wires.lock().fingerprint());
        println!("seed {seed} ok: seconds={seconds} {} traffic={traffic:016x}", tally(&history));
    }
    kept
}

/// Shows that a run which broke nothing did something.
fn tally(history: &History) -> String {
    let (acks, answers) = (history.acks().count(), history.answers().count());
    let refused = history.appends.iter().filter(|append| append.was_refused()).count();
    let errors = || history.queries.iter().filter_map(|query| query.error());
    let unavailable = errors().filter(|error| matches!(error, peer::Error::RangeUnavailable(_))).count();
    let expired = errors().filter(|error| matches!(error, peer::Error::Expired(_))).count();
    let slips: usize = history.lives.iter().map(|life| life.slips.len()).sum();
    let checked = promises::with_truths(history).count();
    let routes = Route::ALL.map(Route::name).map(|route| {
        format!("{route}={}", history.answers().filter(|(_, answer)| answer.routes.contains(&route)).count())
    });
    format!(
        "acks={acks} refused={refused} answers={answers} checked={checked} {} unavailable={unavailable} expired={expired} given_up={} slips={slips} replaced={}",
        routes.join(" "),
        history.given_up.len(),
        history.writers.replacements()
    )
}

/// Each in a process of its own, just as it would be replayed.
fn run_many(first: u64, count: u64, mode: Mode) -> bool {
    let (next, broken) = (AtomicU64::new(first), AtomicU64::new(0));
    let work = || {
        while let seed = next.fetch_add(1, Relaxed)
            && seed < first + count
        {
            let status = std::env::current_exe()
                .and_then(|me| Command::new(me).arg(seed.to_string()).args(mode.flags()).status());
            if !status.as_ref().is_ok_and(|status| status.success()) {
                println!("seed {seed} failed: {status:?}");
                broken.fetch_add(1, Relaxed);
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..cores).for_each(|_| drop(scope.spawn(work))));
    println!("{} of {count} seeds failed", broken.load(Relaxed));
    broken.into_inner() == 0
}
