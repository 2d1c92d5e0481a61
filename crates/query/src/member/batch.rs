//! All the tasks that one peer leads in a round. It merges their replies, so that the relay gets one from each peer.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use host::Account;
use layout::PARITY;
use net::{PeerId, Request};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use super::hand_in::Desk;
use super::timed::Timed;
use crate::Node;
use crate::error::Failure;
use crate::merge::Gathered;
use crate::plan::FEW_MEMBERS;
use crate::protocol::{Batch, Dealt, Done, Finished, HandedIn, NumberedBatch, Outcome, Size, Task};
use crate::report::{Report, Route};

/// Work that is not handed in dies with its peer. So none is begun this long after the first, and the relay asks for the rest.
const HAND_IN_AFTER: Duration = Duration::from_secs(2);
/// So many small tasks may be under way in place of a large one.
const SMALL_FOR_LARGE: u32 = 3;

impl NumberedBatch {
    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        let lacking = if self.may_decline { self.batch.lacking(node, relay).await? } else { 0 };
        if lacking > 0 {
            return Ok(Outcome::Declined { lacking });
        }
        let mut portions = self.batch.tasks.iter().map(|task| &task.portion);
        if let Some(portion) = portions.find(|it| self.is_repeated && it.size != Size::Small) {
            node.scanning.turn_of_a_hedge(portion.origin.claim).await;
        }
        let mut desk = node.batches.open(relay, self.number, Account::current().query);
        let mut finished = self.batch.lead(node, relay, Some(&mut desk)).await?;
        if self.may_park && self.batch.park(node, self.number, &mut finished.gathered) {
            return Ok(Outcome::Parked(Box::new(finished), desk.shortage()));
        }
        Ok(Outcome::Finished(Box::new(finished), desk.shortage()))
    }
}

impl Batch {
    pub async fn run(self, node: &Node, relay: PeerId) -> <Self as Request>::Reply {
        self.lead(node, relay, None).await
    }

    async fn lead(
        &self,
        node: &Node,
        relay: PeerId,
        mut desk: Option<&mut Desk<'_>>,
    ) -> Result<Finished, Failure> {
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
                        && !(portion.mostly_waits(table, &self.job, &self.ask)
                            && portion.is_at_a_mirror(node, table, &self.job))
                })
        };
        // Those take the longest, and mostly wait for others. So they begin first, and keep no other task waiting.
        let mut order: Vec<_> = self.tasks.iter().map(is_rebuilt).enumerate().collect();
        order.sort_by_key(|&(_, is_rebuilt)| !is_rebuilt);
        let mostly_waits = |Task { portion, .. }: &Task| {
            let table = view.stored_table(self.job.table).filter(|_| portion.size == Size::Large);
            table.is_some_and(|table| portion.mostly_waits(table, &self.job, &self.ask))
        };
        let mostly_waits = Vec::from_iter(self.tasks.iter().map(mostly_waits));
        drop(view);
        let holds_much = |place: usize| {
            let task = &self.tasks[place];
            task.portion.size != Size::Small
                && !task.portion.origin.options.background
                && !task.is_kept(node, &self.job, &self.ask)
        };
        let turn = async |place: usize, is_rebuilt: bool| {
            let portion = &self.tasks[place].portion;
            let permits = match portion.size {
                _ if is_rebuilt => for_stand_ins.acquire().await,
                Size::Small => permits.acquire().await,
                _ if mostly_waits[place] => permits.acquire().await,
                Size::Large | Size::Costly => permits.acquire_many(SMALL_FOR_LARGE).await,
            };
            let _timed = Timed::begin(portion, "permit", node.net.me());
            let for_memory = holds_much(place).then(|| node.host.scan_permit(portion.origin.claim));
            (permits, OptionFuture::from(for_memory).await)
        };
        let (waiting, first_began) = (Mutex::new(BTreeSet::from_iter(0..self.tasks.len())), OnceLock::new());
        let giving_up = watch::Sender::new(BTreeSet::<usize>::new());
        let lead = async |place: usize, is_rebuilt: bool| {
            let is_given_up = async { _ = giving_up.subscribe().wait_for(|it| it.contains(&place)).await };
            let _turn = tokio::select! {
                biased;
                () = is_given_up => return (place, Err(Failure::NotBegun)),
                turn = turn(place, is_rebuilt) => turn,
            };
            if !waiting.lock().remove(&place)
                || first_began.get_or_init(Instant::now).elapsed() > HAND_IN_AFTER
            {
                return (place, Err(Failure::NotBegun));
            }
            (place, self.tasks[place].run(node, relay, &self.job, &self.ask, self.leads > FEW_MEMBERS).await)
        };
        let mut running: FuturesUnordered<_> =
            order.iter().map(|&(place, is_rebuilt)| lead(place, is_rebuilt)).collect();
        let (mut finished, mut done) = (Finished::default(), BTreeSet::new());
        loop {
            let asked = OptionFuture::from(desk.as_deref_mut().map(Desk::asked));
            let (place, outcome) = tokio::select! {
                biased;
                next = running.next() => match next {
                    Some(next) => next,
                    None => break,
                },
                Some(Some(asker)) = asked => {
                    let (mut gathered, done) = (std::mem::take(&mut finished.gathered), std::mem::take(&mut done));
                    finished.undone.extend(done.iter().map(|&place| (place, Failure::NotBegun)));
                    gathered.merge_among(node, &self.ask, self.leads).await?;
                    let is_given_up = |&place: &usize| asker.gives_up && holds_much(place);
                    let given_up = BTreeSet::from_iter(waiting.lock().extract_if(.., is_given_up));
                    giving_up.send_modify(|all| all.extend(&given_up));
                    _ = asker.reply.send(HandedIn { gathered, done, given_up });
                    continue;
                }
            };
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
                    done.insert(place);
                    finished.traffic.add(effort.traffic);
                    finished.gathered.add(gathered, node).await?;
                }
                Err(failure) if failure.ends_the_query() => return Err(failure),
                Err(failure) => finished.undone.push((place, failure)),
            }
        }
        finished.gathered.merge_among(node, &self.ask, self.leads).await?;
        finished.traffic.add(node.traffic());
        let Account { query, round } = Account::current();
        tracing::trace!(query, round, took = ?began.elapsed(), tasks = self.tasks.len(), "a batch was led");
        Ok(finished)
    }
}
