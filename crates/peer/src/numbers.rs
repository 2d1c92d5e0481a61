//! Between snapshots and the numbers by which clients know them (see `records::numbering`).

use std::time::Duration;

use catalog::View;
use layout::Snapshot;
use tokio::time::{Instant, timeout};

use crate::{Error, Peer};

pub(crate) fn numbered(view: &View, number: u64) -> Result<Snapshot, Error> {
    view.common().lost.numbered(number).ok_or(Error::LeaptOver(number))
}

impl Peer {
    /// Of a snapshot that has been committed.
    pub async fn number_of(&self, snapshot: Snapshot) -> Result<u64, Error> {
        Ok(self.0.catalog.view_at(snapshot, None).await?.number_of(snapshot))
    }

    /// This needs no wait, since the catalog acknowledges nothing before this peer knows of the leaps up to it.
    pub fn number_of_ack(&self, ack: crate::Ack) -> u64 {
        self.0.catalog.view().number_of(ack.snapshot)
    }

    /// The snapshot may be yet to come. Any wait is taken off `time_left`.
    pub async fn numbered(&self, number: u64, time_left: &mut Duration) -> Result<Snapshot, Error> {
        let (mut view, began) = (self.0.catalog.view(), Instant::now());
        if number > view.number_of(view.snapshot()) {
            view = timeout(*time_left, self.perhaps_fresh_view()).await.map_err(|_| Error::Timeout)??;
            *time_left = time_left.saturating_sub(began.elapsed());
        }
        numbered(&view, number)
    }
}

impl Error {
    /// With numbers in the place of its snapshots.
    pub(crate) fn with_numbers(mut self, view: &View) -> Error {
        let snapshots = match &mut self {
            Self::UnknownSnapshot { asked, latest } => vec![asked, latest],
            Self::MadeLater { since: one, .. }
            | Self::ListForgotten { since: one }
            | Self::LostSnapshot(one)
            | Self::NeedsDate { latest: one, .. } => vec![one],
            _ => Vec::new(),
        };
        snapshots.into_iter().for_each(|it| *it = view.number_of(Snapshot(*it)));
        self
    }
}
