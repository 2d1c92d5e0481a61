//! Where the scrub has got to. A peer without this note has all of its fragments overdue.

use std::time::Duration;

use format::Kind;
use layout::StripeId;
use serde::{Deserialize, Serialize};

use crate::notes::Notes;
use crate::{Store, StoreError};

pub(crate) const BOOKMARKS: Notes<Bookmark> = Notes { dir: "scrub", kind: Kind::first("scrub-bookmark", 1) };
const NAME: &str = "bookmark";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    pub step: u64,
    /// The last stripe of that step that has been read.
    pub stripe: StripeId,
    /// When that stripe was due, since 1970.
    pub due: Duration,
}

impl Store {
    pub async fn bookmark(&self) -> Option<Bookmark> {
        let disk = self.0.host.disk().clone();
        self.0.host.blocking(move || BOOKMARKS.read(&*disk, NAME).ok()).await
    }

    pub async fn set_bookmark(&self, bookmark: Bookmark) -> Result<(), StoreError> {
        let disk = self.0.host.disk().clone();
        self.0.host.blocking(move || BOOKMARKS.write(&*disk, NAME, &bookmark)).await
    }
}
