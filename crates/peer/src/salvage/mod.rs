//! Finding the rows that `recover` gave up, and having the catalog put them into the trash.
//!
//! - `notes` keeps on each member's disk what it takes to decode its pieces without the catalog.
//! - `receipts` keeps what each peer has heard of commits, and says what became of an append.
//! - `survey` adds up what a cell's peers have.
//! - `abroad` fetches what peers of other cells have.
//! - `unmarked` adds what the first release did not store with its rows.
//! - `plan` decides which of that is given-up rows, and where they can be kept.
//! - `claims` settles which cell takes an append that several have.
//! - `doubt`, `memory`, `evidence` and `alarm` have the same done for commits that the voters forgot.
//! - `overruled` raises the alarm if a recovery gives up commits that came after it.
//!
//! The most senior peer of a cell that is up does the search. Several at once do no harm, since the catalog takes a report
//! only from a view that has the last one. A search deletes nothing, so one that misses a peer is just made again.

mod abroad;
mod alarm;
mod claims;
mod doubt;
mod evidence;
mod memory;
mod notes;
mod overruled;
mod plan;
mod receipts;
mod replies;
mod survey;
mod unmarked;
mod unsynced;

use std::sync::Arc;
use std::time::Duration;

use catalog::{CellId, Command, Outcome, View, seniority};
use host::{Priority, vital};
use layout::PARITY;
use net::PeerId;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::alarm::Alarm;
pub(crate) use self::claims::Claims;
pub(crate) use self::doubt::Doubt;
pub(crate) use self::notes::Definitions;
use self::receipts::Fates;
pub(crate) use self::receipts::Notice;
pub(crate) use self::unsynced::Unsynced;
use crate::Peer;

/// A search is repeated at ever longer intervals, for disks that could not be read, and at once when a peer comes or goes.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// After another cell has been silent for this long, this one reports without its loose pieces, which may be retries of that cell's.
const PATIENCE: Duration = Duration::from_secs(30);

/// How far the rows that `recover` gave up have been brought into the trash. See [`catalog::Remainder`].
#[derive(Clone, Debug, Default, Serialize)]
pub struct SalvageStatus {
    pub cells_searching: u64,
    pub silent_peers: u64,
    pub undecodable_rows: u64,
    pub unreadable_rows: u64,
}

impl SalvageStatus {
    pub(crate) fn of(view: &View) -> Option<SalvageStatus> {
        let mut status = view.salvage().map(|_| SalvageStatus::default())?;
        for left in view.common().remainders() {
            status.cells_searching += u64::from(left.has_more);
            status.silent_peers += left.silent_peers;
            status.undecodable_rows += left.undecodable_rows;
            status.unreadable_rows += left.unreadable_rows;
        }
        Some(status)
    }

    /// Why some of the rows are not in the trash.
    pub(crate) fn caveat(&self) -> Option<String> {
        match *self {
            SalvageStatus { cells_searching: 1.., .. } => Some("some are still being searched for".into()),
            SalvageStatus { undecodable_rows: rows @ 1.., .. } => Some(format!(
                "{rows} cannot be decoded, since no peer that answers has their table's definition"
            )),
            SalvageStatus { unreadable_rows: rows @ 1.., .. } => {
                Some(format!("{rows} are on peers that do not answer"))
            }
            _ => None,
        }
    }
}

fn searcher(view: &View, cell: CellId) -> Option<PeerId> {
    view.peers_of(cell).filter(|peer| peer.up).map(|peer| peer.id).min_by_key(|&peer| seniority(peer))
}

/// Each may hide rows, and so may have claimed batches that it cannot take.
fn other_cells_in_the_dark(view: &View) -> Vec<CellId> {
    let is_dark = |cell| {
        view.peers_of(cell).filter(|peer| !peer.up && !peer.draining).count() > PARITY
            || view
                .salvage()
                .and_then(|it| it.remainder(cell))
                .is_some_and(|left| left.silent_peers > PARITY as u64)
    };
    view.cells().filter(|&cell| cell != view.cell() && is_dark(cell)).collect()
}

fn is_due_after_alarm(view: &View) -> bool {
    view.phase().seeks_forgotten()
        && view.salvage().and_then(|it| it.remainder(view.cell())).is_none_or(|left| !left.is_searched())
}

/// All that calls for a new search when it changes, if it is this peer's turn.
fn duty(view: &View, me: PeerId) -> Option<impl PartialEq + use<>> {
    let since = view.salvage()?.since;
    let peers = Vec::from_iter(view.peers_of(view.cell()).map(|peer| (peer.id, peer.up, peer.draining)));
    (searcher(view, view.cell()) == Some(me)).then(|| {
        let all_can_tell = replies::may_yet_tell(view).all(|peer| peer.up);
        (since, view.gate(), peers, all_can_tell, other_cells_in_the_dark(view), is_due_after_alarm(view))
    })
}

