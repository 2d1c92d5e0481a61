//! The allocator, set so that a peer's memory follows its work with a few seconds' lag.
//!
//! Freed pages are kept for a while, since the next scan would fault them in again, and are then given back by a
//! thread of the allocator's, so that an idle peer shrinks too. Nothing here reacts to the total: giving pages back
//! sooner under pressure costs CPU just when there is none (journal/idle-memory.md).

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// With few arenas, what one thread has freed serves the next.
#[expect(unsafe_code, reason = "jemalloc looks for a C string under this name")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 55] = b"narenas:2,dirty_decay_ms:5000,max_background_threads:1\0";
