//! Knowing which pieces were committed, without the catalog.
//!
//! Five members sync a [`Receipt`] before a client hears of a commit (see `append::deliver::confirm`), and each notes one when the feed
//! puts an append into a stripe of its group. A search asks the holders of the pieces, and so learns each append's [`Fate`].
//! An append without one was never acknowledged, or all five disks have failed. It is *uncertain*, and is never just dropped.
//! Version 4 has fewer: see [`replies`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use catalog::{Cause, Stripe, View};
use format::V4;
use futures::StreamExt;
use layout::log::EntryId;
use layout::{AppendId, Entry, Snapshot, StripeId};
use net::{PeerId, Request};
use recovery::Standing;
use serde::{Deserialize, Serialize};
use store::{Receipt, Source, Spared};
use tokio::time::{sleep, sleep_until};

use super::replies;
use super::survey::{Survey, up_in_cell};
use crate::Peer;

const RETRY: Duration = Duration::from_secs(10);

/// What all the receipts of one append say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Fate {
    /// The catalog has an entry that put it into a stripe. So it is in a table or in the trash, or it was purged.
    pub is_listed: bool,
    pub is_committed: bool,
    was_set_apart: bool,
    /// A member has listed it among a stripe's spent pieces. That list may have been synced before any receipt.
    was_sealed: bool,
}

impl Fate {
    /// Whether a search has taken it as uncertain, and still nothing shows a commit.
    pub fn is_apart(self) -> bool {
        self.was_set_apart && !self.is_committed
    }
}

/// Whether the view's history surely has the receipt's entry.
fn has_entry(view: &View, receipt: &Receipt) -> bool {
    let entry = EntryId { index: receipt.snapshot.0, ..receipt.heard };
    let Some(last) = view.last().filter(|_| entry.index <= receipt.heard.index) else { return false };
    // A recovery forgets who wrote the entries before it, but for the last that it kept.
    let is_kept_by = |cut: &EntryId| cut.writer() == entry.writer() && entry.index <= cut.index;
    !view.has_lost(receipt.snapshot)
        && (view.term_ends().has(last, entry) || view.common().cuts.iter().any(is_kept_by))
}

/// What the peers of a cell have told of some appends.
#[derive(Default)]
pub(super) struct Fates {
    of: BTreeMap<AppendId, Fate>,
    /// No receipts were kept before this. `None` if none are yet.
    since: Option<Snapshot>,
    /// Those that have not told, of the peers that [`replies::may_yet_tell`].
    untold: BTreeSet<PeerId>,
}

/// The answers of the peers that were asked for receipts.
#[derive(Default)]
pub(super) struct Gathered {
    told: Vec<Told>,
    untold: BTreeSet<PeerId>,
}

impl Gathered {
    pub fn appends(&self) -> impl Iterator<Item = AppendId> {
        self.told.iter().flat_map(|it| &it.receipts).map(|it| it.append)
    }
}

/// What stands for a whole stripe of uncertain rows in a receipt. It outlasts all that names the stripe's appends.
fn mark_of(stripe: StripeId) -> AppendId {
    AppendId(stripe.0)
}

impl Fates {
    /// `view` must be newer than the receipts.
    pub fn judge(view: &View, survey: &Survey, Gathered { told, untold }: Gathered) -> Fates {
        let since = told.iter().filter_map(|it| it.since).min().filter(|_| view.gate().floor >= V4);
        let mut of = BTreeMap::<_, Fate>::new();
        for receipt in told.iter().flat_map(|it| &it.receipts).filter(|_| view.gate().floor >= V4) {
            let fate = of.entry(receipt.append).or_default();
            fate.is_listed |= has_entry(view, receipt);
            match receipt.source {
                Source::Reply | Source::Feed => fate.is_committed = true,
                Source::SetApart => fate.was_set_apart = true,
            }
        }
        let sealed = survey.spent.iter().filter(|(name, _)| name.id != StripeId(0)).flat_map(|it| it.1);
        for (entry, _) in sealed.filter(|it| survey.pieces.contains_key(&it.0.append)) {
            of.entry(entry.append).or_default().was_sealed = true;
        }
        Fates { of, since, untold }
    }

    /// Whether a search has made the stripe of uncertain rows, and some still are. `entries` are empty if nobody knows them.
    pub fn is_stripe_apart(&self, stripe: StripeId, entries: &[Entry]) -> bool {
        let mut fates = entries.iter().map(|entry| self.of(entry.append));
        match self.of(mark_of(stripe)).was_set_apart {
            true => entries.is_empty() || fates.any(|fate| !fate.is_committed),
            false => fates.any(Fate::is_apart),
        }
    }

