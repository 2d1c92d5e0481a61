//! Remembering, beside the rows, the last entry of the catalog that this peer has heard of.
//!
//! The voters' logs may all have gone back while the members still have the rows. A peer that starts therefore raises the alarm
//! if the catalog lacks that entry. The file is never synced: one that is old or torn only remembers less.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use format::{Kind, files};
use host::{Disk, File};
use layout::Snapshot;
use layout::log::EntryId;
use tokio::time::{sleep, timeout};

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
        // As a rule the view can tell, so that thousands of peers do not call the voters after a blackout.
        while timeout(PAUSE, catalog.heard_of(snapshot)).await.is_err() {
            if catalog.has_lost(entry).await == Some(true) {
                return catalog.alarm().raise(snapshot);
            }
        }
        if catalog.view().contradicts(entry) {
            catalog.alarm().raise(snapshot);
        }
    }

    pub(super) async fn remember_entries(self) {
        let remembered = *self.0.doubt.unchecked.lock();
        if let Some(entry) = remembered {
            self.check_remembered(entry).await;
            self.0.doubt.unchecked.lock().take();
        }
        let (mut views, mut noted) = (self.0.catalog.watch(), None);
        let mut open: Option<Arc<dyn File>> = None;
        loop {
            let news = views.wait_for(|view| view.gate().floor >= format::V3 && view.last() != noted);
            let Ok(Some(last)) = news.await.map(|view| view.last()) else { return };
            // The entry of before may be all that shows a loss.
            if self.has_reported_losses() {
                let (disk, file) = (self.0.host.disk().clone(), open.take());
                let write = move || {
                    let file = file.map_or_else(|| disk.create(FILE.name), Ok)?;
                    let mut bytes = files::header(FILE);
                    files::push_record(&mut bytes, &last);
                    file.write_at(&bytes, 0).map(|()| file)
                };
                match self.0.host.blocking(write).await {
                    Ok(file) => (open, noted) = (Some(file), Some(last)),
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
