//! Keeping what the voters may have forgotten, until it is clear whether they have.
//!
//! After a blackout nine voters go on without the other four. If over four have old disks, only those four may know of the last
//! commits, and they raise the [alarm](super::alarm) only when they are back. So a peer that starts deletes no loose piece that it
//! finds, and no file of a stripe that is newer than the catalog's, until it is *sure*:
//!
//! - every voter of before has compared its log with the catalog, or
//! - five of them are sure, since every commit was known to one of any five, or
//! - the trash's period has passed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::time::Duration;

use catalog::{CellId, Command, View};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::log::EntryId;
use layout::{AppendId, PARITY, Snapshot, StripeId};
use net::{NetError, PeerId, Request, timing};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Peer;

const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_mins(5);
/// For voters that have just started to compare their logs with the catalog.
const LONGEST_CHECK: Duration = Duration::from_secs(8);

/// What the voters say.
#[derive(PartialEq)]
enum Word {
    Sure,
    /// All answer, but not all can tell yet.
    Soon,
    Missing,
}

pub(crate) struct Doubt {
    /// With neither rows nor a roster, it need not be sure unless it becomes a voter.
    pub(super) was_empty: bool,
    /// The pieces that were on the disk at the start, neither sealed nor disowned, with when each was born.
    pub(super) pieces: BTreeMap<AppendId, Snapshot>,
    /// As this peer knew them at the start, with those of any earlier start since which it has not been sure.
    /// If its disk named none, they are the first that it hears of.
    pub(super) voters: OnceLock<BTreeSet<PeerId>>,
    /// The entry that this peer [remembers](super::memory), until it is known whether the catalog has that.
    pub(super) unchecked: Mutex<Option<EntryId>>,
    /// A view of this snapshot has the salvage, if there is to be one.
    pub(super) sure_at: OnceLock<Snapshot>,
    /// Whether [`Peer::set_aside_doubtful`] has returned.
    pub(super) is_set_aside: watch::Sender<bool>,
}

impl Doubt {
    pub fn lasts_in(&self, view: &View) -> bool {
        self.sure_at.get().is_none_or(|&sure| view.snapshot() < sure)
    }

    pub fn spares_piece(&self, view: &View, append: AppendId) -> bool {
        self.pieces.contains_key(&append) && (self.lasts_in(view) || view.common().salvages_forgotten())
    }

    pub fn spares_stripe(&self, view: &View, id: StripeId) -> bool {
        self.lasts_in(view) && view.is_reserved(id)
    }
}

#[derive(Serialize, Deserialize)]
struct IsSure;

impl Request for IsSure {
    /// `None` while it may know of a lost commit that the catalog has not been told of.
    type Reply = Option<bool>;
    const NAME: &'static str = "peer.is_sure";
}

#[derive(Serialize, Deserialize)]
struct CountDoubtful;

impl Request for CountDoubtful {
    type Reply = usize;
    const NAME: &'static str = "peer.count_doubtful";
}

impl Peer {
    /// How many files and loose pieces a peer keeps because it is not sure. The pieces count as one. `None` if it does not answer.
    pub(crate) async fn doubtful_at(&self, peer: PeerId) -> Option<usize> {
        let net = &self.0.net;
        net.within(timing::ANSWER, net.call(peer, CountDoubtful)).await?.ok()
    }

    async fn count_doubtful(self) -> usize {
        if self.try_to_be_sure().await == Word::Sure {
            return 0;
        }
        let (view, store, doubt) = (self.0.catalog.view(), &self.0.store, &self.0.doubt);
        let is_kept = |&id: &StripeId| match view.stripe(id) {
            Some(stripe) => view.may_have_a_forgotten_tail(&stripe) && store.appends_of(id) > stripe.appends,
            None => doubt.spares_stripe(&view, id),
        };
        store.stripes().into_iter().filter(is_kept).count()
            + usize::from(!doubt.pieces.is_empty() && store.has_loose_pieces())
    }

    pub(super) fn serve_doubts(&self) {
        let peer = self.clone();
        self.0.net.serve(move |_, CountDoubtful| peer.clone().count_doubtful());
        let peer = self.clone();
        self.0.net.serve(move |_, IsSure| {
            std::future::ready(peer.has_reported_losses().then(|| peer.0.doubt.sure_at.get().is_some()))
        });
    }

