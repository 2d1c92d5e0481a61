//! A lost entry may have revoked a token. Every peer keeps the list of tokens, so a recovery asks for their lists.
//!
//! Another peer's list only takes tokens away. That peer may be stolen, and must not make itself an administrator.

use std::sync::Arc;

use format::V3;
use layout::Snapshot;
use net::{PeerId, Request};
use records::{Access, Author, Role, State};
use serde::{Deserialize, Serialize};

use super::{RecoverError, Recovery};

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

    /// The tokens of `state`, or this peer's own if those are later, less all that any of `peers` knows to be revoked.
    pub(super) async fn surviving_access(
        &self,
        state: &State,
        peers: impl Iterator<Item = PeerId> + Clone,
    ) -> Result<Access, RecoverError> {
        let (mut access, mut valid_at) = (state.common.access.clone(), state.snapshot);
        if let Some(own) = self.tokens.latest().filter(|own| own.snapshot > valid_at) {
            access.take_tokens_of(&own.access);
            valid_at = own.snapshot;
        }
        if state.common.gate.active >= V3 || self.highest_floor(peers.clone()).await >= Some(V3) {
            let asked = TellRevoked { valid_at, tokens: access.authors().collect() };
            access.revoke_all(&self.ask_all(peers, asked).await.into_iter().flatten().collect());
        }
        let has_administrator = access.tokens().any(|(_, role)| role == Role::Admin);
        has_administrator.then_some(access).ok_or(RecoverError::NoAdministrator)
    }
}
