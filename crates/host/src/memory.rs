//! A peer's one budget of memory, which caches, appends and queries share.
//!
//! What is in use is measured, not declared: it is the allocator's count, so nothing can be forgotten, counted twice or
//! left unreturned. Work asks for *room* just before it grows. Caches make way for it, and if that is not enough it
//! waits a bounded time or is refused. Every wait ends, so there is no deadlock.
//!
//! Room is not set aside, so two who ask at once may both be given the same. Each therefore asks again as it goes, and
//! the budget stops well short of the peer's limit. Only what will arrive in one piece, such as a large reply, is
//! [reserved](Memory::try_reserve) beforehand.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Account;

/// Less than this is always given, so that dashboards and small appends go on. Their own queues bound them.
const TRIFLE: usize = 1 << 20;
/// A cache gives up at least this at a time, so that it is not asked again at once.
const LEAST_SHED: usize = 4 << 20;
/// A peer at rest has at most one part in so many of its budget in use, besides its caches.
const PARTS_AT_REST: usize = 4;
/// Work is left this much of the budget, or all of a smaller one, however much stands.
const LEAST_FOR_WORK: usize = 48 << 20;
/// The budget is so many times the slack above it, in which a peer still keeps to its limit.
const BUDGET_PER_SLACK: usize = 6;
/// The allocator tells nobody of what is freed.
const POLL: Duration = Duration::from_millis(10);

/// Memory that is kept only to save time.
pub trait Cache: Send + Sync {
    fn bytes(&self) -> usize;
    /// Drops what it needs least, until it has no more than `bytes`. It is called from any thread.
    fn shrink_to(&self, bytes: usize);
}

/// Other work has the memory. Asking again later may help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this peer has no memory to spare")]
pub struct NoRoom;

#[derive(Clone)]
pub struct Memory(Arc<Shared>);

struct Shared {
    budget: usize,
    in_use: Box<dyn Fn() -> usize + Send + Sync>,
    /// Held while they shrink, so that two threads do not both make the same room.
    caches: Mutex<Vec<Weak<dyn Cache>>>,
    reserved: AtomicUsize,
    /// Held from finding room to reserving it, so that two threads do not both get the same.
    reserving: Mutex<()>,
    standing: AtomicUsize,
    shed: AtomicU64,
    refusals: Mutex<Refusals>,
    rivals: Mutex<Vec<Weak<Rivals>>>,
}

#[derive(Default)]
struct Refusals {
    count: u64,
    /// The query that got the latest, and how many in a row. See [`Account`].
    query: u64,
    in_a_row: u64,
}

/// Adds up the room that is given to all work but one query's, trifles aside. See [`Memory::rivals_of`].
pub struct Rivals {
    query: u64,
    given: AtomicUsize,
}

/// Counts as in use until it is dropped.
pub struct Reservation(Memory, usize);

impl std::fmt::Debug for Reservation {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "Reservation({})", self.1)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.0.reserved.fetch_sub(self.1, Relaxed);
    }
}

/// For metrics.
#[derive(Clone, Copy, Debug)]
pub struct MemoryUsage {
    pub budget: usize,
    pub in_use: usize,
    pub cached: usize,
    /// Bytes that caches have given up to make room.
    pub shed: u64,
    pub refusals: u64,
}

impl Memory {
    pub fn new(budget: usize, in_use: impl Fn() -> usize + Send + Sync + 'static) -> Memory {
        let (caches, reserved, reserving, standing, shed, refusals, rivals) = Default::default();
        Memory(Arc::new(Shared {
            budget,
            in_use: Box::new(in_use),
            caches,
            reserved,
            reserving,
            standing,
            shed,
            refusals,
            rivals,
        }))
    }

    /// For peers that share a process, and so an allocator.
    pub fn unlimited() -> Memory {
        Memory::new(usize::MAX, || 0)
    }

    /// From now on so much of what is in use *stands*: it can neither make way nor be refused, like a voter's catalog. It
    /// counts in the budget, until that would leave too little for work.
    pub fn set_standing(&self, bytes: usize) {
        self.0.standing.store(bytes, Relaxed);
    }

    pub fn standing(&self) -> usize {
        self.0.standing.load(Relaxed)
    }

    /// Whether so much stands that work may take the peer past its limit.
    pub fn is_outgrown(&self) -> bool {
        self.standing() > self.most_standing()
    }

    /// How much may stand without that.
    pub fn most_standing(&self) -> usize {
        let budget = self.0.budget;
        budget.saturating_sub(LEAST_FOR_WORK).max(budget / BUDGET_PER_SLACK)
    }

    /// How much may be in use besides what stands.
    fn for_work(&self) -> usize {
        self.0.budget.saturating_sub(self.standing()).max(LEAST_FOR_WORK.min(self.0.budget))
    }

