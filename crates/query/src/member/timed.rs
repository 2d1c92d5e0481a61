//! Logs the parts of a task that took long. On many machines nothing else shows what a slow query waited for.

use std::time::Duration;

use layout::{GroupId, Slice};
use net::PeerId;
use tokio::time::Instant;

use crate::protocol::{Origin, Portion};

const WORTH_A_LINE: Duration = Duration::from_millis(25);

/// One wait of a task, which ends when this is dropped. So one that is given up is logged too.
pub(super) struct Timed {
    origin: Origin,
    group: GroupId,
    slice: Slice,
    what: &'static str,
    at: PeerId,
    began: Instant,
}

impl Timed {
    pub fn begin(portion: &Portion, what: &'static str, at: PeerId) -> Timed {
        let Portion { origin, slice, .. } = *portion;
        Timed { origin, group: portion.share.scan.group, slice, what, at, began: Instant::now() }
    }
}

impl Drop for Timed {
    fn drop(&mut self) {
        let Timed { origin: Origin { claim, round, options }, group, slice, what, at, began } = *self;
        let took = began.elapsed();
        if took >= WORTH_A_LINE && !options.background {
            tracing::debug!(claim.query, round, %group, %slice, %at, ms = took.as_millis(), "{what}");
        }
    }
}
