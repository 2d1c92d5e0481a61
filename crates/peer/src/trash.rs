//! What an administrator may do with the trash. Each returns the first snapshot that has the change.

use std::future::ready;

use catalog::{Cause, Command, Outcome, Purged, Refusal, Trashed, View};
use futures::{StreamExt, TryStreamExt, stream};
use layout::Snapshot;
use sql::{InTrash, Mistake, TrashOrder};

use crate::access::Asked;
use crate::salvage::SalvageStatus;
use crate::{Error, Peer};

const PURGES_AT_ONCE: usize = 64;

fn not_in_trash(InTrash { name, id }: &InTrash) -> Error {
    Error::NotInTrash(id.map_or_else(|| name.clone(), |id| format!("{name} with the id {}", id.0)))
}

fn named<'a>(view: &'a View, name: &str) -> impl Iterator<Item = &'a Trashed> {
    view.trash().filter(move |it| it.table.name == name && it.cause != Cause::Unfinished)
}

/// Those that a name alone may mean. Uncertain rows must be asked for by their id.
fn plainly_named<'a>(view: &'a View, name: &str) -> impl Iterator<Item = &'a Trashed> {
    named(view, name).filter(|it| it.cause != Cause::Uncertain)
}

/// Of several with the name, the one that went into the trash last.
fn find<'a>(view: &'a View, wanted: &InTrash) -> Result<&'a Trashed, Error> {
    let found = match wanted.id {
        Some(id) => named(view, &wanted.name).find(|it| it.table.id == id),
        None => plainly_named(view, &wanted.name).max_by_key(|trashed| trashed.at),
    };
    found.ok_or_else(|| {
        if let Some(Trashed { table, .. }) = named(view, &wanted.name).next().filter(|_| wanted.id.is_none()) {
            return Error::BadSql(format!(
                "the trash has only uncertain rows of {0}, which may never have been committed; name them as TABLE {0} ID {1}",
                table.name, table.id.0
            ));
        }
        match SalvageStatus::of(view).and_then(|it| it.caveat()) {
            Some(caveat) => Error::BadSql(format!(
                "{}; of the rows that the recovery gave up, {caveat}",
                not_in_trash(wanted)
            )),
            None => not_in_trash(wanted),
        }
    })
}

fn table_to_purge(view: &View, table: &InTrash, seen: Snapshot) -> Result<Purged, Error> {
    // Sent again after a lost reply, it would otherwise purge the next of that name.
    if table.id.is_none() && plainly_named(view, &table.name).count() > 1 {
        return Err(Error::BadSql(format!(
            "the trash has several tables {0}; say which with PURGE TABLE {0} ID n, as /v1/status lists them",
            table.name
        )));
    }
    let trashed = find(view, table)?;
    // A job that purges its own table of this name knows nothing of the loss.
    if table.id.is_none() && trashed.is_found() && view.common().has_searched_since(seen) {
        return Err(Error::BadSql(format!(
            "these rows of {0} were given up, and the search or the alarm is still open; to delete them all the same, name them as TABLE {0} ID {1}",
            table.name, trashed.table.id.0
        )));
    }
    Ok(Purged::Table(trashed.table.id))
}

impl Peer {
    pub(crate) async fn tend_trash(
        &self,
        asked: Asked,
        view: &View,
        order: TrashOrder,
    ) -> Result<Snapshot, Error> {
        let purge = |what| Command::Purge { what, seen: asked.at };
        let command = match order {
            TrashOrder::Undrop { table, new_name } => return self.undrop(asked, view, table, new_name).await,
            TrashOrder::PurgeTable(table) => purge(table_to_purge(view, &table, asked.at)?),
            TrashOrder::PurgeExpired { table } => {
                purge(Purged::Expired(view.table(&table).ok_or(Error::UnknownTable(table))?.id))
            }
            TrashOrder::PurgeTexts if view.gate().floor < format::V5 => return Ok(view.snapshot()),
            TrashOrder::PurgeTexts => purge(Purged::Texts),
            TrashOrder::PurgeAll
                if view.gate().floor < format::V5 && view.common().has_searched_since(asked.at) =>
            {
                return self.purge_beside_a_search(asked, view).await;
            }
            TrashOrder::PurgeAll => purge(Purged::All),
            TrashOrder::ResumeExpiry => Command::ResumeExpiry,
        };
        // A refusal says that the table has gone meanwhile, from the trash or into it.
        match self.change(asked, command).await? {
            (_, Outcome::Refused(_)) => Err(Error::Overtaken),
            (snapshot, _) => Ok(snapshot),
        }
    }

    /// Under a floor below 5 the catalog would take the found rows for a part of [`Purged::All`]. So each other part gets a
    /// command of its own. If that is cut short, the statement can be sent again.
    async fn purge_beside_a_search(&self, asked: Asked, view: &View) -> Result<Snapshot, Error> {
        let mut parts = view.common().parts_of_trash(asked.at, true);
        parts.retain(|&part| part != Purged::Texts || view.gate().floor >= format::V5);
        // Any other refusal than those that `change` reports says that the part has gone meanwhile.
        let purges =
            stream::iter(parts).map(|what| self.change(asked, Command::Purge { what, seen: asked.at }));
        let latest = |latest: Snapshot, (snapshot, _)| ready(Ok(latest.max(snapshot)));
        purges.buffer_unordered(PURGES_AT_ONCE).try_fold(view.snapshot(), latest).await
    }

    async fn undrop(
        &self,
        asked: Asked,
        view: &View,
        table: InTrash,
        new_name: Option<String>,
    ) -> Result<Snapshot, Error> {
        let (trashed, name) = (find(view, &table)?, new_name.unwrap_or_else(|| table.name.clone()));
        let advice = format!("use UNDROP TABLE {} AS another_name", table.name);
        if trashed.is_found() && name == table.name {
            return Err(Error::BadSql(format!(
                "these rows of {name} were given up by a recovery, and may have been sent again; {advice}"
            )));
        }
        match self.change(asked, Command::Undrop { table: trashed.table.id, name: name.clone() }).await? {
            (_, Outcome::Refused(refusal @ Refusal::TableExists)) => Err(Error::Mistaken(
                Mistake::NameTaken,
                format!("cannot bring back {name}: {refusal}; {advice}"),
            )),
            (_, Outcome::Refused(_)) => Err(not_in_trash(&table)),
            (snapshot, _) => Ok(snapshot),
        }
    }
}
