//! The clients' tokens as every peer keeps them on disk, so that a restart while the catalog is down neither
//! lets a revoked token in nor shuts a valid one out.
//!
//! The copy may be as old as the disk. It is used only until the first view comes, and without a view nothing
//! can be read or appended.

use std::io;
use std::sync::Arc;

use format::{Kind, files, v22};
use host::Host;
use layout::Snapshot;
use records::Access;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::views::Views;

const FILE: Kind<Tokens> = Kind { name: "tokens", version: 23, upgrade: v22::carried::<v22::Tokens, _> };
/// A copy that outlasts the loss of `catalog/`, as the revoked peers do. It lets nobody in, and only tells a recovery what was revoked.
const COPY: Kind<Tokens> = Kind { name: "recovery/tokens", ..FILE };

/// The tokens as of one snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Tokens {
    pub snapshot: Snapshot,
    pub access: Access,
}

pub(crate) struct TokenFile {
    host: Host,
    views: Arc<Views>,
    /// What the disk had at the start.
    saved: Option<Tokens>,
    copy: Option<Tokens>,
}

impl TokenFile {
    pub async fn open(host: Host, views: Arc<Views>) -> io::Result<TokenFile> {
        let disk = host.disk().clone();
        let read = move || [FILE, COPY].map(|file| files::read(&*disk, file));
        let [saved, copy] = host.blocking(read).await;
        Ok(TokenFile { host, views, saved: saved?.pop(), copy: copy?.pop() })
    }

    /// The latest list that this peer has anywhere.
    pub fn for_recovery(&self) -> Option<Tokens> {
        self.latest()
            .into_iter()
            .chain(self.copy.clone().filter(|_| self.views.view().snapshot().0 == 0))
            .max_by_key(|it| it.snapshot)
    }

    /// From the view, or else from disk.
    pub fn latest(&self) -> Option<Tokens> {
        let view = self.views.view();
        match view.snapshot() {
            Snapshot(0) => self.saved.clone(),
            snapshot => Some(Tokens { snapshot, access: view.access().clone() }),
        }
    }

    pub async fn keep(self: Arc<Self>) {
        let (mut views, mut saved) = (self.views.watch(), self.saved.clone().map(|it| it.access));
        loop {
            let changed = views.wait_for(|view| {
                view.snapshot().0 > 0 && !saved.as_ref().is_some_and(|it| it.has_tokens_of(view.access()))
            });
            let Ok(view) = changed.await.map(|view| view.clone()) else { return };
            let mut access = Access::default();
            access.take_tokens_of(view.access());
            saved = Some(access.clone());
            let (disk, tokens) = (self.host.disk().clone(), Tokens { snapshot: view.snapshot(), access });
            let mut kinds = (view.gate().floor >= format::V3).then_some(COPY).into_iter().chain([FILE]);
            let write = move || kinds.try_for_each(|file| files::replace(&*disk, file, [&tokens]).map(drop));
            if let Err(error) = self.host.blocking(write).await {
                tracing::warn!(%error, "cannot save the list of tokens");
                saved = None;
                sleep(files::WRITE_AGAIN).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(FILE);
        format::shape::check_upgrade::<v22::Tokens, _>(v22::VERSION, FILE);
    }
}
