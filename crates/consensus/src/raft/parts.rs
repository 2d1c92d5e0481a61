//! A checkpoint as a run of records, so that it is written, read and sent without a second copy of it in memory.
//!
//! The first record is the checkpoint with the core of its state. Each further one is a part of the state, and the last says
//! that there are no more.

use std::io;

use format::{Undecodable, files, record, v22};

use super::image::Checkpoint;
use crate::StateMachine;

/// Why a run of records cannot be used.
pub(crate) enum Flaw {
    Damaged,
    Undecodable(Undecodable),
    Unreadable(io::Error),
}

impl From<Undecodable> for Flaw {
    fn from(why: Undecodable) -> Flaw {
        Flaw::Undecodable(why)
    }
}

impl From<io::Error> for Flaw {
    fn from(error: io::Error) -> Flaw {
        Flaw::Unreadable(error)
    }
}

pub(super) fn record_of(value: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    files::push_record(&mut bytes, value);
    bytes
}

impl<S: StateMachine> Checkpoint<S> {
    /// Each is encoded when it is asked for.
    pub(crate) fn records(self) -> impl Iterator<Item = Vec<u8>> + Send {
        let (core, parts) = self.state.split();
        let head = Checkpoint { state: core, ..self };
        let parts = parts.map(Some).chain([None]).map(|part| record_of(&part));
        std::iter::once_with(move || record_of(&head)).chain(parts)
    }
}

/// Finds the records in bytes that come in pieces of any size.
#[derive(Default)]
pub(super) struct Framer {
    bytes: Vec<u8>,
    used: usize,
}

impl Framer {
    pub fn push(&mut self, bytes: &[u8]) {
        self.bytes.drain(..std::mem::take(&mut self.used));
        self.bytes.extend_from_slice(bytes);
    }

    /// The next payload, if all of it has come.
    pub fn payload(&mut self) -> Result<Option<&[u8]>, Flaw> {
        let rest = &self.bytes[self.used..];
        let len = rest.first_chunk().map(|&start| record::HEAD + record::claimed_len(start));
        let Some(len) = len.filter(|&len| len <= rest.len()) else { return Ok(None) };
        self.used += len;
        Ok(Some(record::split(rest).ok_or(Flaw::Damaged)?.0))
    }
}

/// A checkpoint of which some records have come.
pub(crate) struct Assembly<S> {
    version: u32,
    /// See [`StateMachine::join`].
    like: Option<S>,
    framer: Framer,
    checkpoint: Option<Checkpoint<S>>,
    is_whole: bool,
}

impl<S: StateMachine> Assembly<S> {
    pub fn new(version: u32, like: Option<S>) -> Assembly<S> {
        Assembly { version, like, framer: Framer::default(), checkpoint: None, is_whole: false }
    }

    pub fn push(&mut self, bytes: &[u8]) -> Result<(), Flaw> {
        self.framer.push(bytes);
        while !self.is_whole
            && let Some(payload) = self.framer.payload()?
        {
            match &mut self.checkpoint {
                None => {
                    self.checkpoint = Some(Checkpoint::FILE.decode(self.version, payload)?);
                    self.is_whole = self.version == v22::VERSION;
                }
                Some(checkpoint) => match Checkpoint::<S>::PART.decode(self.version, payload)? {
                    Some(part) => checkpoint.state.join(part, self.like.as_ref()),
                    None => self.is_whole = true,
                },
            }
        }
        Ok(())
    }

    /// With as much of its state as has come.
    pub fn head(&self) -> Option<&Checkpoint<S>> {
        self.checkpoint.as_ref()
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub fn finish(self) -> Option<Checkpoint<S>> {
        self.checkpoint.filter(|_| self.is_whole)
    }
}
