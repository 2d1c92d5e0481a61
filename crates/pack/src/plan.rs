//! How the encoder cuts numbers into tiers, counting the time of their scans as size too.
//!
//! A sample is put in *bands* by how many bits its distance from an anchor has. Data has its outliers above, so one
//! anchor is the least number. Parity has them on both sides, so the other is the median. A tier is a run of bands.

use crate::frame::{Frame, bits, rough_median};
use crate::tiers::MOST_SPLITS;
use crate::varint::zigzag;

/// The bits that a split is charged for every two numbers that go through it: two that it takes, and three for time.
const SPLIT_BITS_FOR_TWO: usize = 5;
/// And for the tier that it adds, whose header is read whatever its length.
const TIER_BITS: usize = 1024;
/// One number in so many is sampled. Text and rows that come in a rhythm seldom have this period.
const STRIDE: usize = 5;

/// The frames of all tiers but the last.
#[derive(Clone, Copy, Default)]
pub struct Plan {
    frames: [Frame; MOST_SPLITS],
    splits: usize,
    /// About the bits that it takes, with the charges for time.
    pub cost: usize,
}

impl Plan {
    /// There must be at least one number.
    pub fn of(numbers: &[u32]) -> Plan {
        let (least, most) = numbers.iter().fold((u32::MAX, 0), |(min, max), &n| (min.min(n), max.max(n)));
        // The extremes set the widths of their tiers, however rare they are.
        let sample: Vec<i64> =
            numbers.iter().step_by(STRIDE).chain([&least, &most]).map(|&n| n.into()).collect();
        let middle = rough_median(&sample);
        let (mut above, mut around) = ([Band::EMPTY; 34], [Band::EMPTY; 34]);
        for &number in &sample {
            above[usize::from(bits(number.abs_diff(least.into())))].add(number);
            around[usize::from(bits(zigzag(number - middle)))].add(number);
        }
        let [above, around] = [above, around].map(|bands| cheapest(&bands));
        let best = if around.cost < above.cost { around } else { above };
        Plan { cost: best.cost * numbers.len() / sample.len(), ..best }
    }

    pub fn frames(&self) -> &[Frame] {
        &self.frames[..self.splits]
    }

    /// A tier of `first`, and then this plan for the rest of `all` numbers.
    fn after(self, first: Band, all: usize) -> Plan {
        let mut frames = self.frames;
        frames.rotate_right(1);
        frames[0] = first.frame();
        let split = all * SPLIT_BITS_FOR_TWO / 2 + TIER_BITS / STRIDE;
        Plan { frames, splits: self.splits + 1, cost: split + first.cost() + self.cost }
    }
}

fn cheapest(bands: &[Band]) -> Plan {
    let bands: Vec<Band> = bands.iter().copied().filter(|band| band.count > 0).collect();
    // The best for the bands from each one on, the last first.
    let (mut tails, mut whole) = (Vec::<Plan>::with_capacity(bands.len()), Band::EMPTY);
    for start in (0..bands.len()).rev() {
        whole = whole.with(bands[start]);
        let (mut best, mut first) = (Plan { cost: whole.cost(), ..Plan::default() }, Band::EMPTY);
        for (&band, rest) in bands[start..].iter().zip(tails.iter().rev()) {
            first = first.with(band);
            if rest.splits < MOST_SPLITS && first.cost() + rest.cost < best.cost {
                let split = rest.after(first, whole.count);
                best = if split.cost < best.cost { split } else { best };
            }
        }
        tails.push(best);
    }
    tails.pop().expect("there is a number")
}

#[derive(Clone, Copy)]
struct Band {
    count: usize,
    least: i64,
    most: i64,
}

impl Band {
    const EMPTY: Band = Band { count: 0, least: i64::MAX, most: i64::MIN };

    #[inline]
    fn add(&mut self, value: i64) {
        *self = self.with(Band { count: 1, least: value, most: value });
    }

    #[inline]
    fn with(self, other: Band) -> Band {
        Band {
            count: self.count + other.count,
            least: self.least.min(other.least),
            most: self.most.max(other.most),
        }
    }

    fn frame(self) -> Frame {
        Frame::covering(&[self.least, self.most])
    }

    fn cost(self) -> usize {
        self.count * usize::from(self.frame().width)
    }
}
