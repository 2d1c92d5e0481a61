//! The encoder's choices: a vector's common divisor, and each block's base and width.

use crate::varint::zigzag;

/// What an exception is charged beyond its own bits, for the time that it adds to every scan.
const EXCEPTION_PENALTY: usize = 8;
pub const PLACE_BITS: u8 = 10;

/// The values `base..base + 2^width`. The rest of a block are its exceptions.
#[derive(Clone, Copy)]
pub struct Frame {
    pub base: i64,
    pub width: u8,
}

impl Frame {
    /// The narrowest frame that holds every value.
    pub fn covering(values: &[i64]) -> Frame {
        let (min, max) = values.iter().fold((i64::MAX, i64::MIN), |(min, max), &v| (min.min(v), max.max(v)));
        Frame { base: min, width: bits(max.wrapping_sub(min) as u64) }
    }

    /// The frame that makes the block smallest. Data has its outliers above; parity has them on both sides.
    pub fn cheapest(values: &[i64]) -> Frame {
        let covering = Frame::covering(values);
        let middle = rough_median(values);
        let (mut above, mut around) = ([0usize; 65], [0usize; 65]);
        for &value in values {
            above[usize::from(bits(value.wrapping_sub(covering.base) as u64))] += 1;
            around[usize::from(bits(zigzag(value.saturating_sub(middle))))] += 1;
        }
        let exception_bits = usize::from(covering.width + PLACE_BITS) + EXCEPTION_PENALTY;
        let mut best = (values.len() * usize::from(covering.width), covering);
        let (mut outside_above, mut outside_around) = (values.len(), values.len());
        for width in 0..covering.width {
            outside_above -= above[usize::from(width)];
            outside_around -= around[usize::from(width)];
            let centred = middle.saturating_sub(((1u64 << width) / 2) as i64).max(covering.base);
            for (outside, base) in [(outside_above, covering.base), (outside_around, centred)] {
                let cost = values.len() * usize::from(width) + (outside + 1) * exception_bits;
                if cost < best.0 {
                    best = (cost, Frame { base, width });
                }
            }
        }
        best.1
    }

    pub fn max_offset(self) -> u64 {
        u64::MAX.checked_shr(64 - u32::from(self.width)).unwrap_or(0)
    }

    pub fn holds(self, value: i64) -> bool {
        value >= self.base && value.wrapping_sub(self.base) as u64 <= self.max_offset()
    }
}

fn bits(value: u64) -> u8 {
    (64 - value.leading_zeros()) as u8
}

fn rough_median(values: &[i64]) -> i64 {
    let mut sample: [i64; 31] = std::array::from_fn(|i| values[i * values.len() / 31]);
    *sample.select_nth_unstable(15).1
}

/// A divisor of every value, such as 1,000 for microseconds that are whole milliseconds. Parity keeps it too.
pub fn common_step(values: &[i64]) -> u32 {
    let mut step = 0;
    for value in values {
        let mut other = value.unsigned_abs();
        while step != 0 {
            (step, other) = (other % step, step);
        }
        step = other;
        if step == 1 {
            break;
        }
    }
    u32::try_from(step).unwrap_or(1 << step.trailing_zeros().min(31)).max(1)
}
