//! What a stand-in was sent, kept on its disk for the next holder that is out.
//!
//! Rebuilding one slice of a column brings the other nine here too. Stragglers change, but the columns that analysts
//! ask for do not, so a stand-in that keeps all ten answers for any holder of its group with no traffic at all.
//!
//! Only a slot that may decode the family ever puts any of it here (invariant 1). Even so the files are encrypted, under
//! a key that dies with the process: a stolen disk shows no more than its fragments do, and a rotten or stale one is
//! noticed. Nothing here is needed (invariant 7), so nothing is synced, and nobody waits for a write.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use host::Host;
use layout::{Part, StripeId, Symbols};
use pack::Packed;
use parking_lot::Mutex;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tokio::sync::{Mutex as AsyncMutex, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout_at};

use crate::cache::{Key, of_stripe};

const DIR: &str = "stash";
/// What comes while this much waits to be written is not kept.
const QUEUE_BYTES: usize = 32 << 20;
/// Writing is a sixth of what a rebuild costs its stand-in. So it waits for a pause this long, or until most of the queue is full.
const LULL: Duration = Duration::from_millis(150);
/// As in the cache, a full stash gives up only what is idle, or a scan larger than it would never hit.
const IDLE: Duration = Duration::from_secs(120);
/// So a cluster without stragglers pays nothing.
const EXPIRY: Duration = Duration::from_secs(15 * 60);
const SWEEP_EVERY: Duration = Duration::from_secs(10);
/// The stash grows only while the disk has this many times its size left for appends, and is emptied once it has less
/// than its size.
const FREE_FACTOR: u64 = 4;

pub(crate) struct Stash {
    host: Host,
    budget: u64,
    cipher: LessSafeKey,
    index: Mutex<Index>,
    queue: Arc<Semaphore>,
    /// When something was last queued.
    offered: watch::Sender<Instant>,
    /// The last file's number. A write holds it, so the stash takes one disk thread at most.
    writer: Arc<AsyncMutex<u64>>,
}

#[derive(Default)]
struct Index {
    places: BTreeMap<Key, Place>,
    files: BTreeMap<u64, File>,
    sweeping: bool,
}

/// One batch, which is written once and removed whole.
struct File {
    bytes: u64,
    used: Instant,
}

/// Where one slice of one column of a stripe is.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    file: u64,
    offset: u32,
    lanes: [u32; 3],
}

impl Place {
    /// No two places are alike, since a file's number is never used again.
    fn nonce(self) -> Nonce {
        let bytes = (u128::from(self.file) << 32 | u128::from(self.offset)).to_le_bytes();
        Nonce::assume_unique_for_key(*bytes.first_chunk().expect("a nonce is shorter"))
    }
}

fn name_of(file: u64) -> String {
    format!("{DIR}/{file}")
}

impl Stash {
    /// Removes what an earlier process left, which nobody can read any more.
    pub fn start(host: Host, budget: u64) -> Arc<Stash> {
        let key = UnboundKey::new(&AES_256_GCM, &host.random_key()).expect("it has 256 bits");
        let writer = Arc::new(AsyncMutex::new(0));
        let (turn, disk) = (writer.clone().try_lock_owned(), host.disk().clone());
        tokio::spawn(host.blocking(move || {
            for name in disk.list(DIR).unwrap_or_default() {
                disk.remove(&format!("{DIR}/{name}")).ok();
            }
            drop(turn);
        }));
        let (cipher, queue) = (LessSafeKey::new(key), Arc::new(Semaphore::new(QUEUE_BYTES)));
        let offered = watch::Sender::new(Instant::now());
        Arc::new(Stash { host, budget, cipher, index: Mutex::default(), queue, offered, writer })
    }

    pub fn is_on(&self) -> bool {
        self.budget > 0
    }

    fn most_bytes(&self) -> u64 {
        self.budget.min(store::spare_bytes(&**self.host.disk()) / FREE_FACTOR)
    }

    pub fn bytes(&self) -> u64 {
        self.index.lock().files.values().map(|file| file.bytes).sum()
    }

    pub fn find(&self, key: &Key) -> Option<Place> {
        let mut index = self.index.lock();
        let place = *index.places.get(key)?;
        index.files.get_mut(&place.file)?.used = Instant::now();
        Some(place)
    }

