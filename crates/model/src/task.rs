//! A query's tasks, what they cost, and where they are placed.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::rc::Rc;
use std::time::Duration;

use schedule::{Placed, Work};

use crate::clock::now;
use crate::mix::{KINDS, Kind, Question};
use crate::random::Random;
use crate::settings::duration;
use crate::world::{GROUPS, World};

const ALL_CLASSES: u8 = 0b1111;

/// One slice of some of a group's four classes of stripes.
#[derive(Clone, Copy, Default)]
pub struct Task {
    pub group: usize,
    pub slice: usize,
    pub classes: u8,
    /// By family: who does its steps.
    pub owners: [usize; 3],
    pub lead: usize,
    /// The owners that it had when it was hedged.
    pub shunned: Option<[usize; 3]>,
    /// Its lead has the result from the first round.
    pub is_kept: bool,
    /// It goes to its mirrors, unless one of them is out or shunned.
    pub is_shared: bool,
}

impl Task {
    pub fn all() -> Vec<Task> {
        let task = |at| Task { group: at / 10, slice: at % 10, classes: ALL_CLASSES, ..Task::default() };
        (0..GROUPS * 10).map(task).collect()
    }

    pub fn class(&self) -> usize {
        self.classes.trailing_zeros() as usize
    }

    pub fn by_class(self) -> impl Iterator<Item = Task> {
        (0..4)
            .map(move |class| Task { classes: self.classes & 1 << class, ..self })
            .filter(|it| it.classes != 0)
    }
}

pub struct Query {
    pub world: Rc<World>,
    pub question: Question,
    pub kind: &'static Kind,
    /// The most work that a holder has.
    pub work: f64,
    /// Its place in the peers' queues.
    pub due: f64,
    /// By group, slice, classes and lead: the results that leads have.
    pub results: RefCell<HashSet<[usize; 4]>>,
}

impl Query {
    pub fn new(world: Rc<World>, question: Question) -> Query {
        let kind = &KINDS[question.kind];
        let work = kind.steps.iter().map(|step| step.1).sum::<f64>() * question.span * world.set.row + 1.0;
        Query { world, question, kind, work, due: now() + 12.0 * work, results: <_>::default() }
    }

    pub fn is_small(&self) -> bool {
        self.work < 20.0
    }

    pub fn families(&self) -> impl Iterator<Item = usize> {
        self.kind.steps.iter().map(|step| step.0).chain(self.kind.edges)
    }

    /// The task's share of one slice of a group's week.
    pub fn share(&self, task: &Task) -> f64 {
        self.question.span * self.world.weights[task.group] * f64::from(task.classes.count_ones()) / 4.0
    }

    /// Of a step that takes a holder so long for its week.
    pub fn cost_of_step(&self, task: &Task, for_a_week: f64) -> f64 {
        let for_the_task = self.kind.for_a_task * (4.0 * self.share(task)).min(1.0).sqrt();
        (for_a_week / 4.0 * self.share(task) + for_the_task / self.kind.steps.len() as f64)
            * self.world.set.row
    }

    /// Whether the family's owner holds the task's rows, or has a mirror of them that has been filled.
    pub fn has_copy(&self, task: &Task, family: usize) -> bool {
        let (world, owner) = (&self.world, task.owners[family]);
        let draw =
            Random::new((((task.group * 10 + task.slice) * 3 + family) * 4 + task.class()) as u64).unit();
        owner == world.holder(task.group, family, task.slice)
            || task.classes.count_ones() == 1
                && draw < world.set.filled
                && world.mirrors(task.group, family, task.slice, task.class()).any(|peer| peer == owner)
    }
}

impl Work for &Query {
    type Peer = usize;
    type Task = Task;
    /// The tasks that it covers.
    type Reply = Vec<Task>;
    type Failure = ();

    /// Each family goes to its holder, or else to a mirror, or else to a stand-in.
    fn place(&self, mut task: Task, out: &BTreeSet<usize>) -> Vec<Placed<Self>> {
        let (world, Task { group, slice, shunned, .. }) = (&self.world, task);
        if task.is_kept && !out.contains(&task.lead) {
            return vec![Placed { task, lead: task.lead, partners: Vec::new() }];
        }
        task.is_kept = false;
        let is_fit = |peer: &usize| {
            !out.contains(peer) && shunned.is_none_or(|team| self.families().all(|it| team[it] != *peer))
        };
        let is_shared =
            task.is_shared && self.teams(task).all(|(_, mirror)| mirror.as_ref().is_some_and(is_fit));
        for family in self.families() {
            let holder = world.holder(group, family, slice);
            task.owners[family] = holder;
            let is_read = self.kind.steps.iter().any(|step| step.0 == family);
            if is_fit(&holder) && !(is_shared && is_read) {
                continue;
            }
            if task.classes.count_ones() > 1 && is_read && (world.set.mirrors > 0.0 || !self.kind.has_rollup)
            {
                return task.by_class().flat_map(|part| self.place(part, out)).collect();
            }
            let first = if task.classes == ALL_CLASSES { slice } else { task.class() };
            let stand_ins = (0..4).map(|at| world.holder(group, family, 10 + (first + at) % 4));
            let mut others = world.mirrors(group, family, slice, task.class()).chain(stand_ins);
            task.owners[family] = others.find(is_fit).unwrap_or(holder);
        }
        // Which of two holders may lead depends on the slice.
        task.lead = task.owners[if self.kind.steps.len() > 1 { slice / 5 } else { self.kind.steps[0].0 }];
        vec![Placed { task, lead: task.lead, partners: self.families().map(|it| task.owners[it]).collect() }]
    }

    fn for_other_team(&self, task: &Task) -> Task {
        Task { shunned: Some(task.owners), is_kept: false, ..*task }
    }

    fn may_move(&self, _: &Task) -> bool {
        !self.is_small() && self.world.set.mirrors > 0.0
    }

    fn fingerprint(&self, task: &Task) -> u64 {
        let of_class =
            |part: Task| ((part.group * 10 + part.slice) as u64 * 4 + part.class() as u64 + 1).pow(3);
        task.by_class().map(of_class).sum()
    }

    fn cost(&self, task: &Task) -> Duration {
        duration(self.kind.steps.iter().map(|step| self.cost_of_step(task, step.1)).sum())
    }
}
