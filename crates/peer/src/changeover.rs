//! Since when no listener of version 3 can have counted into a table. See [`catalog::changeover`].
//!
//! Version 4 becomes active only once no peer runs an older binary. A listener that then finds no date gives it one, and an
//! activation that follows a revert moves it on. A table that is made after version 4 is final gets no mark.
//!
//! The activation of version 5 dates a second mark, in the tables that can have reports of running flows.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use catalog::changeover::{OF_NOTES, PRODUCER, UNDATED};
use format::{V4, V5};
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

/// What holds after a changeover.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Since {
    /// No running total counts.
    CountedOnce,
    /// Each report of a total that can wrap has a note.
    Noted,
}

impl Since {
    fn producer(self) -> &'static str {
        match self {
            Self::CountedOnce => PRODUCER,
            Self::Noted => OF_NOTES,
        }
    }
}

impl Peer {
    /// It holds for all that has arrived by now. The flag says that it holds for good.
    pub async fn changeover(&self, table: &Table, since: Since) -> Result<(Changeover, bool), Error> {
        let version = if since == Since::Noted { V5 } else { V4 };
        let mut gate = self.0.catalog.view().gate();
        if gate.active >= version && gate.floor < version {
            gate = self.fresh_view().await?.gate();
        }
        if gate.active < version {
            return Ok((Changeover::Awaited, false));
        }
        let is_final = gate.floor >= version;
        let millis = match self.raise_mark(table, since, 0).await? {
            0 if is_final || since == Since::Noted => return Ok((Changeover::Needless, is_final)),
            0 | UNDATED => match self.date_mark(table, since).await {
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
            if self
                .changeover(&table, Since::CountedOnce)
                .await
                .is_ok_and(|(changeover, _)| changeover != Changeover::Awaited)
            {
                return;
            }
            sleep(ASK_AGAIN).await;
        }
    }

    /// Comes before an activation. Since an earlier one, the version before may have run again.
    pub(crate) async fn renew_changeovers(&self, version: format::Version) -> Result<(), Error> {
        let view = self.fresh_view().await?;
        let renew = async |table: &Table| match self.raise_mark(table, Since::CountedOnce, 0).await {
            Ok(0) | Err(Error::UnknownTable(_)) => Ok(()),
            Ok(_) => self.date_mark(table, Since::CountedOnce).await.map(drop),
            Err(error) => Err(error),
        };
        let tables = view.tables().filter(|table| view.gate().active < V4 && reported::takes_flows(table));
        let renewals = Vec::from_iter(tables.map(|table| renew(table)));
        try_join_all(renewals).await?;
        let note = async |table: &Table| match self.date_mark(table, Since::Noted).await {
            Ok(_) | Err(Error::UnknownTable(_) | Error::TooManyProducers) => Ok(()),
            Err(error) => Err(error),
        };
        let begins_notes = view.gate().active < V5 && version >= V5;
        let tables = view.tables().filter(|table| begins_notes && reported::keeps_reports(table));
        try_join_all(Vec::from_iter(tables.map(|table| note(table)))).await.map(drop)
    }

    async fn date_mark(&self, table: &Table, since: Since) -> Result<u64, Error> {
        let now = self.checked_now().await.ok_or(Error::TooFewPeers)?;
        let millis = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        self.raise_mark(table, since, millis.max(UNDATED + 1)).await
    }

    async fn raise_mark(&self, table: &Table, since: Since, least: u64) -> Result<u64, Error> {
        Ok(self.raise_generation(table, since.producer().into(), least, None).await?.generation.number)
    }
}
