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
use parking_lot::Mutex;
use records::{Access, Author};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::views::Views;

const FILE: Kind<Tokens> = Kind { name: "tokens", version: 23, upgrade: v22::carried::<v22::Tokens, _> };
/// A copy that outlasts the loss of `catalog/`, as the revoked peers do. Only a recovery goes by it.
const COPY: Kind<Tokens> = Kind { name: "recovery/tokens", ..FILE };

/// The tokens that this peer has seen revoked, oldest first. No list tells those from tokens that were granted after it.
const REVOKED: Kind<Vec<Author>> = Kind::first("recovery/revoked-tokens", 23);
pub(crate) const MOST_REVOKED: usize = 4096;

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
    /// The list that was last looked at, and the tokens that have left it or earlier ones.
    seen: Mutex<(Option<Tokens>, Vec<Author>)>,
    /// Whether the disk has had the list of some view.
    pub is_followed: watch::Sender<bool>,
}

impl TokenFile {
    pub async fn open(host: Host, views: Arc<Views>) -> io::Result<TokenFile> {
        let disk = host.disk().clone();
        let read = move || ([FILE, COPY].map(|file| files::read(&*disk, file)), files::read(&*disk, REVOKED));
        let ([saved, copy], revoked) = host.blocking(read).await;
        let (saved, copy) = (saved?.pop(), copy?.pop());
        let seen = (saved.clone().or(copy.clone()), revoked?.pop().unwrap_or_default()).into();
        Ok(TokenFile { host, views, saved, copy, seen, is_followed: Default::default() })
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

    /// The tokens that this peer has seen revoked, up to its present view.
    pub fn revoked(&self) -> Vec<Author> {
        let (before, revoked) = &mut *self.seen.lock();
        let view = self.views.view();
        let (snapshot, access) = (view.snapshot(), view.access());
        if snapshot.0 > 0
            && let Some(before) = before.replace(Tokens { snapshot, access: access.clone() })
            && before.snapshot < snapshot
            && !view.has_lost(before.snapshot)
            && !before.access.has_tokens_of(access)
        {
            revoked.extend(before.access.authors().filter(|&token| access.role_of(token).is_none()));
            revoked.drain(..revoked.len().saturating_sub(MOST_REVOKED));
        }
        revoked.clone()
    }

    /// If this peer `is_being_restored`, a list that is ahead of the first view is of the abandoned history, whatever tokens it has.
    pub async fn keep(self: Arc<Self>, is_being_restored: bool) {
        let mut views = self.views.watch();
        let Ok(first) = views.wait_for(|view| view.snapshot().0 > 0).await.map(|view| view.clone()) else {
            return;
        };
        let is_abandoned = |it: &Tokens| is_being_restored && it.snapshot > first.snapshot();
        let is_sound = !self.saved.iter().chain(&self.copy).any(is_abandoned);
        let mut saved = self.saved.clone().filter(|_| is_sound).map(|it| it.access);
        self.is_followed.send_replace(saved.as_ref().is_some_and(|it| it.has_tokens_of(first.access())));
        drop(first);
        loop {
            let changed = views.wait_for(|view| {
                view.snapshot().0 > 0 && !saved.as_ref().is_some_and(|it| it.has_tokens_of(view.access()))
            });
            let Ok(view) = changed.await.map(|view| view.clone()) else { return };
            let mut access = Access::default();
            access.take_tokens_of(view.access());
            saved = Some(access.clone());
            let (disk, tokens) = (self.host.disk().clone(), Tokens { snapshot: view.snapshot(), access });
            let revoked = Some(self.revoked()).filter(|it| !it.is_empty());
            let write = move || {
                let noted = revoked.iter().try_for_each(|it| files::replace(&*disk, REVOKED, [it]).map(drop));
                [COPY, FILE]
                    .into_iter()
                    .try_for_each(|file| files::replace(&*disk, file, [&tokens]).map(drop))
                    .and(noted)
            };
            if let Err(error) = self.host.blocking(write).await {
                tracing::warn!(%error, "cannot save the list of tokens");
                saved = None;
                sleep(files::WRITE_AGAIN).await;
            } else {
                self.is_followed.send_replace(true);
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
        format::shape::check(REVOKED);
        format::shape::check_upgrade::<v22::Tokens, _>(v22::VERSION, FILE);
    }
}
