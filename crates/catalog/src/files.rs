//! The catalog's files: a header with the version and the file's name, then records, each with its length and checksum.
//!
//! Reading stops at the first damaged record. A torn write and bit rot therefore both look like an older
//! file, which is safe because no voter trusts its own disk to be new (see `voter::rejoin`). The log tells them apart.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use host::{Disk, File};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

const DIRECTORY: &str = "catalog";
/// It rises when a command's shape changes, or the way in which it is applied. Placement policy is no part of that.
pub(crate) const VERSION: u32 = 18;
/// Far above the state of 9,000 peers and 300,000 stripes.
pub(crate) const MOST_BYTES: u64 = 1 << 31;
pub(crate) const CHUNK_BYTES: usize = 256 << 10;
const OUTLINE_BYTES: u64 = 64;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the catalog's types can all be encoded")
}

pub(crate) fn push_record(bytes: &mut Vec<u8>, value: &impl Serialize) {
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
pub(crate) fn read_bytes(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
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
pub(crate) fn read<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<Vec<T>> {
    Ok(parse(&read_bytes(disk, name)?, name)?.0)
}

/// The sound records at the start of a file, and where they end.
pub(crate) fn parse<T: DeserializeOwned>(bytes: &[u8], name: &str) -> io::Result<(Vec<T>, usize)> {
    let mut rest = bytes;
    // Another file's records might decode to something that never was. So might those of a file that was emptied
    // while it was being written, and has no header. Early versions have no name.
    let header = next_payload(&mut rest).and_then(|header| postcard::take_from_bytes::<u32>(header).ok());
    match header.filter(|&(_, own)| own.is_empty() || own == encode(&name)) {
        Some((VERSION, _)) => {
            let (mut records, mut end) = (Vec::new(), bytes.len() - rest.len());
            while let Some(record) = next_payload(&mut rest).and_then(|it| postcard::from_bytes(it).ok()) {
                records.push(record);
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

/// A file's length and first bytes. They hold its first record's checksum, so they tell it from an older copy.
pub(crate) type Outline = (u64, Vec<u8>);

pub(crate) fn outline(disk: &dyn Disk, name: &str) -> io::Result<Outline> {
    let file = disk.open(&format!("{DIRECTORY}/{name}"))?;
    let len = file.len()?;
    Ok((len, file.read(len.min(OUTLINE_BYTES) as usize, 0)?))
}

/// Whether the file of this name is gone, or not `as_left`. An open file does not show that. Other errors say nothing.
pub(crate) fn has_changed(disk: &dyn Disk, name: &str, as_left: impl FnOnce(Outline) -> bool) -> bool {
    let changed =
        outline(disk, name).map_or_else(|error| error.kind() == ErrorKind::NotFound, |it| !as_left(it));
    if changed {
        tracing::warn!("{DIRECTORY}/{name} is not as this peer left it, and is written anew");
    }
    changed
}

/// Writes a file of one record anew if it has changed.
pub(crate) fn mend(disk: &dyn Disk, name: &str, record: &impl Serialize) -> io::Result<()> {
    let bytes = contents(name, [record]);
    if has_changed(disk, name, |(len, first)| len == bytes.len() as u64 && bytes.starts_with(&first)) {
        replace(disk, name, [record])?;
    }
    Ok(())
}

fn contents<T: Serialize>(name: &str, records: impl IntoIterator<Item = T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    push_record(&mut bytes, &(VERSION, name));
    records.into_iter().for_each(|record| push_record(&mut bytes, &record));
    bytes
}

/// Replaces a file, atomically and durably, and leaves it open.
pub(crate) fn replace<T: Serialize>(
    disk: &dyn Disk,
    name: &str,
    records: impl IntoIterator<Item = T>,
) -> io::Result<Arc<dyn File>> {
    replace_in_chunks(disk, name, records, &|| {})
}

pub(crate) fn replace_in_chunks<T: Serialize>(
    disk: &dyn Disk,
    name: &str,
    records: impl IntoIterator<Item = T>,
    before_chunk: &dyn Fn(),
) -> io::Result<Arc<dyn File>> {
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
    Ok(file)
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
}