impl Peer {
    pub(crate) fn start_salvage(&self) {
        self.serve_inventories();
        self.serve_receipts();
        self.serve_replies();
        self.serve_unmarked();
        self.serve_strangers();
        self.serve_claims();
        self.serve_doubts();
        tokio::spawn(vital(self.clone().end_doubts()));
        tokio::spawn(vital(self.clone().examine_evidence()));
        tokio::spawn(vital(self.clone().notice_being_overruled()));
        tokio::spawn(self.clone().note_unmarked());
        tokio::spawn(vital(self.clone().keep_alarm()));
        tokio::spawn(vital(self.clone().remember_entries()));
        tokio::spawn(vital(self.clone().keep_definitions()));
        tokio::spawn(vital(self.clone().keep_receipts()));
        tokio::spawn(vital(self.clone().remove_obsolete_notes()));
        tokio::spawn(vital(self.clone().search_when_on_duty()));
    }

    async fn search_when_on_duty(self) {
        let (mut views, me, mut pause) = (self.0.catalog.watch(), self.id(), FIRST_PAUSE);
        let (mut unanswered_since, mut holds) = (None, abroad::Holds::default());
        while let Ok(before) =
            views.wait_for(|view| duty(view, me).is_some()).await.map(|view| duty(&view, me))
        {
            let mut strangers = self.0.strangers.subscribe();
            let is_done = self.search(&mut unanswered_since, &mut holds).await.unwrap_or(false);
            sleep(FIRST_PAUSE).await;
            let news = async {
                tokio::select! {
                    biased;
                    _ = views.wait_for(|view| duty(view, me) != before) => {}
                    _ = strangers.changed() => {}
                }
            };
            let is_quiet = is_done && timeout(pause, news).await.is_err();
            pause = if is_quiet { LONGEST_PAUSE.min(pause * 3) } else { FIRST_PAUSE };
        }
    }

    /// Returns whether the catalog has all that the peers who answered can give.
    async fn search(
        &self,
        unanswered_since: &mut Option<Instant>,
        holds: &mut abroad::Holds,
    ) -> Option<bool> {
        let mut view = self.fresh_view().await.ok()?;
        if is_due_after_alarm(&view) {
            self.await_readiness(&view).await;
            view = self.fresh_view().await.ok()?;
        }
        let reported = view.salvage()?.remainder(view.cell());
        let mut survey = self.survey_disks(&view).await;
        if self.fetch_from_abroad(&view, &mut survey).await {
            let mut before = std::mem::take(&mut survey);
            survey = self.survey_disks(&view).await;
            survey.take_spent_of(&mut before);
        }
        let receipts = self.gather_receipts(&view, &survey).await?;
        let latest = self.fresh_view().await.ok()?;
        // Members do not list what another searcher has reported meanwhile, so the claims would lack it.
        // Ids that were reserved meanwhile count as a report.
        if latest.salvage()?.last_report(view.cell()) > view.snapshot() {
            return None;
        }
        let host = &self.0.host;
        let judge = move || {
            survey.fates = Fates::judge(&latest, &survey, receipts);
            survey
        };
        let found = (view.clone(), Arc::new(host.compute(Priority::Background, judge).await));
        let same = found.clone();
        let claims = host.compute(Priority::Background, move || plan::claims(&same.0, &same.1)).await;
        let loose = self.publish_claims(claims, view.salvage()?.last_report(view.cell()));
        let (mut elsewhere, all_answered) = self.exchange_claims(&view, &loose).await;
        if !all_answered && unanswered_since.get_or_insert_with(Instant::now).elapsed() < PATIENCE {
            return None;
        }
        unanswered_since.take_if(|_| all_answered);
        elsewhere.extend(loose.iter().filter(|_| !all_answered));
        let is_sure = all_answered && other_cells_in_the_dark(&view).is_empty();
        self.0.claims.send_modify(|claims| elsewhere = claims.decide(&loose, &elsewhere));
        let is_held = holds.lasts(&view, &found.1);
        let mut finds = host
            .compute(Priority::Background, move || plan::finds(&found.0, &found.1, elsewhere, is_sure))
            .await;
        finds.remainder.has_more |= is_held;
        let remainder = finds.remainder;
        // A search that missed some peers knows less than an earlier one that missed none.
        let stays_done = remainder.silent_peers > 0 && reported.is_some_and(|it| it.is_searched());
        if finds.finds.is_empty() && (stays_done || reported == Some(remainder)) {
            return Some(true);
        }
        tracing::warn!(
            finds = finds.finds.len(),
            ?remainder,
            "searched the cell for rows that were given up"
        );
        let Ok((_, outcome)) = self.0.catalog.propose(Command::Salvage(Box::new(finds))).await else {
            self.0.claims.send_modify(|claims| claims.unanswered = Some(view.snapshot()));
            return None;
        };
        Some(outcome == Outcome::Done && !remainder.has_more)
    }
}
