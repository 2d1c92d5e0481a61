//! The latest changes, kept for those who follow, and the entries by which a view tells whose changes they are.

use std::collections::VecDeque;
use std::sync::Arc;

use layout::Snapshot;
use layout::log::{EntryId, TermEnds};
use serde::{Deserialize, Serialize};

use crate::change::Change;
use crate::{CellId, View};

/// Under a flood of commits the history grows to keep some seconds' entries, or followers would need whole views just
/// when there is no time to send them.
const LEAST_ENTRIES: u64 = 64;
const MOST_STRETCH: usize = 4;
/// All of a history may go into one message, so few large changes must not add up to more than that holds.
const MOST_BYTES: usize = 16 << 20;

/// What brings a view up to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Update {
    /// Every change of one cell after `since`, up to and with `to`.
    Changes {
        since: Snapshot,
        to: Snapshot,
        /// The last entry of each writer from `since` on, up to the sender's last. They show whose history this is.
        ends: Vec<EntryId>,
        changes: Vec<(Snapshot, Change)>,
    },
    Whole(Arc<View>),
}

#[derive(Default)]
pub struct History {
    /// Every change after this is here.
    base: Snapshot,
    changes: VecDeque<(Snapshot, Change)>,
    /// What they take on the wire.
    weight: usize,
}

fn weight(change: &Change) -> usize {
    postcard::experimental::serialized_size(change).expect("a change can be serialised")
}

impl History {
    pub fn after(base: Snapshot) -> History {
        History { base, ..History::default() }
    }

    pub fn push(&mut self, snapshot: Snapshot, change: Change, capacity: usize) {
        let is_spare = |len: usize, oldest: Snapshot| {
            len >= capacity && oldest.0 + LEAST_ENTRIES < snapshot.0 || len >= capacity * MOST_STRETCH
        };
        self.weight += weight(&change);
        while let Some((forgotten, oldest)) = self.changes.front()
            && (is_spare(self.changes.len(), *forgotten) || self.weight > MOST_BYTES)
        {
            (self.base, self.weight) = (*forgotten, self.weight - weight(oldest));
            self.changes.pop_front();
        }
        self.changes.push_back((snapshot, change));
    }

    pub fn bytes(&self) -> usize {
        self.changes.capacity() * size_of::<(Snapshot, Change)>() + self.weight
    }

    /// `None` if the asker has no view yet, or one so old that it needs a whole one.
    pub fn update(&self, cell: CellId, since: Snapshot, to: Snapshot, ends: Vec<EntryId>) -> Option<Update> {
        (since >= self.base && since.0 > 0 && !ends.is_empty()).then(|| {
            let first = self.changes.partition_point(|&(snapshot, _)| snapshot <= since);
            let changes = self.changes.range(first..).filter(|(_, change)| change.concerns(cell));
            Update::Changes { since, to, ends, changes: changes.cloned().collect() }
        })
    }
}

impl View {
    /// The same view, with the entries that led to it.
    pub fn reached_by(self, last: EntryId, term_ends: TermEnds) -> View {
        View { leader: Some(last.leader), process: last.process, term_ends, ..self }
    }

    pub fn term_ends(&self) -> &TermEnds {
        &self.term_ends
    }

    pub fn last(&self) -> Option<EntryId> {
        Some(EntryId { leader: self.leader?, index: self.snapshot.0, process: self.process })
    }

    /// The last entry of each writer from `since` on.
    pub fn ends_since(&self, since: Snapshot) -> Vec<EntryId> {
        self.last().map(|last| self.term_ends.since(last, since.0)).unwrap_or_default()
    }

    pub fn contradicts(&self, entry: EntryId) -> bool {
        self.last().is_some_and(|last| self.term_ends.contradicts(last, entry))
    }

    pub fn forks_from(&self, update: &Update) -> bool {
        let Some(last) = self.last() else { return false };
        match update {
            Update::Whole(view) => {
                view.contradicts(last) || view.last().is_some_and(|it| self.contradicts(it))
            }
            Update::Changes { since, ends, .. } => {
                let writer = ends.iter().find(|end| *since <= self.snapshot && end.index >= last.index);
                writer.is_some_and(|end| end.writer() != last.writer())
                    || ends.iter().any(|&end| self.contradicts(end))
            }
        }
    }

    /// The same, but as of the last of `ends`.
    pub fn advanced(&self, ends: &[EntryId]) -> View {
        let mut view = self.clone();
        for &end in ends.iter().filter(|end| end.index > self.snapshot.0) {
            view.last().into_iter().for_each(|last| view.term_ends.advance(last, end));
            view.snapshot = Snapshot(end.index);
            (view.leader, view.process) = (Some(end.leader), end.process);
        }
        view
    }
}