    pub(super) async fn end_doubt(self) {
        let (catalog, doubt) = (&self.0.catalog, &self.0.doubt);
        let (mut views, mut pause) = (catalog.watch(), FIRST_PAUSE);
        let ask = async {
            catalog.placed().await;
            let voters = self.voters_of_before();
            _ = views
                .wait_for(|view| view.snapshot().0 > 0 && (!doubt.was_empty || catalog.is_seated(self.id())))
                .await;
            while self.try_to_be_sure().await != Word::Sure {
                let up = |view: &View| voters.iter().filter(|&&voter| view.is_up(voter)).count();
                let before = up(&catalog.view());
                let is_back = timeout(pause, views.wait_for(|view| up(view) > before)).await.is_ok();
                pause = if is_back { FIRST_PAUSE } else { LONGEST_PAUSE.min(pause * 3 / 2) };
            }
        };
        _ = timeout(Duration::from_millis(self.0.config.settings.trash_ms), ask).await;
        doubt.sure_at.get_or_init(Snapshot::default);
    }

    fn voters_of_before(&self) -> &BTreeSet<PeerId> {
        self.0.doubt.voters.get_or_init(|| self.0.catalog.voters().into_iter().collect())
    }

    async fn try_to_be_sure(&self) -> Word {
        let (view, doubt) = (self.0.catalog.view(), &self.0.doubt);
        if doubt.sure_at.get().is_some() {
            return Word::Sure;
        }
        let word = if doubt.lasts_in(&view) { self.ask_voters(&view).await } else { Word::Sure };
        if word == Word::Sure {
            let Ok(latest) = self.0.catalog.latest().await else { return Word::Soon };
            doubt.sure_at.get_or_init(|| latest);
        }
        word
    }

    async fn ask_voters(&self, view: &View) -> Word {
        if !self.has_reported_losses() {
            return Word::Soon;
        }
        let mut otherwise = Word::Soon;
        let (net, mut awaited, mut sure) = (&self.0.net, self.voters_of_before().clone(), 0);
        awaited.extend(self.0.catalog.voters());
        awaited.retain(|&voter| view.peer(voter).is_some() && !view.access().is_revoked(voter));
        let ask = async |voter| (voter, net.within(timing::ANSWER, net.call(voter, IsSure)).await);
        let mut replies = FuturesUnordered::from_iter(awaited.clone().into_iter().map(ask));
        while sure <= PARITY
            && let Some((voter, reply)) = replies.next().await
        {
            if let Some(Ok(Some(is_sure))) = reply {
                awaited.remove(&voter);
                sure += usize::from(is_sure && self.voters_of_before().contains(&voter));
            } else if !matches!(reply, Some(Ok(None) | Err(NetError::NotServed(_)))) {
                otherwise = Word::Missing;
            }
        }
        if awaited.is_empty() || sure > PARITY { Word::Sure } else { otherwise }
    }

    /// Comes before any upkeep, and before any piece is taken. Returns once no new stripe can take the place of a file in doubt.
    pub(crate) async fn set_aside_doubtful(&self) {
        self.withhold_and_reserve().await;
        self.0.doubt.is_set_aside.send_replace(true);
    }

    async fn withhold_and_reserve(&self) {
        let first = self.0.catalog.placed().await;
        let unborn = |view: &View| {
            let pieces = self.0.doubt.pieces.iter().filter(|&(_, &born)| born > view.snapshot());
            Vec::from_iter(pieces.map(|(&append, _)| append))
        };
        if unborn(&first).is_empty() && self.files_beyond(&first).is_empty() {
            return;
        }
        let began = Instant::now();
        loop {
            let word = self.try_to_be_sure().await;
            if (word != Word::Soon || began.elapsed() > LONGEST_CHECK)
                && let Ok(view) = self.fresh_view().await
            {
                self.0.store.withhold(unborn(&view));
                let (cell, stripes) = (view.cell(), self.files_beyond(&view));
                if stripes.is_empty()
                    || word == Word::Sure && !view.common().salvages_forgotten()
                    || self.propose_all(vec![Command::Reserve { cell, stripes }]).await
                        && self.fresh_view().await.is_ok()
                {
                    return;
                }
            }
            sleep(FIRST_PAUSE).await;
        }
    }

    /// The stripes that are newer than all in the view, or have more appends here. One that has just been purged looks the same.
    fn files_beyond(&self, view: &View) -> Vec<StripeId> {
        let store = &self.0.store;
        let own = store.stripes().into_iter().rev().filter(|&id| CellId::of_stripe(id) == view.cell());
        let newer = own.take_while(|&id| {
            view.stripe(id).is_none() || view.common().salvages_forgotten() && view.has_salvaged(id)
        });
        let longer = view.unsealed_stripes().filter(|it| !it.keeps_name && store.has_more_than(&it.name()));
        let is_new = |&id: &StripeId| {
            !view.has_salvaged(id) && !view.is_reserved(id) && view.salvages_after(id).is_none()
        };
        newer.chain(longer.map(|stripe| stripe.id)).filter(is_new).collect()
    }
}
