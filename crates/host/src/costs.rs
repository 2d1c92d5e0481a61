//! How much of this peer's processor each query has had, so that an operator can find the costly ones.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{Account, Host, Machine};

const MOST_QUERIES: usize = 512;

tokio::task_local! {
    static STATEMENT: QueryIds;
}

// All that has been charged on this thread. Work that gives way runs other work within itself.
thread_local!(static CHARGED: Cell<Duration> = const { Cell::new(Duration::ZERO) });

/// The queries that one statement has begun. Each try has an id of its own.
#[derive(Clone, Default)]
pub struct QueryIds(Arc<Mutex<Vec<u64>>>);

impl QueryIds {
    /// Notes the ids that `statement` takes.
    pub fn scope<F: Future>(self, statement: F) -> impl Future<Output = F::Output> {
        STATEMENT.scope(self, statement)
    }

    pub fn so_far(&self) -> Vec<u64> {
        self.0.lock().clone()
    }
}

pub(crate) struct Costs {
    machine: Arc<dyn Machine>,
    /// The last charged first.
    by_query: Mutex<VecDeque<(u64, Duration)>>,
    /// Since when each piece of work that has not ended has run.
    running: Mutex<Vec<(u64, Instant)>>,
}

impl Costs {
    pub fn on(machine: Arc<dyn Machine>) -> Arc<Costs> {
        Arc::new(Costs { machine, by_query: Mutex::default(), running: Mutex::default() })
    }

    /// Does `work`, at the cost of the current account's query. It must not unwind.
    pub fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, charged) = (self.machine.thread_time(), CHARGED.get());
        let piece = (Account::current().query, Instant::now());
        self.running.lock().push(piece);
        let outcome = work();
        self.running.lock().retain(|&other| other != piece);
        let spent = self.machine.thread_time().saturating_sub(began);
        let (query, others) = (piece.0, CHARGED.replace(charged + spent) - charged);
        let mut by_query = self.by_query.lock();
        let known = by_query.iter().position(|&(known, _)| known == query).and_then(|at| by_query.remove(at));
        by_query.truncate(MOST_QUERIES - 1);
        by_query.push_front((query, known.unwrap_or_default().1 + spent.saturating_sub(others)));
        outcome
    }
}

impl Host {
    pub fn new_query_id(&self, token: flow::TokenTag) -> u64 {
        let id = token.query_id(self.random());
        _ = STATEMENT.try_with(|ids| ids.0.lock().push(id));
        id
    }

    /// For each recent query, the time of its work here. Pieces that still run come by themselves, and go by the clock.
    pub fn cpu_by_query(&self) -> Vec<(u64, Duration)> {
        let ended = self.costs.by_query.lock().clone();
        ended
            .into_iter()
            .chain(self.costs.running.lock().iter().map(|(query, since)| (*query, since.elapsed())))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_query_does_not_pay_for_the_work_that_it_gave_way_to() {
        let (host, long) = (Host::real("unused"), Duration::from_millis(50));
        let charge = |query, work: &dyn Fn()| Account::of_root(query).during(|| host.costs.charge(work));
        let until = host.machine.thread_time() + 2 * long;
        charge(1, &|| charge(2, &|| while host.machine.thread_time() < until {}));
        assert!(matches!(host.cpu_by_query()[..], [(1, outer), (2, inner)] if outer < long && inner > long));
    }
}
