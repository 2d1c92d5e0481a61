//! What may be laid on top of a rough run: cold caches, starved peers and distant zones.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::IteratorRandom;
use serde_json::json;

use super::Run;
use crate::cluster::Dragged;
use crate::error::{At, Error};
use crate::logs::Random;

/// What a peer of each zone adds to its round trips. Both ends add theirs, which makes 6 to 30 ms.
const DISTANCES_MS: [u32; 3] = [3, 9, 15];
const STARVED_SHARE_OF_A_CORE: f64 = 0.1;
/// As much as Linux grants at once to a control group with that share.
const MOST_SAVED_SECONDS: f64 = 0.01;

/// Peers are dealt to the zones in turn.
pub fn distance_ms(peer: usize) -> u32 {
    DISTANCES_MS[peer % DISTANCES_MS.len()]
}

/// One in a hundred, rounded up. Every machine draws the same.
pub fn draw_starved(peers: usize, spared: &[usize], random: &mut Random) -> Vec<usize> {
    (0..peers).filter(|peer| !spared.contains(peer)).sample(random, peers.div_ceil(100))
}

/// The processor time that a starved peer may still take. Debts carry over, so a late look gives it no more in all.
#[derive(Default)]
pub struct Ration {
    seconds: f64,
}

impl Ration {
    /// Whether a peer may run on, which took `used` in the time that has `passed` since the last call.
    pub fn allows(&mut self, passed: Duration, used: Duration) -> bool {
        let earned = passed.as_secs_f64() * STARVED_SHARE_OF_A_CORE;
        self.seconds = (self.seconds + earned - used.as_secs_f64()).min(MOST_SAVED_SECONDS);
        self.seconds >= 0.0
    }
}

impl Run {
    /// Puts this machine's peers into their zones, until the guards are dropped.
    pub(super) fn move_apart(&self) -> Result<Vec<Dragged>, Error> {
        let place = |(own, peer)| self.cluster.drag(own, &json!({"round_trip_ms": distance_ms(peer)}), None);
        self.roster.peers_of(self.crew.me()).enumerate().map(place).collect()
    }

    /// Drops the files of this machine's peers from the page cache, and nobody else's.
    pub(super) async fn chill(&self) -> Result<(), Error> {
        self.progress.begin("emptying the page cache", 0);
        let dirs = self.cluster.peers().iter().map(|peer| peer.dir.clone());
        let chilled = join_all(dirs.map(|dir| tokio::task::spawn_blocking(move || evict(&dir).at(&dir))));
        chilled.await.into_iter().try_for_each(|done| done.expect("reading directories does not panic"))
    }
}

fn evict(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let evicted = entry.file_type().and_then(|kind| match kind {
            _ if kind.is_dir() => evict(&entry.path()),
            _ if kind.is_file() => evict_file(&File::open(entry.path())?),
            _ => Ok(()),
        });
        // A running peer removes files meanwhile.
        evicted.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    }
    Ok(())
}

#[cfg(target_os = "linux")]
fn evict_file(file: &File) -> io::Result<()> {
    use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
    use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
    if fstatfs(file)?.filesystem_type() == TMPFS_MAGIC {
        return Err(io::Error::other("--cold needs a cluster on a disk, and this one is in memory"));
    }
    // The kernel keeps pages that it has yet to write.
    file.sync_data()?;
    Ok(posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?)
}

#[cfg(not(target_os = "linux"))]
fn evict_file(_: &File) -> io::Result<()> {
    Err(io::Error::other("--cold needs Linux"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_starved_peer_gets_a_tenth_of_a_core_however_many_threads_it_has() {
        let look = Duration::from_millis(2);
        for threads in [1, 4] {
            let (mut ration, mut used, mut total) = (Ration::default(), Duration::ZERO, Duration::ZERO);
            assert!(ration.allows(Duration::from_secs(60), used));
            for _ in 0..5_000 {
                used = if ration.allows(look, used) { look * threads } else { Duration::ZERO };
                total += used;
            }
            assert!((1_000..1_020).contains(&total.as_millis()), "{total:?} in 10 s");
        }
    }
}
