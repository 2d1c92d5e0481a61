//! DDSketch's fixed mapping: 36 buckets to each doubling, so that one value in each bucket is within
//! 1% of all the others.
//!
//! A bucket is found from a double's exponent and a table of its first fraction bits. No logarithm
//! is taken, so it is quick, and the same on every processor. Buckets order as their values do, with
//! zero at zero.

pub(crate) const ERROR: f64 = 0.01;

const STEPS: usize = 36;
const CELL_BITS: u32 = 12;
const CELLS: usize = 1 << CELL_BITS;

/// Where each step of a doubling begins, in cells: `2^(step / 36) - 1`, rounded.
const EDGES: [usize; STEPS + 1] = {
    let (mut edges, mut power, mut step) = ([0; STEPS + 1], 1.0, 0);
    while step <= STEPS {
        edges[step] = ((power - 1.0) * CELLS as f64 + 0.5) as usize;
        power *= 1.019_440_643_702_145;
        step += 1;
    }
    edges
};

static STEP_OF_CELL: [u8; CELLS] = {
    let (mut steps, mut cell, mut step) = ([0; CELLS], 0, 0);
    while cell < CELLS {
        step += (cell == EDGES[step + 1]) as usize;
        steps[cell] = step as u8;
        cell += 1;
    }
    steps
};

/// Doubles are too coarse down here for an estimate to be rounded to one, so each is its own bucket.
const TINY: i64 = 1 << 14;
/// The exponent of the least double that is not tiny.
const LEAST_EXPONENT: i64 = 14 - 1074;
const INFINITE: i64 = TINY + (1024 - LEAST_EXPONENT) * STEPS as i64;
/// Lifts any subnormal double into the normal range.
const LIFT: i32 = 64;

/// The steps from 1 up to a positive normal double.
#[inline]
fn steps(magnitude: f64) -> i64 {
    let bits = magnitude.to_bits();
    let cell = (bits >> (52 - CELL_BITS)) as usize % CELLS;
    ((bits >> 52) as i64 - 1023) * STEPS as i64 + i64::from(STEP_OF_CELL[cell])
}

/// The edges of a bucket and the value that is relatively nearest to both, over `2^exponent`.
fn bounds(steps: i64) -> ([f64; 3], i32) {
    let step = steps.rem_euclid(STEPS as i64) as usize;
    let [lo, hi] = [step, step + 1].map(|step| 1.0 + EDGES[step] as f64 / CELLS as f64);
    ([lo, 2.0 * lo * hi / (lo + hi), hi], steps.div_euclid(STEPS as i64) as i32)
}

/// For integers and unscaled decimals.
#[inline]
pub(crate) fn of_integer(value: f64) -> i64 {
    let bucket = (steps(value.abs()) + 1).max(0);
    if value < 0.0 { -bucket } else { bucket }
}

pub(crate) fn integer_estimate(bucket: i64) -> f64 {
    if bucket == 0 {
        return 0.0;
    }
    let (bounds, exponent) = bounds(bucket.abs() - 1);
    let [lo, middle, hi] = bounds.map(|bound| bound * 2f64.powi(exponent));
    let only_one_integer = lo.ceil() + 1.0 >= hi;
    (if only_one_integer { lo.ceil() } else { middle }).copysign(bucket as f64)
}

#[inline]
pub(crate) fn of_double(value: f64) -> i64 {
    let (magnitude, first) = (value.abs(), TINY - LEAST_EXPONENT * STEPS as i64);
    let bucket = match magnitude.to_bits() as i64 {
        _ if value.is_nan() => return INFINITE + 1,
        tiny @ ..TINY => tiny,
        _ if magnitude.is_subnormal() => {
            first + steps(magnitude * 2f64.powi(LIFT)) - i64::from(LIFT) * STEPS as i64
        }
        _ => first + steps(magnitude),
    };
    if value < 0.0 { -bucket } else { bucket }
}

pub(crate) fn double_estimate(bucket: i64) -> f64 {
    let magnitude = match bucket.abs() {
        tiny @ ..TINY => f64::from_bits(tiny as u64),
        INFINITE => f64::INFINITY,
        ordinary if ordinary < INFINITE => {
            let ([_, middle, _], exponent) = bounds(ordinary - TINY + LEAST_EXPONENT * STEPS as i64);
            middle * 2f64.powi(exponent / 2) * 2f64.powi(exponent - exponent / 2)
        }
        _ => f64::NAN,
    };
    magnitude.copysign(bucket as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_close(estimate: f64, value: f64) {
        assert!(estimate == value || (estimate / value - 1.0).abs() <= ERROR, "{estimate:e} for {value:e}");
    }

    #[test]
    fn doubles_at_both_edges_of_every_cell_keep_their_order_and_are_within_the_bound() {
        let cells =
            |exponent: u64| (0..CELLS as u64).map(move |cell| exponent << 52 | cell << (52 - CELL_BITS));
        let edges =
            [1, 2, 1022, 1023, 1024, 2046].into_iter().flat_map(cells).flat_map(|bits| [bits - 1, bits]);
        let bits = (0..100_000).chain((17..52).map(|bit| 1 << bit)).chain(edges);
        let mut last = 0;
        for value in bits.map(f64::from_bits).chain([f64::MAX, f64::INFINITY]) {
            assert!(of_double(value) >= last);
            last = of_double(value);
            assert_close(double_estimate(last), value);
            assert_close(double_estimate(of_double(-value)), -value);
        }
        assert!(of_double(-f64::NAN) > last && double_estimate(of_double(f64::NAN)).is_nan());
    }

    #[test]
    fn small_integers_come_back_exactly_and_all_within_the_bound() {
        for value in (-100_000..100_000).chain([i64::MIN, i64::MAX]).map(|value| value as f64) {
            let estimate = integer_estimate(of_integer(value));
            assert_close(estimate, value);
            assert!(value.abs() > 50.0 || estimate == value);
        }
    }
}
