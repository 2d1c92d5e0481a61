//! What a writer chooses among groups by ([`Loads::choose`]).

use std::sync::Arc;
use std::time::Duration;

use catalog::{Loads, Settings, View};
use host::Host;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Adding up the loads takes a pass over the cell's stripes.
const FRESH: Duration = Duration::from_millis(200);

pub(super) struct Draw {
    pub loads: Loads,
    /// One for all of a writer's appends of a moment. They then go to one group, and share their messages.
    pub lot: u64,
    made: Instant,
}

#[derive(Default)]
pub(in crate::append) struct LatestDraw(Mutex<Option<Arc<Draw>>>);

impl LatestDraw {
    /// With whether it was made just now.
    pub(super) fn get(&self, view: &View, settings: &Settings, host: &Host) -> (Arc<Draw>, bool) {
        let mut latest = self.0.lock();
        latest.take_if(|draw| draw.made.elapsed() > FRESH);
        let is_new = latest.is_none();
        let draw =
            || Arc::new(Draw { loads: view.loads(settings), lot: host.random(), made: Instant::now() });
        (latest.get_or_insert_with(draw).clone(), is_new)
    }
}
