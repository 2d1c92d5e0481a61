//! Since when no listener of version 3 can have counted into a table. See [`catalog::changeover`].
//!
//! Version 4 becomes active only once no peer runs an older binary. A listener that then finds no date gives it one, and an
//! activation that follows a revert moves it on. A table that is made after version 4 is final gets no mark.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use catalog::changeover::{PRODUCER, UNDATED};
use format::V4;
use futures::future::try_join_all;
use layout::Table;
use tokio::time::sleep;

use crate::{Error, Peer, reported};

const ASK_AGAIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Changeover {
    /// No older listener has known the table.
    Needless,
    /// Older listeners may still run.
    Awaited,
    At(SystemTime),
}

impl Peer {
    /// It holds for all that has arrived by now. The flag says that it holds for good.
    pub async fn changeover(&self, table: &Table) -> Result<(Changeover, bool), Error> {
        let mut gate = self.0.catalog.view().gate();
        if gate.active >= V4 && gate.floor < V4 {
            gate = self.fresh_view().await?.gate();
        }
        if gate.active < V4 {
            return Ok((Changeover::Awaited, false));
        }
        let is_final = gate.floor >= V4;
        let millis = match self.raise_mark(table, 0).await? {
            0 if is_final => return Ok((Changeover::Needless, true)),
            0 | UNDATED => match self.date_mark(table).await {
                Ok(millis) => millis,
                Err(error @ (Error::NoQuorum | Error::TooFewPeers)) => return Err(error),
                // The catalog has no room for it, which must not hold up the rows.
                Err(_) => return Ok((Changeover::Awaited, false)),
            },
            millis => millis,
        };
        Ok((Changeover::At(UNIX_EPOCH + Duration::from_millis(millis)), is_final))
    }

    /// Has a listener's table get its date as soon as it can, so that this need not wait for the end of a flow.
    pub async fn date_changeover(self, name: String) {
        let mut views = self.0.catalog.watch();
        loop {
            let view = views.wait_for(|view| view.gate().active >= V4 && view.table(&name).is_some()).await;
            let Some(table) = view.ok().and_then(|view| view.table(&name).cloned()) else { return };
            if self.changeover(&table).await.is_ok_and(|(changeover, _)| changeover != Changeover::Awaited) {
                return;
            }
            sleep(ASK_AGAIN).await;
        }
    }

    /// Comes before an activation. Since an earlier one, version 3 may have run again.
    pub(crate) async fn renew_changeovers(&self) -> Result<(), Error> {
        let view = self.fresh_view().await?;
        let renew = async |table: &Table| match self.raise_mark(table, 0).await {
            Ok(0) | Err(Error::UnknownTable(_)) => Ok(()),
            Ok(_) => self.date_mark(table).await.map(drop),
            Err(error) => Err(error),
        };
        let tables = view.tables().filter(|table| view.gate().active < V4 && reported::takes_flows(table));
        let renewals = Vec::from_iter(tables.map(|table| renew(table)));
        try_join_all(renewals).await.map(drop)
    }

    async fn date_mark(&self, table: &Table) -> Result<u64, Error> {
        let now = self.checked_now().await.ok_or(Error::TooFewPeers)?;
        let millis = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        self.raise_mark(table, millis.max(UNDATED + 1)).await
    }

    async fn raise_mark(&self, table: &Table, least: u64) -> Result<u64, Error> {
        Ok(self.raise_generation(table, PRODUCER.into(), least, None).await?.generation.number)
    }
}
