//! The allocator, and how a peer's limit on memory is divided (journal/memory.md).
//!
//! Freed pages are kept for a while, since the next scan would fault them in again, and are then given back by a
//! thread of the allocator's, so that an idle peer shrinks too. They count against the limit all the same. So
//! [`host::Memory`] keeps what is *in use* to a part of the limit, and here the *freed* pages are given back early
//! when an allocation could take the process beyond it.

#![expect(unsafe_code, reason = "an allocator's interface is unsafe, and jemalloc's controls are in C")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use host::Memory;
use nix::libc::{_SC_PAGESIZE, sysconf};
use tikv_jemalloc_sys::mallctl;
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Watchful = Watchful;

/// With few arenas, what one thread has freed serves the next.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 56] = b"narenas:2,dirty_decay_ms:20000,max_background_threads:1\0";

/// In sixteenths of the limit. What is between the budget and the ceiling is for stacks, the allocator's own tables,
/// freed pages, and work that grows between two requests for room.
const BUDGET: usize = 12;
const CEILING: usize = 15;
/// A thread asks the kernel how much is resident each time that it has allocated so much.
const STRIDE: usize = 1 << 20;
/// After giving pages back, the process may grow by this much before it does so again. Otherwise one that is stuck
/// above its ceiling would fault in every buffer anew, just when it has no time for that.
const RESPITE: usize = 16 << 20;

static WATCH: OnceLock<Watch> = OnceLock::new();

/// Keeps this process's private memory to `bytes`, provided that work asks the result for room.
pub fn limit_to(bytes: usize) -> Memory {
    // Only Linux has it. Elsewhere freed pages stay for their 20 seconds.
    if let Ok(statm) = File::open("/proc/self/statm") {
        // SAFETY: it takes an integer and touches no memory.
        let page = unsafe { sysconf(_SC_PAGESIZE) } as usize;
        WATCH.get_or_init(|| Watch { statm, page, ceiling: bytes / 16 * CEILING, trough: 0.into() });
    }
    assert!(in_use() > 0, "the allocator does not say what is in use");
    Memory::new(bytes / 16 * BUDGET, in_use)
}

/// The bytes of all pages that hold something, touched or not.
fn in_use() -> usize {
    let (mut bytes, mut len) = (0usize, size_of::<usize>());
    // SAFETY: this control writes one `size_t`, and is told that there is room for no more.
    unsafe {
        mallctl(c"approximate_stats.active".as_ptr(), (&raw mut bytes).cast(), &mut len, null_mut(), 0)
    };
    bytes
}

/// Nothing that it does may allocate or panic.
struct Watch {
    statm: File,
    page: usize,
    ceiling: usize,
    /// The least that has been resident since pages were last given back.
    trough: AtomicUsize,
}

impl Watch {
    #[cold]
    fn before_taking(&self, bytes: usize) {
        let Some(resident) = self.resident() else { return };
        let trough = self.trough.fetch_min(resident, Relaxed).min(resident);
        if resident.saturating_add(bytes) > self.ceiling.max(trough + RESPITE) {
            // SAFETY: this control reads and writes nothing. 4096 stands for all arenas.
            unsafe { mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
            self.trough.store(self.resident().unwrap_or(resident), Relaxed);
        }
    }

    /// What the kernel calls `RssAnon`.
    fn resident(&self) -> Option<usize> {
        let mut text = [0; 128];
        let len = self.statm.read_at(&mut text, 0).ok()?;
        let mut pages = str::from_utf8(&text[..len]).ok()?.split(' ').skip(1).map(str::parse::<usize>);
        let (all, of_files) = (pages.next()?.ok()?, pages.next()?.ok()?);
        Some(all.saturating_sub(of_files) * self.page)
    }
}

#[inline]
fn watch(bytes: usize) {
    thread_local! {
        static UNWATCHED: Cell<usize> = const { Cell::new(0) };
    }
    UNWATCHED.set(UNWATCHED.get() + bytes);
    if UNWATCHED.get() >= STRIDE {
        UNWATCHED.set(0);
        WATCH.get().inspect(|watch| watch.before_taking(bytes));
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
