//! Who may do what: clients' tokens, invitations for new peers, and cutting off a stolen one.
//!
//! A peer knows only the fingerprints of secrets, so stealing it yields no token. Tokens are checked against this
//! peer's view: that may lag, so a statement checks again once it has a fresh one, and an append's commit names its
//! token for the catalog to check. Until a peer has a view it goes by the tokens on its disk, and with none there it
//! lets nobody in.
//!
//! The catalog's leader checks an administrator's token once more, since this peer may be stolen: see `guard`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use catalog::{
    Access, AccessChange, Author, Command, Fingerprint, Invitation, Outcome, Refusal, Revoked, Role,
    Verifier, View, Warrant,
};
use host::{Disk, Host, Priority};
use layout::Snapshot;
use net::PeerId;
use ring::digest::{SHA256, digest};
use tokio::time::timeout;

use crate::scram::Secret;
use crate::{Error, Peer, scram};

const TOKEN_PREFIX: &str = "sc_";
const MAX_NAME_BYTES: usize = 64;
/// How long an unknown secret may wait for a view that knows it.
const CATCH_UP: Duration = Duration::from_secs(3);
/// How long a witness may be silent before another is asked.
const WITNESS_GRACE: Duration = Duration::from_millis(250);
/// So many peers that start together make the seeds slower by that much again.
const CROWD: u32 = 256;
pub(crate) const REVOKED_FILE: &str = "revoked-v1";
const MAX_REVOKED_BYTES: u64 = 4 << 20;

pub fn fingerprint(secret: &str) -> Fingerprint {
    Fingerprint(digest(&SHA256, secret.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes"))
}

pub(crate) fn digest_of_root(config: &crate::Config) -> [u8; 16] {
    let Verifier { stored_key, server_key } = config.root_verifier;
    let whole = digest(&SHA256, [config.root_token.0, stored_key, server_key].as_flattened());
    std::array::from_fn(|byte| whole.as_ref()[byte])
}

/// For the peers' files. The founder may choose a long token, and to SCRAM the plain fingerprint of that is as good as the token.
pub fn root_fingerprint(token: &str) -> Fingerprint {
    if token.len() > scram::BLOCK_BYTES { fingerprint(&format!("long:{token}")) } else { fingerprint(token) }
}

/// A client's token and what it allowed when it was checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permit {
    pub(crate) token: Fingerprint,
    role: Role,
    secret: Secret,
    /// See [`crate::arrival`].
    pub(crate) arrived_by: Option<tokio::time::Instant>,
}

impl Permit {
    pub fn require(self, needed: Role) -> Result<(), Error> {
        if self.role == needed || self.role == Role::Admin { Ok(()) } else { Err(Error::Forbidden) }
    }

    pub(crate) fn tag(self) -> flow::TokenTag {
        flow::TokenTag(u16::from_le_bytes([self.token.0[0], self.token.0[1]]).max(1))
    }

    pub(crate) fn asked_at(self, at: Snapshot) -> Asked {
        Asked { at, secret: self.secret }
    }
}

/// By whom, and as of when, a change of the catalog was asked for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asked {
    /// The latest snapshot when the request arrived, or the earlier one that the request names.
    pub at: Snapshot,
    pub secret: Secret,
}

impl Peer {
    pub async fn authorize(&self, token: &str) -> Result<Permit, Error> {
        let (print, secret) = (self.fingerprint_of(token), Secret::of(token));
        match self.permit(print, secret) {
            // It may have been made a moment ago, or this peer may just have started.
            Err(error) if token.starts_with(TOKEN_PREFIX) || matches!(error, Error::NoQuorum) => {
                self.catch_up().await.and_then(|_| self.permit(print, secret))
            }
            known => known,
        }
    }

    fn fingerprint_of(&self, token: &str) -> Fingerprint {
        Some(root_fingerprint(token))
            .filter(|&print| print == self.0.config.root_token)
            .unwrap_or_else(|| fingerprint(token))
    }

    /// Of the founding token too, whether or not it is revoked.
    pub(crate) fn verifiers(&self, access: &Access) -> impl Iterator<Item = (Fingerprint, Verifier)> {
        std::iter::once((self.0.config.root_token, self.0.config.root_verifier)).chain(access.verifiers())
    }

    pub(crate) async fn warrant_for(&self, asked: Asked) -> Warrant {
        self.0.host.compute(Priority::Urgent, move || asked.secret.warrant()).await
    }

