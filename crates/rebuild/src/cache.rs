//! Rebuilt columns, kept while their holder is out, and shared by those who want them at the same time.
//!
//! A key names its stripe's version, so an entry is never stale. Scans go round and round the same
//! stripes, and evicting the oldest for the newest would then keep nothing until its next use. So a
//! full cache gives up only entries that have been idle for a while, and otherwise admits nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use layout::{ColumnId, Digest, Position, StripeId, StripeName, Symbols};
use pack::Selection;
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};
use tokio::time::{Instant, sleep};

const BUDGET: usize = 48 << 20;
const ENTRY_OVERHEAD: usize = 400;
/// An entry unused for this long makes way for a new one.
const IDLE: Duration = Duration::from_secs(10);
/// An entry unused for this long is dropped.
const EXPIRY: Duration = Duration::from_secs(60);

pub(crate) type Key = (StripeName, Position, ColumnId);

/// The entries of one stripe, in any version.
pub(crate) fn of_stripe<T>(map: &BTreeMap<Key, T>, id: StripeId) -> impl Iterator<Item = (&Key, &T)> {
    let first = (StripeName { id, appends: 0, digest: Digest(0) }, Position(0), ColumnId(0));
    map.range(first..).take_while(move |(key, _)| key.0.id == id)
}

type Flight = AsyncMutex<Option<Rebuilt>>;

#[derive(Clone)]
struct Rebuilt {
    symbols: Symbols,
    /// The lines that it has, unless that is all.
    rows: Option<Selection>,
}

impl Rebuilt {
    /// The symbols, if they have these `rows`, or all.
    fn covering(&self, rows: Option<&Selection>) -> Option<Symbols> {
        let covers = self.rows.as_ref().is_none_or(|own| rows.is_some_and(|rows| own.covers(rows)));
        covers.then(|| self.symbols.clone())
    }

    fn cost(&self) -> usize {
        self.symbols.byte_len() + self.rows.as_ref().map_or(0, Selection::byte_len) + ENTRY_OVERHEAD
    }
}

#[derive(Default)]
pub(crate) struct Cache(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    kept: BTreeMap<Key, (Rebuilt, Instant)>,
    bytes: usize,
    made_way: Option<Instant>,
    sweeping: bool,
    flights: BTreeMap<Key, Weak<Flight>>,
}

impl Entries {
    fn drop_unused(&mut self, time: Duration) {
        self.kept.retain(|_, (_, used)| used.elapsed() < time);
        self.bytes = self.kept.values().map(|(rebuilt, _)| rebuilt.cost()).sum();
    }
}

/// The sole right to rebuild a column. If it is dropped unfulfilled, the next in line gets it.
pub(crate) struct Claim {
    cache: Arc<Cache>,
    key: Key,
    flight: Option<OwnedMutexGuard<Option<Rebuilt>>>,
}

impl Cache {
    /// The column, with at least `rows`, or whole.
    pub fn get(&self, key: &Key, rows: Option<&Selection>) -> Option<Symbols> {
        let mut entries = self.0.lock();
        let (rebuilt, used) = entries.kept.get_mut(key)?;
        rebuilt.covering(rows).inspect(|_| *used = Instant::now())
    }

    pub fn erase(&self, stripes: &BTreeSet<StripeId>) {
        let mut entries = self.0.lock();
        let keys = stripes.iter().flat_map(|&id| of_stripe(&entries.kept, id)).map(|(key, _)| *key);
        for key in Vec::from_iter(keys) {
            entries.bytes -= entries.kept.remove(&key).map_or(0, |(old, _)| old.cost());
        }
    }

    /// Waits for whoever is rebuilding the column. Take claims in order of key, or two may deadlock.
    pub async fn get_or_claim(
        self: &Arc<Self>,
        key: Key,
        rows: Option<&Selection>,
    ) -> Result<Symbols, Claim> {
        let flight = {
            let mut entries = self.0.lock();
            let flight = entries.flights.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            entries.flights.insert(key, Arc::downgrade(&flight));
            flight
        };
        // Made before the wait, so that a waiter that is cancelled tidies up too.
        let mut claim = Claim { cache: self.clone(), key, flight: None };
        let flown = claim.flight.insert(flight.lock_owned().await).as_ref().and_then(|it| it.covering(rows));
        flown.or_else(|| self.get(&key, rows)).ok_or(claim)
    }

