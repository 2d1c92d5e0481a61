//! The key of a run's files, which no file of its peer gives.
//!
//! The disk has a public key, whose private half is in [escrow](peer::Escrow). Each run draws a key, keeps that in memory, and
//! puts it into its files under a [`Lock`] for the public one. So a run needs nobody to write, and its successor needs one keeper to read.

use std::io;
use std::time::Duration;

use ed25519_compact::x25519::{PublicKey, SecretKey};
use format::Kind;
use peer::{Escrow, Peer};
use ring::hmac;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Spool;
use crate::cipher::Cipher;
use crate::counters::Seldom;
use crate::dating::time_of;
use crate::record::Time;
use crate::saved;

const FILE: &str = "spool-key";
const KIND: Kind<Saved> = Kind::first(FILE, 1);
/// Keepers leave, or get other private keys. With fewer than these left, four losses could take the key, so the peer looks for others.
const ENOUGH_KEEPERS: usize = layout::PARITY + 1;
const CHECK_EVERY: Duration = Duration::from_secs(10 * 60);
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE_WITHOUT_A_KEY: Duration = Duration::from_secs(5);
const WARN_AFTER: Duration = Duration::from_secs(10);

pub type Key = [u8; 32];

#[derive(Clone, Serialize, Deserialize)]
struct Recipient {
    public: Key,
    escrow: Escrow,
}

/// What a run that begins while it is cut off cannot ask for.
#[derive(Serialize, Deserialize)]
struct Saved {
    recipient: Recipient,
    /// A time that has passed, by the cluster's clocks.
    seen: Option<Time>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Lock {
    recipient: Recipient,
    /// The public half of a key that was used only for this.
    ephemeral: Key,
    masked: Key,
}

fn public_of(private: &Key) -> Option<Key> {
    SecretKey::new(*private).recover_public_key().ok().map(|public| *public)
}

/// Puts a mask on the `key`, or takes it off. Either side of X25519 gets the same mask.
fn mask(key: Key, own: &Key, other: &Key, [recipient, ephemeral]: [&Key; 2]) -> Option<Key> {
    let shared = PublicKey::new(*other).dh(&SecretKey::new(*own)).ok()?;
    let message = [b"spool lock", &recipient[..], ephemeral].concat();
    let mask = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &*shared), &message);
    Some(std::array::from_fn(|at| key[at] ^ mask.as_ref()[at]))
}

impl Recipient {
    fn is_of(&self, private: &Key) -> bool {
        public_of(private) == Some(self.public)
    }

    fn lock(&self, key: Key, random: Key) -> Option<Lock> {
        let ephemeral = public_of(&random)?;
        let masked = mask(key, &random, &self.public, [&self.public, &ephemeral])?;
        Some(Lock { recipient: self.clone(), ephemeral, masked })
    }
}

impl Lock {
    /// `None` if no keeper answers.
    pub async fn open(&self, peer: &Peer) -> Option<Cipher> {
        let Self { recipient, ephemeral, masked } = self;
        let private = peer.key_from(&recipient.escrow, |private| recipient.is_of(private)).await?;
        mask(*masked, &private, ephemeral, [&recipient.public, ephemeral]).map(|key| Cipher::new(&key))
    }
}

impl Spool {
    /// Gives the spool its lock, from the disk at once if that has a public key, and keeps the private half within reach.
    pub(super) async fn keep_a_lock(&self) {
        let read = self.read_file(FILE.into()).await.unwrap_or_default();
        let saved = saved::parse(KIND, &read).ok().flatten().map(|(saved, _)| saved);
        let (mut seen, mut current) = (saved.as_ref().and_then(|it| it.seen), saved.map(|it| it.recipient));
        *self.started_after.lock() = seen;
        current.iter().for_each(|recipient| self.lock_for(recipient));
        let (mut is_saved, warnings, mut waited) = (current.is_some(), Seldom::default(), Duration::ZERO);
        let mut backoff = flow::Backoff::doubling(SHORTEST_PAUSE, CHECK_EVERY);
        loop {
            let mut keepers = match &current {
                Some(it) => self.peer.keepers_of(&it.escrow, |private| it.is_of(private)).await,
                None => 0,
            };
            if keepers < ENOUGH_KEEPERS
                && let Some((private, escrow)) = self.peer.key_in_escrow().await
                && let Some(public) = public_of(&private).filter(|_| escrow.keepers() > keepers)
            {
                (keepers, is_saved) = (escrow.keepers(), false);
                current = Some(Recipient { public, escrow });
            }
            match &current {
                Some(recipient) if !is_saved => {
                    let saved = self.save(recipient, seen).await;
                    self.lock_for(recipient);
                    is_saved = saved.is_ok();
                    if let Some(error) = saved.err().filter(|_| warnings.is_due()) {
                        tracing::warn!(file = FILE, %error, "the listeners cannot save their spool's public key");
                    }
                }
                None if waited >= WARN_AFTER && warnings.is_due() => tracing::warn!(
                    "the listeners cannot spool until this peer has reached another, which keeps the spool's key"
                ),
                _ => {}
            }
            if let Some(recipient) = current.as_ref().filter(|_| keepers > 0)
                && let Some(now) = self.peer.checked_now().await
            {
                seen = Some(time_of(now));
                // An older time is as true.
                _ = self.save(recipient, seen).await;
            }
            let pause = match is_saved {
                true if keepers >= ENOUGH_KEEPERS => CHECK_EVERY,
                true => backoff.next_pause(),
                false => backoff.next_pause().min(LONGEST_PAUSE_WITHOUT_A_KEY),
            };
            waited += pause;
            sleep(pause).await;
        }
    }

    fn lock_for(&self, recipient: &Recipient) {
        if let Some(lock) = recipient.lock(self.key, self.peer.host().random_key()) {
            self.lock.send_replace(Some(lock));
        }
    }

    async fn save(&self, recipient: &Recipient, seen: Option<Time>) -> io::Result<()> {
        let bytes = saved::first_record(KIND, &Saved { recipient: recipient.clone(), seen });
        self.on_disk(move |disk| saved::replace(disk, FILE, &bytes).map(drop)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_private_half_takes_the_mask_off() {
        let (key, private, random) = ([7; 32], [1; 32], [2; 32]);
        let [public, ephemeral] = [private, random].map(|it| public_of(&it).unwrap());
        let masked = mask(key, &random, &public, [&public, &ephemeral]).unwrap();
        let open = |own| mask(masked, own, &ephemeral, [&public, &ephemeral]).unwrap();
        assert_eq!(open(&private), key);
        assert!(![masked, open(&public), open(&ephemeral), open(&[3; 32])].contains(&key));
        format::shape::check(KIND);
    }
}
