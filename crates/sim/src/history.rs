//! What clients sent and got back, and which peers were impaired meanwhile. The checkers see nothing else.

use std::collections::BTreeSet;
use std::ops::Range;

use layout::Snapshot;
use net::PeerId;
use peer::{Ack, Error};

use crate::table::{Grid, Question, Row};
use crate::world::Millis;

pub struct Batch {
    pub rows: Vec<Row>,
    pub producer: Option<(String, u64)>,
    /// The first snapshot that shows it, by its acknowledgement or by a search at the end.
    pub snapshot: Option<Snapshot>,
}

/// A request and its reply, which is `None` if there was none.
#[derive(Debug)]
pub struct Exchange<Q, R> {
    pub peer: PeerId,
    pub time: Range<Millis>,
    pub request: Q,
    pub reply: Option<Result<R, Error>>,
}

#[derive(Debug)]
pub struct Send {
    pub batch: usize,
    /// Whether its producer had had a later sequence acknowledged.
    pub superseded: bool,
}

#[derive(Clone, Debug)]
pub struct Ask {
    pub question: Question,
    pub snapshot: Option<Snapshot>,
    pub routing: query::Options,
}

#[derive(Clone, Debug)]
pub struct Answer {
    pub snapshot: Snapshot,
    pub grid: Grid,
    pub routes: Vec<&'static str>,
}

#[derive(Default)]
pub struct History {
    pub batches: Vec<Batch>,
    pub appends: Vec<Exchange<Send, Ack>>,
    pub queries: Vec<Exchange<Ask, Answer>>,
    /// One that has not ended yet ends at `Millis::MAX`.
    pub impairments: Vec<(PeerId, Range<Millis>)>,
    /// The census after everything had healed.
    pub last_census: Option<Answer>,
    /// What did not happen in time once everything had healed.
    pub stuck: Option<String>,
    /// The snapshots that an operator's `recover` gave up.
    pub lost: Range<Snapshot>,
}

impl<Q, R> Exchange<Q, R> {
    pub fn success(&self) -> Option<&R> {
        self.reply.as_ref()?.as_ref().ok()
    }

    pub fn error(&self) -> Option<&Error> {
        self.reply.as_ref()?.as_ref().err()
    }
}

impl Exchange<Send, Ack> {
    /// Whether the reply says that this attempt stored nothing.
    pub fn was_refused(&self) -> bool {
        self.error().is_some_and(|error| !matches!(error, Error::NoQuorum | Error::Timeout))
    }
}

impl History {
    /// Strikes out all that happened at the lost snapshots. The promises must hold for the rest as ever.
    pub fn lose(&mut self, lost: Range<Snapshot>) {
        self.appends.retain(|append| append.success().is_none_or(|ack| !lost.contains(&ack.snapshot)));
        self.batches.iter_mut().for_each(|batch| _ = batch.snapshot.take_if(|it| lost.contains(it)));
        self.queries.retain(|query| {
            let snapshot = query.request.snapshot.or(query.success().map(|answer| answer.snapshot));
            snapshot.is_none_or(|snapshot| !lost.contains(&snapshot))
        });
        self.lost = lost;
    }

    pub fn acks(&self) -> impl Iterator<Item = (&Exchange<Send, Ack>, &Ack)> {
        self.appends.iter().filter_map(|append| Some((append, append.success()?)))
    }

    pub fn answers(&self) -> impl Iterator<Item = (&Exchange<Ask, Answer>, &Answer)> {
        self.queries.iter().filter_map(|query| Some((query, query.success()?)))
    }

    pub fn attempts(&self, batch: usize) -> impl Iterator<Item = &Exchange<Send, Ack>> {
        self.appends.iter().filter(move |append| append.request.batch == batch)
    }

    pub fn rows_at(&self, snapshot: Snapshot) -> impl Iterator<Item = &Row> {
        let visible = self.batches.iter().filter(move |it| it.snapshot.is_some_and(|it| it <= snapshot));
        visible.flat_map(|batch| &batch.rows)
    }

    pub fn impaired_during(&self, time: &Range<Millis>) -> BTreeSet<PeerId> {
        let overlapping =
            self.impairments.iter().filter(|(_, it)| it.start <= time.end && time.start <= it.end);
        overlapping.map(|(peer, _)| *peer).collect()
    }
}

impl Answer {
    /// How many rows of a batch this census has.
    pub fn rows_of(&self, batch: usize) -> usize {
        let line = self.grid.iter().find(|line| line[0] == Some(batch.to_string()));
        line.and_then(|line| line[1].as_ref()?.parse().ok()).unwrap_or(0)
    }
}
