//! Finds the later files among which a backup was unpacked.
//!
//! Those are sound by every checksum. A later log of the catalog would undo the restore, and later pieces would rejoin their stripes.
//!
//! So each start adds its id to a list, and then leaves a file of that name. A copy overwrites the list, and leaves files that
//! it does not name. No crash does that, since the list is synced first. A start's file says what the directory had after the
//! start before it had ended, which is what a backup of that time has. What cannot be read shows nothing.
//!
//! Any copy also gives the list another time of change. That is how a peer knows that it was [restored](RESTORED).

use std::collections::BTreeSet;
use std::io;

use format::Kind;
use format::files::{self, RESTORED};
use host::Disk;
use serde::{Deserialize, Serialize};

use crate::owned::SET_ASIDE;

const DIR: &str = "starts";
const LIST: Kind<Vec<u64>> = Kind::first("starts/list", 23);
const START: Kind<Start> = Kind::first("start", 23);
const MOST_STARTS: usize = 64;
/// Fragments are too many to list. The catalog names each by a digest, so a later one does not pass.
const WATCHED: [&str; 4] = ["catalog", "definitions", "log", "recovery"];

#[derive(Serialize, Deserialize)]
struct Start {
    after: Option<u64>,
    found: BTreeSet<String>,
    /// The [identity](Disk::identity) of the list that it wrote.
    list: Option<u64>,
}

/// What a directory says of its peer's starts.
pub struct Starts {
    listed: Vec<u64>,
    this: Start,
}

impl Starts {
    /// Comes before any other file is read. It moves the later files to `set-aside/later/`, and fails if it cannot tell them.
    pub fn check(disk: &dyn Disk) -> io::Result<Starts> {
        let listed = files::read(disk, LIST).unwrap_or_default().pop().unwrap_or_default();
        let names_in =
            |dir| disk.list(dir).unwrap_or_default().into_iter().map(move |it| format!("{dir}/{it}"));
        let mut this = Start {
            after: listed.last().copied(),
            found: WATCHED.into_iter().flat_map(names_in).collect(),
            list: None,
        };
        let written = this.after.and_then(|id| read(disk, id)?.list);
        if written.zip(disk.identity(LIST.name)).is_some_and(|(written, found)| written != found) {
            // Its name is enough, should the disk be too full for its stamp.
            _ = disk.create(RESTORED);
            _ = disk.sync_dir("");
        }
        let later =
            Vec::from_iter(named(disk).filter(|id| !listed.contains(id)).filter_map(|id| read(disk, id)));
        if listed.is_empty() || later.is_empty() {
            return Ok(Starts { listed, this });
        }
        let next = later.iter().find(|it| it.after == this.after);
        let next = next.ok_or(io::Error::other(
            "a backup was copied over files that are many starts later; empty the directory, and put the backup there again",
        ))?;
        for name in this.found.difference(&next.found) {
            disk.rename(name, &format!("{SET_ASIDE}/later/{name}"))?;
            disk.sync_dir(name.split('/').next().unwrap_or_default())?;
        }
        tracing::warn!(
            "a backup was copied over later files; those are in {SET_ASIDE}/later, and may be deleted"
        );
        this.found.retain(|name| next.found.contains(name));
        Ok(Starts { listed, this })
    }

    /// `id` is random, since two starts from one backup must differ.
    pub fn add(self, disk: &dyn Disk, id: u64) -> io::Result<()> {
        // Or the next start would describe the directory as if this one had changed nothing.
        self.write(disk, id).inspect_err(|_| _ = files::remove(disk, LIST.name))
    }

    fn write(mut self, disk: &dyn Disk, id: u64) -> io::Result<()> {
        self.listed.push(id);
        self.listed.drain(..self.listed.len().saturating_sub(MOST_STARTS));
        let mut unlisted = named(disk).filter(|id| !self.listed.contains(id)).peekable();
        if unlisted.peek().is_some() {
            unlisted.try_for_each(|id| disk.remove(&path(id)))?;
            disk.sync_dir(DIR)?;
        }
        files::replace(disk, LIST, [&self.listed])?;
        self.this.list = disk.identity(LIST.name);
        let (file, mut bytes) = (disk.create(&path(id))?, files::header(START));
        files::push_record(&mut bytes, &self.this);
        file.write_at(&bytes, 0)?;
        file.sync()?;
        disk.sync_dir(DIR)
    }
}

fn path(id: u64) -> String {
    format!("{DIR}/{id}")
}

fn named(disk: &dyn Disk) -> impl Iterator<Item = u64> {
    disk.list(DIR).unwrap_or_default().into_iter().filter_map(|name| name.parse().ok())
}

fn read(disk: &dyn Disk, id: u64) -> Option<Start> {
    files::parse(&files::read_bytes(disk, &path(id)).ok()?, START).ok()?.records.pop()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(LIST);
        format::shape::check(START);
    }

    #[test]
    fn just_the_files_that_came_after_a_backup_are_set_aside() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let (disk, list) = (host::LocalDisk::new(root.path()), root.path().join(LIST.name));
        let run =
            |id: u64| Starts::check(&disk)?.add(&disk, id).and_then(|()| disk.create(&format!("log/{id}")));
        run(1)?;
        let backup = fs::read(&list)?;
        run(2)?;
        fs::write(&list, [0; 8])?;
        run(3)?;
        assert_eq!(disk.list("log")?, ["1", "2", "3"], "a damaged list shows nothing");
        let second = fs::read(&list)?;
        run(4).and_then(|_| run(5))?;
        fs::write(&list, second)?;
        run(6)?;
        assert_eq!(disk.list("log")?, ["1", "2", "3", "6"]);
        assert_eq!(disk.list("set-aside/later/log")?, ["4", "5"]);
        fs::write(&list, backup)?;
        assert!(Starts::check(&disk).is_err(), "what that backup had is forgotten");
        Ok(())
    }
}