    /// It blocks. A file that fails once is given up.
    pub fn read(&self, place: Place) -> Option<Symbols> {
        let read = || {
            let len = place.lanes.iter().sum::<u32>() as usize + AES_256_GCM.tag_len();
            let file = self.host.disk().open(&name_of(place.file)).ok()?;
            let mut bytes = file.read(len, place.offset.into()).ok()?;
            self.cipher.open_in_place(place.nonce(), Aad::empty(), &mut bytes).ok()?;
            let mut bytes = Bytes::from(bytes);
            let [low, high, null] =
                place.lanes.map(|len| Packed::from_bytes(bytes.split_to(len as usize)).ok());
            Some(Symbols::new([low?, high?, null?]))
        };
        read().or_else(|| {
            self.remove(|number, _| number == place.file);
            None
        })
    }

    /// Keeps these soon, if there is room.
    pub fn offer(self: &Arc<Self>, items: Vec<(Key, Symbols)>) {
        let new = items.into_iter().filter(|(key, _)| self.find(key).is_none());
        let items: Vec<_> =
            new.map(|(key, symbols)| (key, Part::ALL.map(|part| symbols.part(part).to_bytes()))).collect();
        let bytes: usize = items.iter().flat_map(|(_, lanes)| lanes).map(Bytes::len).sum();
        let room = u32::try_from(bytes).ok().and_then(|n| self.queue.clone().try_acquire_many_owned(n).ok());
        let (Some(room), false, stash) = (room, items.is_empty(), self.clone()) else { return };
        self.offered.send_replace(Instant::now());
        tokio::spawn(async move {
            let (mut last, host) = (stash.writer.clone().lock_owned().await, stash.host.clone());
            stash.lull().await;
            let write = move || {
                *last += 1;
                if stash.make_way(bytes as u64) {
                    stash.write(*last, items, bytes).ok();
                }
                drop((room, last));
                stash
            };
            host.blocking(write).await.sweep().await;
        });
    }

    /// Removes each file that has anything of these stripes.
    pub async fn erase(self: Arc<Self>, stripes: BTreeSet<StripeId>) {
        let files = {
            let places = &self.index.lock().places;
            BTreeSet::from_iter(stripes.iter().flat_map(|&id| of_stripe(places, id)).map(|(_, it)| it.file))
        };
        if !files.is_empty() {
            self.host.clone().blocking(move || self.remove(|number, _| files.contains(&number))).await;
        }
    }

    async fn lull(&self) {
        let mut offered = self.offered.subscribe();
        while self.queue.available_permits() > QUEUE_BYTES / 4 {
            let until = *offered.borrow_and_update() + LULL;
            if timeout_at(until, offered.changed()).await.is_err() {
                return;
            }
        }
    }

    fn make_way(&self, bytes: u64) -> bool {
        let most = self.most_bytes();
        if self.bytes() + bytes > most {
            self.remove(|_, file| file.used.elapsed() > IDLE);
        }
        self.bytes() + bytes <= most
    }

    fn write(&self, file: u64, items: Vec<(Key, [Bytes; 3])>, bytes: usize) -> io::Result<()> {
        let (mut sealed, mut places) = (Vec::with_capacity(bytes + items.len() * 32), Vec::new());
        for (key, lanes) in items {
            let start = sealed.len();
            lanes.iter().for_each(|lane| sealed.extend_from_slice(lane));
            let place = Place { file, offset: start as u32, lanes: lanes.map(|lane| lane.len() as u32) };
            let tag =
                self.cipher.seal_in_place_separate_tag(place.nonce(), Aad::empty(), &mut sealed[start..]);
            sealed.extend_from_slice(tag.map_err(|_| io::ErrorKind::InvalidInput)?.as_ref());
            places.push((key, place));
        }
        let (disk, name) = (self.host.disk(), name_of(file));
        disk.create(&name)
            .and_then(|out| out.write_at(&sealed, 0))
            .inspect_err(|_| _ = disk.remove(&name))?;
        let mut index = self.index.lock();
        index.files.insert(file, File { bytes: sealed.len() as u64, used: Instant::now() });
        index.places.extend(places);
        Ok(())
    }

