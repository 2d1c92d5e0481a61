//! Small pieces that travel by way of a *postman*.
//!
//! A switch appends once in some seconds, so its own appends share no message and no sync. But its cell's appends go
//! to one group at a time. So a writer hands all 14 pieces to one member of that group, which takes what it has for
//! each other member in one call. An append needs that member anyway, so it is no further peer to wait for.
//!
//! The postman must not see the rows (invariant 1). Each piece is a *letter*, encrypted under a key that its member has
//! told this writer and nobody else. Nothing depends on the post: at any trouble the writer makes another attempt.
//!
//! A postman carries 14 times a member's share. If that fills its link it *declines* all mail for a while, and each writer that
//! is told so stays away as long. Writers that each went by their own timings would keep the link full: see journal/narrow-postman.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use catalog::{Group, Members, View, seats};
use flow::Batching;
use host::Host;
use layout::{Slot, SlotSet, WIDTH};
use net::{Net, NetError, PeerId, Request};
use parking_lot::Mutex;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout};

use super::receive::{Answer, Piece, PutWithReceipts};
use super::send::{Cargo, News, Reply, Sender, watched};
use super::{LONGEST, TICK, UNWATCHED};
use crate::Peer;
use crate::salvage::Notice;

/// A larger piece costs more to send twice than its own message and sync do.
const MOST_BYTES: usize = 8 << 10;
/// While the post is busy an append waits half of this on average. See journal/small-appends-of-a-cell.md.
const ROUND: Duration = Duration::from_millis(80);
/// A narrow link is quick as soon as the post has left it, so only another try can tell. That slows appends for a second or two.
const DECLINED_FOR: Duration = Duration::from_secs(30);

type Key = [u8; 32];

#[derive(Clone, Copy)]
struct ToldKey {
    key: Key,
    /// The [`Net::process`] of the member that told it.
    process: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(in crate::append) struct Letter {
    nonce: [u8; NONCE_LEN],
    sealed: Bytes,
}

/// Asks a member for the caller's own key, which lasts as long as the member's process.
#[derive(Serialize, Deserialize)]
struct AskKey;

impl Request for AskKey {
    type Reply = Key;
    const NAME: &'static str = "peer.post_key";
}

/// From a writer to the postman: a letter for each slot.
#[derive(Serialize, Deserialize)]
pub(in crate::append) struct Mail {
    members: Members,
    letters: [Letter; WIDTH],
}

#[derive(Serialize, Deserialize)]
pub(in crate::append) enum Carried {
    /// All 14 have synced theirs.
    Synced,
    /// These are silent, or far slower than the others. With none, the postman declines the mail.
    HeldUp(SlotSet),
    /// A member did not store its piece, or could not open it.
    Refused(Slot, Answer),
}

impl Request for Mail {
    type Reply = Carried;
    const NAME: &'static str = "peer.post";
}

/// From the postman to a member: letters, each with its writer.
#[derive(Serialize, Deserialize)]
pub(in crate::append) struct Deliver(pub Vec<(PeerId, Letter)>);

impl Request for Deliver {
    /// One for each letter.
    type Reply = Vec<Answer>;
    const NAME: &'static str = "peer.put_letters";
}

impl Cargo for (PeerId, Letter) {
    const BATCHING: Batching = Batching { size: 64 << 10, period: ROUND, delay: ROUND };

    fn bytes(&self) -> usize {
        self.1.sealed.len()
    }

    async fn put(
        net: &Net,
        member: PeerId,
        all: Vec<Self>,
        notices: Vec<Notice>,
        _: &[Reply],
        _: &Semaphore,
    ) -> Result<Vec<Answer>, NetError> {
        assert!(notices.is_empty(), "no receipt waits for a round");
        net.call(member, Deliver(all)).await
    }
}

/// The cargo of a sender that has only receipts. The commits of a round come together, so their receipts share a few
/// messages without waiting for the next round. That would double the wait for an acknowledgement: see journal/receipts.md.
pub(super) enum NoPieces {}

impl Cargo for NoPieces {
    const BATCHING: Batching = Batching { size: 64 << 10, period: Duration::ZERO, delay: TICK };

    fn bytes(&self) -> usize {
        match *self {}
    }

    async fn put(
        net: &Net,
        member: PeerId,
        _: Vec<Self>,
        notices: Vec<Notice>,
        _: &[Reply],
        _: &Semaphore,
    ) -> Result<Vec<Answer>, NetError> {
        net.call(member, PutWithReceipts(Vec::new(), notices)).await
    }
}

/// The same for all writers, and another peer in each of a cell's groups.
pub(super) fn place_of_postman(group: &Group) -> u8 {
    (group.home().0 % WIDTH as u64) as u8
}

fn cipher(key: &Key) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("it has 256 bits"))
}

