//! A revocation outlasts the log that had it.
//!
//! A peer that has seen one signs for it, and five signatures are a *proof*. Every peer keeps the proofs, and a revocation is answered
//! only once most arbiters have its proof, so a `recover` meets one of them. A single holder is enough, however late it comes, and a
//! stolen peer can make none up. A peer signs only for what it has seen revoked, so a thief cannot crowd proofs out with others either.
//!
//! - `proofs` are those that this peer holds.
//! - `tend` fetches those that it lacks, and repeats what the catalog has forgotten.
//!
//! Left out: a floor below 5, under which there are no proofs and one peer's word is taken after a `recover`.

mod proofs;
mod tend;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use consensus::Link;
use futures::future::join_all;
use futures::{StreamExt, stream};
use host::Priority;
use layout::Snapshot;
use layout::log::LOSSES;
use net::{PeerId, Request, Signature, timing};
use parking_lot::Mutex;
use records::{Access, AccessChange, Author, Panel, Role, View};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

pub use self::proofs::Revoked;
use self::proofs::{Proof, Proofs, SIGNERS};
use crate::CatalogError;
use crate::feed::Feed;
use crate::propose::Outbox;
use crate::tokens::TokenFile;
use crate::views::Views;

/// So many can still sign after four losses.
pub(crate) const WITNESSES: usize = SIGNERS + LOSSES;
const MOST_AT_ONCE: usize = 256;
const MOST_ATTEMPTS: usize = 3;
const NEXT_ATTEMPT: Duration = Duration::from_millis(250);

/// Asks for the signatures that a peer has or can give, once its view has reached `seen`.
#[derive(Clone, Serialize, Deserialize)]
struct Attest {
    wanted: BTreeSet<Revoked>,
    seen: Snapshot,
}

impl Request for Attest {
    type Reply = Vec<Proof>;
    const NAME: &'static str = "catalog.attest";
}

#[derive(Clone, Serialize, Deserialize)]
struct KeepProof(Arc<Proof>);

impl Request for KeepProof {
    type Reply = ();
    const NAME: &'static str = "catalog.keep_proof";
}

pub(crate) struct Revocations {
    link: Arc<Link>,
    views: Arc<Views>,
    feed: Arc<Feed>,
    outbox: Arc<Outbox>,
    tokens: Arc<TokenFile>,
    proofs: Arc<Mutex<Proofs>>,
    saving: Arc<tokio::sync::Mutex<()>>,
    has_new_proof: Notify,
}

pub(crate) fn needs_proofs(view: &View) -> bool {
    view.gate().floor >= format::V5
}

impl Revocations {
    pub async fn open(
        link: Arc<Link>,
        views: Arc<Views>,
        feed: Arc<Feed>,
        outbox: Arc<Outbox>,
        tokens: Arc<TokenFile>,
    ) -> Revocations {
        let disk = link.host.disk().clone();
        let proofs = Arc::new(Mutex::new(link.host.blocking(move || Proofs::load(&*disk)).await));
        let (saving, has_new_proof) = Default::default();
        Revocations { link, views, feed, outbox, tokens, proofs, saving, has_new_proof }
    }

    pub fn start(self: &Arc<Self>) {
        self.link.serve(self, Revocations::attest);
        self.link.serve(self, Revocations::keep_proof);
        self.link.spawn(self.clone().tend());
    }

    fn proof_of(&self, revoked: Revoked) -> Option<Arc<Proof>> {
        let proof = self.proofs.lock().get(revoked).cloned();
        proof.filter(|it| it.is_enough(&self.link.net.revoked()))
    }

    pub fn is_proven(&self, revoked: Revoked) -> bool {
        self.proof_of(revoked).is_some()
    }

    /// The change that would revoke `token` again, if `access` has it and can spare it.
    fn repetition(access: &Access, token: Author) -> Option<AccessChange> {
        let change = AccessChange::RevokeToken { name: access.name_of_author(token)?.into() };
        access.check(&change).is_ok().then_some(change)
    }

    /// The same if it is proven. A backup may have none of the later administrators. Until the cluster has another it then keeps
    /// the founding token, or else all its administrators, since nobody knows which of their tokens the operator still has.
    pub fn due_repetition(&self, access: &Access, token: Author) -> Option<AccessChange> {
        let is_proven = |token| self.is_proven(Revoked::Token(token));
        let stays = |other| {
            access.role_of(other) == Some(Role::Admin) && (other == Author::Root || !is_proven(other))
        };
        let is_spare = || {
            access.role_of(token) != Some(Role::Admin)
                || access.authors().any(|other| other != token && stays(other))
        };
        (is_proven(token) && is_spare()).then(|| Self::repetition(access, token))?
    }