    /// Like [`Self::authorize`], for a SCRAM proof over `transcript`. Also gives this peer's own signature.
    pub async fn authorize_proof(
        &self,
        transcript: &str,
        proof: scram::Key,
    ) -> Result<(Permit, scram::Key), Error> {
        match self.try_proof(transcript.into(), proof).await {
            Err(_) => _ = self.catch_up().await?,
            known => return known,
        }
        self.try_proof(transcript.into(), proof).await
    }

    /// On the compute pool, since there may be thousands of tokens.
    async fn try_proof(&self, transcript: String, proof: scram::Key) -> Result<(Permit, scram::Key), Error> {
        let access = self.0.catalog.tokens().ok_or(Error::NoQuorum)?;
        let peer = self.clone();
        let find = move || {
            let check = |(token, verifier)| Some((token, scram::check(&verifier, &transcript, &proof)?));
            peer.verifiers(&access).find_map(check)
        };
        let (token, (secret, signature)) =
            self.0.host.compute(Priority::Normal, find).await.ok_or(Error::Unauthorized)?;
        Ok((self.permit(token, secret)?, signature))
    }

    /// Succeeds for an administrator, also while the catalog is down. This peer's own list may then be old or
    /// missing, so the best log that can be reached decides.
    pub(crate) async fn authorize_recovery(&self, token: &str) -> Result<Author, Error> {
        let access = match self.catch_up().await {
            Ok(_) => self.0.catalog.view().access().clone(),
            Err(_) => self.0.catalog.tokens_after_recovery().await?,
        };
        let print = self.fingerprint_of(token);
        self.permit_by(&access, print, Secret::of(token))?.require(Role::Admin)?;
        Ok(Author::of(print, self.0.config.root_token))
    }

    /// Checks the token again, for work that has brought the view up to date since it was let in.
    pub fn confirm(&self, permit: Permit) -> Result<(), Error> {
        self.permit(permit.token, permit.secret).map(drop)
    }

    fn permit(&self, token: Fingerprint, secret: Secret) -> Result<Permit, Error> {
        self.permit_by(&self.0.catalog.tokens().ok_or(Error::NoQuorum)?, token, secret)
    }

    fn permit_by(&self, access: &Access, token: Fingerprint, secret: Secret) -> Result<Permit, Error> {
        let role = self.role_in(access, token).ok_or(Error::Unauthorized)?;
        Ok(Permit { token, role, secret, arrived_by: None })
    }

    pub(crate) fn role_in(&self, access: &Access, token: Fingerprint) -> Option<Role> {
        let root = self.0.config.root_token;
        access.role(token, root).filter(|_| !self.0.catalog.knows_revoked(access, Author::of(token, root)))
    }

    /// Succeeds for one who is an administrator in a view that has every revocation answered so far.
    pub async fn administer(&self, permit: Permit) -> Result<(), Error> {
        self.latest_for_administrator(permit).await.map(drop)
    }

    /// Like [`Self::administer`], and gives what [`Self::change`] needs.
    pub(crate) async fn begin_change(&self, permit: Permit) -> Result<Asked, Error> {
        let latest = self.latest_for_administrator(permit).await?;
        Ok(permit.asked_at(self.date_of(permit, latest).await))
    }

    pub(crate) async fn latest_for_administrator(&self, permit: Permit) -> Result<Snapshot, Error> {
        permit.require(Role::Admin)?;
        let latest = self.catch_up().await?;
        self.confirm(permit).map(|()| latest)
    }

    /// Checks the token again, in a view that has every revocation answered so far.
    pub async fn confirm_afresh(&self, permit: Permit) -> Result<(), Error> {
        self.catch_up().await?;
        self.confirm(permit)
    }

    /// Gives the snapshot that the voters told. The view may be later.
    async fn catch_up(&self) -> Result<Snapshot, Error> {
        let catching_up = async {
            let latest = self.0.catalog.latest().await?;
            self.0.catalog.view_at(latest, None).await.map(|_| latest)
        };
        Ok(timeout(CATCH_UP, catching_up).await.map_err(|_| Error::NoQuorum)??)
    }

    /// By name.
    pub async fn tokens(&self, permit: Permit) -> Result<Vec<(String, Role)>, Error> {
        self.administer(permit).await?;
        let view = self.0.catalog.view();
        let mut tokens: Vec<_> = view.access().tokens().map(|(name, role)| (name.to_owned(), role)).collect();
        tokens.sort_by(|a, b| a.0.cmp(&b.0));
        Ok(tokens)
    }

