//! Whether a new query should begin.
//!
//! Peers fill up in two ways. Where each has a core, scans wait in its queue. Where many share one, the queues stay short,
//! and it is the I/O threads that wait. Each query that is let in then adds to that lag, until appends and the catalog starve.
//! Lag alone refuses nothing, since other programs may cause it: it limits how many queries run at once.

use std::time::Duration;

use crate::Load;

/// No query is admitted to a queue whose oldest job has waited longer.
const MOST_SHORT_WAIT: Duration = Duration::from_millis(500);
const MOST_LONG_WAIT: Duration = Duration::from_secs(2);
/// So many queries or more leave no room once their number times the lag has reached this. Fewer than any of them always do.
/// Chance brings 15 together on machines that are two thirds busy, but a lag of hundreds of milliseconds is no chance.
const FULL: [(u32, Duration); 2] = [(18, Duration::from_millis(1500)), (9, Duration::from_secs(3))];
/// With less lag nobody asks how many queries there are.
pub const CROWDED: Duration = Duration::from_millis(10);

impl Load {
    /// By the queues. A small query does not wait behind scans.
    pub fn admits(&self, is_small: bool) -> bool {
        self.short <= MOST_SHORT_WAIT && (is_small || self.long <= MOST_LONG_WAIT)
    }
}

/// Whether one more query may join those that are running.
pub fn has_room_beside(queries: u32, lag: Duration) -> bool {
    FULL.iter().all(|&(least, product)| queries < least || lag.saturating_mul(queries) < product)
}

/// Whether it takes an unusual crowd to fill the room. A query may then be planned and read its snapshot while it asks. Those
/// that are refused do that in vain, but cannot so raise the lag any further than this.
pub fn is_room_likely(lag: Duration) -> bool {
    has_room_beside(FULL[0].0, lag)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn neither_lag_nor_many_queries_refuse_one_but_both_do() {
        assert!(has_room_beside(8, ms(2_000)) && has_room_beside(17, ms(100)));
        assert!(has_room_beside(500, ms(1)));
        assert!(!has_room_beside(18, ms(100)) && !has_room_beside(9, ms(400)));
        assert!(!has_room_beside(150, CROWDED));
        assert!(is_room_likely(ms(83)) && !is_room_likely(ms(84)));
    }
}
