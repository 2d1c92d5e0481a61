//! The wrapping of log records and of sealed files' headers: `length u32, checksum u64, version u8, postcard`.
//!
//! The version is under the checksum, so that a flipped bit is damage, and only a newer writer is a newer format.

use std::io::{self, ErrorKind};

use host::File;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

/// Version 2 brought tiers and dictionaries to lanes, and packed a sealed file's directory.
const VERSION: u8 = 2;
pub const FIRST_VERSION: u8 = 1;
const HEAD: usize = 12;
/// More than any message that could have carried the content.
const MAX_BODY: usize = 128 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    Damaged,
    NewerFormat,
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

pub fn wrap(content: &impl Serialize) -> Vec<u8> {
    wrap_with(content, &[])
}

/// `rest` is further fields of the content, in postcard already.
pub fn wrap_with(content: &impl Serialize, rest: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(64 + rest.len());
    bytes.extend([0; HEAD].into_iter().chain([VERSION]));
    let mut bytes = postcard::to_extend(content, bytes).expect("writing to memory cannot fail");
    bytes.extend_from_slice(rest);
    let (head, body) = bytes.split_at_mut(HEAD);
    assert!(body.len() <= MAX_BODY, "a record of {} bytes could not be read back", body.len());
    head[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    head[4..].copy_from_slice(&xxh3_64(body).to_le_bytes());
    bytes
}

/// The whole length of the envelope that seems to start at `offset`, if it ends within the file's `len`.
pub fn measure(file: &dyn File, offset: u64, len: u64) -> Result<usize, Unreadable> {
    let mut length = [0; 4];
    file.read_at(&mut length, offset)?;
    let body = u32::from_le_bytes(length) as usize;
    let fits = (1..=MAX_BODY).contains(&body) && offset + (HEAD + body) as u64 <= len;
    if fits { Ok(HEAD + body) } else { Err(Unreadable::Damaged) }
}

/// Whether a whole envelope is what was written.
pub fn is_sound(envelope: &[u8]) -> bool {
    let (head, body) = envelope.split_at(HEAD);
    head[..4] == (body.len() as u32).to_le_bytes() && head[4..] == xxh3_64(body).to_le_bytes()
}

/// The version and the content of a whole envelope.
pub fn unwrap<T: DeserializeOwned>(envelope: &[u8]) -> Result<(u8, T), Unreadable> {
    match envelope[HEAD..] {
        _ if !is_sound(envelope) => Err(Unreadable::Damaged),
        [version @ FIRST_VERSION..=VERSION, ref content @ ..] => {
            postcard::from_bytes(content).map(|content| (version, content)).map_err(|_| Unreadable::Damaged)
        }
        _ => Err(Unreadable::NewerFormat),
    }
}

pub fn open<T: DeserializeOwned>(file: &dyn File, offset: u64, len: usize) -> Result<T, Unreadable> {
    open_with_version(file, offset, len).map(|(_, content)| content)
}

pub fn open_with_version<T: DeserializeOwned>(
    file: &dyn File,
    offset: u64,
    len: usize,
) -> Result<(u8, T), Unreadable> {
    unwrap(&file.read(len, offset)?)
}
