//! Noticing that a `recover` has given up commits that came after it.
//!
//! The arbiters let the old voters serve no more once a recovery has its log. They forget that if all go back to copies without
//! `shardcount restore`, and a peer that was left out can then bring the recovery back. Its operator never accepted that loss.
//!
//! So a voter notes the last blackout after which the arbiters have let the voters serve. Nothing but clocks can put that
//! and a recovery of another history in order. They only raise the alarm, and only if the catalog has lost that blackout's leap.

use std::time::{Duration, UNIX_EPOCH};

use catalog::View;
use format::{Kind, V5, files};
use layout::Snapshot;
use recovery::Evidence;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Peer;

const FILE: Kind<Served> = Kind::first("recovery/served", 23);
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Leap {
    /// The first term of the incarnation. A declared restore accepts any loss.
    incarnation: u64,
    at: Snapshot,
    since_1970: Duration,
}

/// A read was confirmed after the leap.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Served {
    leap: Leap,
    /// No earlier than this. The leap's own time lies in the future if a restore or a wrong clock has taken the numbers there.
    since_1970: Duration,
}

impl Peer {
    fn leap_at(&self, view: &View, at: Snapshot) -> Option<Leap> {
        let since_1970 = view.common().lost.time_of_leap(at).filter(|_| view.gate().floor >= V5)?;
        Some(Leap { incarnation: self.0.net.incarnation().first_term(), at, since_1970 })
    }

    fn last_leap(&self, view: &View) -> Option<Leap> {
        self.leap_at(view, view.common().lost.last_leap())
    }

    /// Where the view's last recovery begins, if it lacks that leap and was run before it.
    fn overruling(&self, view: &View, Served { leap, since_1970 }: Served) -> Option<Snapshot> {
        let recovery = self.leap_at(view, view.recovered_at()?)?;
        let is_lost = leap.at < recovery.at && self.leap_at(view, leap.at) != Some(leap);
        let is_later = leap.incarnation == recovery.incarnation && since_1970 > recovery.since_1970;
        (is_lost && is_later).then_some(recovery.at)
    }

    pub(super) async fn notice_being_overruled(self) {
        let (catalog, disk, mut views) =
            (&self.0.catalog, self.0.host.disk().clone(), self.0.catalog.watch());
        let mut noted = self.0.host.blocking(move || files::read(&*disk, FILE).ok()?.pop()).await;
        loop {
            let overruling = |view: &View| self.overruling(view, noted?);
            let is_due = |view: &View| {
                self.last_leap(view).is_some_and(|it| Some(it) != noted.map(|it| it.leap))
                    && catalog.is_seated(self.id())
            };
            if views.wait_for(|view| overruling(view).is_some() || is_due(view)).await.is_err() {
                return;
            }
            let now = self.0.host.wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
            let Ok(view) = self.fresh_view().await else {
                sleep(PAUSE).await;
                continue;
            };
            let served =
                self.last_leap(&view).map(|leap| Served { leap, since_1970: now.min(leap.since_1970) });
            let lost = overruling(&view);
            drop(view);
            if let Some(lost) = lost {
                catalog.alarm().raise(lost, Evidence::LaterStart);
                while self.knows_more_than(&catalog.view()) {
                    sleep(PAUSE).await;
                }
            }
            noted = served;
            let disk = self.0.host.disk().clone();
            if let Err(error) = self.0.host.blocking(move || files::replace(&*disk, FILE, served)).await {
                tracing::debug!(%error, "cannot note that the voters have served since their last blackout");
            }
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
