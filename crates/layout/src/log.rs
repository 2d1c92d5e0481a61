//! The names of a replicated log's entries, which are all that the log and the records kept in it both know.
//!
//! These types are stored, in checkpoints and in each peer's own files.

use serde::{Deserialize, Serialize};

/// How many peers may be out, and how many disks may be empty, old or rotten.
pub const LOSSES: usize = 4;
/// A commit can be checked half as many leaders back.
const MOST_ENDS: usize = 2048;

/// Drawn at the founding, so that two clusters with the same peers and certificates never mix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// Drawn by a process when it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Process(pub u64);

/// A term, and the number of the peer that led it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Leader {
    pub term: u64,
    pub peer: u32,
}

/// Names an entry in any history. Its leader and index do so only in one: two starts from the same copy of the disks hold
/// their elections in the same term, and the same voter may win both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub leader: Leader,
    pub index: u64,
    /// The process that wrote the last batch up to here. Raft's own entries name none.
    pub process: Process,
}

impl EntryId {
    pub fn writer(self) -> (Leader, Process) {
        (self.leader, self.process)
    }
}

/// The last committed entry of each earlier writer, the oldest first. It outlasts the entries themselves.
///
/// A leader counts as two writers as a rule: up to its first batch, and from there on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TermEnds(imbl::Vector<EntryId>);

impl TermEnds {
    /// Notes that `next` was committed right after `last`.
    pub fn advance(&mut self, last: EntryId, next: EntryId) {
        if last.writer() != next.writer() {
            self.0.push_back(last);
        }
        if self.0.len() > MOST_ENDS {
            self.0.pop_front();
        }
    }

    /// The last entry of each writer from `index` on, in the history that ends in `last`. Empty if that does not go
    /// back so far, as after `recover`.
    pub fn since(&self, last: EntryId, index: u64) -> Vec<EntryId> {
        if index < self.0.front().unwrap_or(&last).index {
            return Vec::new();
        }
        let mut ends: Vec<_> = self.0.iter().rev().take_while(|end| end.index >= index).copied().collect();
        ends.reverse();
        ends.push(last);
        ends
    }

    /// Who wrote the entry at `index` in the history that ends in `last`, if that is known.
    fn writer_at(&self, last: EntryId, index: u64) -> Option<(Leader, Process)> {
        (index <= last.index).then(|| Some(self.since(last, index).first()?.writer()))?
    }

    /// Whether the history that ends in `last` surely has `entry`.
    pub fn has(&self, last: EntryId, entry: EntryId) -> bool {
        self.writer_at(last, entry.index) == Some(entry.writer())
    }

    /// Whether the history that ends in `last` has another entry in the place of `entry`.
    pub fn contradicts(&self, last: EntryId, entry: EntryId) -> bool {
        self.writer_at(last, entry.index).is_some_and(|writer| writer != entry.writer())
    }

    /// Whether the history that ends in `last` surely has no entry of `leader` at `index`. `None` if it has not come that far.
    pub fn lacks(&self, last: EntryId, leader: Leader, index: u64) -> Option<bool> {
        if self.writer_at(last, index).is_some_and(|(other, _)| other != leader) {
            return Some(true);
        }
        let remembered = self.0.front().is_some_and(|oldest| oldest.leader <= leader);
        let has = |end: &EntryId| end.leader == leader && end.index >= index;
        ((leader, index) <= (last.leader, last.index))
            .then(|| remembered && !self.0.iter().chain([&last]).any(has))
    }
}
