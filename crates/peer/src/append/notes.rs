//! For a listener, which keeps in its producers' notes how far its runs have got.

use catalog::{Command, Note, Outcome, Refusal};
use layout::{Snapshot, Table};

use super::{Envelope, error_of};
use crate::{Error, Peer};

impl Peer {
    /// It changes whenever the catalog may have lost commits, and so may give a sequence a second time.
    pub fn history_of_catalog(&self) -> u64 {
        self.0.catalog.view().common().lost.offset()
    }

    /// Of the producer's latest append to this table. `None` if the catalog knows of none.
    pub async fn note_of(&self, table: &Table, producer: String) -> Result<Option<Note>, Error> {
        match self.raise_generation(table, producer, 0, None).await {
            Ok(latest) => Ok((latest.snapshot > Snapshot(0)).then_some(latest.generation.note)),
            Err(Error::Recovered) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The same, or else that of its latest append to a dropped table of this name, or else an empty one.
    pub async fn note_by_name(&self, table: &Table, producer: String) -> Result<Note, Error> {
        let note = self.note_of(table, producer.clone()).await?;
        if note.is_some() || self.0.catalog.view().gate().floor < format::V5 {
            return Ok(note.unwrap_or_default());
        }
        // It has a row, so it is refused in any case, and leaves no producer behind.
        let envelope = Envelope { producer: Some((producer, 0)), is_by_name: true, ..Envelope::default() };
        match self.0.catalog.propose(Command::Commit(self.nowhere(table.id, 1, &envelope))).await?.1 {
            Outcome::Refused(Refusal::NoteOfDroppedTable { note, .. }) => Ok(note),
            Outcome::Refused(Refusal::SequenceOfDroppedTable { .. }) => Ok(Note::default()),
            Outcome::Refused(refusal) => error_of(refusal, table).map_or(Ok(Note::default()), Err),
            other => unreachable!("a commit in no group gave {other:?}"),
        }
    }

    /// Appends no rows. `false` if the sequence is taken, unless that was done with this `token`.
    pub async fn take_sequence(&self, table: &Table, envelope: &Envelope, token: u64) -> Result<bool, Error> {
        match self.commit_nowhere(table, 0, token, envelope, None).await {
            Ok(_) => Ok(true),
            Err(Error::StaleSequence { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
