//! Where earlier recoveries cut the stripes of *all* cells.
//!
//! A view, and so a peer's note, has only its own cell's. But one peer's word that the log was cut binds the next recovery in
//! every cell, also in those that are off. So after a recovery each peer of several cells fetches them all from a voter.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use consensus::Backoff;
use format::{Kind, files};
use host::Disk;
use net::{PeerId, Request, timing};
use records::{Cuts, View};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Recovery;
use super::note::TellCuts;

pub(super) const FILE: Kind<Cuts> = Kind::first("recovery/cuts", 23);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TellAllCuts;

impl Request for TellAllCuts {
    type Reply = Cuts;
    const NAME: &'static str = "catalog.tell_all_cuts";
}

/// Empties the file if it has a cut that the view lacks.
pub(super) fn forget_all_but(disk: &dyn Disk, view: &View) -> io::Result<()> {
    let saved = files::read(disk, FILE).unwrap_or_default();
    if saved.iter().flat_map(|cuts| &cuts.entries).any(|cut| !view.common().cuts.contains(cut)) {
        files::replace(disk, FILE, [Cuts::default()])?;
    }
    Ok(())
}

impl Recovery {
    pub async fn keep_all_cuts(self: Arc<Self>) {
        let (mut views, mut saved) = (self.views.watch(), self.read(FILE).await.unwrap_or_default());
        let mut pause = Backoff::up_to(LONGEST_PAUSE);
        loop {
            let is_ahead = |view: &View| {
                let last = view.common().cuts.last().filter(|_| view.cells().len() > 1);
                last.is_some_and(|last| !saved.entries.contains(last))
            };
            let ahead = views.wait_for(|view| is_ahead(view)).await.map(|view| view.common().cuts.clone());
            let Ok(entries) = ahead else { return };
            let voters = self.link.known_roster().await.voters.clone();
            let voter = voters[self.link.host.random() as usize % voters.len()];
            let told = self.link.within(timing::DECISION, self.link.call(voter, TellAllCuts)).await;
            // The file may be of a history that a restore has abandoned.
            let is_of_this_history = |cuts: &Cuts| cuts.entries.iter().all(|cut| entries.contains(cut));
            let known = [saved.clone()].into_iter().chain(told.ok().flatten()).filter(is_of_this_history);
            let (disk, all) = (self.link.host.disk().clone(), known.fold(Cuts::default(), Cuts::union));
            if all != saved {
                match self.link.host.blocking(move || files::replace(&*disk, FILE, [&all]).map(|_| all)).await
                {
                    Ok(all) => saved = all,
                    Err(error) => tracing::warn!(%error, "cannot note what the recovery gave up"),
                }
            }
            sleep(pause.next_pause()).await;
        }
    }

    pub async fn tell_all_cuts(self: Arc<Self>, _: PeerId, _: TellAllCuts) -> Option<Cuts> {
        let is_abandoned = self.is_abandoned(&self.note.borrow(), &self.views.view());
        let saved = self.read(FILE).await.filter(|_| !is_abandoned).unwrap_or_default();
        let Some(voter) = self.seat.voter() else { return Some(saved) };
        let state = voter.replica.read(|state| state.0.clone());
        Some(state.common.cells.keys().map(|&cell| state.view(cell).cuts()).fold(saved, Cuts::union))
    }

    /// These answers are large, so only `peers` give all cells' cuts. The arbiters are among them.
    pub async fn noted_cuts(&self, peers: impl Iterator<Item = PeerId> + Clone) -> Cuts {
        let mut told = self.replies_of(self.and_connected(peers.clone()), TellCuts).await;
        if told.iter().any(|(_, cuts)| !cuts.entries.is_empty()) {
            told.extend(self.replies_of(peers, TellAllCuts).await);
        }
        let entries = told.iter().flat_map(|(peer, cuts)| cuts.entries.iter().map(|&cut| (*peer, cut)));
        let present = self.believed(entries.collect()).await;
        let told = told.into_iter().map(|(_, cuts)| cuts).filter(|cuts| cuts.entries.is_subset(&present));
        told.fold(Cuts::default(), Cuts::union)
    }
}
