//! Who is let in: clients' tokens, invitations for new peers, and the peers that have been revoked.
//!
//! Every peer has all of this, and any peer may be stolen. So it holds no secret: only fingerprints of them,
//! and what is sealed under them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use net::PeerId;
use serde::{Deserialize, Serialize};

use crate::Refusal;

/// The name of the token that a cluster is founded with. Its fingerprint is in the peers' configuration.
pub const ROOT_TOKEN: &str = "root";
const MAX_TOKENS: usize = 16_384;
const MAX_SEALED_BYTES: usize = 2 << 20;
const MAX_INVITATIONS: usize = 1024;

/// The SHA-256 of a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 32]);

/// Who was let in to make an append. The catalog checks it again when it commits, since a peer's list of tokens may lag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Author {
    /// The peer itself, for a listener.
    Peer,
    /// The founding token, whose fingerprint the catalog does not know.
    Root,
    /// The start of a token's fingerprint. Tokens are random, so that tells them apart.
    Token([u8; 8]),
}

impl Author {
    /// `root` is the fingerprint of the founding token.
    pub fn of(token: Fingerprint, root: Fingerprint) -> Author {
        if token == root { Author::Root } else { Author::granted(token) }
    }

    fn granted(token: Fingerprint) -> Author {
        Author::Token(std::array::from_fn(|byte| token.0[byte]))
    }
}

/// What SCRAM needs to check a token: `StoredKey` and `ServerKey` of RFC 5802. Nobody can log in with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

