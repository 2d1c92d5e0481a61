//! A lost entry may have revoked a token. Every peer keeps the list of tokens, so a recovery asks for their lists.
//!
//! Another peer's list only takes tokens away. That peer may be stolen, and must not make itself an administrator.
//! It can shut the operator out, who then has it passed over by a file on the recovering peer's disk. No token can do that.
//!
//! A peer that was off meanwhile repeats the revocations that it knows of, for as long as the leader takes its word.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use consensus::Backoff;
use layout::Snapshot;
use net::{PeerId, Request, timing};
use records::{Access, AccessChange, Author, Command, Proposal, Role, State, View};
use serde::{Deserialize, Serialize};

use super::{RecoverError, Recovery};

const LONGEST_PAUSE: Duration = Duration::from_secs(30);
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
    pub async fn repeat_revocations(self: Arc<Self>) {
        let (mut views, mut pause) = (self.views.watch(), Backoff::up_to(LONGEST_PAUSE));
        let undone = |view: &View| {
            let (access, revoked) = (view.access(), self.tokens.revoked.lock());
            let names = revoked.iter().filter_map(|&token| access.name_of_author(token));
            let changes = names.map(|name| AccessChange::RevokeToken { name: name.into() });
            Vec::from_iter(changes.filter(|change| access.check(change).is_ok()))
        };
        let is_due = |view: &Arc<View>| view.phase().follows_recover() && !undone(view).is_empty();
        while let Ok((born, changes)) =
            views.wait_for(is_due).await.map(|view| (view.snapshot(), undone(&view)))
        {
            for change in changes {
                let proposal = Proposal::new(self.link.host.random(), born, Command::Access(change));
                if let Ok(verdict) = self.outbox.send(proposal) {
                    _ = self.link.within(timing::DECISION, verdict).await;
                }
            }
            tokio::time::sleep(pause.next_pause()).await;
        }
    }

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
        access.revoke_all(&self.revoked_since(valid_at, &access, peers).await);
        let has_administrator = access.tokens().any(|(_, role)| role == Role::Admin);
        has_administrator.then_some(access).ok_or(RecoverError::NoAdministrator)
    }
}
