//! The latest snapshot, read from the voters' marks (see `consensus::marks`), through a feeder where there is one.
//!
//! Voters cannot know whether `recover` has given them up, so the arbiters are asked at the same time (see `arbiters::confirm`).

use std::array::from_fn;
use std::sync::Arc;
use std::time::Duration;

use consensus::marks::{self, Among};
use consensus::{Link, RETRY};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use layout::Snapshot;
use layout::log::EntryId;
use net::{Request, timing};
use records::panel::Quorum;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::arbiters::Arbiters;
use crate::routes::{Routes, SLOW_FEEDERS};
use crate::shared_reads::SharedReads;

/// How many voters and arbiters a read takes.
#[derive(Clone, Copy)]
pub(crate) enum Witnesses {
    Quorum,
    /// It gives a committed entry, which is the latest unless voters run twice.
    Majority,
    /// As many voters, and just half of the arbiters.
    Fewest,
}

impl Witnesses {
    fn voters(self) -> Among {
        if matches!(self, Witnesses::Quorum) { Among::Quorum } else { Among::Majority }
    }

    fn arbiters(self) -> Quorum {
        if matches!(self, Witnesses::Fewest) { Quorum::Half } else { Quorum::Confirm }
    }
}

/// How a read reaches the voters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    /// If there are any. They are connected to the voters already. This is for what all peers may do at once.
    ThroughFeeders,
    /// Directly too if that takes long, since the feeders may be slow. Only a client's statement may.
    FeedersFirst,
    /// Through the feeders too if that takes long, since only this peer's links to the voters may be broken.
    Direct,
}

/// Asks a feeder to read the marks. Its read begins after the caller's and ends before it, so it will do.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadFor(Among);

impl Request for ReadFor {
    type Reply = EntryId;
    const NAME: &'static str = "catalog.read_for";
}

/// Likewise for the confirmation, which takes a round trip more.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ConfirmFor(Quorum);

impl Request for ConfirmFor {
    type Reply = Snapshot;
    const NAME: &'static str = "catalog.confirm_for";
}

/// Asks a voter to read the marks, for a peer whose own links to some voters may be broken. The voter passes it on to nobody.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReadInstead(Among);

impl Request for ReadInstead {
    type Reply = EntryId;
    const NAME: &'static str = "catalog.read_instead";
}

/// How long a read waits for one feeder before it asks another too.
const HEDGE: Duration = Duration::from_millis(15);
/// Long enough for a ping or a dial to be overdue.
const WATCH: Duration = Duration::from_millis(500);

/// A feeder makes so many reads at once for its cell. Statements alone hardly ever wait for a turn.
const AT_ONCE_FOR_OTHERS: usize = 4;

/// Reads the latest snapshot.
pub(crate) struct Reader {
    link: Arc<Link>,
    routes: Arc<Routes>,
    arbiters: Arc<Arbiters>,
    /// By [`Witnesses`].
    own: [SharedReads<EntryId>; 3],
    past_slow_feeders: [SharedReads<EntryId>; 3],
    /// For other peers, by [`Among`].
    marks: [SharedReads<EntryId>; 2],
    /// Likewise, as a voter. While the voters return, each read that waits asks every one of them.
    instead: [SharedReads<EntryId>; 2],
    /// For other peers, by whether half of the arbiters will do.
    confirmations: [SharedReads<Snapshot>; 2],
}

impl Reader {
    pub fn new(link: Arc<Link>, routes: Arc<Routes>, arbiters: Arc<Arbiters>) -> Reader {
        Reader {
            link,
            routes,
            arbiters,
            own: from_fn(|_| SharedReads::new(1)),
            past_slow_feeders: from_fn(|_| SharedReads::new(1)),
            marks: from_fn(|_| SharedReads::new(AT_ONCE_FOR_OTHERS)),
            instead: from_fn(|_| SharedReads::new(1)),
            confirmations: from_fn(|_| SharedReads::new(AT_ONCE_FOR_OTHERS)),
        }
    }

    pub fn start(self: &Arc<Self>) {
        self.link.serve(self, |reader, _, ReadFor(among)| async move {
            Some(reader.marks[among as usize].read(reader.read_marks(among)).await)
        });
        self.link.serve(self, |reader, _, ConfirmFor(by)| async move {
            let shared = match by {
                Quorum::Confirm => &reader.confirmations[0],
                Quorum::Half => &reader.confirmations[1],
                Quorum::Claim | Quorum::Change | Quorum::Reserve => return None,
            };
            Some(shared.read(reader.arbiters.confirm(by)).await)
        });
        self.link.serve(self, |reader, _, ReadInstead(among)| async move {
            Some(reader.instead[among as usize].read(marks::settle(&reader.link, among, None)).await)
        });
    }