/// A switch appends and cannot read; an analyst reads and cannot append; an administrator does everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Read,
    Append,
    Admin,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    /// Times here are seconds since 1970, by the clock of the peer that proposes.
    pub expires: u64,
    /// The newcomers' credentials, which only the holder of the join token can open.
    pub sealed: Arc<str>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AccessChange {
    Grant {
        name: String,
        role: Role,
        token: Fingerprint,
        verifier: Verifier,
    },
    RevokeToken {
        name: String,
    },
    /// For good: the id is never a member again.
    RevokePeer(PeerId),
    /// Also forgets the invitations that have expired.
    Invite {
        ticket: Fingerprint,
        invitation: Invitation,
        now: u64,
        /// The ids of its peers. It is refused unless they are above those of every earlier one.
        peers: Range<u32>,
    },
    /// Succeeds once.
    Redeem {
        ticket: Fingerprint,
        now: u64,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Access {
    tokens: OrdMap<Fingerprint, (String, Role, Verifier)>,
    root_revoked: bool,
    revoked: OrdSet<PeerId>,
    invitations: OrdMap<Fingerprint, Invitation>,
    /// No invitation and no removed peer has had this id, or a higher one.
    next_peer: u32,
}

impl Access {
    /// `root` is the fingerprint of the founding token.
    pub fn role(&self, token: Fingerprint, root: Fingerprint) -> Option<Role> {
        let granted = || self.tokens.get(&token).map(|&(_, role, _)| role);
        (token == root && !self.root_revoked).then_some(Role::Admin).or_else(granted)
    }

    /// `None` once the author's token has been revoked.
    pub fn role_of(&self, author: Author) -> Option<Role> {
        match author {
            Author::Peer => Some(Role::Admin),
            Author::Root => (!self.root_revoked).then_some(Role::Admin),
            Author::Token(start) => Some(self.token_from(start)?.1),
        }
    }

    pub fn name_of_author(&self, author: Author) -> Option<&str> {
        match author {
            Author::Peer => None,
            Author::Root => (!self.root_revoked).then_some(ROOT_TOKEN),
            Author::Token(start) => Some(&self.token_from(start)?.0),
        }
    }

    pub fn author_named(&self, name: &str) -> Option<Author> {
        self.authors().zip(self.tokens()).find(|(_, (other, _))| *other == name).map(|(author, _)| author)
    }

    fn token_from(&self, start: [u8; 8]) -> Option<&(String, Role, Verifier)> {
        let least = Fingerprint(std::array::from_fn(|byte| start.get(byte).copied().unwrap_or(0)));
        self.tokens.get_next(&least).filter(|(token, _)| token.0.starts_with(&start)).map(|(_, it)| it)
    }

    pub fn name_of(&self, token: Fingerprint, root: Fingerprint) -> Option<&str> {
        (token == root)
            .then_some(ROOT_TOKEN)
            .or_else(|| self.tokens.get(&token).map(|(name, ..)| name.as_str()))
    }

    pub fn tokens(&self) -> impl Iterator<Item = (&str, Role)> {
        let root = (!self.root_revoked).then_some((ROOT_TOKEN, Role::Admin));
        root.into_iter().chain(self.tokens.values().map(|(name, role, _)| (name.as_str(), *role)))
    }

    /// Of all tokens but the founding one.
    pub fn verifiers(&self) -> impl Iterator<Item = (Fingerprint, Verifier)> {
        self.tokens.iter().map(|(&token, &(_, _, verifier))| (token, verifier))
    }

    pub fn has_tokens_of(&self, other: &Access) -> bool {
        self.root_revoked == other.root_revoked && self.tokens == other.tokens
    }

    pub fn take_tokens_of(&mut self, other: &Access) {
        (self.tokens, self.root_revoked) = (other.tokens.clone(), other.root_revoked);
    }

    /// One for each of [`Self::tokens`], in that order.
    pub fn authors(&self) -> impl Iterator<Item = Author> {
        let root = (!self.root_revoked).then_some(Author::Root);
        root.into_iter().chain(self.tokens.keys().copied().map(Author::granted))
    }

    pub fn revoke_all(&mut self, revoked: &BTreeSet<Author>) {
        self.root_revoked |= revoked.contains(&Author::Root);
        let tokens = self.tokens.clone().into_iter();
        self.tokens = tokens.filter(|&(token, _)| !revoked.contains(&Author::granted(token))).collect();
    }

    pub fn is_revoked(&self, peer: PeerId) -> bool {
        self.revoked.contains(&peer)
    }

    pub fn revoked(&self) -> impl ExactSizeIterator<Item = PeerId> {
        self.revoked.iter().copied()
    }

    /// Members may have this id, and higher ones.
    pub fn next_peer(&self) -> u32 {
        self.next_peer
    }

    pub(crate) fn note_removed(&mut self, peer: PeerId) {
        self.next_peer = self.next_peer.max(peer.0.saturating_add(1));
    }

    /// After a `recover`, or a blackout that may have been a restore. Lost entries may have spent any of them.
    pub fn void_invitations(&mut self) {
        self.invitations.clear();
    }

    pub fn invitation(&self, ticket: Fingerprint, now: u64) -> Option<&Invitation> {
        self.invitations.get(&ticket).filter(|invitation| now < invitation.expires)
    }

    pub fn check(&self, change: &AccessChange) -> Result<(), Refusal> {
        let role_of = |wanted: &str| self.tokens().find(|&(name, _)| name == wanted).map(|(_, role)| role);
        let refusal = match change {
            AccessChange::Grant { name, .. } if name == ROOT_TOKEN || role_of(name).is_some() => {
                Some(Refusal::NameTaken)
            }
            AccessChange::Grant { .. } => (self.tokens.len() >= MAX_TOKENS).then_some(Refusal::TooMany),
            AccessChange::RevokeToken { name } if role_of(name).is_none() => Some(Refusal::Outdated),
            AccessChange::RevokeToken { name } => {
                let mut others = self.tokens().filter(|(other, _)| other != name);
                (!others.any(|(_, role)| role == Role::Admin)).then_some(Refusal::LastAdministrator)
            }
            AccessChange::RevokePeer(_) => None,
            AccessChange::Invite { peers, .. }
                if peers.start < self.next_peer || self.revoked().any(|peer| peers.contains(&peer.0)) =>
            {
                Some(Refusal::NameTaken)
            }
            AccessChange::Invite { invitation, now, .. } => {
                let open =
                    || self.invitations.values().filter(|open| *now < open.expires).chain([invitation]);
                let bytes: usize = open().map(|open| open.sealed.len()).sum();
                (bytes > MAX_SEALED_BYTES || open().count() > MAX_INVITATIONS).then_some(Refusal::TooMany)
            }
            AccessChange::Redeem { ticket, now } => {
                self.invitation(*ticket, *now).is_none().then_some(Refusal::Outdated)
            }
        };
        refusal.map_or(Ok(()), Err)
    }

    pub(crate) fn apply(&mut self, change: &AccessChange) {
        match change.clone() {
            AccessChange::Grant { name, role, token, verifier } => {
                drop(self.tokens.insert(token, (name, role, verifier)))
            }
            AccessChange::RevokeToken { name } => {
                self.root_revoked |= name == ROOT_TOKEN;
                self.tokens =
                    self.tokens.clone().into_iter().filter(|(_, (other, ..))| *other != name).collect();
            }
            AccessChange::RevokePeer(peer) => drop(self.revoked.insert(peer)),
            AccessChange::Invite { ticket, invitation, now, peers } => {
                self.next_peer = self.next_peer.max(peers.end);
                let open = self.invitations.clone().into_iter().filter(|(_, open)| now < open.expires);
                self.invitations = open.chain([(ticket, invitation)]).collect();
            }
            AccessChange::Redeem { ticket, .. } => drop(self.invitations.remove(&ticket)),
        }
    }
}
