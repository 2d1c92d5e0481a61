//! Switches that append and analysts who ask, each at any peer, well or not.

use std::num::NonZeroU16;
use std::time::Duration;

use layout::Snapshot;
use net::PeerId;
use peer::{Error, Options, Peer, Route, Status, Ticket};

use crate::history::{Answer, Ask, Batch, Exchange, Send};
use crate::table::{self, Question, Shape};
use crate::world::{Millis, TOKEN, World};

pub const PATIENCE: Millis = 8000;
/// Longer than the faults of any run last.
const INSISTENCE: Millis = 150_000;

pub async fn run_sql(peer: Peer, sql: String, options: Options) -> Result<peer::Answer, Error> {
    let options = Options { timeout: Duration::from_millis(PATIENCE - 500), ..options };
    peer.sql(peer.authorize(TOKEN).await?, &sql, options).await
}

/// With a ticket of this `id`, as the shell sends it.
pub async fn run_dated(peer: Peer, sql: String, id: u64) -> Result<peer::Answer, Error> {
    let after = run_sql(peer.clone(), "SELECT 1".into(), Options::default()).await?.snapshot;
    run_sql(peer, sql, Options { once: Some(Ticket { id, after }), ..Options::default() }).await
}

/// What an administrator's order needs.
pub async fn order_at(peer: &Peer) -> Result<peer::Permit, peer::Error> {
    peer.authorize(TOKEN).await
}

impl World {
    /// For statements that are not checked. Says whether it was answered.
    pub async fn execute(&self, peer: PeerId, sql: &str) -> bool {
        let reply = self.request(peer, PATIENCE, |peer| run_sql(peer, sql.into(), Options::default())).await;
        tracing::debug!(%peer, sql, error = ?reply.as_ref().map(|reply| reply.as_ref().err()));
        matches!(reply, Some(Ok(_)))
    }

