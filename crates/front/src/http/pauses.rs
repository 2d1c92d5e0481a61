//! Whether a request may have waited in its socket while this process was paused.
//!
//! Nothing in a request says how old it is. But a process can see that it has missed its own ticks.

use std::time::Duration;

use layout::TableId;
use parking_lot::Mutex;
use tokio::time::Instant;

pub const TICK: Duration = Duration::from_secs(1);
/// So long without a tick is a pause. What waited through one has been read this long after it.
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Pauses(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each is a moment, and the newest table that this peer knew: at the last look, and before the pause that ended then.
    looked: Option<(Instant, TableId)>,
    woke: Option<(Instant, TableId)>,
}

impl Pauses {
    /// To be called at every tick too. Just after a pause, it gives the newest table from before that.
    pub fn look(&self, now: Instant, newest: TableId) -> Option<TableId> {
        let mut state = self.0.lock();
        let before = state.woke.filter(|&(woke, _)| now - woke < PAUSE).map(|(_, before)| before);
        match state.looked.replace((now, newest)) {
            Some((looked, then)) if now - looked >= PAUSE => {
                // Requests from an earlier pause may still be unread.
                let earlier = state.woke.filter(|&(woke, _)| looked - woke < PAUSE);
                Some(state.woke.insert((now, earlier.map_or(then, |(_, before)| before))).1)
            }
            _ => before,
        }
    }
}
