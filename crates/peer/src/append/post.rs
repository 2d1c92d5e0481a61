//! Small pieces that travel by way of a *postman*, in a large cluster.
//!
//! A switch appends once in some seconds, so its own appends never share a message or a sync. But its cell's appends
//! mostly go to the same members. So a writer hands all 14 pieces to one of the cell's feeders, which takes what it has
//! for each member in one call, a few times a second.
//!
//! The postman must not see the rows (invariant 1). Each piece is a *letter*, encrypted under a key that its member told
//! this writer and nobody else. Nothing depends on the post: a piece that it does not report as synced is sent directly,
//! and a member that gets both keeps one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::Host;
use layout::PARITY;
use net::{Net, PeerId, Request};
use parking_lot::Mutex;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use serde::{Deserialize, Serialize};
use store::{Parcel, Staged, Store};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

/// A larger piece costs more to send twice than its message and its sync do.
const MOST_BYTES: usize = 2 << 10;
/// The least time between a postman's rounds.
const ROUND: Duration = Duration::from_millis(100);
/// How much longer than the others the last few members may take, before their writer is left to deal with them.
const LAST_FEW: Duration = Duration::from_millis(100);
const LONGEST: Duration = Duration::from_secs(1);
/// Watching the postman takes pings, and it has nearly always answered by now.
const UNWATCHED: Duration = Duration::from_millis(300);

type Key = [u8; 32];

#[derive(Serialize, Deserialize)]
pub(super) struct Letter {
    nonce: [u8; NONCE_LEN],
    sealed: Bytes,
}

/// Asks a member for the caller's own key, which lasts as long as the member's process.
#[derive(Serialize, Deserialize)]
struct AskKey;

impl Request for AskKey {
    type Reply = Key;
    const NAME: &'static str = "peer.post.key";
}

/// From a writer to the postman: letters, each with its member.
#[derive(Serialize, Deserialize)]
pub(super) struct Mail(pub Vec<(PeerId, Letter)>);

impl Request for Mail {
    /// The members that have answered, and whether each has synced its own.
    type Reply = Vec<(PeerId, bool)>;
    const NAME: &'static str = "peer.post.send";
}

/// From the postman to a member: letters, each with its writer.
#[derive(Serialize, Deserialize)]
pub(super) struct Deliver(pub Vec<(PeerId, Letter)>);

impl Request for Deliver {
    /// For each, whether it is synced.
    type Reply = Vec<bool>;
    const NAME: &'static str = "peer.post.deliver";
}

fn cipher(key: &Key) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("it has 256 bits"))
}

impl Letter {
    fn seal(piece: &Staged<Parcel>, key: &Key, host: &Host) -> Letter {
        let nonce = *host.random_key().first_chunk().expect("a nonce is shorter");
        let mut bytes = postcard::to_stdvec(piece).expect("writing to memory cannot fail");
        let sealed = cipher(key).seal_in_place_append_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::empty(),
            &mut bytes,
        );
        sealed.expect("a letter is short");
        Letter { nonce, sealed: bytes.into() }
    }

    fn open(self, key: &Key) -> Option<Staged<Parcel>> {
        let (nonce, mut bytes) = (Nonce::assume_unique_for_key(self.nonce), Vec::from(self.sealed));
        postcard::from_bytes(cipher(key).open_in_place(nonce, Aad::empty(), &mut bytes).ok()?).ok()
    }
}

/// A writer's side of it.
pub(super) struct Post {
    host: Host,
    net: Net,
    /// `None` while it is being asked for.
    keys: Arc<Mutex<BTreeMap<PeerId, Option<Key>>>>,
}

impl Post {
    /// From now on the peer also takes letters, and is a postman to whoever asks.
    pub(super) fn start(host: Host, net: Net, store: Store) -> Post {
        let secret = hmac::Key::new(hmac::HMAC_SHA256, &host.random_key());
        let key_of = Arc::new(move |writer: PeerId| -> Key {
            *hmac::sign(&secret, &writer.0.to_le_bytes()).as_ref().first_chunk().expect("it has 256 bits")
        });
        let told = key_of.clone();
        net.serve(move |writer, AskKey| std::future::ready(told(writer)));
        net.serve(move |postman, Deliver(letters)| {
            let open = |(writer, letter): (PeerId, Letter)| letter.open(&key_of(writer));
            let (pieces, store): (Vec<_>, _) = (letters.into_iter().map(open).collect(), store.clone());
            async move {
                let opened: Vec<bool> = pieces.iter().map(Option::is_some).collect();
                let stored = store.put_all(pieces.into_iter().flatten().collect(), Duration::ZERO).await;
                let stored =
                    stored.inspect_err(|error| tracing::warn!(%postman, %error, "cannot store pieces"));
                opened.into_iter().map(|opened| opened && stored.is_ok()).collect()
            }
        });
        let postman = Arc::new(Postman { net: net.clone(), bag: Mutex::default() });
        net.serve(move |writer, Mail(letters)| postman.clone().carry(writer, letters));
        Post { host, net, keys: Arc::default() }
    }