    /// Sends a request until it gets a reply that no fault explains.
    pub async fn insist<T: std::marker::Send + 'static, F>(
        &self,
        what: &str,
        request: impl Fn(Peer) -> F,
    ) -> Result<Result<T, Error>, String>
    where
        F: Future<Output = Result<T, Error>> + std::marker::Send + 'static,
    {
        let passing = ["no_quorum", "overloaded", "timeout", "too_few_peers"];
        let attempts = async {
            loop {
                match self.request(self.any_peer(), PATIENCE, &request).await {
                    None | Some(Err(Error::RangeUnavailable(_))) => {}
                    Some(Err(error)) if passing.contains(&error.code()) => {}
                    Some(reply) => return reply,
                }
                self.sleep(self.dice.roll(10..200)).await;
            }
        };
        self.within(INSISTENCE, attempts).await.ok_or_else(|| format!("waited in vain for `{what}`"))
    }

    /// An earlier attempt may have done it, so a table that is not where it should be is no failure.
    pub async fn change(&self, sql: &str) -> Result<(), String> {
        let change = |peer| run_dated(peer, sql.to_owned(), self.dice.word());
        let reply = self.insist(sql, change).await?.map(|answer| answer.snapshot);
        tracing::info!(sql, ?reply);
        match reply {
            Ok(_) | Err(Error::UnknownTable(_) | Error::NotInTrash(_)) => Ok(()),
            Err(error) => Err(format!("`{sql}` got {error:?}")),
        }
    }

    pub async fn status(&self, peer: PeerId) -> Option<Status> {
        let status = self.request(peer, PATIENCE, |peer| async move { peer.status().await }).await;
        tracing::debug!(%peer, ?status);
        status?.ok()
    }

    pub async fn drain(&self, at: PeerId, leaving: PeerId, draining: bool) -> bool {
        let drain = |peer: Peer| async move { peer.drain(order_at(&peer).await?, leaving, draining).await };
        matches!(self.request(at, PATIENCE, drain).await, Some(Ok(_)))
    }

    pub async fn remove(&self, at: PeerId, leaving: PeerId) -> bool {
        let remove = |peer: Peer| async move { peer.remove(order_at(&peer).await?, leaving).await };
        matches!(self.request(at, PATIENCE, remove).await, Some(Ok(())))
    }

    pub async fn recover(&self, at: PeerId) -> Option<catalog::Recovered> {
        let recover = |peer: Peer| async move { peer.recover(TOKEN).await };
        let reply = self.request(at, 5 * PATIENCE, recover).await;
        tracing::debug!(%at, ?reply);
        reply?.ok()
    }

    pub fn new_batch(&self, producer: Option<(String, u64)>) -> usize {
        let batches = &mut self.history.borrow_mut().batches;
        let rows = table::invent(&self.dice, batches.len(), self.now(), self.has_drops.get());
        batches.push(Batch { rows, producer, snapshot: None });
        batches.len() - 1
    }

    /// Says whether it was acknowledged.
    pub async fn append(&self, peer: PeerId, request: Send) -> bool {
        let (began, patience) = (self.now(), self.dice.pick(&[300, 2000, PATIENCE]));
        let append = |peer: Peer| {
            let Batch { rows, producer, .. } = &self.history.borrow().batches[request.batch];
            let (rows, producer) = (rows.clone(), producer.clone());
            async move {
                let mut table = peer.table(table::NAME).await?;
                if table.schema.find("drops").is_none() && rows.iter().any(|row| row.drops.is_some()) {
                    table = peer.table_now(table::NAME).await?;
                }
                peer.append(&table, table::record_batch(&rows, &table), producer).await
            }
        };
        let reply = self.request(peer, patience, append).await;
        let append = Exchange { peer, time: began..self.now(), request, reply };
        tracing::info!(?append);
        let (mut history, ack) = (self.history.borrow_mut(), append.success().copied());
        let known = &mut history.batches[append.request.batch].snapshot;
        *known = known.or(ack.map(|ack| ack.snapshot));
        history.appends.push(append);
        ack.is_some()
    }

    /// Returns the answer's place among the history's queries, if there was one.
    pub async fn ask(&self, peer: PeerId, request: Ask) -> Option<usize> {
        let (began, sql) = (self.now(), request.question.sql());
        let options = Options { snapshot: request.snapshot, routing: request.routing, ..Options::default() };
        let reply = self.request(peer, PATIENCE, |peer| run_sql(peer, sql, options)).await;
        let answer = |answer| Answer::of(answer, table::NAME);
        let query =
            Exchange { peer, time: began..self.now(), request, reply: reply.map(|it| it.map(answer)) };
        let answered = query.success().map(|answer| answer.snapshot);
        tracing::info!(%peer, began, ask = ?query.request, ?answered, error = ?query.error());
        let queries = &mut self.history.borrow_mut().queries;
        queries.push(query);
        answered.map(|_| queries.len() - 1)
    }

    /// A switch with a name retries, gives up, leaves gaps, and sends again what was acknowledged.
    pub async fn switch(&self, name: Option<&str>, until: Millis) {
        let (mut sequence, mut acknowledged) = (0, Vec::new());
        while self.now() < until {
            sequence += self.dice.roll(1..3);
            let batch = self.new_batch(name.map(|name| (name.into(), sequence)));
            while self.now() < until {
                if self.append(self.any_peer(), Send { batch, superseded: false }).await {
                    acknowledged.push(batch);
                    break;
                }
                if name.is_none() || self.dice.one_in(8) {
                    break;
                }
                self.sleep(self.dice.roll(10..200)).await;
            }
            if name.is_some() && self.dice.one_in(6) && !acknowledged.is_empty() {
                let recent = &acknowledged[acknowledged.len().saturating_sub(2)..];
                let batch = self.dice.pick(recent);
                self.append(self.any_peer(), Send { batch, superseded: Some(&batch) != recent.last() }).await;
            }
            self.sleep(self.dice.roll(10..900)).await;
        }
    }

    pub async fn analyst(&self, until: Millis) {
        while self.now() < until {
            let routing = query::Options {
                route: self.dice.one_in(10).then(|| self.dice.pick(&[Route::TwoPhase, Route::Rebuilt])),
                no_rollups: self.dice.one_in(3),
                wave: NonZeroU16::new(8).filter(|_| self.now().is_multiple_of(4)),
                ..Default::default()
            };
            // No task here has enough rows to screen them of its own accord.
            let routing = query::Options { screen: routing.no_rollups.then_some(true), ..routing };
            // Nor is any reply large enough to be parked.
            let fetch_divisor = NonZeroU16::new(1 << 12).filter(|_| self.now() % 4 == 1);
            let routing = query::Options { fetch_divisor, ..routing };
            let snapshot = self.dice.one_in(5).then(|| self.old_snapshot()).flatten();
            let mut ask = Ask { question: Question::draw(&self.dice, self.now()), snapshot, routing };
            if self.has_drops.get() && self.dice.one_in(3) {
                ask.question.shape = self.dice.pick(&[Shape::Drops, Shape::FewDrops]);
            }
            self.ask(self.any_peer(), ask).await;
            self.sleep(self.dice.roll(10..600)).await;
        }
    }

    /// Drops the rollup and declares it again, so that it is built anew under queries.
    pub async fn administrator(&self, until: Millis) {
        while let wait = self.dice.roll(3000..40_000)
            && self.now() + wait < until
        {
            self.sleep(wait).await;
            self.execute(self.any_peer(), table::DROP_ROLLUP).await;
            self.execute(self.any_peer(), self.create_rollup()).await;
        }
    }

    /// One that an append was acknowledged at, or the one before.
    fn old_snapshot(&self) -> Option<Snapshot> {
        let acks: Vec<_> = self.history.borrow().acks().map(|(_, ack)| ack.snapshot).collect();
        (!acks.is_empty()).then(|| Snapshot(self.dice.pick(&acks).0 - self.dice.roll(0..2)))
    }
}
