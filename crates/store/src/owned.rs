//! Every file of a peer opens with a stamp that says whose it is, whichever part of the program writes it.
//!
//! Another peer's files are sound by every checksum, and would pass for this one's: its fragments for this slot's, its
//! catalog for this cluster's. So they are set aside at the start, and cannot be opened if they turn up later. The
//! stamp is in each file because part of a directory is copied as easily as all of it.
//!
//! A damaged stamp names nobody. Its file is left to its own checksums, so one flipped bit does not cost all of it.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use host::{Disk, File, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::mirrors;
use crate::register::Register;

const SET_ASIDE: &str = "set-aside";
const MAGIC: [u8; 4] = *b"shc1";
/// `MAGIC, peer u32, cluster u64, checksum u64`.
const STAMP_BYTES: u64 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner {
    pub cluster: u64,
    pub peer: u32,
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{}-of-{}", self.peer, self.cluster)
    }
}

impl Owner {
    fn stamp(self) -> Vec<u8> {
        let mut stamp = [&MAGIC[..], &self.peer.to_le_bytes(), &self.cluster.to_le_bytes()].concat();
        stamp.extend(xxh3_64(&stamp).to_le_bytes());
        stamp
    }

    fn of(file: &dyn File) -> io::Result<Option<Owner>> {
        match file.read(STAMP_BYTES as usize, 0) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
            stamp => Ok(Owner::named_by(&stamp?)),
        }
    }

    fn named_by(stamp: &[u8]) -> Option<Owner> {
        let (peer, rest) = stamp[MAGIC.len()..].split_first_chunk()?;
        let owner =
            Owner { peer: u32::from_le_bytes(*peer), cluster: u64::from_le_bytes(*rest.first_chunk()?) };
        (owner.stamp() == stamp).then_some(owner)
    }
}

/// A directory in which only one peer's files can be opened. Its users see the files without their stamps.
pub struct OwnedDisk {
    disk: Arc<dyn Disk>,
    owner: Owner,
}

impl OwnedDisk {
    /// Moves others' files to `set-aside/OWNER/`. They are never deleted, since their owner may need them. It blocks.
    pub fn claim(disk: Arc<dyn Disk>, owner: Owner) -> io::Result<OwnedDisk> {
        let (owned, mut moved) = (OwnedDisk { disk, owner }, BTreeMap::<Owner, usize>::new());
        let register = Register::load(&owned);
        for name in owned.names()?.into_iter().filter(|name| !register.knows(&owned, name)) {
            if let Ok(Some(other)) = owned.disk.open(&name).and_then(|file| owned.other_owner(&*file)) {
                owned.disk.rename(&name, &format!("{SET_ASIDE}/{other}/{name}"))?;
                *moved.entry(other).or_default() += 1;
            }
        }
        for (other, files) in moved {
            tracing::warn!(
                "this is {owner}, and its directory held {files} files of {other}: they are set aside in \
                 {SET_ASIDE}/{other}, and the peer goes on without them; give them back or delete them"
            );
        }
        Ok(owned)
    }

    /// Like [`Self::claim`], but it moves nothing. The error is the owner of a file that would have to go.
    pub fn unless_shared(disk: Arc<dyn Disk>, owner: Owner) -> io::Result<Result<OwnedDisk, Owner>> {
        let owned = OwnedDisk { disk, owner };
        let other = |name: &String| owned.other_owner(&*owned.disk.open(name).ok()?).ok()?;
        let other = owned.names()?.iter().find_map(other);
        Ok(other.map_or(Ok(owned), Err))
    }

    /// All that may be a file of a peer's: it keeps them at the top, or one directory down. Mirrors are of use to nobody after a restart.
    fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for top in
            self.disk.list("")?.into_iter().filter(|top| ![SET_ASIDE, mirrors::DIR].contains(&top.as_str()))
        {
            names.extend(self.disk.list(&top).unwrap_or_default().iter().map(|name| format!("{top}/{name}")));
            names.push(top);
        }
        Ok(names)
    }

    fn other_owner(&self, file: &dyn File) -> io::Result<Option<Owner>> {
        Ok(Owner::of(file)?.filter(|&owner| owner != self.owner))
    }
}

impl Disk for OwnedDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.disk.open(name)?;
        match self.other_owner(&*file)? {
            Some(other) => Err(io::Error::new(ErrorKind::NotFound, format!("{name} belongs to {other}"))),
            None => Ok(Arc::new(Stamped(file))),
        }
    }

    /// The stamp is as durable as the first bytes that are synced after it.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.disk.create(name)?;
        file.write_at(&self.owner.stamp(), 0)?;
        Ok(Arc::new(Stamped(file)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.disk.list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.disk.sync_dir(dir)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn version(&self, name: &str) -> Option<Version> {
        self.disk.version(name)
    }
}

struct Stamped(Arc<dyn File>);

impl File for Stamped {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_at(buffer, STAMP_BYTES + offset)
    }

    fn read(&self, len: usize, offset: u64) -> io::Result<Vec<u8>> {
        self.0.read(len, STAMP_BYTES + offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, STAMP_BYTES + offset)
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.0.len()?.saturating_sub(STAMP_BYTES))
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(STAMP_BYTES + len)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn forget_cached(&self) {
        self.0.forget_cached();
    }
}

#[cfg(test)]
mod tests {
    use host::LocalDisk;

    use super::*;

    const ME: Owner = Owner { cluster: 7, peer: 1 };

    #[test]
    fn only_the_files_of_others_are_set_aside() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let raw: Arc<dyn Disk> = Arc::new(LocalDisk::new(root.path()));
        let write = |owner, name| OwnedDisk { disk: raw.clone(), owner }.create(name)?.write_at(b"data", 0);
        write(ME, "log/own")?;
        write(ME, "log/rotten")?;
        let mut rotten = std::fs::read(root.path().join("log/rotten"))?;
        rotten[4] = 2;
        std::fs::write(root.path().join("log/rotten"), rotten)?;
        write(Owner { peer: 2, ..ME }, "log/neighbour")?;
        write(Owner { cluster: 8, ..ME }, "stranger")?;
        raw.create("notes")?.write_at(b"the operator's", 0)?;

        let disk = OwnedDisk::claim(raw.clone(), ME)?;
        assert_eq!(disk.list("")?, ["log", "notes", SET_ASIDE]);
        assert_eq!(disk.list("log")?, ["own", "rotten"]);
        assert_eq!(disk.open("log/rotten")?.read(4, 0)?, b"data");
        assert_eq!(disk.list("set-aside/p2-of-7/log")?, ["neighbour"]);
        assert_eq!(disk.list("set-aside/p1-of-8")?, ["stranger"]);

        write(Owner { peer: 2, ..ME }, "log/own")?;
        assert_eq!(disk.open("log/own").err().map(|error| error.kind()), Some(ErrorKind::NotFound));
        Ok(())
    }
}