    /// `None` if the piece is too large, or its member's key is not known yet.
    pub(super) fn letter(&self, member: PeerId, piece: &Staged<Parcel>) -> Option<Letter> {
        if piece.piece.byte_len() > MOST_BYTES {
            return None;
        }
        let key = *self.keys.lock().entry(member).or_insert_with(|| {
            let (net, keys) = (self.net.clone(), self.keys.clone());
            tokio::spawn(async move {
                match net.call(member, AskKey).await {
                    Ok(key) => keys.lock().insert(member, Some(key)),
                    Err(_) => keys.lock().remove(&member),
                }
            });
            None
        });
        Some(Letter::seal(piece, &key?, &self.host))
    }

    /// Returns the members that are known to have synced theirs.
    pub(super) async fn send(&self, postman: PeerId, letters: Vec<(PeerId, Letter)>) -> Vec<PeerId> {
        let stalled = async {
            self.net.outlast(UNWATCHED).await;
            self.net.stalled(postman).await;
        };
        let reply = tokio::select! {
            biased;
            reply = self.net.call(postman, Mail(letters)) => reply.ok(),
            () = stalled => None,
        };
        let answers = reply.unwrap_or_default();
        // One that says no may have restarted, and have new keys.
        self.keys.lock().retain(|&member, _| !answers.contains(&(member, false)));
        answers.into_iter().filter_map(|(member, synced)| synced.then_some(member)).collect()
    }
}

struct Postman {
    net: Net,
    bag: Mutex<Bag>,
}

/// It is bounded by the writers' gates.
#[derive(Default)]
struct Bag {
    bundles: BTreeMap<PeerId, Bundle>,
    last_round: Option<Instant>,
}

type Bundle = (Vec<(PeerId, Letter)>, Vec<oneshot::Sender<bool>>);

impl Postman {
    async fn carry(self: Arc<Self>, writer: PeerId, letters: Vec<(PeerId, Letter)>) -> Vec<(PeerId, bool)> {
        let take = |(member, letter)| {
            let receipt = self.take(member, writer, letter);
            async move { Some((member, receipt.await.ok()?)) }
        };
        let mut receipts: FuturesUnordered<_> = letters.into_iter().map(take).collect();
        let mut answers = Vec::new();
        // Each ends with its call, which has a limit.
        while receipts.len() > PARITY || answers.is_empty() {
            let Some(answer) = receipts.next().await else { return answers };
            answers.extend(answer);
        }
        let the_rest = async {
            while let Some(answer) = receipts.next().await {
                answers.extend(answer);
            }
        };
        self.net.within(LAST_FEW.max(self.net.patience()), the_rest).await;
        answers
    }

    fn take(self: &Arc<Self>, member: PeerId, writer: PeerId, letter: Letter) -> oneshot::Receiver<bool> {
        let mut bag = self.bag.lock();
        if bag.bundles.is_empty() {
            let due = bag.last_round.map_or(Instant::now(), |last| (last + ROUND).max(Instant::now()));
            bag.last_round = Some(due);
            tokio::spawn(self.clone().round(due));
        }
        let ((letters, waiters), (done, receipt)) =
            (bag.bundles.entry(member).or_default(), oneshot::channel());
        letters.push((writer, letter));
        waiters.push(done);
        receipt
    }

    async fn round(self: Arc<Self>, due: Instant) {
        sleep_until(due).await;
        for (member, (letters, waiters)) in std::mem::take(&mut self.bag.lock().bundles) {
            let net = self.net.clone();
            tokio::spawn(async move {
                if let Some(Ok(synced)) = net.within(LONGEST, net.call(member, Deliver(letters))).await {
                    waiters.into_iter().zip(synced).for_each(|(waiter, synced)| _ = waiter.send(synced));
                }
            });
        }
    }
}
