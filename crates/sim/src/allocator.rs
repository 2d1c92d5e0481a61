//! Counts the memory that each peer has allocated and not freed. Every block has its owner's number before it.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use net::PeerId;
use tikv_jemallocator::Jemalloc;

/// The owner of what the simulation itself takes, and of what peers with this number or a higher one do.
const NOBODY: usize = 64;

static OWNER: AtomicUsize = AtomicUsize::new(NOBODY);
static BYTES: [AtomicUsize; NOBODY + 1] = [const { AtomicUsize::new(0) }; NOBODY + 1];

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// A peer that has been restarted is still charged for whatever its former lives left behind.
pub fn bytes_of(peer: PeerId) -> usize {
    BYTES[..NOBODY][peer.0 as usize].load(Relaxed)
}

/// Until it is dropped, new blocks are charged to that peer, or to none.
pub fn charge_to(peer: Option<PeerId>) -> impl Drop {
    struct Former(usize);
    impl Drop for Former {
        fn drop(&mut self) {
            OWNER.store(self.0, Relaxed);
        }
    }
    Former(OWNER.swap(peer.map_or(NOBODY, |peer| NOBODY.min(peer.0 as usize)), Relaxed))
}

struct Counting;

/// The layout with room for the owner, and where the block itself begins.
fn with_owner(layout: Layout) -> Option<(Layout, usize)> {
    Layout::new::<usize>().extend(layout).ok()
}

#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: each block lies within one of jemalloc's, at the offset and with the alignment that `Layout::extend` gives.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((whole, offset)) = with_owner(layout) else { return std::ptr::null_mut() };
        // SAFETY: `whole` is not empty, and begins with an aligned `usize`.
        unsafe {
            let (start, owner) = (Jemalloc.alloc(whole), OWNER.load(Relaxed));
            if start.is_null() {
                return start;
            }
            BYTES[owner].fetch_add(layout.size(), Relaxed);
            start.cast::<usize>().write(owner);
            start.add(offset)
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let Some((whole, offset)) = with_owner(layout) else { return };
        // SAFETY: `alloc` gave this pointer for this layout.
        unsafe {
            let start = pointer.sub(offset);
            BYTES[start.cast::<usize>().read()].fetch_sub(layout.size(), Relaxed);
            Jemalloc.dealloc(start, whole);
        }
    }
}
