//! Whether a step should go on to its next stripe.
//!
//! It stops when nobody waits for it. It lets work that is due sooner go first. It also stops when it proves long, which
//! no plan can foresee, since all its work would die with its peer.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::Instant;

use crate::error::{Failure, unable};

/// A step that has computed for this long, and is not halfway, is given up and asked in chunks.
const LONG: Duration = Duration::from_secs(2);

pub(crate) struct Pace {
    stripes: usize,
    /// Dies with the future that waits for the work, as when a client hangs up or a hedge loses.
    awaited: Weak<()>,
    scanned: Option<Arc<AtomicU64>>,
    last: Cell<Option<Instant>>,
    spent: Cell<Duration>,
}

impl Pace {
    /// The step may go on for as long as the second value lives.
    pub fn new(stripes: usize, scanned: Option<Arc<AtomicU64>>) -> (Pace, Arc<()>) {
        let waiting = Arc::new(());
        let awaited = Arc::downgrade(&waiting);
        (Pace { stripes, awaited, scanned, last: Cell::default(), spent: Cell::default() }, waiting)
    }

    /// To be asked before `rows` of a stripe are evaluated.
    pub fn go_on(&self, stripe: usize, rows: usize) -> Result<(), Failure> {
        if self.awaited.strong_count() == 0 {
            return Err(unable("nobody waits for this step any more"));
        }
        let (others, now) = (host::give_way(), Instant::now());
        // One long gap may be a freeze, which says nothing of the work.
        let gap = self.last.replace(Some(now)).map_or(Duration::ZERO, |last| now - last);
        self.spent.set(self.spent.get() + gap.saturating_sub(others).min(LONG / 2));
        if self.spent.get() >= LONG && stripe > 0 && stripe * 2 < self.stripes {
            return Err(Failure::Lengthy { stripes: stripe });
        }
        if let Some(scanned) = &self.scanned {
            scanned.fetch_add(rows as u64, Ordering::Relaxed);
        }
        Ok(())
    }
}
