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
    /// Of expired rows, only the stripes that have no others count.
    pub stripes: u64,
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
            view.stripes_before(table, retention.horizon()).for_each(|it| add(table, 1, it.summary.rows));
            if view.has_rows_between(table, retention.floor, retention.horizon()) {
                add(table, 0, 0);
            }
        }
        for (&table, (_, rows)) in tally.0.iter_mut().filter(|(table, _)| view.trashed(**table).is_some()) {
            *rows = rows.saturating_add_signed(view.uncounted_rows(table));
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
