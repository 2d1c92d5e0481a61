//! What a lead, a holder and a stand-in do for a task.

use std::cell::Cell;
use std::rc::Rc;

use crate::clock::{all, first, now, sleep};
use crate::machine::Ail;
use crate::permits::Permits;
use crate::task::{Query, Task};
use crate::world::Kept;

/// The rows of one slice of a group's week, in millions.
const ROWS: f64 = 2.7;
/// In MB.
pub const REQUEST: f64 = 0.0005;

fn name(task: &Task) -> [usize; 4] {
    [task.group, task.slice, task.classes.into(), task.lead]
}

impl Query {
    pub fn has_result(&self, task: &Task) -> bool {
        self.results.borrow().contains(&name(task))
    }

    pub async fn lead(self: &Rc<Self>, task: Task) {
        let (world, lead) = (&self.world, task.lead);
        if self.has_result(&task) {
            return world.io(lead, 0.15).await;
        }
        if let Some(family) = self.kind.edges {
            let owner = task.owners[family];
            world.send(lead, owner, REQUEST, false).await;
            if !self.has_copy(&task, family) {
                self.fetch(&task, owner, 0.05, self.due).await;
            }
            world.io(owner, 0.1 * world.set.row).await;
            world.send(owner, lead, REQUEST, false).await;
        }
        let (mut here, rows) = (lead, ROWS * self.share(&task));
        for (place, &(family, for_a_week, bytes)) in self.kind.steps.iter().enumerate() {
            let owner = task.owners[family];
            let mut cost = self.cost_of_step(&task, for_a_week) * world.random.factor(0.1);
            world.send(here, owner, REQUEST + bytes * rows, true).await;
            here = owner;
            if !self.has_copy(&task, family) {
                if self.kind.steps[..place].iter().all(|step| step.0 != family) {
                    self.rebuild(task, family).await;
                }
            } else if owner != world.holder(task.group, family, task.slice) {
                cost *= world.set.mirror_cost;
                // Open stripes have no mirrors.
                if !task.is_shared && self.question.is_recent && task.group < 4 && task.class() == 0 {
                    self.fetch(&task, owner, self.kind.rebuild.0 / 1000.0, self.due).await;
                }
            }
            if cost < 1.0 {
                world.io(owner, cost).await
            } else {
                world.peers[owner].scan(cost, self.due).await
            }
        }
        let states = 0.02 * self.kind.steps.last().expect("a query has steps").2;
        world.send(here, lead, states + REQUEST, true).await;
        self.results.borrow_mut().insert(name(&task));
    }

    /// The share of a hedge's task that its lead would have to rebuild. It knows only of its own copy.
    pub fn lacking(&self, task: &Task) -> f64 {
        let (set, families) = (&self.world.set, self.kind.steps.iter().map(|step| step.0));
        if set.declines_if_busy > 0.0 && self.world.peers[task.lead].queue() > set.declines_if_busy {
            return 1.0;
        }
        let rebuilt =
            families.filter(|&family| task.owners[family] == task.lead && !self.has_copy(task, family));
        rebuilt.map(|family| 1.0 - self.kept(task, family)).fold(0.0, f64::max) * set.declines
    }

    /// Brings ten members' symbols, and decodes them. A silent member is passed over.
    async fn fetch(&self, task: &Task, to: usize, mb: f64, due: f64) {
        let (world, mut members) = (&self.world, self.world.members[task.group]);
        members.rotate_left(world.random.below(14));
        members
            .sort_by_key(|&it| (!matches!(world.peers[it].ail().1, Ail::Well | Ail::Starved(_)), it != to));
        let from = |member| {
            let world = world.clone();
            let ask = async move {
                world.send(to, member, REQUEST, false).await;
                world.io(member, mb / 10.0).await;
                first(world.send(member, to, mb / 10.0, false), sleep(150.0 + mb * 30.0)).await
            };
            first(ask, sleep(250.0 + mb * 60.0))
        };
        all(members.into_iter().take(10).map(from)).await;
        if mb < 0.25 { world.io(to, mb * 5.0).await } else { world.peers[to].scan(mb * 5.0, due).await }
    }

    /// A stand-in's memory has the slice that it rebuilt, and its stash has all ten.
    fn keys(&self, task: &Task, family: usize) -> [Kept; 2] {
        let (owner, kind) = (task.owners[family], self.question.kind);
        [task.slice, 10].map(|slice| [owner, task.group, task.classes.into(), kind, family, slice])
    }

    fn kept(&self, task: &Task, family: usize) -> f64 {
        let stash = self.world.stash.borrow();
        self.keys(task, family).iter().filter_map(|key| stash.get(key).copied()).fold(0.0, f64::max)
    }

    /// A peer decodes two batches at a time. One that must wait goes to a helper, which stashes nothing.
    async fn rebuild(self: &Rc<Self>, task: Task, family: usize) {
        let (world, (cold, warm), keys) = (&self.world, self.kind.rebuild, self.keys(&task, family));
        let claim =
            world.claims.borrow_mut().entry(keys[0]).or_insert_with(|| Rc::new(Permits::new(1))).clone();
        let _claim = if warm < cold { Some(claim.take(0.0).await) } else { None };
        let (stand_in, kept) = (task.owners[family], self.kept(&task, family));
        let mb = (warm + (cold - warm) * (1.0 - kept)) / 4.0 * self.share(&task);
        if mb < 1.0 {
            if mb > 0.01 {
                self.fetch(&task, stand_in, mb, self.due).await;
            }
            return;
        }
        let (batches, begun) = ((mb / 4.0).ceil(), Rc::new(Cell::new(0.0)));
        let lane = |_| {
            let (query, begun) = (self.clone(), begun.clone());
            async move {
                let world = &query.world;
                while begun.replace(begun.get() + 1.0) < batches {
                    let others = (10..14).map(|at| world.holder(task.group, family, at));
                    let is_free =
                        |&it: &usize| world.peers[it].turns.is_free() && world.peers[it].ail().1 == Ail::Well;
                    let decoder = [stand_in].into_iter().chain(others).find(is_free).unwrap_or(stand_in);
                    let _turn = world.peers[decoder].turns.take(now()).await;
                    query.fetch(&task, decoder, mb / batches, query.due + 12.0 * query.work).await;
                    world.send(decoder, stand_in, mb / batches / 10.0, false).await;
                    for &key in &keys[..if decoder == stand_in { 2 } else { 1 }] {
                        let mut stash = world.stash.borrow_mut();
                        let share = stash.entry(key).or_default();
                        *share = (*share + (1.0 - kept) * query.question.span / batches).min(1.0);
                    }
                }
            }
        };
        all((0..4).map(lane)).await;
    }
}
