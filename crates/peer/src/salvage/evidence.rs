//! Looking through what this peer has stored for commits that the catalog has forgotten, after its start and after each blackout.
//!
//! The alarm then needs no voter to remember. A receipt shows such a commit, and so does a fragment whose id the catalog has passed
//! over. A receipt may outlast the alarm that it raised, so the peer notes which it has reported.
//!
//! Receipts that cannot be read are tried again. A peer that has rows in doubt meanwhile tells nobody that all is well.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use format::{Kind, files};
use host::Disk;
use layout::log::EntryId;
use recovery::Evidence;
use store::{Readable, Receipt};
use tokio::time::{sleep, timeout};

use crate::Peer;

/// The [`Receipt::heard`] of those. Each stands for all receipts of its leader, who writes no more.
const FILE: Kind<EntryId> = Kind::first("recovery/reported", 23);
const RETRY: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub(super) fn load(disk: &dyn Disk) -> io::Result<Vec<EntryId>> {
    Ok(files::parse(&files::read_bytes(disk, FILE.name).unwrap_or_default(), FILE)?.records)
}

impl Peer {
    pub(super) async fn examine_evidence(self) {
        let (catalog, mut views) = (&self.0.catalog, self.0.catalog.watch());
        let (mut view, mut pause) = (catalog.placed().await, RETRY);
        loop {
            let blackout = view.sight().blackout;
            let Readable { receipts, are_all } = self.0.store.last_receipted().await;
            let lost = self.raise_what_is_shown(view, receipts).await;
            if are_all || !self.may_need_own_receipts(&catalog.view()) {
                *self.0.doubt.examined.lock() = Some(blackout);
            }
            if !lost.is_empty() {
                self.note_reported(lost).await;
            }
            let next = views.wait_for(|view| view.sight().blackout > blackout);
            if are_all {
                let Ok(_) = next.await else { return };
                pause = RETRY;
            } else {
                if pause == RETRY {
                    tracing::warn!(
                        "a file in receipts/ or log/ cannot be read; appends that a blackout cut short may be kept until it can, or is deleted"
                    );
                }
                _ = timeout(pause, next).await;
                pause = LONGEST_PAUSE.min(pause * 5 / 4);
            }
            view = catalog.view();
        }
    }

    /// Returns the receipts for which it has raised the alarm.
    async fn raise_what_is_shown(&self, view: Arc<View>, mut receipts: Vec<Receipt>) -> Vec<Receipt> {
        let reported = self.0.doubt.reported.lock().clone();
        receipts.retain(|it| reported.iter().all(|other| other.writer() != it.heard.writer()));
        receipts.retain(|it| view.has_forgotten_commit(it.heard, it.snapshot));
        if receipts.is_empty() && !self.has_file_in_a_gap(&view) {
            return receipts;
        }
        // The view may only be old.
        let (view, alarm) = (self.insist_on_fresh_view().await, self.0.catalog.alarm());
        receipts.retain(|it| view.has_forgotten_commit(it.heard, it.snapshot));
        if let Some(last) = receipts.iter().map(|it| it.snapshot).max() {
            alarm.raise(last, Evidence::Receipt);
        } else if self.has_file_in_a_gap(&view) {
            alarm.raise(view.common().lost.last_leap(), Evidence::Fragment);
        }
        receipts
    }

    /// An open search takes such files as it is.
    fn has_file_in_a_gap(&self, view: &View) -> bool {
        let has_one =
            |gap: Range<_>| self.0.store.first_stripe_from(gap.start).is_some_and(|it| gap.contains(&it));
        !view.phase().is_searching() && view.gaps().any(has_one)
    }

    async fn insist_on_fresh_view(&self) -> Arc<View> {
        self.0.catalog.seen_to_commit().await;
        loop {
            match self.fresh_view().await {
                Ok(view) => return view,
                Err(error) => tracing::debug!(%error, "cannot see whether the catalog has lost a commit"),
            }
            sleep(RETRY).await;
        }
    }

    /// Without the note, the next start only raises the alarm again.
    async fn note_reported(&self, lost: Vec<Receipt>) {
        while self.knows_more_than(&self.0.catalog.view()) {
            sleep(RETRY).await;
        }
        self.0.doubt.reported.lock().extend(lost.iter().map(|receipt| receipt.heard));
        let (disk, all) = (self.0.host.disk().clone(), self.0.doubt.reported.lock().clone());
        if let Err(error) = self.0.host.blocking(move || files::replace(&*disk, FILE, &all)).await {
            tracing::debug!(%error, "cannot note which receipts have raised the alarm");
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn stored_shapes_are_those_of_their_versions() {
        format::shape::check(super::FILE);
    }
}
