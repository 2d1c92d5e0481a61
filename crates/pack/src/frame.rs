//! The shapes that a block can have, and a vector's common divisor.

#[derive(Clone, Copy)]
pub enum Shape {
    Framed(Frame),
    Runs,
}

impl Shape {
    pub fn quickest(values: &[i64]) -> Shape {
        Shape::Framed(Frame::covering(values))
    }
}

/// The values `base..base + 2^width`. The rest of a block are its exceptions.
#[derive(Clone, Copy, Default)]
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

    pub fn max_offset(self) -> u64 {
        u64::MAX.checked_shr(64 - u32::from(self.width)).unwrap_or(0)
    }

    pub fn holds(self, value: i64) -> bool {
        value >= self.base && value.wrapping_sub(self.base) as u64 <= self.max_offset()
    }
}

pub fn bits(value: u64) -> u8 {
    (64 - value.leading_zeros()) as u8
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
