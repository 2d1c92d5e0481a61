//! All the tasks that one peer leads in a round. It merges their replies, so that the relay gets one from each peer.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::PARITY;
use net::{PeerId, Request};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::timed::Timed;
use crate::Node;
use crate::error::Failure;
use crate::merge::Gathered;
use crate::protocol::{Batch, Dealt, Done, Finished, Portion, Size, Task};
use crate::report::{Report, Route};

/// Work that is not handed in dies with its peer. So after this long no task is begun, and the relay asks for the rest.
const HAND_IN_AFTER: Duration = Duration::from_secs(2);
/// So many small tasks may be under way in place of a large one.
const SMALL_FOR_LARGE: u32 = 3;

impl Batch {
    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        // One more than its cores, as a task also waits for other peers.
        let (began, permits) =
            (Instant::now(), Semaphore::new((node.host.cores() + 1) * SMALL_FOR_LARGE as usize));
        let (for_stand_ins, view) = (Semaphore::new(PARITY), node.catalog.view());
        let is_rebuilt = |Task { portion, .. }: &Task| {
            portion.size == Size::Large
                && !portion.avoid.is_empty()
                && !portion.origin.options.background
                && view.stored_table(self.job.table).is_some_and(|table| {
                    portion.check(table, self.job.expressions(), &self.job.ranges).is_ok()
                        && portion.rebuilds_much(table, &self.job)
                })
        };
        // Those take the longest, and mostly wait for others. So they begin first, and keep no other task waiting.
        let mut order: Vec<_> = self.tasks.iter().map(is_rebuilt).enumerate().collect();
        order.sort_by_key(|&(_, is_rebuilt)| !is_rebuilt);
        drop(view);
        let lead = async |place: usize, is_rebuilt: bool| {
            let task = &self.tasks[place];
            let _permits = match task.portion.size {
                _ if is_rebuilt => for_stand_ins.acquire().await,
                Size::Small => permits.acquire().await,
                Size::Large | Size::Costly => permits.acquire_many(SMALL_FOR_LARGE).await,
            };
            let Portion { origin, size, .. } = task.portion;
            let holds_much = size != Size::Small
                && !origin.options.background
                && !task.is_kept(node, &self.job, &self.ask);
            let waiting = Timed::begin(&task.portion, "permit", node.net.me());
            let _memory = if holds_much { Some(node.host.scan_permit(origin.claim).await) } else { None };
            drop(waiting);
            if place != order[0].0 && began.elapsed() > HAND_IN_AFTER {
                return (place, Err(Failure::NotBegun));
            }
            (place, task.run(node, relay, &self.job, &self.ask).await)
        };
        let mut running: FuturesUnordered<_> =
            order.iter().map(|&(place, is_rebuilt)| lead(place, is_rebuilt)).collect();
        let mut finished = Finished::default();
        while let Some((place, outcome)) = running.next().await {
            match outcome {
                Ok(Done { value, effort }) => {
                    let task = &self.tasks[place];
                    let mut gathered = Gathered::of(value, Report::default());
                    let route = if effort.rebuilt { Route::Rebuilt } else { Route::TwoPhase };
                    gathered.report.count(route, effort.rows);
                    gathered.report.tasks = 1;
                    if effort.rebuilt {
                        gathered
                            .avoided
                            .insert(task.portion.key(), Dealt { avoid: task.portion.avoid, is_cut: false });
                    }
                    if task.portion.origin.options.trace {
                        gathered.report.leads.insert(node.net.me(), 1);
                        gathered.report.bypassed.extend(task.portion.avoided().filter(|_| effort.rebuilt));
                    }
                    finished.traffic.add(effort.traffic);
                    finished.gathered.add(gathered, node).await?;
                }
                Err(failure) if failure.ends_the_query() => return Err(failure),
                Err(failure) => finished.undone.push((place, failure)),
            }
        }
        finished.gathered.merge_among(node, &self.ask, self.leads).await?;
        finished.traffic.add(node.traffic());
        Ok(finished)
    }
}
