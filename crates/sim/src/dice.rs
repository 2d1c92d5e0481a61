//! All the randomness of a run, and the one way in which more could leak in.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

/// Clones draw from the same sequence.
#[derive(Clone)]
pub struct Dice(Arc<Mutex<StdRng>>);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(Arc::new(Mutex::new(StdRng::seed_from_u64(seed))))
    }

    /// Another sequence, so that one part's draws do not shift another's.
    pub fn fork(&self) -> Dice {
        Dice::new(self.word())
    }

    pub fn word(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn roll(&self, range: Range<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    /// Below `limit`, and as often under 10 as between 100 and 1,000: races hide at every scale.
    pub fn scale(&self, limit: u64) -> u64 {
        (limit as f64).powf(self.0.lock().random()) as u64 - 1
    }

    pub fn one_in(&self, cases: u64) -> bool {
        self.roll(0..cases) == 0
    }

    pub fn pick<T: Clone>(&self, items: &[T]) -> T {
        items[self.roll(0..items.len() as u64) as usize].clone()
    }

    pub fn some<T>(&self, count: u64, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        items.shuffle(&mut *self.0.lock());
        items.truncate(count as usize);
        items
    }
}

/// Stands in for the C library's, which std lets a program do. It gives the keys of every `HashMap`, and from
/// those tokio seeds the order of `select!` and of a `watch`'s wakers. Tokio also counts its runtimes into that
/// seed, which is why every run has a process to itself.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "tokio takes a seed only if everything is built with its unstable flag")]
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: u32) -> isize {
    // SAFETY: the caller gives `length` bytes to fill.
    unsafe { buffer.write_bytes(0x5c, length) };
    length as isize
}
