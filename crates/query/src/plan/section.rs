//! A run of one stripe's lines, for a task that may be shorter than the stripe.
//!
//! An append is never split among stripes, so a stripe may have 64 times the rows of a bulk load's. It is thought of as so
//! many equal runs of lines as it would have made such stripes. Every member finds the same lines in a section, since the
//! stripe's name says how many it has, and the parts of a section have each of its lines once (invariant 6).

use catalog::Settings;
use layout::{Digest, StripeId};
use pack::Selection;
use serde::{Deserialize, Serialize};

/// The lines from `start` to `end`, on a scale from 0 to `whole`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Section {
    start: u16,
    end: u16,
    whole: u16,
}

impl Default for Section {
    /// All of a stripe that is never cut.
    fn default() -> Self {
        Self { start: 0, end: 1, whole: 1 }
    }
}

impl Section {
    /// All of a stripe with so many `rows`. A stripe closes only once it has passed its limit.
    pub fn all_of(rows: u64) -> Self {
        let usual = Settings::USUAL_STRIPE_ROWS;
        let whole = u16::try_from((rows + usual / 2) / usual).unwrap_or(u16::MAX).max(1);
        Self { start: 0, end: whole, whole }
    }

    pub fn is_sound(self) -> bool {
        self.start < self.end && self.end <= self.whole
    }

    pub fn may_be_cut(self) -> bool {
        self.end - self.start > 1
    }

    /// At most so many parts, of about equal lengths.
    pub fn cut(self, most: usize) -> impl ExactSizeIterator<Item = Section> {
        let len = usize::from(self.end - self.start);
        let count = most.min(len);
        let at = move |part| self.start + (len * part / count) as u16;
        (0..count).map(move |part| Self { start: at(part), end: at(part + 1), ..self })
    }

    /// Deselects the others of a stripe's `lines`, which has a bit for each that its name covers.
    pub fn narrow(self, lines: &mut Selection) {
        if self.end - self.start < self.whole {
            let len = lines.len();
            let at = |mark: u16| len * usize::from(mark) / usize::from(self.whole);
            lines.clear_range(0..at(self.start));
            lines.clear_range(at(self.end)..len);
        }
    }

    /// Those of its parts add up to it, with wrapping.
    pub fn fingerprint(self, stripe: StripeId) -> u64 {
        let at = |mark: u16| Digest::EMPTY.mix(stripe.0).mix(mark.into()).0;
        at(self.end).wrapping_sub(at(self.start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_a_stripe_have_each_line_once() {
        for (rows, len) in [(400_000, 1), (4_000_000, 400_001), (1 << 24, 1_677_722), (30_000_000, 70)] {
            let all = Section::all_of(rows);
            let (mut seen, mut sum) = (Selection::none(len), 0u64);
            for part in all.cut(8).flat_map(|part| part.cut(3)) {
                let mut lines = Selection::all(len);
                part.narrow(&mut lines);
                assert!(part.is_sound() && !lines.meets(&seen));
                seen.or(&lines);
                sum = sum.wrapping_add(part.fingerprint(StripeId(7)));
            }
            assert!(all.may_be_cut() && seen.is_full());
            assert_eq!(sum, all.fingerprint(StripeId(7)));
        }
    }

    #[test]
    fn a_bulk_loads_stripe_is_not_cut() {
        assert_eq!([0, 1, 250_000, 300_000].map(Section::all_of), [Section::default(); 4]);
    }
}
