//! The catalog's files: a header with the version and the file's name, then records, each with its length and checksum.
//!
//! Reading stops at the first damaged record. A torn write and bit rot therefore both look like an older
//! file, which is safe because no voter trusts its own disk to be new (see `consensus::seat::rejoin`). The log tells them apart.
//!
//! A file whose inode is damaged can be neither replaced nor removed. A *spare* then takes its place for good, and an empty spare
//! stands for no file.

use std::borrow::Borrow;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use host::{Disk, File};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::Xxh3Default;

use crate::{Kind, Undecodable, encode, encode_after, record, v22};

const DIRECTORY: &str = "catalog";
/// Of a file that is read in one piece.
const MOST_BYTES: u64 = 1 << 31;
const SPARE: &str = ".spare";
const SET_ASIDE: &str = ".set-aside";
pub const CHUNK_BYTES: usize = 256 << 10;
/// The pause after a failed write that nobody waits for.
pub const WRITE_AGAIN: Duration = Duration::from_secs(2);

fn directory_of(name: &str) -> &str {
    name.split_once('/').map_or(DIRECTORY, |(directory, _)| directory)
}

fn path(name: &str) -> String {
    if name.contains('/') { name.to_owned() } else { format!("{DIRECTORY}/{name}") }
}

/// The path of the file of this name, or of its last spare.
fn place(disk: &dyn Disk, name: &str) -> io::Result<String> {
    let (mut place, directory) = (path(name), directory_of(name));
    loop {
        let spare = format!("{place}{SPARE}");
        let exists = match disk.open(&spare) {
            Ok(_) => true,
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            Err(_) => disk.list(directory)?.iter().any(|file| format!("{directory}/{file}") == spare),
        };
        if !exists {
            return Ok(place);
        }
        place = spare;
    }
}

/// Whether the file is there, and cannot be opened on a disk that works.
fn is_damaged(disk: &dyn Disk, name: &str) -> bool {
    matches!(read_with(disk, name, |_| Ok(())), Ok(None)) && open(disk, name).is_err()
}

pub fn push_record(bytes: &mut Vec<u8>, value: &impl Serialize) {
    *bytes = record::push(std::mem::take(bytes), |bytes| encode_after(bytes, value));
}

/// `None` if there is no such file, or an empty one holds its place.
pub fn open(disk: &dyn Disk, name: &str) -> io::Result<Option<Arc<dyn File>>> {
    match disk.open(&place(disk, name)?) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Ok(file) if file.len()? == 0 => Ok(None),
        opened => opened.map(Some),
    }
}

pub fn version(disk: &dyn Disk, name: &str) -> Option<host::Version> {
    disk.version(&place(disk, name).ok()?)
}

/// Removes a file for good, if it is there.
pub fn remove(disk: &dyn Disk, name: &str) -> io::Result<()> {
    let leave_empty = || replace_in_chunks(disk, name, [], &|| {}).map(drop);
    if place(disk, name)?.ends_with(SPARE) {
        return leave_empty();
    }
    match disk.remove(&path(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(_) if is_damaged(disk, name) => leave_empty(),
        removed => removed.and_then(|()| disk.sync_dir(directory_of(name))),
    }
}

/// Makes an empty file if there is none, so that a backup has one to write over a later file of that name.
pub fn hold_place(disk: &dyn Disk, name: &str) {
    if disk.open(&path(name)).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        // A peer is of use with a full disk too.
        _ = disk.create(&path(name));
    }
}

/// Gives a file, if it is there, a name that nothing reads, and leaves an empty one in its place.
pub fn set_aside(disk: &dyn Disk, name: &str) -> io::Result<()> {
    let place = place(disk, name)?;
    // Without its spare, the file that the spare stands for would count again.
    if place.ends_with(SPARE) || is_damaged(disk, name) {
        replace_in_chunks(disk, &format!("{name}{SET_ASIDE}"), [read_bytes(disk, name)?], &|| {})?;
        return remove(disk, name);
    }
    match disk.rename(&place, &format!("{place}{SET_ASIDE}")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        renamed => {
            renamed.inspect(|()| hold_place(disk, name)).and_then(|()| disk.sync_dir(directory_of(name)))
        }
    }
}

pub fn read_bytes(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    Ok(read_with(disk, name, |file| file.read(file.len()?.min(MOST_BYTES) as usize, 0))?.unwrap_or_default())
}

