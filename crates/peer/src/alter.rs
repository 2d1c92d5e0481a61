//! Changing a table.

use std::time::Duration;

use catalog::{Command, Outcome, View};
use layout::{Snapshot, Table};
use sql::Alteration;

use crate::{Error, Peer};

impl Peer {
    /// Returns the first snapshot that has the change.
    pub(crate) async fn alter_table(
        &self,
        view: &View,
        name: String,
        if_exists: bool,
        change: Alteration,
    ) -> Result<Snapshot, Error> {
        let altered = match (view.table(&name), change) {
            (None, _) => Err(Error::UnknownTable(name)),
            (Some(table), Alteration::Retention(period)) => self.set_retention(table, period).await,
        };
        match altered {
            Err(Error::UnknownTable(_)) if if_exists => Ok(self.0.catalog.latest().await?),
            altered => altered,
        }
    }

    async fn set_retention(&self, table: &Table, period: Option<Duration>) -> Result<Snapshot, Error> {
        if period.is_some() && table.schema.time().is_none() {
            let name = &table.name;
            return Err(Error::BadSql(format!("{name} has no time column, so its rows have no age")));
        }
        match self.0.catalog.propose(Command::SetRetention { table: table.id, period }).await? {
            (_, Outcome::Refused(_)) => Err(Error::UnknownTable(table.name.clone())),
            (snapshot, _) => Ok(snapshot),
        }
    }

    /// How long the table's rows are kept, and the time before which they have expired, as this peer last heard.
    pub fn retention(&self, table: &Table) -> (Option<Duration>, Option<i64>) {
        let retention = self.0.catalog.view().retention(table.id).cloned().unwrap_or_default();
        (retention.period, Some(retention.horizon()).filter(|&horizon| horizon > i64::MIN))
    }
}
