//! How the encoder chooses the shape that makes a block smallest, counting the time of its scans as size too.
//!
//! Values are put in *bands* by how many bits their distance from an anchor has. Data has its outliers above, so one
//! anchor is the least value. Parity has them on both sides, so the other is the median. Each tier is a run of bands.

use crate::frame::{Frame, Shape, bits};
use crate::framed::{MOST_MARKS, PLACE_BITS};
use crate::varint::zigzag;

/// The bits that a mark is charged beyond its own, for the time that it adds to every scan.
static MARK_PENALTY: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| knob("MARK", 8));
/// Likewise for a split, in eighths of a bit for each value that goes through it.
static SPLIT_PENALTY: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| knob("SPLIT", 4));
pub fn knob(name: &str, usual: usize) -> usize {
    std::env::var(name).map_or(usual, |v| v.parse().unwrap())
}
/// And for each tier, whose header is read whatever its length.
const TIER_BITS: usize = 160;
/// A first tier with a smaller share of the values could seldom pay for its sieve.
const LEAST_SHARE: usize = 16;

#[derive(Clone, Copy)]
pub enum Step {
    /// The values that the frame holds make a tier. It holds some, and not all.
    Split(Frame),
    Last(Shape),
}

/// What to do first with these values, of which there is at least one.
pub fn first_step(values: &[i64], may_split: bool) -> Step {
    let covering = Frame::covering(values);
    if covering.width == 0 {
        return Step::Last(Shape::Framed(covering));
    }
    let middle = rough_median(values);
    let (mut above, mut around) = ([Band::EMPTY; 65], [Band::EMPTY; 65]);
    for &value in values {
        above[usize::from(bits(value.wrapping_sub(covering.base) as u64))].add(value);
        around[usize::from(bits(zigzag(value.saturating_sub(middle))))].add(value);
    }
    let changes = values.windows(2).filter(|pair| pair[0] != pair[1]).count();
    let runs = marks_cost(changes, covering).map(|cost| (cost, Step::Last(Shape::Runs)));
    let plans = [above, around].map(|bands| cheapest(&bands, values.len(), may_split));
    plans.into_iter().chain(runs).min_by_key(|(cost, _)| *cost).expect("there are plans").1
}

fn marks_cost(marks: usize, frame: Frame) -> Option<usize> {
    (marks <= MOST_MARKS).then(|| (marks + 1) * (usize::from(frame.width + PLACE_BITS) + *MARK_PENALTY))
}

/// The cost in bits of the best way to cut the bands into tiers, and its first step.
fn cheapest(all: &[Band], len: usize, may_split: bool) -> (usize, Step) {
    let mut bands: Vec<Band> = Vec::new();
    for &band in all.iter().filter(|band| band.count > 0) {
        match &mut bands[..] {
            [first] if first.count * LEAST_SHARE < len => *first = first.with(band),
            _ => bands.push(band),
        }
    }
    // For the bands from each one on, the last first: all of them as one, and the best for them.
    let mut tails: Vec<(Band, (usize, Step))> = Vec::with_capacity(bands.len());
    for start in (0..bands.len()).rev() {
        let whole = tails.last().map_or(bands[start], |(rest, _)| rest.with(bands[start]));
        let mut best = (whole.cost(), Step::Last(Shape::Framed(whole.frame())));
        let mut tier = Band::EMPTY;
        for (&band, &(rest, (rest_cost, _))) in bands[start..].iter().zip(tails.iter().rev()) {
            tier = tier.with(band);
            let frame = tier.frame();
            if frame.width >= whole.frame().width {
                break;
            }
            let marked = marks_cost(rest.count, rest.frame()).map(|marks| {
                (whole.count * usize::from(frame.width) + marks, Step::Last(Shape::Framed(frame)))
            });
            let sieve = whole.count * (8 + *SPLIT_PENALTY) / 8 + TIER_BITS;
            let split = may_split.then(|| (sieve + tier.cost() + rest_cost, Step::Split(frame)));
            best = marked.into_iter().chain(split).fold(best, |a, b| if b.0 < a.0 { b } else { a });
        }
        tails.push((whole, best));
    }
    tails.last().expect("there is a value").1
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

fn rough_median(values: &[i64]) -> i64 {
    let mut sample: [i64; 31] = std::array::from_fn(|i| values[i * values.len() / 31]);
    *sample.select_nth_unstable(15).1
}