/// `None` if the file is missing or given up. It is given up only if it fails on a disk that works. Otherwise a passing fault
/// could cost every voter its log.
pub fn read_with<T>(
    disk: &dyn Disk,
    name: &str,
    read: impl Fn(&dyn File) -> io::Result<T>,
) -> io::Result<Option<T>> {
    let read = || open(disk, name)?.map(|file| read(&*file)).transpose();
    let try_disk = || {
        let (trial, block) = (path(name) + ".trial", [1; 512]);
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
            tracing::warn!(%error, "{} cannot be read, and counts as lost", path(name));
            Ok(None)
        })
    })
}

/// The sound records at the start of a file. One that is missing, or for ever unreadable, has none.
pub fn read<T: DeserializeOwned>(disk: &dyn Disk, kind: Kind<T>) -> io::Result<Vec<T>> {
    Ok(parse(&read_bytes(disk, kind.name)?, kind)?.records)
}

/// The sound records at the start of a file.
pub struct Parsed<T> {
    /// In the present version's types.
    pub records: Vec<T>,
    /// Where they end.
    pub end: usize,
    /// The version in which they were written.
    pub version: u32,
}

/// A file's first record.
pub fn header<T>(kind: Kind<T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    push_record(&mut bytes, &(kind.version, kind.name));
    bytes
}

/// The version of the file that begins with `bytes`, and what follows its header. `None` if it has none for this name.
pub fn split_header<'a>(
    bytes: &'a [u8],
    name: &str,
    newest: u32,
) -> Result<Option<(u32, &'a [u8])>, Undecodable> {
    // Another file's records might decode to something that never was. So might those of a file that was emptied
    // while it was being written, and has no header. Early versions have no name.
    let header = record::split(bytes).and_then(|(header, rest)| {
        let (version, named) = postcard::take_from_bytes::<u32>(header).ok()?;
        (named.is_empty() || named == encode(&name)).then_some((version, rest))
    });
    match header {
        Some((version, _)) if !(v22::VERSION..=newest).contains(&version) => {
            Err(Undecodable::Version(version))
        }
        header => Ok(header),
    }
}

pub fn parse<T: DeserializeOwned>(bytes: &[u8], kind: Kind<T>) -> io::Result<Parsed<T>> {
    let header = split_header(bytes, kind.name, kind.version).map_err(|why| refusal(kind.name, why))?;
    let mut records = Vec::new();
    let Some((version, mut rest)) = header else {
        return Ok(Parsed { records, end: 0, version: kind.version });
    };
    while let Some((payload, after)) = record::split(rest) {
        records.push(kind.decode(version, payload).map_err(|why| refusal(kind.name, why))?);
        rest = after;
    }
    Ok(Parsed { records, end: bytes.len() - rest.len(), version })
}

/// The error for a file that is sound, and so must not be written over.
pub fn refusal(name: &str, why: Undecodable) -> io::Error {
    io::Error::other(why.in_file(&path(name)))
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

    /// Whether the file begins with just that. It reads all of it.
    pub fn begins(&self, file: &dyn File) -> io::Result<bool> {
        let mut found = Written::default();
        while found.len < self.len {
            found.add(&file.read(CHUNK_BYTES.min((self.len - found.len) as usize), found.len)?);
        }
        Ok(found.checksum.digest() == self.checksum.digest())
    }

    /// Whether the file of this name no longer does.
    pub fn is_lost(&self, disk: &dyn Disk, name: &str) -> bool {
        has_changed(disk, name, |file| self.begins(file))
    }
}

/// Whether the file of this name is gone, cut or not `as_left`. An open file does not show that. Other errors say nothing.
pub fn has_changed(disk: &dyn Disk, name: &str, as_left: impl FnOnce(&dyn File) -> io::Result<bool>) -> bool {
    match open(disk, name).and_then(|file| file.map_or(Ok(false), |file| as_left(&*file))) {
        Ok(as_left) => !as_left,
        Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof),
    }
}

pub fn warn_of_change(name: &str) {
    tracing::warn!("{DIRECTORY}/{name} is not as this peer left it, and is written anew");
}

/// Writes a file of one record anew if it has changed, or is still in an earlier version.
pub fn mend<T: Serialize + DeserializeOwned>(disk: &dyn Disk, kind: Kind<T>, record: &T) -> io::Result<()> {
    let wanted = contents(kind, [record]);
    if Written::of(&wanted).is_lost(disk, kind.name) {
        if !read(disk, kind).is_ok_and(|found| contents(kind, found) == wanted) {
            warn_of_change(kind.name);
        }
        replace(disk, kind, [record])?;
    }
    Ok(())
}

fn contents<T: Serialize>(kind: Kind<T>, records: impl IntoIterator<Item: Borrow<T>>) -> Vec<u8> {
    let mut bytes = header(kind);
    records.into_iter().for_each(|record| push_record(&mut bytes, record.borrow()));
    bytes
}