    /// Whether the leader may take this revocation from a peer that shows no token.
    pub fn may_repeat(&self, view: &View, change: &AccessChange) -> bool {
        let (follows_recover, incarnation) = (view.phase().follows_recover(), self.link.net.incarnation());
        match *change {
            AccessChange::RevokePeer(_) | AccessChange::RevokeToken { .. } if !needs_proofs(view) => {
                follows_recover
            }
            AccessChange::RevokePeer(peer) => {
                follows_recover && self.is_proven(Revoked::Peer(peer, incarnation))
            }
            AccessChange::RevokeToken { ref name } => {
                let token = view.access().author_named(name);
                token.and_then(|token| self.due_repetition(view.access(), token)).is_some()
            }
            _ => false,
        }
    }

    /// What this peer has seen revoked itself.
    fn witnessed(&self) -> BTreeSet<Revoked> {
        let peers =
            self.link.net.revoked().into_iter().map(|it| Revoked::Peer(it, self.link.net.incarnation()));
        peers.chain(self.tokens.revoked().into_iter().map(Revoked::Token)).collect()
    }

    async fn attest(self: Arc<Self>, _: PeerId, Attest { wanted, seen }: Attest) -> Option<Vec<Proof>> {
        if self.views.view().snapshot() < seen {
            self.link.within(timing::ANSWER, Box::pin(self.feed.catch_up(seen, None))).await.ok()?;
        }
        let (witnessed, cluster, this) = (self.witnessed(), self.link.roster()?.cluster, self.clone());
        let attest = move |revoked: Revoked| {
            let mut signatures = this.proof_of(revoked).map_or_else(Vec::new, |it| it.signatures.clone());
            if signatures.is_empty() && witnessed.contains(&revoked) {
                signatures.extend(this.link.net.sign(&revoked.statement(cluster)));
            }
            (!signatures.is_empty()).then_some(Proof { revoked, signatures })
        };
        Some(
            self.link
                .host
                .compute(Priority::Urgent, move || wanted.into_iter().filter_map(attest).collect())
                .await,
        )
    }

    /// Adds the signatures of `offer` that `gathered` needs. `None` if one is forged.
    async fn add(&self, mut gathered: Proof, offer: Vec<Signature>) -> Option<Proof> {
        let statement = gathered.revoked.statement(self.link.roster()?.cluster);
        let (net, stolen) = (self.link.net.clone(), self.link.net.revoked());
        let check = move || {
            for signature in offer.into_iter().filter(|it| !stolen.contains(&it.signer)) {
                if !gathered.is_enough(&stolen)
                    && gathered.signatures.iter().all(|it| it.signer != signature.signer)
                {
                    gathered.signatures.push(Some(signature).filter(|it| net.is_genuine(it, &statement))?);
                }
            }
            Some(gathered)
        };
        self.link.host.compute(Priority::Urgent, check).await
    }

    /// Says whether `gathered` was enough.
    fn hold(&self, gathered: &Proof) -> bool {
        let is_enough = gathered.is_enough(&self.link.net.revoked());
        if is_enough && !self.is_proven(gathered.revoked) {
            self.proofs.lock().insert(gathered.clone());
            self.has_new_proof.notify_one();
        }
        is_enough
    }

    /// A peer with a full disk holds its proofs in memory, and `tend` tries again.
    async fn save(&self) {
        let (alone, proofs) = (self.saving.clone().lock_owned().await, self.proofs.clone());
        if !proofs.lock().is_saved() {
            let disk = self.link.host.disk().clone();
            // The lock goes with the work, which runs to its end even if the caller hangs up.
            let save = move || Proofs::save(&proofs, &*disk).inspect(|()| drop(alone));
            if let Err(error) = self.link.host.blocking(save).await {
                tracing::warn!(%error, "cannot save a revocation");
            }
        }
    }

    async fn keep_proof(self: Arc<Self>, _: PeerId, KeepProof(offer): KeepProof) -> Option<()> {
        let Proof { revoked, signatures } = Arc::unwrap_or_clone(offer);
        if !self.is_proven(revoked) {
            self.hold(&self.add(Proof { revoked, signatures: Vec::new() }, signatures).await?)
                .then_some(())?;
        }
        self.save().await;
        Some(())
    }

    /// The replies of those of `peers` that answer in time.
    fn ask(
        &self,
        peers: BTreeSet<PeerId>,
        request: Attest,
    ) -> impl stream::Stream<Item = Vec<Proof>> + Unpin {
        let ask = move |peer| {
            let call = self.link.within(timing::SYNCED_ANSWER, self.link.call(peer, request.clone()));
            async { call.await.ok()? }
        };
        Box::pin(stream::iter(peers).map(ask).buffer_unordered(MOST_AT_ONCE).filter_map(std::future::ready))
    }