    /// It blocks.
    fn remove(&self, is_unwanted: impl Fn(u64, &File) -> bool) {
        let gone: Vec<_> = {
            let Index { places, files, .. } = &mut *self.index.lock();
            let gone: Vec<_> = files.extract_if(.., |&number, file| is_unwanted(number, file)).collect();
            if !gone.is_empty() {
                places.retain(|_, place| files.contains_key(&place.file));
            }
            gone
        };
        gone.into_iter().for_each(|(file, _)| _ = self.host.disk().remove(&name_of(file)));
    }

    /// Runs only while something is kept, so that an idle peer has no timer.
    async fn sweep(self: Arc<Self>) {
        if std::mem::replace(&mut self.index.lock().sweeping, true) {
            return;
        }
        let goes_on = || {
            let mut index = self.index.lock();
            index.sweeping = !index.files.is_empty();
            index.sweeping
        };
        while goes_on() {
            sleep(SWEEP_EVERY).await;
            let stash = self.clone();
            let sweep = move || {
                let is_cramped = store::spare_bytes(&**stash.host.disk()) < stash.bytes();
                stash.remove(|_, file| is_cramped || file.used.elapsed() > EXPIRY);
            };
            self.host.blocking(sweep).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use layout::{ColumnId, Digest, Position, StripeName};

    use super::*;

    fn item(stripe: u64) -> (Key, Symbols) {
        let name = StripeName { id: StripeId(stripe), appends: 1, digest: Digest::EMPTY };
        let noise: Vec<_> = (0..1 << 13).map(|word| Digest(stripe).mix(word).0 as i64).collect();
        ((name, Position(0), ColumnId(0)), Symbols { low: Packed::encode(&noise), ..Symbols::default() })
    }

    async fn put(stash: &Arc<Stash>, stripe: u64) {
        stash.offer(vec![item(stripe)]);
        drop(stash.queue.acquire_many(QUEUE_BYTES as u32).await);
    }

    fn get(stash: &Stash, stripe: u64) -> Option<Packed> {
        Some(stash.read(stash.find(&item(stripe).0)?)?.low)
    }

    #[tokio::test]
    async fn a_file_shows_nothing_and_a_changed_or_swapped_one_is_not_believed() {
        let dir = tempfile::tempdir().unwrap();
        let (stash, path) =
            (Stash::start(Host::real(dir.path()), 1 << 20), |n: u64| dir.path().join(name_of(n + 1)));
        for stripe in 0..3 {
            put(&stash, stripe).await;
            assert!(get(&stash, stripe) == Some(item(stripe).1.low));
        }
        let (mut stored, plain) = (std::fs::read(path(0)).unwrap(), item(0).1.low.to_bytes());
        assert!(!stored.windows(16).any(|window| *window == plain[1000..1016]));

        std::fs::write(path(1), &stored).unwrap();
        stored[1000] ^= 1;
        std::fs::write(path(0), &stored).unwrap();
        assert!(get(&stash, 0).is_none() && get(&stash, 1).is_none() && get(&stash, 2).is_some());

        drop(Stash::start(Host::real(dir.path()), 1 << 20).writer.lock().await);
        assert_eq!(stash.host.disk().list(DIR).unwrap(), [""; 0]);
    }

    #[tokio::test]
    async fn an_erased_stripe_leaves_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let stash = Stash::start(Host::real(dir.path()), 1 << 20);
        for stripe in 0..3 {
            put(&stash, stripe).await;
        }
        stash.clone().erase([StripeId(1)].into()).await;
        assert_eq!([0, 1, 2].map(|stripe| get(&stash, stripe).is_some()), [true, false, true]);
        assert_eq!(stash.host.disk().list(DIR).unwrap(), ["1", "3"]);
    }

    #[tokio::test(start_paused = true)]
    async fn it_keeps_to_its_budget_and_empties_when_unused() {
        let dir = tempfile::tempdir().unwrap();
        let stash = Stash::start(Host::real(dir.path()), 1 << 20);
        for stripe in 0..20 {
            put(&stash, stripe).await;
        }
        assert!(stash.bytes() <= 1 << 20 && get(&stash, 0).is_some() && get(&stash, 19).is_none());
        sleep(IDLE * 2).await;
        put(&stash, 19).await;
        assert!(get(&stash, 0).is_none() && get(&stash, 19).is_some());
        sleep(EXPIRY + SWEEP_EVERY * 2).await;
        assert_eq!(stash.host.disk().list(DIR).unwrap(), [""; 0]);
    }
}
