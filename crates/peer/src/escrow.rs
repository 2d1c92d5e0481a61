//! Keys for files that a peer must read again after a restart, and that the thief of its switch must not read.
//!
//! The key is never stored. The file has an [`Escrow`]: the key under a mask for each of a few other peers, its keepers. A
//! keeper derives that mask from its own private key, the id of whoever asks, and a salt. So a keeper stores nothing and
//! never learns the key, no other peer can get the mask, and a revoked peer is not answered. Any one keeper is enough.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::{PeerId, Request};
use ring::hmac;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Peer;

const KEEPERS: usize = 5;
/// The first to answer become the keepers.
const ASKED: usize = 10;
const PATIENCE: Duration = Duration::from_secs(2);

type Key = [u8; 32];

/// It is stored, so its shape and the derivation of its masks must not change.
#[derive(Clone, Serialize, Deserialize)]
pub struct Escrow {
    salt: Key,
    masked: Vec<(PeerId, Key)>,
}

impl Escrow {
    pub fn keepers(&self) -> usize {
        self.masked.len()
    }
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

impl Peer {
    pub(crate) fn serve_escrows(&self) {
        let secret = self.0.config.credentials.as_ref().map(|credentials| credentials.key.clone());
        self.0.net.serve(move |asker, Mask { salt }| {
            std::future::ready(secret.as_deref().map(|secret| mask(secret, asker, salt)))
        });
    }

    /// A new key, and what to store in its place. `None` if no peer answers. The keepers are in other failure domains
    /// than this peer, unless its cell has only one.
    pub async fn key_in_escrow(&self) -> Option<(Key, Escrow)> {
        let (key, salt, view) = (self.0.host.random_key(), self.0.host.random_key(), self.0.catalog.view());
        let is_elsewhere = |domain: &str| domain != self.0.config.domain;
        let is_one_domain = !view.peers_of(view.cell()).any(|it| is_elsewhere(&it.domain));
        let others =
            view.peers_of(view.cell()).filter(|it| it.up && (is_one_domain || is_elsewhere(&it.domain)));
        let asked = others.map(|peer| peer.id).filter(|&id| id != self.id()).take(ASKED);
        let asked = FuturesUnordered::from_iter(asked.map(|keeper| self.apply_mask(keeper, salt, key)));
        let masked: Vec<_> = asked.filter_map(std::future::ready).take(KEEPERS).collect().await;
        (!masked.is_empty()).then_some((key, Escrow { salt, masked }))
    }

    /// `None` if no keeper answers. Whoever uses the key must notice a wrong one, which a keeper gives once it has a new
    /// private key.
    pub async fn key_from(&self, escrow: &Escrow, is_right: impl Fn(&Key) -> bool) -> Option<Key> {
        let asked =
            escrow.masked.iter().map(|&(keeper, masked)| self.apply_mask(keeper, escrow.salt, masked));
        let mut asked = FuturesUnordered::from_iter(asked);
        loop {
            if let Some((_, key)) = asked.next().await?.filter(|(_, key)| is_right(key)) {
                return Some(key);
            }
        }
    }

    /// How many of its keepers give the right key now.
    pub async fn keepers_of(&self, escrow: &Escrow, is_right: impl Fn(&Key) -> bool) -> usize {
        let asked =
            escrow.masked.iter().map(|&(keeper, masked)| self.apply_mask(keeper, escrow.salt, masked));
        futures::future::join_all(asked).await.iter().flatten().filter(|(_, key)| is_right(key)).count()
    }

    async fn apply_mask(&self, keeper: PeerId, salt: Key, key: Key) -> Option<(PeerId, Key)> {
        let mask = timeout(PATIENCE, self.0.net.call(keeper, Mask { salt })).await.ok()?.ok()??;
        Some((keeper, xor(key, mask)))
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
