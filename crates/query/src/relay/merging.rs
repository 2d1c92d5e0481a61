//! Has large replies merged on their way to the relay, whose one core would take longer to receive them than the tasks to make them.
//!
//! A lead *parks* such a reply, and answers with a ticket. Whenever a set of tickets has been counted, the first of their leads
//! fetches and merges them. If it fails or is late the relay fetches that set itself, as it does the last few tickets.
//!
//! Everything still counts once (invariant 6). Only tickets that the scheduler has counted are fetched, each is in one set,
//! and one answer is taken for a set. The tasks of a ticket that cannot be fetched are dealt again, and then nothing is parked.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Relay;
use super::dispatch::Dispatch;
use super::tasks::Pending;
use super::watch::Watch;
use crate::error::Failure;
use crate::member::{MergeParked, Ticket};
use crate::merge::Gathered;

/// A set takes a busy machine of one core a third of this.
const PATIENCE: Duration = Duration::from_millis(150);

/// The tickets of one dispatch. A round may drop a scan and begin it again, and must then not find those of the first.
#[derive(Default)]
pub(super) struct Tickets {
    /// What each stands for, by its number.
    tasks: Mutex<BTreeMap<u64, Vec<Pending>>>,
    /// In no set yet.
    counted: Mutex<Vec<Ticket>>,
    has_grown: Notify,
}

impl Tickets {
    /// Puts a ticket for these `tasks` in the place of their replies.
    pub fn issue(&self, ticket: Ticket, tasks: Vec<Pending>, reply: &mut Gathered) {
        self.tasks.lock().insert(ticket.number, tasks);
        reply.ticket = Some(ticket);
    }

    /// Takes the ticket out of a reply that counts.
    pub fn count(&self, reply: &mut Gathered) {
        if let Some(ticket) = reply.ticket.take() {
            self.counted.lock().push(ticket);
            self.has_grown.notify_one();
        }
    }
}

/// Each ticket's reply, or the ticket if that is lost.
type Fetched = Vec<Result<Gathered, Ticket>>;

impl Relay<'_> {
    /// Has all the `tasks` done, and gathers their replies.
    pub(super) async fn have_done(
        &self,
        tasks: Vec<Pending>,
        watch: &Watch<'_>,
    ) -> Result<Gathered, Failure> {
        let options = self.round.origin.options;
        if options.no_hedges || options.background {
            return Box::pin(Dispatch::all(self, tasks, watch, None)).await;
        }
        let (tickets, in_a_set) = (&Tickets::default(), watch.members().isqrt().max(2));
        let (mut dispatch, mut is_dispatched) =
            (pin!(Dispatch::all(self, tasks, watch, Some(tickets))), false);
        let (mut gathered, mut sets, mut lost) = (Gathered::default(), FuturesUnordered::new(), Vec::new());
        while !is_dispatched || !sets.is_empty() {
            let fetched = tokio::select! {
                biased;
                counted = &mut dispatch, if !is_dispatched => {
                    is_dispatched = true;
                    vec![Ok(counted?)]
                }
                Some(fetched) = sets.next() => fetched,
                () = tickets.has_grown.notified(), if !is_dispatched => Vec::new(),
            };
            loop {
                let mut counted = tickets.counted.lock();
                let is_full = counted.len() >= in_a_set;
                if counted.is_empty() || !is_full && !is_dispatched {
                    break;
                }
                let taken = counted.len().min(in_a_set);
                sets.push(self.fetch(counted.drain(..taken).collect(), is_full));
            }
            for reply in fetched {
                match reply {
                    Ok(reply) => gathered.add(reply, self.node).await?,
                    Err(ticket) => {
                        lost.extend(tickets.tasks.lock().remove(&ticket.number).expect("it was issued"))
                    }
                }
            }
        }
        if !lost.is_empty() {
            tracing::debug!(tasks = lost.len(), "parked replies were lost");
            gathered.add(Box::pin(Dispatch::all(self, lost, watch, None)).await?, self.node).await?;
        }
        Ok(gathered)
    }

    async fn fetch(&self, set: Vec<Ticket>, is_merged: bool) -> Fetched {
        let node = self.node;
        let each = join_all(set.iter().map(async |&ticket| ticket.fetch(node).await.map_err(|_| ticket)));
        if !is_merged {
            return each.await;
        }
        let mut merging = pin!(set[0].ask(node, MergeParked(set.clone())));
        let (gathered, traffic) = match tokio::time::timeout(node.net.stretched(PATIENCE), &mut merging).await
        {
            Ok(Ok(merged)) => merged,
            Ok(Err(_)) => return each.await,
            Err(_) => tokio::select! {
                biased;
                Ok(merged) = merging => merged,
                each = each => return each,
            },
        };
        self.traffic.lock().add(traffic);
        vec![Ok(gathered)]
    }
}
