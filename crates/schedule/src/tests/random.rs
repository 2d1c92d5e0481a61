//! Rounds in which anything happens at any time. The replies are counted here, without the round's fingerprints.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use super::{Letters, Task};
use crate::{Action, BatchId, Event, Outlook, Round, Rule};

/// After so many steps nothing fails any more, and the round must end.
const ROUGH_STEPS: usize = 200;

enum Call {
    /// With the places that have been handed in, or may be: it is unknown whether the relay will hear of them.
    Batch {
        tasks: Vec<Task>,
        may_decline: bool,
        /// With whether it is to give tasks up.
        collected: Option<bool>,
        handed_in: Vec<usize>,
    },
    Retry(Vec<Task>),
}

/// What a call comes to next.
fn outcome(
    batch: BatchId,
    calls: &mut BTreeMap<BatchId, Call>,
    random: &mut StdRng,
    is_rough: bool,
) -> Event<Letters> {
    let mut happens = |chance| is_rough && random.random_bool(chance);
    let (tasks, may_decline, collected, mut handed_in) = match calls.remove(&batch).unwrap() {
        _ if happens(0.01) => return Event::GaveUp { batch, failure: () },
        Call::Retry(tasks) => {
            return Event::Retried { batch, tasks: tasks.into_iter().flat_map(Task::halves).collect() };
        }
        Call::Batch { tasks, may_decline, collected, handed_in } => {
            (tasks, may_decline, collected, handed_in)
        }
    };
    if may_decline && handed_in.is_empty() && happens(0.3) {
        return Event::Declined { batch, lacking: if happens(0.5) { 0.1 } else { 0.2 } };
    }
    let (done, undone): (Vec<_>, Vec<_>) =
        (0..tasks.len()).partition(|at| !handed_in.contains(at) && !happens(0.3));
    let reply = done.iter().map(|&at| tasks[at]).collect();
    if collected.is_none() || happens(0.2) {
        return Event::Answered { batch, reply, undone: undone.into_iter().map(|at| (at, ())).collect() };
    }
    let gives_up = |at: &usize| collected == Some(true) && !handed_in.contains(at) && happens(0.7);
    let given_up = Vec::from_iter(undone.into_iter().filter(gives_up));
    handed_in.extend(done.iter().chain(&given_up));
    calls.insert(batch, Call::Batch { tasks, may_decline: false, collected: None, handed_in });
    if happens(0.2) { Event::Tick } else { Event::HandedIn { batch, reply, done, given_up } }
}

/// The halves that were counted, unless the round failed.
fn play(seed: u64) -> Option<Vec<(u8, u8)>> {
    let mut random = StdRng::seed_from_u64(seed);
    let rule = Rule { can_ask_leads: random.random_bool(0.8), ..Rule::default() };
    let mut round =
        Round::new(Letters(Duration::from_millis(random.random_range(0..10)), random.random_bool(0.5)), rule);
    let (mut now, mut event) = (Duration::ZERO, Event::Begin(Task::all()));
    let (mut calls, mut counted) = (BTreeMap::new(), Vec::new());
    for step in 0..ROUGH_STEPS * 3 {
        for action in round.step(now, event) {
            match action {
                Action::Send { batch, tasks, may_decline, .. } => {
                    let call = Call::Batch { tasks, may_decline, collected: None, handed_in: Vec::new() };
                    assert!(
                        calls.insert(batch, call).is_none(),
                        "seed {seed}: a batch is sent twice at once"
                    );
                }
                Action::Collect { batch, gives_up, .. } => match calls.get_mut(&batch) {
                    Some(Call::Batch { collected, .. }) => *collected = Some(gives_up),
                    _ => panic!("seed {seed}: a batch is collected that is not under way"),
                },
                Action::Retry { batch, failed, .. } => {
                    calls.insert(batch, Call::Retry(failed.iter().map(|it| it.0).collect()));
                }
                Action::Cancel(batch) => drop(calls.remove(&batch)),
                Action::Count(tasks) => counted.extend(tasks.into_iter().flat_map(Task::halves)),
                Action::Finish(outcome) => {
                    assert!(calls.is_empty(), "seed {seed}: calls outlive their round");
                    return outcome.ok().map(|()| counted.iter().map(|it| (it.letter, it.halves)).collect());
                }
            }
        }
        let is_rough = step < ROUGH_STEPS;
        now += Duration::from_millis(random.random_range(0..30));
        event = match calls.keys().copied().choose(&mut random) {
            _ if is_rough && random.random_bool(0.2) => {
                let out = BTreeSet::from_iter((0..10).filter(|_| random.random_bool(0.15)));
                let silent = BTreeSet::from_iter((0..10).filter(|_| random.random_bool(0.1)));
                Event::Seen(Outlook {
                    silent,
                    out,
                    crowding: Duration::ZERO,
                    shortage: Duration::from_millis(random.random_range(0..2) * 10),
                    round_trip: Duration::from_millis(40),
                })
            }
            _ if is_rough && random.random_bool(0.4) => Event::Tick,
            Some(batch) => outcome(batch, &mut calls, &mut random, is_rough),
            None => {
                now = now.max(
                    round.wake_at().unwrap_or_else(|| panic!("seed {seed}: the round waits for nothing")),
                );
                Event::Tick
            }
        };
    }
    panic!("seed {seed}: the round does not end");
}

#[test]
fn whatever_happens_a_round_ends_and_every_task_counts_once() {
    let whole = Vec::from_iter((0..10).flat_map(|letter| [(letter, 1), (letter, 2)]));
    let mut answered = 0;
    for (seed, mut counted) in (0..20_000).filter_map(|seed| Some((seed, play(seed)?))) {
        counted.sort_unstable();
        assert_eq!(counted, whole, "seed {seed}");
        answered += 1;
    }
    assert!(answered > 15_000, "{answered}");
}
