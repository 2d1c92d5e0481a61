//! A slow disk and a slow link, for benchmarks and tests. They are wrapped round the real ones at the `host` seam.
//!
//! Slowing another process from outside takes root. So a peer that `dev --drag` or `host --drag` starts reads how slow it is to be from
//! a file, and anyone who can write that file can change it meanwhile. Other peers have none of this in their paths.

mod disk;
mod link;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Deserialize;

pub use self::disk::SlowDisk;
pub use self::link::{SlowNetwork, slow_stream};

const POLL: Duration = Duration::from_millis(100);

/// What the file says. Zero is no delay, and no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Slowness {
    /// For each read that misses the cache.
    seek_ms: u32,
    sync_ms: u32,
    disk_kib_s: u32,
    round_trip_ms: u32,
    /// Each way, for all connections together.
    link_kib_s: u32,
}

/// One peer's disk and link.
#[derive(Default)]
pub struct Drag {
    slowness: Mutex<Slowness>,
    disk: Line,
    /// The blocks of each file that have been read or written since the slowness last changed.
    cached: Mutex<BTreeSet<(Arc<str>, u64)>>,
    inbound: Line,
    outbound: Line,
}

impl Drag {
    /// Follows `file` from now on. While there is none, nothing is slow.
    pub fn following(file: PathBuf) -> Arc<Drag> {
        let drag = Arc::new(Drag::default());
        let followed = drag.clone();
        std::thread::spawn(move || {
            let (mut known, mut changes) = (Vec::new(), changes_beside(&file));
            loop {
                let text = std::fs::read(&file).unwrap_or_default();
                if text != known {
                    followed.obey(&text);
                    known = text;
                }
                if changes.as_mut().is_none_or(|changes| changes.read(&mut [0; 4096]).is_err()) {
                    std::thread::sleep(POLL);
                }
            }
        });
        drag
    }

    fn obey(&self, text: &[u8]) {
        match if text.is_empty() { Ok(Slowness::default()) } else { serde_json::from_slice(text) } {
            Ok(slowness) => {
                tracing::info!(?slowness, "the drag has changed");
                *self.slowness.lock() = slowness;
                self.cached.lock().clear();
            }
            Err(error) => tracing::warn!(%error, "the drag's file makes no sense"),
        }
    }

    fn slowness(&self) -> Slowness {
        *self.slowness.lock()
    }
}

/// Readable whenever a file in that directory has changed. Polling would double the cost of an idle peer, but the
/// kernel grants only so many watches.
#[cfg(target_os = "linux")]
fn changes_beside(file: &Path) -> Option<File> {
    use rustix::fs::inotify::{CreateFlags, WatchFlags, add_watch, init};
    let changes = init(CreateFlags::CLOEXEC).ok()?;
    let kinds = WatchFlags::CLOSE_WRITE | WatchFlags::MOVE | WatchFlags::DELETE;
    add_watch(&changes, file.parent()?, kinds).ok().map(|_| changes.into())
}

#[cfg(not(target_os = "linux"))]
fn changes_beside(_: &Path) -> Option<File> {
    None
}

/// A device that serves one user at a time, in order. It holds when the last of them will be done.
#[derive(Default)]
struct Line(Mutex<Option<Instant>>);

impl Line {
    /// Takes the next turn, and says when it ends.
    fn turn(&self, length: Duration) -> Instant {
        let (mut free, now) = (self.0.lock(), Instant::now());
        let end = free.map_or(now, |free| free.max(now)) + length;
        *free.insert(end)
    }
}

fn millis(count: u32) -> Duration {
    Duration::from_millis(count.into())
}

fn transfer(bytes: usize, kib_s: u32) -> Duration {
    match kib_s {
        0 => Duration::ZERO,
        _ => Duration::from_secs_f64(bytes as f64 / 1024.0 / f64::from(kib_s)),
    }
}
