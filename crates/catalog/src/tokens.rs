//! The clients' tokens as every peer keeps them on disk, so that a restart while the catalog is down neither
//! lets a revoked token in nor shuts a valid one out.
//!
//! The copy may be as old as the disk. It is used only until the first view comes, and without a view nothing
//! can be read or appended.

use std::io;
use std::sync::Arc;

use format::files;
use host::Disk;
use layout::Snapshot;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Access;
use crate::node::Node;

const FILE: &str = "tokens";

/// The tokens as of one snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Tokens {
    pub snapshot: Snapshot,
    pub access: Access,
}

impl Tokens {
    pub fn load(disk: &dyn Disk) -> io::Result<Option<Tokens>> {
        Ok(files::read(disk, FILE)?.pop())
    }
}

impl Node {
    /// From the view, or else from disk.
    pub fn tokens(&self) -> Option<Tokens> {
        let view = self.feed.view();
        match view.snapshot() {
            Snapshot(0) => self.saved_tokens.clone(),
            snapshot => Some(Tokens { snapshot, access: view.access().clone() }),
        }
    }

    pub async fn keep_tokens(self: Arc<Self>) {
        let (mut views, mut saved) = (self.feed.watch(), self.saved_tokens.clone().map(|it| it.access));
        loop {
            let changed = views.wait_for(|view| {
                view.snapshot().0 > 0 && !saved.as_ref().is_some_and(|it| it.has_tokens_of(view.access()))
            });
            let Ok(view) = changed.await.map(|view| view.clone()) else { return };
            let mut access = Access::default();
            access.take_tokens_of(view.access());
            saved = Some(access.clone());
            let (disk, tokens) = (self.host.disk().clone(), Tokens { snapshot: view.snapshot(), access });
            if let Err(error) = self.host.blocking(move || files::replace(&*disk, FILE, [tokens])).await {
                tracing::warn!(%error, "cannot save the list of tokens");
                saved = None;
                sleep(files::WRITE_AGAIN).await;
            }
        }
    }
}