    /// The token is given this once, and kept nowhere.
    pub async fn create_token(&self, permit: Permit, name: String, role: Role) -> Result<String, Error> {
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte));
        if !plain || !(1..=MAX_NAME_BYTES).contains(&name.len()) {
            return Err(Error::BadRequest(format!(
                "name the token with 1 to {MAX_NAME_BYTES} letters, digits or -_.@"
            )));
        }
        let random = || self.0.host.random();
        let token = format!("{TOKEN_PREFIX}{:016x}{:016x}{:016x}", random(), random(), random());
        let grant =
            AccessChange::Grant { name, role, token: fingerprint(&token), verifier: scram::verifier(&token) };
        self.change_access(permit, grant).await?;
        Ok(token)
    }

    pub async fn revoke_token(&self, permit: Permit, name: String) -> Result<(), Error> {
        let (asked, catalog) = (self.begin_change(permit).await?, &self.0.catalog);
        let token = catalog.view().access().author_named(&name);
        catalog.call_witnesses().await?;
        self.change_access_as(asked, AccessChange::RevokeToken { name }).await?;
        if let Some(token) = token {
            catalog.make_lasting(Revoked::Token(token)).await?;
        }
        Ok(())
    }

    /// Every peer hangs up on it for good, and its fragments are rebuilt elsewhere as if it had died.
    ///
    /// An id that the catalog does not list is most likely a slip, which would leave the stolen peer in. It is taken
    /// only if the caller says that it is `unlisted`: removed already, or invited and yet to join.
    pub async fn revoke_peer(&self, permit: Permit, peer: PeerId, unlisted: bool) -> Result<(), Error> {
        if peer == self.0.net.me() {
            return Err(Error::BadRequest("a peer cannot revoke itself; ask another".into()));
        }
        self.administer(permit).await?;
        let view = self.0.catalog.view();
        if !unlisted && view.peer(peer).is_none() && !view.access().is_revoked(peer) {
            return Err(Error::BadRequest(format!(
                "there is no peer {peer}; check the id, or revoke it as unlisted if it was removed or has yet to join"
            )));
        }
        self.change_access(permit, AccessChange::RevokePeer(peer)).await?;
        let view = self.0.catalog.view();
        let others = Vec::from_iter(view.peers().map(|it| it.id).filter(|&it| !view.access().is_revoked(it)));
        let lasting = self.0.catalog.make_lasting(Revoked::Peer(peer, self.0.net.incarnation()));
        Ok(tokio::join!(biased; lasting, self.0.net.until_all_refuse(peer, &others)).0?)
    }

    /// Keeps `sealed` for the first who shows the ticket with this fingerprint within `lifetime`.
    pub async fn invite(
        &self,
        permit: Permit,
        ticket: Fingerprint,
        sealed: &str,
        lifetime: Duration,
        peers: Range<u32>,
    ) -> Result<(), Error> {
        let now = self.seconds();
        let invitation =
            Invitation { expires: now.saturating_add(lifetime.as_secs()), sealed: sealed.into() };
        self.change_access(permit, AccessChange::Invite { ticket, invitation, now, peers }).await
    }

    /// The first id above those of all members, and of all who were ever invited or removed.
    pub async fn next_peer(&self, permit: Permit) -> Result<u32, Error> {
        self.administer(permit).await?;
        let view = self.0.catalog.view();
        Ok(view.peers().map(|peer| peer.id.0.saturating_add(1)).fold(view.access().next_peer(), u32::max))
    }

    /// A wrong ticket never reaches the catalog's log.
    pub async fn redeem(&self, ticket: &str) -> Result<String, Error> {
        self.catch_up().await?;
        let (ticket, now, view) = (fingerprint(ticket), self.seconds(), self.0.catalog.view());
        let invitation = view.access().invitation(ticket, now).ok_or(Error::Unauthorized)?;
        match self.0.catalog.propose(Command::Access(AccessChange::Redeem { ticket, now })).await? {
            (_, Outcome::Done) => Ok(invitation.sealed.to_string()),
            _ => Err(Error::Unauthorized),
        }
    }

    fn seconds(&self) -> u64 {
        self.0.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
    }

    async fn change_access(&self, permit: Permit, change: AccessChange) -> Result<(), Error> {
        self.change_access_as(self.begin_change(permit).await?, change).await
    }

    async fn change_access_as(&self, asked: Asked, change: AccessChange) -> Result<(), Error> {
        match self.change(asked, Command::Access(change)).await? {
            (_, Outcome::Refused(Refusal::Outdated)) => {
                Err(Error::BadRequest("there is no such token".into()))
            }
            (_, Outcome::Refused(refusal)) => {
                Err(Error::BadRequest(format!("nothing was changed: {refusal}")))
            }
            (snapshot, _) => Ok(self.0.catalog.view_at(snapshot, None).await.map(drop)?),
        }
    }

    /// The witnesses are the next peers of its cell, each on another machine if there are enough. Until it has a view they are its
    /// seeds and the voters on its disk.
    pub(crate) fn start_asking_witnesses(&self) {
        let peer = self.clone();
        let known = move || {
            let (view, me) = (peer.0.catalog.view(), &peer.0.config);
            let mut fellows = Vec::from_iter(view.peers_of(view.cell()));
            fellows.sort_by_key(|it| (!it.up, it.domain == me.domain, it.id.0.wrapping_sub(me.id.0)));
            let mut others = Vec::from_iter(me.seeds.iter().map(|&(seed, _)| seed));
            others.extend(peer.0.catalog.voters());
            let own = me.id.0 as usize % others.len().max(1);
            others.rotate_left(own);
            let crowds = if fellows.is_empty() { me.settings.catalog.expected_peers / CROWD } else { 0 };
            let machines = fellows.iter().map(|it| (it.id, it.domain.as_str()));
            (machine_by_machine(machines).chain(others).collect(), WITNESS_GRACE * (crowds + 1))
        };
        tokio::spawn(host::vital(self.0.net.clone().keep_asking_witnesses(known)));
    }

    /// As far as this peer has heard.
    pub fn revoked_peers(&self) -> BTreeSet<PeerId> {
        self.0.net.revoked()
    }

    /// Notes revoked peers on disk, so that a restart opens no door before the view is back. `known` is what the disk has.
    pub(crate) async fn keep_revocations(self, mut known: BTreeSet<PeerId>) {
        let mut views = self.0.catalog.watch();
        loop {
            let is_news = |view: &View| view.access().revoked().any(|peer| !known.contains(&peer));
            let Ok(view) = views.wait_for(|view| is_news(view)).await.map(|view| view.clone()) else {
                return;
            };
            known.extend(view.access().revoked());
            let (disk, revoked) = (self.0.host.disk().clone(), Vec::from_iter(known.iter().copied()));
            if let Err(error) = self.0.host.blocking(move || write_revoked(&*disk, &revoked)).await {
                tracing::warn!(%error, "cannot note the revoked peers");
            }
        }
    }
}