    /// From now on, and for as long as it lives, the cache makes way for work.
    pub fn enrol<C: Cache + 'static>(&self, cache: C) -> Arc<C> {
        let cache = Arc::new(cache);
        self.0.caches.lock().push(Arc::downgrade(&cache) as _);
        cache
    }

    /// Makes room for about `bytes` more, now or never. The caller must hold no cache's lock.
    pub fn try_room(&self, bytes: usize) -> Result<(), NoRoom> {
        self.try_all_of(self.at_most(bytes))
    }

    /// Like [`Memory::try_room`], however much that is. A peer at rest may refuse it too.
    pub(crate) fn try_all_of(&self, bytes: usize) -> Result<(), NoRoom> {
        self.make_room(bytes).then(|| self.give(bytes)).ok_or_else(|| self.refuse())
    }

    /// Like [`Memory::try_room`], and keeps the room from others. Drop the result once the memory has been taken.
    pub fn try_reserve(&self, bytes: usize) -> Result<Reservation, NoRoom> {
        let _alone = (bytes >= TRIFLE).then(|| self.0.reserving.lock());
        self.try_room(bytes).map(|()| self.reserve(bytes))
    }

    /// Keeps room from others, whether or not there is any.
    pub fn reserve(&self, bytes: usize) -> Reservation {
        let bytes = self.at_most(bytes);
        self.0.reserved.fetch_add(bytes, Relaxed);
        Reservation(self.clone(), bytes)
    }

    /// Waits for other work to end, if need be. Whoever holds much meanwhile should have little `patience`.
    pub async fn room(&self, bytes: usize, patience: Duration) -> Result<(), NoRoom> {
        let mut deadline = None;
        while !self.make_room(self.at_most(bytes)) {
            if *deadline.get_or_insert_with(|| Instant::now() + patience) <= Instant::now() {
                return Err(self.refuse());
            }
            sleep(POLL).await;
        }
        self.give(self.at_most(bytes));
        Ok(())
    }

    pub fn usage(&self) -> MemoryUsage {
        let Shared { budget, in_use, caches, shed, .. } = &*self.0;
        let cached = caches.lock().iter().filter_map(Weak::upgrade).map(|cache| cache.bytes()).sum();
        let (shed, refusals) = (shed.load(Relaxed), self.refusals());
        MemoryUsage { budget: *budget, in_use: in_use(), cached, shed, refusals }
    }

    /// How often work has asked for room in vain.
    pub fn refusals(&self) -> u64 {
        self.0.refusals.lock().count
    }

    /// Whether `query` has been refused, and nobody else has, since there were so many [refusals](Memory::refusals).
    pub fn has_refused_only(&self, query: u64, since: u64) -> bool {
        let refusals = self.0.refusals.lock();
        refusals.query == query && (1..=refusals.in_a_row).contains(&(refusals.count - since))
    }

    /// Whether most of the budget is to be had.
    pub fn is_at_rest(&self) -> bool {
        let MemoryUsage { in_use, cached, .. } = self.usage();
        let taken = (in_use + self.0.reserved.load(Relaxed)).saturating_sub(cached + self.standing());
        taken <= self.for_work() / PARTS_AT_REST
    }

    /// It counts from now on, for as long as it lives.
    pub fn rivals_of(&self, query: u64) -> Arc<Rivals> {
        let (rivals, mut all) = (Arc::new(Rivals { query, given: 0.into() }), self.0.rivals.lock());
        all.retain(|rivals| rivals.strong_count() > 0);
        all.push(Arc::downgrade(&rivals));
        rivals
    }

    /// Whether they have been given no more, all told, than a peer [at rest](Memory::is_at_rest) has in use.
    pub fn are_slight(&self, rivals: &Rivals) -> bool {
        rivals.given.load(Relaxed) <= self.for_work() / PARTS_AT_REST
    }

    fn give(&self, bytes: usize) {
        if bytes >= TRIFLE {
            let query = Account::current().query;
            for rivals in self.0.rivals.lock().iter().filter_map(Weak::upgrade) {
                rivals.given.fetch_add(if rivals.query == query { 0 } else { bytes }, Relaxed);
            }
        }
    }

    fn refuse(&self) -> NoRoom {
        let (query, refusals) = (Account::current().query, &mut *self.0.refusals.lock());
        let in_a_row = if refusals.query == query { refusals.in_a_row + 1 } else { 1 };
        *refusals = Refusals { count: refusals.count + 1, query, in_a_row };
        NoRoom
    }

    /// A peer at rest must be able to grant any request, or that would be refused for ever.
    fn at_most(&self, bytes: usize) -> usize {
        bytes.min(self.for_work() / 2)
    }

    /// The largest cache gives first, so that a small one, which saves the most for each byte, is the last to suffer.
    fn make_room(&self, bytes: usize) -> bool {
        let Shared { in_use, reserved, .. } = &*self.0;
        let budget = self.for_work().saturating_add(self.standing());
        let lacking = || (in_use() + reserved.load(Relaxed)).saturating_add(bytes).saturating_sub(budget);
        if bytes < TRIFLE || lacking() == 0 {
            return true;
        }
        let enrolled = self.0.caches.lock();
        let caches: Vec<_> = enrolled.iter().filter_map(Weak::upgrade).collect();
        loop {
            let (lacking, sizes) = (lacking(), caches.iter().map(|cache| cache.bytes()));
            // Caches are not emptied in vain: that would slow the very work whose end is awaited.
            if lacking == 0 || lacking > sizes.sum() {
                return lacking == 0;
            }
            let sized = caches.iter().map(|cache| (cache, cache.bytes()));
            let Some((largest, before)) = sized.max_by_key(|&(_, size)| size) else { return false };
            largest.shrink_to(before.saturating_sub(lacking.min(before / 4).max(LEAST_SHED)));
            match before.saturating_sub(largest.bytes()) {
                0 => return false,
                shed => self.0.shed.fetch_add(shed as u64, Relaxed),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[derive(Clone)]
    struct Part(Arc<AtomicUsize>);

    impl Cache for Part {
        fn bytes(&self) -> usize {
            self.0.load(Relaxed)
        }

        fn shrink_to(&self, bytes: usize) {
            self.0.fetch_min(bytes, Relaxed);
        }
    }

    /// A budget of 192 MiB, of which work, a large cache and a small one have so many.
    fn memory(mibs: [usize; 3]) -> (Memory, [Arc<Part>; 3]) {
        let parts = mibs.map(|mib| Part(Arc::new((mib * MIB).into())));
        let measured = parts.clone();
        let memory = Memory::new(192 * MIB, move || measured.iter().map(|part| part.bytes()).sum());
        let [work, large, small] = parts;
        let parts = [Arc::new(work), memory.enrol(large), memory.enrol(small)];
        (memory, parts)
    }

    #[test]
    fn the_largest_cache_makes_way_first_and_none_in_vain() {
        let (memory, parts) = memory([100, 64, 16]);
        let mibs = || parts.each_ref().map(|part| part.bytes() / MIB);
        assert_eq!((memory.try_room(12 * MIB), mibs()), (Ok(()), [100, 64, 16]));
        assert_eq!((memory.try_room(40 * MIB), mibs()), (Ok(()), [100, 36, 16]));
        assert_eq!((memory.try_room(93 * MIB), mibs()), (Err(NoRoom), [100, 36, 16]));
        assert_eq!((memory.try_room(92 * MIB), mibs()), (Ok(()), [100, 0, 0]));
    }

    #[test]
    fn a_full_peer_gives_trifles_and_one_at_rest_gives_anything() {
        assert_eq!(memory([300, 0, 0]).0.try_room(100_000), Ok(()));
        assert_eq!(memory([30, 64, 16]).0.try_room(1 << 40), Ok(()));
    }

    #[test]
    fn what_stands_counts_in_the_budget_until_too_little_is_left_for_work() {
        // How much stands, how much is in use, how much work may still have, and whether that is past the budget.
        for (standing, in_use, room, is_outgrown) in
            [(100, 170, 22, false), (144, 170, 22, false), (200, 230, 18, true)]
        {
            let (memory, _) = memory([in_use, 0, 0]);
            memory.set_standing(standing * MIB);
            assert_eq!([room, room + 1].map(|mib| memory.try_room(mib * MIB)), [Ok(()), Err(NoRoom)]);
            assert_eq!(memory.is_outgrown(), is_outgrown);
        }
    }

    #[test]
    fn what_is_reserved_is_not_given_again_until_it_is_dropped() {
        let (memory, _) = memory([100, 0, 0]);
        let reserved = memory.try_reserve(60 * MIB).unwrap();
        assert_eq!(memory.try_room(60 * MIB), Err(NoRoom));
        drop(reserved);
        assert_eq!(memory.try_room(60 * MIB), Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn it_waits_for_work_to_end_but_not_for_ever() {
        let (memory, [work, ..]) = memory([180, 0, 0]);
        let second = Duration::from_secs(1);
        assert_eq!(memory.room(32 * MIB, second).await, Err(NoRoom));
        let ending = async {
            sleep(second / 2).await;
            work.shrink_to(0);
        };
        assert_eq!(tokio::join!(memory.room(32 * MIB, second), ending).0, Ok(()));
        assert_eq!(memory.usage().refusals, 1);
    }
}
