//! Asking the voters to vouch for the catalog, and keeping meanwhile what they may have forgotten. See [`recovery::Doubt`].
//!
//! A peer that has loose pieces also asks the running peers of its cell, which raise the alarm by their receipts. After a blackout
//! it needs every member of each piece's group among them: only five need have a receipt, and four of those may have lost it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{CellId, Command, Group, View};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::log::EntryId;
use layout::{AppendId, Snapshot, StripeId, TableId};
use net::{NetError, PeerId, Request, timing};
use parking_lot::Mutex;
use recovery::{Standing, Testimony, Verdict, verdict};
use serde::{Deserialize, Serialize};
use store::{Loose, Store};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Peer;

const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_mins(5);
/// For voters that have just started to compare their logs with the catalog.
const LONGEST_CHECK: Duration = Duration::from_secs(8);

pub(crate) struct Doubt {
    state: Mutex<recovery::Doubt>,
    /// With neither rows nor a roster, it need not ask until it has rows or a vote.
    was_empty: bool,
    /// The last snapshot that an earlier process is known to have been vouched for.
    vouched_until: Snapshot,
    /// The pieces that were sealed or disowned before the start, and are still in the log.
    spent: BTreeSet<AppendId>,
    /// The paths of the store's notes at the start.
    notes: BTreeSet<String>,
    /// Those of the suspect pieces that the catalog has been seen to have.
    tables: Mutex<BTreeSet<TableId>>,
    /// As this peer knew them when it was last vouched to, in this process or an earlier one.
    /// If its disk named none, they are the first that it hears of.
    pub(super) voters: Mutex<BTreeSet<PeerId>>,
    /// The entry that this peer [remembers](super::memory), until it is known whether the catalog has that.
    pub(super) unchecked: Mutex<Option<EntryId>>,
    /// The last blackout since which this peer has looked through its own [evidence](super::evidence).
    pub(super) examined: Mutex<Option<Snapshot>>,
    /// What of that evidence has raised the alarm already.
    pub(super) reported: Mutex<Vec<EntryId>>,
    /// Whether [`Peer::set_aside_doubtful`] has returned.
    pub(super) is_set_aside: watch::Sender<bool>,
}

impl Doubt {
    /// Reads the disk. What it returns takes the voters that this peer knows of.
    pub async fn load(
        store: &Store,
        remembered: Option<EntryId>,
        was_vouched: bool,
        reported: Vec<EntryId>,
    ) -> impl FnOnce(BTreeSet<PeerId>) -> Doubt + use<> {
        let (pieces, notes) = (store.unspent_pieces().await, store.notes().await);
        let loose = store.loose_pieces().into_iter().map(|piece| piece.append);
        let spent = loose.filter(|append| !pieces.contains(append)).collect();
        let had_rows = !pieces.is_empty() || store.first_stripe_from(StripeId(0)).is_some();
        move |voters| Doubt {
            state: recovery::Doubt::at_start(pieces).into(),
            was_empty: !had_rows && voters.is_empty(),
            vouched_until: Snapshot(remembered.filter(|_| was_vouched).map_or(0, |entry| entry.index)),
            spent,
            notes,
            tables: Mutex::default(),
            voters: voters.into(),
            unchecked: remembered.into(),
            examined: Mutex::default(),
            reported: reported.into(),
            is_set_aside: watch::Sender::default(),
        }
    }

    pub fn suspects(&self, view: &View, append: AppendId) -> bool {
        self.state.lock().suspects(view.sight(), append)
    }

    pub(super) fn is_vouched(&self, view: &View) -> bool {
        self.state.lock().is_vouched(view.sight())
    }

