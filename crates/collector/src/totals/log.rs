//! Keeps the running totals across a restart, in a file of their changes.
//!
//! Each append's changes are written after its commit, and end with its sequence. At a start the file is used only if
//! that sequence is the one that the catalog has. So a file that is old, torn or damaged costs baselines, and never a wrong
//! count, and no write has to be waited for.
//!
//! A flow's hash would confirm a guess at its addresses and ports, and its report has the rest of a record. So the changes
//! are encrypted, under a key that only another peer can give back (see [`peer::Escrow`]).

use std::time::Duration;

use format::{Kind, record};
use host::Host;
use peer::{Escrow, Peer};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{Change, Totals};
use crate::StartError;
use crate::deliver::Past;
use crate::record::Record;
use crate::saved::{self, SavedFile};

pub(super) const KIND: Kind<Header> = Kind::first("totals", 1);
/// The file is written anew once it has doubled, and grown by this much besides.
const SLACK_BYTES: usize = 1 << 20;
/// For a disk that is slow. Beyond this, the file is written anew later.
const MOST_UNWRITTEN_BYTES: usize = 2 << 20;
/// After a whole cluster's restart, a file's keepers may come up later than the catalog does.
const WAIT_FOR_KEEPERS: Duration = Duration::from_secs(10);
const PAUSE_BETWEEN_REWRITES: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    owner: Owner,
    escrow: Escrow,
}

/// The table's id and the producer's name, which give a sequence its meaning.
type Owner = (u64, String);

pub struct Log {
    peer: Peer,
    file: SavedFile,
    /// What an earlier run left, until it has been replayed.
    left: Option<(Header, Vec<u8>)>,
    owner: Option<Owner>,
    totals: Totals,
    /// Whether any totals have come. Until then there is no file.
    is_needed: bool,
    key: Option<(Cipher, Escrow)>,
    committed: u64,
    /// What the file lacks, or `None` if it must be written anew.
    unwritten: Option<Vec<u8>>,
    /// When it was last written anew, and its length then.
    rewritten: Option<(Instant, usize)>,
}

impl Log {
    pub async fn open(peer: Peer, file: SavedFile) -> Result<Self, StartError> {
        let left = file.read(KIND).await?;
        let (owner, totals, is_needed, key, committed, unwritten, rewritten) = Default::default();
        Ok(Self { peer, file, left, owner, totals, is_needed, key, committed, unwritten, rewritten })
    }

    /// Which of this peer's producers the file that was left belongs to.
    pub fn producer_number(&self) -> Option<usize> {
        let (Header { owner: (_, producer), .. }, _) = self.left.as_ref()?;
        let number = producer.rsplit('-').next()?.parse().ok()?;
        (self.peer.producer_of_listener(number) == *producer).then_some(number)
    }

    /// Call it before the first batch, once the catalog has said how earlier runs ended.
    pub async fn resume(&mut self, owner: Owner, past: Past) {
        self.owner = Some(owner.clone());
        self.totals = match (self.left.take(), past) {
            (None, Past::Nothing) => Totals::default(),
            (None, _) => Totals::forgotten(),
            (Some((header, changes)), past) => {
                let replayed = match past {
                    Past::EndedWith(sequence) if header.owner == owner => {
                        self.replay(&header.escrow, &changes, sequence).await
                    }
                    _ => None,
                };
                self.is_needed = true;
                replayed.unwrap_or_else(|| {
                    tracing::warn!(
                        file = self.file.name(),
                        "a listener's saved totals are out of date or cannot be opened, so the next report of each \
                         running flow is only a baseline"
                    );
                    Totals::forgotten()
                })
            }
        };
    }

    async fn replay(&self, escrow: &Escrow, changes: &[u8], sequence: u64) -> Option<Totals> {
        let deadline = Instant::now() + WAIT_FOR_KEEPERS;
        record::split(changes)?;
        while Instant::now() < deadline {
            let opens = |key: &[u8; 32]| Cipher::new(key).changes(changes).next().is_some();
            if let Some(key) = self.peer.key_from(escrow, opens).await {
                return Totals::replay(Cipher::new(&key).changes(changes), sequence);
            }
            sleep(WAIT_FOR_KEEPERS / 20).await;
        }
        None
    }