    /// Whether a peer that has not told may have the append's only receipt.
    pub fn is_open(&self, append: AppendId, born: Snapshot) -> bool {
        !self.untold.is_empty() && self.is_uncertain(append, born) && !self.of(append).was_set_apart
    }

    pub fn of(&self, append: AppendId) -> Fate {
        self.of.get(&append).copied().unwrap_or_default()
    }

    pub fn listed(&self) -> impl Iterator<Item = AppendId> {
        self.of.iter().filter(|(_, fate)| fate.is_listed).map(|(&append, _)| append)
    }

    /// Whether there are receipts, and were none yet when a piece was born.
    pub fn began_after(&self, born: Snapshot) -> bool {
        self.since.is_some_and(|since| born < since)
    }

    /// A piece from before there were receipts is not: it counts as given up, as it did then.
    pub fn is_uncertain(&self, append: AppendId, born: Snapshot) -> bool {
        let Fate { is_committed, was_set_apart, was_sealed, .. } = self.of(append);
        !is_committed && (was_set_apart || !was_sealed && self.since.is_some_and(|since| since <= born))
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct TellReceipts(Arc<BTreeSet<AppendId>>);

#[derive(Serialize, Deserialize)]
pub(super) struct Told {
    since: Option<Snapshot>,
    receipts: Vec<Receipt>,
}

impl Request for TellReceipts {
    type Reply = Told;
    const NAME: &'static str = "peer.tell_receipts";
}

/// A receipt on its way to a member.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub receipt: Receipt,
    /// That of the snapshots' numbers in the writer's view. It rises at each blackout and each `recover`.
    offset: u64,
}

impl Notice {
    pub fn of(view: &View, append: AppendId, snapshot: Snapshot) -> Option<Notice> {
        Some(Notice {
            receipt: receipt(view, append, snapshot, Source::Reply)?,
            offset: view.common().lost.offset(),
        })
    }

    /// Whether the member's view has lost the commit. It may have looked through its receipts since, and let the piece go.
    fn is_too_late(&self, view: &View) -> bool {
        let Receipt { snapshot, heard, .. } = self.receipt;
        view.common().lost.offset() > self.offset
            && (view.has_lost(snapshot) || view.has_forgotten_commit(heard, snapshot))
    }
}

pub(super) fn receipt(view: &View, append: AppendId, snapshot: Snapshot, source: Source) -> Option<Receipt> {
    let heard = view.ends_since(snapshot).first().copied().or(view.last())?;
    Some(Receipt { append, snapshot, heard, source })
}

/// Those of the stripe's appends from number `from` on.
fn receipts_in<'a>(view: &'a View, stripe: &'a Stripe, from: usize) -> impl Iterator<Item = Receipt> + 'a {
    let is_apart = view.trashed(stripe.table).is_some_and(|it| it.cause == Cause::Uncertain);
    let source = if is_apart { Source::SetApart } else { Source::Feed };
    let mark = is_apart.then(|| Entry { append: mark_of(stripe.id), snapshot: stripe.first });
    stripe.entries(from).into_iter().flatten().chain(mark).filter_map(move |Entry { append, snapshot }| {
        // A salvaged stripe's appends keep the snapshots of a lost history.
        receipt(view, append, snapshot.max(stripe.first).min(stripe.last), source)
    })
}

impl Peer {
    /// For the stripes that have `changed` between two views. It comes before they are sealed, after which no view lists their appends.
    pub(crate) fn note_commits(&self, earlier: &View, view: &View, changed: &[StripeId]) {
        let stripes = changed.iter().filter_map(|&id| view.stripe(id));
        let own = stripes.filter(|it| view.gate().floor >= V4 && self.slot_in(view, it.group).is_some());
        let mut receipts = Vec::new();
        for stripe in own {
            let known = earlier.stripe(stripe.id).map_or(0, |it| it.appends as usize);
            receipts.extend(receipts_in(view, &stripe, known));
        }
        let earliest = receipts.iter().map(|it| it.snapshot).min();
        self.0.store.note_receipts(receipts);
        earliest.into_iter().for_each(|it| self.0.unsynced_receipts.lock().note(it));
    }

    /// Says for each whether it is synced, and will be found if its commit is lost.
    pub(crate) async fn keep_notices(&self, notices: Vec<Notice>) -> Vec<bool> {
        let put = self.0.store.put_receipts(notices.iter().map(|it| it.receipt).collect()).await;
        let is_synced = put.inspect_err(|error| tracing::debug!(%error, "cannot store receipts")).is_ok();
        notices.iter().map(|it| is_synced && !it.is_too_late(&self.0.catalog.view())).collect()
    }

