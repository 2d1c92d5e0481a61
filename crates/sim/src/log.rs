//! The peers' logs and the run's own, as one story in simulated time.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tracing_subscriber::fmt::format::Writer;

use crate::world::Millis;

static NOW: AtomicU64 = AtomicU64::new(0);

pub fn set_time(now: Millis) {
    NOW.store(now, Relaxed);
}

pub fn start(filter: &str) {
    let time: fn(&mut Writer) -> fmt::Result = |out| write!(out, "{:7.3}", NOW.load(Relaxed) as f64 / 1e3);
    tracing_subscriber::fmt().with_env_filter(filter).with_timer(time).with_ansi(false).init();
}
