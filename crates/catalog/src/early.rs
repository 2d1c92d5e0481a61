//! The latest snapshot as the voters alone tell it, so that a query can begin while the arbiters are still being asked.
//!
//! It is a full read of the marks: it covers all that was given out before, and every later read covers it. So however many
//! appends commit meanwhile, it stays a right snapshot for the query that asked. Only a `recover` can make it wrong, and
//! a confirmed read that began with it tells of that.

use std::sync::Arc;

use consensus::Link;
use consensus::marks::{self, Among};
use layout::Snapshot;
use layout::log::EntryId;
use net::{PeerId, Request};
use records::{Update, View};
use serde::{Deserialize, Serialize};

use crate::feed::{Feed, Pull};
use crate::latest::HEDGE;
use crate::routes::Routes;
use crate::views::Views;

/// A snapshot at which work may be done, and nothing given out until [`Unconfirmed::is_confirmed_by`] says so.
#[derive(Clone, Copy, Debug)]
pub struct Unconfirmed(EntryId);

impl Unconfirmed {
    pub fn snapshot(self) -> Snapshot {
        Snapshot(self.0.index)
    }

    /// `latest` is from a [`crate::Catalog::latest`] that began after the request came, and `view` has both snapshots. They
    /// must be of one catalog: the arbiters have vouched only for that of `latest`.
    pub fn is_confirmed_by(self, latest: Snapshot, view: &View) -> bool {
        let (earlier, later) = (latest.min(self.snapshot()), latest.max(self.snapshot()));
        later <= view.snapshot()
            && view.recovered_at().is_none_or(|recovered| recovered <= earlier)
            && !view.contradicts(self.0)
    }
}

/// Asks a feeder to read the marks, and to send what the asker's view lacks of them.
#[derive(Clone, Serialize, Deserialize)]
struct ReadEarly(Pull);

impl Request for ReadEarly {
    type Reply = (EntryId, Option<Update>);
    const NAME: &'static str = "catalog.read_early";
}

pub(crate) struct EarlyReader {
    pub link: Arc<Link>,
    pub routes: Arc<Routes>,
    pub views: Arc<Views>,
    pub feed: Arc<Feed>,
}

impl EarlyReader {
    pub fn start(self: &Arc<Self>) {
        self.link.serve(self, EarlyReader::read_for);
    }

    /// It takes the usual way only, and for ever if that is blocked. The confirmed read knows the others.
    pub async fn read(&self) -> Unconfirmed {
        if self.routes.go_betweens().is_empty() {
            return Unconfirmed(self.read_marks().await);
        }
        let cell = self.views.cell().await;
        let request = ReadEarly(Pull::next(&self.views.view(), cell));
        let (feeders, hedge) = (|| self.routes.go_betweens(), self.link.hedge_after(HEDGE));
        let (mark, update) = self.link.hedged(feeders, hedge, request).await;
        update.into_iter().for_each(|update| self.views.absorb(cell, update, &self.link.net));
        Unconfirmed(mark)
    }

    async fn read_for(
        self: Arc<Self>,
        asker: PeerId,
        ReadEarly(pull): ReadEarly,
    ) -> Option<(EntryId, Option<Update>)> {
        let mark = self.read_marks().await;
        let pull = Pull { until: Snapshot(mark.index), urgent: true, ..pull };
        let is_behind = pull.since < pull.until;
        Some((mark, if is_behind { self.feed.clone().answer_pull(asker, pull).await } else { None }))
    }

    /// The changes are fetched side by side with the marks.
    async fn read_marks(&self) -> EntryId {
        self.feed.expect_queries();
        marks::settle(&self.link, Among::Quorum, None).await
    }
}
