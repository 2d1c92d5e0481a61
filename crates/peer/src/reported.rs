//! The columns that keep what a flow's record said. A listener has them added to a table that lacks them.
//!
//! It has no token, so the leader takes these few columns from any peer, and chooses their types and families itself (`guard`).

use std::sync::Arc;

use catalog::{Command, Outcome, Refusal};
use layout::{Table, Type};

use crate::{Error, Peer};

const STARTED: &str = "started";
/// Each with its type, and the columns whose family it joins: the first that the table has.
const COLUMNS: [(&str, Type, &[&str]); 6] = [
    ("reported_bytes", Type::BigInt, &["bytes", "packets"]),
    ("reported_packets", Type::BigInt, &["packets", "bytes"]),
    ("reported_as", Type::Varchar, &["bytes", "packets"]),
    ("reported_out_bytes", Type::BigInt, &["dst_ip"]),
    ("reported_out_packets", Type::BigInt, &["dst_ip"]),
    (STARTED, Type::Timestamp, &["ts"]),
];

pub(crate) fn takes_flows(table: &Table) -> bool {
    !table.schema.is_lookup() && ["bytes", "packets"].iter().any(|name| table.schema.find(name).is_some())
}

/// `None` unless it is one of these columns, and the table can take it.
pub(crate) fn addition(table: &Table, column: &str) -> Option<Command> {
    let (schema, &(name, ty, beside)) = (&table.schema, COLUMNS.iter().find(|it| it.0 == column)?);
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
    /// Adds as many as it can, which is none while a binary of version 3 leads the catalog. On return this peer's view has them.
    pub async fn add_reported_columns(&self, mut table: Arc<Table>) -> Result<(), Error> {
        let catalog = &self.0.catalog;
        while let Some(command) = COLUMNS.iter().find_map(|it| addition(&table, it.0)) {
            let outcome = catalog.propose(command).await?.1;
            let view = self.fresh_view().await?;
            let now = view.table_by_id(table.id).ok_or_else(|| Error::UnknownTable(table.name.clone()))?;
            // Whatever the outcome, another listener may have been first.
            if now.schema.columns().len() == table.schema.columns().len() {
                return match outcome {
                    Outcome::Refused(Refusal::TooMany) => Ok(()),
                    Outcome::Refused(Refusal::Forbidden) if view.gate().active < format::V4 => Ok(()),
                    _ => Err(Error::Overtaken),
                };
            }
            table = now.clone();
        }
        Ok(())
    }
}
