//! A lost entry may have revoked a token, so a recovery asks the peers for their proofs (see `crate::revocations`).
//!
//! If the kept log's floor is below 5 there may be none, so it asks for their lists of tokens. Another peer's list only takes tokens
//! away. That peer may be stolen, and must not make itself an administrator. It can shut the operator out, who then has it passed
//! over by a file on the recovering peer's disk. No token can do that.

use std::collections::BTreeSet;
use std::sync::Arc;

use layout::Snapshot;
use net::{PeerId, Request};
use records::{Access, Author, Role, State};
use serde::{Deserialize, Serialize};

use super::{RecoverError, Recovery};

const MOST_NAMED: usize = 16;

/// Asks which of the tokens that were valid at a snapshot are missing from a later list.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TellRevoked {
    valid_at: Snapshot,
    tokens: Vec<Author>,
}

impl Request for TellRevoked {
    type Reply = Vec<Author>;
    const NAME: &'static str = "catalog.tell_revoked";
}

impl Recovery {
    pub async fn tell_revoked(self: Arc<Self>, _: PeerId, asked: TellRevoked) -> Option<Vec<Author>> {
        let later = self.tokens.for_recovery().filter(|own| own.snapshot > asked.valid_at);
        let is_revoked = |&token: &_| later.as_ref().is_some_and(|it| it.access.role_of(token).is_none());
        Some(asked.tokens.into_iter().filter(is_revoked).collect())
    }

    async fn revoked_since(
        &self,
        valid_at: Snapshot,
        access: &Access,
        peers: impl Iterator<Item = PeerId>,
    ) -> BTreeSet<Author> {
        let (disk, mut revoked) = (self.link.host.disk().clone(), Vec::new());
        let files = self.link.host.blocking(move || disk.list("")).await.unwrap_or_default();
        let asked = TellRevoked { valid_at, tokens: access.authors().collect() };
        for (peer, tokens) in self.replies_of(self.and_connected(peers), asked).await {
            let file = format!("disbelieve-{peer}");
            if !tokens.is_empty() && !files.contains(&file) {
                let names = Vec::from_iter(
                    tokens.iter().filter_map(|&token| access.name_of_author(token)).take(MOST_NAMED),
                );
                tracing::warn!(
                    ?names,
                    "{peer} says that these tokens were revoked; if it is stolen, make a file {file} in this peer's directory"
                );
                revoked.extend(tokens.into_iter().map(|token| (peer, token)));
            }
        }
        self.believed(revoked).await
    }

    /// A proof may be of an administrator whom the catalog has kept since a restore, for want of another. That one stays, unless
    /// a later list lacks it too. Such a list has the heir, who can recover at that peer.
    async fn proven_revoked(
        &self,
        valid_at: Snapshot,
        access: &Access,
        peers: Vec<PeerId>,
    ) -> BTreeSet<Author> {
        let asked = self.and_connected(peers.iter().copied()).collect();
        let proven = self.revocations.among(access, asked, usize::MAX).await;
        let (mut revoked, spared): (BTreeSet<_>, BTreeSet<_>) =
            proven.into_iter().partition(|&token| self.revocations.due_repetition(access, token).is_some());
        if !spared.is_empty() {
            revoked
                .extend(self.revoked_since(valid_at, access, peers.into_iter()).await.intersection(&spared));
        }
        revoked
    }

    /// The tokens of `state`, or this peer's own if those are later, less all that any of `peers` knows to be revoked.
    pub(super) async fn surviving_access(
        &self,
        state: &State,
        peers: impl Iterator<Item = PeerId>,
    ) -> Result<Access, RecoverError> {
        let (mut access, mut valid_at) = (state.common.access.clone(), state.snapshot);
        access.void_invitations();
        // It may be of the history that a restore has abandoned.
        let own = self.tokens.for_recovery().filter(|_| !self.link.net.is_being_restored());
        if let Some(own) = own.filter(|own| own.snapshot > valid_at) {
            access.take_tokens_of(&own.access);
            valid_at = own.snapshot;
        }
        let revoked = match state.common.gate.floor >= format::V5 {
            true => self.proven_revoked(valid_at, &access, peers.collect()).await,
            false => self.revoked_since(valid_at, &access, peers).await,
        };
        access.revoke_all(&revoked);
        let has_administrator = access.tokens().any(|(_, role)| role == Role::Admin);
        has_administrator.then_some(access).ok_or(RecoverError::NoAdministrator)
    }
}
