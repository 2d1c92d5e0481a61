//! Each producer's highest sequence in the dropped tables of each name.
//!
//! An append that names its table only by name may be a late copy of one that went to an earlier table of that name. It can be
//! one only if its sequence is no higher than this, and is then refused, however often it is sent.
//!
//! A copy may come at any later time, so these notes are never trimmed. Once their table is purged they take its producers'
//! place in the producers' room, and only an administrator's order frees them.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use layout::{Snapshot, Table};
use serde::{Deserialize, Serialize};

use super::producers::bytes_of;
use super::{Decision, State};
use crate::{Commit, Note, Outcome, Refusal};

/// The names of a table and of a producer.
pub(super) type Names = (Arc<str>, Arc<str>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Highest {
    sequence: u64,
    /// From version 5, that of the append that had it. It is stored only in a [`super::Part`].
    #[serde(skip)]
    pub note: Note,
    /// The last drop of a table that had the producer.
    dropped: Snapshot,
    /// Until such a table is purged, the producer's own record is counted in its place.
    takes_room: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct FormerProducers {
    notes: OrdMap<Names, Highest>,
    bytes: u64,
}

impl Highest {
    pub fn with_note(self, note: Note) -> Highest {
        Highest { note, ..self }
    }

    fn bytes(self, (_, producer): &Names) -> u64 {
        if self.takes_room { bytes_of(producer) } else { 0 }
    }
}

impl FormerProducers {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn into_notes(self) -> impl Iterator<Item = (Names, Highest)> + Send {
        self.notes.into_iter()
    }

    /// Merges it with any note under these names.
    pub fn add(&mut self, names: Names, new: Highest) {
        let old = self.notes.get(&names).copied().unwrap_or_default();
        let merged = Highest {
            sequence: old.sequence.max(new.sequence),
            note: if new.sequence >= old.sequence { new.note } else { old.note },
            dropped: old.dropped.max(new.dropped),
            takes_room: old.takes_room || new.takes_room,
        };
        self.bytes += merged.bytes(&names) - old.bytes(&names);
        self.notes.insert(names, merged);
    }

    fn get(&self, table: &str, producer: &str) -> Option<Highest> {
        if self.notes.is_empty() { None } else { self.notes.get(&(table.into(), producer.into())).copied() }
    }

    /// Gives the producers whose notes it has forgotten. It spares those of tables that were dropped after it was `asked` for.
    pub fn forget(&mut self, table: &str, prefix: &str, asked: Snapshot) -> Vec<Arc<str>> {
        let before = self.notes.clone();
        let from_prefix = before.range((Arc::from(table), Arc::from(prefix))..);
        let named =
            from_prefix.take_while(|((of, producer), _)| **of == *table && producer.starts_with(prefix));
        let forget = |(names, note): (&Names, &Highest)| {
            self.bytes -= note.bytes(names);
            self.notes.remove(names);
            names.1.clone()
        };
        named.filter(|(_, note)| note.dropped <= asked).map(forget).collect()
    }
}

impl State {
    /// For a table that is being dropped.
    pub(super) fn note_former_producers(&mut self, table: &Table) {
        let name = Arc::<str>::from(table.name.as_str());
        for (producer, last) in self.producers.of(table.id) {
            let has_notes = self.common.gate.floor >= format::V5;
            let (sequence, note) =
                (last.sequence, if has_notes { last.fenced().generation.note } else { Note::default() });
            let highest = Highest { sequence, note, dropped: self.snapshot, takes_room: false };
            self.former_producers.add((name.clone(), producer.clone()), highest);
        }
    }

    /// For a table whose producers' records are about to go.
    pub(super) fn count_former_producers(&mut self, table: &Table) {
        let name = Arc::<str>::from(table.name.as_str());
        for (producer, _) in self.producers.of(table.id) {
            if let Some(note) = self.former_producers.get(&name, producer) {
                self.former_producers
                    .add((name.clone(), producer.clone()), Highest { takes_room: true, ..note });
            }
        }
    }

    /// Takes over what version 3 had noted, once the floor has passed that.
    pub(super) fn adopt_last_appends(&mut self) {
        if self.common.gate.floor >= format::V4 {
            for (names, sequence, dropped) in std::mem::take(&mut self.last_appends).into_sequences() {
                let highest = Highest { sequence, note: Note::default(), dropped, takes_room: true };
                self.former_producers.add(names, highest);
            }
        }
    }

    pub(super) fn check_not_of_a_former_table(&self, commit: &Commit) -> Result<(), Refusal> {
        let is_by_name = commit.request.is_some_and(|request| request.sent_after.is_some());
        let Some((producer, sequence)) = commit.producer.as_ref().filter(|_| is_by_name) else {
            return Ok(());
        };
        match self.former_producers.get(&self.common.tables[&commit.table].name, producer) {
            Some(Highest { sequence: latest, note, .. }) if *sequence <= latest => {
                Err(match note == Note::default() {
                    true => Refusal::SequenceOfDroppedTable { latest },
                    false => Refusal::NoteOfDroppedTable { latest, note },
                })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn forget_former_producers(&mut self, table: &str, prefix: &str, asked: Snapshot) -> Decision {
        let former = &mut self.former_producers;
        let names = match table {
            "" => BTreeSet::from_iter(former.notes.keys().map(|(name, _)| name.clone())),
            _ => BTreeSet::from([table.into()]),
        };
        Ok(Outcome::Forgot(names.iter().map(|name| former.forget(name, prefix, asked).len() as u64).sum()))
    }
}
