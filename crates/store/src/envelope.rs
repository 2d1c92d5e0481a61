//! A [`format::record`] whose payload opens with its version, read from any place in a file.
//!
//! Each piece in the log is one, and so are a sealed file's header and a rollup's file.

use std::io::{self, ErrorKind};

use format::record::{self, HEAD};
use format::{Kind, Undecodable};
use host::File;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// More than any message that could have carried the content.
const MAX_BODY: usize = 128 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unreadable {
    Damaged,
    /// Another version of the program wrote it. It must be kept, and the peer must stop.
    Undecodable(Undecodable),
    /// The disk gave an error instead of the bytes. They may be sound, so this is no reason to delete them.
    Failed,
}

impl From<io::Error> for Unreadable {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::UnexpectedEof | ErrorKind::NotFound => Unreadable::Damaged,
            _ => Unreadable::Failed,
        }
    }
}

pub fn wrap<T: Serialize>(kind: Kind<T>, content: &T) -> Vec<u8> {
    wrap_parts(kind, content, &[])
}

/// The content is the fields of `first`, and then those in `rest`, which are encoded already.
pub(crate) fn wrap_parts<T>(kind: Kind<T>, first: &impl Serialize, rest: &[u8]) -> Vec<u8> {
    let envelope = record::push(Vec::with_capacity(64 + rest.len()), |mut bytes| {
        bytes.push(kind.version.try_into().expect("an envelope's version is one byte"));
        let mut bytes = format::encode_after(bytes, first);
        bytes.extend_from_slice(rest);
        bytes
    });
    assert!(envelope.len() <= HEAD + MAX_BODY, "a record of {} bytes could not be read back", envelope.len());
    envelope
}

/// The whole length of the envelope that seems to start at `offset`, if it ends within the file's `len`.
pub fn measure(file: &dyn File, offset: u64, len: u64) -> Result<usize, Unreadable> {
    let mut start = [0; 4];
    file.read_at(&mut start, offset)?;
    let body = record::claimed_len(start);
    let fits = (1..=MAX_BODY).contains(&body) && offset + (HEAD + body) as u64 <= len;
    if fits { Ok(HEAD + body) } else { Err(Unreadable::Damaged) }
}

/// The version and the encoded content of a whole envelope, if it is what was written.
pub(crate) fn check(envelope: &[u8]) -> Result<(u32, &[u8]), Unreadable> {
    match record::split(envelope) {
        Some(([version, content @ ..], [])) => Ok((u32::from(*version), content)),
        _ => Err(Unreadable::Damaged),
    }
}

pub(crate) fn unwrap<T: DeserializeOwned>(kind: Kind<T>, envelope: &[u8]) -> Result<T, Unreadable> {
    let (version, content) = check(envelope)?;
    kind.decode(version, content).map_err(Unreadable::Undecodable)
}

pub fn open<T: DeserializeOwned>(
    kind: Kind<T>,
    file: &dyn File,
    offset: u64,
    len: usize,
) -> Result<T, Unreadable> {
    unwrap(kind, &file.read(len, offset)?)
}
