//! Group commit: whatever arrives while the disk syncs one batch of pieces makes the next batch. While batches are
//! shared, a sync also waits a moment for the pieces that other writers have sent at the same time.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use host::{Host, Timetable};
use layout::{Digest, Piece, Slot, WIDTH};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use crate::log::Record;
use crate::room::check_room;
use crate::{FragmentError, PIECE, Receipt, Shared, Staged, Store, StoreError, envelope};

/// Beyond this the disk is not keeping up, and the sender is better off with another group.
const MAX_WAITING_BYTES: usize = 48 << 20;
const MAX_WAITING_RECEIPTS: usize = 1 << 16;
/// A sync costs as much processor time as several messages, whatever it holds.
const SYNC_PERIOD: Duration = Duration::from_millis(4);

/// A piece in postcard, as it travels and as it is logged. Its lanes are not unpacked on the way, which
/// saves a member dozens of allocations. They are checked when they are first used.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel(Bytes);

impl From<Piece> for Parcel {
    fn from(piece: Piece) -> Parcel {
        let bytes = postcard::to_extend(&piece, Vec::with_capacity(1024));
        Parcel(bytes.expect("writing to memory cannot fail").into())
    }
}

impl Parcel {
    /// The pieces of one append. What they have in common is written only once.
    pub fn all(pieces: [Piece; WIDTH]) -> [Parcel; WIDTH] {
        fn put(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
            postcard::to_extend(value, bytes).expect("writing to memory cannot fail")
        }
        let directory = put(Vec::with_capacity(128), &pieces[0].directory);
        let digests = put(Vec::with_capacity(10 * WIDTH), &pieces[0].digests);
        pieces.map(|Piece { slot, lanes, .. }| {
            let mut bytes =
                put(Vec::with_capacity(8 + directory.len() + lanes.byte_len() + digests.len()), &slot);
            bytes.extend_from_slice(&directory);
            let mut bytes = put(bytes, &lanes);
            bytes.extend_from_slice(&digests);
            Parcel(bytes.into())
        })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn byte_len(&self) -> usize {
        self.0.len()
    }

    pub fn slot(&self) -> Option<Slot> {
        postcard::from_bytes(&self.0).ok()
    }

    pub fn open(&self) -> Result<Piece, FragmentError> {
        postcard::from_bytes(&self.0).map_err(|_| FragmentError::Corrupt)
    }
}

type Waiter = oneshot::Sender<Result<(), StoreError>>;

pub struct Queue {
    records: Vec<(Arc<Record>, Vec<u8>)>,
    waiters: Vec<Waiter>,
    receipts: Vec<Receipt>,
    waiters_for_receipts: Vec<Waiter>,
    bytes: usize,
    writing: bool,
    timetable: Timetable,
    /// Why a use of the disk failed, until it has been tried again and works.
    pub trouble: Option<StoreError>,
}

impl Queue {
    pub fn new(host: &Host) -> Queue {
        let timetable = host.timetable(SYNC_PERIOD);
        let (records, waiters, receipts, waiters_for_receipts) = Default::default();
        Queue {
            records,
            waiters,
            receipts,
            waiters_for_receipts,
            bytes: 0,
            writing: false,
            timetable,
            trouble: None,
        }
    }
}

impl Store {
    /// Returns once the piece would survive a power loss.
    pub async fn put(&self, staged: Staged<impl Into<Parcel>>) -> Result<(), StoreError> {
        self.put_all(vec![staged]).await
    }

    /// They share one sync, and fail or succeed together.
    pub async fn put_all(&self, pieces: Vec<Staged<impl Into<Parcel>>>) -> Result<(), StoreError> {
        let mut records = Vec::with_capacity(pieces.len());
        for Staged { append, table, group, born, provenance, piece } in pieces {
            let Parcel(piece) = piece.into();
            // Once logged, a piece that does not decode would stop this peer at every start.
            let (slot, directory, _, _): (_, _, &[u8], [Digest; WIDTH]) =
                format::decode(&piece).or(Err(FragmentError::Corrupt))?;
            let staged = Staged { append, table, group, born, provenance, piece: () };
            records
                .push((Record::new(&staged, slot, &directory), envelope::wrap_parts(PIECE, &staged, &piece)));
        }
        if records.is_empty() {
            return Ok(());
        }
        self.await_sync(|queue, done| {
            if queue.bytes <= MAX_WAITING_BYTES {
                queue.bytes += records.iter().map(|(_, bytes)| bytes.len()).sum::<usize>();
                queue.records.extend(records);
                queue.waiters.push(done);
            }
        })
        .await
    }

    /// Returns once the receipts would survive a power loss. They share the sync of the pieces that are put meanwhile.
    pub async fn put_receipts(&self, receipts: Vec<Receipt>) -> Result<(), StoreError> {
        if receipts.is_empty() {
            return Ok(());
        }
        self.await_sync(|queue, done| {
            if queue.receipts.len() <= MAX_WAITING_RECEIPTS {
                queue.receipts.extend(receipts);
                queue.waiters_for_receipts.push(done);
            }
        })
        .await
    }

