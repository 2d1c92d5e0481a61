//! How long reads have lately kept a peer waiting. Its pings are prompt however slow its disk is, so it has to say.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::thread::{Thread, times_blocked};
use crate::{Disk, File, haste};

/// A quicker read came from memory, or from a disk that is fast enough.
const NOTICEABLE: Duration = Duration::from_millis(5);
/// One read counts for no more, since the whole process may have been frozen meanwhile.
const MOST_FOR_ONE: Duration = Duration::from_millis(50);
/// Clearing the buffer of a longer read costs more than timing it.
const SHORT_READ: usize = 16 << 10;
const HALF_LIFE: Duration = Duration::from_secs(2);
/// A read that is under way, and not known to be asleep, may only be waiting for a core for up to about this long.
const HANGING: Duration = Duration::from_millis(500);
/// While syncs are slow. Trying the disk again costs a query, so it is seldom done.
const SLOW_HALF_LIFE: Duration = Duration::from_secs(20);
/// Below what other peers allow when they are all slow, so that a crowd of slow disks has no stragglers.
const MOST_IN_ALL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Waits(Mutex<Record>);

#[derive(Default)]
struct Record {
    /// What noticeable reads have taken, and when that was last added to.
    total: Option<(Duration, Instant)>,
    reading: Vec<Thread>,
    /// When a read last ended, or the first of those under way began.
    progress: Option<Instant>,
    /// The last sync was slow. A peer that is passed over reads nothing, so only its syncs show when its disk is better.
    is_still_slow: bool,
}

impl Record {
    fn faded(&self, now: Instant) -> Duration {
        let fade = |(total, then): (Duration, Instant)| {
            let half_life = if self.is_still_slow { SLOW_HALF_LIFE } else { HALF_LIFE };
            total.mul_f64(0.5f64.powf((now - then).div_duration_f64(half_life)))
        };
        self.total.map(fade).unwrap_or_default()
    }
}

impl Waits {
    /// A read that hangs counts in full.
    pub(crate) fn lately(&self) -> Duration {
        let (record, now) = (self.0.lock(), Instant::now());
        let stuck = record.progress.filter(|_| !record.reading.is_empty()).map(|since| now - since);
        let hangs = |&stuck: &Duration| {
            stuck >= HANGING || stuck >= MOST_FOR_ONE && record.reading.iter().any(Thread::is_asleep)
        };
        record.faded(now) + stuck.filter(hangs).unwrap_or_default()
    }

    fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let (began, thread) = (Instant::now(), Thread::current());
        {
            let mut record = self.0.lock();
            record.progress = record.progress.filter(|_| !record.reading.is_empty()).or(Some(began));
            record.reading.push(thread);
        }
        let (blocks, outcome) = (times_blocked(), read());
        let now = Instant::now();
        // On a crowded core a read from memory is often interrupted, and takes as long as one from a slow disk.
        let has_waited = now - began >= NOTICEABLE && (blocks.is_none() || times_blocked() != blocks);
        let mut record = self.0.lock();
        record.reading.retain(|&reading| reading != thread);
        record.progress = Some(now);
        if has_waited {
            record.total =
                Some(((record.faded(now) + (now - began).min(MOST_FOR_ONE)).min(MOST_IN_ALL), now));
        }
        outcome
    }

    fn time_sync<T>(&self, sync: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), sync());
        let (now, mut record) = (Instant::now(), self.0.lock());
        (record.total, record.is_still_slow) = (Some((record.faded(now), now)), now - began >= MOST_FOR_ONE);
        outcome
    }
}

/// Fails for work in haste, which is not to wait.
fn may_wait() -> io::Result<()> {
    if haste::gives_up_haste() { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
}

/// A disk or a file whose reads are timed, unless they are known not to wait.
pub(crate) struct Watched<T: ?Sized>(pub Arc<T>, pub Arc<Waits>);

impl Disk for Watched<dyn Disk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        may_wait()?;
        Ok(Arc::new(Watched(self.0.open(name)?, self.1.clone())))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Watched(self.0.create(name)?, self.1.clone())))
    }

    fn version(&self, name: &str) -> Option<crate::Version> {
        self.0.version(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.0.list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.0.sync_dir(dir)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

impl File for Watched<dyn File> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if haste::may_go_on(buffer.len()) && self.0.read_cached(buffer, offset) {
            return Ok(());
        }
        may_wait()?;
        self.1.time(|| self.0.read_at(buffer, offset))
    }

    fn read(&self, len: usize, offset: u64) -> io::Result<Vec<u8>> {
        if (len <= SHORT_READ || haste::is_in_haste()) && haste::may_go_on(len) {
            let mut bytes = vec![0; len];
            if self.0.read_cached(&mut bytes, offset) {
                return Ok(bytes);
            }
        }
        may_wait()?;
        self.1.time(|| self.0.read(len, offset))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.time_sync(|| self.0.sync())
    }

    fn forget_cached(&self) {
        self.0.forget_cached();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[cfg(target_os = "linux")]
    #[tokio::test(start_paused = true)]
    async fn a_read_under_way_counts_early_only_if_its_thread_is_asleep() {
        let (waits, stuck) = (Waits::default(), HANGING / 2);
        let awake = waits.time(|| (tokio::time::advance(stuck).now_or_never(), waits.lately()).1);
        assert_eq!(awake, Duration::ZERO);

        let (waits, runtime) = (&Waits::default(), tokio::runtime::Handle::current());
        let (finish, finished) = std::sync::mpsc::channel::<()>();
        std::thread::scope(|scope| {
            scope.spawn(move || (runtime.enter(), waits.time(|| finished.recv())).1);
            while !waits.0.lock().reading.iter().any(Thread::is_asleep) {}
            tokio::time::advance(stuck).now_or_never();
            while waits.lately() != stuck {}
            drop(finish);
        });
    }

    #[tokio::test(start_paused = true)]
    async fn slow_reads_add_up_and_fade_but_quick_ones_and_one_freeze_do_not_count() {
        let (waits, millis) = (Waits::default(), Duration::from_millis);
        let interrupt = |time| tokio::time::advance(time).now_or_never();
        let pass = |time| (std::thread::sleep(Duration::from_micros(200)), interrupt(time));
        if times_blocked().is_some() {
            // A page fault or two may block it all the same.
            (0..1000).for_each(|_| _ = waits.time(|| interrupt(millis(20))));
            assert!(waits.lately() < millis(100));
        }
        let waits = Waits::default();
        (0..1000).for_each(|_| _ = waits.time(|| pass(millis(1))));
        assert_eq!(waits.lately(), Duration::ZERO);
        let hanging = waits.time(|| (pass(millis(9000)), waits.lately()).1);
        assert_eq!((hanging, waits.lately()), (millis(9000), MOST_FOR_ONE));
        (0..10).for_each(|_| _ = waits.time(|| pass(millis(20))));
        assert!(waits.lately() > millis(200));
        waits.time_sync(|| pass(millis(200)));
        pass(HALF_LIFE * 4);
        assert!(waits.lately() > millis(150));
        waits.time_sync(|| pass(millis(1)));
        pass(HALF_LIFE * 4);
        assert!(waits.lately() < millis(20));
    }
}