    /// [`Reader::latest`] for all but statements. However many chores ask, the peer makes one read at a time, and
    /// a second, directly, while all its feeders are slow.
    pub async fn latest_shared(&self, witnesses: Witnesses) -> EntryId {
        let directly = async {
            self.link.net.outlast(timing::STALL).await;
            // Prompt feeders that give no answer wait for the voters, who are better left alone then.
            join_all(self.routes.go_betweens().into_iter().map(|feeder| self.link.net.stalled(feeder))).await;
            if self.routes.go_betweens().is_empty() {
                return std::future::pending().await;
            }
            let read = Box::pin(self.latest(witnesses, Way::Direct, drop));
            self.past_slow_feeders[witnesses as usize].read(read).await
        };
        tokio::select! {
            biased;
            mark = self.own[witnesses as usize].read(self.latest(witnesses, Way::ThroughFeeders, drop)) => mark,
            mark = directly => mark,
        }
    }

    /// Takes for ever with too few voters or arbiters. `preview` gets what the voters say first, as soon as they have.
    pub async fn latest(&self, witnesses: Witnesses, way: Way, preview: impl FnOnce(EntryId)) -> EntryId {
        let (among, by, mut preview) = (witnesses.voters(), witnesses.arbiters(), Some(preview));
        loop {
            let mark = async {
                let mark = self.ask(way, ReadFor(among), self.read_marks(among)).await;
                preview.take().into_iter().for_each(|preview| preview(mark));
                mark
            };
            let (mark, began) =
                tokio::join!(biased; mark, self.ask(way, ConfirmFor(by), self.arbiters.confirm(by)));
            // The marks may be of voters that were given up, and the word of those that took their place.
            if mark.index >= began.0 {
                return mark;
            }
            sleep(RETRY).await;
        }
    }

    /// What most voters say. No arbiter is asked, so they may have been given up.
    pub async fn unconfirmed(&self) -> EntryId {
        self.ask(Way::ThroughFeeders, ReadFor(Among::Majority), self.read_marks(Among::Majority)).await
    }

    /// Has a feeder answer `request`, or else does the same `itself`.
    async fn ask<R: Request + Clone>(
        &self,
        way: Way,
        request: R,
        itself: impl Future<Output = R::Reply>,
    ) -> R::Reply {
        let without_feeders = async {
            while !self.routes.go_betweens().is_empty() {
                sleep(self.link.hedge_after(RETRY)).await;
                // Nobody is known to be silent unless somebody watches.
                let stalls =
                    self.routes.go_betweens().into_iter().map(|feeder| self.link.net.stalled(feeder));
                _ = timeout(self.link.net.usual().sure_after(WATCH), join_all(stalls)).await;
            }
        };
        let itself = async {
            match way {
                Way::ThroughFeeders => without_feeders.await,
                Way::FeedersFirst => drop(self.link.net.within(SLOW_FEEDERS, without_feeders).await),
                Way::Direct => {}
            }
            itself.await
        };
        let by_a_feeder = async {
            if way == Way::Direct {
                self.link.net.outlast(timing::STALL).await;
            }
            self.link.hedged(|| self.routes.go_betweens(), self.link.hedge_after(HEDGE), request).await
        };
        tokio::select! {
            biased;
            reply = itself => reply,
            reply = by_a_feeder => reply,
            never = self.routes.doubt_feeders() => never,
        }
    }

    /// From the voters, but also through one of them, if that takes long and some are silent to this peer.
    async fn read_marks(&self, among: Among) -> EntryId {
        let others =
            || Vec::from_iter(self.link.voters_by_health().into_iter().filter(|&it| it != self.link.me()));
        let go_round = async {
            self.link.net.outlast(timing::STALL).await;
            FuturesUnordered::from_iter(others().into_iter().map(|it| self.link.stays_stalled(it)))
                .next()
                .await;
            self.link.hedged(others, self.link.hedge_after(timing::STALL), ReadInstead(among)).await
        };
        tokio::select! {
            biased;
            mark = marks::settle(&self.link, among, None) => mark,
            mark = go_round => mark,
        }
    }
}
