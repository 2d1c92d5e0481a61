//! The allocator, and how a peer's limit on memory is divided (journal/memory.md).
//!
//! Freed pages are kept for a while, since the next scan would fault them in again, and are then given back by a
//! thread of the allocator's, so that an idle peer shrinks too. They count against the limit all the same. So
//! [`host::Memory`] keeps what is *in use* to a part of the limit, and here the *freed* pages are given back early
//! when an allocation could take the process beyond it.

#![expect(unsafe_code, reason = "an allocator's interface is unsafe, and jemalloc's controls are in C")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::CStr;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

use host::Memory;
use tikv_jemalloc_sys::mallctl;
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Watchful = Watchful;

/// With few arenas, what one thread has freed serves the next.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 56] = b"narenas:2,dirty_decay_ms:20000,max_background_threads:1\0";

/// In sixteenths of the limit. What is between the budget and the ceiling is for freed pages, and for work that grows
/// between two requests for room. What is above the ceiling is for stacks and the allocator's own tables.
const BUDGET: usize = 12;
const CEILING: usize = 14;
/// A thread reports what it has allocated each time that this has come to so much.
const STRIDE: usize = 1 << 20;
/// Fewer freed bytes are not given back early. Otherwise a process that is stuck above its ceiling would fault in every
/// buffer anew, just when it has no time for that.
const LEAST_PURGED: usize = 8 << 20;

static WATCH: OnceLock<Watch> = OnceLock::new();

/// Keeps this process's private memory to `bytes`, provided that work asks the result for room.
pub fn limit_to(bytes: usize) -> Memory {
    let page = read(c"arenas.page").expect("the allocator does not say how large its pages are");
    WATCH.get_or_init(|| Watch {
        page,
        ceiling: bytes / 16 * CEILING,
        headroom: 0.into(),
        looking: Mutex::new(()),
    });
    assert!(in_use() > 0 && freed_pages().is_some(), "the allocator does not count its pages");
    Memory::new(bytes / 16 * BUDGET, in_use)
}

/// The bytes of all pages that hold something, touched or not.
fn in_use() -> usize {
    read(c"approximate_stats.active").unwrap_or(0)
}

/// Those that have not been given back yet.
fn freed_pages() -> Option<usize> {
    let mut epoch = 0u64;
    // SAFETY: this control reads one `uint64_t`. Writing to it brings the statistics up to date.
    unsafe { mallctl(c"epoch".as_ptr(), null_mut(), null_mut(), (&raw mut epoch).cast(), size_of::<u64>()) };
    // 4096 stands for all arenas.
    read(c"stats.arenas.4096.pdirty")
}

fn read(control: &CStr) -> Option<usize> {
    let (mut value, mut len) = (0usize, size_of::<usize>());
    // SAFETY: a control is told that there is room for one `size_t`, and writes no more.
    let error = unsafe { mallctl(control.as_ptr(), (&raw mut value).cast(), &mut len, null_mut(), 0) };
    (error == 0).then_some(value)
}

/// Nothing that it does may allocate or panic.
struct Watch {
    page: usize,
    ceiling: usize,
    /// So much can still be allocated without reaching the ceiling, even if nothing is freed. Until then nobody looks.
    headroom: AtomicUsize,
    /// Pages leave the count as their purge begins. Others wait for its end, or they would take as many again meanwhile.
    looking: Mutex<()>,
}

impl Watch {
    /// `unwatched` is what the thread has allocated since it was last here, with the `bytes` that it is about to.
    #[cold]
    fn before_taking(&self, bytes: usize, unwatched: usize) {
        let spend = |headroom: usize| Some(headroom.saturating_sub(unwatched));
        if self.headroom.fetch_update(Relaxed, Relaxed, spend).is_ok_and(|headroom| headroom > unwatched) {
            return;
        }
        // By the allocator's count and not the kernel's, which leaves out the buffers that are yet to be filled.
        let _alone = self.looking.lock();
        let freed = freed_pages().unwrap_or(0) * self.page;
        let headroom = self.ceiling.saturating_sub((in_use() + freed).saturating_add(bytes));
        if headroom == 0 && freed >= LEAST_PURGED {
            // SAFETY: this control reads and writes nothing.
            unsafe { mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
        }
        self.headroom.store(headroom, Relaxed);
    }
}

#[inline]
fn watch(bytes: usize) {
    thread_local! {
        static UNWATCHED: Cell<usize> = const { Cell::new(0) };
    }
    UNWATCHED.set(UNWATCHED.get() + bytes);
    if UNWATCHED.get() >= STRIDE {
        let unwatched = UNWATCHED.take();
        WATCH.get().inspect(|watch| watch.before_taking(bytes, unwatched));
    }
}

struct Watchful;

// SAFETY: every call is passed to jemalloc unchanged.
unsafe impl GlobalAlloc for Watchful {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        watch(layout.size());
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        watch(layout.size());
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        watch(if size > layout.size() { size } else { 0 });
        unsafe { Jemalloc.realloc(block, layout, size) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}