impl Letter {
    /// A `nonce` must be used only once with a key.
    fn seal(piece: &Piece, key: &Key, nonce: [u8; NONCE_LEN]) -> Letter {
        let bytes = Vec::with_capacity(piece.bytes() + 256);
        let mut bytes = postcard::to_extend(piece, bytes).expect("writing to memory cannot fail");
        cipher(key)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
            .expect("a letter is short");
        Letter { nonce, sealed: bytes.into() }
    }

    fn open(self, key: &Key) -> Option<Piece> {
        let (nonce, mut bytes) = (Nonce::assume_unique_for_key(self.nonce), Vec::from(self.sealed));
        postcard::from_bytes(cipher(key).open_in_place(nonce, Aad::empty(), &mut bytes).ok()?).ok()
    }
}

pub(in crate::append) struct Post {
    net: Net,
    /// As a writer, each member's key. It is `None` while it is being asked for.
    keys: Arc<Mutex<BTreeMap<PeerId, Option<ToldKey>>>>,
    /// When each postman has lately declined, be it this peer or another.
    declined: Arc<Mutex<BTreeMap<PeerId, Instant>>>,
    /// As a postman.
    sender: Sender<(PeerId, Letter)>,
    pub(super) receipts: Sender<NoPieces>,
    /// As a member, what each writer's key is made from.
    secret: hmac::Key,
}

impl Post {
    pub fn new(net: Net, host: &Host) -> Post {
        let secret = hmac::Key::new(hmac::HMAC_SHA256, &host.random_key());
        Post {
            keys: Arc::default(),
            declined: Arc::default(),
            sender: Sender::new(net.clone()),
            receipts: Sender::new(net.clone()),
            net,
            secret,
        }
    }

    pub fn keep_only(&self, is_known: impl Fn(PeerId) -> bool) {
        self.keys.lock().retain(|&member, _| is_known(member));
        self.declined.lock().retain(|&postman, _| is_known(postman));
        self.sender.keep_only(&is_known);
        self.receipts.keep_only(is_known);
    }

    /// To a slow postman all members seem alike, so only a writer that sends directly can go round it.
    pub(super) fn is_prompt(&self, group: &Group, laggards: &[PeerId]) -> bool {
        let postman = group.members[usize::from(place_of_postman(group))];
        !laggards.contains(&postman)
            && !self.declines(postman)
            && !self.net.estimate(postman).has_slow_link(&self.net.usual())
    }

    fn declines(&self, postman: PeerId) -> bool {
        self.declined.lock().get(&postman).is_some_and(|since| since.elapsed() < DECLINED_FOR)
    }

    /// `None` if a piece is too large, or a member's key is not known yet.
    pub(super) fn mail(&self, members: Members, pieces: &[Piece; WIDTH], host: &Host) -> Option<Mail> {
        if pieces.iter().any(|piece| piece.bytes() > MOST_BYTES) {
            return None;
        }
        let keys: Vec<Key> = members.map(|member| self.key_at(member)).into_iter().collect::<Option<_>>()?;
        let nonce = *host.random_key().first_chunk().expect("a nonce is shorter");
        let letters = std::array::from_fn(|slot| Letter::seal(&pieces[slot], &keys[slot], nonce));
        Some(Mail { members, letters })
    }

    fn key_at(&self, member: PeerId) -> Option<Key> {
        let (process, mut known) = (self.net.process(member), self.keys.lock());
        if known.get(&member).copied().flatten().is_some_and(|told| told.process != process) {
            known.remove(&member);
        }
        let told = known.entry(member).or_insert_with(|| {
            let (net, keys) = (self.net.clone(), self.keys.clone());
            tokio::spawn(async move {
                match timeout(LONGEST, net.call(member, AskKey)).await {
                    Ok(Ok(key)) => {
                        let told = ToldKey { key, process: net.process(member) };
                        keys.lock().insert(member, Some(told))
                    }
                    _ => keys.lock().remove(&member),
                }
            });
            None
        });
        told.map(|told| told.key)
    }