/// Each id is followed by its complement, so that a damaged file shuts no innocent peer out.
fn write_revoked(disk: &dyn Disk, revoked: &[PeerId]) -> io::Result<()> {
    let bytes: Vec<u8> =
        revoked.iter().flat_map(|peer| [peer.0, !peer.0]).flat_map(u32::to_le_bytes).collect();
    let file = disk.create("revoked.draft")?;
    file.write_at(&bytes, 0)?;
    file.sync()?;
    disk.rename("revoked.draft", REVOKED_FILE)?;
    disk.sync_dir("")
}

pub(crate) async fn read_revoked(host: &Host) -> BTreeSet<PeerId> {
    let disk = host.disk().clone();
    let read = move || {
        let file = disk.open(REVOKED_FILE)?;
        let mut bytes = vec![0; file.len()?.min(MAX_REVOKED_BYTES) as usize];
        file.read_at(&mut bytes, 0).map(|()| bytes)
    };
    let bytes = host.blocking(read).await.unwrap_or_default();
    let pairs = bytes.as_chunks().0.iter().map(|&pair| u64::from_le_bytes(pair));
    pairs.filter(|&pair| pair as u32 == !(pair >> 32) as u32).map(|pair| PeerId(pair as u32)).collect()
}

/// The first peer of each machine, then the second of each, and so on. An invited machine's ids are next to each other, and
/// if it is stolen, its peers must not be all the witnesses that somebody asks.
fn machine_by_machine<'a>(peers: impl Iterator<Item = (PeerId, &'a str)>) -> impl Iterator<Item = PeerId> {
    let mut turns = BTreeMap::new();
    let with_turn =
        |(peer, machine)| (*turns.entry(machine).and_modify(|turn| *turn += 1).or_insert(0), peer);
    let mut peers = Vec::from_iter(peers.map(with_turn));
    peers.sort_by_key(|&(turn, _)| turn);
    peers.into_iter().map(|(_, peer)| peer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_machine_gives_a_second_witness_before_every_other_has_given_one() {
        let peers = (0..).map(PeerId).zip(["stolen", "stolen", "stolen", "a", "a", "b", "c"]);
        assert_eq!(Vec::from_iter(machine_by_machine(peers).map(|peer| peer.0)), [0, 3, 5, 6, 1, 4, 2]);
    }
}
