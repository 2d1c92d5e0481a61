//! Replacing a look-up table's rows at one snapshot: a draft is begun, filled by appends, and put in the table's place.
//!
//! In the catalog a table takes over its draft's id. Clients know a draft by another, since the table's own id would
//! otherwise pass for a repetition of its last replacement, and be confirmed.

use std::sync::Arc;

use catalog::{Command, Outcome, Purged, Refusal, Trashed, draft_name, is_draft};
use layout::{Snapshot, Table, TableId};
use sql::Mistake;

use crate::access::Asked;
use crate::define::too_many_columns;
use crate::{Error, Peer, Permit};

/// Added to a draft's id. No table has one so high, and the sum is still exact as a double.
const DRAFT_MARK: u64 = 1_000_000_000_000_000;

/// The inverse of [`Peer::id_for_clients`].
pub fn id_from_client(id: u64) -> TableId {
    TableId(id.checked_sub(DRAFT_MARK).unwrap_or(id))
}

fn read_by_a_view(table: &Table) -> Error {
    Error::Mistaken(Mistake::HasDependents, format!("a view reads {}; drop it first", draft_name(table.id)))
}

impl Peer {
    pub fn id_for_clients(&self, table: &Table) -> u64 {
        table.id.0 + if is_draft(table) { DRAFT_MARK } else { 0 }
    }

    /// The error for a change whose table the catalog no longer has in use. If it was replaced, its name has never been unknown.
    pub(crate) async fn why_gone(&self, table: &Table) -> Error {
        match self.fresh_view().await {
            Ok(view) if view.table(&table.name).is_some() => Error::Overtaken,
            Ok(_) => Error::UnknownTable(table.name.clone()),
            Err(error) => error,
        }
    }

    async fn lookup_table(&self, name: &str) -> Result<Arc<Table>, Error> {
        let table = Some(self.table(name).await?).filter(|table| table.schema.is_lookup());
        table.ok_or_else(|| {
            Error::BadRequest(format!("{name} holds logs, and only a look-up table can be replaced"))
        })
    }

    /// Makes an empty table with the same columns, and gives its name and its id. The rows of an earlier draft go to the trash.
    pub async fn begin_draft(&self, permit: Permit, name: &str) -> Result<(String, u64), Error> {
        let asked = self.begin_change(permit).await?;
        let table = self.lookup_table(name).await?;
        let asked = self.set_draft_aside(asked, &table).await?;
        match self.change(asked, Command::BeginDraft { table: table.id }).await?.1 {
            Outcome::Table(draft) => Ok((draft_name(table.id), draft.0 + DRAFT_MARK)),
            Outcome::Refused(Refusal::TooMany) => Err(too_many_columns()),
            Outcome::Refused(Refusal::HasDependents) => Err(read_by_a_view(&table)),
            _ => Err(Error::Overtaken),
        }
    }

    /// Under a floor below 4, the catalog deletes the present draft when the next is begun. So that one is dropped first, even if
    /// it has no rows yet. Gives the date for the next, which the catalog refuses if yet another has been begun since.
    async fn set_draft_aside(&self, asked: Asked, table: &Table) -> Result<Asked, Error> {
        let view = self.0.catalog.view_at(asked.at, None).await?;
        let present = view.table(&draft_name(table.id)).filter(|_| view.gate().floor < format::V4);
        let Some(draft) = present.map(|it| it.id) else { return Ok(asked) };
        let drop = Command::DropTable { table: draft, cascade: false, to_trash: true };
        let asked = match self.change(asked, drop).await? {
            (_, Outcome::Refused(Refusal::HasDependents)) => return Err(read_by_a_view(table)),
            (_, Outcome::Refused(_)) => return Err(Error::Overtaken),
            (at, _) => Asked { at, ..asked },
        };
        if self.0.catalog.view_at(asked.at, None).await?.trashed(draft).is_some_and(Trashed::is_empty_lookup)
        {
            self.change(asked, Command::Purge { what: Purged::Table(draft), seen: asked.at }).await?;
        }
        Ok(asked)
    }

    /// Gives the first snapshot that has the draft's rows under the name, also if that was done before. If `rows` is
    /// given, the draft must have so many.
    pub async fn replace(
        &self,
        permit: Permit,
        name: &str,
        id: u64,
        rows: Option<u64>,
    ) -> Result<Snapshot, Error> {
        let asked = self.begin_change(permit).await?;
        let (table, draft) = (self.lookup_table(name).await?, id_from_client(id));
        let (snapshot, outcome) =
            self.change(asked, Command::Replace { table: table.id, draft, rows }).await?;
        let Outcome::Refused(refusal) = outcome else { return Ok(snapshot) };
        if refusal == Refusal::UnknownTable
            && let Some(earlier) = self.0.catalog.view_at(snapshot, None).await?.replaced_at(name, draft)
        {
            // A draft from before the upgrade has no mark, and may have been put in place by this very request.
            return if id >= DRAFT_MARK || draft > table.id {
                Ok(earlier)
            } else {
                Err(Error::BadRequest(format!(
                    "{id} is the id that {name} got when it was replaced at snapshot {}; to replace it again, \
                     give the id of its new draft",
                    self.0.catalog.view().number_of(earlier)
                )))
            };
        }
        let why = match refusal {
            Refusal::HasDependents => return Err(read_by_a_view(&table)),
            _ if draft == table.id => format!("{id} is its own id; give the id of its draft"),
            Refusal::OtherRows { rows: had } => {
                format!("its draft has {had} rows, and not {}", rows.unwrap_or(0))
            }
            Refusal::Outdated => {
                "it has got rows since its draft was begun, or one of the two another column; begin again"
                    .into()
            }
            _ => format!("it has no draft {id}, perhaps since another was begun; begin again"),
        };
        Err(Error::BadRequest(format!("{name} was not replaced: {why}")))
    }
}
