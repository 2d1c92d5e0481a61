//! The catalog's files: a header with the version and the file's name, then records, each with its length and checksum.
//!
//! Reading stops at the first damaged record. A torn write and bit rot therefore both look like an older
//! file, which is safe because no voter trusts its own disk to be new (see `voter::rejoin`). The log tells them apart.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use host::{Disk, File};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

const DIRECTORY: &str = "catalog";
/// It rises when a command's shape changes, or the way in which it is applied. Placement policy is no part of that.
pub const VERSION: u32 = 22;
/// Far above the state of 9,000 peers and 300,000 stripes.
pub const MOST_BYTES: u64 = 1 << 31;
pub const CHUNK_BYTES: usize = 256 << 10;
/// The pause after a failed write that nobody waits for.
pub const WRITE_AGAIN: Duration = Duration::from_secs(2);

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the catalog's types can all be encoded")
}

pub fn push_record(bytes: &mut Vec<u8>, value: &impl Serialize) {
    let payload = encode(value);
    bytes.extend(u32::try_from(payload.len()).expect("a record is under 4 GiB").to_le_bytes());
    bytes.extend(xxh3_64(&payload).to_le_bytes());
    bytes.extend(payload);
}

fn next_payload<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *bytes = rest;
    (xxh3_64(payload) == u64::from_le_bytes(*checksum)).then_some(payload)
}

/// A file is given up only if it fails on a disk that works. Otherwise a passing fault could cost every voter its log.
pub fn read_bytes(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let read = || match disk.open(&format!("{DIRECTORY}/{name}")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        opened => opened.and_then(|file| file.read(file.len()?.min(MOST_BYTES) as usize, 0)),
    };
    let try_disk = || {
        let (trial, block) = (format!("{DIRECTORY}/{name}.trial"), [1; 512]);
        let file = disk.create(&trial)?;
        disk.remove(&trial)?;
        file.write_at(&block, 0).and_then(|()| file.sync())?;
        file.forget_cached();
        file.read(block.len(), 0)
    };
    read().or_else(|_| {
        try_disk()?;
        read().or_else(|error| {
            if error.kind() == ErrorKind::PermissionDenied || host::is_shortage(&error) {
                return Err(error);
            }
            try_disk()?;
            tracing::warn!(%error, "{DIRECTORY}/{name} cannot be read, and counts as lost");
            Ok(Vec::new())
        })
    })
}

/// The sound records at the start of a file. One that is missing, or for ever unreadable, has none.
pub fn read<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<Vec<T>> {
    Ok(parse(&read_bytes(disk, name)?, name)?.0)
}

/// The sound records at the start of a file, and where they end.
pub fn parse<T: DeserializeOwned>(bytes: &[u8], name: &str) -> io::Result<(Vec<T>, usize)> {
    let mut rest = bytes;
    // Another file's records might decode to something that never was. So might those of a file that was emptied
    // while it was being written, and has no header. Early versions have no name.
    let header = next_payload(&mut rest).and_then(|header| postcard::take_from_bytes::<u32>(header).ok());
    match header.filter(|&(_, own)| own.is_empty() || own == encode(&name)) {
        Some((VERSION, _)) => {
            let (mut records, mut end) = (Vec::new(), bytes.len() - rest.len());
            while let Some(payload) = next_payload(&mut rest) {
                // Its checksum is right, so it is no damage, and must not be written over.
                let foreign = |_| {
                    io::Error::other(format!(
                        "{DIRECTORY}/{name} was written by another version of this program"
                    ))
                };
                records.push(postcard::from_bytes(payload).map_err(foreign)?);
                end = bytes.len() - rest.len();
            }
            Ok((records, end))
        }
        Some((other, _)) => Err(io::Error::other(format!(
            "{DIRECTORY}/{name} has version {other}, and this program reads only {VERSION}"
        ))),
        None => Ok((Vec::new(), 0)),
    }
}

/// The length and checksum of what this process has written to a file.
#[derive(Clone, Default)]
pub struct Written {
    pub len: u64,
    checksum: Xxh3Default,
}

impl Written {
    fn of(bytes: &[u8]) -> Written {
        let mut written = Written::default();
        written.add(bytes);
        written
    }

    pub fn add(&mut self, bytes: &[u8]) {
        self.len += bytes.len() as u64;
        self.checksum.update(bytes);
    }

    /// Whether the file of this name no longer begins with just that. It reads all of it.
    pub fn is_lost(&self, disk: &dyn Disk, name: &str) -> bool {
        has_changed(disk, name, |file| {
            let mut found = Written::default();
            while found.len < self.len {
                found.add(&file.read(CHUNK_BYTES.min((self.len - found.len) as usize), found.len)?);
            }
            Ok(found.checksum.digest() == self.checksum.digest())
        })
    }
}

/// Whether the file of this name is gone, cut or not `as_left`. An open file does not show that. Other errors say nothing.
pub fn has_changed(disk: &dyn Disk, name: &str, as_left: impl FnOnce(&dyn File) -> io::Result<bool>) -> bool {
    match disk.open(&format!("{DIRECTORY}/{name}")).and_then(|file| as_left(&*file)) {
        Ok(as_left) => !as_left,
        Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof),
    }
}

pub fn warn_of_change(name: &str) {
    tracing::warn!("{DIRECTORY}/{name} is not as this peer left it, and is written anew");
}

