//! The store's bounded caches. Everything in them can be read from the disk again, and makes way for work that needs
//! the memory. So the sizes here are only the most that each may have of an otherwise idle peer.

use std::sync::Arc;

use foldhash::fast::FixedState;
use host::{Host, Memory};
use layout::{Directory, Lane};
use pack::Presence;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

use crate::index::Generation;
use crate::open::Joined;
use crate::sealed::SealedFile;
use crate::strays::Strays;

/// Or half of the process's descriptors, if that is less: sockets need them too.
const FILES: u64 = 2048;
/// Enough for a year of a table that has next to no rows in each stripe.
const COPY_BYTES: u64 = 40 << 20;
/// A long query visits every directory, so once they do not all fit, most are read anew each time.
const DIRECTORY_BYTES: u64 = 128 << 20;
/// A large stripe of each of two tables, and the two before them while those wait to be sealed.
const JOINED_BYTES: u64 = 96 << 20;
/// Enough for a column of a week's 11 million lines, even if no stripe repeats a value.
const PRESENCE_BYTES: u64 = 16 << 20;
/// Enough for a dozen columns of a week's late rows, if those are one in a hundred.
const STRAY_BYTES: u64 = 12 << 20;

#[derive(Clone)]
struct AsGiven;

impl<T> Weighter<Generation, (T, usize)> for AsGiven {
    fn weight(&self, _: &Generation, (_, weight): &(T, usize)) -> u64 {
        (*weight).max(1) as u64
    }
}

/// Its policy (S3-FIFO) keeps part of a scan that is larger than the cache, where LRU would keep none of it.
pub struct Bounded<T>(Cache<Generation, (Arc<T>, usize), AsGiven, FixedState>);

impl<T> Bounded<T> {
    fn new(capacity: u64) -> Self {
        let mut options = OptionsBuilder::new();
        let options = options.shards(1).estimated_items_capacity(256).weight_capacity(capacity).build();
        let options = options.expect("the options are constants");
        Bounded(Cache::with_options(options, AsGiven, FixedState::default(), DefaultLifecycle::default()))
    }

    pub fn get(&self, generation: Generation) -> Option<Arc<T>> {
        self.0.get(&generation).map(|(value, _)| value)
    }

    /// Whether keeping more is likely to push something out.
    pub fn is_crowded(&self) -> bool {
        self.0.weight() > self.0.capacity() / 8 * 7
    }

    pub fn keep(&self, generation: Generation, value: &Arc<T>, weight: usize) {
        self.0.insert(generation, (value.clone(), weight));
    }

    /// Adds to the weight of a value, if it is still here. That does not count as a use.
    pub fn grow(&self, generation: Generation, by: usize) {
        if let Some((value, weight)) = self.0.peek(&generation) {
            _ = self.0.replace(generation, (value, weight + by), true);
        }
    }
}

impl<T: Send + Sync + 'static> Bounded<T> {
    /// One that is weighed in bytes, and makes way for work.
    fn within(memory: &Memory, bytes: u64) -> Arc<Self> {
        memory.enrol(Self::new(bytes))
    }
}

impl<T: Send + Sync> host::Cache for Bounded<T> {
    fn bytes(&self) -> usize {
        self.0.weight() as usize
    }

    fn shrink_to(&self, bytes: usize) {
        let capacity = self.0.capacity();
        self.0.set_capacity(bytes as u64);
        self.0.set_capacity(capacity);
    }
}

type Surveys = Vec<(Lane, Arc<Presence>)>;

pub struct Caches {
    pub files: Bounded<SealedFile>,
    /// Of tiny files that there is no descriptor for.
    pub copies: Arc<Bounded<SealedFile>>,
    pub directories: Arc<Bounded<Directory>>,
    pub joined: Arc<Bounded<Mutex<Joined>>>,
    pub presences: Arc<Bounded<Surveys>>,
    pub strays: Arc<Bounded<Strays>>,
}

impl Caches {
    pub fn new(host: &Host) -> Caches {
        let memory = host.memory();
        Caches {
            files: Bounded::new(FILES.min(host.most_files() / 2)),
            copies: Bounded::within(memory, COPY_BYTES),
            directories: Bounded::within(memory, DIRECTORY_BYTES),
            joined: Bounded::within(memory, JOINED_BYTES),
            presences: Bounded::within(memory, PRESENCE_BYTES),
            strays: Bounded::within(memory, STRAY_BYTES),
        }
    }

    pub fn clear(&self) {
        self.copies.0.clear();
        self.directories.0.clear();
        self.joined.0.clear();
        self.presences.0.clear();
        self.strays.0.clear();
    }

    pub fn forget(&self, generation: Generation) {
        self.files.0.remove(&generation);
        self.copies.0.remove(&generation);
        self.directories.0.remove(&generation);
        self.joined.0.remove(&generation);
        self.presences.0.remove(&generation);
        self.strays.0.remove(&generation);
    }
}
