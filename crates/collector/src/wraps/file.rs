//! Keeps [`Wraps`] across a restart, in a file of its changes. There is no file until a narrow running total has come.
//!
//! Any of the changes may be missing, as reports may, so no write is waited for and a torn file is used as far as it goes.
//! A flow's hash would confirm a guess at its addresses. So the changes are encrypted, under a key that only another peer
//! can give back (see [`peer::Escrow`]).

use std::sync::Arc;
use std::time::Duration;

use format::{Kind, record};
use host::Host;
use parking_lot::Mutex;
use peer::{Escrow, Peer};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{Change, Wraps};
use crate::cipher::Cipher;
use crate::dating::time_of;
use crate::record::Flow;
use crate::saved::{self, SavedFile};
use crate::{Listener, StartError};

/// The file's first record.
pub(super) const HEAD: Kind<Escrow> = Kind::first("wraps", 1);
/// Each further record, once it is decrypted. It has the version of the first.
pub(super) const CHANGES: Kind<Vec<Change>> = Kind::first("wraps-changes", 1);
const CHANGES_IN_A_RECORD: usize = 256;
/// The file is written anew once it has doubled, and grown by this much besides.
const SLACK_BYTES: usize = 1 << 20;
const BETWEEN_WRITES: Duration = Duration::from_millis(100);
const BETWEEN_REWRITES: Duration = Duration::from_secs(5);
/// After a whole cluster's restart, the key's keepers may come up later than this peer.
const WAIT_FOR_KEEPERS: Duration = Duration::from_secs(60);
/// Datagrams wait in the kernel for so long at most while the file is opened. They must still be spooled in time.
const HOLD_DATAGRAMS: Duration = crate::intake::PATIENCE;

/// The side that the socket's thread sees.
#[derive(Default)]
pub struct SavedWraps {
    wraps: Mutex<Wraps>,
    news: Notify,
    restored: CancellationToken,
    closed: CancellationToken,
}

struct Keeper {
    shared: Arc<SavedWraps>,
    peer: Peer,
    file: SavedFile,
    key: Option<(Cipher, Escrow)>,
    /// When it was last written anew, and its length then.
    rewritten: Option<(Instant, usize)>,
}

fn now(host: &Host) -> i64 {
    time_of(host.wall_clock()).micros()
}

impl SavedWraps {
    /// The future reads and writes the file, and ends after [`Self::close`].
    pub async fn open(
        listener: &Listener,
        peer: &Peer,
    ) -> Result<(Arc<Self>, impl Future<Output = ()> + use<>), StartError> {
        let (shared, file) = (Arc::new(Self::default()), SavedFile::new(listener, HEAD.name, peer.host()));
        let left = file.read(HEAD).await?;
        let keeper = Keeper { shared: shared.clone(), peer: peer.clone(), file, key: None, rewritten: None };
        Ok((shared, keeper.run(left)))
    }

    /// Waits a short while for what the last run saved.
    pub async fn settle(&self) {
        _ = timeout(HOLD_DATAGRAMS, self.restored.cancelled()).await;
    }

    /// See [`Wraps::correct`].
    pub fn correct(&self, flow: &mut Flow, now: i64, random: u64) -> usize {
        let mut wraps = self.wraps.lock();
        let forgotten = wraps.correct(flow, now, random);
        if !wraps.unsaved.is_empty() {
            self.news.notify_one();
        }
        forgotten
    }

    pub fn close(&self) {
        self.closed.cancel();
    }
}

impl Keeper {
    async fn run(mut self, left: Option<(Escrow, Vec<u8>)>) {
        let shared = self.shared.clone();
        if let Some((escrow, records)) = left
            && shared.closed.run_until_cancelled(self.restore(escrow, records)).await.is_none()
        {
            return;
        }
        shared.restored.cancel();
        let saving = async {
            loop {
                shared.news.notified().await;
                while !self.save(false).await {
                    sleep(BETWEEN_WRITES).await;
                }
                sleep(BETWEEN_WRITES).await;
            }
        };
        shared.closed.run_until_cancelled(saving).await;
        self.file.settle().await;
        self.save(true).await;
        self.file.settle().await;
        self.file.sync().await;
    }

    async fn restore(&mut self, escrow: Escrow, records: Vec<u8>) {
        let opens = |key: &[u8; 32]| changes_in(&Cipher::new(key), &records).next().is_some();
        let ask = async {
            loop {
                record::split(&records)?;
                if let Some(key) = self.peer.key_from(&escrow, opens).await {
                    return Some(Cipher::new(&key));
                }
                sleep(BETWEEN_WRITES).await;
            }
        };
        let cipher = timeout(WAIT_FOR_KEEPERS, ask).await.ok().flatten();
        if let Some(cipher) = cipher {
            let mut wraps = self.shared.wraps.lock();
            return wraps.restore(changes_in(&cipher, &records).flatten(), now(self.peer.host()));
        }
        tracing::warn!(
            file = self.file.name(),
            "a listener cannot open the reports that it has saved, so the wraps that they show will be added a little later"
        );
    }

    /// Returns whether the file has all changes.
    async fn save(&mut self, is_last: bool) -> bool {
        let Some(writer) = self.file.writer() else { return false };
        let (has_skipped, has_news) = {
            let wraps = self.shared.wraps.lock();
            (wraps.has_skipped, !wraps.unsaved.is_empty())
        };
        let Some((then, length)) = self.rewritten.or((has_skipped || has_news).then(|| (Instant::now(), 0)))
        else {
            return true;
        };
        let may_rewrite = is_last || self.rewritten.is_none() || then.elapsed() >= BETWEEN_REWRITES;
        let goes_on = !has_skipped && writer.length().is_some_and(|now| now < 2 * length + SLACK_BYTES);
        if !goes_on && may_rewrite {
            // Each file gets a new key, whose keepers are up.
            let key = self.peer.key_in_escrow().await.map(|(key, escrow)| (Cipher::new(&key), escrow));
            self.key = key.or(self.key.take());
        }
        let Some((cipher, escrow)) = self.key.as_ref().filter(|_| goes_on || may_rewrite) else {
            return false;
        };
        let (mut wraps, host) = (self.shared.wraps.lock(), self.peer.host());
        let unsaved = std::mem::take(&mut wraps.unsaved);
        if !goes_on {
            wraps.has_skipped = false;
            let bytes = push(cipher, saved::first_record(HEAD, escrow), wraps.as_changes(), host);
            self.rewritten = Some((Instant::now(), bytes.len()));
            writer.replace(bytes);
        } else if unsaved.is_empty() {
            return true;
        } else {
            writer.append(push(cipher, Vec::new(), unsaved.into_iter(), host));
        }
        // The next turn sees whether the write has failed.
        false
    }
}

/// It adds at least one record, by which a key can be checked.
fn push(
    cipher: &Cipher,
    mut bytes: Vec<u8>,
    mut changes: impl Iterator<Item = Change>,
    host: &Host,
) -> Vec<u8> {
    loop {
        let some = Vec::from_iter(changes.by_ref().take(CHANGES_IN_A_RECORD));
        bytes = cipher.push(bytes, format::encode(&some), host.random_key());
        if some.len() < CHANGES_IN_A_RECORD {
            return bytes;
        }
    }
}

/// Those before the first record that is torn or damaged.
fn changes_in(cipher: &Cipher, mut bytes: &[u8]) -> impl Iterator<Item = Vec<Change>> {
    std::iter::from_fn(move || {
        let payload;
        (payload, bytes) = record::split(bytes)?;
        CHANGES.decode(CHANGES.version, &cipher.open(payload)?).ok()
    })
}
