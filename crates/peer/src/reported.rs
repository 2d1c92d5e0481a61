//! The columns that keep what a flow's record said. A listener has them added to a table that lacks them.
//!
//! It has no token, so the leader takes these few columns from any peer, and chooses their types and families itself (`guard`).

use std::sync::Arc;

use arrow::array::RecordBatch;
use catalog::{Command, Outcome, Refusal};
use layout::{Table, Type};
use sql::{Planner, Statement, Tables};

use crate::{Error, Peer, names};

pub(crate) const STARTED: &str = "started";
pub const WRAP_KEY: &str = "wrap_key";
pub const WRAP_CHECK: &str = "wrap_check";
pub const WRAP_NOTE: &str = "wrap_note";

/// Its name, its type, and the columns whose family it joins: the first that the table has.
type Column = (&'static str, Type, &'static [&'static str]);

pub(crate) const COLUMNS: [Column; 6] = [
    ("reported_bytes", Type::BigInt, &["bytes", "packets"]),
    ("reported_packets", Type::BigInt, &["packets", "bytes"]),
    ("reported_as", Type::Varchar, &["bytes", "packets"]),
    ("reported_out_bytes", Type::BigInt, &["dst_ip"]),
    ("reported_out_packets", Type::BigInt, &["dst_ip"]),
    (STARTED, Type::Timestamp, &["ts"]),
];
/// What brings together the reports of a total that can wrap. The check is random, and goes elsewhere to leave the others room.
const WRAP_COLUMNS: [Column; 3] = [
    (WRAP_CHECK, Type::BigInt, &["ts"]),
    (WRAP_NOTE, Type::Varchar, &["bytes", "packets"]),
    (WRAP_KEY, Type::BigInt, &["bytes", "packets"]),
];

pub(crate) fn takes_flows(table: &Table) -> bool {
    !table.schema.is_lookup() && ["bytes", "packets"].iter().any(|name| table.schema.find(name).is_some())
}

pub(crate) fn keeps_reports(table: &Table) -> bool {
    takes_flows(table) && table.schema.find("reported_as").is_some()
}

/// `None` unless it is one of these columns, and the table can take it.
pub(crate) fn addition(table: &Table, column: &str) -> Option<Command> {
    let (schema, &(name, ty, beside)) =
        (&table.schema, COLUMNS.iter().chain(&WRAP_COLUMNS).find(|it| it.0 == column)?);
    // A table's first timestamp becomes its time.
    if !takes_flows(table) || name == STARTED && schema.time().is_none() {
        return None;
    }
    let near = beside.iter().find_map(|name| schema.find(name)).map(|id| schema.column(id).family);
    let mut families = near.into_iter().chain([schema.family_for(name, ty)]);
    let family = families.find(|&it| schema.with_column(name.into(), ty, it, schema.altered()).is_ok())?;
    Some(Command::AddColumn { table: table.id, name: name.into(), ty, family, has_more_room: true })
}

impl Peer {
    /// Answers a listener's own query of this `table`, at the latest snapshot. Dropping the future stops it.
    pub async fn query_for_itself(
        &self,
        table: &Table,
        text: &str,
        background: bool,
    ) -> Result<Vec<RecordBatch>, Error> {
        let latest = self.0.catalog.latest().await?;
        let view = self.0.catalog.view_at(latest, None).await?;
        if view.table_at(&table.name, latest).is_none_or(|it| it.id != table.id) {
            return Err(Error::UnknownTable(table.name.clone()));
        }
        let (text, now) = (Arc::<str>::from(text), self.0.host.wall_clock());
        let plan = move |tables: &dyn Tables| Planner::shared().plan(&text, tables, now);
        let Statement::Query(query) = names::read_at(&self.0.host, &view, latest, plan).await.0? else {
            return Err(Error::Forbidden);
        };
        Ok(self
            .run_query(query, latest, query::Options { background, ..Default::default() })
            .await?
            .0
            .batches)
    }

    /// Adds as many as it can, which is none while a binary of version 3 leads the catalog. Returns the table as it is then.
    pub async fn add_reported_columns(&self, table: Arc<Table>) -> Result<Arc<Table>, Error> {
        self.add_columns(table, &COLUMNS).await
    }

    /// Likewise, for a table from a fresh view. `None` if it takes no flows, or the leader may not know these columns yet.
    pub async fn add_wrap_columns(&self, table: Arc<Table>) -> Result<Option<Arc<Table>>, Error> {
        if !takes_flows(&table) || self.0.catalog.view().gate().active < format::V5 {
            return Ok(None);
        }
        self.add_columns(table, &WRAP_COLUMNS).await.map(Some)
    }

    async fn add_columns(&self, mut table: Arc<Table>, columns: &[Column]) -> Result<Arc<Table>, Error> {
        let catalog = &self.0.catalog;
        while let Some(command) = columns.iter().find_map(|it| addition(&table, it.0)) {
            let outcome = catalog.propose(command).await?.1;
            let view = self.fresh_view().await?;
            let now = view.table_by_id(table.id).ok_or_else(|| Error::UnknownTable(table.name.clone()))?;
            // Whatever the outcome, another listener may have been first.
            if now.schema.columns().len() == table.schema.columns().len() {
                return match outcome {
                    Outcome::Refused(Refusal::TooMany) => Ok(table),
                    Outcome::Refused(Refusal::Forbidden) if view.gate().active < format::V4 => Ok(table),
                    _ => Err(Error::Overtaken),
                };
            }
            table = now.clone();
        }
        Ok(table)
    }
}
