//! Seeded draws, by SplitMix64.

use std::cell::Cell;

pub struct Random(Cell<u64>);

impl Random {
    pub fn new(seed: u64) -> Random {
        Random(Cell::new(seed.wrapping_mul(0xd134_2543_de82_ef95)))
    }

    pub fn unit(&self) -> f64 {
        self.0.set(self.0.get().wrapping_add(0x9e37_79b9_7f4a_7c15));
        let z = (self.0.get() ^ self.0.get() >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((z ^ z >> 31) >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn between(&self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.unit()
    }

    pub fn below(&self, count: usize) -> usize {
        (self.unit() * count as f64) as usize
    }

    pub fn exponential(&self, mean: f64) -> f64 {
        -mean * (1.0 - self.unit()).ln()
    }

    /// A factor around 1, whose logarithm is bell-shaped with this deviation and ends at three of them.
    pub fn factor(&self, deviation: f64) -> f64 {
        ((self.unit() + self.unit() + self.unit() - 1.5) * 2.0 * deviation).exp()
    }
}
