//! Whose large tasks a lead runs next.
//!
//! If every task began as it arrived, a burst of queries would all finish late together, their hash
//! tables would add up, and each would push the others' kept results out. So a few run at a time,
//! of the few queries that came first, and the query that has had the fewest turns goes next: a
//! long query cannot keep a short one waiting. A task that has its turn never waits for another's.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::QueryId;
use crate::error::Failure;

/// How many queries share the turns. Later ones wait for one of these to finish here.
const SHARING: usize = 4;
/// A query that has had this many turns is long, and leaves its share to another.
const LONG: usize = 16;
/// With this many queries in line, another is refused.
const MOST_QUERIES: usize = 32;

pub(crate) struct Turns(Mutex<Line>);

struct Line {
    free: usize,
    /// In order of arrival, each for as long as it has a task here.
    queries: Vec<Query>,
    tickets: u64,
}

struct Query {
    id: QueryId,
    waiting: VecDeque<(u64, oneshot::Sender<()>)>,
    running: usize,
    served: usize,
}

/// A task's place in line, and then its turn, until it is dropped.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    query: QueryId,
    ticket: u64,
}

impl Turns {
    pub fn new(at_once: usize) -> Turns {
        Turns(Mutex::new(Line { free: at_once, queries: Vec::new(), tickets: 0 }))
    }

    pub async fn take(&self, query: QueryId) -> Result<Turn<'_>, Failure> {
        let (call, called) = oneshot::channel();
        let turn = Turn { turns: self, query, ticket: self.0.lock().join(query, call)? };
        called.await.expect("a task stays in line until it is called or dropped");
        Ok(turn)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.0.lock().leave(self.query, self.ticket);
    }
}

impl Line {
    fn place_of(&self, id: QueryId) -> Option<usize> {
        self.queries.iter().position(|query| query.id == id)
    }

    fn join(&mut self, id: QueryId, call: oneshot::Sender<()>) -> Result<u64, Failure> {
        let place = self.place_of(id).unwrap_or(self.queries.len());
        if place == MOST_QUERIES {
            return Err(Failure::Busy);
        } else if place == self.queries.len() {
            self.queries.push(Query { id, waiting: VecDeque::new(), running: 0, served: 0 });
        }
        self.tickets += 1;
        self.queries[place].waiting.push_back((self.tickets, call));
        self.call_next();
        Ok(self.tickets)
    }

    fn leave(&mut self, id: QueryId, ticket: u64) {
        let place = self.place_of(id).expect("a query stays in line while it has a task");
        let query = &mut self.queries[place];
        match query.waiting.iter().position(|(waiting, _)| *waiting == ticket) {
            Some(waiting) => drop(query.waiting.remove(waiting)),
            None => (query.running, self.free) = (query.running - 1, self.free + 1),
        }
        if query.running == 0 && query.waiting.is_empty() {
            self.queries.remove(place);
        }
        self.call_next();
    }

    fn call_next(&mut self) {
        while self.free > 0 {
            let waiting = self.queries.iter_mut().filter(|query| !query.waiting.is_empty());
            let (long, short): (Vec<_>, Vec<_>) = waiting.partition(|query| query.served >= LONG);
            let sharing = short.into_iter().take(SHARING).chain(long);
            let Some(query) = sharing.min_by_key(|query| query.served) else { return };
            // If the task has just been dropped, its `Turn` hands this turn on.
            query.waiting.pop_front().map(|(_, call)| call.send(()));
            (query.running, query.served, self.free) = (query.running + 1, query.served + 1, self.free - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_few_queries_take_turns_and_later_ones_wait() {
        let (turns, order) = (Turns::new(1), Mutex::new(Vec::new()));
        let task = async |query| {
            let _turn = turns.take(QueryId(query)).await.unwrap();
            order.lock().push(query);
            tokio::task::yield_now().await;
        };
        join_all([1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 6].map(task)).await;
        assert_eq!(*order.lock(), [1, 2, 3, 4, 1, 2, 5, 6, 3, 4, 1]);
    }

    #[tokio::test]
    async fn a_full_line_refuses_newcomers_only_and_forgets_those_who_give_up() {
        let turns = Turns::new(1);
        let running = turns.take(QueryId(0)).await.unwrap();
        let mut waiting: Vec<_> =
            (1..MOST_QUERIES as u64).map(|id| turns.take(QueryId(id)).boxed()).collect();
        assert!(waiting.iter_mut().all(|turn| turn.now_or_never().is_none()));
        assert!(matches!(turns.take(QueryId(99)).await, Err(Failure::Busy)));
        assert!(turns.take(QueryId(1)).now_or_never().is_none());
        drop((running, waiting));
        assert!(turns.take(QueryId(99)).await.is_ok());
        let line = turns.0.lock();
        assert!(line.free == 1 && line.queries.is_empty());
    }
}
