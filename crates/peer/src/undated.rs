//! Statements that do not say when they were sent, and so may be late copies of ones that were given up.
//!
//! Such a copy has the bytes of a live statement, so nothing here asks how old a statement is. One without a date is obeyed
//! if all that it takes away can be brought back at any later time, and is refused otherwise:
//!
//! - A dropped table stays in the trash until it is purged. So does a draft with rows that the next one ends.
//! - The text of a view or a rollup that is dropped or replaced stays there too.
//! - A purge needs a date, and so does a retention that would take the place of a longer one.
//! - A table's first retention is [`catalog::unconfirmed`], so the rows that it hides wait for a purge.
//!
//! The catalog keeps an undated append out of a later table: see `records::state::former_producers`.

use std::time::Duration;

use catalog::{Command, Outcome, Undated, View};
use layout::{Snapshot, Table};
use sql::{Alteration, Statement, Store, Target, TrashOrder};

use crate::access::Asked;
use crate::{Error, Peer};

pub(crate) const FINAL: &str = "this cannot be undone";
const SHORTER: &str = "a shorter retention deletes rows that the present one keeps";

/// The period to set for an undated statement that asks for this one. `None` if it needs a date.
fn period_to_set(view: &View, table: &Table, period: Duration) -> Option<Duration> {
    let is_in_doubt = match view.retention(table.id) {
        Some(present) if present.period?.as_secs() > period.as_secs() => return None,
        Some(present) => present.is_unconfirmed(),
        None => true,
    };
    Some(if is_in_doubt { catalog::unconfirmed(period) } else { period })
}

/// What the catalog must look at before version 4 has made the statement harmless, with the snapshot to look back to.
fn to_vet(statement: &Statement, view: &View) -> Option<(Undated, Snapshot)> {
    // Programs of version 3 purge by age whatever is in the trash.
    let has_older_peers =
        view.gate().active < format::V4 && view.common().lacking_version(format::V4).next().is_some();
    match *statement {
        Statement::DropTable { ref name, cascade, .. } if has_older_peers => {
            Some((Undated::DropTable { table: view.table(name)?.id, cascade }, Snapshot(0)))
        }
        // A `RESET` of no retention leaves no trace in a view of version 3.
        Statement::AlterTable { ref name, change: Alteration::Retention(Some(period)), .. }
            if view.gate().floor < format::V4 =>
        {
            let table = view.table(name)?.id;
            let since = if has_older_peers { Snapshot(0) } else { view.defined_since(table) };
            Some((Undated::SetRetention { table, period }, since))
        }
        _ => None,
    }
}

impl Peer {
    /// Refuses a statement without a date, or makes it one that destroys nothing. The catalog refuses it in turn if what
    /// `view` has of its table has changed since it was `asked` for.
    pub(crate) async fn make_harmless(
        &self,
        statement: &mut Statement,
        asked: Asked,
        view: &View,
        latest: Snapshot,
    ) -> Result<(), Error> {
        let needs_date =
            |why| Error::NeedsDate { why, how: "end the statement with AS OF", latest: latest.0 };
        match statement {
            Statement::Trash(TrashOrder::Undrop { .. }) => {}
            Statement::DropTable { purge: true, .. } | Statement::Trash(_) => return Err(needs_date(FINAL)),
            Statement::AlterTable { name, change: Alteration::Retention(Some(period)), .. } => {
                if let Some(table) = view.table(name).filter(|table| table.schema.time().is_some()) {
                    *period = period_to_set(view, table, *period).ok_or(needs_date(SHORTER))?;
                }
            }
            Statement::Store(Store { target: Target::New { retention: Some(period), .. }, .. }) => {
                *period = catalog::unconfirmed(*period);
            }
            _ => {}
        }
        let Some((change, sent_after)) = to_vet(statement, view) else { return Ok(()) };
        match self.change(asked, Command::Vet { change, sent_after }).await? {
            (_, Outcome::Done) => Ok(()),
            _ => Err(Error::MayBeLate),
        }
    }
}
