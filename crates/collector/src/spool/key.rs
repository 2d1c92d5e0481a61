//! The key of a run's files, which no file of its peer gives.
//!
//! The disk has a public key, whose private half is in [escrow](peer::Escrow). Each run draws a key, keeps that in memory, and
//! puts it into its files under a [`Lock`] for the public one. So a run needs nobody to write, and its successor needs one keeper to read.

use std::io;
use std::time::Duration;

use ed25519_compact::x25519::{PublicKey, SecretKey};
use format::Kind;
use peer::Escrow;
use ring::hmac;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::Spool;
use crate::counters::Seldom;
use crate::dating::time_of;
use crate::record::Time;
use crate::saved;

const FILE: &str = "spool-key";
const KIND: Kind<Saved> = Kind::first(FILE, 1);
/// The catalog shows the keepers that leave. Only asking them shows those that are silent, or have other private keys.
const LOOK_EVERY: Duration = Duration::from_millis(500);
const CHECK_EVERY: Duration = Duration::from_secs(10 * 60);
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE_WITHOUT_A_KEY: Duration = Duration::from_secs(5);
const WARN_AFTER: Duration = Duration::from_secs(10);

pub type Key = [u8; 32];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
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
    fn file_once_replaced(&self) -> String {
        format!("{FILE}-{:016x}", u64::from_le_bytes(*self.public.first_chunk().expect("it has 32 bytes")))
    }

    fn is_of(&self, private: &Key) -> bool {
        public_of(private) == Some(self.public)
    }

    fn lock(&self, key: Key, random: Key) -> Option<Lock> {
        let ephemeral = public_of(&random)?;
        let masked = mask(key, &random, &self.public, [&self.public, &ephemeral])?;
        Some(Lock { recipient: self.clone(), ephemeral, masked })
    }
}

impl Spool {
    /// The key of a run's files. `None` if no keeper answers.
    pub(super) async fn unlock(&self, Lock { recipient, ephemeral, masked }: &Lock) -> Option<Key> {
        // The keepers may have changed since the file was written.
        let saved = [self.saved(FILE.into()).await, self.saved(recipient.file_once_replaced()).await];
        let saved = saved.map(|it| it.map(|it| it.recipient));
        let latest = saved.iter().flatten().filter(|it| it.public == recipient.public && *it != recipient);
        for Recipient { escrow, .. } in Vec::from_iter(latest.chain([recipient])) {
            if let Some(private) = self.peer.key_from(escrow, |private| recipient.is_of(private)).await {
                return mask(*masked, &private, ephemeral, [&recipient.public, ephemeral]);
            }
        }
        None
    }

    async fn saved(&self, file: String) -> Option<Saved> {
        let read = self.read_file(file).await.ok()?;
        saved::parse(KIND, &read).ok().flatten().map(|(saved, _)| saved)
    }

    /// Gives the spool its lock, from the disk at once if that has a public key, and keeps the private half within reach.
    pub(super) async fn keep_a_lock(&self) {
        let saved = self.saved(FILE.into()).await;
        let (mut seen, mut current) = (saved.as_ref().and_then(|it| it.seen), saved.map(|it| it.recipient));
        *self.started_after.lock() = seen;
        current.iter().for_each(|recipient| self.lock_for(recipient));
        let (mut is_saved, warnings, mut waited) = (current.is_some(), Seldom::default(), Duration::ZERO);
        let (mut private, mut backoff) = (None, flow::Backoff::doubling(SHORTEST_PAUSE, CHECK_EVERY));
        loop {
            let keepers = |of: &Option<Recipient>| of.as_ref().map(|it| self.peer.keepers(&it.escrow));
            let (reviewed, before) = (current.clone(), keepers(&current));
            let is_safe = self.review(&mut current, &mut private).await;
            is_saved &= current == reviewed;
            match &current {
                Some(recipient) if !is_saved => {
                    let saved = self.save(FILE.into(), recipient, seen).await;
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
            if let Some(recipient) = current.as_ref().filter(|_| private.is_some())
                && let Some(now) = self.peer.checked_now().await
            {
                seen = Some(time_of(now));
                // An older time is as true.
                _ = self.save(FILE.into(), recipient, seen).await;
            }
            let pause = match is_saved {
                true if is_safe => CHECK_EVERY,
                true => backoff.next_pause(),
                false => backoff.next_pause().min(LONGEST_PAUSE_WITHOUT_A_KEY),
            };
            waited += pause;
            let has_changed = async {
                sleep(SHORTEST_PAUSE).await;
                while current == reviewed && keepers(&current) == before {
                    sleep(LOOK_EVERY).await;
                }
            };
            _ = timeout(pause, has_changed).await;
        }
    }

    /// Whether enough keepers have the `private` half. That gets further keepers rather than a successor, so the files that are
    /// written stay readable.
    async fn review(&self, current: &mut Option<Recipient>, private: &mut Option<Key>) -> bool {
        let mut may_answer = 0;
        if let Some(recipient) = current {
            let review = self.peer.review(&recipient.escrow, *private, |it| recipient.is_of(it)).await;
            (*private, recipient.escrow, may_answer) = (review.key, review.escrow, review.may_answer);
            if private.is_some() {
                return review.is_safe;
            }
        }
        if let Some((key, escrow)) = self.peer.key_in_escrow().await
            && let Some(public) = public_of(&key)
            && (escrow.has_all_keepers() || escrow.keepers() > may_answer)
            && self.set_aside(current.as_ref()).await.is_ok()
        {
            (*current, *private) = (Some(Recipient { public, escrow }), Some(key));
        }
        false
    }

    /// Files may name only keepers that have left since, so a key that is replaced leaves a note of its latest ones.
    async fn set_aside(&self, replaced: Option<&Recipient>) -> io::Result<()> {
        let may_have_files = {
            let ledger = self.ledger.lock();
            !ledger.is_listed || !ledger.files.is_empty()
        };
        match replaced.filter(|_| may_have_files) {
            Some(recipient) => self.save(recipient.file_once_replaced(), recipient, None).await,
            None => Ok(()),
        }
    }

    fn lock_for(&self, recipient: &Recipient) {
        if let Some(lock) = recipient.lock(self.key, self.peer.host().random_key()) {
            self.lock.send_replace(Some(lock));
        }
    }

    async fn save(&self, file: String, recipient: &Recipient, seen: Option<Time>) -> io::Result<()> {
        let bytes = saved::first_record(KIND, &Saved { recipient: recipient.clone(), seen });
        self.on_disk(move |disk| saved::replace(disk, &file, &bytes).map(drop)).await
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