/// Writes a file of one record anew if it has changed.
pub fn mend(disk: &dyn Disk, name: &str, record: &impl Serialize) -> io::Result<()> {
    if Written::of(&contents(name, [record])).is_lost(disk, name) {
        warn_of_change(name);
        replace(disk, name, [record])?;
    }
    Ok(())
}

/// Removes every file, and the one of this name only when the others are gone for good.
pub fn remove_all(disk: &dyn Disk, last: &str) -> io::Result<()> {
    let remove = |name: &str| disk.remove(&format!("{DIRECTORY}/{name}"));
    disk.list(DIRECTORY)?.iter().filter(|name| *name != last).try_for_each(|name| remove(name))?;
    disk.sync_dir(DIRECTORY)?;
    remove(last)?;
    disk.sync_dir(DIRECTORY)
}

fn contents<T: Serialize>(name: &str, records: impl IntoIterator<Item = T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    push_record(&mut bytes, &(VERSION, name));
    records.into_iter().for_each(|record| push_record(&mut bytes, &record));
    bytes
}

/// Replaces a file, atomically and durably, and leaves it open.
pub fn replace<T: Serialize>(
    disk: &dyn Disk,
    name: &str,
    records: impl IntoIterator<Item = T>,
) -> io::Result<(Arc<dyn File>, Written)> {
    replace_in_chunks(disk, name, records, &|| {})
}

pub fn replace_in_chunks<T: Serialize>(
    disk: &dyn Disk,
    name: &str,
    records: impl IntoIterator<Item = T>,
    before_chunk: &dyn Fn(),
) -> io::Result<(Arc<dyn File>, Written)> {
    let bytes = contents(name, records);
    let draft = format!("{DIRECTORY}/{name}.new");
    let file = disk.create(&draft)?;
    let mut chunks = (0..).step_by(CHUNK_BYTES).zip(bytes.chunks(CHUNK_BYTES)).inspect(|_| before_chunk());
    // A draft that is left would keep the disk full for everybody.
    chunks
        .try_for_each(|(offset, chunk)| file.write_at(chunk, offset))
        .and_then(|()| file.sync())
        .inspect_err(|_| _ = disk.remove(&draft))?;
    disk.rename(&draft, &format!("{DIRECTORY}/{name}"))?;
    disk.sync_dir(DIRECTORY)?;
    Ok((file, Written::of(&bytes)))
}

#[cfg(test)]
mod tests {
    use host::LocalDisk;

    use super::*;

    #[test]
    fn a_file_under_another_name_counts_as_lost() {
        let dir = tempfile::tempdir().unwrap();
        let disk = LocalDisk::new(dir.path());
        replace(&disk, "tokens", [7u32]).unwrap();
        assert_eq!(read::<u32>(&disk, "tokens").unwrap(), [7]);
        disk.rename("catalog/tokens", "catalog/roster").unwrap();
        assert!(read::<u32>(&disk, "roster").unwrap().is_empty());
    }

    /// A link to itself cannot be opened, and a directory in the trial's place stands for a disk that fails.
    #[test]
    fn an_unreadable_file_counts_as_lost_only_on_a_disk_that_works() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let disk = LocalDisk::new(dir.path());
        disk.sync_dir(DIRECTORY)?;
        std::os::unix::fs::symlink("log", dir.path().join("catalog/log"))?;
        assert!(read::<u32>(&disk, "log")?.is_empty());
        disk.sync_dir("catalog/log.trial")?;
        assert!(read::<u32>(&disk, "log").is_err());
        Ok(())
    }

    #[test]
    fn a_file_without_a_header_counts_as_lost_but_another_version_is_an_error() {
        fn read_after(first: impl Serialize) -> io::Result<Vec<u32>> {
            let (dir, mut bytes) = (tempfile::tempdir()?, Vec::new());
            let disk = LocalDisk::new(dir.path());
            push_record(&mut bytes, &first);
            push_record(&mut bytes, &7u32);
            disk.create("catalog/log")?.write_at(&bytes, 0)?;
            read(&disk, "log")
        }
        assert!(read_after((1u32, 5u64)).unwrap().is_empty());
        assert!(read_after(1u32).is_err());
        assert!(read_after((VERSION + 1, "log")).is_err());
    }

    #[test]
    fn a_change_in_any_chunk_is_noticed_and_a_longer_file_is_none() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let disk = LocalDisk::new(dir.path());
        let (file, written) = replace(&disk, "log", [vec![1u8; 2 * CHUNK_BYTES]])?;
        file.write_at(b"a later record", written.len)?;
        for place in [0, CHUNK_BYTES as u64, written.len - 1] {
            assert!(!written.is_lost(&disk, "log"));
            let byte = file.read(1, place)?;
            file.write_at(&[!byte[0]], place)?;
            assert!(written.is_lost(&disk, "log"), "at {place}");
            file.write_at(&byte, place)?;
        }
        file.set_len(written.len - 1)?;
        assert!(written.is_lost(&disk, "log"));
        Ok(())
    }

    #[test]
    fn a_sound_record_of_another_shape_is_not_taken_for_a_torn_end() {
        let bytes = contents("roster", [7u8]);
        assert_eq!(parse::<u8>(&bytes, "roster").unwrap().0, [7]);
        assert!(parse::<(u8, u8)>(&bytes, "roster").is_err());
    }
}
