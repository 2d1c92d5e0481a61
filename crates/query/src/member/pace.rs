//! Whether a step should go on to its next stripe.
//!
//! It stops when nobody waits for it. It lets work that is due sooner go first. It also stops when it proves long, which
//! no plan can foresee, since all its work would die with its peer. And it notes how long it waits for a core,
//! which is the brake on other queries' hedges.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use host::Host;
use tokio::time::Instant;

use super::Batches;
use crate::Node;
use crate::error::{Failure, unable};
use crate::protocol::Origin;

/// A step that has computed for this long, and is not halfway, is given up and asked in chunks.
const LONG: Duration = Duration::from_secs(2);

/// Shorter times are not worth a look at the thread's clock.
const NOTICEABLE: Duration = Duration::from_micros(200);

pub(crate) struct Pace {
    stripes: usize,
    /// Dies with the future that waits for the work, as when a client hangs up or a hedge loses.
    awaited: Weak<()>,
    /// Unless it is background work.
    tally: Option<Tally>,
    /// The time when it was last asked, and the thread's own time then.
    last: Cell<Option<(Instant, Duration)>>,
    spent: Cell<Duration>,
}

/// Who is told of a client's step.
struct Tally {
    query: u64,
    host: Host,
    scanned: Arc<AtomicU64>,
    batches: Arc<Batches>,
}

impl Pace {
    /// The step may go on for as long as the second value lives.
    pub fn new(node: &Node, stripes: usize, origin: &Origin) -> (Pace, Arc<()>) {
        let waiting = Arc::new(());
        let tally = (!origin.options.background).then(|| Tally {
            query: origin.claim.query,
            host: node.host.clone(),
            scanned: node.rows_scanned.clone(),
            batches: node.batches.clone(),
        });
        let awaited = Arc::downgrade(&waiting);
        (Pace { stripes, awaited, tally, last: Cell::default(), spent: Cell::default() }, waiting)
    }

    /// To be asked before `rows` of a stripe are evaluated.
    pub fn go_on(&self, stripe: usize, rows: usize) -> Result<(), Failure> {
        if self.awaited.strong_count() == 0 {
            return Err(unable("nobody waits for this step any more"));
        }
        let (others, now) = (host::give_way(), Instant::now());
        let (last, ran) = self.last.get().unwrap_or_else(|| (now, self.thread_time()));
        // One long gap may be a freeze, which says nothing of the work.
        let gap = (now - last).saturating_sub(others).min(LONG / 2);
        if gap >= NOTICEABLE || self.last.get().is_none() || others >= NOTICEABLE {
            let has_run = self.thread_time();
            self.last.set(Some((now, has_run)));
            self.spent.set(self.spent.get() + gap);
            let waited = gap.saturating_sub(has_run.saturating_sub(ran));
            if let Some(tally) = self.tally.as_ref().filter(|_| waited >= NOTICEABLE) {
                tally.batches.note_wait(tally.query, waited);
            }
        }
        if self.spent.get() >= LONG && stripe > 0 && stripe * 2 < self.stripes {
            return Err(Failure::Lengthy { stripes: stripe });
        }
        if let Some(tally) = &self.tally {
            tally.scanned.fetch_add(rows as u64, Ordering::Relaxed);
        }
        Ok(())
    }

    fn thread_time(&self) -> Duration {
        self.tally.as_ref().map_or(Duration::ZERO, |tally| tally.host.thread_time())
    }
}
