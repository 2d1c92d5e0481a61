//! Keys for files that a peer must read again after a restart, and that the thief of its switch must not read.
//!
//! The key is never stored. The file has an [`Escrow`]: the key under a mask for each of a few other peers, its keepers. A
//! keeper derives that mask from its own private key and the id of whoever asks, who then salts it. So a keeper stores nothing and
//! never learns the key, and a revoked peer is not answered. Any one keeper is enough. No other peer gets the mask, but for the
//! `heirs` of a keeper that leaves.

mod heirs;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{FailureZone, View};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use net::{PeerId, Request};
use ring::hmac;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Peer;

/// With fewer, four losses could take the key.
const KEEPERS: usize = layout::PARITY + 1;
const MOST_KEEPERS: usize = 2 * KEEPERS;
/// The first to answer become the keepers.
const ASKED: usize = 10;
const PATIENCE: Duration = Duration::from_secs(2);

type Key = [u8; 32];

/// With this salt, a keeper has one mask for all of a peer's escrows, which it can hand on without knowing them.
const LASTING: Key = [0; 32];
/// An escrow's salt begins with so many zeros if it has such masks. Otherwise the keepers are sent that salt.
const MARK_BYTES: usize = 12;

/// It is stored, so its shape and the derivation of its masks must not change.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Escrow {
    salt: Key,
    masked: Vec<(PeerId, Key)>,
}

impl Escrow {
    pub fn keepers(&self) -> usize {
        self.masked.len()
    }

    pub fn has_all_keepers(&self) -> bool {
        self.keepers() >= KEEPERS
    }
}

/// What the catalog says of an escrow's keepers. When that changes, the escrow needs a [`Review`].
#[derive(PartialEq)]
pub struct Keepers {
    /// Those that are not leaving, each with its zone.
    staying: BTreeMap<PeerId, Option<FailureZone>>,
    has_zones: bool,
}

impl Keepers {
    /// Whether those that answer would outlast four losses, or that of a zone.
    fn suffice(&self, answers: impl Fn(&PeerId) -> bool) -> bool {
        let zones = Vec::from_iter(self.staying.iter().filter(|it| answers(it.0)).map(|it| it.1));
        zones.len() >= KEEPERS && (!self.has_zones || zones.iter().any(|zone| *zone != zones[0]))
    }
}

pub struct Review {
    /// `None` if it was not known, and no keeper has given it.
    pub key: Option<Key>,
    /// Of the same key.
    pub escrow: Escrow,
    pub is_safe: bool,
    /// How many keepers are neither leaving nor known to have lost their masks.
    pub may_answer: usize,
}

#[derive(Serialize, Deserialize)]
struct Mask {
    salt: Key,
}

impl Request for Mask {
    type Reply = Option<Key>;
    const NAME: &'static str = "escrow mask";
}

fn xor(key: Key, mask: Key) -> Key {
    std::array::from_fn(|at| key[at] ^ mask[at])
}

fn mask(secret: &str, asker: PeerId, salt: Key) -> Key {
    let message = [b"escrow mask", &asker.0.to_le_bytes()[..], &salt].concat();
    let mask = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()), &message);
    mask.as_ref().try_into().expect("it has 256 bits")
}

fn has_lasting_masks(salt: Key) -> bool {
    salt.starts_with(&[0; MARK_BYTES])
}

fn salted(mask: Key, salt: Key) -> Key {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &mask), &salt).as_ref().try_into().expect("it has 256 bits")
}

/// Who may keep this peer's keys, the best first. They are in other failure domains, unless its cell has only one. The zones take turns.
fn candidates(view: &View, owner: PeerId, domain: &str) -> Vec<PeerId> {
    let is_one_domain = view.peers_of(view.cell()).all(|it| it.domain == domain);
    let others = view
        .peers_of(view.cell())
        .filter(|it| it.id != owner && it.up && !it.draining && (is_one_domain || it.domain != domain));
    let mut turns = BTreeMap::<_, usize>::new();
    let mut others =
        Vec::from_iter(others.map(|it| (*turns.entry(&it.zone).and_modify(|n| *n += 1).or_default(), it.id)));
    others.sort();
    others.into_iter().map(|(_, keeper)| keeper).collect()
}

impl Peer {
    pub(crate) fn serve_escrows(&self) {
        self.serve_heirs();
        let secret = self.0.config.credentials.as_ref().map(|credentials| credentials.key.clone());
        self.0.net.serve(move |asker, Mask { salt }| {
            std::future::ready(secret.as_deref().map(|secret| mask(secret, asker, salt)))
        });
    }

    /// A new key, and what to store in its place. `None` if no peer answers.
    pub async fn key_in_escrow(&self) -> Option<(Key, Escrow)> {
        let (key, mut salt) = (self.0.host.random_key(), self.0.host.random_key());
        salt[..MARK_BYTES].fill(0);
        let masked = self.find_keepers(salt, key).await;
        (!masked.is_empty()).then_some((key, Escrow { salt, masked }))
    }

    async fn find_keepers(&self, salt: Key, key: Key) -> Vec<(PeerId, Key)> {
        let others = candidates(&self.0.catalog.view(), self.id(), &self.0.config.domain);
        let asked = others.into_iter().take(ASKED).map(|keeper| self.apply_mask(keeper, salt, key));
        FuturesUnordered::from_iter(asked).filter_map(std::future::ready).take(KEEPERS).collect().await
    }

