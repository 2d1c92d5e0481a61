//! Partial results, kept between the rounds of one query.
//!
//! A round's request describes its task in full, so losing one of these costs only time. They are
//! named by query, and never serve another.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use aggregate::{Ask, Job, Partial, Reply};
use host::{Cache, Priority};
use layout::Digest;
use net::PeerId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::Failure;
use crate::{Node, room};

const BUDGET: usize = 64 << 20;
/// The next round comes when the slowest task of this one is done. On a peer that is overloaded that
/// is long, and computing it all again would add to the load, so what took long is kept for long.
const LEAST_LIFETIME: Duration = Duration::from_secs(1);
const MOST_LIFETIME: Duration = Duration::from_secs(300);
const LIFETIME_FACTOR: u32 = 20;
/// A later round waits for no scan, and is usually the last. Whatever outstays its query makes the next one fault in
/// fresh memory, so after such a round it is kept for only this part of its lifetime.
const LATER_ROUND_PARTS: u32 = 4;
/// A partial result this small answers in less time than it takes to wake another thread.
const INLINE_BYTES: usize = 8 << 10;

/// Puts `ask` to the partial result `name`, which `work` computes unless it has been kept. Also
/// returns what `work` says of its cost.
pub(crate) async fn answer<C: Default>(
    node: &Node,
    name: Digest,
    job: &Arc<Job>,
    ask: &Arc<Ask>,
    work: impl Future<Output = Result<(Partial, C), Failure>>,
) -> Result<(Reply, C), Failure> {
    let started = Instant::now();
    let known = node.kept.get(name);
    let is_first = known.is_none();
    let ((partial, lifetime), cost) = match known {
        Some(kept) => (kept, C::default()),
        None => {
            let (partial, cost) = work.await?;
            let lifetime = (started.elapsed() * LIFETIME_FACTOR).clamp(LEAST_LIFETIME, MOST_LIFETIME);
            ((Arc::new(partial), lifetime), cost)
        }
    };
    if !ask.is_last() {
        let stay = if is_first { lifetime } else { lifetime / LATER_ROUND_PARTS };
        node.kept.put(name, partial.clone(), lifetime, stay);
    }
    let (bytes, job, ask) = (partial.bytes(), job.clone(), ask.clone());
    let answer = move || partial.answer(&job, &ask);
    let reply = if bytes < INLINE_BYTES {
        answer()
    } else {
        room::to_finish(node, bytes / 2).await;
        node.host.compute(Priority::Urgent, answer).await
    };
    Ok((reply?, cost))
}

/// Which stand-ins a relay has left partial results with. A holder that is back by the next round would scan again.
#[derive(Default)]
pub(crate) struct Keepers(Mutex<VecDeque<(Digest, PeerId)>>);

impl Keepers {
    const MOST: usize = 256;

    pub fn note(&self, task: Digest, lead: PeerId) {
        let mut latest = self.0.lock();
        latest.truncate(Self::MOST - 1);
        latest.push_front((task, lead));
    }

    pub fn get(&self, task: Digest) -> Option<PeerId> {
        self.0.lock().iter().find(|(known, _)| *known == task).map(|&(_, lead)| lead)
    }
}

#[derive(Default)]
pub(crate) struct Kept(Mutex<VecDeque<Entry>>);

struct Entry {
    name: Digest,
    until: Instant,
    lifetime: Duration,
    bytes: usize,
    partial: Arc<Partial>,
}

impl Kept {
    /// Several rounds of a query may be in flight at once, so they share it.
    fn get(&self, name: Digest) -> Option<(Arc<Partial>, Duration)> {
        self.0
            .lock()
            .iter()
            .find(|entry| entry.name == name)
            .map(|entry| (entry.partial.clone(), entry.lifetime))
    }

    /// Keeps it for `stay` from now.
    fn put(self: &Arc<Self>, name: Digest, partial: Arc<Partial>, lifetime: Duration, stay: Duration) {
        let until = Instant::now() + stay;
        let mut entries = self.0.lock();
        entries.retain(|entry| entry.name != name);
        entries.push_back(Entry { name, until, lifetime, bytes: partial.bytes(), partial });
        drop(entries);
        self.shrink_to(BUDGET);
        let kept = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep_until(until).await;
            kept.0.lock().retain(|entry| entry.until > until);
        });
    }
}

impl Cache for Kept {
    fn bytes(&self) -> usize {
        self.0.lock().iter().map(|entry| entry.bytes).sum()
    }

    fn shrink_to(&self, bytes: usize) {
        let mut entries = self.0.lock();
        while entries.iter().map(|entry| entry.bytes).sum::<usize>() > bytes {
            entries.pop_front();
        }
    }
}
