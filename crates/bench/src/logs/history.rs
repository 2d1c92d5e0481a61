//! Cuts the history into the appends that load it in bulk.

use std::ops::Range;

use super::{Append, HOUR, Millis, SWITCHES, Switches, Table, World};

const BULK_ROWS: f64 = 100_000.0;
const BULK_SPAN: Millis = 6 * HOUR;
const SMALL_ROWS: f64 = 65.0;

/// Each list is in order of arrival.
pub struct History {
    /// Each holds the switches of one peer: the one numbered `switches.first`.
    pub bulk: Vec<Append>,
    /// The last rows: about 65 to an append, from one switch.
    pub small: Vec<Append>,
}

impl World {
    /// Plans `rows` rows, give or take rounding, of which the last `small_rows` come in small appends.
    pub fn history(&self, rows: u64, small_rows: u64, peers: usize) -> History {
        self.layer(0, rows, small_rows, peers)
    }

    /// Plans more rows for the same time. Each layer's bulk appends are cut a millisecond later than the last one's,
    /// which gives them other rows.
    pub fn layer(&self, layer: u32, rows: u64, small_rows: u64, peers: usize) -> History {
        let step = peers.clamp(1, SWITCHES.into()) as u16;
        let bulk_volume = 1.0 - small_rows.min(rows) as f64 / rows.max(1) as f64;
        let mut history = History { bulk: Vec::new(), small: Vec::new() };
        for table in Table::ALL {
            let rows = rows as f64 * table.share();
            let bulk_time =
                self.past.start + Millis::from(layer)..self.rhythms[table as usize].time(bulk_volume);
            for first in 0..step {
                self.plan_bulk(table, Switches { first, step }, rows, bulk_time.clone(), &mut history.bulk);
            }
            self.plan_small(table, rows, bulk_volume..1.0, &mut history.small);
        }
        history.bulk.sort_by_key(|append| append.arrival.end);
        history.small.sort_by_key(|append| append.arrival.end);
        history
    }

    fn plan_bulk(
        &self,
        table: Table,
        switches: Switches,
        rows: f64,
        time: Range<Millis>,
        plan: &mut Vec<Append>,
    ) {
        let rhythm = &self.rhythms[table as usize];
        let rows = rows * self.share(switches);
        let rows_by = |at: Millis| (rhythm.volume(at) * rows).round();
        let (mut start, last) = (time.start, time.end);
        while start < last {
            let full = rhythm.time((rows_by(start) + BULK_ROWS) / rows);
            let end = full.min(start + BULK_SPAN).min(last).max(start + 1);
            let rows = (rows_by(end) - rows_by(start)) as u32;
            if rows > 0 {
                plan.push(Append { table, switches, arrival: start..end, rows });
            }
            start = end;
        }
    }

    fn plan_small(&self, table: Table, rows: f64, volumes: Range<f64>, plan: &mut Vec<Append>) {
        let rhythm = &self.rhythms[table as usize];
        let width = volumes.end - volumes.start;
        // In a small run a switch has too few rows for an append, and leaves them to the next switch.
        let mut owed = 0.0;
        for switches in (0..SWITCHES).map(Switches::only) {
            owed += rows * width * self.share(switches);
            let appends = (owed / SMALL_ROWS).floor();
            let edge = |index: f64| rhythm.time(volumes.start + width * index / appends);
            for index in (0..appends as u32).map(f64::from) {
                // Between 56 and 74 rows, so that no layout can count on the size.
                let rows = SMALL_ROWS as u32 - 9 + (plan.len() * 7 % 19) as u32;
                plan.push(Append { table, switches, arrival: edge(index)..edge(index + 1.0), rows });
                owed -= f64::from(rows);
            }
        }
    }
}