    /// Nothing waits for a disk that cannot sync them.
    async fn sync_receipts(&self) {
        let covered = self.0.unsynced_receipts.lock().begin_sync();
        if let Err(error) = self.0.store.sync_receipts().await {
            tracing::debug!(%error, "cannot sync receipts");
        }
        self.0.unsynced_receipts.lock().end_sync(covered);
    }

    /// Those of a stripe that has waited for its seal have long been synced, and it need not wait for later ones.
    pub(crate) async fn sync_receipts_up_to(&self, snapshot: Snapshot) {
        let needs_sync = self.0.unsynced_receipts.lock().has_any_up_to(snapshot);
        if needs_sync {
            self.sync_receipts().await;
        }
    }

    pub(super) async fn keep_receipts(self) {
        let (store, mut views) = (&self.0.store, self.0.catalog.watch());
        let first = views.wait_for(|view| view.gate().floor >= V4 && view.snapshot().0 > 0).await;
        let Ok(since) = first.map(|view| view.snapshot()) else { return };
        let begin = async {
            while let Err(error) = store.begin_receipts(since).await {
                tracing::debug!(%error, "cannot note since when there are receipts");
                sleep(RETRY).await;
            }
        };
        let sync = async {
            loop {
                sleep_until(self.0.host.next_tick()).await;
                self.sync_receipts().await;
            }
        };
        futures::future::join(begin, sync).await;
    }

    /// While a search may come, it spares what that may need of appends whose pieces are elsewhere or sealed.
    pub(super) async fn forget_old_receipts(&self) {
        if self.must_keep_replies().await {
            return;
        }
        let view = self.0.catalog.view();
        let may_be_searched = view.phase().is_searching() || self.standing(&view) != Standing::Member;
        let others = move |it: &Receipt| {
            let is_sought = it.source == Source::SetApart || view.has_lost(it.snapshot);
            let is_mark = it.source == Source::SetApart && view.stripe(StripeId(it.append.0)).is_some();
            // The feed may have stopped before any member heard of it.
            let is_unheard = replies::are_with_writers(&view)
                && it.source == Source::Reply
                && it.snapshot > view.snapshot();
            is_unheard || is_mark || may_be_searched && is_sought
        };
        let spared = Spared { of_earlier_processes: may_be_searched, others };
        if let Err(error) = self.0.store.forget_receipts(spared).await {
            tracing::debug!(%error, "cannot forget old receipts");
        }
    }

    pub(super) fn serve_receipts(&self) {
        let store = self.0.store.clone();
        self.0.net.serve(move |_, TellReceipts(appends)| {
            let store = store.clone();
            async move {
                // One that cannot be read only makes rows uncertain, and those are kept. No search waits for a bad disk.
                let receipts = store.receipts(move |it| appends.contains(&it.append)).await.receipts;
                Told { since: store.receipts_since().await, receipts }
            }
        });
    }

    /// Asks of all that a search may take. `None` if a peer that was surveyed does not answer, since rows would seem uncertain for that.
    pub(super) async fn gather_receipts(&self, view: &View, survey: &Survey) -> Option<Gathered> {
        let sealed = survey.fragments.keys().filter_map(|name| survey.spent.get(name)).flatten();
        let marks = survey.fragments.keys().map(|name| mark_of(name.id));
        let appends = BTreeSet::from_iter(
            survey.pieces.keys().copied().chain(sealed.map(|it| it.0.append)).chain(marks),
        );
        if view.gate().floor < V4 || appends.is_empty() {
            return Some(Gathered::default());
        }
        let untold = replies::may_yet_tell(view).map(|it| it.id).collect();
        let mut gathered = Gathered { told: Vec::new(), untold };
        let near = BTreeSet::from_iter(up_in_cell(view).chain(self.0.strangers.borrow().iter().copied()));
        if !self.ask_for_receipts(near.clone(), appends, &mut gathered).await.is_disjoint(&survey.answered) {
            return None;
        }
        if replies::are_with_writers(view) {
            self.ask_far_writers(view, survey, &near, &mut gathered).await;
        }
        Some(gathered)
    }

    /// Returns the peers that have not answered.
    pub(super) async fn ask_for_receipts(
        &self,
        mut peers: BTreeSet<PeerId>,
        appends: BTreeSet<AppendId>,
        gathered: &mut Gathered,
    ) -> BTreeSet<PeerId> {
        let mut answers = self.ask_peers(peers.clone(), TellReceipts(Arc::new(appends)));
        while let Some((peer, answer)) = answers.next().await {
            let Some(told) = answer else { continue };
            peers.remove(&peer);
            gathered.untold.remove(&peer);
            gathered.told.push(told);
        }
        peers
    }
}
