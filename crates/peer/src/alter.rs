//! Changing a table.

use std::sync::Arc;
use std::time::Duration;

use catalog::{Command, MAX_LOOKUP_BYTES, Outcome, Refusal, View};
use layout::{Family, SchemaError, Snapshot, Table};
use sql::{Alteration, Mistake, NewColumn};

use crate::access::Asked;
use crate::define::too_many_columns;
use crate::{Error, Peer};

impl Peer {
    /// Returns the first snapshot that has the change.
    pub(crate) async fn alter_table(
        &self,
        asked: Asked,
        view: &View,
        name: String,
        if_exists: bool,
        change: Alteration,
    ) -> Result<Snapshot, Error> {
        let altered = match (view.table(&name), change) {
            (None, _) => Err(Error::UnknownTable(name)),
            (Some(table), Alteration::Retention(period)) => self.set_retention(asked, table, period).await,
            (Some(table), Alteration::AddColumn { column, if_not_exists }) => {
                self.add_column(asked, table.clone(), &column, if_not_exists).await
            }
        };
        match altered {
            Err(Error::UnknownTable(_)) if if_exists => Ok(self.0.catalog.latest().await?),
            altered => altered,
        }
    }

    /// If another column is added meanwhile, the family is chosen again.
    async fn add_column(
        &self,
        asked: Asked,
        mut table: Arc<Table>,
        column: &NewColumn,
        if_not_exists: bool,
    ) -> Result<Snapshot, Error> {
        let (catalog, NewColumn { name, ty, .. }) = (&self.0.catalog, column);
        while table.schema.find(name).is_none() {
            let family = family_for(&table, column)?;
            let command = Command::AddColumn {
                table: table.id,
                name: name.clone(),
                ty: *ty,
                family,
                has_more_room: true,
            };
            let (snapshot, outcome) = self.change(asked, command).await?;
            match outcome {
                Outcome::Done => return Ok(snapshot),
                Outcome::Refused(Refusal::TooMany) => return Err(too_many_columns()),
                Outcome::Refused(Refusal::LookupFull) => {
                    let (table, most) = (&table.name, MAX_LOOKUP_BYTES >> 20);
                    return Err(Error::TooLarge(format!(
                        "with {name}, the look-up table {table} would be over {most} MiB"
                    )));
                }
                _ => {}
            }
            let now = catalog.view_at(snapshot, None).await?.table_by_id(table.id).cloned();
            let Some(now) = now else { return Err(self.why_gone(&table).await) };
            table = now;
        }
        match if_not_exists {
            // The catalog refuses it, and notes that the table was wanted: a drop that was given up must not follow.
            true => {
                let family = table.schema.column(table.schema.find(name).expect("the loop has ended")).family;
                let command = Command::AddColumn {
                    table: table.id,
                    name: name.clone(),
                    ty: *ty,
                    family,
                    has_more_room: true,
                };
                Ok(self.change(asked, command).await?.0)
            }
            false => Err(Error::Mistaken(
                Mistake::NameTaken,
                format!("{} has a column {name} already", table.name),
            )),
        }
    }

    async fn set_retention(
        &self,
        asked: Asked,
        table: &Table,
        period: Option<Duration>,
    ) -> Result<Snapshot, Error> {
        if period.is_some() && table.schema.time().is_none() {
            let name = &table.name;
            return Err(Error::BadSql(format!("{name} has no time column, so its rows have no age")));
        }
        match self.change(asked, Command::SetRetention { table: table.id, period, restores: true }).await? {
            (_, Outcome::Refused(_)) => Err(self.why_gone(table).await),
            (snapshot, _) => Ok(snapshot),
        }
    }

    /// How long the table's rows are kept, and the time before which they have expired, as this peer last heard.
    pub fn retention(&self, table: &Table) -> (Option<Duration>, Option<i64>) {
        let retention = self.0.catalog.view().retention(table.id).cloned().unwrap_or_default();
        (retention.period, Some(retention.horizon()).filter(|&horizon| horizon > i64::MIN))
    }
}

/// One that the column may join.
fn family_for(table: &Table, NewColumn { name, ty, beside }: &NewColumn) -> Result<Family, Error> {
    let schema = &table.schema;
    let refuse = |why: SchemaError| Error::BadSql(format!("cannot add {name}: {why}"));
    let family = match beside {
        Some(other) => {
            let id = schema.find(other).ok_or_else(|| refuse(SchemaError::UnknownColumn(other.clone())))?;
            schema.column(id).family
        }
        None => schema.family_for(name, *ty),
    };
    schema.with_column(name.clone(), *ty, family, schema.altered()).map(|_| family).map_err(refuse)
}
