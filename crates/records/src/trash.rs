//! The trash: rows that no new query sees, and that can still be brought back.
//!
//! It has one record for each table that was dropped, and a few for each table whose rows have expired (see
//! [`crate::Retention`]). The stripes are not marked. They stay in their cells, so they are repaired, moved and scrubbed
//! like any others until they are *purged*.
//!
//! Each record has an age, which only [`crate::Tick`]s add to. No wall clock can make a record older.

use std::sync::Arc;
use std::time::Duration;

use layout::{Snapshot, Table, TableId};
use serde::{Deserialize, Serialize};

use crate::lookups::Contents;
use crate::{Common, Retention, Rollup, View};

/// Why a whole table is in the trash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Its drop may have been a late copy, so only an administrator purges it.
    Dropped,
    /// It has the rows that `recover` gave up. Their producers may have sent them again.
    GivenUp,
    /// `CREATE TABLE AS` has not committed its rows, and may never. It has none, and nobody is told of it.
    Unfinished,
    /// It is a former version of a look-up table, which the snapshots that had it still read.
    Replaced,
    /// It is gone for good, and nobody is told of it. Some of its stripes have yet to be searched for given-up rows.
    Purged,
    /// It was dropped by a request that had a date.
    Discarded,
    /// A search found its rows whole, and nobody can tell whether they were committed.
    Uncertain,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trashed {
    pub table: Arc<Table>,
    pub cause: Cause,
    /// The snapshot at which it went into the trash.
    pub at: Snapshot,
    /// At least this much time has passed since.
    pub age: Duration,
    pub retention: Option<Retention>,
    pub(crate) lookup: Option<Contents>,
    /// Only their definitions are kept. They are built again if the table comes back.
    pub(crate) rollups: Vec<Arc<Rollup>>,
    /// Set if it was replaced.
    pub(crate) version: Option<crate::replaced::Version>,
}

impl Trashed {
    pub fn new(table: Arc<Table>, cause: Cause, at: Snapshot) -> Trashed {
        Trashed {
            table,
            cause,
            at,
            age: Duration::ZERO,
            retention: None,
            lookup: None,
            rollups: Vec::new(),
            version: None,
        }
    }

    /// Whether no age purges it: nobody has surely asked for the end of these rows.
    pub fn awaits_purge(&self) -> bool {
        matches!(self.cause, Cause::Dropped | Cause::GivenUp | Cause::Uncertain)
    }

    /// Whether a search found its rows, which nobody has asked to be rid of.
    pub fn is_found(&self) -> bool {
        matches!(self.cause, Cause::GivenUp | Cause::Uncertain)
    }

    /// Whether it is a look-up table that never took a row.
    pub fn is_empty_lookup(&self) -> bool {
        self.table.schema.is_lookup() && self.lookup.is_none_or(|contents| contents.bytes == 0)
    }

    /// About how much memory its definitions take on every peer. Labels have a budget of their own.
    pub(crate) fn bytes(&self) -> usize {
        let rollups: usize = self.rollups.iter().map(|rollup| rollup.definition.len()).sum();
        self.table.definition_bytes() + rollups
    }
}

/// What to purge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purged {
    Table(TableId),
    /// The expired rows of a table that is in use.
    Expired(TableId),
    All,
    /// What `recover` gave up, and cannot be restored. This ends the [`crate::Salvage`], if all peers have been searched.
    Unsalvaged,
    /// The [`crate::Texts`]. It needs version 5.
    Texts,
}

impl Common {
    pub(crate) fn trash(&self) -> impl Iterator<Item = &Trashed> {
        self.trash.values().filter(|it| it.cause != Cause::Purged)
    }

    pub(crate) fn trashed(&self, id: TableId) -> Option<&Trashed> {
        self.trash.get(&id).filter(|it| it.cause != Cause::Purged)
    }

    /// What [`Purged::All`] stands for, if its sender had `seen` this snapshot. If it `spares_a_search`, that is neither the
    /// rows that were found nor those that are still missing.
    pub fn parts_of_trash(&self, seen: Snapshot, spares_a_search: bool) -> Vec<Purged> {
        let tables = self.trash().filter(|it| it.at <= seen && !(spares_a_search && it.is_found()));
        let tables = tables.map(|trashed| Purged::Table(trashed.table.id));
        let expired = self.retentions.keys().copied().map(Purged::Expired);
        let unsalvaged = (!spares_a_search).then_some(Purged::Unsalvaged);
        Vec::from_iter(tables.chain(expired).chain(unsalvaged).chain([Purged::Texts]))
    }

    /// Adds to the age of all that was in the trash at the snapshot `since`.
    pub(crate) fn age_trash(&mut self, since: Snapshot, passed: Duration) {
        self.salvage.iter_mut().filter(|it| it.since <= since).for_each(|salvage| salvage.age += passed);
        for (id, _) in self.trash.clone().iter().filter(|(_, trashed)| trashed.at <= since) {
            self.trash[id].age += passed;
        }
        for (id, _) in self.retentions.clone().iter().filter(|(_, retention)| !retention.trash.is_empty()) {
            let expired = self.retentions[id].trash.iter_mut();
            expired.filter(|rows| rows.at <= since).for_each(|rows| rows.age += passed);
        }
    }
}

impl View {
    /// The tables in the trash, by id.
    pub fn trash(&self) -> impl Iterator<Item = &Trashed> {
        self.common.trash()
    }

    pub fn trashed(&self, id: TableId) -> Option<&Trashed> {
        self.common.trashed(id)
    }

    /// A table that may have stripes: one in use, one in the trash, or what is left of a [purged](Cause::Purged) one.
    pub fn stored_table(&self, id: TableId) -> Option<&Arc<Table>> {
        self.table_by_id(id).or_else(|| Some(&self.common.trash.get(&id)?.table))
    }

    pub fn has_trash(&self) -> bool {
        !self.common.trash.is_empty()
            || self.salvage().is_some()
            || self.retentions().any(|(_, retention)| retention.has_trash())
    }
}
