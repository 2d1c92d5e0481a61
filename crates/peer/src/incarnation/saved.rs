//! A peer's incarnation on its disk. A peer that has never been restored has no such file.

use std::io::{self, ErrorKind};

use format::{Kind, files};
use host::{Disk, Host};
use net::{Incarnation, Net};
use serde::{Deserialize, Serialize};

use crate::access::REVOKED_FILE;

pub(super) const FILE: Kind<Saved> = Kind::first("restore/incarnation", 23);
/// The directories whose files speak of the catalog's history. Fragments are named by their contents, and may still be of use.
const OF_THE_HISTORY: [&str; 3] = ["catalog", "recovery", "revocations"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub(super) incarnation: Incarnation,
    pub(super) stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    /// What version 4 wrote for [`Stage::Declared`]. [`Saved::open`] converts it.
    #[serde(rename = "Declared")]
    DeclaredByVersion4 { before: Incarnation },
    /// It has chosen to follow others, and the disk may still have the history that they abandoned.
    Leaving,
    /// That history is set aside.
    Following,
    /// It has seen the catalog work.
    #[default]
    Serving,
    /// By the command, which may yet be repeated with another number. The copy was of the incarnation `before`, and its log
    /// ended in `last_term`.
    #[serde(rename = "DeclaredWithTerm")]
    Declared { before: Incarnation, last_term: u64 },
}

impl Saved {
    pub(super) fn of(incarnation: Incarnation, stage: Stage) -> Saved {
        Saved { incarnation, stage }
    }

    /// Finishes a change of incarnation that was cut short. A damaged file counts as none, like a disk from before the restore.
    pub(super) fn open(disk: &dyn Disk) -> io::Result<Saved> {
        // A peer whose disk fails is still of use.
        let bytes = match files::read_bytes(disk, FILE.name) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                return Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", FILE.name)));
            }
            bytes => bytes.unwrap_or_default(),
        };
        let mut saved = files::parse(&bytes, FILE)?.records.pop().unwrap_or_default();
        if let Stage::DeclaredByVersion4 { before } = saved.stage {
            // It took every entry for the copy's.
            saved.stage = Stage::Declared { before, last_term: u64::MAX };
        }
        if saved.stage == Stage::Leaving {
            set_history_aside(disk, saved.incarnation)?;
            saved.stage = Stage::Following;
            files::replace(disk, FILE, [saved])?;
        }
        Ok(saved)
    }

    /// Says whether the disk has it.
    pub(super) async fn write(self, host: &Host) -> bool {
        let disk = host.disk().clone();
        let written = host.blocking(move || files::replace(&*disk, FILE, [self]).map(drop)).await;
        written.inspect_err(|error| tracing::warn!(%error, "cannot write {}", FILE.name)).is_ok()
    }

    pub fn last_term_of_copy(self) -> Option<u64> {
        if let Stage::Declared { last_term, .. } = self.stage { Some(last_term) } else { None }
    }

    pub fn tell(self, net: &Net) {
        net.set_incarnation(self.incarnation, self.stage == Stage::Serving);
    }
}

/// Comes before any file of the catalog is read.
pub(crate) async fn take_up(host: &Host) -> io::Result<Saved> {
    let disk = host.disk().clone();
    host.blocking(move || Saved::open(&*disk)).await
}

/// Nothing is deleted, since the operator may have restored by mistake.
fn set_history_aside(disk: &dyn Disk, later: Incarnation) -> io::Result<()> {
    let aside = format!("set-aside/before-{}", later.0);
    let mut names = disk.list("")?;
    names.retain(|name| name == REVOKED_FILE);
    for directory in OF_THE_HISTORY {
        names.extend(disk.list(directory)?.iter().map(|name| format!("{directory}/{name}")));
    }
    names.iter().try_for_each(|name| disk.rename(name, &format!("{aside}/{name}")))?;
    OF_THE_HISTORY.iter().chain(&[""]).try_for_each(|directory| disk.sync_dir(directory))
}

#[cfg(test)]
mod tests {
    use host::LocalDisk;

    use super::*;

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(FILE);
    }

    #[test]
    fn a_restore_that_version_4_declared_is_still_declared() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let (disk, before) = (LocalDisk::new(root.path()), Incarnation(3));
        files::replace(&disk, FILE, [Saved::of(Incarnation(9), Stage::DeclaredByVersion4 { before })])?;
        assert_eq!(Saved::open(&disk)?.stage, Stage::Declared { before, last_term: u64::MAX });
        Ok(())
    }

    #[test]
    fn the_history_is_set_aside_once_and_the_fragments_stay() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let disk = LocalDisk::new(root.path());
        for name in ["catalog/log", "recovery/note", REVOKED_FILE, "fragments/1"] {
            disk.create(name)?;
        }
        files::replace(&disk, FILE, [Saved::of(Incarnation(9), Stage::Leaving)])?;
        assert_eq!(Saved::open(&disk)?, Saved::of(Incarnation(9), Stage::Following));
        assert_eq!(disk.list("set-aside/before-9")?, ["catalog", "recovery", REVOKED_FILE]);
        assert_eq!([disk.list("catalog")?.len(), disk.list("fragments")?.len()], [0, 1]);
        disk.create("catalog/log")?;
        Saved::open(&disk)?;
        assert_eq!(disk.list("catalog")?, ["log"]);
        Ok(())
    }
}
