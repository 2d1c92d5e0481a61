//! When a stripe is full. Logs are replayed, so what holds below a floor never changes.
//!
//! Each stripe costs every voter memory, every member a file, and every repair a move. So a stripe of small appends has
//! room for all that a cell's switches send to one home before they turn to the next. A bulk load's stripes stay small: it
//! may be all the data there is, and loads, tasks and stand-ins are evened out by stripe. See journal/fewer-stripes.md.

use format::Version;
use layout::Summary;

use crate::Settings;

/// Appends are small if they have no more rows than this on average.
const SMALL_APPEND_ROWS: u64 = 1024;

/// A stripe closes at whichever it reaches first.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    rows: u64,
    /// Every peer of a cell keeps an open stripe's entries, and its members some 400 bytes for each.
    appends: u32,
    /// An append that is heavier by itself is a stripe by itself.
    pub weight: u64,
    /// Lines times columns. Sealing and repair hold a fragment twice over.
    symbols: u64,
}

/// That weight is 7 MiB of strings in a slice, and the symbols are 8 MiB of doubles.
pub(crate) const USUAL: Limits =
    Limits { rows: Settings::USUAL_STRIPE_ROWS, appends: 4096, weight: 1 << 17, symbols: 1 << 20 };
/// A rollup's builder takes on that many rows at once in any case.
const LARGE: Limits = Limits { rows: 2_000_000, appends: 1 << 15, weight: 1 << 18, symbols: 5 << 20 };
/// A peer with this budget, which is the usual one, has room for stripes within those limits.
const BUDGET_FOR_LARGE: u64 = 192 << 20;

fn symbols(summary: &Summary, columns: usize) -> u64 {
    // There are no more lines than either.
    summary.weight.min(summary.rows) * columns as u64
}

fn are_small(floor: Version, rows: u64, appends: u64) -> bool {
    floor >= format::V5 && rows <= SMALL_APPEND_ROWS.saturating_mul(appends)
}

impl Settings {
    /// Whether `appends` with so many `rows` between them fill stripes beyond [`Settings::stripe_rows`].
    pub fn lets_stripes_grow(&self, floor: Version, rows: u64, appends: u64) -> bool {
        self.stripe_rows == USUAL.rows && are_small(floor, rows, appends)
    }

    /// Whether a member with this `budget` of memory must have an open stripe closed before it is full. Its part of
    /// the usual budget is its part of a large stripe, but any peer takes as much as a bulk load's stripe has.
    pub fn outgrows(&self, budget: usize, columns: usize, stripe: &Summary, appends: u32) -> bool {
        let sizes = [
            (stripe.rows, self.stripe_rows, LARGE.rows),
            (appends.into(), USUAL.appends.into(), LARGE.appends.into()),
            (stripe.weight, USUAL.weight, LARGE.weight),
            (symbols(stripe, columns), USUAL.symbols, LARGE.symbols),
        ];
        let passes = |(size, usual, large): (u64, u64, u64)| {
            size >= usual.max(large * budget as u64 / BUDGET_FOR_LARGE)
        };
        (budget as u64) < BUDGET_FOR_LARGE && sizes.into_iter().any(passes)
    }
}

impl Limits {
    fn of(settings: &Settings, floor: Version, stripe: &Summary, appends: u32) -> Limits {
        let limits = if are_small(floor, stripe.rows, appends.into()) { LARGE } else { USUAL };
        let grows = settings.lets_stripes_grow(floor, stripe.rows, appends.into());
        Limits {
            rows: if grows { LARGE.rows } else { settings.stripe_rows },
            // Long strings are read in one piece.
            weight: if stripe.has_long_strings() { USUAL.weight } else { limits.weight },
            ..limits
        }
    }
}

/// The limits of one table's stripes.
#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    pub settings: Settings,
    pub floor: Version,
    pub columns: usize,
}

impl Capacity {
    /// Whether a stripe takes no more appends.
    pub fn is_full(&self, stripe: &Summary, appends: u32) -> bool {
        let most = Limits::of(&self.settings, self.floor, stripe, appends);
        stripe.rows >= most.rows
            || stripe.weight >= most.weight
            || symbols(stripe, self.columns) >= most.symbols
            || appends >= most.appends
    }

    /// Whether the `next` append must begin another stripe.
    pub fn would_overflow(&self, stripe: &Summary, appends: u32, next: &Summary) -> bool {
        let mut both = *stripe;
        both.merge(next);
        let most = Limits::of(&self.settings, self.floor, &both, appends + 1);
        both.weight > most.weight
            || symbols(stripe, self.columns) + symbols(next, self.columns) > most.symbols
    }
}

#[cfg(test)]
mod tests {
    use format::{V4, V5};

    use super::*;

    /// How many like appends the first stripe takes.
    fn appends(stripe_rows: u64, floor: Version, columns: usize, rows: u64, weight: u64) -> u32 {
        let capacity = Capacity { settings: Settings { stripe_rows, ..Settings::default() }, floor, columns };
        let (mut stripe, mut appends) = (Summary::default(), 0);
        let next = Summary { rows, weight, ..stripe };
        while !capacity.is_full(&stripe, appends) && !capacity.would_overflow(&stripe, appends, &next) {
            stripe.merge(&next);
            appends += 1;
        }
        appends
    }

    #[test]
    fn small_appends_fill_large_stripes_once_version_5_is_final() {
        let traffic = |floor| appends(USUAL.rows, floor, 19, 65, 8);
        let errors = |floor| appends(USUAL.rows, floor, 11, 3, 2);
        assert_eq!([V4, V5].map(traffic), [3847, 30_770]);
        assert_eq!([V4, V5].map(errors), [4096, 32_768]);
    }

    #[test]
    fn bulk_loads_and_long_strings_close_stripes_as_they_did() {
        for floor in [V4, V5] {
            assert_eq!(appends(USUAL.rows, floor, 19, 10_000, 1000), 25);
            assert_eq!(appends(USUAL.rows, floor, 512, 2000, 200), 10);
            assert_eq!(appends(USUAL.rows, floor, 3, 50, 128), 1024);
        }
    }

    #[test]
    fn an_operators_own_number_of_rows_holds_for_small_appends_too() {
        assert_eq!([1000, 1_000_000].map(|rows| appends(rows, V5, 19, 50, 6)), [20, 20_000]);
    }

    #[test]
    fn a_member_with_less_memory_takes_less_of_a_large_stripe() {
        let most = |mib: usize, columns: usize, rows: u64, weight: u64| {
            let stripe = |appends: u64| Summary {
                rows: rows * appends,
                weight: weight * appends,
                ..Summary::default()
            };
            (1..40_000u32)
                .find(|&it| Settings::default().outgrows(mib << 20, columns, &stripe(it.into()), it))
        };
        assert_eq!(
            [24, 60, 96, 192].map(|mib| most(mib, 19, 65, 8)),
            [Some(3847), Some(9616), Some(15_385), None]
        );
        assert_eq!([24, 60, 96].map(|mib| most(mib, 11, 3, 2)), [4096, 10_240, 16_384].map(Some));
        assert_eq!([24, 60, 96].map(|mib| most(mib, 512, 80, 8)), [256, 400, 640].map(Some));
    }

    #[test]
    fn a_wide_table_closes_by_its_symbols() {
        assert_eq!([V4, V5].map(|floor| appends(USUAL.rows, floor, 512, 80, 8)), [256, 1280]);
    }
}
