//! Runs the simulation as its users do. `tests/plant.py` shows that it can fail.

use std::process::Command;

/// About half a minute's work, whatever the machine.
const SEEDS_PER_CORE: usize = 25;

/// The line of each seed, in order.
fn simulate(first: usize, count: usize, flags: &[&str]) -> Vec<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_simulate"));
    let output = command.args([first.to_string(), format!("--count={count}")]).args(flags).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let (mut kept, rest): (Vec<_>, Vec<_>) =
        text.lines().map(String::from).partition(|it| it.contains(" ok: "));
    assert!(output.status.success(), "{rest:#?}\nto see one again: simulate SEED --log info,openraft=off");
    assert_eq!(kept.len(), count);
    kept.sort();
    kept
}

#[test]
fn every_promise_holds_under_faults() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // Only one seed in 40 makes a range unavailable, so a small machine must take its time.
    let lines = simulate(0, (SEEDS_PER_CORE * cores).clamp(200, 400), &[]);
    for seen in ["acks", "refused", "coded", "two_phase", "rebuilt", "unavailable", "given_up"] {
        assert!(lines.iter().any(|line| !line.contains(&format!(" {seen}=0 "))), "no run had any {seen}");
    }
}

#[test]
fn every_promise_holds_in_a_cluster_of_two_cells() {
    simulate(0, 48, &["--large"]);
}

#[test]
fn every_promise_holds_while_the_table_is_altered() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let lines = simulate(0, (SEEDS_PER_CORE * cores / 2).clamp(25, 200), &["--alter"]);
    assert!(lines.iter().any(|line| !line.contains(" expired=0 ")), "no query met expired rows");
}

#[test]
fn every_promise_holds_while_slips_are_taken_back_and_the_clocks_jump() {
    let lines = simulate(0, 40, &["--trash"]);
    assert!(lines.iter().all(|line| !line.contains(" slips=0 ")), "a run had no slip");
}

#[test]
fn every_promise_holds_while_tables_are_replaced_answers_stored_and_producers_taken_over() {
    let lines = simulate(0, 12, &["--writers"]);
    assert!(lines.iter().any(|line| !line.contains(" replaced=0 ")), "no run replaced its table");
}

#[test]
fn no_deletion_takes_rows_that_are_still_needed() {
    simulate(0, 60, &["--deletions"]);
}

#[test]
fn a_former_member_keeps_given_up_rows_until_it_has_room_to_copy_them() {
    for seed in [113, 117] {
        simulate(seed, 1, &["--deletions"]);
    }
}

#[test]
fn a_restore_keeps_the_backups_rows_whoever_is_left_out() {
    simulate(0, 12, &["--restores"]);
}

#[test]
fn every_promise_holds_while_votes_are_handed_on() {
    simulate(0, 12, &["--turns"]);
}

#[test]
fn voters_that_are_given_up_alive_answer_nothing() {
    simulate(0, 16, &["--give-up"]);
}

#[test]
fn clients_hardly_notice_a_zone_that_is_out_or_a_rollout() {
    simulate(0, 6, &["--zones"]);
}

/// They showed bugs 416, 418, 430 and 920. Later code may give them other faults.
#[test]
fn so_it_does_with_the_seeds_that_once_failed() {
    for seed in [150, 171, 8_100_035, 39_000_013] {
        simulate(seed, 1, &["--alter"]);
    }
}

/// `journal/a-year.md` has a whole year.
#[test]
fn nothing_that_retention_frees_grows_under_churn() {
    let output = Command::new(env!("CARGO_BIN_EXE_simulate")).args(["1", "--days=84"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// A line ends in a hash of every byte that crossed the network, and of when it arrived.
#[test]
#[cfg(target_os = "linux")]
fn a_seed_replays_byte_for_byte() {
    assert_eq!(simulate(1000, 12, &[]), simulate(1000, 12, &[]));
}