    /// `tell` is called with the news of the group's slots.
    pub(super) fn send(&self, group: &Group, mail: Mail, tell: impl Fn(Slot, News) + Send + 'static) {
        let (members, place) = (mail.members, place_of_postman(group));
        let (net, keys, postman) = (self.net.clone(), self.keys.clone(), members[usize::from(place)]);
        let declined = self.declined.clone();
        tokio::spawn(async move {
            let carried = watched(&net, postman, ROUND + 2 * UNWATCHED, net.call(postman, mail)).await;
            let held_up = |slots| tell(Slot(place), News::HeldUp(slots));
            match carried {
                Some(Carried::Synced) => Slot::all().for_each(|it| tell(it, News::Ended(Answer::Synced))),
                Some(Carried::HeldUp(slots)) => {
                    if slots.is_empty() {
                        declined.lock().insert(postman, Instant::now());
                    }
                    held_up(slots);
                }
                // It may have restarted, and have new keys. Or only the postman cannot reach it.
                Some(Carried::Refused(slot, Answer::Failed)) => {
                    keys.lock().remove(&members[usize::from(slot.0)]);
                    held_up(SlotSet::from_iter([slot]));
                }
                Some(Carried::Refused(slot, answer)) => tell(slot, News::Ended(answer)),
                None => held_up(SlotSet::from_iter([Slot(place)])),
            }
        });
    }

    /// The postman hears from the members all the time, so it knows of trouble before any writer could.
    async fn carry(&self, view: &View, writer: PeerId, Mail { members, letters }: Mail) -> Carried {
        let me = self.net.me();
        if !self.declines(me) && self.sender.is_own_link_slow(&members) {
            tracing::info!(
                "this peer's link is too slow for the post, so writers will send directly for a while"
            );
            self.declined.lock().insert(me, Instant::now());
        }
        if self.declines(me) {
            return Carried::HeldUp(SlotSet::default());
        }
        let held_up = |synced: SlotSet| -> SlotSet {
            let laggards = self.sender.laggards(view);
            let is_held_up = |member| laggards.contains(&member) || self.net.health(member).is_silent();
            let awaited = seats(&members).filter(|&(_, slot)| !synced.contains(slot));
            awaited.filter(|&(member, _)| is_held_up(member)).map(|(_, slot)| slot).collect()
        };
        let ((delivery, mut answers), mut synced) = (mpsc::unbounded_channel(), SlotSet::default());
        let mut letters = Some(letters);
        loop {
            let troubled = held_up(synced);
            if !troubled.is_empty() {
                return Carried::HeldUp(troubled);
            }
            let wait = if letters.is_some() { ROUND } else { TICK };
            for ((member, slot), letter) in seats(&members).zip(letters.take().into_iter().flatten()) {
                let reply = Reply { attempt: 0, slot, answer: Answer::Failed, delivery: delivery.clone() };
                self.sender.send(member, (writer, letter), reply);
            }
            let all_synced = async {
                while synced.len() < WIDTH {
                    match answers.recv().await.expect("a sender is kept here") {
                        (_, slot, News::Ended(Answer::Synced)) => synced.insert(slot),
                        (_, slot, News::Ended(answer)) => return Carried::Refused(slot, answer),
                        (_, _, News::HeldUp(_)) => {}
                    }
                }
                Carried::Synced
            };
            if let Ok(carried) = timeout(wait, all_synced).await {
                return carried;
            }
        }
    }

    fn key_of(&self, writer: PeerId) -> Key {
        *hmac::sign(&self.secret, &writer.0.to_le_bytes()).as_ref().first_chunk().expect("it has 256 bits")
    }
}

impl Peer {
    pub(super) fn serve_post(&self) {
        let peer = self.clone();
        self.0.net.serve(move |writer, AskKey| std::future::ready(peer.0.writer.post.key_of(writer)));
        let peer = self.clone();
        self.0.net.serve(move |writer, mail: Mail| {
            let peer = peer.clone();
            async move { peer.0.writer.post.carry(&peer.0.catalog.view(), writer, mail).await }
        });
        let peer = self.clone();
        self.0.net.serve(move |_, Deliver(letters)| {
            let post = &peer.0.writer.post;
            let open =
                |(writer, letter): (PeerId, Letter)| Some((writer, letter.open(&post.key_of(writer))?));
            let pieces = Vec::from_iter(letters.into_iter().map(open));
            let opened = Vec::from_iter(pieces.iter().map(Option::is_some));
            let taking = peer.take_all(pieces.into_iter().flatten().collect(), Vec::new());
            async {
                let mut answers = taking.await.into_iter();
                let answer = |opened: bool| opened.then(|| answers.next()).flatten();
                opened.into_iter().map(answer).map(|it| it.unwrap_or(Answer::Failed)).collect()
            }
        });
    }
}
