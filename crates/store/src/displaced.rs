//! Fragments that have made way for another slot's, and that their own slot's member has yet to take. They serve no reader.

use format::Kind;

use crate::notes::Notes;
use crate::{FragmentError, Store, StoreError, Whole};

pub(crate) const DISPLACED: Notes<Whole> = Notes { dir: "displaced", kind: Kind::first("displaced", 1) };

fn name_of(whole: &Whole) -> String {
    format!("{}-{}", whole.manifest.name.id, whole.slot.0)
}

impl Store {
    /// Returns once the copy is synced, and has been read back.
    pub async fn keep_displaced(&self, whole: Whole) -> Result<(), StoreError> {
        let shared = self.0.clone();
        let write = move || {
            let (_alone, disk) = (shared.publishing.lock(), &**shared.host.disk());
            DISPLACED.write(disk, &name_of(&whole), &whole)?;
            DISPLACED.read(disk, &name_of(&whole)).map_err(FragmentError::from)?;
            Ok(())
        };
        self.0.host.blocking(write).await
    }

    /// Their names.
    pub async fn displaced(&self) -> Vec<String> {
        let disk = self.0.host.disk().clone();
        let mut names = self.0.host.blocking(move || disk.list(DISPLACED.dir).unwrap_or_default()).await;
        names.retain(|name| name.contains('-'));
        names
    }

    pub async fn read_displaced(&self, name: String) -> Option<Whole> {
        let disk = self.0.host.disk().clone();
        self.0.host.blocking(move || DISPLACED.read(&*disk, &name).ok()).await
    }

    pub async fn remove_displaced(&self, name: &str) {
        self.remove_notes(vec![format!("{}/{name}", DISPLACED.dir)]).await;
    }
}
