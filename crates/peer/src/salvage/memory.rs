//! Remembering, beside the rows, the last entry of the catalog that this peer has heard of.
//!
//! The voters' logs may all have gone back while the members still have the rows. A peer that starts therefore raises the alarm
//! if the catalog lacks that entry. The file is synced only when this peer's stripes have changed. One that is old or torn only remembers less.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use catalog::View;
use format::{Kind, files};
use host::{Disk, File};
use layout::Snapshot;
use layout::log::EntryId;
use recovery::Evidence;
use tokio::time::sleep;

use crate::Peer;

const FILE: Kind<EntryId> = Kind::first("recovery/last-heard", 23);
const PAUSE: Duration = Duration::from_secs(1);

pub(super) fn load(disk: &dyn Disk) -> io::Result<Option<EntryId>> {
    Ok(files::parse(&files::read_bytes(disk, FILE.name).unwrap_or_default(), FILE)?.records.pop())
}

impl Peer {
    /// Returns once the catalog is seen to have `entry`, or the alarm is raised.
    async fn check_remembered(&self, entry: EntryId) {
        let (catalog, snapshot) = (&self.0.catalog, Snapshot(entry.index));
        catalog.heard_of(Snapshot(1)).await;
        // After a blackout every view lacks it until the voters have a leader, and calls from all peers would keep them from
        // electing one. So they are asked only if a view that is up to date lacks it.
        let found_lost = async {
            catalog.seen_to_commit().await;
            loop {
                sleep(PAUSE).await;
                if self.fresh_view().await.is_ok() && catalog.has_lost(entry).await == Some(true) {
                    return;
                }
            }
        };
        let is_lost = tokio::select! {
            biased;
            () = catalog.heard_of(snapshot) => catalog.view().contradicts(entry),
            () = found_lost => true,
        };
        if is_lost {
            catalog.alarm().raise(snapshot, Evidence::LastHeard);
        }
    }

    pub(super) async fn remember_entries(self) {
        let remembered = *self.0.doubt.unchecked.lock();
        if let Some(entry) = remembered {
            self.check_remembered(entry).await;
            self.0.doubt.unchecked.lock().take();
        }
        let (mut views, mut noted) = (self.0.catalog.watch(), Arc::<View>::default());
        let mut open: Option<Arc<dyn File>> = None;
        loop {
            let news = views.wait_for(|view| view.last() != noted.last());
            let Ok(view) = news.await.map(|view| view.clone()) else { return };
            let Some(last) = view.last() else { return };
            // The entry of before may be all that shows a loss.
            if self.has_reported_losses() {
                let (disk, file) = (self.0.host.disk().clone(), open.take());
                let is_own = |id| view.stripe(id).is_some_and(|it| self.slot_in(&view, it.group).is_some());
                let syncs = file.is_none() || view.stripes_changed_since(&noted).into_iter().any(is_own);
                let write = move || {
                    let create =
                        || disk.create(FILE.name).and_then(|file| disk.sync_dir("recovery").map(|()| file));
                    let file = file.map_or_else(create, Ok)?;
                    let mut bytes = files::header(FILE);
                    files::push_record(&mut bytes, &last);
                    file.write_at(&bytes, 0)?;
                    if syncs { file.sync().map(|()| file) } else { Ok(file) }
                };
                match self.0.host.blocking(write).await {
                    Ok(file) => (open, noted) = (Some(file), view),
                    Err(error) => tracing::debug!(%error, "cannot note the catalog's last entry"),
                }
            }
            sleep(PAUSE).await;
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
