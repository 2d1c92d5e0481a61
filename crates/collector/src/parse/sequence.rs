//! Gaps in an exporter's sequence numbers, which show what was lost on the way.
//!
//! The count errs low. Nothing is counted across an exporter's restart or after a message whose records could not be
//! counted, and a datagram that comes late is taken off again.

use serde::{Deserialize, Serialize};

/// A longer step is an exporter's restart.
pub const LONGEST_GAP: u32 = 1 << 24;
/// So many messages in a row that are behind, and fill no gap, mean that the count has begun again.
const BEHIND_AT_RESTART: u8 = 3;

/// NetFlow v9 and sFlow number their datagrams. NetFlow v5 and IPFIX number their records.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Missed {
    pub datagrams: u64,
    pub records: u64,
}

/// A datagram's sequence number, and which of its sender's counts that belongs to.
#[derive(Clone, Copy)]
pub struct Numbered {
    pub source: u64,
    pub sequence: u32,
    /// A hash of the whole header, with the exporter's clocks.
    pub header: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Sequence {
    pub latest: u32,
    /// How many numbers the latest message took, if that is known.
    #[serde(skip)]
    taken: Option<u32>,
    /// The first number of the latest gap, and the gap's length.
    #[serde(skip)]
    gap: (u32, u32),
    /// How much of that gap is still counted as missed.
    #[serde(skip)]
    unfilled: u32,
    #[serde(skip)]
    behind: u8,
}

/// The numbers wrap.
pub fn is_before(number: u32, other: u32) -> bool {
    number.wrapping_sub(other).cast_signed() < 0
}

/// Whether surely no number is missing between a message that has `taken` so many, and one that is a `step` later and `takes` so many.
fn follows_on(step: u32, taken: Option<u32>, takes: Option<u32>) -> bool {
    // softflowd numbers a message after counting its records, and not before.
    step <= taken.unwrap_or(0) || Some(step) == takes
}

impl Sequence {
    pub fn starting_at(latest: u32) -> Self {
        Self { latest, taken: None, gap: (0, 0), unfilled: 0, behind: 0 }
    }

    pub fn taken(&self) -> Option<u32> {
        self.taken
    }

    /// See [`follows_on`].
    pub fn is_followed_by(&self, number: u32, takes: Option<u32>) -> bool {
        follows_on(number.wrapping_sub(self.latest), self.taken, takes)
    }

    /// Takes the latest gap off the count of those `missed`.
    pub fn excuse_gap(&mut self, missed: &mut u64) {
        *missed -= u64::from(std::mem::take(&mut self.unfilled));
    }

    /// Notes a message that takes so many numbers, and keeps the count of those that are `missed`.
    pub fn note(&mut self, number: u32, takes: Option<u32>, missed: &mut u64) {
        let step = number.wrapping_sub(self.latest);
        if is_before(number, self.latest) {
            if self.unfilled > 0 && number.wrapping_sub(self.gap.0) < self.gap.1 {
                let filled = takes.unwrap_or(u32::MAX).min(self.unfilled);
                self.unfilled -= filled;
                *missed -= u64::from(filled);
                return;
            }
            self.behind += 1;
            if self.behind < BEHIND_AT_RESTART {
                return;
            }
        } else if (step, takes) == (0, Some(0)) && self.taken.is_some() {
            // It has only templates, and may have been overtaken by the records that took its number.
            self.behind = 0;
            return;
        } else if let Some(taken) = self.taken
            && step < LONGEST_GAP
            && !follows_on(step, self.taken, takes)
        {
            self.unfilled = step - taken;
            self.gap = (self.latest.wrapping_add(taken), self.unfilled);
            *missed += u64::from(self.unfilled);
        }
        (self.latest, self.taken, self.behind) = (number, takes, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_numbers_that_never_come_are_missed() {
        for (case, numbers, expected) in [
            ("a gap", &[0, 10, 5020, 5030][..], 5000),
            ("a gap across the wrap", &[u32::MAX - 9, 10], 10),
            ("late datagrams", &[0, 50, 10, 20, 30, 40, 60], 0),
            ("duplicates", &[0, 10, 10, 20, 0, 30], 0),
            ("a restart, and then a gap", &[9000, 0, 10, 20, 40], 10),
            ("a restart from a high number", &[3 << 30, 0, 10], 0),
        ] {
            let (mut sequence, mut missed) = (Sequence::starting_at(numbers[0]), 0);
            numbers.iter().for_each(|&number| sequence.note(number, Some(10), &mut missed));
            assert_eq!(missed, expected, "{case}");
        }
    }
}
