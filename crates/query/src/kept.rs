//! Tasks' partial results, kept between the rounds of one query.
//!
//! A round's request describes its task in full, so losing one of these costs only time. They are
//! named by query, and never serve another.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use aggregate::Partial;
use layout::Digest;
use parking_lot::Mutex;
use tokio::time::Instant;

const BUDGET: usize = 64 << 20;
const LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Kept(Arc<Mutex<VecDeque<Entry>>>);

struct Entry {
    name: Digest,
    until: Instant,
    bytes: usize,
    partial: Arc<Partial>,
}

impl Kept {
    /// Several rounds of a query may be in flight at once, so they share it.
    pub fn get(&self, name: Digest) -> Option<Arc<Partial>> {
        self.0.lock().iter().find(|entry| entry.name == name).map(|entry| entry.partial.clone())
    }

    /// Keeps it, or keeps it longer.
    pub fn put(&self, name: Digest, partial: Arc<Partial>) {
        let until = Instant::now() + LIFETIME;
        let mut entries = self.0.lock();
        entries.retain(|entry| entry.name != name);
        entries.push_back(Entry { name, until, bytes: partial.bytes(), partial });
        while entries.iter().map(|entry| entry.bytes).sum::<usize>() > BUDGET {
            entries.pop_front();
        }
        let entries = self.0.clone();
        tokio::spawn(async move {
            tokio::time::sleep_until(until).await;
            entries.lock().retain(|entry| entry.until > until);
        });
    }
}
