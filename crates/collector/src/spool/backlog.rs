//! What one run has taken and not seen committed, and what to do with it next. It has no I/O and reads no clock.
//!
//! Chunks gather into batches. A batch is one append, and if it must wait, one file. What [`super::route`] needs holds, because:
//!
//! - a record has one [`Name`], on the disk and in every attempt, and no name is given twice;
//! - a batch takes no more chunks once it may have been sent;
//! - batches are written and sent in order.
//!
//! A run takes the names that the catalog [offers](Backlog::offer), unless it must write before it has heard of any. It then
//! draws a series of its own, since neither a clock nor a disk that may be an old copy can tell it which names are free.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::Name;
use crate::queue::QUEUE_BYTES;

/// A batch takes no more memory than this once it is decoded, unless it is one chunk. That is about 12,000 flows.
pub const BATCH_WEIGHT: usize = 4 << 20;
/// Past this, chunks are written at once, so that the queue keeps room for a flood.
const MOST_PATIENT_BYTES: usize = QUEUE_BYTES / 4;

#[derive(Clone)]
pub struct Chunk<T> {
    /// When its first record came.
    pub since: Instant,
    pub records: u64,
    /// The memory that it takes now.
    pub bytes: usize,
    /// And once it is decoded.
    pub weight: usize,
    pub parcel: T,
}

#[derive(Clone)]
pub struct Batch<T> {
    number: u64,
    /// How many records the run had before it.
    before: u64,
    pub records: u64,
    pub weight: usize,
    /// So many bytes of its file are synced. They have all its chunks but the `unwritten`.
    pub length: u64,
    pub unwritten: Vec<Chunk<T>>,
    may_have_a_file: bool,
    is_closed: bool,
}

/// Work for the disk. Do one at a time, and tell the backlog of its success.
#[derive(Clone)]
pub enum Chore<T> {
    /// With the batch as it is now. Append its unwritten chunks at its length.
    Write(Name, Batch<T>),
    Remove(Name),
}

pub struct Backlog<T> {
    batches: VecDeque<Batch<T>>,
    made: u64,
    records: u64,
    /// The name of the first record.
    first: Option<Name>,
    /// Files to remove.
    tidying: VecDeque<Name>,
    /// How long a record may be in memory alone.
    pub patience: Duration,
    /// The weight of all chunks so far.
    pub arrived: u64,
}

impl<T> Batch<T> {
    pub fn number(&self) -> u64 {
        self.number
    }

    fn name(&self, first: Name) -> Name {
        Name { sequence: first.sequence + self.before, ..first }
    }
}

impl<T: Clone> Backlog<T> {
    pub fn new(patience: Duration) -> Self {
        let (batches, made, records, first, tidying, arrived) = Default::default();
        Self { batches, made, records, first, tidying, patience, arrived }
    }

    pub fn push(&mut self, chunk: Chunk<T>) {
        if self.batches.back().is_none_or(|last| last.is_closed || last.weight + chunk.weight > BATCH_WEIGHT)
        {
            let (records, weight, length, unwritten, may_have_a_file, is_closed) = Default::default();
            self.batches.push_back(Batch {
                number: self.made,
                before: self.records,
                records,
                weight,
                length,
                unwritten,
                may_have_a_file,
                is_closed,
            });
            self.made += 1;
        }
        let last = self.batches.back_mut().expect("there is one by now");
        last.records += chunk.records;
        last.weight += chunk.weight;
        self.records += chunk.records;
        self.arrived += chunk.weight as u64;
        last.unwritten.push(chunk);
    }

    /// No other run may ever give this name, or a later one of its run. Returns the name that the first record has.
    pub fn offer(&mut self, first: Name) -> Name {
        *self.first.get_or_insert(first)
    }

    /// The next record's name, if all earlier ones are committed.
    pub fn end(&self) -> Option<Name> {
        let first = self.first.filter(|_| self.is_empty())?;
        Some(Name { sequence: first.sequence + self.records, ..first })
    }

