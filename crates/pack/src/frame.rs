//! The encoder's choices: a vector's common divisor, and each block's shape.

use crate::framed::{MOST_MARKS, PLACE_BITS};
use crate::plan::Plan;
use crate::varint::zigzag;

/// The bits that a mark is charged beyond its own, for the time that it adds to every scan.
const MARK_PENALTY: usize = 8;
/// One value in so many.
const FEW_OUTLIERS: usize = 32;

#[derive(Clone, Copy)]
pub enum Shape {
    Framed(Frame),
    /// With a plan for each half of the offsets.
    Tiered(Frame, [Plan; 2]),
    Runs,
}

impl Shape {
    pub fn quickest(values: &[i64]) -> Shape {
        Shape::Framed(Frame::covering(values))
    }

    /// What makes the block smallest. Data has its outliers above; parity has them on both sides.
    pub fn cheapest(values: &[i64]) -> Shape {
        let covering = Frame::covering(values);
        let middle = rough_median(values);
        let (mut above, mut around) = ([0usize; 65], [0usize; 65]);
        for &value in values {
            above[usize::from(bits(value.wrapping_sub(covering.base) as u64))] += 1;
            around[usize::from(bits(zigzag(value.saturating_sub(middle))))] += 1;
        }
        let mut best = (values.len() * usize::from(covering.width), Shape::Framed(covering));
        let mark_bits = usize::from(covering.width + PLACE_BITS) + MARK_PENALTY;
        let mut consider = |width: u8, marks: usize, shape| {
            let cost = values.len() * usize::from(width) + (marks + 1) * mark_bits;
            if marks <= MOST_MARKS && cost < best.0 {
                best = (cost, shape);
            }
        };
        let (mut outside_above, mut outside_around) = (values.len(), values.len());
        for width in 0..covering.width {
            outside_above -= above[usize::from(width)];
            outside_around -= around[usize::from(width)];
            let centred = middle.saturating_sub(((1u64 << width) / 2) as i64).max(covering.base);
            consider(width, outside_above, Shape::Framed(Frame { base: covering.base, width }));
            consider(width, outside_around, Shape::Framed(Frame { base: centred, width }));
        }
        consider(0, values.windows(2).filter(|pair| pair[0] != pair[1]).count(), Shape::Runs);
        // A split takes a bit, and has to save more.
        if best.0 <= 3 * values.len() {
            return best.1;
        }
        // Two halves are twice the work, so a few outliers beyond one are better marked.
        let centred = middle.saturating_sub(1 << 31).max(covering.base);
        let halved = [(covering.base, above), (centred, around)]
            .map(|(base, counts)| (Frame { base, width: 32 }, counts[33..].iter().sum()));
        let fits = |&(_, marks): &(Frame, usize)| covering.width > 32 && marks <= values.len() / FEW_OUTLIERS;
        let (frame, marks) = halved.into_iter().find(fits).unwrap_or((covering, 0));
        Shape::tiered(values, frame).filter(|(cost, _)| cost + marks * mark_bits < best.0).unwrap_or(best).1
    }

    /// With its cost in bits, unless no split would pay.
    fn tiered(values: &[i64], frame: Frame) -> Option<(usize, Shape)> {
        let mut plans = [Plan::default(); 2];
        plans.iter_mut().zip(frame.halves(values)).for_each(|(plan, (_, half))| *plan = Plan::of(&half));
        let has_splits = plans.iter().any(|plan| !plan.frames().is_empty());
        has_splits.then_some((plans[0].cost + plans[1].cost, Shape::Tiered(frame, plans)))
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

    /// The width of each half of the offsets that has any, and its numbers.
    pub fn halves(self, values: &[i64]) -> impl Iterator<Item = (u8, Vec<u32>)> {
        let halves = [(0, self.width.min(32)), (32, self.width.saturating_sub(32))].into_iter();
        halves.filter(|&(_, width)| width > 0).map(move |(shift, width)| {
            (
                width,
                values.iter().map(|value| (value.wrapping_sub(self.base) as u64 >> shift) as u32).collect(),
            )
        })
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

pub fn rough_median(values: &[i64]) -> i64 {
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
