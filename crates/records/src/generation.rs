//! What lets a sender restart without a count of its own: a fence against its earlier runs, and a note of how far they got.

use layout::Snapshot;
use serde::{Deserialize, Serialize};

/// A producer's appends commit only if their generation is at least the producer's. One that names none has 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub number: u64,
    /// Of the producer's latest append, whichever generation sent it.
    pub note: Note,
}

/// A sender's own text, padded with zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note([u8; Note::MOST_BYTES]);

impl Note {
    pub const MOST_BYTES: usize = 32;

    /// `None` if the text is too long, or has a NUL.
    pub fn new(text: &str) -> Option<Note> {
        Note::of_bytes(text.as_bytes())
    }

    /// The same for a listener, whose note is no text.
    pub fn of_bytes(bytes: &[u8]) -> Option<Note> {
        let mut note = Note::default();
        note.0.get_mut(..bytes.len())?.copy_from_slice(bytes);
        (!bytes.contains(&0)).then_some(note)
    }

    /// With the padding.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.0).trim_end_matches('\0').into()
    }
}

/// A producer's record, as a fence leaves it. That of an unknown producer is all zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fenced {
    pub generation: Generation,
    pub sequence: u64,
    /// Of its latest append, or 0 if it has made none.
    pub snapshot: Snapshot,
}
