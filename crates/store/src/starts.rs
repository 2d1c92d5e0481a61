//! Notices that a peer's directory is a copy, such as a backup that was put back.
//!
//! No program that copies a file can set its time of change. So each start writes a file, and notes that time in another.
//! What cannot be read shows nothing.

use std::io;

use format::Kind;
use format::files::{self, RESTORED};
use host::Disk;

/// Has the start's id. It is new at each start, so that a program which copies only what differs does not skip it.
const WITNESS: Kind<u64> = Kind::first("starts/witness", 23);
/// That id, and the [identity](Disk::identity) of its witness.
const IDENTITY: Kind<(u64, u64)> = Kind::first("starts/identity", 23);

/// Leaves the file [`RESTORED`] if the last start's witness has been copied.
pub fn mark_if_copied(disk: &dyn Disk) {
    let is_copy = || {
        let (id, identity) = files::read(disk, IDENTITY).ok()?.pop()?;
        Some(files::read(disk, WITNESS).ok()? == [id] && disk.identity(WITNESS.name)? != identity)
    };
    if is_copy() == Some(true) {
        // Its name is enough, should the disk be too full for its stamp.
        _ = disk.create(RESTORED);
        _ = disk.sync_dir("");
    }
}

pub fn note_start(disk: &dyn Disk, id: u64) -> io::Result<()> {
    files::replace(disk, WITNESS, [id])?;
    files::replace(disk, IDENTITY, disk.identity(WITNESS.name).map(|identity| (id, identity))).map(drop)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(WITNESS);
        format::shape::check(IDENTITY);
    }

    #[test]
    fn a_copy_is_marked_and_an_interrupted_start_is_not() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let (disk, witness) = (host::LocalDisk::new(root.path()), root.path().join(WITNESS.name));
        let is_marked = || {
            mark_if_copied(&disk);
            disk.open(RESTORED).is_ok()
        };
        note_start(&disk, 1)?;
        assert!(!is_marked());
        files::replace(&disk, WITNESS, [2])?;
        assert!(!is_marked());
        note_start(&disk, 3)?;
        let original = disk.identity(WITNESS.name);
        while disk.identity(WITNESS.name) == original {
            fs::write(&witness, fs::read(&witness)?)?;
        }
        assert!(is_marked());
        Ok(())
    }
}
