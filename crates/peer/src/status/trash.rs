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
}

/// One cell's stripes and rows that a purge would delete, for each table that may have rows in its trash.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tally(BTreeMap<TableId, (u64, u64)>);

impl Tally {
    pub fn of(view: &View) -> Tally {
        let mut tally = Tally::default();
        for stripe in view.all_stripes() {
            let retention = view.retention(stripe.table);
            let has_expired = retention.is_some_and(|it| stripe.lies_before(it.horizon()));
            if has_expired || view.trashed(stripe.table).is_some() {
                let (stripes, rows) = tally.0.entry(stripe.table).or_default();
                (*stripes, *rows) = (*stripes + 1, *rows + stripe.summary.rows);
            } else if retention.is_some_and(|it| stripe.has_rows_between(it.floor, it.horizon())) {
                tally.0.entry(stripe.table).or_default();
            }
        }
        tally
    }
}

pub(super) fn list<'a>(view: &View, cells: impl Iterator<Item = &'a Tally> + Clone) -> Vec<TrashEntry> {
    let entry = |table: &Table, cause, age: Duration| {
        let counts = cells.clone().filter_map(|cell| cell.0.get(&table.id));
        let (stripes, rows) = counts.fold((0, 0), |sum, more| (sum.0 + more.0, sum.1 + more.1));
        TrashEntry {
            table: table.name.clone(),
            id: table.id.0,
            cause,
            stripes,
            rows,
            age_seconds: age.as_secs(),
        }
    };
    let tables = view.trash().map(|trashed| {
        let cause = match trashed.cause {
            Cause::Dropped => "dropped",
            Cause::GivenUp => "given_up",
        };
        entry(&trashed.table, cause, trashed.age)
    });
    let expired = view
        .retentions()
        .filter(|(table, retention)| {
            retention.has_trash() && cells.clone().any(|cell| cell.0.contains_key(table))
        })
        .filter_map(|(table, retention)| {
            let age = retention.trash.first().map(|rows| rows.age).unwrap_or_default();
            Some(entry(view.table_by_id(table)?, "expired", age))
        });
    tables.chain(expired).collect()
}
