//! A flow with no sign of sampling is presumed to be unsampled. A new exporter's rate may follow its first flows.
//!
//! Those flows share a [`Presumption`] with their stream while they are queued, and lose their counts if it is withdrawn
//! before their batch is sent. They keep their place in the queue, so its order and its bound hold for them too.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::record::{Content, Record};

/// For how long a stream is new, and for how long a batch waits for a rate.
pub const WAIT: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Presumption {
    /// Whether the listener has missed the stream's first messages, which would have promised a rate.
    is_weak: bool,
    is_withdrawn: AtomicBool,
}

impl PartialEq for Presumption {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Presumption {
    pub fn new(is_weak: bool) -> Arc<Self> {
        Arc::new(Self { is_weak, is_withdrawn: AtomicBool::new(false) })
    }

    /// The last call counts, since a promised rate may turn out to be 1.
    pub fn revise(&self, may_be_sampled: bool) {
        self.is_withdrawn.store(may_be_sampled, Relaxed);
    }
}

pub fn awaits_rate(record: &Record) -> bool {
    matches!(&record.content, Content::Flow(flow) if flow.presumption.as_ref().is_some_and(|it| it.is_weak))
}

/// Takes the counts from the flows that may be sampled after all, and returns how many those are.
pub fn settle(batch: &mut [Record]) -> usize {
    let mut withdrawn = 0;
    for record in batch {
        let Content::Flow(flow) = &mut record.content else { continue };
        if flow.presumption.take().is_some_and(|it| it.is_withdrawn.load(Relaxed)) {
            (flow.bytes, flow.packets, flow.sampling) = (None, None, 0);
            withdrawn += 1;
        }
    }
    withdrawn
}