    /// It takes the place of what had too few of the rows.
    fn keep(self: &Arc<Self>, key: Key, rebuilt: &Rebuilt) {
        let (mut entries, now) = (self.0.lock(), Instant::now());
        entries.bytes -= entries.kept.remove(&key).map_or(0, |(old, _)| old.cost());
        let is_full = |entries: &Entries| entries.bytes + rebuilt.cost() > BUDGET;
        if is_full(&entries) && entries.made_way.is_none_or(|last| last.elapsed() > IDLE / 10) {
            entries.drop_unused(IDLE);
            entries.made_way = Some(now);
        }
        if !is_full(&entries) {
            entries.kept.insert(key, (rebuilt.clone(), now));
            entries.bytes += rebuilt.cost();
            if !std::mem::replace(&mut entries.sweeping, true) {
                tokio::spawn(self.clone().sweep());
            }
        }
    }

    /// Runs only while something is kept, so that an idle peer has no timer.
    async fn sweep(self: Arc<Self>) {
        loop {
            sleep(IDLE).await;
            let mut entries = self.0.lock();
            entries.drop_unused(EXPIRY);
            if entries.kept.is_empty() {
                entries.sweeping = false;
                return;
            }
        }
    }
}

impl host::Cache for Cache {
    fn bytes(&self) -> usize {
        self.0.lock().bytes
    }

    fn shrink_to(&self, bytes: usize) {
        let entries = &mut *self.0.lock();
        let mut by_use: Vec<_> = entries.kept.iter().map(|(&key, &(_, used))| (used, key)).collect();
        by_use.sort_unstable();
        for (_, key) in by_use {
            if entries.bytes > bytes
                && let Some((rebuilt, _)) = entries.kept.remove(&key)
            {
                entries.bytes -= rebuilt.cost();
            }
        }
    }
}

impl Claim {
    pub fn fulfil(mut self, symbols: &Symbols, rows: Option<&Selection>) {
        let rebuilt = Rebuilt { symbols: symbols.clone(), rows: rows.cloned() };
        self.cache.keep(self.key, &rebuilt);
        self.flight.iter_mut().for_each(|flight| **flight = Some(rebuilt.clone()));
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.flight = None;
        let mut entries = self.cache.0.lock();
        if entries.flights.get(&self.key).is_some_and(|flight| flight.strong_count() == 0) {
            entries.flights.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use layout::{Digest, StripeId};
    use pack::Packed;

    use super::*;

    fn key(stripe: u64) -> Key {
        (StripeName { id: StripeId(stripe), appends: 1, digest: Digest::EMPTY }, Position(0), ColumnId(0))
    }

    #[tokio::test(start_paused = true)]
    async fn it_keeps_to_its_budget_and_empties_when_unused() {
        let cache = Arc::new(Cache::default());
        let noise: Vec<_> = (0..1 << 17).map(|word| Digest::EMPTY.mix(word).0 as i64).collect();
        let megabyte = Symbols { low: Packed::encode(&noise), ..Symbols::default() };
        for stripe in 0..100 {
            cache.get_or_claim(key(stripe), None).await.unwrap_err().fulfil(&megabyte, None);
        }
        assert!(cache.0.lock().bytes <= BUDGET && cache.0.lock().flights.is_empty());
        assert!(cache.get(&key(0), None).is_some() && cache.get(&key(99), None).is_none());

        sleep(IDLE * 2).await;
        cache.get_or_claim(key(99), None).await.unwrap_err().fulfil(&megabyte, None);
        assert!(cache.get(&key(0), None).is_none() && cache.get(&key(99), None).is_some());

        sleep(EXPIRY + IDLE * 2).await;
        assert!(cache.0.lock().bytes == 0 && !cache.0.lock().sweeping);
    }
}
