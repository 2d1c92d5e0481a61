//! A small world for the tests. A task is a letter, with two halves such as `a1` and `a2`.
//!
//! Peer 0 holds `a` and `b`, peer 1 `c` and `d`, and so on up to peer 4. First halves have a mirror at peer 5, and second
//! halves at peer 6. Peer 7 can stand in for any. The task `j` also needs peer 8, or else peer 9.

mod random;
mod transcripts;

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use crate::{Placed, Work};

const BOTH: u8 = 0b11;

#[derive(Clone, Copy)]
struct Task {
    letter: u8,
    halves: u8,
    lead: u8,
    shunned: Option<u8>,
}

impl Task {
    fn all() -> Vec<Task> {
        (0..10).map(|letter| Task { letter, halves: BOTH, lead: 0, shunned: None }).collect()
    }

    fn halves(self) -> impl Iterator<Item = Task> {
        [1, 2]
            .into_iter()
            .filter(move |half| self.halves & half != 0)
            .map(move |halves| Task { halves, ..self })
    }
}

impl fmt::Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", char::from(b'a' + self.letter), ["", "1", "2", ""][usize::from(self.halves)])
    }
}

/// With the cost of half a task, and whether tasks may move.
struct Letters(Duration, bool);

impl Work for Letters {
    type Peer = u8;
    type Task = Task;
    type Reply = Vec<Task>;
    type Failure = ();

    fn place(&self, task: Task, out: &BTreeSet<u8>) -> Vec<Placed<Self>> {
        let is_fit = |peer: &u8| !out.contains(peer) && task.shunned != Some(*peer);
        let partners = Vec::from_iter([8, 9].into_iter().find(is_fit).filter(|_| task.letter == 9));
        let at = |task: Task, lead| Placed { task: Task { lead, ..task }, lead, partners: partners.clone() };
        match task.letter / 2 {
            holder if is_fit(&holder) => vec![at(task, holder)],
            _ => task
                .halves()
                .map(|half| at(half, Some(4 + half.halves).filter(is_fit).unwrap_or(7)))
                .collect(),
        }
    }

    fn for_other_team(&self, task: &Task) -> Task {
        Task { shunned: Some(task.lead), ..*task }
    }

    fn may_move(&self, _: &Task) -> bool {
        self.1
    }

    fn fingerprint(&self, task: &Task) -> u64 {
        u64::from(task.halves) << (2 * task.letter)
    }

    fn cost(&self, task: &Task) -> Duration {
        self.0 * task.halves.count_ones()
    }
}
