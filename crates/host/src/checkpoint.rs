//! Lets work on the compute pool find out, from however deep inside it, that it should stop.
//!
//! A thread cannot be stopped from outside, and an allocation cannot be refused. So work whose size a client chooses
//! calls [`checkpoint`] between pieces of a bounded size. The job is known from the thread, because such work also
//! runs inside DataFusion's callbacks, through which nothing can be passed.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use crate::{Account, Memory, Reservation, haste};

/// Work asks for room each time that it has made so much.
const STRIDE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// The future that waited for the work has been dropped, or the work was tried in haste and has had its time.
    Cancelled,
    NoRoom,
}

thread_local! {
    static RUNNING: RefCell<Option<Running>> = const { RefCell::new(None) };
}

pub(crate) struct Running {
    awaited: Weak<()>,
    memory: Memory,
    unasked: usize,
}

impl Running {
    /// The job is cancelled once the second value is dropped.
    pub fn new(memory: Memory) -> (Self, Arc<()>) {
        let waiting = Arc::new(());
        (Self { awaited: Arc::downgrade(&waiting), memory, unasked: 0 }, waiting)
    }

    /// `work` must not unwind.
    pub fn during<T>(self, work: impl FnOnce() -> T) -> T {
        let outer = RUNNING.replace(Some(self));
        let outcome = work();
        RUNNING.set(outer);
        outcome
    }
}

/// Whether the job on this thread may go on and take `bytes` more. Outside [`Host::compute`](crate::Host::compute) it
/// always may. For no bytes it fails only if cancelled. The caller must hold no cache's lock.
pub fn checkpoint(bytes: usize) -> Result<(), Stop> {
    RUNNING.with_borrow_mut(|running| {
        let Some(Running { awaited, memory, unasked }) = running else { return Ok(()) };
        if awaited.strong_count() == 0 || !haste::may_go_on(0) {
            return Err(Stop::Cancelled);
        }
        *unasked = unasked.saturating_add(bytes);
        if *unasked >= STRIDE_BYTES {
            // A root tells its client if the work can never fit. Any other peer would only refuse it for ever.
            let ask = if Account::current().is_of_root() { Memory::try_all_of } else { Memory::try_room };
            ask(memory, std::mem::take(unasked)).map_err(|_| Stop::NoRoom)?;
        }
        Ok(())
    })
}

/// Keeps room for what the job on this thread is about to take with no [`checkpoint`] between. Drop it afterwards.
pub fn reserve(bytes: usize) -> Result<Option<Reservation>, Stop> {
    checkpoint(0)?;
    let reserved = RUNNING.with_borrow(|running| Some(running.as_ref()?.memory.try_reserve(bytes)));
    reserved.transpose().map_err(|_| Stop::NoRoom)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_pieces_add_up_on_a_full_peer_and_a_dropped_job_stops() {
        let (running, waiting) = Running::new(Memory::new(100 << 20, || 100 << 20));
        running.during(|| {
            assert_eq!([1 << 20; 2].map(checkpoint), [Ok(()), Err(Stop::NoRoom)]);
            drop(waiting);
            assert_eq!(checkpoint(0), Err(Stop::Cancelled));
        });
        assert_eq!(checkpoint(1 << 30), Ok(()));
    }
}
