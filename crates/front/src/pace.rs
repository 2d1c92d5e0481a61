//! Whether a client keeps up with a rate.
//!
//! Only time spent waiting for the client counts against it. Each byte earns time back, but little can be saved up, so
//! a quick start does not pay for a slow end.

use std::time::Duration;

const MOST_SLACK: Duration = Duration::from_secs(2);

pub struct Pace {
    bytes_per_second: usize,
    slack: Duration,
}

impl Pace {
    pub fn new(bytes_per_second: usize) -> Self {
        Self { bytes_per_second: bytes_per_second.max(1), slack: MOST_SLACK }
    }

    /// How much longer the client may take before it is behind.
    pub fn slack(&self) -> Duration {
        self.slack
    }

    pub fn record(&mut self, waited: Duration, bytes: usize) {
        let earned = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        self.slack = (self.slack.saturating_sub(waited) + earned).min(MOST_SLACK);
    }
}