    /// `None` if no keeper answers, nor any heir. Whoever uses the key must notice a wrong one, which a keeper gives once it
    /// has a new private key.
    pub async fn key_from(&self, escrow: &Escrow, is_right: impl Fn(&Key) -> bool) -> Option<Key> {
        let asked =
            escrow.masked.iter().map(|&(keeper, masked)| self.apply_mask(keeper, escrow.salt, masked));
        let mut asked = FuturesUnordered::from_iter(asked);
        while let Some(answer) = asked.next().await {
            if let Some((_, key)) = answer.filter(|(_, key)| is_right(key)) {
                return Some(key);
            }
        }
        self.key_from_heirs(escrow, is_right).await
    }

    async fn key_from_heirs(&self, escrow: &Escrow, is_right: impl Fn(&Key) -> bool) -> Option<Key> {
        if !has_lasting_masks(escrow.salt) || self.keepers(escrow).staying.len() == escrow.keepers() {
            return None;
        }
        let unmask = |(keeper, mask)| {
            let &(_, masked) = escrow.masked.iter().find(|it| it.0 == keeper)?;
            Some(xor(masked, salted(mask, escrow.salt)))
        };
        self.masks_from_heirs().await.into_iter().filter_map(unmask).find(is_right)
    }

    /// It asks nobody.
    pub fn keepers(&self, escrow: &Escrow) -> Keepers {
        let view = self.0.catalog.view();
        let listed = escrow.masked.iter().filter_map(|&(keeper, _)| view.peer(keeper));
        let zones = BTreeSet::from_iter(view.peers_of(view.cell()).map(|it| &it.zone));
        let staying = listed.filter(|it| !it.draining).map(|it| (it.id, it.zone.clone())).collect();
        Keepers { staying, has_zones: zones.len() > 1 }
    }

    /// Asks all keepers, and finds further ones if those are too few. That takes the key, unless it is `known`, from one of them.
    pub async fn review(
        &self,
        escrow: &Escrow,
        known: Option<Key>,
        is_right: impl Fn(&Key) -> bool,
    ) -> Review {
        let Escrow { salt, masked } = escrow.clone();
        let asked = masked.iter().map(|&(keeper, masked)| self.apply_mask(keeper, salt, masked));
        let answers = join_all(asked).await.into_iter().flatten();
        let (mut right, wrong): (BTreeMap<_, _>, BTreeMap<_, _>) =
            answers.partition(|(_, key)| is_right(key));
        let key = match known.or(right.values().next().copied()) {
            None => self.key_from_heirs(escrow, &is_right).await,
            key => key,
        };
        let before = self.keepers(escrow);
        let mut escrow = escrow.clone();
        if let Some(key) = key.filter(|_| !before.suffice(|it| right.contains_key(it))) {
            let mut found = self.find_keepers(salt, key).await;
            found.retain(|&(keeper, _)| right.insert(keeper, key).is_none());
            escrow.masked.retain(|(keeper, _)| found.iter().all(|it| it.0 != *keeper));
            // A silent keeper may be behind a cut, so it makes way only for those that answer.
            let is_gone = |it: &PeerId| wrong.contains_key(it) || !before.staying.contains_key(it);
            escrow.masked.sort_by_key(|(keeper, _)| (is_gone(keeper), !right.contains_key(keeper)));
            escrow.masked.splice(..0, found);
            escrow.masked.truncate(MOST_KEEPERS);
        }
        let keepers = self.keepers(&escrow);
        let may_answer =
            keepers.staying.keys().filter(|it| right.contains_key(it) || !wrong.contains_key(it)).count();
        Review { key, escrow, is_safe: keepers.suffice(|it| right.contains_key(it)), may_answer }
    }

    async fn apply_mask(&self, keeper: PeerId, salt: Key, key: Key) -> Option<(PeerId, Key)> {
        let is_lasting = has_lasting_masks(salt);
        let request = Mask { salt: if is_lasting { LASTING } else { salt } };
        let mask = timeout(PATIENCE, self.0.net.call(keeper, request)).await.ok()?.ok()??;
        Some((keeper, xor(key, if is_lasting { salted(mask, salt) } else { mask })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mask_belongs_to_one_keeper_one_asker_and_one_salt() {
        let masks = [("a", 1, 0), ("b", 1, 0), ("a", 2, 0), ("a", 1, 1)]
            .map(|(secret, asker, salt)| mask(secret, PeerId(asker), [salt; 32]));
        assert!(!masks[1..].contains(&masks[0]));
        assert_eq!(masks[0][..4], [56, 105, 93, 97], "stored escrows depend on the derivation");
    }

    #[test]
    fn an_escrow_keeps_its_shape() {
        format::shape::check(format::Kind::<Escrow>::first("escrow", 1));
    }

    #[tokio::test]
    async fn any_keeper_gives_the_key_back_and_only_to_its_owner() {
        let (dir, authority) = (tempfile::tempdir().unwrap(), net::identity::Authority::generate().unwrap());
        let mut peers = Vec::new();
        for mut config in crate::append::tests::configs(14, Default::default()) {
            config.credentials = Some(authority.issue(config.id).unwrap());
            let host = host::Host::real(dir.path().join(config.id.to_string()));
            peers.push(Peer::start(config, host).await.unwrap());
        }
        futures::future::join_all(peers.iter().map(|peer| peer.0.catalog.placed())).await;
        let (owner, other) = (&peers[13], &peers[12]);
        let (key, escrow) = owner.key_in_escrow().await.unwrap();
        assert_eq!(escrow.masked.len(), KEEPERS);
        assert!(escrow.masked.iter().all(|&(keeper, masked)| keeper != owner.id() && masked != key));
        for &keeper in &escrow.masked {
            let alone = Escrow { salt: escrow.salt, masked: vec![keeper] };
            assert_eq!(owner.key_from(&alone, |_| true).await, Some(key));
        }
        assert_eq!(other.key_from(&escrow, |it| *it == key).await, None);
    }
}
