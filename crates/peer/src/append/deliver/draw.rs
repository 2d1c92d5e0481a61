//! What a writer chooses among groups by ([`Loads::choose`]).
//!
//! A stripe that closes by age costs the catalog and every query as much as a full one. So a cell's writers draw the
//! same lot, and with it the same home, unless rows come quickly enough to fill stripes in several. Nothing is agreed
//! between them: the lot follows from the wall clock, and a wrong clock only opens another stripe.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use catalog::{Loads, View};
use host::Host;
use parking_lot::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Settings;

/// Adding up the loads takes a pass over the cell's homes and their members.
const FRESH: Duration = Duration::from_millis(200);
/// There is a further lot for each stripe that the cell's rows fill in this time.
const LATELY: Duration = Duration::from_secs(8);
/// By default.
const LATELYS_IN_A_STRIPES_AGE: u32 = 225;
/// The lots change so many times while a stripe may stay open. Each change leaves stripes that are not full, but
/// without it the rows of a whole day would lie on a few peers.
const STINTS_IN_A_STRIPES_AGE: u64 = 2;
/// A writer with so many appends a second shares its own messages, or has a client that waits for each answer.
const BUSY_WRITER: f64 = 4.0;

pub(super) struct Draw {
    pub loads: Loads,
    /// One for all of a writer's appends of a moment. They then go to one group, and share their messages.
    pub lot: u64,
    /// Of the whole cell, for each lot.
    rows_a_second: f64,
    made: Instant,
}

/// An amount for each second, which forgets at the pace of [`LATELY`].
#[derive(Default)]
struct Rate(f64);

impl Rate {
    /// Takes in an amount that has come evenly over `span`.
    fn add(&mut self, amount: u64, span: Duration) {
        let span = span.max(Duration::from_micros(1));
        let new_part = -(-span.div_duration_f64(LATELY)).exp_m1();
        self.0 += new_part * (amount as f64 / span.as_secs_f64() - self.0);
    }
}

#[derive(Default)]
pub(in crate::append) struct Draws(Mutex<Known>);

#[derive(Default)]
struct Known {
    latest: Option<Arc<Draw>>,
    cell_rows: Rate,
    own_appends: Rate,
    own_rows: Rate,
    last_append: Option<Instant>,
}

/// Among how many lots a cell's writers draw. A feed that is sped up, with a stripe's age shortened to match, gets as many as it would.
fn lots(rows_a_second: f64, stripes_grow: bool, settings: &Settings) -> u64 {
    let by_age = Duration::from_millis(settings.stripe_age_ms) / LATELYS_IN_A_STRIPES_AGE;
    let span = if stripes_grow { by_age.min(LATELY) } else { LATELY };
    1 + (rows_a_second * span.as_secs_f64()) as u64 / settings.catalog.stripe_rows.max(1)
}

impl Draws {
    /// With whether it was made just now.
    pub(super) fn get(&self, view: &View, settings: &Settings, host: &Host) -> (Arc<Draw>, bool) {
        let Known { latest, cell_rows, own_rows, own_appends, .. } = &mut *self.0.lock();
        if let Some(draw) = latest.as_ref().filter(|draw| draw.made.elapsed() <= FRESH) {
            return (draw.clone(), false);
        }
        let loads = view.loads(&settings.catalog);
        if let Some(earlier) = latest {
            cell_rows.add(loads.rows().saturating_sub(earlier.loads.rows()), earlier.made.elapsed());
        }
        let rows_of_an_append = (own_rows.0 / own_appends.0.max(f64::MIN_POSITIVE)) as u64;
        let stripes_grow = settings.catalog.lets_stripes_grow(view.gate().floor, rows_of_an_append, 1);
        let lots = lots(cell_rows.0, stripes_grow, settings);
        let now = host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let stint = now / (settings.stripe_age_ms / STINTS_IN_A_STRIPES_AGE).max(1);
        let lot = xxh3_64_with_seed(&stint.to_le_bytes(), host.random() % lots);
        let loads = if stripes_grow && lots == 1 { loads.without_open_stripes(view) } else { loads };
        let loads = loads.for_lots(lots);
        let draw = Draw { loads, lot, rows_a_second: cell_rows.0 / lots as f64, made: Instant::now() };
        (latest.insert(Arc::new(draw)).clone(), true)
    }

    /// Counts an append of this writer's. Returns whether it is likelier to share messages with other writers'
    /// appends than with this one's.
    pub(super) fn count(&self, rows: u64, settings: &Settings) -> bool {
        let Known { latest, own_rows, own_appends, last_append, .. } = &mut *self.0.lock();
        let since = last_append.replace(Instant::now()).map_or(Duration::MAX, |last| last.elapsed());
        own_appends.add(1, since);
        own_rows.add(rows, since);
        let home_rows = latest.as_ref().map_or(0.0, |draw| draw.rows_a_second);
        own_appends.0 < BUSY_WRITER && home_rows >= f64::from(settings.post_from_appends_s) * rows as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_has_one_lot_at_any_speed_and_a_bulk_load_many_at_any_age() {
        for speed in [1, 20, 90] {
            let usual = Settings::default();
            let settings = Settings { stripe_age_ms: usual.stripe_age_ms / speed, ..usual };
            assert_eq!(lots(1900.0 * speed as f64, true, &settings), 1);
            assert_eq!(lots(1e6, false, &settings), 33);
        }
    }

    #[test]
    fn a_rate_does_not_depend_on_how_often_it_is_told() {
        for step_ms in [1, 200, 5_000, 60_000] {
            let mut rate = Rate::default();
            (0..120_000 / step_ms).for_each(|_| rate.add(2 * step_ms, Duration::from_millis(step_ms)));
            assert!((rate.0 - 2000.0).abs() < 1.0, "{} in steps of {step_ms} ms", rate.0);
            rate.add(0, 8 * LATELY);
            assert!(rate.0 < 1.0);
        }
    }
}
