//! Gives parts of a large scan to their mirrors from the start, as `query::relay::sharing` does.

use std::collections::BTreeSet;

use schedule::Part;

use crate::clock::{now, sleep};
use crate::machine::Ail;
use crate::settings::duration;
use crate::task::{Query, Task};

/// In ms of [`crate::mix`].
const WORTH_SHARING: f64 = 100.0;
/// Until most members have answered a ping.
const FOR_PINGS: f64 = 20.0;

impl Query {
    pub async fn shared_with_mirrors(&self, tasks: Vec<Task>) -> Vec<Task> {
        let (world, set) = (&self.world, &self.world.set);
        let is_worth_it = self.kind.steps.len() > 1 && self.work >= WORTH_SHARING * set.row;
        if set.share == 0.0 || set.mirrors == 0.0 || !is_worth_it {
            return tasks;
        }
        sleep(FOR_PINGS).await;
        let is_out = |peer: usize| match world.peers[peer].ail() {
            (_, Ail::Well | Ail::Starved(_)) => false,
            (_, Ail::Dead | Ail::Refilling) => true,
            (since, Ail::Disk | Ail::Link | Ail::Frozen) => now() - since > 2e3,
        };
        let may_take =
            |peer: usize| set.filled == 1.0 && !matches!(world.peers[peer].ail().1, Ail::Link | Ail::Frozen);
        let part = |it: Task| Part::new(duration(self.share(&it)), self.teams(it), is_out, may_take);
        let parts = Vec::from_iter(tasks.iter().flat_map(|it| it.by_class()).map(part));
        let (mut moved, mut dealt) = (schedule::share(&parts).into_iter(), Vec::new());
        for mut task in tasks {
            for (part, _) in task.by_class().zip(&mut moved).filter(|&(_, is_moved)| is_moved) {
                task.classes &= !part.classes;
                dealt.push(Task { is_shared: true, ..part });
            }
            dealt.extend((task.classes != 0).then_some(task));
        }
        // A lead begins with its own.
        dealt.sort_by_key(|task| task.is_shared);
        dealt
    }

    /// The holder and the first mirror of each family that is read for more than the window's edges.
    pub fn teams(&self, task: Task) -> impl Iterator<Item = (usize, Option<usize>)> {
        let (world, Task { group, slice, .. }) = (&self.world, task);
        let team =
            move |it| (world.holder(group, it, slice), world.mirrors(group, it, slice, task.class()).next());
        BTreeSet::from_iter(self.kind.steps.iter().map(|step| step.0)).into_iter().map(team)
    }
}
