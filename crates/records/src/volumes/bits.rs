//! Numbers in as few bits as they need, and numbers rounded so that they need few.

/// A reader loads a whole word at a time, also at the end.
const PADDING: usize = size_of::<u64>();
/// No number has more, so each is within one word wherever it begins.
const MOST_BITS: u32 = 56;

#[derive(Default)]
pub(super) struct Writer {
    bytes: Vec<u8>,
    /// The bits that do not fill a byte yet.
    rest: u64,
    position: usize,
}

impl Writer {
    /// In bits.
    pub fn position(&self) -> usize {
        self.position
    }

    pub fn fixed(&mut self, value: u64, bits: u32) {
        assert!(bits <= MOST_BITS && value >> bits == 0, "{value} does not fit into {bits} bits");
        let word = self.rest | value << (self.position % 8);
        self.position += bits as usize;
        let (before, whole) = (self.bytes.len(), self.position / 8);
        self.bytes.extend_from_slice(&word.to_le_bytes());
        self.bytes.truncate(whole);
        self.rest = word >> (8 * (whole - before));
    }

    /// In the exponential Golomb code: `order + 1` bits for the smallest values, and two more for each doubling.
    pub fn golomb(&mut self, value: u64, order: u8) {
        let shifted = value + (1 << order);
        let (bits, doublings) = (shifted.ilog2(), shifted.ilog2() - u32::from(order));
        self.fixed(1 << doublings, doublings + 1);
        self.fixed(shifted - (1 << bits), bits);
    }

    pub fn finish(mut self) -> Box<[u8]> {
        self.bytes.push(self.rest as u8);
        self.bytes.extend([0; PADDING]);
        self.bytes.into()
    }
}

#[derive(Clone)]
pub(super) struct Reader<'a> {
    pub bytes: &'a [u8],
    /// In bits.
    pub position: usize,
}

impl Reader<'_> {
    #[inline]
    fn word(&self) -> u64 {
        let bytes = self.bytes[self.position / 8..].first_chunk().expect("the bits are padded");
        u64::from_le_bytes(*bytes) >> (self.position % 8)
    }

    #[inline]
    pub fn fixed(&mut self, bits: u32) -> u64 {
        let value = self.word() & ((1 << bits) - 1);
        self.position += bits as usize;
        value
    }

    #[inline]
    pub fn golomb(&mut self, order: u8) -> u64 {
        let word = self.word();
        let doublings = word.trailing_zeros();
        self.position += doublings as usize + 1;
        let bits = doublings + u32::from(order);
        let word = if doublings + bits < MOST_BITS { word >> doublings >> 1 } else { self.word() };
        self.position += bits as usize;
        (word & ((1 << bits) - 1)) + (1 << bits) - (1 << order)
    }
}

/// The order of the code that suits values like these, by their median.
pub(super) fn golomb_order(values: impl ExactSizeIterator<Item = u64>) -> u8 {
    let (mut by_length, mut left) = ([0; u64::BITS as usize + 1], values.len().div_ceil(2));
    values.for_each(|value| by_length[(u64::BITS - value.leading_zeros()) as usize] += 1);
    let median = by_length.iter().position(|&count| {
        left = left.saturating_sub(count);
        left == 0
    });
    median.unwrap_or(0) as u8
}

/// Small differences of either sign become small numbers.
pub(super) fn zigzag(difference: i64) -> u64 {
    (difference << 1 ^ difference >> 63) as u64
}

#[inline]
pub(super) fn unzigzag(code: u64) -> i64 {
    (code >> 1) as i64 ^ -((code & 1) as i64)
}

/// The numbers that have at most so many significant bits, counted from 0. A number's place among them is its *step*.
#[derive(Clone, Copy)]
pub(super) struct Scale(pub u32);

impl Scale {
    /// Of the greatest that is not above `value`.
    fn step_down(self, value: u64) -> i64 {
        let dropped = (u64::BITS - value.leading_zeros()).saturating_sub(self.0);
        (i64::from(dropped) << (self.0 - 1)) + (value >> dropped) as i64
    }

    pub fn step_up(self, value: u64) -> i64 {
        value.checked_sub(1).map_or(0, |below| self.step_down(below) + 1)
    }

    pub fn nearest_step(self, value: u64) -> i64 {
        let down = self.step_down(value);
        down + i64::from(self.value(down + 1) - value < value - self.value(down))
    }

    #[inline]
    pub fn value(self, step: i64) -> u64 {
        let dropped = ((step >> (self.0 - 1)) - 1).max(0);
        ((step - (dropped << (self.0 - 1))) as u64).saturating_mul(1 << dropped)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn of_any_length(most_bits: u32) -> impl Strategy<Value = u64> {
        (any::<u64>(), 64 - most_bits..64).prop_map(|(value, shift)| value >> shift)
    }

    proptest! {
        #[test]
        fn what_was_written_is_read(values in prop::collection::vec((of_any_length(48), 0..49u8), 0..40)) {
            let mut writer = Writer::default();
            for &(value, order) in &values {
                writer.golomb(value, order);
                writer.fixed(value & 7, 3);
            }
            let bytes = writer.finish();
            let mut reader = Reader { bytes: &bytes, position: 0 };
            for (value, order) in values {
                prop_assert_eq!((reader.golomb(order), reader.fixed(3)), (value, value & 7));
            }
        }

        #[test]
        fn rounding_stays_near_and_changes_a_number_only_once(value in of_any_length(64), bits in 2..7u32) {
            let scale = Scale(bits);
            let [up, nearest] = [scale.step_up(value), scale.nearest_step(value)].map(|step| scale.value(step));
            prop_assert!(up >= value && up - value <= value >> (bits - 1));
            prop_assert!(nearest.abs_diff(value) <= value >> bits);
            prop_assert_eq!((scale.value(scale.step_up(up)), scale.value(scale.nearest_step(nearest))), (up, nearest));
            prop_assert_eq!(unzigzag(zigzag(value as i64)), value as i64);
        }
    }
}
