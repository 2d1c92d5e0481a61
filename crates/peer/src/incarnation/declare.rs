//! What `shardcount restore` does to the directory of a stopped peer. It changes no log and no fragment, and each file that it
//! writes is replaced whole. So it can be cut short, and repeated.

use std::io;
use std::sync::Arc;

use format::files;
use host::Disk;
use net::Incarnation;
use store::{OwnedDisk, Owner};

use super::saved::{FILE, Saved, Stage};
use crate::{Config, upgrade};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Declared {
    OnACopy,
    WithoutACopy,
}

impl Declared {
    /// All that the command may have made or replaced.
    pub const PATHS: [&str; 4] = ["restore", FILE.name, "upgrade", "upgrade/gate"];
}

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("it has files of {0}; put this peer's own copy there, or empty it")]
    AnothersCopy(Owner),
    #[error(
        "--after is too low, since this copy has snapshot {0} already; give all peers one number above every snapshot that the cluster has given out, also since the backup"
    )]
    TooLow(u64),
    #[error(
        "--after is too low for this copy's log, which needs at least {0}; give all peers one number above every snapshot that the cluster has given out, also since the backup"
    )]
    TooLowForLog(u64),
    #[error(
        "it has run since a restore with --after {0}; if that is this restore, just start it; for another, put its copy back, and give all peers a number above every snapshot given out since"
    )]
    HasRunSince(u64),
    #[error(
        "--after must be from 1 to {0}; give a number just above every snapshot that the cluster has given out"
    )]
    OutOfRange(u64),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

/// It blocks. The peer must not be running.
pub fn declare_restore(
    config: &Config,
    disk: Arc<dyn Disk>,
    incarnation: Incarnation,
) -> Result<Declared, RestoreError> {
    let owner = Owner { cluster: config.cluster, peer: config.id.0 };
    let disk = OwnedDisk::unless_shared(disk, owner)?.map_err(RestoreError::AnothersCopy)?;
    let copy = catalog::StoredCopy::read(&disk, upgrade::PROGRAM)?;
    let saved = Saved::open(&disk)?;
    let (before, last_term) = match saved.stage {
        Stage::Declared { before, last_term } => (before, last_term),
        _ => (saved.incarnation, copy.last_term),
    };
    // Version 4 noted no term, and the log may have gone on in a start that did not get far.
    let old_term = match saved.stage {
        Stage::Declared { .. } => {
            Some(last_term.min(copy.last_term)).filter(|&it| !saved.incarnation.has_term(it))
        }
        _ => Some(last_term),
    };
    if !(1..=copy.highest_restorable).contains(&incarnation.0) {
        return Err(RestoreError::OutOfRange(copy.highest_restorable));
    } else if incarnation <= before {
        return Err(RestoreError::HasRunSince(before.0));
    } else if incarnation.0 < copy.last_append {
        return Err(RestoreError::TooLow(copy.last_append));
    } else if let Some(term) = old_term.filter(|&it| incarnation.has_term(it)) {
        return Err(RestoreError::TooLowForLog(Incarnation::after_term(term).0));
    }
    // An older program would ignore the restore, or could not read its file.
    catalog::demand_version(&disk, upgrade::PROGRAM.newest)?;
    files::replace(&disk, FILE, [Saved::of(incarnation, Stage::Declared { before, last_term })])?;
    Ok(if disk.list("catalog")?.is_empty() { Declared::WithoutACopy } else { Declared::OnACopy })
}

#[cfg(test)]
mod tests {
    use host::LocalDisk;

    use super::*;

    #[test]
    fn a_restore_that_version_4_declared_can_be_repeated() -> Result<(), RestoreError> {
        let (root, config) =
            (tempfile::tempdir()?, crate::append::tests::configs(1, Default::default()).remove(0));
        let disk: Arc<dyn Disk> = Arc::new(LocalDisk::new(root.path()));
        let owned = OwnedDisk::claim(disk.clone(), Owner { cluster: config.cluster, peer: config.id.0 })?;
        let stage = Stage::DeclaredByVersion4 { before: Incarnation::FIRST };
        files::replace(&owned, FILE, [Saved::of(Incarnation(9), stage)])?;
        assert_eq!(declare_restore(&config, disk, Incarnation(10))?, Declared::WithoutACopy);
        Ok(())
    }
}