    /// `join` drops its waiter if the queue is too long.
    async fn await_sync(&self, join: impl FnOnce(&mut Queue, Waiter)) -> Result<(), StoreError> {
        let (done, outcome) = oneshot::channel();
        let idle = {
            let mut queue = self.0.queue.lock();
            join(&mut queue, done);
            !std::mem::replace(&mut queue.writing, true)
        };
        if idle {
            tokio::spawn(self.0.clone().write_all());
        }
        outcome.await.unwrap_or(Err(StoreError::Busy))
    }

    /// Why this disk should be given no new pieces, if it should not.
    pub fn trouble(&self) -> Option<StoreError> {
        self.0.queue.lock().trouble.clone()
    }

    /// It lasts until [`Store::tidy`] finds that the disk works.
    pub fn note_trouble(&self, error: StoreError) {
        self.0.queue.lock().trouble = Some(error);
    }

    /// Returns once the log has no trace of any piece that was dropped or sealed before the call. Those of the slot
    /// `harmless` may stay, beside pieces that are needed and cannot be read.
    pub async fn erase_dead(&self, harmless: Slot) -> Result<(), StoreError> {
        let shared = self.0.clone();
        let erase = move || {
            let mut log = shared.log.lock();
            let (deaths, live) = match &*shared.index.lock() {
                index if index.erased == index.deaths => return Ok(()),
                index => (index.deaths, index.records()),
            };
            let logged = live.iter().map(|record| record.slot).collect();
            if let Some(left) = log.keep_only(live)? {
                let is_harmless = Slot::all().all(|slot| slot == harmless || !left.contains(slot));
                return if is_harmless { Ok(()) } else { Err(FragmentError::Unreadable.into()) };
            }
            let mut index = shared.index.lock();
            (index.erased, index.logged) = (deaths, logged);
            Ok(())
        };
        self.0.host.blocking(erase).await
    }

    /// Frees the log of what is sealed or dropped, and tries a troubled disk again. Call it every second or so.
    pub async fn tidy(&self) -> Result<(), StoreError> {
        self.keep_register().await;
        let troubled = self.trouble().is_some();
        if !take(&mut self.0.index.lock().untidy) && !troubled {
            return Ok(());
        }
        let shared = self.0.clone();
        let tidy = move || {
            shared.make_way(0);
            let reclaimed = {
                let mut log = shared.log.lock();
                let live = shared.index.lock().records();
                log.reclaim(live)
            };
            if troubled {
                let probed = shared.log.lock().probe();
                let trouble = probed.and_then(|()| shared.probe_publishing()).err();
                shared.queue.lock().trouble = trouble;
            } else if let Err(error) = check_room(&**shared.host.disk()) {
                shared.queue.lock().trouble = Some(error);
            }
            shared.index.lock().untidy |= troubled || reclaimed != Ok(false);
            reclaimed.map(drop)
        };
        self.0.host.blocking(tidy).await
    }
}

impl Shared {
    async fn write_all(self: Arc<Self>) {
        loop {
            let now = Instant::now().into_std();
            let departure = self.queue.lock().timetable.departure(now);
            if departure > now {
                sleep_until(departure.into()).await;
            }
            let shared = self.clone();
            let puts = self.host.blocking(move || shared.write_batch()).await;
            let mut queue = self.queue.lock();
            queue.timetable.left(puts, Instant::now().into_std());
            queue.writing = !queue.records.is_empty() || !queue.receipts.is_empty();
            if !queue.writing {
                return;
            }
        }
    }

    /// Returns about how many senders shared the sync.
    fn write_batch(&self) -> usize {
        let coming = self.queue.lock().bytes;
        self.make_way(coming);
        // The log stays locked until the records are in the index, so that tidying never takes them for dead.
        let mut log = self.log.lock();
        let (records, waiters, receipts, waiters_for_receipts) = {
            let queue = &mut *self.queue.lock();
            queue.bytes = 0;
            (
                take(&mut queue.records),
                take(&mut queue.waiters),
                take(&mut queue.receipts),
                take(&mut queue.waiters_for_receipts),
            )
        };
        let outcome = log.append(&records, &receipts);
        let is_crowded_out = outcome == Err(StoreError::Full) && !records.is_empty() && !receipts.is_empty();
        let of_receipts = if is_crowded_out { log.append(&[], &receipts) } else { outcome.clone() };
        if let Err(error) = &outcome {
            self.queue.lock().trouble = Some(error.clone());
        } else {
            let mut index = self.index.lock();
            records.into_iter().for_each(|(record, _)| index.stage_synced(record));
        }
        // These pieces must not be taken to continue ones that are gone.
        let is_in_doubt = log.take_doubt();
        drop(log);
        if is_in_doubt {
            // A new segment may have nothing but receipts, and then no death of a piece would free it.
            self.index.lock().untidy |= !receipts.is_empty();
            self.notice_missing_pieces();
        }
        let puts = waiters.len().max(waiters_for_receipts.len());
        waiters_for_receipts.into_iter().for_each(|waiter| drop(waiter.send(of_receipts.clone())));
        waiters.into_iter().for_each(|waiter| drop(waiter.send(outcome.clone())));
        puts
    }
}
