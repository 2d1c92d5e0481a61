//! Trying small work on the I/O thread, where it needs no other thread to be woken, and none to wake this one.
//!
//! That thread also answers pings, so it must never wait, nor compute for long. Work that is done *in haste* may read only
//! what the kernel has cached, and only a little of it. Its reads and its [`checkpoint`](crate::checkpoint)s fail once it has had its time.
//! It has then *given up*: whatever it returns is dropped, and it is done again on the compute pool.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::Machine;

/// Of the processor, for one piece of work.
const MOST_TIME: Duration = Duration::from_millis(1);
const MOST_BYTES: usize = 512 << 10;
/// Work in haste may have one part in so many of the thread's time, and work that gives up one in so many.
const SHARE: u32 = 2;
const WASTED_SHARE: u32 = 20;
/// How far it may run ahead of its share.
const CREDIT: Duration = Duration::from_millis(4);

thread_local!(static ATTEMPT: RefCell<Option<Attempt>> = const { RefCell::new(None) });

struct Attempt {
    machine: Arc<dyn Machine>,
    began: Instant,
    thread_time: Duration,
    bytes_read: usize,
    has_given_up: bool,
}

impl Attempt {
    fn spent(&self) -> Duration {
        self.machine.thread_time().saturating_sub(self.thread_time)
    }
}

/// The moment by which the thread's share covers what has been done in haste.
#[derive(Default)]
pub(crate) struct Allowance(Mutex<Option<Instant>>);

impl Allowance {
    /// `None` if `work` was not tried, or gave up. It must not unwind.
    pub fn attempt<T>(&self, machine: &Arc<dyn Machine>, work: impl FnOnce() -> T) -> Option<T> {
        let began = Instant::now();
        let covered = self.0.lock().map_or(began, |covered| covered.max(began));
        if covered > began + CREDIT || !machine.allows_haste() {
            return None;
        }
        let (machine, thread_time) = (machine.clone(), machine.thread_time());
        ATTEMPT.set(Some(Attempt { machine, began, thread_time, bytes_read: 0, has_given_up: false }));
        let outcome = work();
        let attempt = ATTEMPT.take().expect("it was set above");
        let share = if attempt.has_given_up { WASTED_SHARE } else { SHARE };
        *self.0.lock() = Some(covered + attempt.spent() * share);
        (!attempt.has_given_up).then_some(outcome)
    }
}

/// Whether this thread is working in haste.
pub fn is_in_haste() -> bool {
    ATTEMPT.with_borrow(Option::is_some)
}

/// For work that is about to wait, or to act on a failure that may be of its haste. If it is in haste it gives up, and
/// this says so.
pub fn gives_up_haste() -> bool {
    ATTEMPT.with_borrow_mut(|attempt| attempt.as_mut().map(|attempt| attempt.has_given_up = true).is_some())
}

/// For a lock whose holder may be waiting for the disk. `None` if that has made the work give up.
pub fn lock_unless_in_haste<T>(lock: &Mutex<T>) -> Option<MutexGuard<'_, T>> {
    lock.try_lock().or_else(|| (!gives_up_haste()).then(|| lock.lock()))
}

/// Whether the work may go on, and read so many `bytes`. Work that is not in haste always may.
pub(crate) fn may_go_on(bytes: usize) -> bool {
    ATTEMPT.with_borrow_mut(|attempt| {
        let Some(attempt) = attempt else { return true };
        attempt.bytes_read = attempt.bytes_read.saturating_add(bytes);
        // The clock is cheaper to ask, but on a crowded core it also runs while other processes do.
        attempt.has_given_up |= attempt.bytes_read > MOST_BYTES
            || attempt.began.elapsed() > MOST_TIME && attempt.spent() > MOST_TIME;
        !attempt.has_given_up
    })
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::thread::{self, ThreadId};

    use super::*;
    use crate::{Disk, File, Host, LocalMachine, Tcp, checkpoint};

    /// Its one file has a first byte that is cached, and others that are not.
    struct HalfCached;

    impl Disk for HalfCached {
        fn open(&self, _: &str) -> io::Result<Arc<dyn File>> {
            Ok(Arc::new(HalfCached))
        }
        fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
            Err(io::ErrorKind::Unsupported.into())
        }
        fn rename(&self, _: &str, _: &str) -> io::Result<()> {
            Ok(())
        }
        fn remove(&self, _: &str) -> io::Result<()> {
            Ok(())
        }
        fn list(&self, _: &str) -> io::Result<Vec<String>> {
            Ok(Vec::new())
        }
        fn sync_dir(&self, _: &str) -> io::Result<()> {
            Ok(())
        }
        fn free_bytes(&self) -> io::Result<u64> {
            Ok(0)
        }
    }

    impl File for HalfCached {
        fn read_at(&self, _: &mut [u8], _: u64) -> io::Result<()> {
            assert!(!is_in_haste(), "it would have waited for the disk");
            Ok(())
        }
        fn read_cached(&self, _: &mut [u8], offset: u64) -> bool {
            offset == 0
        }
        fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
            Ok(())
        }
        fn len(&self) -> io::Result<u64> {
            Ok(2)
        }
        fn set_len(&self, _: u64) -> io::Result<()> {
            Ok(())
        }
        fn sync(&self) -> io::Result<()> {
            Ok(())
        }
    }

    fn host() -> Host {
        Host::new(Arc::new(HalfCached), Arc::new(Tcp), Arc::new(LocalMachine::default()))
    }

    /// Whether the outcome that counts came from this thread. That outcome must be a success.
    async fn stays_here(work: impl Fn(&Host, &dyn File) -> bool + Send + 'static) -> bool {
        let host = host();
        let (inner, file) = (host.clone(), host.disk().open("a").unwrap());
        let (succeeded, thread): (bool, ThreadId) =
            host.compute_small(move || (work(&inner, &*file), thread::current().id())).await;
        assert!(succeeded);
        thread == thread::current().id()
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_would_wait_or_read_much_goes_to_the_pool() {
        assert!(stays_here(|_, file| file.read(1, 0).is_ok()).await);
        assert!(!stays_here(|_, file| file.read(1, 1).is_ok()).await);
        assert!(!stays_here(|_, file| file.read(MOST_BYTES + 1, 0).is_ok()).await);
        assert!(!stays_here(|host, _| host.disk().open("a").is_ok()).await);
    }

    #[tokio::test]
    async fn work_that_proves_long_is_stopped_and_the_next_is_not_tried() {
        let (host, tries) = (host(), Arc::new(AtomicUsize::new(0)));
        let counted = tries.clone();
        let endless_in_haste = move || {
            counted.fetch_add(1, Relaxed);
            while is_in_haste() && checkpoint(0).is_ok() {}
        };
        let began = Instant::now();
        host.compute_small(endless_in_haste).await;
        assert_eq!(tries.load(Relaxed), 2);
        assert!(host.allowance.0.lock().is_some_and(|covered| covered >= began + MOST_TIME * WASTED_SHARE));
    }
}