    /// Asks `peers` until it has all the `wanted` proofs, or `enough` have answered. Returns how many have.
    async fn gather(
        &self,
        mut wanted: BTreeSet<Revoked>,
        seen: Snapshot,
        peers: BTreeSet<PeerId>,
        enough: usize,
    ) -> usize {
        wanted.retain(|&it| !self.is_proven(it));
        let unsigned = |&revoked| (revoked, Proof { revoked, signatures: Vec::new() });
        let (mut missing, mut answers) = (BTreeMap::from_iter(wanted.iter().map(unsigned)), 0);
        let mut replies = self.ask(peers, Attest { wanted, seen }).take(enough);
        while !missing.is_empty()
            && let Some(reply) = replies.next().await
        {
            answers += 1;
            for (revoked, offer) in
                BTreeMap::from_iter(reply.into_iter().map(|it| (it.revoked, it.signatures)))
            {
                let Some(gathered) = missing.get_mut(&revoked) else { continue };
                let Some(more) = self.add(gathered.clone(), offer).await else { break };
                *gathered = more;
                if self.hold(gathered) {
                    missing.remove(&revoked);
                }
            }
        }
        answers
    }

    /// Those of the tokens of `access` that the first `enough` of `peers`, or this one, can prove to be revoked.
    pub async fn among(&self, access: &Access, peers: BTreeSet<PeerId>, enough: usize) -> BTreeSet<Author> {
        self.gather(access.authors().map(Revoked::Token).collect(), Snapshot(0), peers, enough).await;
        access.authors().filter(|&token| self.is_proven(Revoked::Token(token))).collect()
    }

    /// This peer and the next of its cell, those that are up first.
    fn neighbours(&self, view: &View) -> BTreeSet<PeerId> {
        let mut fellows = Vec::from_iter(view.peers_of(view.cell()));
        fellows.sort_by_key(|it| (!it.up, it.id.0.wrapping_sub(self.link.me().0)));
        fellows.into_iter().take(WITNESSES + LOSSES).map(|it| it.id).collect()
    }

    fn witnesses(&self, view: &View) -> BTreeSet<PeerId> {
        self.neighbours(view).into_iter().chain(self.link.voters_by_health()).collect()
    }

    /// Comes before the revocation of a token. A peer that got its grant and its revocation in one piece of news could not sign.
    pub async fn call_witnesses(&self) -> Result<(), CatalogError> {
        let view = self.views.view();
        if !needs_proofs(&view) {
            return Ok(());
        }
        let catch_up = Attest { wanted: BTreeSet::new(), seen: view.snapshot() };
        let answers = self.ask(self.witnesses(&view), catch_up).take(WITNESSES).count().await;
        (answers >= SIGNERS).then_some(()).ok_or(CatalogError::NoQuorum)
    }

    /// Says whether most of `peers` have taken it. Once they have, it waits only for those of the rest that are not frozen.
    async fn hand_out(&self, proof: Arc<Proof>, peers: Vec<PeerId>) -> bool {
        let (request, holders, half) = (&KeepProof(proof), &watch::Sender::new(0), peers.len() / 2);
        let hand = |peer| async move {
            let is_spared = async {
                _ = holders.subscribe().wait_for(|&holders| holders > half).await;
                self.link.stays_stalled(peer).await;
            };
            tokio::select! {
                biased;
                reply = self.link.within(timing::SYNCED_ANSWER, self.link.call(peer, request.clone())) => {
                    holders.send_modify(|holders| *holders += usize::from(reply == Ok(Some(()))));
                }
                () = is_spared => {}
            }
        };
        join_all(Vec::from_iter(peers.into_iter().map(hand))).await;
        *holders.borrow() > half
    }

    /// Returns once most arbiters have the proof of a revocation that this peer's view has.
    pub async fn make_lasting(&self, revoked: Revoked) -> Result<(), CatalogError> {
        if !needs_proofs(&self.views.view()) {
            return Ok(());
        }
        for _ in 0..MOST_ATTEMPTS {
            let view = self.views.view();
            self.gather([revoked].into(), view.snapshot(), self.witnesses(&view), usize::MAX).await;
            let arbiters = Vec::from_iter(Panel::wanted(view.common()).0.into_iter().map(|it| it.id));
            if let Some(proof) = self.proof_of(revoked)
                && self.hand_out(proof, arbiters).await
            {
                return Ok(());
            }
            tokio::time::sleep(NEXT_ATTEMPT).await;
        }
        Err(CatalogError::NoQuorum)
    }
}
