//! Keeps a peer's private memory low at rest, and under its limit at work.
//!
//! Every cache and queue has a bound of its own, but they are seldom all full, and bounds that added up to the limit
//! would be too tight for the usual case. So the total is watched. Near the limit the allocator stops keeping freed
//! pages, which costs page faults. If that is not enough the caches go, which costs reads.

use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay;
use peer::Peer;
use tokio::time::sleep;

/// Below this nothing is near, and looking often would be most of what an idle peer does.
const WATCHFUL_BYTES: u64 = 48 << 20;
const THRIFTY_BYTES: u64 = 256 << 20;
const SHEDDING_BYTES: u64 = 384 << 20;
const GLANCE: Duration = Duration::from_millis(100);
const REST: Duration = Duration::from_secs(1);

/// Never returns.
pub async fn watch(peer: Peer) {
    let usual_delay = mimalloc::option_get(mi_option_purge_delay);
    loop {
        // The allocator gives freed memory back only in passing, so an idle peer would keep its last burst's.
        mimalloc::collect(false);
        let private = private_bytes().unwrap_or(0);
        let thrifty = private > THRIFTY_BYTES;
        if thrifty {
            mimalloc::collect(true);
        }
        mimalloc::option_set(mi_option_purge_delay, if thrifty { 0 } else { usual_delay });
        if thrifty && private_bytes() > Some(SHEDDING_BYTES) {
            peer.shed_caches();
        }
        sleep(if private > WATCHFUL_BYTES { GLANCE } else { REST }).await;
    }
}

/// `None` where the system does not say. Reading this file touches no disk.
fn private_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(kib.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}