    /// Turns the batch's totals into what they add. Returns how many reports were only baselines.
    pub fn subtract(&mut self, batch: &mut [Record]) -> usize {
        self.totals.subtract(batch)
    }

    /// Notes that the latest batch has been committed to this table, under this sequence.
    pub async fn commit(&mut self, table: u64, sequence: u64) {
        if let Some((owner, _)) = self.owner.as_mut().filter(|(owner, _)| *owner != table) {
            (*owner, self.unwritten, self.rewritten) = (table, None, None);
        }
        self.is_needed |= !self.totals.unsaved.is_empty();
        self.committed = sequence;
        let changes = [self.totals.take_change(), Change::Committed(sequence)];
        let unwritten = self.unwritten.take().filter(|bytes| bytes.len() < MOST_UNWRITTEN_BYTES);
        self.unwritten = unwritten
            .zip(self.key.as_ref())
            .map(|(bytes, (key, _))| key.push(bytes, changes, self.peer.host()));
        self.save(self.rewritten.is_none_or(|(then, _)| then.elapsed() >= PAUSE_BETWEEN_REWRITES)).await;
    }

    pub async fn close(mut self) {
        self.file.settle().await;
        self.save(true).await;
        self.file.sync().await;
    }

    async fn save(&mut self, may_rewrite: bool) {
        let Some(writer) = self.file.writer().filter(|_| self.is_needed) else { return };
        let most = 2 * self.rewritten.map_or(0, |(_, bytes)| bytes) + SLACK_BYTES;
        let goes_on = writer.length().is_some_and(|length| length < most || !may_rewrite);
        match self.unwritten.take().filter(|_| goes_on) {
            Some(unwritten) => writer.append(unwritten),
            None if may_rewrite => {
                let whole = self.whole().await;
                self.rewritten = Some((Instant::now(), whole.as_ref().map_or(0, Vec::len)));
                let Some(whole) = whole else { return };
                writer.replace(whole);
            }
            None => return,
        }
        self.unwritten = Some(Vec::new());
        self.file.settle().await;
    }

    async fn whole(&mut self) -> Option<Vec<u8>> {
        if self.key.is_none() {
            self.key = self.peer.key_in_escrow().await.map(|(key, escrow)| (Cipher::new(&key), escrow));
        }
        let (key, escrow) = self.key.as_ref()?;
        let header =
            saved::first_record(KIND, &Header { owner: self.owner.clone()?, escrow: escrow.clone() });
        let changes = self.totals.as_changes().chain([Change::Committed(self.committed)]);
        Some(key.push(header, changes, self.peer.host()))
    }
}

/// Each change is a record of a random nonce and the encrypted change.
struct Cipher(LessSafeKey);

impl Cipher {
    fn new(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 256 bits")))
    }

    fn push(&self, bytes: Vec<u8>, changes: impl IntoIterator<Item = Change>, host: &Host) -> Vec<u8> {
        changes.into_iter().fold(bytes, |bytes, change| {
            let nonce: [u8; NONCE_LEN] = *host.random_key().first_chunk().expect("a key is longer");
            let mut sealed = format::encode(&change);
            (self.0.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut sealed))
                .expect("a change is far below the cipher's limit");
            record::push(bytes, |mut bytes| {
                bytes.extend(nonce.iter().chain(&sealed));
                bytes
            })
        })
    }

    /// Those before the first that is torn or damaged.
    fn changes(&self, mut bytes: &[u8]) -> impl Iterator<Item = Change> {
        std::iter::from_fn(move || {
            let payload;
            (payload, bytes) = record::split(bytes)?;
            let (&nonce, sealed) = payload.split_first_chunk()?;
            let (nonce, mut sealed) = (Nonce::assume_unique_for_key(nonce), sealed.to_vec());
            format::decode(self.0.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?).ok()
        })
    }
}