    /// See [`recovery::LoosePiece::is_outlived`]. A table that the catalog was never seen to have may have been forgotten.
    pub fn is_outlived(&self, view: &View, piece: &Loose) -> bool {
        match view.stored_table(piece.table) {
            None => self.tables.lock().contains(&piece.table),
            Some(_) => piece.newest.is_some_and(|newest| newest < view.purged_before(piece.table)),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct IsSure;

impl Request for IsSure {
    /// Whether the voters have vouched to it. `None` while it may know of a lost commit that the catalog has not been told of.
    type Reply = Option<bool>;
    const NAME: &'static str = "peer.is_sure";
}

/// The same from version 4, with the asker's offset of the snapshots' numbers. A peer that was paused through a blackout has a
/// lower one, until it has found out whether its history is still the catalog's.
#[derive(Serialize, Deserialize)]
struct Vouch(u64);

impl Request for Vouch {
    type Reply = Option<bool>;
    const NAME: &'static str = "peer.vouch";
}

#[derive(Serialize, Deserialize)]
struct CountDoubtful;

impl Request for CountDoubtful {
    type Reply = usize;
    const NAME: &'static str = "peer.count_doubtful";
}

impl Peer {
    pub(crate) fn standing(&self, view: &View) -> Standing {
        let has_evidence = self.knows_more_than(view);
        self.0.doubt.state.lock().standing(view.sight(), has_evidence)
    }

    /// Keeps the doubt up to date with a view and the `loose` pieces. It comes before each look for pieces to drop.
    pub(crate) fn follow_doubt(&self, view: &View, loose: &[Loose]) {
        let doubt = &self.0.doubt;
        let unspent = || loose.iter().map(|it| it.append).filter(|it| !doubt.spent.contains(it)).collect();
        doubt.state.lock().follow(view.sight(), unspent);
        if doubt.is_vouched(&self.0.catalog.view()) {
            *doubt.voters.lock() = self.0.catalog.voters().into_iter().collect();
            doubt.tables.lock().clear();
        } else {
            let tables = loose.iter().map(|piece| piece.table);
            doubt.tables.lock().extend(tables.filter(|&table| view.stored_table(table).is_some()));
        }
    }

    /// How many files and loose pieces a peer keeps until the voters vouch. The pieces count as one. `None` if it does not answer.
    pub(crate) async fn doubtful_at(&self, peer: PeerId) -> Option<usize> {
        let net = &self.0.net;
        net.within(timing::ANSWER, net.call(peer, CountDoubtful)).await?.ok()
    }

    async fn count_doubtful(self) -> usize {
        match self.seek_vouching().await {
            Verdict::Vouched => 0,
            Verdict::Soon | Verdict::Missing => self.count_suspects(&self.0.catalog.view()),
        }
    }

    fn count_suspects(&self, view: &View) -> usize {
        let (store, doubt) = (&self.0.store, &self.0.doubt);
        store.stripes().into_iter().filter(|&id| self.facts_of_stripe(view, id).is_suspect).count()
            + usize::from(store.loose_pieces().iter().any(|piece| doubt.suspects(view, piece.append)))
    }

    /// Whether a receipt here may be the last of rows that the voters forgot. Only a member has one, and it has the rows too.
    pub(super) fn may_need_own_receipts(&self, view: &View) -> bool {
        let doubt = &self.0.doubt;
        view.sight().blackout > doubt.vouched_until
            && (!*doubt.is_set_aside.borrow() || self.count_suspects(view) > 0)
    }

    /// Tells for a note's path whether it may speak of suspect rows.
    pub(super) fn suspect_notes(&self, view: &View) -> impl Fn(&str) -> bool {
        let has_suspects = self.standing(view) != Standing::Member && self.count_suspects(view) > 0;
        move |path| has_suspects && self.0.doubt.notes.contains(path)
    }

    pub(super) fn serve_doubts(&self) {
        let peer = self.clone();
        self.0.net.serve(move |_, CountDoubtful| peer.clone().count_doubtful());
        let peer = self.clone();
        self.0.net.serve(move |_, IsSure| std::future::ready(peer.testify_since(0)));
        let peer = self.clone();
        self.0.net.serve(move |_, Vouch(offset)| std::future::ready(peer.testify_since(offset)));
    }

    fn testify_since(&self, offset: u64) -> Option<bool> {
        let view = self.0.catalog.view();
        let can_tell = view.common().lost.offset() >= offset && self.has_reported_losses();
        can_tell.then(|| self.0.doubt.is_vouched(&view))
    }

    /// Asks after the start and after each blackout, for as long as it takes.
    pub(super) async fn end_doubts(self) {
        let (catalog, doubt, store) = (&self.0.catalog, &self.0.doubt, &self.0.store);
        let mut views = catalog.watch();
        catalog.placed().await;
        self.voters_of_before();
        let has_rows = || store.has_loose_pieces() || store.first_stripe_from(StripeId(0)).is_some();
        _ = views.wait_for(|_| !doubt.was_empty || catalog.is_seated(self.id()) || has_rows()).await;
        loop {
            let (mut pause, mut has_warned) = (FIRST_PAUSE, false);
            while self.seek_vouching().await != Verdict::Vouched {
                let voters = self.voters_of_before();
                let states = |view: &View| {
                    let peers = voters.iter().filter_map(|&it| view.peer(it)).map(|it| (it.id, it.up));
                    Vec::from_iter(peers.chain(view.peers_of(view.cell()).map(|it| (it.id, it.up))))
                };
                let (view, before) = (catalog.view(), states(&catalog.view()));
                if pause == LONGEST_PAUSE && !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        down = ?BTreeSet::from_iter(before.iter().filter(|it| !it.1).map(|it| it.0)),
                        "appends that a blackout cut short are kept until its voters and their own peers are back or removed"
                    );
                }
                drop(view);
                // All peers ask at once, and on crowded cores the marks keep changing.
                sleep(self.0.net.usual().before_asking_again(Duration::ZERO)).await;
                let has_changed = timeout(pause, views.wait_for(|view| states(view) != before)).await.is_ok();
                pause = if has_changed { FIRST_PAUSE } else { LONGEST_PAUSE.min(pause * 3 / 2) };
            }
            if views.wait_for(|view| !doubt.is_vouched(view)).await.is_err() {
                return;
            }
        }
    }

    fn voters_of_before(&self) -> BTreeSet<PeerId> {
        let mut voters = self.0.doubt.voters.lock();
        if voters.is_empty() {
            voters.extend(self.0.catalog.voters());
        }
        voters.clone()
    }

    async fn seek_vouching(&self) -> Verdict {
        let (view, doubt) = (self.0.catalog.view(), &self.0.doubt);
        if doubt.is_vouched(&view) {
            return Verdict::Vouched;
        }
        if !self.has_reported_losses() {
            return Verdict::Soon;
        }
        let before = self.voters_of_before();
        let voters = before.iter().copied().chain(self.0.catalog.voters());
        let mut verdict = self.poll(&view, voters.collect(), &before).await;
        if verdict == Verdict::Vouched && self.0.store.has_loose_pieces() {
            let running = view.peers_of(view.cell()).filter(|peer| peer.up).map(|peer| peer.id);
            verdict = match self.may_miss_receipts(&view) {
                true => Verdict::Missing,
                false => self.poll(&view, running.collect(), &BTreeSet::new()).await,
            };
        }
        if verdict == Verdict::Vouched {
            let Ok(latest) = self.0.catalog.latest().await else { return Verdict::Soon };
            doubt.state.lock().vouch(view.sight(), latest);
        }
        verdict
    }

    /// Whether the only one that still has the receipt of a loose piece may be down. If the view lacks its group, any peer of the cell may have been a member.
    fn may_miss_receipts(&self, view: &View) -> bool {
        let doubt = &self.0.doubt;
        let down = view.peers_of(view.cell()).filter(|it| !it.up && !view.access().is_revoked(it.id));
        let down = BTreeSet::from_iter(down.map(|peer| peer.id));
        if down.is_empty() || view.gate().floor < format::V4 || view.sight().blackout <= doubt.vouched_until {
            return false;
        }
        let is_short = |group: &Group| group.members.iter().any(|it| down.contains(it));
        let is_suspect = |it: &Loose| doubt.suspects(view, it.append) && !doubt.spent.contains(&it.append);
        self.0
            .store
            .loose_pieces()
            .into_iter()
            .filter(is_suspect)
            .any(|it| view.group(it.group).is_none_or(is_short))
    }

    /// Only the voters of `before` can pass on that the others have vouched to them.
    async fn poll(&self, view: &View, mut asked: BTreeSet<PeerId>, before: &BTreeSet<PeerId>) -> Verdict {
        let net = &self.0.net;
        asked.retain(|&peer| view.peer(peer).is_some() && !view.access().is_revoked(peer));
        let mut heard = BTreeMap::from_iter(asked.iter().map(|&peer| (peer, Testimony::Silent)));
        let call = async |peer| match net.gate().active >= format::V4 {
            true => net.call(peer, Vouch(view.common().lost.offset())).await,
            false => net.call(peer, IsSure).await,
        };
        let ask = async |peer| (peer, net.within(timing::ANSWER, call(peer)).await);
        let mut replies = FuturesUnordered::from_iter(asked.into_iter().map(ask));
        let so_far = |heard: &BTreeMap<_, _>| verdict(&Vec::from_iter(heard.values().copied()));
        while so_far(&heard) != Verdict::Vouched
            && let Some((peer, reply)) = replies.next().await
        {
            let testimony = match reply {
                Some(Ok(Some(true))) if before.contains(&peer) => Testimony::Vouched,
                Some(Ok(Some(_))) => Testimony::Checked,
                Some(Ok(None) | Err(NetError::NotServed(_))) => Testimony::Checking,
                Some(Err(_)) | None => Testimony::Silent,
            };
            heard.insert(peer, testimony);
        }
        so_far(&heard)
    }

    /// Comes before any upkeep, and before any piece is taken. Returns once no new stripe can take the place of a file in doubt.
    pub(crate) async fn set_aside_doubtful(&self) {
        self.withhold_and_reserve().await;
        self.0.doubt.is_set_aside.send_replace(true);
    }

    async fn withhold_and_reserve(&self) {
        let first = self.0.catalog.placed().await;
        let unborn = |view: &View| {
            let pieces = self.0.store.loose_pieces().into_iter().filter(|it| it.born > view.snapshot());
            Vec::from_iter(pieces.map(|it| it.append).filter(|it| !self.0.doubt.spent.contains(it)))
        };
        if unborn(&first).is_empty() && self.files_beyond(&first).is_empty() {
            return;
        }
        let began = Instant::now();
        loop {
            let verdict = self.seek_vouching().await;
            if (verdict != Verdict::Soon || began.elapsed() > LONGEST_CHECK)
                && let Ok(view) = self.fresh_view().await
            {
                self.0.store.withhold(unborn(&view));
                let (cell, stripes) = (view.cell(), self.files_beyond(&view));
                if stripes.is_empty()
                    || self.standing(&view) == Standing::Member && !view.phase().seeks_forgotten()
                    || self.propose_all(vec![Command::Reserve { cell, stripes }]).await
                        && self.fresh_view().await.is_ok()
                {
                    return;
                }
            }
            sleep(self.0.net.usual().before_asking_again(FIRST_PAUSE)).await;
        }
    }

    /// The stripes that are newer than all in the view, or have more appends here. One that has just been purged looks the same.
    fn files_beyond(&self, view: &View) -> Vec<StripeId> {
        let store = &self.0.store;
        let own = store.stripes().into_iter().rev().filter(|&id| CellId::of_stripe(id) == view.cell());
        let newer = own.take_while(|&id| {
            view.stripe(id).is_none() || view.phase().seeks_forgotten() && view.has_salvaged(id)
        });
        let longer = view.unsealed_stripes().filter(|it| !it.keeps_name && store.has_more_than(&it.name()));
        let is_new = |&id: &StripeId| {
            !view.has_salvaged(id) && !view.is_reserved(id) && view.salvages_after(id).is_none()
        };
        newer.chain(longer.map(|stripe| stripe.id)).filter(is_new).collect()
    }
}
