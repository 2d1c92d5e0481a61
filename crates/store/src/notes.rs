//! Small files beside the fragments, of one record each: the scrub's bookmark, and what a `recover` makes use of.
//!
//! All members of a group keep the latter, and one copy is enough. So a note that cannot be read counts as absent.

use std::collections::BTreeSet;

use format::Kind;
use host::Disk;
use recovery::{Clearance, SpareNote};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::envelope::{self, Unreadable};
use crate::room::Purpose;
use crate::{Store, StoreError};

const SEARCHED: [&str; 2] = [crate::definitions::DEFINITIONS.dir, crate::spent::SPENT.dir];

/// A directory of notes.
pub struct Notes<T> {
    pub dir: &'static str,
    pub kind: Kind<T>,
}

impl<T: Serialize + DeserializeOwned> Notes<T> {
    /// Replaces the note in one step. Only one caller may write to a directory at a time.
    pub fn write(&self, disk: &dyn Disk, name: &str, note: &T) -> Result<(), StoreError> {
        let (dir, draft) = (self.dir, format!("{}/unfinished", self.dir));
        let write = || {
            let file = disk.create(&draft)?;
            Purpose::Upkeep.write(disk, &*file, &envelope::wrap(self.kind, note), 0)?;
            file.sync()?;
            disk.rename(&draft, &format!("{dir}/{name}"))?;
            Ok(disk.sync_dir(dir)?)
        };
        write().inspect_err(|_| _ = disk.remove(&draft))
    }

    pub fn read(&self, disk: &dyn Disk, name: &str) -> Result<T, Unreadable> {
        let file = disk.open(&format!("{}/{name}", self.dir))?;
        envelope::open(self.kind, &*file, 0, envelope::measure(&*file, 0, file.len()?)?)
    }

    /// Fails if one is of another version, and so must not be written over.
    pub fn check(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        disk.list(self.dir).unwrap_or_default().iter().try_for_each(|name| match self.read(disk, name) {
            Err(Unreadable::Undecodable(why)) => {
                Err(StoreError::Undecodable(why.in_file(&format!("{}/{name}", self.dir))))
            }
            _ => Ok(()),
        })
    }

    pub fn all(&self, disk: &dyn Disk) -> Vec<T> {
        let names = disk.list(self.dir).unwrap_or_default();
        names.iter().filter_map(|name| self.read(disk, name).ok()).collect()
    }

    /// The paths of those that are damaged or not `needed`.
    pub fn obsolete(&self, disk: &dyn Disk, needed: impl Fn(&T) -> bool) -> Vec<String> {
        let mut names = disk.list(self.dir).unwrap_or_default();
        names.retain(|name| {
            self.read(disk, name).map_or_else(|why| why == Unreadable::Damaged, |it| !needed(&it))
        });
        names.iter().map(|name| format!("{}/{name}", self.dir)).collect()
    }
}

impl Store {
    /// The paths of those that a search makes use of.
    pub async fn notes(&self) -> BTreeSet<String> {
        let disk = self.0.host.disk().clone();
        let paths_in =
            move |dir| disk.list(dir).unwrap_or_default().into_iter().map(move |it| format!("{dir}/{it}"));
        self.0.host.blocking(move || SEARCHED.into_iter().flat_map(paths_in).collect()).await
    }

    /// Takes paths from [`Store::obsolete_definitions`] and [`Store::obsolete_spent`].
    pub async fn remove_notes(&self, notes: Vec<Clearance<SpareNote>>) {
        let paths = Vec::from_iter(notes.iter().map(|note| note.path.clone()));
        assert!(
            paths.iter().all(|path| SEARCHED.iter().any(|dir| path.starts_with(dir))),
            "{paths:?} hold rows"
        );
        self.remove_paths(paths).await;
    }

    pub(crate) async fn remove_paths(&self, paths: Vec<String>) {
        let disk = self.0.host.disk().clone();
        self.0.host.blocking(move || paths.iter().for_each(|path| _ = disk.remove(path))).await;
    }
}
