//! The latest snapshot, read from the voters' marks (see `consensus::marks`), through a feeder where there is one.
//!
//! Voters cannot know whether `recover` has given them up, so the arbiters are asked at the same time (see `arbiters::confirm`).

use std::sync::Arc;
use std::time::Duration;

use consensus::marks::{self, Among};
use consensus::{Link, RETRY};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use layout::log::EntryId;
use net::{PeerId, Request};
use records::panel::Quorum;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::arbiters::Arbiters;
use crate::routes::Routes;

/// How many voters and arbiters a read takes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Witnesses {
    Quorum,
    /// It gives a committed entry, which is the latest unless voters run twice.
    Majority,
    /// As many voters, and just half of the arbiters.
    Fewest,
}

/// Asks a feeder to read the latest snapshot. Its read begins after the caller's and ends before it, so it will do.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadFor(Witnesses);

impl Request for ReadFor {
    type Reply = EntryId;
    const NAME: &'static str = "catalog.read_for";
}

/// Asks a voter the same, for a peer whose own links to some voters may be broken. The voter passes it on to nobody.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadInstead(Witnesses);

impl Request for ReadInstead {
    type Reply = EntryId;
    const NAME: &'static str = "catalog.read_instead";
}

/// How long a read waits for the voters before it asks one of them to read instead, and then each time another.
const GO_ROUND: Duration = Duration::from_millis(250);
/// How long a read waits for one feeder before it asks another too.
const HEDGE: Duration = Duration::from_millis(15);
/// Long enough for a ping or a dial to be overdue.
const WATCH: Duration = Duration::from_millis(500);

/// Reads marks, and spreads them.
pub(crate) struct Reader {
    pub link: Arc<Link>,
    pub routes: Arc<Routes>,
    pub arbiters: Arc<Arbiters>,
}

impl Reader {
    pub fn start(self: &Arc<Self>) {
        self.link.serve(self, Reader::read_for);
        self.link.serve(self, Reader::read_instead);
    }

    async fn read_for(self: Arc<Self>, _: PeerId, ReadFor(among): ReadFor) -> Option<EntryId> {
        Some(self.read_or_go_round(among).await)
    }

    async fn read_instead(self: Arc<Self>, _: PeerId, ReadInstead(among): ReadInstead) -> Option<EntryId> {
        Some(self.read_mark(among).await)
    }

    /// Like [`Reader::read_mark`], but through a feeder if there is one: it is connected to the voters already.
    pub async fn latest(&self, among: Witnesses) -> EntryId {
        let itself = async {
            while !self.routes.go_betweens().is_empty() {
                sleep(self.link.hedge_after(RETRY)).await;
                // Nobody is known to be silent unless somebody watches.
                let stalls =
                    self.routes.go_betweens().into_iter().map(|feeder| self.link.net.stalled(feeder));
                _ = timeout(WATCH.max(self.link.net.timeout() * 2), join_all(stalls)).await;
            }
            self.read_or_go_round(among).await
        };
        tokio::select! {
            biased;
            mark = itself => mark,
            mark = self.link.hedged(|| self.routes.go_betweens(), self.link.hedge_after(HEDGE), ReadFor(among)) => mark,
            never = self.routes.doubt_feeders() => never,
        }
    }

    /// Like [`Reader::read_mark`], but also through a voter, if that takes long and some are silent to this peer.
    async fn read_or_go_round(&self, among: Witnesses) -> EntryId {
        let others =
            || Vec::from_iter(self.link.voters_by_health().into_iter().filter(|&it| it != self.link.me()));
        let go_round = async {
            self.link.net.outlast(GO_ROUND).await;
            FuturesUnordered::from_iter(others().into_iter().map(|it| self.link.stays_stalled(it)))
                .next()
                .await;
            self.link.hedged(others, self.link.hedge_after(GO_ROUND), ReadInstead(among)).await
        };
        tokio::select! {
            biased;
            mark = self.read_mark(among) => mark,
            mark = go_round => mark,
        }
    }

    /// Takes for ever with too few voters or arbiters.
    pub async fn read_mark(&self, among: Witnesses) -> EntryId {
        let (among, by) = match among {
            Witnesses::Quorum => (Among::Quorum, Quorum::Confirm),
            Witnesses::Majority => (Among::Majority, Quorum::Confirm),
            Witnesses::Fewest => (Among::Majority, Quorum::Half),
        };
        loop {
            if let Some(mark) = self.arbiters.confirmed(by, marks::settle(&self.link, among, None)).await {
                return mark;
            }
            sleep(RETRY).await;
        }
    }

    /// Returns once every later read will cover this committed entry. `None` if a recovery has come since.
    pub async fn spread_mark(&self, mark: EntryId) -> Option<EntryId> {
        self.arbiters.confirmed(Quorum::Confirm, marks::settle(&self.link, Among::Quorum, Some(mark))).await
    }
}
