//! What clients sent and got back, and which peers were impaired meanwhile. The checkers see nothing else.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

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
    /// It says that it leaves out the rows before this time.
    pub horizon: i64,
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
    /// The first peer to find that the catalog has another history than its own, and when.
    pub fork: Option<(PeerId, Millis)>,
    /// The first answer from a catalog that `recover` had replaced before it was asked.
    pub answered_when_given_up: Option<String>,
    pub remade: Vec<crate::trash::Remade>,
    /// Rows that a script of `--deletions` found gone.
    pub not_spared: Option<String>,
    /// See [`crate::mirrors`].
    pub not_mirrored: Option<String>,
    /// See [`crate::passed_over`].
    pub wrongly_passed_over: Option<String>,
    /// See [`crate::restores`].
    pub not_restored: Option<String>,
    /// The snapshots that an operator's `recover` gave up.
    pub lost: Range<Snapshot>,
    /// The batches that were acknowledged at those.
    pub given_up: Vec<usize>,
    /// The time before which rows had been purged as expired by then. It is found out only if such a batch is missing.
    pub purged_before: Option<i64>,
    /// The answers of each table into which given-up rows were restored, once all have been.
    pub restored: Option<Vec<crate::salvage::Restored>>,
    pub lost_end: crate::salvage::LostEnd,
    /// Each retention that was asked for, in microseconds, and when.
    pub retentions: Vec<(Millis, i64)>,
    /// How long expired rows are kept, even on full disks.
    pub least_stay: Millis,
    /// For each that may have been longer than the one before it, the snapshots at which it may have taken effect.
    pub restorations: Vec<RangeInclusive<Snapshot>>,
    /// Of the tables that `--trash` adds.
    pub lives: Vec<crate::trash::Life>,
    /// Of those that `--writers` adds.
    pub writers: crate::writers::Record,
    /// When a zone was out, or peers were restarted in batches, and nothing else was wrong.
    pub planned_for: Vec<Range<Millis>>,
    /// When all clocks were wrong together.
    pub wrong_clocks: Vec<Range<Millis>>,
}

impl<Q, R> Exchange<Q, R> {
    pub fn success(&self) -> Option<&R> {
        self.reply.as_ref()?.as_ref().ok()
    }

    pub fn error(&self) -> Option<&Error> {
        self.reply.as_ref()?.as_ref().err()
    }
}

impl Exchange<Ask, Answer> {
    /// The time before which the reply says that rows have expired.
    pub fn retained_from(&self) -> Option<i64> {
        match self.reply.as_ref()? {
            Ok(answer) => Some(answer.horizon),
            Err(Error::Expired(range)) => Some(range.time?.1 + 1),
            Err(_) => None,
        }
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
        let given_up = self.acks().filter(|(_, ack)| lost.contains(&ack.snapshot));
        let given_up = Vec::from_iter(given_up.map(|(append, _)| (append.request.batch, append.time.end)));
        self.given_up = given_up.iter().map(|&(batch, _)| batch).collect();
        self.lost_end.acknowledged = given_up;
        self.appends.retain(|append| append.success().is_none_or(|ack| !lost.contains(&ack.snapshot)));
        self.batches.iter_mut().for_each(|batch| _ = batch.snapshot.take_if(|it| lost.contains(it)));
        self.queries.retain(|query| {
            let snapshot = query.request.snapshot.or(query.success().map(|answer| answer.snapshot));
            snapshot.is_none_or(|snapshot| !lost.contains(&snapshot))
        });
        self.lost = lost;
    }

    pub fn unacknowledged_rows(&self) -> u64 {
        let batches = self.batches.iter().enumerate();
        let unacknowledged =
            batches.filter(|(number, it)| it.snapshot.is_none() && !self.given_up.contains(number));
        unacknowledged.map(|(_, batch)| batch.rows.len() as u64).sum()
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

    pub fn censuses(&self) -> impl Iterator<Item = (&Exchange<Ask, Answer>, &Answer)> {
        self.answers().filter(|(query, _)| query.request.question == Question::CENSUS)
    }

    /// How many rows a census should have of a batch, if it has the batch.
    pub fn retained(&self, batch: usize, census: &Answer) -> usize {
        self.batches[batch].rows.iter().filter(|row| row.ts >= census.horizon).count()
    }

    /// The rows that a query must count at a snapshot. No answer there may leave out a row that a later snapshot still has,
    /// unless a longer retention may have brought it back in between.
    /// `None` if that depends on a batch in doubt, whose snapshot has expired before it could be found.
    pub fn rows_for(&self, query: &Exchange<Ask, Answer>, snapshot: Snapshot) -> Option<Vec<&Row>> {
        let next = Snapshot(snapshot.0 + 1);
        let restored =
            self.restorations.iter().filter(|it| *it.end() >= next).map(|it| next.max(*it.start())).min();
        let unrestored = snapshot..restored.unwrap_or(Snapshot(u64::MAX));
        let later = self.answers().filter(|(_, answer)| unrestored.contains(&answer.snapshot));
        let horizon = later.map(|(_, answer)| answer.horizon).min()?;
        let mut rows = Vec::new();
        for (number, batch) in self.batches.iter().enumerate() {
            let wanted =
                || batch.rows.iter().filter(|row| row.ts >= horizon && query.request.question.wants(row));
            if wanted().next().is_some() && self.is_visible(number, snapshot, query.time.end)? {
                rows.extend(wanted());
            }
        }
        Some(rows)
    }

    fn is_visible(&self, batch: usize, snapshot: Snapshot, when: Millis) -> Option<bool> {
        if let Some(first) = self.batches[batch].snapshot {
            return Some(first <= snapshot);
        }
        if self.retentions.is_empty()
            || self.attempts(batch).all(|it| it.was_refused() || when < it.time.start)
        {
            return Some(false);
        }
        self.censuses().find_map(|(_, census)| match census.rows_of(batch) {
            0 => (census.snapshot >= snapshot && self.retained(batch, census) > 0).then_some(false),
            _ => (census.snapshot <= snapshot).then_some(true),
        })
    }

    pub fn impaired_during(&self, time: &Range<Millis>) -> BTreeSet<PeerId> {
        let overlapping =
            self.impairments.iter().filter(|(_, it)| it.start <= time.end && time.start <= it.end);
        overlapping.map(|(peer, _)| *peer).collect()
    }
}

impl Answer {
    pub fn of(peer::Answer { snapshot, output, stats, .. }: peer::Answer, table: &str) -> Answer {
        let horizon = stats.report.horizons.get(table).copied().unwrap_or(i64::MIN);
        Answer { snapshot, grid: crate::table::grid(&output.batches), routes: stats.routes, horizon }
    }

    /// How many rows of a batch this census has.
    pub fn rows_of(&self, batch: usize) -> usize {
        let line = self.grid.iter().find(|line| line[0] == Some(batch.to_string()));
        line.and_then(|line| line[1].as_ref()?.parse().ok()).unwrap_or(0)
    }
}
