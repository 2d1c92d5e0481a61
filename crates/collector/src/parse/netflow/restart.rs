//! Tells an exporter's restart from a datagram that is only late, by the headers of one stream.

use super::message::{Message, Version};
use crate::parse::sequence::LONGEST_GAP;

/// No datagram is under way for longer.
const LATEST_SECONDS: u32 = 120;
/// Nor is it overtaken by more datagrams.
const MOST_OVERTAKING: u32 = 64;
/// About as many as fit a datagram.
const RECORDS_IN_ONE: u32 = 64;

/// An exporter's clocks, as one message gave them.
#[derive(Clone, Copy)]
pub struct Clocks {
    seconds: u32,
    uptime_ms: u32,
}

impl Clocks {
    pub fn of(message: &Message) -> Self {
        Self { seconds: message.seconds, uptime_ms: message.uptime_ms.unwrap_or(0) }
    }

    /// The uptime also goes back when it wraps, but has then kept step with the date.
    fn booted_after(self, earlier: Self) -> bool {
        let counted = self.uptime_ms.wrapping_sub(earlier.uptime_ms) / 1000;
        self.seconds > earlier.seconds
            && earlier.uptime_ms.saturating_sub(self.uptime_ms) / 1000 > LATEST_SECONDS
            && counted.abs_diff(self.seconds - earlier.seconds) > LATEST_SECONDS
    }
}

/// How far apart the numbers of two datagrams can be that are under way together.
pub fn reach(version: Version) -> u32 {
    if version == Version::V9 { MOST_OVERTAKING } else { MOST_OVERTAKING * RECORDS_IN_ONE }
}

/// Whether the exporter has restarted since the message with the `latest` number and these clocks.
pub fn is_shown_by(message: &Message, latest: u32, then: Clocks) -> bool {
    let (number, now) = (message.sequence, Clocks::of(message));
    let went_back = number < latest && number.wrapping_sub(latest) >= LONGEST_GAP;
    let may_be_late = || {
        latest - number <= reach(message.version)
            && then.seconds.checked_sub(now.seconds).is_some_and(|age| age <= LATEST_SECONDS)
    };
    went_back && !may_be_late() || now.booted_after(then)
}

/// Whether an exporter that numbers nothing has an uptime that has kept step with the date.
pub fn has_run_on(message: &Message, latest: u32, then: Clocks) -> bool {
    let counted = message.uptime_ms.and_then(|now| now.checked_sub(then.uptime_ms));
    message.sequence == latest
        && counted.is_some_and(|ms| (ms / 1000).abs_diff(message.seconds.wrapping_sub(then.seconds)) <= 1)
}