    pub fn is_named(&self) -> bool {
        self.first.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn is_tidy(&self) -> bool {
        self.tidying.is_empty()
    }

    pub fn unwritten(&self) -> impl Iterator<Item = &Chunk<T>> {
        self.batches.iter().flat_map(|batch| &batch.unwritten)
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten().map(|chunk| chunk.bytes).sum()
    }

    /// When the next write is due.
    pub fn due(&self) -> Option<Instant> {
        let is_patient = self.unwritten_bytes() <= MOST_PATIENT_BYTES;
        Some(self.unwritten().next()?.since + if is_patient { self.patience } else { Duration::ZERO })
    }

    /// The number of the last batch that is late `now`.
    pub fn last_late(&self, now: Instant) -> Option<u64> {
        let is_late =
            |it: &&Batch<T>| it.length > 0 || it.unwritten.iter().any(|it| it.since + self.patience <= now);
        self.batches.iter().rfind(is_late).map(Batch::number)
    }

    pub fn has(&self, number: u64) -> bool {
        self.batches.front().is_some_and(|head| head.number <= number)
    }

    /// `series` must be one that nobody has used.
    pub fn chore(&mut self, now: Instant, series: u64) -> Option<Chore<T>> {
        if !self.is_tidy() || self.due()? > now {
            return self.tidying.front().copied().map(Chore::Remove);
        }
        let first = *self.first.get_or_insert(Name { series, sequence: 1 });
        let batch = self.batches.iter_mut().find(|batch| !batch.unwritten.is_empty())?;
        batch.may_have_a_file = true;
        Some(Chore::Write(batch.name(first), batch.clone()))
    }

    pub fn tidied(&mut self) {
        self.tidying.pop_front();
    }

    /// The file of that batch now has this `length`. Returns the chunks that leave the memory.
    pub fn written(&mut self, written: &Batch<T>, length: u64) -> Vec<Chunk<T>> {
        let Some(batch) = self.batches.iter_mut().find(|it| it.number == written.number) else {
            return Vec::new();
        };
        batch.length = length;
        batch.unwritten.drain(..written.unwritten.len()).collect()
    }

    /// Takes out the chunks that are neither on the disk nor on their way to the cluster. Call it between two chores.
    pub fn give_up_unwritten(&mut self) -> Vec<Chunk<T>> {
        let mut given_up = Vec::new();
        for batch in self.batches.iter_mut().filter(|batch| !batch.is_closed && !batch.unwritten.is_empty()) {
            // Further chunks would get these ones' names.
            batch.is_closed = true;
            batch.records -= batch.unwritten.iter().map(|chunk| chunk.records).sum::<u64>();
            batch.weight -= batch.unwritten.iter().map(|chunk| chunk.weight).sum::<usize>();
            given_up.append(&mut batch.unwritten);
        }
        while let Some(empty) = self.batches.pop_back_if(|batch| batch.records == 0) {
            self.forget(&empty);
        }
        given_up
    }

    pub fn may_send(&self) -> bool {
        self.is_named() && !self.is_empty()
    }

    /// The batch to append, until it is [`Self::committed`].
    pub fn send(&mut self) -> Option<(Name, Batch<T>)> {
        let first = self.first.filter(|_| self.may_send())?;
        let head = self.batches.front_mut()?;
        head.is_closed = true;
        Some((head.name(first), head.clone()))
    }

    /// Returns the chunks that leave the memory.
    pub fn committed(&mut self) -> Vec<Chunk<T>> {
        let head = self.batches.pop_front().filter(|head| head.is_closed).expect("a batch was sent");
        self.forget(&head);
        head.unwritten
    }

    fn forget(&mut self, batch: &Batch<T>) {
        let first = self.first.filter(|_| batch.may_have_a_file);
        self.tidying.extend(first.map(|first| batch.name(first)));
    }
}

#[cfg(test)]
mod tests;
