//! The list of the trash. The records are common to all cells, and each cell counts its own stripes.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Cause, View};
use layout::{Table, TableId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize)]
pub struct TrashEntry {
    pub table: String,
    pub id: u64,
    pub cause: &'static str,
    /// Those that a purge would free. One that also has rows which have not expired stays.
    pub stripes: u64,
    /// A purge deletes no more. The catalog cannot tell how many of a stripe's rows have expired, so all count if any may have.
    pub rows: u64,
    /// Of expired rows, that of the oldest.
    pub age_seconds: u64,
    /// Whether a recovery, or a request without a date, may have put it there, so that it stays until an administrator purges it.
    pub awaits_purge: bool,
}

/// One cell's stripes and rows that a purge would delete, for each table that may have rows in its trash.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tally(BTreeMap<TableId, (u64, u64)>);

impl Tally {
    pub fn of(view: &View) -> Tally {
        let mut tally = Tally::default();
        let mut add = |table, more_stripes, more_rows| {
            let (stripes, rows) = tally.0.entry(table).or_default();
            (*stripes, *rows) = (*stripes + more_stripes, *rows + more_rows);
        };
        for cohort in view.cohorts().filter(|cohort| view.trashed(cohort.table).is_some()) {
            add(cohort.table, cohort.tally.stripes as u64, cohort.tally.rows);
        }
        for (table, retention) in view.retentions() {
            let horizon = retention.horizon();
            view.stripes_before(table, horizon).for_each(|it| add(table, 1, it.summary.rows));
            if retention.has_trash() {
                let expired = view.stripes_within(table, Some((retention.floor, horizon - 1)));
                expired.filter(|it| !it.lies_before(horizon)).for_each(|it| add(table, 0, it.summary.rows));
            }
        }
        for (&table, (_, rows)) in &mut tally.0 {
            // What folding has rounded off is known only of a whole table that has lost no stripe.
            let is_whole = view.trashed(table).is_some() && view.purged_before(table) == i64::MIN;
            *rows = match is_whole {
                true => rows.saturating_add_signed(view.uncounted_rows(table)),
                false => view.most_rows(table, *rows),
            };
        }
        tally
    }
}

pub(super) fn list<'a>(view: &View, cells: impl Iterator<Item = &'a Tally> + Clone) -> Vec<TrashEntry> {
    let entry = |table: &Table, cause, age: Duration, awaits_purge| {
        let counts = cells.clone().filter_map(|cell| cell.0.get(&table.id));
        let (stripes, rows) = counts.fold((0, 0), |sum, more| (sum.0 + more.0, sum.1 + more.1));
        TrashEntry {
            table: table.name.clone(),
            id: table.id.0,
            cause,
            stripes,
            rows,
            age_seconds: age.as_secs(),
            awaits_purge,
        }
    };
    let tables = view.trash().filter_map(|trashed| {
        let cause = match trashed.cause {
            Cause::Dropped | Cause::Discarded => "dropped",
            Cause::Replaced => "replaced",
            Cause::GivenUp => "given_up",
            Cause::Uncertain => "uncertain",
            Cause::Unfinished | Cause::Purged => return None,
        };
        Some(entry(&trashed.table, cause, trashed.age, trashed.awaits_purge()))
    });
    let expired = view
        .retentions()
        .filter(|(table, retention)| {
            retention.has_trash() && cells.clone().any(|cell| cell.0.contains_key(table))
        })
        .filter_map(|(table, retention)| {
            let age = retention.trash.first().map(|rows| rows.age).unwrap_or_default();
            Some(entry(view.table_by_id(table)?, "expired", age, retention.is_unconfirmed()))
        });
    tables.chain(expired).collect()
}