/// Replaces a file, atomically and durably, and leaves it open.
pub fn replace<T: Serialize>(
    disk: &dyn Disk,
    kind: Kind<T>,
    records: impl IntoIterator<Item: Borrow<T>>,
) -> io::Result<(Arc<dyn File>, Written)> {
    replace_in_chunks(disk, kind.name, [contents(kind, records)], &|| {})
}

/// Like [`replace`], for contents that come in `pieces` of any size.
pub fn replace_in_chunks(
    disk: &dyn Disk,
    name: &str,
    pieces: impl IntoIterator<Item = Vec<u8>>,
    before_chunk: &dyn Fn(),
) -> io::Result<(Arc<dyn File>, Written)> {
    let draft = path(name) + ".new";
    let (file, mut written) = (disk.create(&draft)?, Written::default());
    let write = || {
        let (mut pieces, mut bytes) = (pieces.into_iter().peekable(), Vec::new());
        while let Some(piece) = pieces.next() {
            bytes.extend(piece);
            if bytes.len() >= CHUNK_BYTES || pieces.peek().is_none() {
                for chunk in std::mem::take(&mut bytes).chunks(CHUNK_BYTES) {
                    before_chunk();
                    file.write_at(chunk, written.len)?;
                    written.add(chunk);
                }
            }
        }
        file.sync()
    };
    // A draft that is left would keep the disk full for everybody.
    write().inspect_err(|_| _ = disk.remove(&draft))?;
    let place = place(disk, name)?;
    match disk.rename(&draft, &place) {
        Err(_) if is_damaged(disk, name) => disk.rename(&draft, &(place + SPARE))?,
        renamed => renamed?,
    }
    disk.sync_dir(directory_of(name))?;
    Ok((file, written))
}

#[cfg(test)]
mod tests {
    use host::LocalDisk;

    use super::*;

    const VERSION: u32 = v22::VERSION;

    fn kind<T: DeserializeOwned>(name: &'static str) -> Kind<T> {
        Kind::first(name, VERSION)
    }

    #[test]
    fn a_file_under_another_name_counts_as_lost() {
        let dir = tempfile::tempdir().unwrap();
        let disk = LocalDisk::new(dir.path());
        replace(&disk, kind::<u32>("tokens"), [7u32]).unwrap();
        assert_eq!(read::<u32>(&disk, kind("tokens")).unwrap(), [7]);
        disk.rename("catalog/tokens", "catalog/roster").unwrap();
        assert!(read::<u32>(&disk, kind("roster")).unwrap().is_empty());
    }

    /// A link to itself cannot be opened, and a directory in the trial's place stands for a disk that fails.
    #[test]
    fn an_unreadable_file_counts_as_lost_only_on_a_disk_that_works() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let disk = LocalDisk::new(dir.path());
        disk.sync_dir(DIRECTORY)?;
        std::os::unix::fs::symlink("log", dir.path().join("catalog/log"))?;
        assert!(read::<u32>(&disk, kind("log"))?.is_empty());
        disk.sync_dir("catalog/log.trial")?;
        assert!(read::<u32>(&disk, kind("log")).is_err());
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
            read(&disk, kind("log"))
        }
        assert!(read_after((1u32, 5u64)).unwrap().is_empty());
        assert!(read_after(1u32).is_err());
        assert!(read_after((VERSION + 1, "log")).is_err());
    }

    #[test]
    fn a_change_in_any_chunk_is_noticed_and_a_longer_file_is_none() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let disk = LocalDisk::new(dir.path());
        let (file, written) = replace(&disk, kind::<Vec<u8>>("log"), [vec![1u8; 2 * CHUNK_BYTES]])?;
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
    fn a_file_that_is_set_aside_counts_as_none_though_it_was_a_spare() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let (disk, log) = (LocalDisk::new(dir.path()), kind::<u8>("log"));
        for has_spare in [false, true] {
            replace(&disk, log, [1u8])?;
            if has_spare {
                disk.create("catalog/log.spare")?;
            }
            replace(&disk, log, [2u8])?;
            set_aside(&disk, log.name)?;
            assert!(open(&disk, log.name)?.is_none() && dir.path().join("catalog/log").exists());
            assert_eq!(parse(&read_bytes(&disk, "log.set-aside")?, log)?.records, [2]);
        }
        Ok(())
    }

    #[test]
    fn a_sound_record_of_another_shape_is_not_taken_for_a_torn_end() {
        let bytes = contents(kind::<u8>("roster"), [7u8]);
        assert_eq!(parse::<u8>(&bytes, kind("roster")).unwrap().records, [7]);
        assert!(parse::<(u8, u8)>(&bytes, kind("roster")).is_err());
    }
}
